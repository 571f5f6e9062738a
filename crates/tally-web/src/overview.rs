//! Combines the nodes' unsigned statuses, so that no single node decides what the page shows.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tally_client::{get_median, summarize_statuses};
use tally_protocol::api::{NodeStatus, Phase};
use tally_protocol::{Committee, NodeId};

/// A status this much older than the newest one is from an earlier poll.
const POLL_DURATION: Duration = Duration::from_millis(1_400);
/// Without enough statuses for this long, the overview is out of date.
const MAX_AGE: Duration = Duration::from_secs(12);

define_views! {
    /// How far the current round is.
    pub struct Progress {
        round: u64,
        phase: Phase,
        /// A Unix time that includes extensions.
        #[serde(skip_serializing_if = "Option::is_none")]
        close_time: Option<u64>,
        /// A Unix time.
        #[serde(skip_serializing_if = "Option::is_none")]
        claim_deadline: Option<u64>,
        #[serde(skip_serializing_if = "Option::is_none")]
        delay_reason: Option<String>,
        accepted_bid_count: u64,
        refused_count: u64,
        accepted_claim_count: u64,
    }

    /// What the nodes say.
    pub struct Overview {
        /// Whether enough nodes have answered recently to include an honest one.
        is_current: bool,
        #[serde(skip_serializing_if = "Option::is_none")]
        progress: Option<Progress>,
        /// The nodes' Unix time minus the page's monotonic time.
        clock_offset_ms: f64,
        /// The nodes that at least half of the answering nodes hear.
        live_nodes: Vec<u8>,
        cancelled_rounds: Vec<u64>,
    }
}

struct Entry {
    received_at: Duration,
    clock_offset_ms: i64,
    status: NodeStatus,
}

/// The last status of each node.
pub(crate) struct StatusTable {
    committee: Committee,
    entries: BTreeMap<NodeId, Entry>,
}

impl StatusTable {
    pub fn new(committee: &Committee) -> Self {
        Self {
            committee: committee.clone(),
            entries: BTreeMap::new(),
        }
    }

    pub fn add_status(
        &mut self,
        node: NodeId,
        sent_at: Duration,
        received_at: Duration,
        status: &NodeStatus,
    ) {
        if status.committee == *self.committee.id() && !status.is_recovering {
            // The node read its clock after `sent_at`, so a countdown errs on the early side.
            let clock_offset_ms = (status.time.0 as i64).saturating_sub(sent_at.as_millis() as i64);
            self.entries.insert(
                node,
                Entry {
                    received_at,
                    clock_offset_ms,
                    status: status.clone(),
                },
            );
        }
    }

    pub fn get_overview(&self, now: Duration) -> Overview {
        let weak_quorum = self.committee.weak_quorum();
        let mut recent: Vec<_> = self.entries.iter().collect();
        recent.sort_by_key(|(_, entry)| std::cmp::Reverse(entry.received_at));
        let oldest_needed = recent
            .get(weak_quorum - 1)
            .map(|(_, entry)| entry.received_at);
        recent.retain(|(_, entry)| Some(entry.received_at + POLL_DURATION) >= oldest_needed);

        let is_live = |node: &NodeId| {
            let hearing = recent.iter().filter(|(reporter, entry)| {
                *reporter == node
                    || entry
                        .status
                        .peers
                        .iter()
                        .any(|peer| peer.node == *node && peer.is_live)
            });
            2 * hearing.count() >= recent.len().max(1)
        };
        let recent_statuses: Vec<_> = recent.iter().map(|(_, entry)| &entry.status).collect();
        let clock_offset_ms = get_median(recent.iter().map(|(_, entry)| entry.clock_offset_ms));
        Overview {
            is_current: oldest_needed.is_some_and(|time| now < time + MAX_AGE),
            progress: self.get_progress(&recent_statuses),
            clock_offset_ms: clock_offset_ms.unwrap_or(0) as f64,
            live_nodes: self
                .committee
                .nodes()
                .iter()
                .filter(is_live)
                .map(|node| node.0)
                .collect(),
            cancelled_rounds: self.list_cancelled_rounds(),
        }
    }

    /// Round, phase and deadlines only grow, so old statuses also count for them.
    fn get_progress(&self, recent: &[&NodeStatus]) -> Option<Progress> {
        let statuses: Vec<_> = self
            .entries
            .values()
            .map(|entry| entry.status.clone())
            .collect();
        let summary = summarize_statuses(&self.committee, &statuses)?;
        let current = || recent.iter().filter(|status| status.round == summary.round);
        let get_count = |get_field: fn(&NodeStatus) -> u64| {
            get_median(current().map(|status| get_field(status))).unwrap_or(0)
        };
        // The wording varies with each node's view, so take the middle one if most have a reason.
        let delay_reason =
            get_median(current().map(|status| status.delay_reason.as_deref())).flatten();
        Some(Progress {
            round: summary.round.0,
            phase: summary.phase,
            close_time: summary.close_time.map(|time| time.0),
            claim_deadline: summary.claim_deadline.map(|time| time.0),
            delay_reason: delay_reason.map(|reason| reason.chars().take(300).collect()),
            accepted_bid_count: get_count(|status| status.accepted_bid_count),
            refused_count: get_count(|status| status.refused_count),
            accepted_claim_count: get_count(|status| status.accepted_claim_count),
        })
    }

