//! The part of `summary.json` about separate clients.

use serde::Serialize;
use tally_protocol::Reason;

use super::{Second, SentRow, compute_percentiles, find_worst_window, get_latency};
use crate::check::UploadSchedule;
use crate::run::{CrowdRecord, PageRecord, Run};
use crate::workload::{BidKind, BidRow};

/// An upload is on time if it can end this long before the close, as `generate` allows by default.
const ARRIVAL_MARGIN_MS: f64 = 250.0;

/// `docs/testnet.md` defines every field.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct CrowdSummary {
    pub page_count: usize,
    pub pages_without_result: usize,
    pub beyond_upload_p50_ms: Option<f64>,
    pub beyond_upload_p99_ms: Option<f64>,
    pub beyond_upload_worst_window_p99_ms: Option<f64>,
    pub uploadable_uncounted: usize,
    pub timely_uncounted: usize,
    pub result_to_verified_p50_ms: Option<f64>,
    pub result_to_verified_p99_ms: Option<f64>,
    pub result_to_all_verified_ms: Option<f64>,
    pub received_bytes_p50: Option<f64>,
    pub received_bytes_p99: Option<f64>,
    pub sent_to_payload_ratio: f64,
    pub connections_per_page: f64,
}

/// Summarizes `crowd`, whose clients sent `rows`. `on_time` are those scheduled before the close.
pub(super) fn summarize_crowd(
    run: &Run,
    crowd: &CrowdRecord,
    rows: &[SentRow<'_>],
    on_time: &[SentRow<'_>],
    seconds: &[Second],
    uploads: &UploadSchedule,
    timely_uncounted: usize,
) -> CrowdSummary {
    let bid_size = run.round.layout().bid_size();
    let get_upload_ms = |row: &BidRow| uploads.get_upload(row).duration_ms;
    let is_uploadable =
        |row: &BidRow| row.send_at_ms as f64 + get_upload_ms(row) <= -ARRIVAL_MARGIN_MS;
    // The answer to a late row waits for the closed set, and is no receipt.
    let get_excess = |sent: &SentRow<'_>| {
        let latency = get_latency(sent).filter(|_| is_uploadable(sent.0))?;
        Some((latency - get_upload_ms(sent.0)).max(0.0))
    };
    let [beyond_upload_p50_ms, beyond_upload_p99_ms] =
        compute_percentiles(on_time.iter().filter_map(get_excess), [0.5, 0.99]);
    let is_uncounted = |(row, outcome): &&SentRow<'_>| {
        row.kind == BidKind::Valid
            && is_uploadable(row)
            && !outcome
                .answer
                .is_some_and(|answer| matches!(answer.refusal, None | Some(Reason::Duplicate)))
    };

    let pages = || crowd.pages.iter();
    let get_result_delay =
        |page: &PageRecord| Some((page.result_at_ms? - run.record.close_to_certified_ms?).max(0.0));
    let [
        result_to_verified_p50_ms,
        result_to_verified_p99_ms,
        max_delay_ms,
    ] = compute_percentiles(pages().filter_map(get_result_delay), [0.5, 0.99, 1.0]);
    let pages_without_result = pages().filter(|page| page.result_at_ms.is_none()).count();
    let carriers = || {
        pages()
            .filter(|page| page.carrier.is_some())
            .map(|page| page.traffic)
    };
    let [received_bytes_p50, received_bytes_p99] = compute_percentiles(
        carriers().map(|traffic| traffic.received_bytes as f64),
        [0.5, 0.99],
    );
    let divide =
        |total: u64, count: usize| (1e3 * total as f64 / count.max(1) as f64).round() / 1e3;
    CrowdSummary {
        page_count: crowd.pages.len(),
        pages_without_result,
        beyond_upload_p50_ms,
        beyond_upload_p99_ms,
        beyond_upload_worst_window_p99_ms: find_worst_window(on_time, seconds, get_excess),
        uploadable_uncounted: on_time.iter().filter(is_uncounted).count(),
        timely_uncounted,
        result_to_verified_p50_ms,
        result_to_verified_p99_ms,
        result_to_all_verified_ms: max_delay_ms.filter(|_| pages_without_result == 0),
        received_bytes_p50,
        received_bytes_p99,
        sent_to_payload_ratio: divide(
            carriers().map(|traffic| traffic.sent_bytes).sum(),
            rows.len() * bid_size,
        ),
        connections_per_page: divide(
            pages()
                .map(|page| u64::from(page.traffic.connection_count))
                .sum(),
            crowd.pages.len(),
        ),
    }
}
