//! Judges and combines the unsigned statuses of nodes.

use std::collections::{BTreeMap, BTreeSet};

use tally_protocol::api::{NodeStatus, Phase};
use tally_protocol::{Committee, LaneIndex, NodeSet, RoundId, RoundStatus};

/// Returns the node of `status`, and the peers that it hears.
pub(crate) fn list_live_nodes(committee: &Committee, status: &NodeStatus) -> NodeSet {
    let peers = status.peers.iter().filter(|peer| peer.is_live);
    let nodes = peers.map(|peer| peer.node).chain([status.node]);
    nodes
        .filter(|node| committee.get_member(*node).is_some())
        .collect()
}

/// Returns whether the node of `status` hears a quorum.
pub fn has_quorum(committee: &Committee, status: &NodeStatus) -> bool {
    list_live_nodes(committee, status).len() >= committee.threshold()
}

/// Returns whether the nodes that the node of `status` does not hear are enough for a quorum.
pub(crate) fn is_cut_off(committee: &Committee, status: &NodeStatus) -> bool {
    list_live_nodes(committee, status).len() < committee.blocking_minority()
}

/// Returns whether `statuses`, at most one per node, leave room for a quorum that they know nothing of.
pub fn is_cut_off_minority<'a>(
    committee: &Committee,
    statuses: impl Iterator<Item = &'a NodeStatus> + Clone,
) -> bool {
    let cut_off_count = (statuses.clone())
        .filter(|status| is_cut_off(committee, status))
        .count();
    statuses.count() - cut_off_count < committee.weak_quorum()
        && cut_off_count < committee.blocking_minority()
}

/// Before a manifest, the only proposal that can have been adopted is that of a successor.
pub(crate) fn has_adopted_successor(status: &NodeStatus) -> bool {
    status.phase == Phase::AwaitingManifest
        && status.proposals.iter().any(|proposal| proposal.is_adopted)
}

/// Returns whether `status` follows `other` by a step that is never taken back. A hold and the passing
/// of a deadline are each node's own judgement, so they are left out.
pub(crate) fn is_irreversibly_after(status: RoundStatus, other: RoundStatus) -> bool {
    let get_position = |status: RoundStatus| {
        let phase = match status.phase {
            Phase::Closing => Phase::Bidding,
            Phase::Concluding => Phase::Claiming,
            phase => phase,
        };
        (
            status.round,
            status.close_time,
            status.withdrawn_lane_count,
            phase,
        )
    };
    get_position(status) > get_position(other)
}

/// Returns whether the node takes submissions and reports the present round and phase.
pub fn is_status_usable(status: &NodeStatus) -> bool {
    !status.is_recovering || status.is_admitting
}

/// Returns the lanes of `round` that enough of `statuses`, at most one per node, report as
/// withdrawn to include an honest node's.
pub fn list_withdrawn_lanes<'a>(
    committee: &Committee,
    round: RoundId,
    statuses: impl IntoIterator<Item = &'a NodeStatus>,
) -> Vec<LaneIndex> {
    let mut counts = BTreeMap::<u32, usize>::new();
    for status in statuses.into_iter().filter(|status| status.round == round) {
        for lane in BTreeSet::from_iter(&status.withdrawn_lanes) {
            *counts.entry(*lane).or_default() += 1;
        }
    }
    counts.retain(|_, count| *count >= committee.weak_quorum());
    counts.into_keys().map(LaneIndex).collect()
}

/// Combines `statuses`, at most one per node, or returns `None` if there are too few.
///
/// It prefers a weak quorum of nodes that hear a quorum, and a later certificate overrules them.
pub fn summarize_statuses(committee: &Committee, statuses: &[NodeStatus]) -> Option<RoundStatus> {
    let mut connected = statuses.to_vec();
    connected.retain(|status| has_quorum(committee, status));
    let summary =
        combine_fields(committee, &connected).or_else(|| combine_fields(committee, statuses))?;
    let certificates = statuses.iter().filter_map(NodeStatus::get_certificate);
    Some(certificates.fold(summary, |latest, certificate| {
        (certificate.get_status())
            .filter(|status| is_irreversibly_after(*status, latest))
            .and_then(|_| certificate.verify(committee))
            .unwrap_or(latest)
    }))
}

/// Every field only grows. Taking its `weak_quorum`-th highest value gives one that an honest
/// node has reached.
fn combine_fields(committee: &Committee, statuses: &[NodeStatus]) -> Option<RoundStatus> {
    fn select<T: Ord>(
        committee: &Committee,
        statuses: &[NodeStatus],
        get_field: impl Fn(&NodeStatus) -> T,
    ) -> Option<(RoundId, T)> {
        let current = statuses
            .iter()
            .filter(|status| status.committee == *committee.id());
        let mut values: Vec<_> = current
            .map(|status| (status.round, get_field(status)))
            .collect();
        values.sort_unstable();
        values.into_iter().rev().nth(committee.weak_quorum() - 1)
    }
    let (round, phase) = select(committee, statuses, |status| status.phase)?;
    let (_, close_time) = select(committee, statuses, |status| status.close_time)?;
    let (_, claim_deadline) = select(committee, statuses, |status| status.claim_deadline)?;
    let (_, is_held) = select(committee, statuses, |status| status.hold.is_some())?;
    let (_, withdrawn_lane_count) =
        select(committee, statuses, |status| status.withdrawn_lanes.len())?;
    let lanes = list_withdrawn_lanes(committee, round, statuses);
    let lanes = Vec::from_iter(lanes.into_iter().map(|lane| lane.0));
    Some(RoundStatus {
        withdrawn_lanes_digest: RoundStatus::hash_lanes(&lanes),
        withdrawn_lane_count,
        round,
        phase,
        close_time,
        is_held,
        claim_deadline,
    })
}
