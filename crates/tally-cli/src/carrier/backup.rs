//! `tally carrier backup` and `restore`: a copy of the key that needs a passphrase.

use std::fs::File;
use std::io::{IsTerminal, Write};
use std::path::PathBuf;

use anyhow::{Context, ensure};
use tally_protocol::key_backup::{decrypt_key, encrypt_key, is_backup};
use tally_protocol::key_file::{create_key_file, decode_key};
use zeroize::Zeroizing;

use super::directory::Directory;
use crate::exit::ExitStatus;
use crate::files::read_file;
use crate::output::Output;
use crate::random::create_rng;

/// More than any key file or backup holds.
const MAX_FILE_SIZE: u64 = 4 << 10;

/// Write a copy of the key that is encrypted with a passphrase
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tally carrier backup key.backup
  tally carrier backup key.backup < passphrase.txt

The key is all that needs a backup: bids, receipts and awards return from the committee.")]
pub struct BackupArguments {
    /// The file to create. An existing file is never replaced.
    file: PathBuf,
    #[command(flatten)]
    directory: Directory,
}

/// Put the key of a backup, from this command or from the page, into the carrier's directory
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tally carrier restore key.backup
  tally carrier recover")]
pub struct RestoreArguments {
    /// The backup, or a plain secret.key.
    file: PathBuf,
    #[command(flatten)]
    directory: Directory,
}

/// Asks each of `prompts` on a terminal, or else reads the first line of standard input.
fn read_passphrase(prompts: &[&str]) -> anyhow::Result<Zeroizing<String>> {
    if !std::io::stdin().is_terminal() {
        let line = std::io::stdin().lines().next();
        return Ok(line
            .context("standard input is not a terminal, and has no passphrase")??
            .into());
    }
    let ask = |prompt| rpassword::prompt_password(prompt).map(Zeroizing::new);
    let mut answers = prompts.iter().map(ask).collect::<Result<Vec<_>, _>>()?;
    answers.dedup();
    ensure!(answers.len() == 1, "the two passphrases differ");
    Ok(answers.remove(0))
}

pub fn run_backup(arguments: BackupArguments, output: &Output) -> anyhow::Result<ExitStatus> {
    let (key, path) = (arguments.directory.read_key()?, arguments.file.display());
    let passphrase = read_passphrase(&["New passphrase: ", "Repeat the passphrase: "])?;
    let text = encrypt_key(&key, &passphrase, &mut create_rng())?;
    let mut options = File::options();
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    (options.write(true).create_new(true).open(&arguments.file))
        .and_then(|mut file| {
            file.write_all(text.as_bytes())
                .and_then(|()| file.sync_all())
        })
        .with_context(|| format!("cannot create {path}"))?;
    let value =
        serde_json::json!({ "public_key": key.public_key(), "backup_file": path.to_string() });
    output.print_result(&value, || {
        format!("Wrote {path}. Keep it on another device. Nobody can reset its passphrase.")
    });
    Ok(ExitStatus::Success)
}

pub fn run_restore(arguments: RestoreArguments, output: &Output) -> anyhow::Result<ExitStatus> {
    let read_key = || -> anyhow::Result<_> {
        let bytes = Zeroizing::new(read_file(&arguments.file, MAX_FILE_SIZE)?);
        Ok(match str::from_utf8(&bytes)? {
            text if is_backup(text) => decrypt_key(text, &read_passphrase(&["Passphrase: "])?)?,
            text => decode_key(text)?,
        })
    };
    let key = read_key().with_context(|| format!("cannot restore {}", arguments.file.display()))?;
    let key_path = arguments.directory.get_key_path();
    create_key_file(&key_path, &key)?;
    let (public_key, path) = (key.public_key(), key_path.display());
    output.print_result(&serde_json::json!({ "public_key": public_key, "key_file": path.to_string() }), || {
        format!("Restored the key {path}.\nPublic key: {public_key}\n`tally carrier recover` gets its bids and receipts.")
    });
    Ok(ExitStatus::Success)
}
