//! Shares with the other nodes the search for the elements that hold very many bids (bids.md,
//! section 7.3).
//!
//! A node broadcasts its trails. A peer that has solved a trail's element replies with the solution,
//! so a node that starts late, or has lost messages, needs one round trip. Nothing is stored: after a
//! restart, the node asks again in the same way.

use std::time::Duration;

use tally_crypto::bid::{CollisionSearch, Decoder, LanePlaintext, Solution, Trail, Walks};
use tally_protocol::{NodeId, NodeSet};

use crate::Message;
use crate::context::Context;

/// The trails or solutions that are read from one message: twice what a job yields.
const MAX_MESSAGE_ENTRIES: usize = 8 * Walks::DEFAULT_COUNT;

/// A search of a corrupt total never ends. A long search is only logged, since it proves nothing.
const WARNING_INTERVAL: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(crate) struct SharedSearch {
    /// Present once every chunk is decrypted.
    state: Option<CollisionSearch>,
    idle_walks: Vec<Walks>,
    running_job_count: usize,
    is_finished: bool,
    warning_time: Option<Duration>,
    /// The peers that have sent a false solution, which no honest node does.
    ignored_peers: NodeSet,
}

impl SharedSearch {
    pub fn start(&mut self, decoder: &Decoder, lanes: Vec<LanePlaintext>) {
        let hard_element_count = self
            .state
            .insert(CollisionSearch::new(decoder, lanes))
            .count_unsolved();
        tracing::info!(hard_element_count, "every total is decrypted");
    }

    /// Keeps the workers busy. Returns the lanes once, when the last element is solved.
    pub fn poll_lanes(&mut self, context: &mut Context) -> Option<Vec<LanePlaintext>> {
        let state = self.state.as_ref().filter(|_| !self.is_finished)?;
        if state.count_unsolved() == 0 {
            (self.is_finished, self.idle_walks) = (true, Vec::new());
            tracing::info!("every total is decoded");
            return Some(state.lanes().to_vec());
        }
        let next_warning_time = context.now.monotonic + WARNING_INTERVAL;
        if *self.warning_time.get_or_insert(next_warning_time) <= context.now.monotonic {
            self.warning_time = Some(next_warning_time);
            let element_count = state.count_unsolved();
            tracing::warn!(
                element_count,
                "the search for hard elements is still running"
            );
        }
        while self.running_job_count < context.worker_count() {
            let walk_count = context.limits().search.walk_count;
            let mut walks = self
                .idle_walks
                .pop()
                .unwrap_or_else(|| Walks::new(walk_count));
            state.direct_walks(&mut walks);
            context.run_job("search_totals", move |_, rng| {
                walks.run_steps(rng);
                walks
            });
            self.running_job_count += 1;
        }
        None
    }

    pub fn handle_walks(&mut self, context: &mut Context, mut walks: Walks) {
        self.running_job_count -= 1;
        if let Some(state) = self.state.as_mut().filter(|_| !self.is_finished) {
            context.broadcast(Message::Trails(state.collect_trails(&mut walks)));
            self.idle_walks.push(walks);
        }
    }

    pub fn handle_trails(&mut self, context: &mut Context, peer: NodeId, mut trails: Vec<Trail>) {
        trails.truncate(MAX_MESSAGE_ENTRIES);
        let Some(state) = &mut self.state else { return };
        let solutions = state.add_trails(peer.0, &trails);
        if !solutions.is_empty() {
            context.send(peer, Message::Solutions(solutions));
        }
    }

    /// Checking a solution takes a multiplication. A right one ends the search for its element and a
    /// false one gets its sender ignored, so a peer costs at most two per hard element.
    pub fn handle_solutions(&mut self, peer: NodeId, mut solutions: Vec<Solution>) {
        if let Some(state) = &mut self.state
            && !self.ignored_peers.contains(peer)
        {
            solutions.truncate(MAX_MESSAGE_ENTRIES);
            solutions.sort_unstable();
            solutions.dedup_by_key(|solution| solution.element);
            if !state.add_solutions(solutions) {
                tracing::warn!(%peer, "ignoring a peer's solutions after a false one");
                self.ignored_peers.insert(peer);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tally_crypto::Backend;
    use tally_crypto::bid::BidLayout;

    use super::*;

    #[test]
    fn solutions_of_a_peer_are_ignored_after_a_false_one() {
        // The generator of ristretto255, and so an element whose plaintext is 1.
        let generator = "e2f2ae0a6abc4e71a884a961c500515f58e30b6aa582dd8db6a65945e08d2d76";
        let generator: tally_protocol::Digest = generator.parse().unwrap();
        let elements = Backend::detect().decompress(&[generator.0]).unwrap();
        let decoder = Decoder::new(BidLayout::new(4, 4, 60_000).unwrap()).with_candidate_limit(0);
        let mut search = SharedSearch::default();
        search.start(
            &decoder,
            vec![decoder.decode_lane(&elements, 60_000).unwrap()],
        );
        for (peer, plaintext, expected_count) in [(2, 7, 1), (2, 1, 1), (3, 1, 0)] {
            let element = 0;
            search.handle_solutions(NodeId(peer), vec![Solution { element, plaintext }; 8_192]);
            assert_eq!(
                search.state.as_ref().unwrap().count_unsolved(),
                expected_count
            );
        }
    }
}
