//! `tally exchange key`: the key that signs proposals.

use tally_protocol::SigningKey;
use tally_protocol::key_file::{create_key_file, read_key_file};

use crate::exchange_key::KeyArgument;
use crate::exit::ExitStatus;
use crate::output::Output;
use crate::random::create_rng;

/// Create the exchange's signing key, or show its public half
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tally exchange key new --key /secure/exchange.key
  tally exchange key show --json")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create a private key file. An existing file is never replaced
    #[command(after_help = "Example:\n  tally exchange key new --key /secure/exchange.key")]
    New(KeyArgument),
    /// Print the public key, which the committee file needs as exchange_key
    #[command(after_help = "Example:\n  tally exchange key show --json")]
    Show(KeyArgument),
}

pub fn run(arguments: Arguments, output: &Output) -> anyhow::Result<ExitStatus> {
    let key = match &arguments.command {
        Command::New(KeyArgument { key_path }) => {
            let key = SigningKey::generate(&mut create_rng());
            create_key_file(key_path, &key)?;
            let path = key_path.display();
            output.print_message(&format!(
                "Created {path}. Back it up: without it, the committee opens no round."
            ));
            key
        }
        Command::Show(KeyArgument { key_path }) => read_key_file(key_path)?,
    };
    let public_key = key.public_key();
    output.print_result(&serde_json::json!({ "public_key": public_key }), || {
        public_key.to_string()
    });
    Ok(ExitStatus::Success)
}
