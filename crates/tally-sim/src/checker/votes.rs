//! Checks the rules of Tendermint on each vote and proposal that an honest node sends, so that a
//! broken rule is noticed even in a run where it does not lead to a fork.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use tally_history::LogId;
use tally_protocol::{Certificate, Digest, NodeId, NodeSet, RoundId, Signature};
use tally_replica::{ConsensusMessage, Vote, VoteKind};

use super::{Checker, ObservedNode, require};
use crate::host::Host;
use crate::topology::HostId;
use crate::{Promise, Violation};

/// A height, a view, and a kind of vote or `None` for the proposal.
type Step = (u64, u32, Option<VoteKind>);

/// The block that each honest node signed in each step.
#[derive(Default)]
pub(super) struct SignedBlocks(BTreeMap<(Step, NodeId), Digest>);

impl SignedBlocks {
    fn find_prevoters(&self, height: u64, view: u32, block: Digest) -> NodeSet {
        let step = (height, view, Some(VoteKind::Prevote));
        self.0
            .range((step, NodeId(0))..=(step, NodeId(u8::MAX)))
            .filter(|(_, signed)| **signed == block)
            .map(|((_, node), _)| *node)
            .collect()
    }

    /// Returns the view and block of the latest precommit of `node` before `view`.
    fn find_lock(&self, node: NodeId, height: u64, view: u32) -> Option<(u32, Digest)> {
        (0..view).rev().find_map(|view| {
            Some((
                view,
                *self
                    .0
                    .get(&((height, view, Some(VoteKind::Precommit)), node))?,
            ))
        })
    }
}

fn is_durable(host: &Host, signature: &Signature) -> bool {
    let mut records = host.disk.current_files().iterate_vote_records().rev();
    records.any(|record| record.array_windows().any(|bytes| *bytes == signature.0))
}

impl Checker<'_> {
    /// Checks that a node commits under its own precommit only once that is synced, or was sent.
    pub(super) fn check_own_precommit(
        &self,
        ObservedNode { id, host, .. }: ObservedNode,
        certificate: &Certificate<Vote>,
    ) -> Result<(), Violation> {
        let Vote {
            round,
            height,
            view,
            kind,
            ..
        } = certificate.statement;
        let (step, node) = ((height, view, Some(kind)), id.node);
        let was_sent = self.get_round(round).logs[&id.log]
            .signed_blocks
            .0
            .contains_key(&(step, node));
        let mut signatures = certificate.signatures.iter();
        require!(
            Promise::Agreement,
            was_sent
                || host.is_malicious
                || signatures
                    .all(|(signer, signature)| *signer != node || is_durable(host, signature)),
            "node {id} commits height {height} before the sync of its precommit"
        );
        Ok(())
    }

    pub(super) fn observe_consensus_message(
        &mut self,
        observed: ObservedNode,
        round: RoundId,
        message: &ConsensusMessage,
    ) -> Result<(), Violation> {
        let node = observed.id.node;
        match message {
            ConsensusMessage::Vote(signed) if signed.signer == node => {
                let vote = signed.statement;
                let step = (vote.height, vote.view, Some(vote.kind));
                vote.block.map_or(Ok(()), |block| {
                    self.observe_signed_block(observed, round, step, block, &signed.signature)
                })
            }
            ConsensusMessage::Proposal(signed) if signed.signer == node => {
                let (view, block) = (signed.statement.view, &signed.statement.block);
                self.observe_signed_block(
                    observed,
                    round,
                    (block.height, view, None),
                    block.get_id(),
                    &signed.signature,
                )
            }
            _ => Ok(()),
        }
    }

    fn observe_signed_block(
        &mut self,
        ObservedNode { id, host, .. }: ObservedNode,
        round: RoundId,
        step: Step,
        block: Digest,
        signature: &Signature,
    ) -> Result<(), Violation> {
        let ((height, view, kind), node) = (step, id.node);
        let description = format_args!("step {kind:?} of height {height}, view {view}");
        match self
            .get_round_mut(round)
            .get_log_mut(id.log)
            .signed_blocks
            .0
            .entry((step, node))
        {
            Entry::Vacant(entry) => _ = entry.insert(block),
            Entry::Occupied(entry) => {
                require!(
                    Promise::Agreement,
                    *entry.get() == block,
                    "node {id} signs two blocks in {description}"
                );
                return Ok(());
            }
        }
        let files = host.disk.current_files();
        require!(
            Promise::Agreement,
            is_durable(host, signature) || files.has_commit(height),
            "node {id} sends its signature in {description} before its sync"
        );
        if kind == Some(VoteKind::Precommit) {
            // The node's own prevote can leave just after the precommit; `check_locks` requires it.
            let signed_blocks = &self.get_round(round).logs[&id.log].signed_blocks;
            let prevoters = signed_blocks.find_prevoters(height, view, block);
            require!(
                Promise::Agreement,
                prevoters.union(node.into()).len() + self.scenario.malicious.len()
                    >= self.committee.threshold(),
                "node {id} precommits in {description} after the prevotes of only {prevoters:?}"
            );
        }
        Ok(())
    }

    /// A precommit needs a quorum of prevotes, and so does a prevote against the node's lock. This
    /// runs last, because a node's precommit can leave just before the prevote that it counts.
    pub(super) fn check_locks(&self, round: RoundId, log: LogId) -> Result<(), Violation> {
        let signed_blocks = &self.get_round(round).logs[&log].signed_blocks;
        for (&((height, view, kind), node), &block) in &signed_blocks.0 {
            // The malicious nodes may have prevoted for anything.
            let has_quorum = |view| {
                signed_blocks.find_prevoters(height, view, block).len()
                    + self.scenario.malicious.len()
                    >= self.committee.threshold()
            };
            let is_justified = match (kind, signed_blocks.find_lock(node, height, view)) {
                (Some(VoteKind::Precommit), _) => has_quorum(view),
                (Some(VoteKind::Prevote), Some((lock_view, locked_block))) => {
                    locked_block == block
                        || (lock_view..view).any(has_quorum)
                        || self.key_losers.contains(&HostId::new(log, node))
                }
                _ => true,
            };
            require!(
                Promise::Agreement,
                is_justified,
                "no quorum justifies the {kind:?} of node {node} at height {height}, view {view} of {log}"
            );
        }
        Ok(())
    }
}
