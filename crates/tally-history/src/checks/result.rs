//! P4 and P5: the result is verifiable, right, and published whenever a quorum can.

use tally_protocol::{NodeId, NodeSet};

use super::{Check, Run, Scope};
use crate::LaneBounds;

/// How long a connected quorum of key share holders may take to finish, after the close and any hold.
const RESULT_TIMEOUT_MS: i64 = 60_000;

impl Run<'_> {
    /// Returns the steps of the counted bids of each lane.
    pub(super) fn get_plaintexts(&self) -> Vec<Vec<Option<u16>>> {
        let mut lanes = vec![Vec::new(); self.history.manifest.lanes.len()];
        for send in self.get_bids().filter(|send| self.is_counted(send)) {
            lanes
                .get_mut(send.lane.0 as usize)
                .into_iter()
                .for_each(|steps| steps.push(send.step));
        }
        lanes
    }
}

pub(super) fn check_audit(run: &Run, check: &mut Check) {
    if let Some(archive) = run.archive {
        check.add_case(archive.audit_error.is_none(), || {
            archive.audit_error.clone().unwrap_or_default()
        });
    } else if run.history.result.is_some() {
        check.add_case(false, || {
            "a client got a result, but no archive has one".to_owned()
        });
    }
}

pub(super) fn check_curves(run: &Run, check: &mut Check) {
    let Some(result) = run.archive.and_then(|archive| archive.result.as_ref()) else {
        return;
    };
    let manifest = &run.history.manifest;
    for (index, (lane, steps)) in manifest.lanes.iter().zip(run.get_plaintexts()).enumerate() {
        let difference = match result.lanes.get(index) {
            Some(actual) => LaneBounds::from_steps(manifest.step_count, steps).find_difference(
                manifest,
                lane.demand,
                actual,
            ),
            None => Some("the result lacks it".to_owned()),
        };
        check.add_case(difference.is_none(), || {
            format!("lane {:?}: {}", lane.id, difference.unwrap_or_default())
        });
    }
}

pub(super) fn check_liveness(run: &Run, check: &mut Check) {
    let history = run.history;
    let (start_ms, end_ms) = (
        history
            .end_ms
            .saturating_sub(RESULT_TIMEOUT_MS)
            .saturating_sub_unsigned(history.manifest.outage_hold_ms),
        history.end_ms,
    );
    let has_quorum = |Run {
                          timeline,
                          committee,
                          ..
                      }: &Run| {
        let has_keys = |node: &NodeId| !timeline.get_state(*node, end_ms).has_lost_keys;
        let holders: NodeSet = committee.nodes().iter().filter(has_keys).collect();
        holders.iter().any(|node| {
            let group = timeline.find_connected_nodes(node, holders, &(start_ms..=end_ms));
            group.len() >= committee.threshold()
        })
    };
    let had_quorum = start_ms >= 0 && run.list_logs(Scope::AllLogs).into_iter().all(has_quorum);
    if had_quorum || history.result.is_some() {
        check.add_case(history.result.is_some(), || {
            format!("a quorum was connected from {start_ms} to {end_ms} ms, but there is no result")
        });
    }
}
