//! `tally node`: runs a node, and the commands that its operator sends to it.

mod admin_client;
mod capacity;
mod export;
mod logging;
mod machine_checks;
mod machine_key;
mod preflight;
mod proposals;
mod roster_changes;
mod successor;

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use tally_node::{Node, NodeConfig, NodeSetup, SAMPLE_CONFIG};
use tally_protocol::Digest;
use tracing_subscriber::filter::Targets;

use self::logging::{schedule_exit, start_logging};
use crate::exit::ExitStatus;
use crate::network::block_on;
use crate::output::Output;

/// Run a node, check it, approve proposals and export archives
#[derive(clap::Args)]
#[command(
    after_help = "Without a command, this runs the node until SIGTERM or SIGINT. It logs to \
standard error, as JSON lines with --json.

Examples:
  tally node sample-config > node.toml
  tally node check --config node.toml
  tally node --config node.toml

Exit codes: 0 stopped by a signal, 1 a disk is full or has failed, 2 the node cannot start, 3 a port \
or address is not available yet."
)]
pub struct Arguments {
    /// The node's configuration file.
    #[arg(
        long,
        global = true,
        env = "TALLY_CONFIG",
        value_name = "FILE",
        default_value = "node.toml"
    )]
    config: PathBuf,
    /// What to log, as a default level and TARGET=LEVEL pairs.
    #[arg(
        long,
        env = "TALLY_LOG",
        value_name = "FILTER",
        default_value = "error,tally=info"
    )]
    log: Targets,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Print a configuration file that describes every setting
    #[command(after_help = "Example:\n  tally node sample-config > node.toml")]
    SampleConfig,
    Check(preflight::Arguments),
    /// List the exchange's proposals for the current round
    #[command(after_help = "Example:\n  tally node proposals --config node.toml")]
    Proposals,
    Inspect(proposals::InspectArguments),
    /// Approve a proposal, whatever the node's policy says. An approval cannot be withdrawn
    #[command(after_help = "Example:\n  tally node approve DIGEST --config node.toml")]
    Approve {
        /// The proposal's digest, from `tally node proposals`.
        digest: Digest,
    },
    ApproveSuccessor(successor::Arguments),
    Export(export::Arguments),
    /// Create the key of a machine other than the coordinator unless it exists, and print its public key
    #[command(after_help = "Example:\n  tally node create-machine-key --config node.toml")]
    CreateMachineKey,
}

/// Runs the command.
pub fn run(arguments: Arguments, output: &Output) -> anyhow::Result<ExitStatus> {
    let load_setup = || NodeSetup::load(NodeConfig::load(&arguments.config)?);
    let load_coordinator = || {
        let config = NodeConfig::load(&arguments.config)?;
        ensure!(
            config.coordinator.is_none(),
            "{} has a [coordinator] table; run this command on the coordinator",
            arguments.config.display()
        );
        NodeSetup::load(config)
    };
    match arguments.command {
        None => run_node(&arguments.config, arguments.log, output),
        Some(Command::SampleConfig) => {
            output.print_result(&serde_json::json!({ "config": SAMPLE_CONFIG }), || {
                SAMPLE_CONFIG.to_owned()
            });
            Ok(ExitStatus::Success)
        }
        Some(Command::Check(check)) => block_on(preflight::run(check, &load_setup()?, output)),
        Some(Command::CreateMachineKey) => {
            machine_key::run(&NodeConfig::load(&arguments.config)?, output)
        }
        Some(Command::Proposals) => {
            block_on(proposals::list_proposals(&load_coordinator()?, output))
        }
        Some(Command::Inspect(inspect)) => block_on(proposals::inspect_proposal(
            inspect,
            &load_coordinator()?,
            output,
        )),
        Some(Command::Approve { digest }) => block_on(proposals::approve_proposal(
            digest,
            &load_coordinator()?,
            output,
        )),
        Some(Command::ApproveSuccessor(approval)) => {
            block_on(successor::run(approval, &load_coordinator()?, output))
        }
        Some(Command::Export(export)) => {
            block_on(export::run(export, &load_coordinator()?, output))
        }
    }
}

/// A busy port, an address that is not up yet, or a full or failing disk can recover without a change
/// of the configuration.
fn classify_start_error(error: anyhow::Error) -> anyhow::Error {
    let cause = error
        .chain()
        .find_map(|cause| cause.downcast_ref::<std::io::Error>());
    match cause.map(std::io::Error::kind) {
        Some(ErrorKind::AddrInUse | ErrorKind::AddrNotAvailable) => {
            ExitStatus::Unavailable.attach(error)
        }
        None
        | Some(
            ErrorKind::NotFound
            | ErrorKind::PermissionDenied
            | ErrorKind::AlreadyExists
            | ErrorKind::NotADirectory
            | ErrorKind::IsADirectory
            | ErrorKind::InvalidFilename
            | ErrorKind::InvalidInput
            | ErrorKind::InvalidData
            | ErrorKind::Unsupported,
        ) => error,
        Some(_) => ExitStatus::Failed.attach(error),
    }
}

fn run_node(config_path: &Path, filter: Targets, output: &Output) -> anyhow::Result<ExitStatus> {
    Node::defer_hangups()?;
    let setup =
        (NodeConfig::load(config_path).and_then(NodeSetup::load)).map_err(classify_start_error)?;
    let _log_guard = start_logging(filter, output.is_json())?;
    let result = Node::start(setup)
        .map_err(classify_start_error)
        .and_then(|node| {
            node.set_memory_handler(crate::allocator::handle_memory_state);
            let result = node.run_until_stopped().context("the node has stopped");
            result.map_err(|error| ExitStatus::Failed.attach(error))
        });
    schedule_exit(
        result
            .as_ref()
            .map_or_else(ExitStatus::from_error, |()| ExitStatus::Success),
    );
    result.map(|()| ExitStatus::Success)
}
