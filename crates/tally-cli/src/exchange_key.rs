//! The option that names the exchange's secret key.

use std::path::PathBuf;

use tally_protocol::key_file::read_key_file;
use tally_protocol::{Committee, SigningKey};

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
