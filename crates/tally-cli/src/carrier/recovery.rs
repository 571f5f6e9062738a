//! Brings a carrier's saved state up to date with what the committee has.

use std::time::{Duration, Instant};

use tally_client::{Recovery, RecoveryScope, RecoveryStep, recover_bid};
use tally_protocol::{ItemKind, get_wall_time};

use super::send::{SendOptions, prove_in_parallel, resend_items, resend_lanes};
use super::session::{Carrier, Session};
use super::withdrawals::{warn_about_past_withdrawals, warn_about_withdrawals};
use crate::exit::ExitStatus;
use crate::network::attach_status;
use crate::output::Output;

/// Adds the accepted items that the book of `carrier` lacks, with their receipts. It sends nothing
/// that the key had not sent before.
pub fn recover_items(
    session: &Session,
    carrier: &mut Carrier,
    scope: RecoveryScope,
    options: &SendOptions,
    output: &Output,
) -> anyhow::Result<()> {
    recover_items_within(session, carrier, scope, Duration::MAX, options, output)
}

/// Does [`recover_items`], but fails with [`Elapsed`](tokio::time::error::Elapsed) if the lists
/// have not arrived within `list_timeout`.
pub fn recover_items_within(
    session: &Session,
    carrier: &mut Carrier,
    scope: RecoveryScope,
    list_timeout: Duration,
    options: &SendOptions,
    output: &Output,
) -> anyhow::Result<()> {
    let (round, started_at) = (&session.round, Instant::now());
    let mut recovery = Recovery::new(round, scope);
    let get_document = |recovery: &Recovery, carrier: &Carrier| {
        let committee = session.client.committee();
        recovery.get_document(
            committee,
            round,
            &carrier.key,
            &carrier.book,
            get_wall_time(),
        )
    };
    let mut reader =
        (session.client).create_record_reader(&carrier.key, get_document(&recovery, carrier));
    loop {
        match recovery.take_step(&mut carrier.book) {
            RecoveryStep::FetchCopy => {
                let request = reader.read_copy(round, get_document(&recovery, carrier));
                let timeout = list_timeout.saturating_sub(started_at.elapsed());
                let copy = (session.runtime)
                    .block_on(async { tokio::time::timeout(timeout, request).await })?;
                recovery.add_copy(copy.map_err(attach_status)?);
            }
            // A command that only reads takes the lock this late, so that it does not fail a `submit`.
            RecoveryStep::OpenBids(_) | RecoveryStep::FetchVerdicts(_) if !carrier.is_locked() => {
                *carrier = session.lock_carrier()?;
                return recover_items_within(
                    session,
                    carrier,
                    scope,
                    list_timeout,
                    options,
                    output,
                );
            }
            RecoveryStep::OpenBids(items) => {
                let open_bid = |item: &_| Ok(recover_bid(round, &carrier.key, item));
                let bids =
                    prove_in_parallel(&items, output.start_progress("Recovering"), open_bid)?;
                for bid in bids.into_iter().flatten() {
                    carrier.book.insert_recovered_bid(bid);
                }
            }
            RecoveryStep::FetchVerdicts(kind) => {
                resend_items(session, carrier, kind, options, output)?;
            }
            RecoveryStep::Done => break,
        }
    }
    if scope == RecoveryScope::Display {
        fetch_listed_verdicts(session, carrier, &recovery, options, output)?;
    }
    if let Some(warning) = recovery.describe_unreadable_bids(round, &carrier.book) {
        output.print_message(&format!("Warning: {warning}"));
    }
    Ok(())
}

/// Gets the receipts of the undecided items that a node lists as accepted, unless another command has
/// the lock and so is still sending them.
fn fetch_listed_verdicts(
    session: &Session,
    carrier: &mut Carrier,
    recovery: &Recovery,
    options: &SendOptions,
    output: &Output,
) -> anyhow::Result<()> {
    for kind in [ItemKind::Bid, ItemKind::Claim] {
        let lanes = recovery.list_undecided_lanes(&carrier.book, kind);
        if lanes.is_empty() {
            continue;
        }
        if !carrier.is_locked() {
            let Ok(locked) = session.lock_carrier() else {
                break;
            };
            *carrier = locked;
        }
        resend_lanes(session, carrier, kind, &lanes, options, output)?;
    }
    Ok(())
}

/// Loads the carrier's state, with the bids of its other devices. If that fails and some bids are
/// saved, it warns and returns those.
pub fn read_or_recover_carrier(session: &Session, output: &Output) -> anyhow::Result<Carrier> {
    let mut carrier = session.read_carrier()?;
    let is_empty = carrier.book.lanes().is_empty();
    let scope = match is_empty {
        true => RecoveryScope::WeakQuorum,
        false => RecoveryScope::Display,
    };
    match recover_items(
        session,
        &mut carrier,
        scope,
        &SendOptions::default(),
        output,
    ) {
        Err(error) if !is_empty => {
            output.print_message(&format!(
                "Warning: bids from other devices may be missing: {error:#}."
            ));
            session.read_carrier()
        }
        result => result.map(|()| carrier),
    }
}

/// The `--offline` option.
#[derive(clap::Args)]
pub struct RefreshOptions {
    /// Use only what is saved. Do not ask for a cancellation, or for bids from other devices.
    #[arg(long)]
    pub offline: bool,
}

impl RefreshOptions {
    /// Returns `status`, unless it is a success although the nodes that answer cannot tell whether the
    /// round was cancelled. Without any node, the command works as with `--offline`.
    pub fn qualify_status(
        &self,
        session: &Session,
        status: ExitStatus,
        is_cancelled: Option<bool>,
    ) -> ExitStatus {
        if status != ExitStatus::Success || is_cancelled.is_some() || self.offline {
            return status;
        }
        let results = session.runtime.block_on(session.client.get_statuses());
        let is_offline = (results.iter())
            .all(|(_, result)| result.as_ref().is_err_and(|error| error.code().is_none()));
        match is_offline {
            true => status,
            false => ExitStatus::Unavailable,
        }
    }

    /// Loads the carrier's state, and whether the round was cancelled, if that is known.
    pub fn load_carrier(
        &self,
        session: &Session,
        output: &Output,
    ) -> anyhow::Result<(Carrier, Option<bool>)> {
        let saved = session.read_carrier()?;
        if self.offline {
            return Ok((saved, session.read_cancellation()));
        }
        let is_cancelled = session.fetch_cancellation();
        if is_cancelled.is_none() {
            let round = session.describe_round();
            output.print_message(&format!(
                "Warning: too few nodes answer to tell whether {round} was cancelled."
            ));
        }
        if is_cancelled == Some(false) && session.read_cancellation().is_none() {
            let has_bid = |lane: &_| saved.book.lanes().contains_key(lane);
            warn_about_withdrawals(session, session.get_committee_status(), has_bid, output);
        } else if is_cancelled == Some(false) && !saved.book.lanes().is_empty() {
            warn_about_past_withdrawals(session, saved.book.lanes().keys().copied(), output);
        }
        Ok(match (is_cancelled, saved.book.lanes().is_empty()) {
            (Some(true), _) | (None, false) => (saved, is_cancelled),
            _ => (read_or_recover_carrier(session, output)?, is_cancelled),
        })
    }
}
