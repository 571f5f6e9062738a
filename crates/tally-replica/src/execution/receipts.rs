//! Signs each block's outcomes, collects the peers' signatures, and builds receipts.
//!
//! Every block's certificate goes to disk. Memory holds only the recently used ones.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tally_protocol::encoding::encode_versioned;
use tally_protocol::{Certificate, NodeId, NodeSet, OutcomeRoot, Receipt, Signature, Statement};

use super::ExecutionOutput;
use super::outcome_list::OutcomeList;
use super::stored::{Roots, create_block_count_write, read_certificate};
use crate::certified_outcomes::{OutcomeTree, PathBuilder};
use crate::context::{Context, PATH_TARGET};
use crate::timer::Timer;
use crate::{Action, CacheWrite, Message};

const CACHED_CERTIFICATE_COUNT: usize = 8192;
const MAX_HEIGHTS_PER_MESSAGE: usize = 128;
/// How far past this node's log a peer's signatures are kept.
const MAX_HEIGHTS_AHEAD: u64 = 64;
const REQUEST_INTERVAL: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(crate) struct Receipts {
    roots: Roots,
    /// For each block, whether this node has verified and stored it.
    is_signable: Vec<bool>,
    /// The indices of the blocks without a certificate.
    uncertified: BTreeSet<u32>,
    /// By height, one unchecked signature per node, for uncertified and future blocks.
    signatures: BTreeMap<u64, Vec<(NodeId, Signature)>>,
    certificates: BTreeMap<u32, Arc<Certificate<OutcomeRoot>>>,
    /// The keys of `certificates`, oldest first.
    certificate_order: VecDeque<u32>,
    /// The blocks whose stored certificate a client waits for.
    unread: BTreeSet<u32>,
    is_reading: bool,
    has_started_scan: bool,
    has_stored_block_count: bool,
    /// One for each of `roots`.
    trees: Vec<OutcomeTree>,
    path_builder: PathBuilder,
    unsent: Vec<(u64, Signature)>,
    /// When signatures are requested next, and for the blocks below which index.
    next_request: Option<(Duration, u32)>,
    /// The time before which each peer's requests are ignored, since each costs signatures.
    next_replies: BTreeMap<NodeId, Duration>,
    /// Whether a receipt may have become available since [`Self::take_progress`].
    has_progress: bool,
}

impl Receipts {
    pub(super) fn restore(
        &mut self,
        roots: Roots,
        trees: Vec<OutcomeTree>,
        uncertified: BTreeSet<u32>,
    ) {
        self.trees = trees;
        self.is_signable = vec![false; roots.count() as usize];
        self.signatures = self.signatures.split_off(&(roots.last_height() + 1));
        self.next_request = Some((Duration::ZERO, roots.count()));
        (self.roots, self.uncertified, self.has_progress) = (roots, uncertified, true);
    }

    /// The number of blocks with outcomes.
    pub(super) fn block_count(&self) -> u32 {
        self.roots.count()
    }

    /// The number of leading blocks whose certificates have been written.
    pub(super) fn certified_count(&self) -> u32 {
        self.uncertified
            .first()
            .copied()
            .unwrap_or(self.block_count())
    }

    pub(super) fn get_root(&self, index: u32) -> &OutcomeRoot {
        self.roots.get(index)
    }

    pub(super) fn get_range(&self, index: u32) -> Range<usize> {
        self.roots.get_range(index)
    }

    /// Appends a block, and returns its index.
    pub(super) fn add_block(&mut self, root: OutcomeRoot, tree: OutcomeTree) -> u32 {
        let index = self.block_count();
        let is_certified = self.certificates.contains_key(&index);
        let obsolete = self.roots.last_height() + 1..root.height + u64::from(is_certified);
        self.signatures
            .extract_if(obsolete, |_, _| true)
            .for_each(drop);
        if !is_certified {
            self.uncertified.insert(index);
        }
        self.roots.push(root);
        self.trees.push(tree);
        self.is_signable.push(false);
        index
    }

    /// The caller has verified the block, and has made sure that it and its batches are synced.
    pub(super) fn allow_signing(&mut self, context: &mut Context, index: u32) {
        self.is_signable[index as usize] = true;
        if self.uncertified.contains(&index) {
            let signed = context.sign(self.roots.get(index).clone());
            self.unsent
                .push((signed.statement.height, signed.signature));
            self.add_signature(
                context,
                context.node,
                signed.statement.height,
                signed.signature,
            );
        }
    }

