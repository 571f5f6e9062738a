//! Finds the nodes that can work together, from whom each of them hears.

use std::collections::BTreeMap;

use tally_protocol::api::NodeStatus;
use tally_protocol::{NodeId, NodeSet};

/// The best connected group of nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Group {
    pub members: NodeSet,
    /// The fewest members that a member both hears and is heard by, counting itself.
    pub connected_count: usize,
}

impl Group {
    pub fn find<'a>(statuses: impl Iterator<Item = &'a NodeStatus>) -> Self {
        let list_live_peers = |status: &NodeStatus| {
            let peers = status.peers.iter().filter(|peer| peer.is_live);
            (status.node, peers.map(|peer| peer.node).collect())
        };
        Self::find_core(&statuses.map(list_live_peers).collect())
    }

    /// Removes the least connected node until none is left, which passes through the graph's
    /// maximum k-core. A node that reports false links can therefore remove only itself.
    fn find_core(live_peers: &BTreeMap<NodeId, NodeSet>) -> Self {
        let is_linked = |node: NodeId, peer: NodeId| {
            node == peer || live_peers[&node].contains(peer) && live_peers[&peer].contains(node)
        };
        let mut members: NodeSet = live_peers.keys().copied().collect();
        let mut best = Self::default();
        while let Some((connected_count, node)) = (members.iter())
            .map(|node| {
                (
                    members.iter().filter(|peer| is_linked(node, *peer)).count(),
                    node,
                )
            })
            .min()
        {
            if connected_count > best.connected_count {
                best = Self {
                    members,
                    connected_count,
                };
            }
            members.remove(node);
        }
        best
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_connected(is_heard: fn(u8, u8) -> bool) -> usize {
        let list_peers = |node| {
            (1..=7)
                .filter(move |peer| is_heard(node, *peer))
                .map(NodeId)
        };
        let live_peers = (1..=7).map(|node| (NodeId(node), list_peers(node).collect()));
        Group::find_core(&live_peers.collect()).connected_count
    }

    #[test]
    fn only_nodes_that_hear_each_other_count() {
        assert_eq!(count_connected(|_, _| true), 7);
        assert_eq!(count_connected(|node, peer| node <= 4 && peer <= 4), 4);
        assert_eq!(count_connected(|node, peer| (node <= 4) == (peer <= 4)), 4);
        assert_eq!(
            count_connected(|node, _| node > 3),
            4,
            "three nodes only send"
        );
        assert_eq!(
            count_connected(|node, peer| node == 1 || peer == 1),
            2,
            "a star"
        );
        assert_eq!(count_connected(|node, peer| (node, peer) != (1, 2)), 6);
    }
}
