//! Asks peers for the certified outcomes of the blocks that this node is late with.
//!
//! The waiting blocks are split into ranges, and several peers are asked at once for one range each.
//! Whatever a reply lacks is requested from the next peer, so none can stall this node.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use tally_protocol::{NodeId, NodeSet};

use super::ExecutionOutput;
use crate::certified_outcomes::OutcomeTree;
use crate::consensus::OrderedBlock;
use crate::context::Context;
use crate::peers::Peers;
use crate::resolver::Resolver;
use crate::timer::Timer;
use crate::{CertifiedOutcomes, Message};

/// How long a block waits for its own verification before it is imported, unless a quorum has signed it.
pub(super) const DELAY: Duration = Duration::from_millis(300);
/// The pause between two requests for the few blocks that a quorum may still be verifying.
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long a peer is not asked again after it has supplied nothing.
const EMPTY_BACKOFF: Duration = Duration::from_millis(500);
/// The same after it has not replied. Its range delayed every later one.
const TIMEOUT_BACKOFF: Duration = Duration::from_secs(3);
const BASE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_REQUEST_COUNT: usize = 10;
/// A range takes no further block once it has this many batches. Their outcomes usually take 0.8 MB.
const RANGE_BATCH_COUNT: usize = 1024;
/// No block is requested that is further than this from the first waiting one, in batches or in blocks.
/// That bounds the outcomes that wait in memory.
const WINDOW_BATCH_COUNT: usize = 16 * RANGE_BATCH_COUNT;
const WINDOW_BLOCK_COUNT: usize = 16 * CertifiedOutcomes::MAX_BLOCKS;
/// A node is far behind if this many blocks wait, which is about 2 s of a busy log.
pub(super) const FAR_BEHIND_BLOCK_COUNT: usize = 16;
/// How long a bulk import keeps its priority without progress.
const BULK_TIMEOUT: Duration = Duration::from_secs(1);

/// The blocks without outcomes, each with the time of its arrival.
pub(super) type WaitingBlocks = VecDeque<(OrderedBlock, Duration)>;

/// Outcomes that match their valid certificate, and their tree.
pub(crate) type CheckedBlock = (CertifiedOutcomes, OutcomeTree);

struct Request {
    /// The indices of its blocks among those whose items count, and the height of each.
    indices: Range<u32>,
    heights: Vec<u64>,
}

#[derive(Default)]
pub(crate) struct Importer {
    resolver: Resolver<Request>,
    next_request: Duration,
    /// By block index.
    checked: BTreeMap<u32, CheckedBlock>,
    /// When a reply last showed that the quorum is far ahead.
    last_bulk_reply: Duration,
}

impl Importer {
    /// Returns whether this node is far behind, and peers supply its outcomes or are about to. Fetching
    /// old batches would then delay the import, and so this node's first signature.
    pub(super) fn is_importing_in_bulk(
        &self,
        context: &mut Context,
        blocks: &WaitingBlocks,
    ) -> bool {
        blocks.len() >= FAR_BEHIND_BLOCK_COUNT
            && !context.poll_deadline(
                Timer::BulkImportTimeout,
                self.last_bulk_reply.max(blocks[0].1) + BULK_TIMEOUT,
            )
    }

    /// Sends the requests that are due. The first of `blocks` has index `start`, and `signers` have
    /// executed it. Once they are a quorum, only this node delays its clients' receipts (`journal/receipt-tail.md`).
    pub(super) fn send_requests(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        start: u32,
        blocks: &WaitingBlocks,
        signers: NodeSet,
    ) {
        self.checked.extract_if(..start, |_, _| true).for_each(drop);
        let now = context.now.monotonic;
        let next_deadline = self.resolver.expire_requests(now, TIMEOUT_BACKOFF);
        context.poll_deadline(Timer::OutcomeRequestTimeout, next_deadline);
        (self.resolver).cancel_requests(context.peers().difference(peers.live()));
        let voters = peers.get_voters();
        let signers = signers.intersection(voters);
        let (max_request_count, start_time, candidates) = match blocks.front() {
            None => return,
            Some(_) if blocks.len() >= FAR_BEHIND_BLOCK_COUNT => {
                (MAX_REQUEST_COUNT, Duration::ZERO, voters)
            }
            Some(_) if signers.len() >= context.committee().threshold() => {
                (1, self.next_request, signers)
            }
            Some((_, arrival)) => (1, self.next_request.max(*arrival + DELAY), voters),
        };
        while self.resolver.iterate_requests().len() < max_request_count
            && context.poll_deadline(Timer::OutcomeRequest, start_time)
            && let [peer, ..] = self.resolver.rank_peers(context.node, now, candidates)[..]
            && context.poll_deadline(Timer::OutcomeRequest, self.resolver.get_backoff_end(peer))
            && let Some(indices) = self.find_unrequested(start, blocks)
        {
            let timeout = BASE_TIMEOUT + peers.quorum_round_trip() * 4;
            let get_height = |index: u32| blocks[(index - start) as usize].0.height;
            let request = Request {
                heights: indices.clone().map(get_height).collect(),
                indices: indices.clone(),
            };
            let deadline = context.schedule(Timer::OutcomeRequestTimeout, timeout);
            self.resolver.start_request(peer, request, deadline);
            context.send(peer, Message::GetOutcomes(indices));
        }
    }

