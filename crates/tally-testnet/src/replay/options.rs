//! The parameters of a replay.

use std::path::{Path, PathBuf};
use std::time::Duration;

use super::{CrowdOptions, DeclarationOptions, RoundOptions};
use crate::local::LocalOptions;
use crate::run::Generator;

/// The parameters of a replay.
#[derive(Clone, Debug, clap::Parser)]
pub struct ReplayOptions {
    /// The directory for outcomes.csv, results.csv, curves.csv, summary.json, archive and logs.
    #[arg(long = "output", value_name = "DIRECTORY")]
    pub output_directory: PathBuf,
    /// Neither download nor audit the archive. The curves are still checked.
    #[arg(long)]
    pub skip_archive: bool,
    /// Record the evidence and the local nodes' inventories for `tally testnet check`.
    #[arg(long = "history")]
    pub records_history: bool,
    /// How long to wait for the keys or the result while the committee makes no progress.
    #[arg(long, default_value_t = 300)]
    pub timeout_s: u32,
    /// The time reserved for key generation and encryption [default: an estimate].
    #[arg(long)]
    pub preparation_s: Option<u32>,
    /// The clients.
    #[command(flatten, next_help_heading = "Clients")]
    pub crowd: CrowdOptions,
    /// The claim period.
    #[command(flatten, next_help_heading = "Claim period")]
    pub declarations: DeclarationOptions,
    /// The local committee.
    #[command(flatten, next_help_heading = "Local committee")]
    pub local: LocalOptions,
    /// Where the nodes' directories are created, such as a tmpfs [default: the output directory].
    #[arg(long, value_name = "DIRECTORY")]
    pub node_directory: Option<PathBuf>,
    /// Keep the nodes' directories, in the subdirectory `nodes`.
    #[arg(long)]
    pub keep_nodes: bool,
    /// Drive the running committee whose committee.toml and exchange.key are in this directory.
    #[arg(
        long = "committee",
        value_name = "DIRECTORY",
        help_heading = "Running committee"
    )]
    #[arg(conflicts_with_all = ["local", "node_directory", "keep_nodes"])]
    pub committee_directory: Option<PathBuf>,
    /// Send only this share of the carriers. Generator 1 opens the round and gets the archive.
    #[arg(
        long = "generator",
        value_name = "I/N",
        help_heading = "Running committee"
    )]
    #[arg(requires = "committee_directory")]
    pub generator: Option<Generator>,
    /// Write only the inputs of `merge`, which checks them. Only generator 1 downloads the whole
    /// result, so the others do not compete with their own pages.
    #[arg(long, help_heading = "Running committee")]
    #[arg(requires = "generator", conflicts_with = "records_history")]
    pub skip_checks: bool,
    /// The largest offset between a node's clock and this machine's, for the check of late bids.
    #[arg(long, default_value_t = 100, help_heading = "Running committee")]
    pub clock_skew_ms: u32,
    /// The round's terms.
    #[command(flatten, next_help_heading = "Round")]
    pub round: RoundOptions,
}

impl ReplayOptions {
    /// Returns the default options for `output_directory`.
    pub fn new(output_directory: &Path) -> Self {
        let defaults: Self = clap::Parser::parse_from(["replay", "--output", "."]);
        Self {
            output_directory: output_directory.to_owned(),
            ..defaults
        }
    }

    pub(super) fn get_timeout(&self) -> Duration {
        Duration::from_secs(self.timeout_s.into())
    }

    /// Returns whether this generator downloads the whole result and every declaration.
    pub(super) fn downloads_publications(&self) -> bool {
        !self.skip_checks || self.get_generator().number == 1
    }

    pub(super) fn get_generator(&self) -> Generator {
        self.generator.unwrap_or(Generator::WHOLE)
    }
}
