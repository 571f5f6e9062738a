//! Signs each block's outcomes, collects the peers' signatures, and builds receipts.
//!
//! Signatures are checked only when a client waits for them. They are not stored: a node asks its
//! peers to sign again when a client needs an old receipt.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tally_protocol::merkle::MerkleTree;
use tally_protocol::{
    Certificate, ItemKind, NodeId, Outcome, OutcomeRoot, Receipt, Signature, Statement,
};

use crate::Message;
use crate::context::Context;
use crate::timer::Timer;

const CACHED_TREE_COUNT: usize = 16;
const MAX_HEIGHTS_PER_MESSAGE: usize = 256;
/// How far past this node's log a peer's signatures are kept.
const MAX_HEIGHTS_AHEAD: u64 = 64;
const REQUEST_INTERVAL: Duration = Duration::from_millis(400);

/// A block with at least one outcome.
struct ExecutedBlock {
    /// Its outcomes' positions in log order.
    range: Range<u32>,
    root: OutcomeRoot,
    signature: Signature,
}

enum Signatures {
    /// One unchecked signature per node.
    Collecting(Vec<(NodeId, Signature)>),
    Certified(Arc<Certificate<OutcomeRoot>>),
}

#[derive(Default)]
pub(crate) struct Receipts {
    blocks: Vec<ExecutedBlock>,
    signatures: BTreeMap<u64, Signatures>,
    /// The most recently built trees, by height.
    trees: VecDeque<(u64, MerkleTree)>,
    unsent: Vec<(u64, Signature)>,
    /// The heights for which a client has been waiting since the last request, and before it.
    awaited_heights: [BTreeSet<u64>; 2],
    next_request: Duration,
    /// Whether a receipt may have become available since [`Self::take_progress`].
    has_progress: bool,
}

fn build_tree(outcomes: &[Outcome], range: &Range<u32>) -> MerkleTree {
    MerkleTree::new(
        outcomes[range.start as usize..range.end as usize]
            .iter()
            .map(Outcome::get_leaf)
            .collect(),
    )
}

impl Receipts {
    /// Signs the outcomes that the block at `height` appended to `outcomes`. The caller has made
    /// sure that the block and its batches are synced.
    pub(super) fn add_block(
        &mut self,
        context: &Context,
        kind: ItemKind,
        height: u64,
        outcomes: &[Outcome],
    ) {
        let range = self.blocks.last().map_or(0, |block| block.range.end)..outcomes.len() as u32;
        let tree = build_tree(outcomes, &range);
        let Some(root) = tree.root() else { return };
        let signed = context.sign(OutcomeRoot {
            round: context.round,
            kind,
            height,
            leaf_count: range.len() as u32,
            root,
        });
        self.blocks.push(ExecutedBlock {
            range,
            root: signed.statement,
            signature: signed.signature,
        });
        self.cache_tree(height, tree);
        self.unsent.push((height, signed.signature));
        self.add_signature(context, context.node, height, signed.signature);
    }

    fn cache_tree(&mut self, height: u64, tree: MerkleTree) {
        self.trees.push_front((height, tree));
        self.trees.truncate(CACHED_TREE_COUNT);
    }

    fn add_signature(
        &mut self,
        context: &Context,
        node: NodeId,
        height: u64,
        signature: Signature,
    ) {
        let entry = self
            .signatures
            .entry(height)
            .or_insert(Signatures::Collecting(Vec::new()));
        if let Signatures::Collecting(signatures) = entry
            && signatures.iter().all(|(signer, _)| *signer != node)
        {
            signatures.push((node, signature));
            self.has_progress |= signatures.len() >= context.committee().threshold();
        }
    }

    pub fn handle_signatures(
        &mut self,
        context: &Context,
        peer: NodeId,
        signatures: &[(u64, Signature)],
        committed_height: u64,
    ) {
        for &(height, signature) in signatures.iter().take(MAX_HEIGHTS_PER_MESSAGE) {
            if height <= committed_height + MAX_HEIGHTS_AHEAD {
                self.add_signature(context, peer, height, signature);
            }
        }
    }

