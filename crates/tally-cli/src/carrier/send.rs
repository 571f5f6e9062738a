//! Proves and sends the bids or claims of a book.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rayon::prelude::*;
use tally_client::{SubmitOptions, Verdict};
use tally_protocol::{ItemKind, Submission, Timestamp};

use super::session::{Carrier, Session};
use crate::output::{Output, Progress};
use crate::time::parse_duration;

/// The options of the commands that send.
#[derive(clap::Args)]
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
    inputs.par_iter().map(prove_with_progress).collect()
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
    let is_resent = carrier.book.has_undecided_items(kind);
    let submissions = carrier
        .book
        .release_submissions(&session.round, &carrier.key, kind)?;
    let options = SubmitOptions {
        timeout: options.timeout,
        deadline,
        is_resent,
        ..SubmitOptions::default()
    };
    deliver_submissions(session, carrier, kind, submissions, options, output)
}

/// Like [`send_items`], but only for the items that were sent before.
pub fn resend_items(
    session: &Session,
    carrier: &mut Carrier,
    kind: ItemKind,
    options: &SendOptions,
    output: &Output,
) -> anyhow::Result<()> {
    if !carrier.book.has_undecided_items(kind) {
        return Ok(());
    }
    let submissions = carrier
        .book
        .resume_submissions(&session.round, &carrier.key, kind)?;
    let options = SubmitOptions {
        timeout: options.timeout,
        is_resent: true,
        ..SubmitOptions::default()
    };
    deliver_submissions(session, carrier, kind, submissions, options, output)
}

/// Sends `submissions`, which the book has signed, and saves the verdicts.
fn deliver_submissions(
    session: &Session,
    carrier: &mut Carrier,
    kind: ItemKind,
    submissions: Vec<Submission>,
    mut options: SubmitOptions,
    output: &Output,
) -> anyhow::Result<()> {
    // Nothing may leave before the bytes and their secrets are on disk.
    session.save_book(carrier)?;
    if submissions.is_empty() {
        return Ok(());
    }

    let item_count: usize = submissions
        .iter()
        .map(|submission| submission.items().len())
        .sum();
    options.round = Some(session.round.clone());
    let answered_count = AtomicU64::new(0);
    let transfer = session
        .client
        .submit_with_progress(submissions, options, |_, _, _| {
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
    let reports = session.runtime.block_on(async {
        tokio::select! {
            reports = transfer => reports,
            reports = show_progress => reports,
        }
    });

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
    session.save_book(carrier)
}
