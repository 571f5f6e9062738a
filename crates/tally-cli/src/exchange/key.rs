//! `tally exchange key`: the key that signs proposals.

use std::path::PathBuf;

use tally_protocol::key_file::{create_key_file, read_key_file};
use tally_protocol::{Committee, SigningKey};

use crate::exit::ExitStatus;
use crate::output::Output;
use crate::random::create_rng;

/// The `--key` option.
#[derive(clap::Args)]
pub struct KeyArgument {
    /// The exchange's secret key file.
    #[arg(
        long = "key",
        env = "TALLY_EXCHANGE_KEY",
        value_name = "FILE",
        default_value = Self::DEFAULT_PATH
    )]
    pub key_path: PathBuf,
}

impl KeyArgument {
    pub const DEFAULT_PATH: &str = "exchange.key";

    /// Reads the key, and checks that it is the exchange's in a committee of the chain.
    pub fn load(&self, committee: &Committee) -> anyhow::Result<SigningKey> {
        let (key, path) = (read_key_file(&self.key_path)?, self.key_path.display());
        let (actual, expected) = (key.public_key(), committee.file().exchange_key);
        anyhow::ensure!(
            (committee.list_chain()).any(|entry| entry.file().exchange_key == actual),
            "{path} holds key {actual}, but the committee file's exchange_key is {expected}"
        );
        Ok(key)
    }
}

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
