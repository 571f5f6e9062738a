//! `tally identity`: makes a node's key, and the public part that goes into the committee file.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use tally_node::{IDENTITY_FILE_NAME, SuccessionKeys};
use tally_protocol::api::encode_base64;
use tally_protocol::key_file::{create_key_file, read_key_file, read_key_file_of_any_mode};
use tally_protocol::{Endorsement, Member, Signed, SigningKey, SuccessionKey};

use crate::committee::check_member;
use crate::exit::ExitStatus;
use crate::files::{read_committee, read_file, write_file};
use crate::output::Output;
use crate::random::create_rng;

/// Make a node's identity key and its public part
#[derive(clap::Args)]
#[command(after_help = "Example:
  tally identity create --key-directory keys --name 'Firm 1' --peer-address node.firm-1.example:7400 \\
    --api-url https://node.firm-1.example:7443 --output firm-1.toml")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Generate an identity, and write the public part to send to the other firms
    #[command(after_help = "Example:
  tally identity create --key-directory /var/lib/tally/keys --name 'Firm 1' \\
    --peer-address node.firm-1.example:7400 --api-url https://node.firm-1.example:7443 \\
    --output firm-1.toml")]
    Create(MemberArguments),
    /// Write the public part of an existing identity again, for example with a new address
    #[command(after_help = "Example:
  tally identity export --key-directory /var/lib/tally/keys --name 'Firm 1' \\
    --peer-address new.firm-1.example:7400 --api-url https://new.firm-1.example:7443 \\
    --output firm-1.toml")]
    Export(MemberArguments),
    /// Generate a succession key for the next committee, and write the public part with it
    #[command(after_help = "Example:
  tally identity renew --key-directory /var/lib/tally/keys --name 'Firm 1' \\
    --peer-address node.firm-1.example:7400 --api-url https://node.firm-1.example:7443 \\
    --output firm-1.toml")]
    Renew(MemberArguments),
    /// Sign the next committee's file as one of its members
    #[command(after_help = "Example:
  tally identity endorse next.toml --key-directory /var/lib/tally/keys --output firm-1.endorsement")]
    Endorse(EndorseArguments),
}

#[derive(clap::Args)]
struct EndorseArguments {
    /// The file from `tally committee assemble --previous`.
    #[arg(value_name = "FILE")]
    successor: PathBuf,
    /// The node's key directory.
    #[arg(long, value_name = "DIRECTORY")]
    key_directory: PathBuf,
    /// The file for the endorsement.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

#[derive(clap::Args)]
struct MemberArguments {
    /// The node's key directory. The secret key is its file `identity`.
    #[arg(long, value_name = "DIRECTORY")]
    key_directory: PathBuf,
    /// The firm's name.
    #[arg(long)]
    name: String,
    /// Where other nodes reach this one.
    #[arg(long, value_name = "HOST:PORT")]
    peer_address: String,
    /// Where clients reach this node.
    #[arg(long, value_name = "URL")]
    api_url: String,
    /// The API's PEM certificate, if no public authority issued it.
    #[arg(long, value_name = "FILE")]
    api_certificate: Option<PathBuf>,
    /// The file for the public part.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

/// Runs the command.
pub fn run(arguments: Arguments, output: &Output) -> anyhow::Result<ExitStatus> {
    match arguments.command {
        Command::Create(arguments) => write_member(arguments, NewKeys::Both, output),
        Command::Export(arguments) => write_member(arguments, NewKeys::None, output),
        Command::Renew(arguments) => write_member(arguments, NewKeys::SuccessionKey, output),
        Command::Endorse(arguments) => endorse_successor(&arguments, output),
    }
}

/// The keys that a command generates.
#[derive(Clone, Copy, PartialEq, Eq)]
enum NewKeys {
    None,
    SuccessionKey,
    Both,
}

/// Writes `text`, unless that would replace a key.
fn write_public_file(path: &Path, text: &str) -> anyhow::Result<()> {
    ensure!(
        !path.is_file() || read_key_file_of_any_mode(path).is_err(),
        "--output is the identity file or another secret key; write the public part elsewhere with \
         `tally identity export`"
    );
    write_file(path, |file| file.write_all(text.as_bytes()))
}

fn endorse_successor(arguments: &EndorseArguments, output: &Output) -> anyhow::Result<ExitStatus> {
    let (successor, name) = (
        read_committee(&arguments.successor)?,
        arguments.successor.display(),
    );
    let predecessor = (successor.predecessor())
        .with_context(|| format!("{name} has no predecessor; assemble it with --previous"))?;
    predecessor.check_successor(&successor)?;
    let identity = read_key_file(&arguments.key_directory.join(IDENTITY_FILE_NAME))?;
    let node = (successor.find_node(&identity.public_key()))
        .with_context(|| format!("this node's public key is not in {name}"))?;
    let public_key = successor
        .get_succession_key(node)
        .unwrap_or(identity.public_key());
    ensure!(
        (SuccessionKeys::new(&arguments.key_directory).find_key(&public_key)?).is_some(),
        "--key-directory does not have the succession_key of node {node} in {name}; run `tally \
         identity renew`, and assemble the file again"
    );
    let statement = Endorsement::new(predecessor, successor.file());
    let signed = Signed::new(&successor, node, &identity, statement);
    write_public_file(&arguments.output, &(encode_base64(&signed) + "\n"))?;
    let (id, previous_id) = (successor.id(), predecessor.id());
    let value = serde_json::json!({ "node": node, "fingerprint": id, "predecessor": previous_id });
    output.print_result(&value, || {
        format!("Node {node} endorses committee {id}\nas the successor of {previous_id}.")
    });
    Ok(ExitStatus::Success)
}

fn write_member(
    arguments: MemberArguments,
    new_keys: NewKeys,
    output: &Output,
) -> anyhow::Result<ExitStatus> {
    let is_new = new_keys == NewKeys::Both;
    let key_path = arguments.key_directory.join(IDENTITY_FILE_NAME);
    let key = if is_new {
        SigningKey::generate(&mut create_rng())
    } else {
        read_key_file(&key_path)?
    };
    let api_certificate = arguments.api_certificate.map(|path| {
        let text = read_file(&path, 8 << 10).and_then(|bytes| Ok(String::from_utf8(bytes)?));
        text.with_context(|| format!("cannot read --api-certificate {}", path.display()))
    });
    let succession_keys = SuccessionKeys::new(&arguments.key_directory);
    let succession_key = match new_keys {
        NewKeys::None => succession_keys.read_latest_key()?,
        _ => Some(SigningKey::generate(&mut create_rng())),
    };
    let member = Member {
        name: arguments.name,
        public_key: key.public_key(),
        peer_address: arguments.peer_address,
        api_url: arguments.api_url,
        api_certificate: api_certificate.transpose()?,
        succession_key: (succession_key.as_ref())
            .map(|secret| SuccessionKey::new(&key, secret.public_key())),
    };
    check_member(&member)?;
    if is_new {
        create_key_file(&key_path, &key)?;
    }
    if let Some(secret) = succession_key.filter(|_| new_keys != NewKeys::None) {
        succession_keys.add_key(&secret)?;
    }
    write_public_file(&arguments.output, &toml::to_string(&member)?)?;
    output.print_result(&member, || {
        format!(
            "Public key:  {}\nSecret key:  {} (back it up, and never share it)\nPublic part: {}",
            member.public_key,
            key_path.display(),
            arguments.output.display()
        )
    });
    Ok(ExitStatus::Success)
}