    pub fn send_signatures(&self, context: &mut Context, peer: NodeId, heights: &[u64]) {
        let find = |height: &u64| {
            let index = self
                .blocks
                .binary_search_by_key(height, |block| block.root.height)
                .ok()?;
            Some((*height, self.blocks[index].signature))
        };
        let signatures: Vec<_> = heights
            .iter()
            .take(MAX_HEIGHTS_PER_MESSAGE)
            .filter_map(find)
            .collect();
        if !signatures.is_empty() {
            context.send(peer, Message::OutcomeSignatures(signatures));
        }
    }

    pub fn take_progress(&mut self) -> bool {
        std::mem::take(&mut self.has_progress)
    }

    /// Sends new signatures, and asks for those that clients have awaited for a whole interval.
    pub(super) fn advance(&mut self, context: &mut Context) {
        for signatures in std::mem::take(&mut self.unsent).chunks(MAX_HEIGHTS_PER_MESSAGE) {
            context.broadcast(Message::OutcomeSignatures(signatures.to_vec()));
        }
        if self
            .awaited_heights
            .iter()
            .any(|heights| !heights.is_empty())
            && context.poll_deadline(Timer::OutcomeSignatureRequest, self.next_request)
        {
            self.next_request = context.schedule(Timer::OutcomeSignatureRequest, REQUEST_INTERVAL);
            let [recent, earlier] = std::mem::take(&mut self.awaited_heights);
            let is_missing = |height: &u64| {
                !matches!(self.signatures.get(height), Some(Signatures::Certified(_)))
            };
            let heights: Vec<_> = earlier.into_iter().filter(is_missing).collect();
            for heights in heights.chunks(MAX_HEIGHTS_PER_MESSAGE) {
                context.broadcast(Message::GetOutcomeSignatures(heights.to_vec()));
            }
            self.awaited_heights[1] = recent;
            // Waiting clients look again, and so renew their heights.
            self.has_progress = true;
        }
    }

    fn find_block(&self, index: u32) -> usize {
        self.blocks
            .partition_point(|block| block.range.end <= index)
    }

    /// Returns the certificate that covers the outcome at `index`, or starts to ask for it.
    pub fn get_certificate(
        &mut self,
        context: &Context,
        index: u32,
    ) -> Option<Arc<Certificate<OutcomeRoot>>> {
        let root = &self.blocks[self.find_block(index)].root;
        let entry = self.signatures.get_mut(&root.height)?;
        let committee = context.committee();
        if let Signatures::Collecting(signatures) = entry
            && signatures.len() >= committee.threshold()
        {
            if let Some(certificate) =
                Certificate::assemble(committee, root.clone(), signatures.iter().copied())
            {
                *entry = Signatures::Certified(Arc::new(certificate));
            } else {
                let digest = root.get_digest(committee);
                signatures.retain(|(node, signature)| {
                    committee.verify(*node, &digest, signature).is_ok()
                });
            }
        }
        match entry {
            Signatures::Certified(certificate) => Some(certificate.clone()),
            Signatures::Collecting(_) => {
                self.awaited_heights[0].insert(root.height);
                None
            }
        }
    }

    /// Returns the receipt for the outcome at `index` of `outcomes`.
    pub(super) fn get_receipt(
        &mut self,
        context: &Context,
        outcomes: &[Outcome],
        index: u32,
    ) -> Option<Receipt> {
        let certificate = self.get_certificate(context, index)?;
        let (height, range) = (
            certificate.statement.height,
            self.blocks[self.find_block(index)].range.clone(),
        );
        if self
            .trees
            .iter()
            .all(|(cached_height, _)| *cached_height != height)
        {
            self.cache_tree(height, build_tree(outcomes, &range));
        }
        let (_, tree) = self
            .trees
            .iter()
            .find(|(cached_height, _)| *cached_height == height)?;
        let leaf_index = index - range.start;
        Some(Receipt {
            outcome: outcomes[index as usize],
            index: leaf_index,
            path: tree.get_path(leaf_index),
            certificate,
        })
    }
}
