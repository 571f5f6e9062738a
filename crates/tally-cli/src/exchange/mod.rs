//! `tally exchange`: the exchange's key, its roster, and its proposals to the committee.

mod amend;
mod award;
mod award_sheet;
mod contacts;
mod create;
mod key;
mod participation;
mod proposal;
mod relist;
mod revoked;
mod roster;
mod withdraw;

use clap::Subcommand;

use crate::exit::ExitStatus;
use crate::output::Output;

/// Keep the roster, and create, extend or cancel rounds
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tally exchange key new
  tally exchange roster enrol requests/
  tally exchange create --lanes lanes.xlsx --close \"2027-03-04 17:00 America/Chicago\" --dry-run
  tally exchange participation
  tally exchange extend --by 30m
  tally exchange award --wait 25h")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    Key(key::Arguments),
    Roster(roster::Arguments),
    Create(create::Arguments),
    Participation(participation::Arguments),
    Award(award::Arguments),
    Extend(amend::ExtendArguments),
    WithdrawLane(withdraw::Arguments),
    Cancel(amend::CancelArguments),
    Release(amend::ReleaseArguments),
    Void(amend::VoidArguments),
}

/// Runs the command.
pub fn run(arguments: Arguments, output: &Output) -> anyhow::Result<ExitStatus> {
    match arguments.command {
        Command::Key(arguments) => key::run(arguments, output),
        Command::Roster(arguments) => roster::run(arguments, output),
        Command::Create(arguments) => create::run(arguments, output),
        Command::Release(arguments) => amend::release_round(arguments, output),
        Command::Participation(arguments) => participation::run(arguments, output),
        Command::Award(arguments) => award::run(arguments, output),
        Command::Extend(arguments) => amend::extend_round(arguments, output),
        Command::WithdrawLane(arguments) => withdraw::run(arguments, output),
        Command::Void(arguments) => amend::void_round(arguments, output),
        Command::Cancel(arguments) => amend::cancel_round(arguments, output),
    }
}
