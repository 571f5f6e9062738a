//! The `tally` command. Each command group is one module with an `Arguments` type and a `run`.

mod archive;
mod audit;
mod carrier;
mod committee;
#[cfg(feature = "testnet")]
mod demo;
mod exchange;
mod exchange_key;
mod exit;
mod files;
mod lane_errors;
mod network;
#[cfg(feature = "node")]
mod operator;
mod output;
mod page;
mod random;
mod round;
mod sheets;
#[cfg(feature = "testnet")]
mod testnet;
mod time;

use std::process::ExitCode;

use clap::{ArgMatches, CommandFactory, FromArgMatches, Parser, Subcommand};

use crate::exit::ExitStatus;
use crate::output::Output;

/// A node frees most buffers on another thread than the one that allocated them, which mimalloc
/// does faster than glibc. See `journal/host-costs.md`.
#[cfg(feature = "node")]
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// How long a node keeps freed pages. In a virtual machine, faulting one in again is expensive.
#[cfg(feature = "node")]
const NODE_PURGE_DELAY_MS: std::ffi::c_long = 30_000;

/// Makes a node return its free pages at once if it `has_memory_pressure`, and otherwise keep them.
#[cfg(feature = "node")]
fn set_purge_delay(has_memory_pressure: bool) {
    let mut delay_ms = NODE_PURGE_DELAY_MS;
    if has_memory_pressure {
        // Without a delay, the allocator no longer looks for the pages that already wait.
        mimalloc::collect(true);
        delay_ms = 0;
    }
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, delay_ms);
}

const DEMO_EXAMPLE: &str = if cfg!(feature = "testnet") {
    "  tally demo\n"
} else {
    ""
};
const EXAMPLES: &str = "  tally carrier submit lanes.xlsx
  tally round result --wait 5m";

/// Sealed-bid rounds in which a committee decrypts only each lane's total.
#[derive(Parser)]
#[command(name = "tally", version, after_help = format!("Examples:\n{DEMO_EXAMPLE}{EXAMPLES}\n\n{}", ExitStatus::HELP))]
struct Cli {
    /// Print the result, or the error, as one JSON document on standard output.
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    #[cfg(feature = "testnet")]
    Demo(demo::Arguments),
    Exchange(exchange::Arguments),
    Round(round::Arguments),
    Audit(audit::Arguments),
    Carrier(carrier::Arguments),
    Page(page::Arguments),
    #[cfg(feature = "node")]
    Identity(operator::identity::Arguments),
    Committee(committee::Arguments),
    #[cfg(feature = "node")]
    Node(Box<operator::node::Arguments>),
    #[cfg(feature = "node")]
    Status(operator::status::Arguments),
    #[cfg(feature = "testnet")]
    Testnet(Box<testnet::Arguments>),
}

fn run_command(command: Command, output: &Output) -> anyhow::Result<ExitStatus> {
    match command {
        #[cfg(feature = "testnet")]
        Command::Demo(arguments) => demo::run(&arguments, output),
        #[cfg(feature = "testnet")]
        Command::Testnet(arguments) => testnet::run(*arguments, output),
        Command::Exchange(arguments) => exchange::run(arguments, output),
        Command::Round(arguments) => round::run(arguments, output),
        Command::Audit(arguments) => audit::run(arguments, output),
        Command::Carrier(arguments) => carrier::run(arguments, output),
        Command::Page(arguments) => page::run(arguments, output),
        #[cfg(feature = "node")]
        Command::Identity(arguments) => operator::identity::run(arguments, output),
        Command::Committee(arguments) => committee::run(arguments, output),
        #[cfg(feature = "node")]
        Command::Node(arguments) => {
            set_purge_delay(false);
            operator::node::run(*arguments, output)
        }
        #[cfg(feature = "node")]
        Command::Status(arguments) => operator::status::run(arguments, output),
    }
}

/// Runs the command, and runs it again if it has failed for lack of a committee that the nodes supply.
fn run_with_current_committee(matches: &ArgMatches, output: &Output) -> anyhow::Result<ExitStatus> {
    let run_once = || run_command(Cli::from_arg_matches(matches)?.command, output);
    committee::run_with_updates(matches, output, run_once)
}

fn main() -> ExitCode {
    let matches = Cli::command().try_get_matches().unwrap_or_else(|error| {
        if error.use_stderr() && std::env::args_os().any(|argument| argument == "--json") {
            let text = error.to_string();
            let cause = text.split("\n\n").next().unwrap_or_default();
            Output::new(true)
                .print_error(&anyhow::anyhow!("{}", cause.trim_start_matches("error: ")));
        }
        error.exit()
    });
    let output = Output::new(matches.get_flag("json"));
    let status = run_with_current_committee(&matches, &output).unwrap_or_else(|error| {
        output.print_error(&error);
        ExitStatus::from_error(&error)
    });
    ExitCode::from(status as u8)
}
