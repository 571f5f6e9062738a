//! Asks the peers what they have of a round.

use std::collections::BTreeMap;

use tally_protocol::{NodeId, NodeSet, RoundId, Timestamp};

use super::client::{Client, STATE_TIMEOUT};
use super::protocol::{ArchiveState, Query, Reply, RoundSummary};

/// The peers that one pass asks, so that an absent one does not cost a timeout per round.
#[derive(Clone, Copy)]
pub(super) struct Responders {
    pub live: NodeSet,
    /// Those that know [`Query::Summary`].
    upgraded: NodeSet,
}

pub(super) struct Report {
    pub archive: ArchiveState,
    /// A peer of release 0.3.0 sends none.
    pub summary: Option<RoundSummary>,
}

pub(super) struct Reports {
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

    pub fn find_responders(&self, round: RoundId) -> Responders {
        let list_responders = |peers, query| {
            let replies = self.ask_peers(peers, round, query, STATE_TIMEOUT);
            replies.into_iter().map(|(peer, _)| peer).collect()
        };
        let live = list_responders(self.peers, Query::Awarded);
        Responders {
            live,
            upgraded: list_responders(live, Query::Summary),
        }
    }

    pub fn collect_reports(&self, round: RoundId, responders: Responders) -> Reports {
        let mut by_peer = BTreeMap::new();
        for (peer, reply) in self.ask_peers(responders.live, round, Query::State, STATE_TIMEOUT) {
            if let Reply::State(archive) = reply {
                by_peer.insert(
                    peer,
                    Report {
                        archive,
                        summary: None,
                    },
                );
            }
        }
        for (peer, reply) in
            self.ask_peers(responders.upgraded, round, Query::Summary, STATE_TIMEOUT)
        {
            if let (Reply::Summary(summary), Some(report)) = (reply, by_peer.get_mut(&peer)) {
                report.summary = Some(summary);
            }
        }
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
