//! A reference execution of a round's control log and bids, up to the close or cancellation.
//!
//! It shares no code with the replica's ledger. It verifies no proof: the carriers say which of
//! their bids are valid, and no other bid is.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tally_crypto::PointBytes;
use tally_crypto::threshold::{Dealing, DkgParameters, is_valid_transport_key};
use tally_history::LogId;
use tally_protocol::{
    Committee, Digest, ItemId, ItemKind, LaneIndex, Manifest, Motion, NodeId, NodeSet, Reason,
    Record, RecordBody, RoundId, Signed, Submission, Timestamp, get_dkg_parameters,
};
use tally_replica::Batch;

use super::ItemFacts;

#[derive(Default)]
pub(crate) struct RoundModel {
    motions: BTreeMap<Digest, Motion>,
    approvals: BTreeMap<Digest, NodeSet>,
    adopted: BTreeSet<Digest>,
    pub(crate) manifest: Option<Arc<Manifest>>,
    /// The close, including extensions.
    pub(crate) close_time: Option<Timestamp>,
    pub(crate) withdrawn_lanes: BTreeSet<LaneIndex>,
    seals: NodeSet,
    /// The nodes that voted for a hold of this close, and those at which it has expired.
    hold_voters: NodeSet,
    expiry_signers: NodeSet,
    pub(super) is_held: bool,
    pub(super) is_released: bool,
    /// Whether a release, and not its expiry, has ended the hold. No extension follows that.
    pub(super) has_adopted_release: bool,
    pub(crate) is_closed: bool,
    pub(crate) is_cancelled: bool,
    /// Whether a late void cancelled it.
    pub(crate) is_voided_late: bool,
    /// The nodes that stated that they hold a key share.
    pub(crate) holders: NodeSet,
    /// The nodes that stated after the close that they hold no key share.
    pub(crate) shareless: NodeSet,
    /// The nodes that stated that they have decrypted the totals.
    decrypters: NodeSet,
    /// Every transport key in the log, with its attempt, node and sequence number.
    transport_keys: Vec<((u32, NodeId), u32, PointBytes)>,
    /// Every dealing in the log.
    pub(crate) dealings: Vec<(NodeId, Vec<u8>)>,
    /// The accepted bids. Each shard's are in the order of its log.
    pub(crate) counted_bids: Vec<(LaneIndex, ItemId)>,
    /// The verdict on each known bid that is ordered before the close.
    pub(crate) verdicts: BTreeMap<ItemId, Option<Reason>>,
    /// The carriers and lanes with an accepted bid.
    pub(crate) filled_slots: BTreeSet<(u32, LaneIndex)>,
}

impl RoundModel {
    pub(crate) fn is_counted(&self, id: &ItemId) -> bool {
        self.verdicts.get(id) == Some(&None)
    }

    /// Executes a batch that `log` has ordered while its set is open.
    pub(super) fn execute_bids(
        &mut self,
        committee: &Committee,
        log: LogId,
        items: &BTreeMap<ItemId, ItemFacts>,
        batch: &Batch,
    ) {
        let is_signed = |submission: &&Submission| {
            submission
                .header()
                .verify(committee, submission.signature())
        };
        for (id, item) in batch
            .submissions()
            .iter()
            .filter(is_signed)
            .flat_map(Submission::items)
        {
            let Some(facts) = items
                .get(&id)
                .filter(|facts| (facts.kind, facts.log) == (ItemKind::Bid, log))
            else {
                continue;
            };
            if facts.defect == Some(Reason::UnknownCarrier) || self.verdicts.contains_key(&id) {
                continue;
            }
            let is_first = facts.defect.is_none()
                && self.filled_slots.insert((facts.carrier_index, item.lane));
            self.verdicts.insert(
                id,
                facts.defect.or((!is_first).then_some(Reason::Duplicate)),
            );
            if is_first {
                self.counted_bids.push((item.lane, id));
            }
        }
    }

    pub(super) fn execute_record(&mut self, committee: &Committee, record: &Signed<Record>) {
        match (self.is_cancelled, self.is_closed) {
            (true, _) => {}
            (false, true) => self.execute_voiding(committee, record),
            (false, false) => self.apply_record(committee, record),
        }
    }

