//! `tally testnet`: test committees, workloads and replays.

mod check;
mod init;
mod replay;
mod scenarios;
mod up;

use std::ffi::OsString;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow};
use clap::{Args, Subcommand};
use tally_testnet::workload::{GenerateOptions, generate_workload};
use tokio::signal::unix::{SignalKind, signal};

use crate::exit::ExitStatus;
use crate::output::Output;
pub(crate) use replay::{describe_violations, run_replay};

/// Run test committees, and generate and replay workloads.
#[derive(Args)]
#[command(after_help = "Example:
  tally testnet generate workload --bids 2000 --lanes 50 --duration-ms 3000
  tally testnet replay workload --output run")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    Generate(GenerateArguments),
    Replay(Box<replay::Arguments>),
    Merge(replay::MergeArguments),
    Check(check::Arguments),
    Inventory(check::InventoryArguments),
    Scenarios(scenarios::Arguments),
    Up(up::Arguments),
    Init(init::Arguments),
    /// Run a program that is killed when its parent exits. Every test node starts this way.
    #[command(hide = true)]
    Exec {
        parent_id: u32,
        program: PathBuf,
        #[arg(last = true)]
        arguments: Vec<OsString>,
    },
}

/// Write a seeded workload: lanes.csv, bids.csv and optionally faults.csv. The default is Thursday's round.
#[derive(Args)]
#[command(after_help = "Examples:
  tally testnet generate thursday
  tally testnet generate small --bids 50000 --min-lane-bids 5 --duration-ms 20000 --lead-ms 10000
  tally testnet generate steady --bids 300000 --shape constant --duration-ms 30000
  tally testnet generate overload --seed 7 --shape bursts --fault-groups 3
  tally testnet generate flood --invalid-fraction 0.1 --flood-carriers 3")]
struct GenerateArguments {
    /// The directory to write.
    directory: PathBuf,
    #[command(flatten)]
    options: GenerateOptions,
}

/// Runs a `tally testnet` command.
pub fn run(arguments: Arguments, output: &Output) -> Result<ExitStatus> {
    match arguments.command {
        Command::Generate(arguments) => run_generate(&arguments, output),
        Command::Replay(arguments) => replay::run(*arguments, output),
        Command::Merge(arguments) => replay::run_merge(&arguments, output),
        Command::Check(arguments) => check::run(arguments, output),
        Command::Inventory(arguments) => check::run_inventory(&arguments, output),
        Command::Scenarios(arguments) => scenarios::run(&arguments, output),
        Command::Up(arguments) => up::run(&arguments, output),
        Command::Init(arguments) => init::run(&arguments, output),
        Command::Exec {
            parent_id,
            program,
            arguments,
        } => Err(tally_testnet::local::execute_as_child(
            parent_id, &program, &arguments,
        )),
    }
}

fn run_generate(arguments: &GenerateArguments, output: &Output) -> Result<ExitStatus> {
    let workload = generate_workload(&arguments.options)?;
    let directory = arguments.directory.display();
    workload
        .write(&arguments.directory)
        .with_context(|| format!("cannot write to {directory}"))?;
    let (rows, carriers, lanes) = (
        workload.rows.len(),
        workload.carrier_ids.len(),
        workload.lanes.len(),
    );
    let value =
        serde_json::json!({ "row_count": rows, "carrier_count": carriers, "lane_count": lanes });
    output.print_result(&value, || {
        format!("Wrote {rows} rows of {carriers} carriers on {lanes} lanes to {directory}")
    });
    Ok(ExitStatus::Success)
}

/// Runs `task` on all cores. On SIGINT, SIGTERM or SIGHUP it drops the task, which stops its nodes
/// and removes their files, and returns `None`.
fn run_until_signal<T>(task: impl Future<Output = Result<T>>) -> Result<Option<T>> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .enable_all()
        .build()?;
    let result = runtime.block_on(async {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        let mut hangup = signal(SignalKind::hangup())?;
        tokio::select! {
            result = task => result.map(Some),
            _ = interrupt.recv() => Ok(None),
            _ = terminate.recv() => Ok(None),
            _ = hangup.recv() => Ok(None),
        }
    });
    // Encryption or an audit may still be running on a blocking thread.
    runtime.shutdown_background();
    result
}

fn create_interruption_error() -> anyhow::Error {
    ExitStatus::Unavailable.attach(anyhow!("interrupted; every node is stopped"))
}
