//! What the client was told about each row, and `outcomes.csv`.

use std::path::Path;

use serde::{Deserialize, Serialize};
use tally_protocol::api::ItemStatus;
use tally_protocol::{ItemId, Reason};

use crate::workload::{WorkloadError, open_file, read_records, write_records};

/// A verified verdict.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RowAnswer {
    /// When the client had it, relative to the close.
    pub at_ms: f64,
    /// Why the bid is refused, or `None` if it is accepted.
    pub refusal: Option<Reason>,
}

/// A row that was sent.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RowOutcome {
    /// The id of the row's bid.
    pub bid_id: ItemId,
    /// When the row was passed to the client, relative to the close.
    pub sent_at_ms: f64,
    /// The verdict, unless it is still unknown.
    pub answer: Option<RowAnswer>,
}

impl RowOutcome {
    /// Which of the three states the row is in.
    pub fn status(&self) -> ItemStatus {
        match self.answer {
            None => ItemStatus::Unknown,
            Some(RowAnswer { refusal: None, .. }) => ItemStatus::Accepted,
            Some(_) => ItemStatus::Refused,
        }
    }

    /// Why the row is refused.
    pub fn reason(&self) -> Option<Reason> {
        self.answer?.refusal
    }
}

const COLUMNS: [&str; 6] = [
    "row",
    "status",
    "reason",
    "bid_id",
    "answered_at_ms",
    "sent_at_ms",
];

#[derive(Serialize, Deserialize)]
struct OutcomeRecord {
    row: usize,
    status: ItemStatus,
    reason: Option<Reason>,
    bid_id: ItemId,
    answered_at_ms: Option<i64>,
    sent_at_ms: i64,
}

/// Times are rounded so that a latency is never understated.
pub(crate) fn write_outcomes(path: &Path, outcomes: &[Option<RowOutcome>]) -> csv::Result<()> {
    let records = outcomes.iter().zip(1..).filter_map(|(outcome, row)| {
        outcome.map(|outcome| OutcomeRecord {
            row,
            status: outcome.status(),
            reason: outcome.reason(),
            bid_id: outcome.bid_id,
            answered_at_ms: outcome.answer.map(|answer| answer.at_ms.ceil() as i64),
            sent_at_ms: outcome.sent_at_ms.floor() as i64,
        })
    });
    write_records(path, &COLUMNS, records)
}

pub(crate) fn read_outcomes(
    path: &Path,
    outcomes: &mut [Option<RowOutcome>],
) -> Result<(), WorkloadError> {
    let row_count = outcomes.len();
    read_records(
        "outcomes.csv",
        open_file(path)?,
        &COLUMNS,
        |record: OutcomeRecord| {
            let OutcomeRecord {
                row,
                reason: refusal,
                bid_id,
                ..
            } = record;
            let answer = record.answered_at_ms.map(|at_ms| RowAnswer {
                at_ms: at_ms as f64,
                refusal,
            });
            let outcome = RowOutcome {
                bid_id,
                sent_at_ms: record.sent_at_ms as f64,
                answer,
            };
            if outcome.status() != record.status {
                return Err("status does not agree with reason and answered_at_ms".to_owned());
            }
            let target = outcomes.get_mut(row.wrapping_sub(1));
            *target.ok_or_else(|| format!("row is {row}; expected 1 to {row_count}"))? =
                Some(outcome);
            Ok(())
        },
    )
}
