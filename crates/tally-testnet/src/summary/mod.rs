//! `summary.json`: latencies, rates, resource use and broken promises.

mod backlog;
mod crowd;

use std::collections::{BTreeMap, HashMap};

use serde::Serialize;
use tally_protocol::api::ItemStatus;
use tally_protocol::{CarrierIndex, RoundId};

pub use self::backlog::BacklogSummary;
use self::backlog::{count_overdue_rows, summarize_backlog};
pub use self::crowd::CrowdSummary;
use self::crowd::summarize_crowd;
use crate::check::{Audit, MAX_LISTED_VIOLATIONS, UploadSchedule, Violation, check_run};
use crate::local::NodeUsage;
use crate::run::{RowOutcome, Run};
use crate::timeline::Liveness;
use crate::workload::{BidKind, BidRow, Workload};

const WINDOW_SECONDS: i64 = 10;
/// The most rows of one carrier and send time that count for `small_receipt_p99_ms`.
const MAX_SMALL_ROW_COUNT: usize = 50;

/// The on-time rows that were scheduled in one second.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Second {
    /// The start of the second, relative to the close.
    pub at_s: i64,
    /// The number of rows scheduled.
    pub sent_count: usize,
    /// The number of on-time rows, of any second, whose verdict arrived in this second.
    pub answered_count: usize,
    /// Those of them that were accepted.
    pub accepted_count: usize,
    /// The number of on-time rows that waited for a verdict throughout this second.
    pub overdue_count: usize,
    /// The median latency of the scheduled rows.
    pub receipt_p50_ms: Option<f64>,
    /// Their 99th percentile.
    pub receipt_p99_ms: Option<f64>,
}

/// The content of `summary.json`. `docs/testnet.md` defines every field.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct Summary {
    pub round: RoundId,
    pub node_count: usize,
    pub threshold: usize,
    pub row_count: usize,
    pub accepted_count: usize,
    pub refused_count: usize,
    pub unknown_count: usize,
    pub refusal_counts: BTreeMap<&'static str, usize>,
    pub on_time_uncounted: usize,
    pub receipt_p50_ms: Option<f64>,
    pub receipt_p99_ms: Option<f64>,
    pub receipt_max_ms: Option<f64>,
    pub receipt_worst_window_p99_ms: Option<f64>,
    pub honest_receipt_p50_ms: Option<f64>,
    pub honest_receipt_p99_ms: Option<f64>,
    pub honest_receipt_max_ms: Option<f64>,
    pub small_receipt_p99_ms: Option<f64>,
    pub offered_bids_per_second: Option<f64>,
    pub achieved_bids_per_second: Option<f64>,
    pub generator_lag_p99_ms: Option<f64>,
    pub generator_lag_max_ms: Option<f64>,
    pub key_generation_ms: f64,
    pub encryption_ms: f64,
    pub close_to_closed_set_ms: Option<f64>,
    pub close_to_certified_ms: Option<f64>,
    pub close_to_result_ms: Option<f64>,
    pub was_held: bool,
    pub liveness: Liveness,
    pub lane_counts: BTreeMap<&'static str, usize>,
    pub exact_lane_count: usize,
    pub predicted_lane_count: usize,
    pub audit_passed: Option<bool>,
    pub audit_ms: Option<f64>,
    pub bid_size_bytes: usize,
    pub node_cpu_seconds_max: Option<f64>,
    pub node_peak_rss_bytes_max: Option<u64>,
    pub violation_count: usize,
    pub violations: Vec<Violation>,
    pub backlog: BacklogSummary,
    pub crowd: Option<CrowdSummary>,
    pub nodes: Vec<NodeUsage>,
    pub seconds: Vec<Second>,
}

fn round_to_tenths(value: f64) -> f64 {
    (value * 10.0).round() / 10.0
}

/// Returns the nearest-rank percentiles of `values` at `fractions`.
pub(crate) fn compute_percentiles<const N: usize>(
    values: impl Iterator<Item = f64>,
    fractions: [f64; N],
) -> [Option<f64>; N] {
    let mut values: Vec<_> = values.collect();
    fractions.map(|fraction| {
        let index = ((fraction * values.len() as f64).ceil() as usize).checked_sub(1)?;
        Some(round_to_tenths(
            *values.select_nth_unstable_by(index, f64::total_cmp).1,
        ))
    })
}

