//! `tally identity`: makes a node's key, and the public part that goes into the committee file.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use tally_node::IDENTITY_FILE_NAME;
use tally_protocol::key_file::{create_key_file, read_key_file};
use tally_protocol::{Member, SigningKey};

use crate::committee::check_member;
use crate::exit::ExitStatus;
use crate::files::{read_file, write_file};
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
    let is_new = matches!(arguments.command, Command::Create(_));
    let (Command::Create(arguments) | Command::Export(arguments)) = arguments.command;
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
    let member = Member {
        name: arguments.name,
        public_key: key.public_key(),
        peer_address: arguments.peer_address,
        api_url: arguments.api_url,
        api_certificate: api_certificate.transpose()?,
        succession_key: None,
    };
    check_member(&member)?;
    if is_new {
        create_key_file(&key_path, &key)?;
    }
    ensure!(
        arguments.output.canonicalize().ok() != Some(key_path.canonicalize()?),
        "--output is the identity file; write the public part elsewhere with `tally identity export`"
    );
    let text = toml::to_string(&member)?;
    write_file(&arguments.output, |file| file.write_all(text.as_bytes()))?;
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
