//! Decides when a node combines a chunk (replication.md, section 6.1).
//!
//! All nodes derive a chunk's *primary* combiner from the log, so they send it their shares without
//! a request. A *backup* requests them, so nodes need not agree on who that is.

use std::time::Duration;

use tally_protocol::{NodeId, NodeSet};

/// The bounds of the time that a combiner gets.
const MIN_TIMEOUT: Duration = Duration::from_millis(600);
const MAX_TIMEOUT: Duration = Duration::from_secs(2);
/// The time that a primary gets if it has not released its own shares, or is silent or faulty. The
/// last honest nodes release a little after the quorum.
const ABSENCE_TIMEOUT: Duration = Duration::from_millis(150);

/// Returns the primary of the chunk at `index`, unless `combiners` is empty.
pub(super) fn get_primary_combiner(combiners: NodeSet, index: usize) -> Option<NodeId> {
    combiners.iter().nth(index.checked_rem(combiners.len())?)
}

/// Returns the time that a combiner gets. `creation_time` is how long this node took to create its
/// share sets, which grows with the round and with the load as combining does.
pub(super) fn get_combiner_timeout(creation_time: Duration, round_trip: Duration) -> Duration {
    (2 * creation_time + 4 * round_trip).clamp(MIN_TIMEOUT, MAX_TIMEOUT)
}

pub(super) struct Schedule {
    /// The nodes among which the primaries rotate.
    pub combiners: NodeSet,
    /// The live nodes that have released their shares, and are not known to be faulty.
    pub candidates: NodeSet,
    pub timeout: Duration,
}

impl Schedule {
    /// Returns the rank of `node` among the backups of the chunk at `index`, counted from 0, or
    /// `None` if it is no candidate or the primary.
    pub fn get_backup_rank(&self, node: NodeId, index: usize) -> Option<u32> {
        let primary = get_primary_combiner(self.combiners, index)?;
        let backups = self.candidates.difference(primary.into());
        let position = backups.iter().position(|backup| backup == node)?;
        // The chunks of one primary go to consecutive backups. It has two in a round of 3,000 lanes.
        let (primary_index, turn) = (index % self.combiners.len(), index / self.combiners.len());
        let first = (2 * primary_index + turn + backups.len() / 2) % backups.len();
        Some(((position + backups.len() - first) % backups.len()) as u32)
    }

    /// Returns how long after a quorum has released its shares `node` combines the chunk at `index`,
    /// if that has no plaintext by then.
    pub fn get_backup_delay(&self, node: NodeId, index: usize) -> Option<Duration> {
        let primary = get_primary_combiner(self.combiners, index)?;
        let primary_timeout = match self.candidates.contains(primary) {
            true => self.timeout,
            false => ABSENCE_TIMEOUT,
        };
        Some(primary_timeout + self.timeout * self.get_backup_rank(node, index)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_schedule(candidates: impl Iterator<Item = u8>) -> Schedule {
        Schedule {
            combiners: (1..=14).map(NodeId).collect(),
            candidates: candidates.map(NodeId).collect(),
            timeout: MIN_TIMEOUT,
        }
    }

    #[test]
    fn each_chunk_has_one_backup_of_each_rank() {
        let schedule = create_schedule(1..=21);
        for index in 0..235 {
            let ranks = (1..=21).filter_map(|node| schedule.get_backup_rank(NodeId(node), index));
            let mut ranks = Vec::from_iter(ranks);
            ranks.sort_unstable();
            assert_eq!(ranks, Vec::from_iter(0..20));
        }
    }

    #[test]
    fn chunks_of_an_absent_primary_are_spread_and_taken_early() {
        for node_count in [15, 16, 21] {
            let schedule = create_schedule(2..=node_count);
            let count_early_chunks = |node| {
                let delays = (0..235).map(|index| schedule.get_backup_delay(NodeId(node), index));
                delays
                    .filter(|delay| *delay == Some(ABSENCE_TIMEOUT))
                    .count()
            };
            let counts = Vec::from_iter((1..=21).map(count_early_chunks));
            assert_eq!(counts.iter().sum::<usize>(), 17);
            assert!(
                counts.iter().all(|count| *count <= 2),
                "{node_count}: {counts:?}"
            );
        }
    }
}
