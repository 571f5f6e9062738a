//! Whether receipts keep flowing while rows wait for them.

use std::collections::BTreeMap;

use super::{Second, SentRow, round_to_tenths};
use crate::check::UploadSchedule;

/// The number of consecutive seconds over which the lowest rate of receipts is measured.
const WINDOW_SECONDS: usize = 5;

/// Returns, for each second that has any, the number of rows that can have been uploaded at its
/// start and have no verdict at its end. After the close, only rows that end as accepted count,
/// since a refusal waits for the closed set.
pub(super) fn count_overdue_rows(
    rows: &[SentRow<'_>],
    uploads: &UploadSchedule,
) -> BTreeMap<i64, usize> {
    let mut counts = BTreeMap::new();
    for (row, outcome) in rows {
        let start_s = (uploads.get_upload(row).end_ms / 1e3).ceil() as i64;
        let end_ms = outcome.answer.map_or(0.0, |answer| match answer.refusal {
            None => answer.at_ms,
            Some(_) => answer.at_ms.min(0.0),
        });
        for at_s in start_s..(end_ms / 1e3).floor() as i64 {
            *counts.entry(at_s).or_default() += 1;
        }
    }
    counts
}

/// The receipts of the seconds with a backlog. `docs/testnet.md` defines every field.
#[derive(Clone, Debug, PartialEq, serde::Serialize)]
#[allow(missing_docs)]
pub struct BacklogSummary {
    pub second_count: usize,
    pub max_overdue_count: usize,
    pub receipts_per_second: Option<f64>,
    pub worst_window_receipts_per_second: Option<f64>,
}

/// A second has a backlog if `has_quorum(at_s)`, and at least `offered_rate` rows are overdue.
pub(super) fn summarize_backlog(
    seconds: &[Second],
    offered_rate: f64,
    has_quorum: impl Fn(i64) -> bool,
) -> BacklogSummary {
    let has_backlog =
        |second: &&Second| second.overdue_count as f64 >= offered_rate && has_quorum(second.at_s);
    let backlogged: Vec<_> = seconds.iter().filter(has_backlog).collect();
    let compute_rate = |seconds: &[&Second]| {
        let count: usize = seconds.iter().map(|second| second.accepted_count).sum();
        round_to_tenths(count as f64 / seconds.len() as f64)
    };
    let windows = backlogged
        .chunk_by(|left, right| left.at_s + 1 == right.at_s)
        .flat_map(|period| period.windows(WINDOW_SECONDS));
    let overdue_counts = seconds.iter().map(|second| second.overdue_count);
    BacklogSummary {
        second_count: backlogged.len(),
        max_overdue_count: overdue_counts.max().unwrap_or(0),
        receipts_per_second: (!backlogged.is_empty()).then(|| compute_rate(&backlogged)),
        worst_window_receipts_per_second: windows.map(compute_rate).reduce(f64::min),
    }
}