    /// Returns the nodes whose unchecked signatures on the uncertified block at `height` have arrived.
    pub(super) fn get_signers(&self, height: u64) -> NodeSet {
        let signatures = self.signatures.get(&height).into_iter().flatten();
        signatures.map(|(node, _)| *node).collect()
    }

    /// Returns the certificate of block `index` if it is in memory. A new one may not be on disk yet.
    pub(super) fn get_cached_certificate(&self, index: u32) -> Option<Certificate<OutcomeRoot>> {
        self.certificates
            .get(&index)
            .map(|certificate| (**certificate).clone())
    }

    fn find_signature(&self, node: NodeId, height: u64) -> Option<Signature> {
        let mut signatures = self.signatures.get(&height)?.iter();
        signatures.find_map(|(signer, signature)| (*signer == node).then_some(*signature))
    }

    fn add_signature(
        &mut self,
        context: &mut Context,
        node: NodeId,
        height: u64,
        signature: Signature,
    ) {
        let index = self
            .roots
            .find_height(height)
            .filter(|index| self.uncertified.contains(index));
        if index.is_none() && height <= self.roots.last_height()
            || self.find_signature(node, height).is_some()
        {
            return;
        }
        let (committee, signatures) = (
            context.committee(),
            self.signatures.entry(height).or_default(),
        );
        signatures.push((node, signature));
        let Some(index) = index.filter(|_| signatures.len() >= committee.threshold()) else {
            return;
        };
        let root = self.roots.get(index);
        if let Some(certificate) =
            Certificate::assemble(committee, root.clone(), signatures.iter().copied())
        {
            self.signatures.remove(&height);
            self.store_certificate(context, index, certificate);
        } else {
            let digest = root.get_digest(committee);
            signatures
                .retain(|(node, signature)| committee.verify(*node, &digest, signature).is_ok());
        }
    }

    pub(super) fn store_certificate(
        &mut self,
        context: &mut Context,
        index: u32,
        certificate: Certificate<OutcomeRoot>,
    ) {
        tracing::debug!(target: PATH_TARGET, height = certificate.statement.height, "certified");
        let bytes = encode_versioned(&certificate).into();
        context.push_action(Action::WriteCache(CacheWrite::Certificate(index, bytes)));
        self.uncertified.remove(&index);
        self.cache_certificate(index, certificate);
    }

    fn cache_certificate(&mut self, index: u32, certificate: Certificate<OutcomeRoot>) {
        if self
            .certificates
            .insert(index, Arc::new(certificate))
            .is_none()
        {
            self.certificate_order.push_back(index);
        }
        if self.certificates.len() > CACHED_CERTIFICATE_COUNT
            && let Some(oldest) = self.certificate_order.pop_front()
        {
            self.certificates.remove(&oldest);
        }
        self.has_progress = true;
    }