fn count_values(values: impl Iterator<Item = &'static str>) -> BTreeMap<&'static str, usize> {
    let mut counts = BTreeMap::new();
    values.for_each(|value| *counts.entry(value).or_default() += 1);
    counts
}

type SentRow<'a> = (&'a BidRow, &'a RowOutcome);

/// Latency is measured from the scheduled send time, so it includes the generator's own lag.
fn get_latency((row, outcome): &SentRow<'_>) -> Option<f64> {
    Some(outcome.answer?.at_ms - row.send_at_ms as f64)
}

/// Returns the number of rows of each send time and carrier.
fn count_group_rows(rows: &[SentRow<'_>]) -> HashMap<(i64, CarrierIndex), usize> {
    let mut row_counts = HashMap::new();
    for (row, _) in rows {
        *row_counts.entry((row.send_at_ms, row.carrier)).or_default() += 1;
    }
    row_counts
}

/// Returns the p99 of the valid rows that were sent in groups of at most [`MAX_SMALL_ROW_COUNT`].
fn compute_small_p99(rows: &[SentRow<'_>]) -> Option<f64> {
    let row_counts = count_group_rows(rows);
    let small_rows = rows.iter().filter(|(row, _)| {
        row.kind == BidKind::Valid
            && row_counts[&(row.send_at_ms, row.carrier)] <= MAX_SMALL_ROW_COUNT
    });
    compute_percentiles(small_rows.filter_map(get_latency), [0.99])[0]
}

/// Returns the rows of `rows`, which are sorted by time, from second `start` for `length` seconds.
fn select_seconds<'a, 'b>(rows: &'a [SentRow<'b>], start: i64, length: i64) -> &'a [SentRow<'b>] {
    let find_index = |second: i64| rows.partition_point(|(row, _)| row.send_at_ms < second * 1_000);
    &rows[find_index(start)..find_index(start + length)]
}

/// Lists the seconds in which an on-time row was scheduled, overdue or answered.
fn list_seconds(rows: &[SentRow<'_>], uploads: &UploadSchedule) -> Vec<Second> {
    let overdue_counts = count_overdue_rows(rows, uploads);
    let mut answered_counts: BTreeMap<_, _> =
        overdue_counts.keys().map(|at_s| (*at_s, (0, 0))).collect();
    for (row, outcome) in rows {
        answered_counts
            .entry(row.send_at_ms.div_euclid(1_000))
            .or_default();
        if let Some(answer) = outcome.answer {
            let at_s = (answer.at_ms / 1e3).floor() as i64;
            let (answered_count, accepted_count) = answered_counts.entry(at_s).or_default();
            *answered_count += 1;
            *accepted_count += usize::from(answer.refusal.is_none());
        }
    }
    let create_second = |(at_s, (answered_count, accepted_count))| {
        let rows = select_seconds(rows, at_s, 1);
        let [receipt_p50_ms, receipt_p99_ms] =
            compute_percentiles(rows.iter().filter_map(get_latency), [0.5, 0.99]);
        Second {
            at_s,
            sent_count: rows.len(),
            answered_count,
            accepted_count,
            overdue_count: overdue_counts.get(&at_s).copied().unwrap_or(0),
            receipt_p50_ms,
            receipt_p99_ms,
        }
    };
    answered_counts.into_iter().map(create_second).collect()
}

/// Returns the highest p99 of any window that starts on a whole second and lies in the schedule.
fn find_worst_window(
    rows: &[SentRow<'_>],
    seconds: &[Second],
    get_latency: impl Fn(&SentRow<'_>) -> Option<f64> + Copy,
) -> Option<f64> {
    let last_start = rows.last()?.0.send_at_ms.div_euclid(1_000) + 1 - WINDOW_SECONDS;
    let starts = seconds
        .iter()
        .map(|second| second.at_s)
        .filter(|start| *start < last_start);
    let compute_p99 = |start| {
        let latencies = select_seconds(rows, start, WINDOW_SECONDS)
            .iter()
            .filter_map(get_latency);
        compute_percentiles(latencies, [0.99])[0]
    };
    starts
        .chain([last_start])
        .filter_map(compute_p99)
        .reduce(f64::max)
}

/// Returns the number of `times_ms` per second from `start_ms` to the last of them.
fn compute_rate(start_ms: Option<f64>, times_ms: impl Iterator<Item = f64>) -> Option<f64> {
    let (count, end_ms) = times_ms.fold((0.0, f64::MIN), |(count, end), time| {
        (count + 1.0, time.max(end))
    });
    let seconds = (end_ms - start_ms?) / 1e3;
    (seconds > 0.0).then(|| round_to_tenths(count / seconds))
}

fn list_acceptance_times(rows: &[SentRow<'_>]) -> impl Iterator<Item = f64> + Clone {
    let answers = rows.iter().filter_map(|(_, outcome)| outcome.answer);
    answers
        .filter(|answer| answer.refusal.is_none())
        .map(|answer| answer.at_ms)
}

pub(crate) fn summarize_run(workload: &Workload, run: &Run, audit: Option<&Audit>) -> Summary {
    let (record, committee) = (&run.record, run.round.committee());
    let uplink = record.crowd.as_ref().and_then(|crowd| crowd.uplink);
    let uploads = UploadSchedule::new(&workload.rows, run.round.layout().bid_size(), uplink);
    let (findings, audit_passed) = check_run(workload, run, &uploads, audit);
    let lanes = run.result.iter().flat_map(|result| &result.lanes);
    let rows = workload.rows.iter().zip(&run.outcomes);
    let rows: Vec<SentRow<'_>> = rows
        .filter_map(|(row, outcome)| Some((row, outcome.as_ref()?)))
        .collect();
    let count_rows = |status| {
        rows.iter()
            .filter(|(_, outcome)| outcome.status() == status)
            .count()
    };
    let reasons = rows.iter().filter_map(|(_, outcome)| outcome.reason());
    let on_time = &rows[..rows.partition_point(|(row, _)| row.send_at_ms < 0)];
    let honest = on_time.iter().filter(|(row, _)| !row.kind.is_invalid());
    let [receipt_p50_ms, receipt_p99_ms, receipt_max_ms] =
        compute_percentiles(on_time.iter().filter_map(get_latency), [0.5, 0.99, 1.0]);
    let [
        honest_receipt_p50_ms,
        honest_receipt_p99_ms,
        honest_receipt_max_ms,
    ] = compute_percentiles(honest.filter_map(get_latency), [0.5, 0.99, 1.0]);
    let lags = rows
        .iter()
        .map(|(row, outcome)| outcome.sent_at_ms - row.send_at_ms as f64);
    let [generator_lag_p99_ms, generator_lag_max_ms] = compute_percentiles(lags, [0.99, 1.0]);
    let send_times = on_time.iter().map(|(row, _)| row.send_at_ms as f64);
    let start_ms = send_times.clone().next();
    let seconds = list_seconds(on_time, &uploads);
    let offered_rate = compute_rate(start_ms, send_times);
    let usage = record.node_usage.iter();
    Summary {
        round: run.round.id(),
        node_count: committee.node_count(),
        threshold: committee.threshold(),
        row_count: rows.len(),
        accepted_count: count_rows(ItemStatus::Accepted),
        refused_count: count_rows(ItemStatus::Refused),
        unknown_count: count_rows(ItemStatus::Unknown),
        refusal_counts: count_values(reasons.map(|reason| reason.code())),
        on_time_uncounted: findings.on_time_uncounted,
        receipt_p50_ms,
        receipt_p99_ms,
        receipt_max_ms,
        receipt_worst_window_p99_ms: find_worst_window(on_time, &seconds, get_latency),
        honest_receipt_p50_ms,
        honest_receipt_p99_ms,
        honest_receipt_max_ms,
        small_receipt_p99_ms: compute_small_p99(on_time),
        offered_bids_per_second: offered_rate,
        achieved_bids_per_second: compute_rate(start_ms, list_acceptance_times(on_time)),
        generator_lag_p99_ms,
        generator_lag_max_ms,
        key_generation_ms: record.key_generation_ms.round(),
        encryption_ms: record.encryption_ms.round(),
        close_to_closed_set_ms: record.close_to_closed_set_ms.map(f64::round),
        close_to_certified_ms: record.close_to_certified_ms.map(f64::round),
        close_to_result_ms: record.close_to_result_ms.map(f64::round),
        was_held: findings.was_held,
        liveness: record.liveness,
        lane_counts: count_values(lanes.map(|lane| lane.status().code())),
        exact_lane_count: findings.exact_lane_count,
        predicted_lane_count: findings.predicted_lane_count,
        audit_passed,
        audit_ms: audit.map(|audit| audit.duration.as_millis() as f64),
        bid_size_bytes: run.round.layout().bid_size(),
        node_cpu_seconds_max: usage
            .clone()
            .map(|usage| usage.cpu_seconds)
            .reduce(f64::max),
        node_peak_rss_bytes_max: usage.map(|usage| usage.peak_rss_bytes).max(),
        violation_count: findings.violations.len() + findings.unlisted_violation_count,
        violations: findings
            .violations
            .into_iter()
            .take(MAX_LISTED_VIOLATIONS)
            .collect(),
        backlog: summarize_backlog(&seconds, offered_rate.unwrap_or(1.0), |at_s| {
            run.has_quorum(at_s)
        }),
        crowd: (record.crowd.as_ref()).map(|crowd| {
            summarize_crowd(
                run,
                crowd,
                &rows,
                on_time,
                &seconds,
                &uploads,
                findings.timely_uncounted,
            )
        }),
        nodes: record.node_usage.clone(),
        seconds,
    }
}

#[cfg(test)]
mod tests {
    use tally_protocol::ItemId;

    use super::*;
    use crate::run::RowAnswer;

    #[test]
    fn percentiles_use_the_nearest_rank() {
        let values = (1..=200).rev().map(f64::from);
        assert_eq!(
            compute_percentiles(values, [0.5, 0.99, 1.0]),
            [Some(100.0), Some(198.0), Some(200.0)]
        );
        assert_eq!(compute_percentiles([].into_iter(), [0.5]), [None]);
    }

    fn create_answered_outcome(row: &BidRow, latency_ms: f64) -> RowOutcome {
        RowOutcome {
            bid_id: ItemId([0; 32]),
            sent_at_ms: 0.0,
            answer: Some(RowAnswer {
                at_ms: row.send_at_ms as f64 + latency_ms,
                refusal: None,
            }),
        }
    }

    #[test]
    fn small_p99_omits_large_submissions_and_invalid_rows() {
        let text = "-3000,uploader,B,1,valid\n".to_owned()
            + &"-3000,uploader,B,1,invalid_proof\n".repeat(50)
            + "-2000,c,B,1,invalid_proof\n-1000,c,B,1,valid\n";
        let workload = crate::workload::tests::read_bids(&text).unwrap();
        let create_outcome = |row: &BidRow| create_answered_outcome(row, -row.send_at_ms as f64);
        let outcomes: Vec<_> = workload.rows.iter().map(create_outcome).collect();
        let rows: Vec<_> = workload.rows.iter().zip(&outcomes).collect();
        assert_eq!(compute_small_p99(&rows), Some(1_000.0));
    }

    #[test]
    fn backlog_has_the_rate_of_the_seconds_with_a_quorum() {
        // 100 rows arrive at once. After 4 s without a receipt, 10 a second are accepted.
        let workload =
            crate::workload::tests::read_bids(&"-20000,c,B,1,valid\n".repeat(100)).unwrap();
        let create_outcome =
            |(row, index)| create_answered_outcome(row, f64::from(4_000 + 100 * index));
        let outcomes: Vec<_> = workload.rows.iter().zip(0..).map(create_outcome).collect();
        let rows: Vec<_> = workload.rows.iter().zip(&outcomes).collect();
        let seconds = list_seconds(&rows, &UploadSchedule::new(&workload.rows, 0, None));
        let expected = BacklogSummary {
            second_count: 10,
            max_overdue_count: 100,
            receipts_per_second: Some(8.0),
            worst_window_receipts_per_second: Some(6.0),
        };
        assert_eq!(
            summarize_backlog(&seconds, 20.0, |at_s| at_s >= -18),
            expected
        );
    }

    #[test]
    fn worst_window_shows_a_stall_that_the_overall_p99_omits() {
        let text: String = (0..3_000)
            .map(|index| format!("{},c,B,1,valid\n", index * 10 - 30_000))
            .collect();
        let workload = crate::workload::tests::read_bids(&text).unwrap();
        let create_outcome = |row: &BidRow| {
            let latency_ms = if (-15_000..-14_800).contains(&row.send_at_ms) {
                900.0
            } else {
                100.0
            };
            create_answered_outcome(row, latency_ms)
        };
        let outcomes: Vec<_> = workload.rows.iter().map(create_outcome).collect();
        let rows: Vec<_> = workload.rows.iter().zip(&outcomes).collect();
        assert_eq!(
            compute_percentiles(rows.iter().filter_map(get_latency), [0.99]),
            [Some(100.0)]
        );
        assert_eq!(
            find_worst_window(
                &rows,
                &list_seconds(&rows, &UploadSchedule::new(&workload.rows, 0, None)),
                get_latency
            ),
            Some(900.0)
        );
    }
}
