//! `tally carrier recover`: the carrier's bids, prices and receipts, from its key alone.

use tally_client::{RecordedItems, recover_bid};
use tally_protocol::ItemKind;
use tally_protocol::api::Phase;

use super::send::{SendOptions, prove_in_parallel, resend_items};
use super::session::{Carrier, DefaultRound, Options, Session};
use super::status::print_verdicts;
use crate::exit::ExitStatus;
use crate::network::attach_status;
use crate::output::Output;

/// Get the key's accepted bids, with their prices and receipts, back from the committee
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tally carrier recover
  tally carrier recover --round 7

`claim` does this by itself, and so do `status`, `verify` and `awards` if no bid is saved.
Exit codes: 0 all accepted, 1 some refused, 3 some not yet known, or too few nodes have the round.")]
pub struct Arguments {
    #[command(flatten)]
    send_options: SendOptions,
    #[command(flatten)]
    options: Options,
}

fn fetch_items(
    session: &Session,
    carrier: &Carrier,
    node_count: usize,
) -> anyhow::Result<Vec<RecordedItems>> {
    let key = carrier.key.public_key();
    let request = session
        .client
        .get_recorded_items(&session.round, &key, node_count);
    session.runtime.block_on(request).map_err(attach_status)
}

/// Adds the accepted items that the locked book of `carrier` lacks, with their receipts. It sends
/// nothing that the carrier had not sent before.
pub fn recover_items(
    session: &Session,
    carrier: &mut Carrier,
    options: &SendOptions,
    output: &Output,
) -> anyhow::Result<()> {
    let fetch_verdicts =
        |carrier: &mut Carrier, kind| resend_items(session, carrier, kind, options, output);
    let mut answers = fetch_items(session, carrier, 1)?;
    fetch_verdicts(carrier, ItemKind::Bid)?;
    if !answers
        .iter()
        .all(|recorded| carrier.book.is_confirmed_by(recorded))
    {
        answers.extend(fetch_items(
            session,
            carrier,
            session.client.committee().weak_quorum(),
        )?);
        answers.dedup();
    }
    for recorded in answers {
        let (items, key) = (carrier.book.list_recoverable_bids(&recorded), &carrier.key);
        let bids = prove_in_parallel(&items, output.start_progress("Recovering"), |item| {
            recover_bid(&session.round, key, item).map_err(|error| ExitStatus::Failed.attach(error))
        })?;
        if !bids.is_empty() {
            output.print_message(&format!(
                "Bids recovered from the committee: {}.",
                bids.len()
            ));
            bids.into_iter()
                .for_each(|bid| carrier.book.insert_recovered_bid(bid));
            fetch_verdicts(carrier, ItemKind::Bid)?;
        }
        if carrier.book.insert_recorded_claims(&recorded) > 0 {
            fetch_verdicts(carrier, ItemKind::Claim)?;
        }
    }
    Ok(())
}

/// Loads the carrier's state, after recovering it if no bid is saved.
pub fn read_or_recover_carrier(session: &Session, output: &Output) -> anyhow::Result<Carrier> {
    let mut carrier = session.read_carrier()?;
    if carrier.book.lanes().is_empty() {
        carrier = session.lock_carrier()?;
        recover_items(session, &mut carrier, &SendOptions::default(), output)?;
    }
    Ok(carrier)
}

pub fn run(arguments: Arguments, output: &Output) -> anyhow::Result<ExitStatus> {
    let session = Session::open(arguments.options, DefaultRound::LatestFrom(Phase::Bidding))?;
    let mut carrier = session.lock_carrier()?;
    recover_items(&session, &mut carrier, &arguments.send_options, output)?;
    Ok(print_verdicts(&session, &carrier, ItemKind::Bid, output))
}
