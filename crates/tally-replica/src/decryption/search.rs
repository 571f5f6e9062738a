//! Shares with the other nodes the search for the elements that hold very many bids (bids.md,
//! section 7.3).
//!
//! A node broadcasts its trails. A peer that has solved a trail's element replies with the solution,
//! so a node that starts late, or has lost messages, needs one round trip. Nothing is stored: after a
//! restart, the node asks again in the same way.

use std::sync::Arc;
use std::time::Duration;

use rayon::prelude::*;
use tally_crypto::bid::{CollisionSearch, Decoder, LanePlaintext, Solution, Trail, Walks};
use tally_protocol::{NodeId, NodeSet};

use crate::Message;
use crate::context::Context;

/// The trails or solutions that are read from one message: twice what a job yields.
const MAX_MESSAGE_ENTRIES: usize = 8 * Walks::DEFAULT_COUNT;

/// A search of a corrupt total never ends. A long search is only logged, since it proves nothing.
const WARNING_INTERVAL: Duration = Duration::from_secs(120);

/// After this many jobs of each worker, a node retries the unsolved elements with its own decoder. A combiner
/// can report easy elements as hard, and walks need minutes for a few hundred. An honest search is usually
/// over by then.
const WALK_JOBS_BEFORE_RETRY: usize = 2;

pub(crate) enum SearchOutput {
    Walks(Walks),
    /// The solutions of the elements that were easy after all.
    Retried(Vec<Solution>),
}

#[derive(Default)]
pub(crate) struct SharedSearch {
    /// Present once every chunk is decrypted.
    state: Option<CollisionSearch>,
    /// Present until the retry starts.
    decoder: Option<Arc<Decoder>>,
    is_retrying: bool,
    idle_walks: Vec<Walks>,
    finished_job_count: usize,
    running_job_count: usize,
    is_finished: bool,
    warning_time: Option<Duration>,
    /// The peers that have sent a false solution, which no honest node does.
    ignored_peers: NodeSet,
}

impl SharedSearch {
    pub fn start(&mut self, decoder: &Arc<Decoder>, lanes: Vec<LanePlaintext>) {
        self.decoder = Some(decoder.clone());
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
        let is_slow = self.finished_job_count >= WALK_JOBS_BEFORE_RETRY * context.worker_count();
        if let Some(decoder) = self.decoder.take_if(|_| is_slow) {
            let lanes = state.list_unsolved_lanes();
            self.is_retrying = true;
            context.run_job("retry_elements", move |_, _| {
                let solve_lane = |(index, lane): &(_, _)| decoder.solve_easy_elements(*index, lane);
                SearchOutput::Retried(lanes.par_iter().flat_map_iter(solve_lane).collect())
            });
        }
        while !self.is_retrying && self.running_job_count < context.worker_count() {
            let walk_count = context.limits().search.walk_count;
            let mut walks = self
                .idle_walks
                .pop()
                .unwrap_or_else(|| Walks::new(walk_count));
            state.direct_walks(&mut walks);
            context.run_job("search_totals", move |_, rng| {
                walks.run_steps(rng);
                SearchOutput::Walks(walks)
            });
            self.running_job_count += 1;
        }
        None
    }

    pub fn handle_output(&mut self, context: &mut Context, output: SearchOutput) {
        match output {
            SearchOutput::Walks(walks) => self.handle_walks(context, walks),
            SearchOutput::Retried(solutions) => {
                self.is_retrying = false;
                if let Some(state) = &mut self.state {
                    state.add_solutions(solutions);
                }
            }
        }
    }

    fn handle_walks(&mut self, context: &mut Context, mut walks: Walks) {
        self.running_job_count -= 1;
        self.finished_job_count += 1;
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
    use rand_core::SeedableRng;
    use tally_crypto::bid::BidLayout;
    use tally_crypto::{Backend, PointBatch};

    use super::*;
    use crate::harness::Harness;
    use crate::job_output::{CoordinatorOutput, Output};
    use crate::{Action, Limits, StoredState};

    /// Returns `count` copies of the generator of ristretto255, and so elements whose plaintext is 1.
    fn create_elements(count: usize) -> PointBatch {
        let generator = "e2f2ae0a6abc4e71a884a961c500515f58e30b6aa582dd8db6a65945e08d2d76";
        let generator: tally_protocol::Digest = generator.parse().unwrap();
        (Backend::detect().decompress(&vec![generator.0; count])).unwrap()
    }

    /// Bids that say no at every step make such a report plausible, and the check of the plaintext passes.
    #[test]
    fn easy_elements_that_a_combiner_calls_hard_take_few_jobs() {
        let layout = BidLayout::new(252, 4, 60_000).unwrap();
        let (decoder, liar) = (
            Decoder::new(layout),
            Decoder::new(layout).with_candidate_limit(0),
        );
        let lane = liar.decode_lane(&create_elements(63), 60_000).unwrap();
        assert!(decoder.is_plausible(&lane) && lane.get_histogram().is_err());
        let mut node = Harness::new(Limits::default(), StoredState::default());
        let (context, mut search) = (&mut node.replica.context, SharedSearch::default());
        search.start(&Arc::new(decoder), vec![lane; 2]);
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for _ in 0..=WALK_JOBS_BEFORE_RETRY {
            assert!(search.poll_lanes(context).is_none());
            for action in context.take_actions() {
                if let Action::Run(job) = action
                    && let Output::Coordinator(CoordinatorOutput::Search(output)) =
                        job.run(&(), &mut rng).into_output()
                {
                    search.handle_output(context, output);
                }
            }
        }
        let lanes = search.poll_lanes(context).expect("every element is solved");
        assert_eq!(lanes[1].get_histogram().unwrap(), [1, 0, 0, 0].repeat(63));
    }

    #[test]
    fn solutions_of_a_peer_are_ignored_after_a_false_one() {
        let elements = create_elements(1);
        let decoder = Decoder::new(BidLayout::new(4, 4, 60_000).unwrap()).with_candidate_limit(0);
        let (decoder, mut search) = (Arc::new(decoder), SharedSearch::default());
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
