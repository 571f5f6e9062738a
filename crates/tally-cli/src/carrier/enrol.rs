//! `tally carrier init`: makes the key and the enrolment request.

use anyhow::ensure;
use tally_protocol::key_file::create_key_file;
use tally_protocol::{EnrolmentRequest, SigningKey};

use super::directory::Directory;
use crate::exit::ExitStatus;
use crate::files::write_file;
use crate::output::Output;
use crate::random::create_rng;

/// Make a key and an enrolment request, without the network
#[derive(clap::Args)]
#[command(after_help = "Example:
  tally carrier init MC-104233

An existing key is never replaced. To change keys, use a new --directory.")]
pub struct Arguments {
    /// The identifier under which the exchange knows the carrier.
    carrier_id: String,
    #[command(flatten)]
    directory: Directory,
}

/// Writes the enrolment request, and a key if there is none. Returns whether the key is new.
pub fn create_enrolment(
    carrier_id: &str,
    directory: &Directory,
) -> anyhow::Result<(EnrolmentRequest, bool)> {
    let (key_path, request_path) = (directory.get_key_path(), directory.get_enrolment_path());
    let is_new_key = !key_path.exists();
    let key = if is_new_key {
        SigningKey::generate(&mut create_rng())
    } else {
        directory.read_key()?
    };
    let request = EnrolmentRequest::new(carrier_id, &key)?;
    if is_new_key {
        ensure!(
            !request_path.exists(),
            "{} exists, but its key {} does not: restore the key from its backup, or use a new --directory",
            request_path.display(),
            key_path.display()
        );
        create_key_file(&key_path, &key)?;
    }
    write_file(&request_path, |file| {
        file.write_all(request.to_toml().as_bytes())
    })?;
    Ok((request, is_new_key))
}

pub fn run(arguments: Arguments, output: &Output) -> anyhow::Result<ExitStatus> {
    let Arguments {
        carrier_id,
        directory,
    } = arguments;
    let (request, is_new_key) = create_enrolment(&carrier_id, &directory)?;
    let public_key = request.to_carrier().public_key;
    let [key_path, request_path] = [directory.get_key_path(), directory.get_enrolment_path()]
        .map(|path| path.display().to_string());
    let value = serde_json::json!({
        "carrier_id": carrier_id,
        "public_key": public_key,
        "is_new_key": is_new_key,
        "key_file": key_path,
        "enrolment_file": request_path,
    });
    output.print_result(&value, || {
        let verb = if is_new_key { "Created" } else { "Kept" };
        format!(
            "{verb} the key {key_path}. Back it up, and never send it to anyone.\n\
             Public key: {public_key}\n\
             Send {request_path} to the exchange to enrol as {carrier_id}."
        )
    });
    Ok(ExitStatus::Success)
}
