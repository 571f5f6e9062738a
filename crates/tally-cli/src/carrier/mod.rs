//! `tally carrier`: a carrier's week, from enrolment to awards.

mod award_proof;
mod awards;
mod backup;
mod bid;
mod bid_price;
mod calendar;
mod claim;
mod confirmed;
mod directory;
mod ending;
mod enrol;
mod evidence;
mod import;
mod preview;
mod progress;
mod recover;
mod recovery;
mod retry;
mod schedule;
mod send;
mod send_time;
mod service;
mod session;
mod status;
mod submit;
mod verify;
mod withdrawals;

use crate::exit::ExitStatus;
use crate::output::Output;

/// Enrol, bid from a spreadsheet, check receipts and claim awards
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tally carrier init MC-104233              once; send carrier/enrolment.toml to the exchange
  tally carrier lanes lanes.xlsx            then fill in the price column
  tally carrier submit lanes.xlsx --claim   stays until the result; or run `claim` then
  tally carrier awards")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Init(enrol::Arguments),
    Lanes(bid::LanesArguments),
    Preview(bid::PreviewArguments),
    Prepare(bid::PrepareArguments),
    Submit(submit::Arguments),
    Import(import::Arguments),
    Status(status::Arguments),
    Verify(verify::Arguments),
    Claim(claim::Arguments),
    Awards(awards::Arguments),
    Backup(backup::BackupArguments),
    Restore(backup::RestoreArguments),
    Recover(recover::Arguments),
    Serve(service::Arguments),
}

/// Runs the command.
pub fn run(arguments: Arguments, output: &Output) -> anyhow::Result<ExitStatus> {
    match arguments.command {
        Command::Init(arguments) => enrol::run(arguments, output),
        Command::Lanes(arguments) => bid::run_lanes(arguments, output),
        Command::Preview(arguments) => bid::run_preview(arguments, output),
        Command::Prepare(arguments) => bid::run_prepare(arguments, output),
        Command::Submit(arguments) => submit::run(arguments, output),
        Command::Import(arguments) => import::run(arguments, output),
        Command::Status(arguments) => status::run(arguments, output),
        Command::Verify(arguments) => verify::run(arguments, output),
        Command::Claim(arguments) => claim::run(arguments, output),
        Command::Awards(arguments) => awards::run(arguments, output),
        Command::Backup(arguments) => backup::run_backup(arguments, output),
        Command::Restore(arguments) => backup::run_restore(arguments, output),
        Command::Serve(arguments) => service::run(arguments, output),
        Command::Recover(arguments) => recover::run(arguments, output),
    }
}