    pub fn handle_signatures(
        &mut self,
        context: &mut Context,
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

    pub fn send_signatures(&mut self, context: &mut Context, peer: NodeId, heights: &[u64]) {
        let next_reply = self.next_replies.entry(peer).or_default();
        if context.now.monotonic < *next_reply {
            return;
        }
        *next_reply = context.now.monotonic + REQUEST_INTERVAL / 2;
        let sign = |&height: &u64| {
            let index = self
                .roots
                .find_height(height)
                .filter(|index| self.is_signable[*index as usize])?;
            let signature = self.find_signature(context.node, height);
            Some((
                height,
                signature.unwrap_or_else(|| context.sign(self.roots.get(index).clone()).signature),
            ))
        };
        let signatures: Vec<_> = heights
            .iter()
            .take(MAX_HEIGHTS_PER_MESSAGE)
            .filter_map(sign)
            .collect();
        if !signatures.is_empty() {
            context.send(peer, Message::OutcomeSignatures(signatures));
        }
    }

    pub fn take_progress(&mut self) -> bool {
        std::mem::take(&mut self.has_progress)
    }

    /// Sends new signatures, and asks for those that have been missing for a whole interval.
    pub(super) fn exchange_signatures(&mut self, context: &mut Context) {
        for signatures in std::mem::take(&mut self.unsent).chunks(MAX_HEIGHTS_PER_MESSAGE) {
            context.broadcast(Message::OutcomeSignatures(signatures.to_vec()));
        }
        if self.uncertified.is_empty() {
            self.next_request = None;
            return;
        }
        let next_request = (context.now.monotonic + REQUEST_INTERVAL, self.block_count());
        let (deadline, end) = *self.next_request.get_or_insert(next_request);
        if !context.poll_deadline(Timer::OutcomeSignatureRequest, deadline) {
            return;
        }
        self.next_request = Some(next_request);
        for peer in context.peers().iter() {
            let heights = self
                .uncertified
                .range(..end)
                .map(|index| self.roots.get(*index).height);
            let missing = heights.filter(|height| self.find_signature(peer, *height).is_none());
            let heights: Vec<_> = missing.take(MAX_HEIGHTS_PER_MESSAGE).collect();
            if !heights.is_empty() {
                context.send(peer, Message::GetOutcomeSignatures(heights));
            }
        }
    }

    /// Reads the stored certificates that clients wait for.
    pub fn start_read(&mut self, context: &mut Context) {
        if self.unread.is_empty() || std::mem::replace(&mut self.is_reading, true) {
            return;
        }
        let roots: Vec<_> = self
            .unread
            .iter()
            .map(|&index| (index, self.roots.get(index).clone()))
            .collect();
        context.run_job("read_certificates", move |source, _| {
            let read = |(index, root)| (index, read_certificate(source, index, &root));
            ExecutionOutput::Certificates(roots.into_iter().map(read).collect())
        });
    }

    /// Call this once every block has its outcomes. It stores their number, and searches the disk once
    /// for lost certificates, since a restart trusts those that its snapshot counts.
    pub(super) fn start_scan(&mut self, context: &mut Context) {
        if !std::mem::replace(&mut self.has_stored_block_count, true) {
            let write = create_block_count_write(self.block_count());
            context.push_action(Action::WriteCache(write));
        }
        if self.is_reading || std::mem::replace(&mut self.has_started_scan, true) {
            return;
        }
        let is_unchecked = |index: &u32| {
            !self.certificates.contains_key(index) && !self.uncertified.contains(index)
        };
        let indices = (0..self.block_count()).filter(is_unchecked);
        let mut roots = Vec::from_iter(indices.map(|index| (index, self.roots.get(index).clone())));
        self.is_reading = !roots.is_empty();
        if self.is_reading {
            context.run_job("scan_certificates", move |source, _| {
                roots.retain(|(index, root)| read_certificate(source, *index, root).is_none());
                ExecutionOutput::Certificates(
                    roots.iter().map(|(index, _)| (*index, None)).collect(),
                )
            });
        }
    }

    /// Returns whether the scan has ended, and every block has a certificate.
    pub(super) fn has_every_certificate(&self) -> bool {
        self.has_started_scan && !self.is_reading && self.uncertified.is_empty()
    }

    /// A certificate that the disk has lost is collected again.
    pub(super) fn handle_stored(
        &mut self,
        context: &mut Context,
        certificates: Vec<(u32, Option<Certificate<OutcomeRoot>>)>,
    ) {
        self.is_reading = false;
        for (index, certificate) in certificates {
            self.unread.remove(&index);
            if let Some(certificate) = certificate {
                self.cache_certificate(index, certificate);
            } else if self.uncertified.insert(index) && self.is_signable[index as usize] {
                self.allow_signing(context, index);
            }
        }
    }

    /// Returns the certificate that covers the outcome at `outcome_index`, or starts to get it.
    pub fn get_certificate(&mut self, outcome_index: u32) -> Option<Arc<Certificate<OutcomeRoot>>> {
        let index = self.roots.find_outcome(outcome_index)?;
        let certificate = self.certificates.get(&index).cloned();
        if certificate.is_none() && !self.uncertified.contains(&index) {
            self.unread.insert(index);
        }
        certificate
    }

    /// Returns the receipt for the outcome at `outcome_index` of `outcomes`.
    pub(super) fn get_receipt(
        &mut self,
        outcomes: &OutcomeList,
        outcome_index: u32,
    ) -> Option<Receipt> {
        let certificate = self.get_certificate(outcome_index)?;
        let block_index = self.roots.find_outcome(outcome_index)?;
        let (tree, block) = (
            &self.trees[block_index as usize],
            self.get_range(block_index),
        );
        let (index, copy_range) = (outcome_index as usize, |range| outcomes.copy_range(range));
        Some(Receipt {
            outcome: outcomes[index],
            index: (index - block.start) as u32,
            path: (self.path_builder).build_path(tree, block, index, copy_range),
            certificate,
        })
    }
}
