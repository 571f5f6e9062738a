//! Proves and sends the bids or claims of a book.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rayon::prelude::*;
use tally_client::{Client, Report, RoundStatus, SavedItem, SubmitOptions, Verdict};
use tally_protocol::{ItemKind, LaneIndex, Submission, Timestamp};

use super::session::{Carrier, Session};
use crate::exit::ExitStatus;
use crate::output::{Output, Progress};
use crate::time::parse_duration;

/// Why a bid gets no verdict during an outage hold.
const HOLD_EXPLANATION: &str = "The round is held after an outage at its close. A bid without a \
    verdict waits until the exchange extends, releases or cancels the round, or the hold ends: see `tally round status`.";
/// How long a bid waits for its verdict before the committee is asked whether the round is held.
const HOLD_CHECK_DELAY: Duration = Duration::from_secs(5);

/// The proofs that each thread makes before those of another carrier get their turn.
const CHUNK_SIZE_PER_THREAD: usize = 64;

/// The options of the commands that send.
#[derive(Clone, clap::Args)]
pub struct SendOptions {
    /// How long to wait for answers before reporting the rest as not yet known.
    #[arg(long, value_name = "DURATION", default_value = "2m", value_parser = parse_duration)]
    timeout: Duration,
}

impl Default for SendOptions {
    /// For a command that only asks for receipts.
    fn default() -> Self {
        Self {
            timeout: Duration::from_secs(30),
        }
    }
}

impl SendOptions {
    fn create_submit_options(&self, session: &Session, carrier: &Carrier) -> SubmitOptions {
        SubmitOptions {
            timeout: self.timeout,
            round: Some(session.round.clone()),
            carrier_index: Some(carrier.index),
            ..SubmitOptions::default()
        }
    }
}

/// Applies `prove` to `inputs` on all cores, and keeps their order.
pub fn prove_in_parallel<T: Sync, U: Send>(
    inputs: &[T],
    progress: Progress,
    prove: impl Fn(&T) -> anyhow::Result<U> + Sync,
) -> anyhow::Result<Vec<U>> {
    let completed_count = AtomicU64::new(0);
    let prove_with_progress = |input| {
        progress.set_fraction(
            completed_count.fetch_add(1, Ordering::Relaxed),
            inputs.len() as u64,
        );
        prove(input)
    };
    // The pool finishes one call's work before it starts another's, so a large sheet goes in chunks.
    let mut outputs = Vec::with_capacity(inputs.len());
    for chunk in inputs.chunks(CHUNK_SIZE_PER_THREAD * rayon::current_num_threads()) {
        let results = chunk.par_iter().map(prove_with_progress);
        outputs.extend(results.collect::<anyhow::Result<Vec<_>>>()?);
    }
    Ok(outputs)
}

/// Submissions that the saved book has as sent, so that they may leave.
pub struct Delivery {
    kind: ItemKind,
    submissions: Vec<Submission>,
    options: SubmitOptions,
}

impl Delivery {
    /// Signs the book's items of this `kind` that have no verdict, and saves the book.
    pub fn release_items(
        session: &Session,
        carrier: &mut Carrier,
        kind: ItemKind,
        deadline: Option<Timestamp>,
        options: &SendOptions,
    ) -> anyhow::Result<Option<Self>> {
        let options = SubmitOptions {
            deadline,
            is_resent: carrier.book.has_undecided_items(kind),
            ..options.create_submit_options(session, carrier)
        };
        let submissions = (carrier.book).release_submissions(&session.round, &carrier.key, kind)?;
        // Nothing may leave before the bytes and their secrets are on disk.
        session.save_book(carrier)?;
        Ok((!submissions.is_empty()).then_some(Self {
            kind,
            submissions,
            options,
        }))
    }

    /// Does [`Self::release_items`] for only the items that were sent before, on the selected lanes.
    pub fn resume_items(
        session: &Session,
        carrier: &mut Carrier,
        kind: ItemKind,
        is_lane_selected: impl Fn(LaneIndex) -> bool,
        options: &SendOptions,
    ) -> anyhow::Result<Option<Self>> {
        let is_selected = |lane, item: &SavedItem| item.is_sent() && is_lane_selected(lane);
        let submissions =
            (carrier.book).sign_undecided_items(&session.round, &carrier.key, kind, is_selected)?;
        if submissions.is_empty() {
            return Ok(None);
        }
        session.save_book(carrier)?;
        let options = SubmitOptions {
            is_resent: true,
            ..options.create_submit_options(session, carrier)
        };
        Ok(Some(Self {
            kind,
            submissions,
            options,
        }))
    }

