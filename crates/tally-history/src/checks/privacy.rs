//! P3: only the closed set's totals are decrypted, after the close, and never a thin lane's.

use std::collections::HashSet;
use std::time::Duration;

use tally_protocol::get_chunk_size;

use super::log::{find_close_height, find_closing_seal};
use super::{Check, Run};
use crate::inventory::{RecordContent, StoredRecord};
use crate::shares::{ShareSummary, interpolate_fingerprint};

/// How long a connected node may keep its secrets after the result.
pub const ERASURE_TIMEOUT: Duration = Duration::from_secs(5);

/// Iterates over the distinct share records on all disks.
pub(super) fn list_shares<'a>(
    run: &Run<'a>,
) -> impl Iterator<Item = (&'a StoredRecord, ShareSummary)> {
    let mut seen = HashSet::new();
    let records = run
        .inventories
        .values()
        .copied()
        .flat_map(|inventory| &inventory.records);
    records.filter_map(move |record| match record.content {
        RecordContent::Shares(summary) if seen.insert((record.id, record.height)) => {
            Some((record, summary))
        }
        _ => None,
    })
}

/// The set closes only after the true close, and after the grace period has ended on a weak quorum
/// of clocks at once.
pub(super) fn check_close_time(run: &Run, check: &mut Check) {
    let earliest_ms = run.find_earliest_expiry_ms() - i64::from(run.options.clock_tolerance_ms);
    for time_ms in run.list_closed_set_times_ms() {
        check.add_case(time_ms >= earliest_ms, || {
            format!("a node had the closed set at {time_ms} ms; expected {earliest_ms} ms or later")
        });
    }
}

/// A node learns of the close from a committed block and `t` stored seals. So its shares are in a
/// later block, and come after those seals on its own disk.
pub(super) fn check_share_order(run: &Run, check: &mut Check) {
    let close_height = find_close_height(run);
    for (StoredRecord { signer, height, .. }, _) in list_shares(run) {
        let is_after = close_height.is_some_and(|close| height.is_none_or(|height| height > close));
        check.add_case(is_after, || match (height, close_height) {
            (Some(height), Some(close)) => {
                format!("shares of node {signer} are at height {height}, but the set closed at height {close}")
            }
            _ => format!("node {signer} released shares, but no log closes the set"),
        });
    }
    for (node, inventory) in run
        .inventories
        .iter()
        .filter(|(node, _)| !run.has_lost_data(**node))
    {
        let is_own_share = |record: &StoredRecord| {
            record.signer == *node && matches!(record.content, RecordContent::Shares(_))
        };
        if let Some(index) = inventory.records.iter().position(is_own_share) {
            check.add_case(
                find_closing_seal(run, &inventory.records[..index]).is_some(),
                || format!("node {node} stored its own shares before a quorum's seals"),
            );
        }
    }
}

/// Every share set on any disk is for the totals of the archive, whose shares the audit verifies,
/// and covers as many lanes as have `min_bids` counted bids and are not withdrawn. If the archive
/// has only a plaintext check, a quorum's sets on the disks stand in for its shares. A chunk without
/// such a quorum shows only its number of lanes.
pub(super) fn check_share_totals(run: &Run, check: &mut Check) {
    let Some(archive) = run.archive else { return };
    let min_bids = run.history.manifest.min_bids as usize;
    let is_withdrawn = |index: usize| {
        let lane = (archive.result.as_ref()).and_then(|result| result.lanes.get(index));
        lane.is_some_and(|lane| lane.is_withdrawn)
    };
    let open_lane_count = run
        .get_plaintexts()
        .iter()
        .enumerate()
        .filter(|(index, steps)| steps.len() >= min_bids && !is_withdrawn(*index))
        .count();
    let threshold = run.committee.threshold();
    let chunk_size = get_chunk_size(
        run.history.manifest.format,
        run.committee.node_count(),
        open_lane_count,
    );
    let mut quorums = archive.shares.clone();
    for (record, summary) in list_shares(run).filter(|_| archive.has_plaintext_check) {
        let quorum = quorums.entry(summary.chunk).or_default();
        if quorum.len() < threshold && quorum.iter().all(|(node, _)| *node != record.signer) {
            quorum.push((record.signer, summary));
        }
    }
    for (StoredRecord { signer, .. }, summary) in list_shares(run) {
        let ShareSummary {
            chunk,
            lane_count,
            fingerprint,
        } = summary;
        let expected = open_lane_count
            .saturating_sub(chunk as usize * chunk_size)
            .min(chunk_size);
        let is_same_set = fingerprint.is_some()
            && quorums.get(&chunk).is_some_and(|quorum| {
                archive.has_plaintext_check && quorum.len() < threshold
                    || fingerprint == interpolate_fingerprint(quorum, *signer)
            });
        check.add_case(lane_count == expected && is_same_set, || match lane_count == expected {
            true => format!("shares of node {signer} for chunk {chunk} are for other totals than the archive's"),
            false => format!("shares of node {signer} for chunk {chunk} cover {lane_count} lanes; expected {expected}"),
        });
    }
}

/// It applies to the nodes that were up and connected to a holder of the result when the run ended.
pub(super) fn check_erasure(run: &Run, check: &mut Check) {
    let history = run.history;
    let start_ms = history
        .end_ms
        .saturating_sub(ERASURE_TIMEOUT.as_millis() as i64);
    if history
        .result
        .is_none_or(|(result_ms, _)| result_ms > start_ms)
    {
        return;
    }
    for (node, inventory) in &run.inventories {
        let peers = history.timeline.find_connected_nodes(
            *node,
            run.committee.nodes(),
            &(start_ms..=history.end_ms),
        );
        if !peers.intersection(history.result_holders).is_empty() {
            check.add_case(!inventory.has_secrets, || {
                format!("node {node} still stores a key share or transport secret")
            });
        }
    }
}
