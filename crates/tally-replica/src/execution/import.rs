//! Asks peers for the certified outcomes of the blocks that this node is late with, and answers them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tally_protocol::{NodeId, Outcome};

use super::receipts::Receipts;
use super::stored::{count_exported_blocks, read_certificate};
use super::{CertifiedOutcomes, ExecutionOutput};
use crate::Message;
use crate::context::Context;
use crate::job::Output;
use crate::peers::Peers;
use crate::timer::Timer;

/// How long a block waits for its own verification before it is imported.
pub(super) const DELAY: Duration = Duration::from_millis(300);
const RETRY_DELAY: Duration = Duration::from_millis(100);
const BASE_TIMEOUT: Duration = Duration::from_secs(1);
/// The pause after a reply to one peer, for each outcome in it. It bounds what a peer's requests cost.
const PAUSE_PER_OUTCOME: Duration = Duration::from_micros(10);

/// One peer's requests to this node.
#[derive(Default)]
struct Requester {
    /// The first block index of its latest unanswered request.
    index: Option<u32>,
    next_reply: Duration,
}

#[derive(Default)]
pub(crate) struct Importer {
    /// The peer that was asked last. Every request goes to the next one, so none can stall this node.
    last_peer: NodeId,
    is_awaiting_reply: bool,
    next_request: Duration,
    /// Blocks whose outcomes match their valid certificate. A peer may have left some out.
    checked: VecDeque<CertifiedOutcomes>,
    requesters: BTreeMap<NodeId, Requester>,
}

impl Importer {
    /// Asks for the blocks from `index` on, the first of which has waited since `arrival`.
    pub(super) fn send_request(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        index: u32,
        arrival: Duration,
    ) {
        if self.checked.is_empty()
            && context.poll_deadline(Timer::OutcomeImport, self.next_request.max(arrival + DELAY))
            && let Some(peer) = peers
                .get_voters()
                .iter()
                .min_by_key(|peer| *peer <= self.last_peer)
        {
            (self.last_peer, self.is_awaiting_reply) = (peer, true);
            self.next_request = context.schedule(
                Timer::OutcomeImport,
                BASE_TIMEOUT + peers.quorum_round_trip() * 4,
            );
            context.send(peer, Message::GetOutcomes(index));
        }
    }

    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        blocks: Vec<CertifiedOutcomes>,
    ) {
        if peer != self.last_peer || !std::mem::take(&mut self.is_awaiting_reply) {
            return;
        }
        self.next_request = Duration::MAX;
        let (committee, round) = (context.committee().clone(), context.round);
        context.run_job("check_outcomes", move |_, _| {
            let blocks = blocks.into_iter().take(CertifiedOutcomes::MAX_BLOCKS);
            let valid = blocks.take_while(|block| block.is_valid(&committee, round));
            Output::Execution(ExecutionOutput::Imported(valid.collect()))
        });
    }

    pub(super) fn handle_checked(&mut self, context: &Context, blocks: Vec<CertifiedOutcomes>) {
        let delay = if blocks.is_empty() {
            RETRY_DELAY
        } else {
            Duration::ZERO
        };
        self.next_request = context.now.monotonic + delay;
        self.checked = blocks.into();
    }

    /// Returns the outcomes of the block at `height`. The caller's log says which height is next, so
    /// a reply with a gap is dropped from the gap on.
    pub(super) fn take_block(&mut self, height: u64) -> Option<CertifiedOutcomes> {
        std::iter::from_fn(|| self.checked.pop_front())
            .find(|block| block.certificate.statement.height == height)
    }

    pub fn handle_request(&mut self, peer: NodeId, index: u32) {
        self.requesters.entry(peer).or_default().index = Some(index);
    }

    /// Starts a job for each request that is due. It reads the certificates.
    pub(super) fn start_exports(
        &mut self,
        context: &mut Context,
        receipts: &Receipts,
        outcomes: &[Outcome],
    ) {
        for (&peer, requester) in &mut self.requesters {
            let is_due =
                |_: &mut u32| context.poll_deadline(Timer::OutcomeImport, requester.next_reply);
            let Some(start) = requester.index.take_if(is_due) else {
                continue;
            };
            requester.next_reply = Duration::MAX;
            let indices = start..receipts.block_count();
            let count =
                count_exported_blocks(indices.clone().map(|index| receipts.get_root(index)));
            let copy_block = |index| {
                (
                    index,
                    receipts.get_root(index).clone(),
                    outcomes[receipts.get_range(index)].to_vec(),
                )
            };
            let blocks: Vec<_> = indices.take(count).map(copy_block).collect();
            context.run_job("export_outcomes", move |source, _| {
                let certified = blocks.into_iter().map_while(|(index, root, outcomes)| {
                    let certificate = read_certificate(source, index, &root)?;
                    Some(CertifiedOutcomes {
                        certificate,
                        outcomes,
                    })
                });
                Output::Execution(ExecutionOutput::Exported(peer, certified.collect()))
            });
        }
    }

    pub(super) fn send_reply(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        blocks: Vec<CertifiedOutcomes>,
    ) {
        let outcome_count: usize = blocks.iter().map(|block| block.outcomes.len()).sum();
        let pause = RETRY_DELAY.max(PAUSE_PER_OUTCOME * outcome_count as u32);
        self.requesters.entry(peer).or_default().next_reply = context.now.monotonic + pause;
        context.send(peer, Message::Outcomes(blocks));
    }
}
