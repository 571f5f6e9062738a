//! `tally carrier recover`: the carrier's bids, prices and receipts, from its key alone.

use tally_client::RecoveryScope;
use tally_protocol::ItemKind;
use tally_protocol::api::Phase;

use super::recovery::recover_items;
use super::send::SendOptions;
use super::session::{DefaultRound, Options, Session};
use super::status::VerdictSummary;
use crate::exit::ExitStatus;
use crate::output::Output;

/// Get the key's accepted bids, with their prices and receipts, back from the committee
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tally carrier recover
  tally carrier recover --round 7

`claim`, `status`, `verify` and `awards` do this by themselves.
Exit codes: 0 all accepted, 1 some refused, or the round was cancelled, 3 some not yet known, or too few
nodes have the round.")]
pub struct Arguments {
    #[command(flatten)]
    send_options: SendOptions,
    #[command(flatten)]
    options: Options,
}

pub fn run(arguments: Arguments, output: &Output) -> anyhow::Result<ExitStatus> {
    let session = Session::open(
        arguments.options,
        DefaultRound::LatestKnownFrom(Phase::Bidding),
        output,
    )?;
    let mut carrier = session.lock_carrier()?;
    let is_cancelled = session.fetch_cancellation();
    if is_cancelled != Some(true) {
        recover_items(
            &session,
            &mut carrier,
            RecoveryScope::WeakQuorum,
            &arguments.send_options,
            output,
        )?;
    }
    let summary = VerdictSummary::new(&session, &carrier, ItemKind::Bid, is_cancelled);
    Ok(summary.print(&session, output))
}