    /// Sends the submissions, and returns what [`save_verdicts`] takes.
    pub async fn send_submissions(self, client: &Client, on_verdict: impl Fn()) -> Vec<Report> {
        (client.submit_with_progress(self.submissions, self.options, |_, _, _| on_verdict())).await
    }
}

/// Sends the book's items of this `kind` that have no verdict, and saves the verdicts.
pub fn send_items(
    session: &Session,
    carrier: &mut Carrier,
    kind: ItemKind,
    deadline: Option<Timestamp>,
    options: &SendOptions,
    output: &Output,
) -> anyhow::Result<()> {
    let delivery = Delivery::release_items(session, carrier, kind, deadline, options)?;
    delivery.map_or(Ok(()), |delivery| {
        run_delivery(session, carrier, delivery, output)
    })
}

/// Like [`send_items`], but only for the items that were sent before.
pub fn resend_items(
    session: &Session,
    carrier: &mut Carrier,
    kind: ItemKind,
    options: &SendOptions,
    output: &Output,
) -> anyhow::Result<()> {
    let lanes = carrier.book.lanes().keys().copied().collect();
    resend_lanes(session, carrier, kind, &lanes, options, output)
}

/// Does [`resend_items`] for only the items on `lanes`.
pub fn resend_lanes(
    session: &Session,
    carrier: &mut Carrier,
    kind: ItemKind,
    lanes: &BTreeSet<LaneIndex>,
    options: &SendOptions,
    output: &Output,
) -> anyhow::Result<()> {
    let is_selected = |lane| lanes.contains(&lane);
    let delivery = Delivery::resume_items(session, carrier, kind, is_selected, options)?;
    delivery.map_or(Ok(()), |delivery| {
        run_delivery(session, carrier, delivery, output)
    })
}

/// Sends `delivery` with a display of its progress, and saves the verdicts.
fn run_delivery(
    session: &Session,
    carrier: &mut Carrier,
    delivery: Delivery,
    output: &Output,
) -> anyhow::Result<()> {
    let Delivery {
        kind,
        ref submissions,
        ref options,
    } = delivery;
    let item_count: usize = submissions
        .iter()
        .map(|submission| submission.items().len())
        .sum();
    // The watcher also tells the transfer the deadline, with any extension and on the committee's clocks.
    let watch_delay = match session.status {
        None if options.deadline.is_some() => Duration::ZERO,
        _ => HOLD_CHECK_DELAY.min(options.timeout / 2),
    };
    let answered_count = AtomicU64::new(0);
    let transfer = delivery.send_submissions(&session.client, || {
        answered_count.fetch_add(1, Ordering::Relaxed);
    });
    let show_progress = async {
        let progress = output.start_progress("Sending");
        loop {
            tokio::time::sleep(Duration::from_millis(100)).await;
            progress.set_text(&format!(
                "{} of {item_count} answered",
                answered_count.load(Ordering::Relaxed)
            ));
        }
    };
    let report_hold = async {
        tokio::time::sleep(watch_delay).await;
        let mut watcher = session.client.create_watcher();
        let is_held = |status: RoundStatus| status.round == session.round.id() && status.is_held;
        loop {
            match watcher.wait_until(is_held).await {
                Ok(_) => break output.print_message(HOLD_EXPLANATION),
                Err(tally_client::ClientError::Replaced) => break,
                // An outage of the committee, which a hold may follow.
                Err(_) => {}
            }
        }
        std::future::pending().await
    };
    let reports = session.runtime.block_on(async {
        tokio::select! {
            reports = transfer => reports,
            reports = report_hold, if kind == ItemKind::Bid && !session.is_watched => reports,
            reports = show_progress, if !session.is_watched => reports,
        }
    });
    save_verdicts(session, carrier, kind, &reports, output)?;
    // The service keeps the placements in its memory.
    if !session.is_watched {
        session.save_placements();
    }
    Ok(())
}

/// Adds the verdicts of a [`Delivery`] of this `kind` to the book, and saves it.
pub fn save_verdicts(
    session: &Session,
    carrier: &mut Carrier,
    kind: ItemKind,
    reports: &[Report],
    output: &Output,
) -> anyhow::Result<()> {
    for item in reports.iter().flat_map(|report| &report.items) {
        carrier.book.record_verdict(&session.round, kind, item);
    }
    let mut unfinished = reports.iter().filter(|report| {
        report
            .items
            .iter()
            .any(|item| item.verdict == Verdict::Unknown)
    });
    if let Some(error) = unfinished.find_map(|report| report.last_error.as_ref()) {
        output.print_message(&format!("The last error was from {error}"));
    }
    session.save_book(carrier).map_err(|error| {
        let message = "everything was sent, but the answers cannot be saved; repeat the command to fetch them";
        ExitStatus::Unavailable.attach(error.context(message))
    })
}
