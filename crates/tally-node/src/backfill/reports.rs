//! Asks the peers what they have of a round.

use std::collections::BTreeMap;

use tally_protocol::{NodeId, NodeSet, RoundId, Timestamp};

use super::client::{Client, STATE_TIMEOUT};
use super::protocol::{
    AbandonmentReport, ArchiveState, Query, Reply, RoundSummary, VERSION_PROBE_ROUND,
};

/// The peers that one pass asks, so that an absent one does not cost a timeout per round.
#[derive(Clone, Copy)]
pub(super) struct Responders {
    pub live: NodeSet,
    /// Those that know [`Query::Summary`] and the later queries.
    pub upgraded: NodeSet,
}

pub(super) struct Report {
    pub archive: ArchiveState,
    /// A peer of release 0.3.0 sends none.
    pub summary: Option<RoundSummary>,
    /// Present with the summary, if the round can be abandoned.
    pub abandonment: Option<AbandonmentReport>,
}

pub(super) struct Reports {
    /// Only the peers that have answered every query that they know.
    pub by_peer: BTreeMap<NodeId, Report>,
    /// Whether those peers make a quorum with this node.
    pub has_quorum: bool,
    /// When the round ended: this node's own record, or else the median of the reports.
    pub end_time: Timestamp,
}

impl Reports {
    pub fn select_peers(&self, predicate: impl Fn(&Report) -> bool) -> NodeSet {
        let selected = self.by_peer.iter().filter(|(_, report)| predicate(report));
        selected.map(|(peer, _)| *peer).collect()
    }

    pub fn select_by_summary(&self, predicate: impl Fn(RoundSummary) -> bool) -> NodeSet {
        self.select_peers(|report| report.summary.is_some_and(&predicate))
    }
}

impl Client {
    pub fn is_quorum(&self, peer_count: usize) -> bool {
        peer_count + 1 >= self.inventory.committee.threshold()
    }

    pub fn find_responders(&self, peers: NodeSet) -> Responders {
        let replies = self.ask_peers(peers, VERSION_PROBE_ROUND, Query::Awarded, STATE_TIMEOUT);
        let upgraded = (replies.iter()).filter(|(_, reply)| matches!(reply, Reply::Summary(_)));
        Responders {
            live: replies.iter().map(|(peer, _)| *peer).collect(),
            upgraded: upgraded.map(|(peer, _)| *peer).collect(),
        }
    }

    pub fn collect_reports(&self, round: RoundId, responders: Responders) -> Reports {
        let can_be_abandoned = self.inventory.storage.can_be_abandoned(round);
        let mut by_peer = BTreeMap::new();
        for (peer, reply) in self.ask_peers(responders.live, round, Query::State, STATE_TIMEOUT) {
            if let Reply::State(archive) = reply {
                by_peer.insert(
                    peer,
                    Report {
                        archive,
                        summary: None,
                        abandonment: None,
                    },
                );
            }
        }
        let upgraded = (responders.upgraded).intersection(by_peer.keys().copied().collect());
        let mut replies = self.ask_peers(upgraded, round, Query::Summary, STATE_TIMEOUT);
        if can_be_abandoned {
            replies.extend(self.ask_peers(upgraded, round, Query::Abandonment, STATE_TIMEOUT));
        }
        for (peer, reply) in replies {
            match (reply, by_peer.get_mut(&peer)) {
                (Reply::Summary(summary), Some(report)) => report.summary = Some(summary),
                (Reply::Abandonment(state), Some(report)) if can_be_abandoned => {
                    report.abandonment = Some(*state)
                }
                _ => {}
            }
        }
        by_peer.retain(|peer, report| {
            !upgraded.contains(*peer)
                || report.summary.is_some() && report.abandonment.is_some() == can_be_abandoned
        });
        let get_end_time = |report: &Report| match report.archive {
            ArchiveState::Complete { end_time, .. } => Some(end_time),
            _ => report.summary?.end_time,
        };
        let mut end_times = Vec::from_iter(by_peer.values().filter_map(get_end_time));
        end_times.sort_unstable();
        let latest_end_time = self.inventory.get_end_time(round);
        let median = (end_times.get(end_times.len() / 2))
            .filter(|_| self.inventory.storage.get_checkpoint(round).is_none());
        Reports {
            has_quorum: self.is_quorum(by_peer.len()),
            end_time: median.map_or(latest_end_time, |time| latest_end_time.min(*time)),
            by_peer,
        }
    }
}