    /// Returns the first range of the window that is neither checked nor requested.
    fn find_unrequested(&self, start: u32, blocks: &WaitingBlocks) -> Option<Range<u32>> {
        let (mut range, mut range_batch_count, mut window_batch_count) = (None::<Range<u32>>, 0, 0);
        for ((block, _), index) in blocks.iter().take(WINDOW_BLOCK_COUNT).zip(start..) {
            let is_covered = self.checked.contains_key(&index)
                || (self.resolver.iterate_requests())
                    .any(|request| request.indices.contains(&index));
            match &range {
                None if window_batch_count >= WINDOW_BATCH_COUNT => break,
                None if is_covered => window_batch_count += block.batches.len(),
                Some(range)
                    if is_covered
                        || range_batch_count >= RANGE_BATCH_COUNT
                        || range.len() == CertifiedOutcomes::MAX_BLOCKS =>
                {
                    break;
                }
                _ => {
                    range.get_or_insert(index..index).end += 1;
                    range_batch_count += block.batches.len();
                }
            }
        }
        range
    }

    /// Checks the reply of `peer` to the request for the blocks from index `start` on.
    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        start: u32,
        blocks: Vec<CertifiedOutcomes>,
    ) {
        let is_match = |request: &Request| request.indices.start == start;
        let Some(request) = self.resolver.accept_reply(peer, is_match) else {
            return;
        };
        if blocks.is_empty() {
            return self.handle_checked(context, peer, Vec::new());
        }
        let (committee, round) = (context.committee().clone(), context.round);
        let heights = request.heights.clone();
        context.run_urgent_job("check_outcomes", move |_, _| {
            // This node's log says which height is next, so a peer cannot leave a block out.
            let valid = blocks
                .into_iter()
                .zip(heights)
                .map_while(|(block, height)| {
                    let block =
                        Some(block).filter(|block| block.certificate.statement.height == height)?;
                    (block.verify_tree(&committee, round)).map(|tree| (block, tree))
                });
            ExecutionOutput::Imported(peer, valid.collect())
        });
    }

    /// Takes the valid prefix of the reply of `peer`.
    pub(super) fn handle_checked(
        &mut self,
        context: &Context,
        peer: NodeId,
        blocks: Vec<CheckedBlock>,
    ) {
        let now = context.now.monotonic;
        let backoff_end = blocks.is_empty().then_some(now + EMPTY_BACKOFF);
        let Some(request) = self.resolver.end_request(peer, backoff_end) else {
            return;
        };
        if blocks.is_empty() {
            self.next_request = now + RETRY_DELAY;
        } else if blocks.len() >= FAR_BEHIND_BLOCK_COUNT {
            self.last_bulk_reply = now;
        }
        self.checked.extend(request.indices.zip(blocks));
    }

    /// Returns the outcomes of the block at `index`, if a peer has supplied them.
    pub(super) fn take_block(&mut self, index: u32) -> Option<CheckedBlock> {
        self.checked.remove(&index)
    }
}

#[cfg(test)]
mod tests {
    use tally_protocol::ItemKind;

    use super::*;
    use crate::BatchId;
    use crate::harness::{Harness, create_digest};
    use crate::{Action, Envelope};

    fn create_blocks(block_count: u64, batch_count: usize) -> WaitingBlocks {
        let id = BatchId {
            kind: Some(ItemKind::Bid),
            digest: create_digest(0),
        };
        let create_block = |height| OrderedBlock {
            height,
            id: id.digest,
            batches: vec![id; batch_count],
            ticket: Default::default(),
        };
        (1..=block_count)
            .map(|height| (create_block(height), Duration::ZERO))
            .collect()
    }

    /// Requests every range of the window, each from another peer.
    fn request_all(importer: &mut Importer, blocks: &WaitingBlocks) -> Vec<Range<u32>> {
        let mut ranges = Vec::new();
        while let Some(indices) = importer.find_unrequested(100, blocks) {
            let candidates = (1..=20).map(NodeId).collect();
            let peer = (importer.resolver).rank_peers(NodeId(21), Duration::ZERO, candidates)[0];
            ranges.push(indices.clone());
            let request = Request {
                indices,
                heights: Vec::new(),
            };
            importer
                .resolver
                .start_request(peer, request, Duration::MAX);
        }
        ranges
    }

    #[test]
    fn block_is_requested_without_delay_from_a_signer_once_a_quorum_has_signed() {
        let (mut node, _) = Harness::start_voting();
        (2..=21).for_each(|peer| node.receive(peer, Message::Missing(Vec::new())));
        let (context, peers) = (&mut node.replica.context, &node.replica.log.peers);
        let (mut importer, mut blocks) = (Importer::default(), create_blocks(1, 1));
        blocks[0].1 = context.now.monotonic;
        let mut find_recipients = |signers: NodeSet| {
            importer.send_requests(context, peers, 0, &blocks, signers);
            let get_recipients = |action| match action {
                Action::Send(to, Envelope { message, .. }) => {
                    matches!(message, Message::GetOutcomes(_)).then_some(to)
                }
                _ => None,
            };
            context.take_actions().into_iter().find_map(get_recipients)
        };
        let voters = Vec::from_iter(peers.get_voters().iter());
        let select_last = |count| {
            voters
                .iter()
                .rev()
                .take(count)
                .copied()
                .collect::<NodeSet>()
        };
        assert_eq!(find_recipients(select_last(13)), None);
        let recipients = find_recipients(select_last(14)).expect("a request is sent");
        assert_eq!(recipients.intersection(select_last(14)).len(), 1);
    }

    #[test]
    fn ranges_cover_the_window_once_and_a_failed_one_is_requested_again() {
        for (batch_count, range_length) in [(1, 256), (32, 32), (1024, 1)] {
            let (mut importer, blocks) = (Importer::default(), create_blocks(5_000, batch_count));
            let starts = (0..16).map(|number| 100 + number * range_length);
            let expected = Vec::from_iter(starts.map(|start| start..start + range_length));
            assert_eq!(request_all(&mut importer, &blocks), expected);
            importer.resolver.end_request(NodeId(3), None);
            assert_eq!(request_all(&mut importer, &blocks), expected[2..3]);
        }
    }
}
