//! The `tally` command. Each command group is one module with an `Arguments` type and a `run`.

#[cfg(feature = "node")]
mod allocator;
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
mod input_errors;
mod lane_errors;
mod network;
#[cfg(feature = "node")]
mod operator;
mod output;
mod page;
mod random;
mod round;
mod sheets;
#[cfg(all(target_os = "linux", target_env = "gnu", target_feature = "crt-static"))]
mod static_resolver;
#[cfg(feature = "testnet")]
mod testnet;
mod time;

use std::process::ExitCode;

use clap::{ArgMatches, CommandFactory, FromArgMatches, Parser, Subcommand};

use crate::exit::ExitStatus;
use crate::output::Output;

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
            allocator::handle_memory_state(tally_node::MemoryState::Active);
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

/// Rayon rounds a CPU quota down, so it would use one thread for 1.9 CPUs.
fn use_fractional_cpu_quota() {
    let capacity = tally_os::get_cpu_capacity();
    if capacity.ceil() > capacity.floor().max(1.0)
        && std::env::var_os("RAYON_NUM_THREADS").is_none()
    {
        let builder = rayon::ThreadPoolBuilder::new().num_threads(capacity.ceil() as usize);
        // After a failure, rayon uses the calling thread.
        let _ = builder.build_global();
    }
}

fn main() -> ExitCode {
    #[cfg(all(target_os = "linux", target_env = "gnu", target_feature = "crt-static"))]
    static_resolver::select_built_in_sources();
    use_fractional_cpu_quota();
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
