//! `tally round`: what anyone can read about a round.

mod archive;
mod awards;
mod lanes;
mod report;
mod source;
mod status;
mod tables;

pub use self::awards::summarize_awards;
pub use self::lanes::{fetch_withdrawn_lanes, find_lanes, format_lanes, list_lane_ids};
pub use self::source::{Milestone, RoundArguments, explain_cancellation, has_result, is_cancelled};
#[cfg(feature = "node")]
pub use self::status::describe_proposal;
pub use self::status::{describe_phase, find_proposal, format_answers};
use crate::exit::ExitStatus;
use crate::output::Output;

/// Show a round's status, results, curves, awards and timings, or download or audit its archive
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tally round status
  tally round result --wait 5m --output results.xlsx
  tally round curves --lane CHI-DAL
  tally round report --round 12
  tally round archive --round 12")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Status(status::Arguments),
    /// Show or export each lane's clearing price
    #[command(
        alias = "results",
        after_help = "Examples:
  tally round result --wait 5m
  tally round result --round 12 --output results.xlsx
  tally round result --archive round-12.archive --json"
    )]
    Result(tables::Arguments),
    /// Show or export the supply at every price of the decrypted lanes
    #[command(after_help = "Examples:
  tally round curves --lane CHI-DAL
  tally round curves --output curves.csv")]
    Curves(tables::Arguments),
    Awards(awards::Arguments),
    Archive(archive::SaveArguments),
    Audit(archive::AuditArguments),
    Report(report::Arguments),
}

/// Runs the command.
pub fn run(arguments: Arguments, output: &Output) -> anyhow::Result<ExitStatus> {
    match arguments.command {
        Command::Status(arguments) => return status::print_status(&arguments, output),
        Command::Result(arguments) => tables::print_results(&arguments, output),
        Command::Curves(arguments) => tables::print_curves(&arguments, output),
        Command::Awards(arguments) => awards::print_awards(&arguments, output),
        Command::Archive(arguments) => archive::save_archive(&arguments, output),
        Command::Audit(arguments) => archive::audit_round(&arguments, output),
        Command::Report(arguments) => report::print_report(&arguments, output),
    }?;
    Ok(ExitStatus::Success)
}
