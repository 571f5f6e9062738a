//! A shard's state machine: decides which batches count, whether the shard had an outage, and when a
//! set is closed (replication.md, sections 4 and 5).
//!
//! Its state is a function of the log and of the [`Directive`]s in it, so it is the same on every
//! node. It never waits for a bid, so a verification backlog does not delay the close.
//!
//! A node's first `Hold` or seal is its vote on an outage. Any 14 votes include 8 holds or 7 seals,
//! and the count that the log reaches first is final. An outage is confirmed with at most 6 seals in
//! the log, and no further one counts until the release. So seals that were in transit cannot
//! overtake it, even if their signers have lost their data since and voted again.

use std::collections::BTreeMap;
use std::sync::Arc;

use tally_protocol::{
    ItemKind, Manifest, NodeId, Record, RecordBody, Signed, Timestamp, VerifiedRound,
};

use crate::Deadline;
use crate::context::Context;
use crate::log::Position;
use crate::seam::{Decision, Directive, Outage, Stage};

/// The votes on the current deadline.
#[derive(Default)]
struct Ballot {
    seals: BTreeMap<NodeId, Position>,
    holds: BTreeMap<NodeId, Position>,
    outage: Outage,
    is_released: bool,
}

#[derive(Default)]
pub(crate) struct ShardLedger {
    stage: Stage,
    /// The adopted manifest, and the close of bidding including extensions.
    terms: Option<(Arc<Manifest>, Timestamp)>,
    round: Option<Arc<VerifiedRound>>,
    ballot: Ballot,
}

impl ShardLedger {
    pub fn stage(&self) -> Stage {
        self.stage
    }

    pub fn deadline(&self) -> Option<Deadline> {
        self.stage.deadline()
    }

    /// Returns whether no further item of `kind` can count.
    pub fn is_closed(&self, kind: ItemKind) -> bool {
        self.stage.is_closed(kind)
    }

    pub fn is_cancelled(&self) -> bool {
        self.stage.is_cancelled()
    }

    pub fn manifest(&self) -> Option<&Manifest> {
        Some(&self.terms.as_ref()?.0)
    }

    /// The close of bidding, including extensions.
    pub fn close_time(&self) -> Option<Timestamp> {
        Some(self.terms.as_ref()?.1)
    }

    /// The round, once the log has opened it.
    pub fn round(&self) -> Option<&Arc<VerifiedRound>> {
        self.round.as_ref()
    }

    /// What the log has decided for the current close of bidding.
    pub fn outage(&self) -> Outage {
        self.ballot.outage
    }

    /// Whether an outage at the current close no longer delays the seal.
    pub fn is_released(&self) -> bool {
        self.ballot.is_released
    }

    pub fn seal_count(&self) -> usize {
        self.ballot.seals.len()
    }

    pub fn has_seal_of(&self, node: NodeId) -> bool {
        self.ballot.seals.contains_key(&node)
    }

    pub fn has_hold_of(&self, node: NodeId) -> bool {
        self.ballot.holds.contains_key(&node)
    }

    pub fn apply_directive(&mut self, directive: Directive) {
        match directive {
            Directive::Adopt(manifest) => {
                self.terms = Some((manifest.clone(), manifest.close_time))
            }
            Directive::OpenBids(round) => {
                let time = self.close_time().unwrap_or(round.manifest().close_time);
                let kind = ItemKind::Bid;
                (self.round, self.stage) = (Some(round), Stage::Open(Deadline { kind, time }));
            }
            Directive::Extend(time) => {
                (self.terms.iter_mut()).for_each(|(_, close_time)| *close_time = time);
                self.stage.move_deadline(time);
                self.ballot = Ballot::default();
            }
            Directive::Release => self.ballot.is_released = true,
            Directive::OpenClaims(time) => {
                let kind = ItemKind::Claim;
                self.stage = Stage::Open(Deadline { kind, time });
            }
            Directive::Cancel(digest) => self.stage = Stage::Cancelled(digest),
        }
    }

    /// Applies the next `record` of the log, and returns what that decides.
    pub fn apply_record(
        &mut self,
        context: &Context,
        position: Position,
        record: &Signed<Record>,
    ) -> Option<Decision> {
        let deadline = self.deadline()?;
        match &record.statement.body {
            RecordBody::Hold { close_time }
                if (ItemKind::Bid, *close_time) == (deadline.kind, deadline.time) =>
            {
                self.add_hold(context, record.signer, position, deadline.time)
            }
            body if body.get_sealed_deadline(self.manifest()?.format)
                == Some((deadline.kind, deadline.time)) =>
            {
                self.add_seal(context, record.signer, position, deadline.kind)
            }
            _ => None,
        }
    }

    fn add_hold(
        &mut self,
        context: &Context,
        node: NodeId,
        position: Position,
        close_time: Timestamp,
    ) -> Option<Decision> {
        let Ballot { holds, outage, .. } = &mut self.ballot;
        holds.entry(node).or_insert(position);
        if *outage == Outage::Undecided && holds.len() >= context.committee().blocking_minority() {
            *outage = Outage::Confirmed;
        }
        (*outage == Outage::Confirmed).then(|| Decision::Outage {
            close_time,
            votes: holds.values().copied().collect(),
        })
    }

    fn add_seal(
        &mut self,
        context: &Context,
        node: NodeId,
        position: Position,
        kind: ItemKind,
    ) -> Option<Decision> {
        let (ballot, committee) = (&mut self.ballot, context.committee());
        if ballot.outage == Outage::Confirmed && !ballot.is_released {
            return None;
        }
        ballot.seals.entry(node).or_insert(position);
        if ballot.outage == Outage::Undecided && ballot.seals.len() >= committee.weak_quorum() {
            ballot.outage = Outage::RuledOut;
        }
        if ballot.seals.len() < committee.threshold() {
            return None;
        }
        tracing::info!(round = %context.round, ?kind, "the set is closed");
        self.stage = Stage::from_closed_set(kind);
        let seals = std::mem::take(&mut ballot.seals).into_values().collect();
        Some(Decision::Closed { kind, seals })
    }

    #[cfg(test)]
    pub fn set_stage(&mut self, stage: Stage) {
        self.stage = stage;
    }
}
