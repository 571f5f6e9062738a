//! Asks the peers what they have of a round, and attempts a part with what they offer.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use anyhow::Result;
use tally_protocol::{NodeId, NodeSet, RoundId, Timestamp};

use crate::Store;
use crate::attempts::{Offers, Part};
use crate::client::{Client, STATE_TIMEOUT};
use crate::protocol::{Query, Reply, Report, RoundSummary};

/// How often silent peers are asked again while no quorum has reported. A node that has just started may
/// not have all its links yet, and with too few reports it spends minutes on an audit.
const REPORT_RETRY_COUNT: usize = 3;

pub(crate) struct Reports {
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
        self.select_peers(|report| predicate(report.summary))
    }
}

impl<S: Store> Client<S> {
    pub fn is_quorum(&self, peer_count: usize) -> bool {
        peer_count + 1 >= self.inventory.committee.threshold()
    }

    /// Sends `query` to `responders`, and removes those that time out. So an absent peer costs a pass one
    /// timeout, and not one per round.
    pub async fn ask_responders(
        &self,
        responders: &mut NodeSet,
        round: RoundId,
        query: Query,
    ) -> Vec<(NodeId, Reply)> {
        let replies = self
            .ask_peers(*responders, round, query, STATE_TIMEOUT)
            .await;
        *responders = replies.iter().map(|(peer, _)| *peer).collect();
        replies
    }

    pub async fn collect_reports(&self, round: RoundId, responders: &mut NodeSet) -> Reports {
        let mut silent = *responders;
        let mut replies = self.ask_responders(responders, round, Query::Report).await;
        for _ in 0..REPORT_RETRY_COUNT {
            silent = silent.difference(*responders);
            if self.is_quorum(replies.len()) {
                break;
            }
            replies.extend((self.ask_peers(silent, round, Query::Report, STATE_TIMEOUT)).await);
            *responders = replies.iter().map(|(peer, _)| *peer).collect();
        }
        let by_peer = BTreeMap::from_iter(replies.into_iter().filter_map(|reply| match reply {
            (peer, Reply::Report(report)) => Some((peer, *report)),
            _ => None,
        }));
        let mut end_times = Vec::from_iter(
            by_peer
                .values()
                .filter_map(|report| report.summary.end_time),
        );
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

    /// Makes one attempt at `part`, which `holders` offer. `restore` returns whether it has changed the
    /// round's files.
    pub async fn attempt_part(
        &self,
        round: RoundId,
        part: Part,
        (reports, holders): (&Reports, NodeSet),
        restore: impl AsyncFnOnce() -> Result<bool>,
    ) {
        let (inventory, name) = (&self.inventory, part.name());
        let is_missing =
            || (inventory.get_round_state(round)).is_some_and(|state| state.is_missing(part));
        let offers = Offers {
            holder_count: holders.len(),
            has_quorum: reports.has_quorum,
            has_absent_source: is_missing() && reports.by_peer.len() < self.peers.len(),
        };
        let restore_and_inspect = async || {
            let has_changed = restore().await.unwrap_or_else(|error| {
                tracing::warn!(%round, error = format!("{error:#}"), "cannot restore a round's {name}");
                true
            });
            has_changed && !inventory.update_state(round).is_unconfirmed(part)
        };
        if self
            .run_attempt((round, part), offers, restore_and_inspect)
            .await
            && is_missing()
        {
            inventory.has_lost_part.store(true, Ordering::Relaxed);
            tracing::error!(%round, "no peer supplies the {name} of an ended round");
        }
    }
}
