//! Shares with the other nodes the search for the elements that hold very many bids (bids.md,
//! section 7.3).
//!
//! A node broadcasts its trails. A peer that has solved a trail's element replies with the solution,
//! so a node that starts late, or has lost messages, needs one round trip. Nothing is stored: after a
//! restart, the node asks again in the same way.

use std::time::Duration;

use tally_crypto::bid::{CollisionSearch, Decoder, LanePlaintext, Solution, Trail, Walks};
use tally_protocol::NodeId;

use crate::Message;
use crate::context::Context;
use crate::job::Output;

/// The trails or solutions that are read from one message: twice what a job yields.
const MAX_MESSAGE_ENTRIES: usize = 8 * Walks::DEFAULT_COUNT;

/// A search of a corrupt total never ends. A long search is only logged, since it proves nothing.
const WARNING_INTERVAL: Duration = Duration::from_secs(120);

/// How a node decodes totals. Only simulations, whose lanes have few bids, change it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SearchLimits {
    /// See [`Decoder::with_candidate_limit`].
    pub max_local_candidates: u64,
    /// The number of walks in a job.
    pub walk_count: usize,
}

impl Default for SearchLimits {
    fn default() -> Self {
        Self {
            max_local_candidates: Decoder::DEFAULT_CANDIDATE_LIMIT,
            walk_count: Walks::DEFAULT_COUNT,
        }
    }
}

#[derive(Default)]
pub(crate) struct SharedSearch {
    /// Present once every chunk is decrypted.
    state: Option<CollisionSearch>,
    idle_walks: Vec<Walks>,
    running_job_count: usize,
    is_finished: bool,
    warning_time: Option<Duration>,
}

impl SharedSearch {
    pub fn is_started(&self) -> bool {
        self.state.is_some()
    }

    pub fn start(&mut self, decoder: &Decoder, lanes: Vec<LanePlaintext>) {
        let hard_element_count = self
            .state
            .insert(CollisionSearch::new(decoder, lanes))
            .count_unsolved();
        tracing::info!(hard_element_count, "every total is decrypted");
    }

    /// Keeps the workers busy. Returns the histograms once, when the last element is solved.
    pub fn poll_histograms(&mut self, context: &mut Context) -> Option<Vec<Vec<u32>>> {
        let state = self.state.as_ref().filter(|_| !self.is_finished)?;
        if state.count_unsolved() == 0 {
            (self.is_finished, self.idle_walks) = (true, Vec::new());
            tracing::info!("every total is decoded");
            return state
                .get_histograms()
                .inspect_err(|error| super::report_undecodable(error))
                .ok();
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
                walks.advance(rng);
                Output::Walks(walks)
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

    pub fn handle_solutions(&mut self, mut solutions: Vec<Solution>) {
        solutions.truncate(MAX_MESSAGE_ENTRIES);
        if let Some(state) = &mut self.state {
            state.add_solutions(solutions);
        }
    }
}