    fn list_cancelled_rounds(&self) -> Vec<u64> {
        let mut reporters = BTreeMap::<_, BTreeSet<_>>::new();
        for (node, entry) in &self.entries {
            for ended in entry
                .status
                .ended_rounds
                .iter()
                .filter(|ended| ended.is_cancelled)
            {
                reporters.entry(ended.round.0).or_default().insert(node);
            }
        }
        reporters.retain(|_, nodes| nodes.len() >= self.committee.weak_quorum());
        reporters.into_keys().collect()
    }
}

#[cfg(test)]
mod tests {
    use tally_protocol::api::{EndedRound, PeerStatus};
    use tally_protocol::{CommitteeFile, Member, RoundId, SigningKey, Timestamp};

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Returns a table for 7 nodes with threshold 5, where 3 matching statuses include an honest one.
    fn create_table() -> StatusTable {
        let get_key = |seed| SigningKey::from_seed(&[seed; 32]).public_key();
        let create_member = |seed| Member {
            name: String::new(),
            public_key: get_key(seed),
            peer_address: String::new(),
            api_url: String::new(),
            api_certificate: None,
        };
        let file = CommitteeFile {
            version: CommitteeFile::VERSION,
            threshold: 5,
            first_round: RoundId(1),
            exchange_key: get_key(0),
            members: (1..=7).map(create_member).collect(),
        };
        StatusTable::new(&Committee::new(file).unwrap())
    }

    /// Adds the status of a node that hears nodes 1 to 5 and has 10 bids, after `modify`.
    fn add_status(
        table: &mut StatusTable,
        node: u8,
        now: Duration,
        modify: impl FnOnce(&mut NodeStatus),
    ) {
        let create_peer = |peer| PeerStatus {
            node: NodeId(peer),
            is_live: peer <= 5,
            has_key_share: true,
            round: RoundId(2),
            height: 0,
            round_trip_ms: None,
            clock_offset_ms: None,
        };
        let mut status = NodeStatus {
            node: NodeId(node),
            committee: *table.committee.id(),
            version: String::new(),
            time: Timestamp(1_000_000) + now,
            is_recovering: false,
            is_admitting: true,
            hold: None,
            round: RoundId(2),
            phase: Phase::Bidding,
            close_time: Some(Timestamp(2_000_000)),
            claim_deadline: None,
            delay_reason: None,
            height: 0,
            leader: None,
            accepted_bid_count: 10,
            refused_count: 0,
            accepted_claim_count: 0,
            verification_backlog: 0,
            has_key_share: true,
            confirmation_count: 7,
            is_resuming: false,
            key_share_alarm: None,
            missing_archives: Vec::new(),
            faulty_nodes: Vec::new(),
            peers: (1..=7)
                .filter(|peer| *peer != node)
                .map(create_peer)
                .collect(),
            proposals: Vec::new(),
            ended_rounds: Vec::new(),
        };
        modify(&mut status);
        table.add_status(NodeId(node), now, now, &status);
    }

    #[test]
    fn one_lying_node_changes_nothing() {
        let mut table = create_table();
        (1..=3).for_each(|node| add_status(&mut table, node, SECOND, |_| {}));
        let expected = table.get_overview(SECOND);
        assert_eq!(
            (
                expected.is_current,
                expected.clock_offset_ms,
                &expected.live_nodes[..]
            ),
            (true, 1e6, &[1, 2, 3, 4, 5][..])
        );
        add_status(&mut table, 4, SECOND, |status| {
            (status.time, status.phase) = (Timestamp(u64::MAX), Phase::Cancelled);
            status.close_time = Some(Timestamp(9_000_000));
            status.accepted_bid_count = 1_000;
            status.delay_reason = Some("Send your prices by mail.".to_owned());
            status
                .peers
                .iter_mut()
                .for_each(|peer| peer.is_live = !peer.is_live);
            status.ended_rounds = vec![
                EndedRound {
                    round: RoundId(1),
                    is_cancelled: true
                };
                3
            ];
        });
        assert_eq!(table.get_overview(SECOND), expected);
    }

    #[test]
    fn counts_come_from_the_latest_poll() {
        let mut table = create_table();
        (1..=7).for_each(|node| add_status(&mut table, node, SECOND, |_| {}));
        (1..=3).for_each(|node| {
            add_status(&mut table, node, 6 * SECOND, |status| {
                status.accepted_bid_count = 50
            })
        });
        assert_eq!(
            table
                .get_overview(6 * SECOND)
                .progress
                .unwrap()
                .accepted_bid_count,
            50
        );
    }

    #[test]
    fn overview_needs_enough_recent_statuses() {
        let mut table = create_table();
        (1..=2).for_each(|node| add_status(&mut table, node, SECOND, |_| {}));
        assert_eq!(table.get_overview(SECOND).progress, None);
        add_status(&mut table, 3, SECOND, |_| {});
        (1..=2).for_each(|node| add_status(&mut table, node, 60 * SECOND, |_| {}));
        let overview = table.get_overview(60 * SECOND);
        assert!(overview.progress.is_some() && !overview.is_current);
    }
}