    fn apply_record(&mut self, committee: &Committee, record: &Signed<Record>) {
        let node = record.signer;
        let (attempt, body) = record.statement.body.split_attempt();
        match body {
            RecordBody::TransportKey { sequence, key } if is_valid_transport_key(key) => {
                self.transport_keys.push(((attempt, node), *sequence, *key))
            }
            RecordBody::HoldsShare => _ = self.holders.insert(node),
            RecordBody::Dealing(dealing) => self.dealings.push((node, dealing.clone())),
            RecordBody::Propose(signed) => {
                self.motions.extend(
                    signed
                        .verify(committee)
                        .map(|digest| (digest, signed.proposal.motion.clone())),
                );
            }
            RecordBody::Approve(digest) if self.motions.contains_key(digest) => {
                let approvals = self.approvals.entry(*digest).or_default();
                approvals.insert(node);
                if approvals.len() >= committee.threshold() && self.adopted.insert(*digest) {
                    self.adopt_motion(self.motions[digest].clone());
                }
            }
            RecordBody::DatedSeal {
                kind: ItemKind::Bid,
                deadline,
                time,
            } if time >= deadline
                && Some(*deadline) == self.close_time
                && (!self.is_held || self.is_released) =>
            {
                self.seals.insert(node);
                self.is_closed = self.seals.len() == committee.threshold();
            }
            RecordBody::HoldExpired { close_time } if Some(*close_time) == self.close_time => {
                self.expiry_signers.insert(node);
                self.is_released |= self.expiry_signers.len() >= committee.weak_quorum();
            }
            RecordBody::Hold { close_time } if Some(*close_time) == self.close_time => {
                self.hold_voters.insert(node);
                self.is_held |= self.hold_voters.len() >= committee.blocking_minority()
                    && self.seals.len() < committee.weak_quorum();
            }
            _ => {}
        }
    }

    /// Executes a record after the close, when only voiding has an effect.
    fn execute_voiding(&mut self, committee: &Committee, record: &Signed<Record>) {
        match &record.statement.body {
            RecordBody::NoKeyShare => _ = self.shareless.insert(record.signer),
            RecordBody::Decrypted => _ = self.decrypters.insert(record.signer),
            RecordBody::Propose(_) | RecordBody::HoldsShare => self.apply_record(committee, record),
            RecordBody::Approve(digest) => {
                let may_be_decrypted = self.holders.len() >= committee.threshold();
                match (self.motions.get(digest), may_be_decrypted) {
                    (Some(Motion::Void { .. }), false) | (Some(Motion::LateVoid { .. }), true) => {}
                    _ => return,
                }
                let approvals = self.approvals.entry(*digest).or_default();
                approvals.insert(record.signer);
                self.is_cancelled = approvals.difference(self.decrypters).len()
                    >= committee.threshold()
                    && committee.node_count() - self.shareless.len() < committee.threshold();
                self.is_voided_late = self.is_cancelled && may_be_decrypted;
            }
            _ => {}
        }
    }

    fn adopt_motion(&mut self, motion: Motion) {
        match motion {
            Motion::Open(manifest) if self.manifest.is_none() => {
                self.close_time = Some(manifest.close_time);
                self.manifest = Some(manifest);
            }
            Motion::Extend { close_time }
                if self.close_time.is_some_and(|current| current < close_time)
                    && !self.has_adopted_release =>
            {
                (self.close_time, self.seals) = (Some(close_time), NodeSet::default());
                (self.hold_voters, self.expiry_signers) = Default::default();
                (self.is_held, self.is_released) = (false, false);
            }
            Motion::Release { close_time }
                if Some(close_time) == self.close_time && !self.is_released =>
            {
                (self.is_released, self.has_adopted_release) = (true, true);
            }
            Motion::WithdrawLanes { lanes, .. } => self.withdrawn_lanes.extend(lanes),
            Motion::Cancel { .. } => self.is_cancelled = true,
            Motion::Open(_)
            | Motion::Void { .. }
            | Motion::LateVoid { .. }
            | Motion::Release { .. }
            | Motion::Extend { .. } => {}
        }
    }

    /// Returns the parameters for which `dealing` is valid, trying each prefix of the log's keys.
    pub(crate) fn find_dkg_parameters(
        &self,
        committee: &Committee,
        round: RoundId,
        dealer: NodeId,
        dealing: &[u8],
    ) -> Option<DkgParameters> {
        let manifest = self.manifest.as_ref()?;
        let (digest, layout) = (manifest.get_digest(), manifest.get_layout().ok()?);
        (1..=self.transport_keys.len()).rev().find_map(|key_count| {
            let ((attempt, _), ..) = self.transport_keys[key_count - 1];
            let get_key = |node| {
                let keys = self.transport_keys[..key_count]
                    .iter()
                    .filter(|(owner, ..)| *owner == (attempt, node));
                keys.rev()
                    .max_by_key(|(_, sequence, _)| *sequence)
                    .map(|(.., key)| *key)
            };
            let keys = committee.nodes().iter().map(get_key).collect();
            let parameters = get_dkg_parameters(committee, round, digest, layout, keys);
            Dealing::verify(&parameters, dealer.0, dealing)
                .is_ok()
                .then_some(parameters)
        })
    }

    /// Returns the first valid dealing of each of `dealers`.
    pub(crate) fn get_dealings(
        &self,
        parameters: &DkgParameters,
        dealers: NodeSet,
    ) -> Vec<Arc<Dealing>> {
        let find_dealing = |dealer: NodeId| {
            let mut dealings = self.dealings.iter().filter(|(node, _)| *node == dealer);
            dealings.find_map(|(_, bytes)| Dealing::verify(parameters, dealer.0, bytes).ok())
        };
        dealers
            .iter()
            .filter_map(find_dealing)
            .map(Arc::new)
            .collect()
    }
}
