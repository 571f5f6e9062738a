//! The public state of a round's key generation (keys.md, sections 4 to 7). It is a
//! function of the log alone.
//!
//! 1. Nodes register single-use transport keys, from the start of the round.
//! 2. Once there is a manifest, and every node has a key or a quorum has and the wait has timed out,
//!    the parameters are fixed and nodes deal.
//! 3. Once every recipient has dealt or the wait has timed out, the valid dealings become the
//!    candidate set, if they are a quorum. A valid complaint removes its dealer and voids the
//!    confirmations. Dealings that came late join only if the rest are no quorum.
//! 4. Once every recipient has confirmed the candidate set, or a quorum has and the wait has timed
//!    out, the keys are final.
//!
//! A node's first valid delegation counts if it precedes the final keys. In a round with shards, a node
//! confirms only after that, so every honest node that confirms has delegated keys.
//!
//! A wait has timed out when 7 nodes have said so, so no malicious node can cut it short.
//!
//! The recipients are fixed in step 2, so an attempt stalls if too many of them fail. When 7 nodes say
//! that it has, the next attempt starts at step 1. Keys are endorsed only once they are final in the
//! log, and from then on nothing restarts.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU8;
use std::sync::Arc;

use tally_crypto::PointBytes;
use tally_crypto::threshold::{
    Dealing, DkgParameters, PublicKeySet, is_valid_transport_key, verify_complaint,
};
use tally_protocol::{
    Committee, Delegation, Digest, NodeId, NodeSet, PublicKey, RoundId, RoundKeys, TimeoutPhase,
    get_dkg_parameters,
};

use super::{Position, Terms};
use crate::context::Context;

/// The output of key generation.
pub(crate) struct FinalKeys {
    pub statement: RoundKeys,
    pub key_set: Arc<PublicKeySet>,
}

#[derive(Default)]
pub(crate) struct KeyGeneration {
    /// The number of restarts.
    pub attempt: u32,
    restart_requests: NodeSet,
    /// The records of this attempt that took effect.
    pub(super) records: Vec<Position>,
    /// Each node's latest key, with its sequence number.
    pub transport_keys: BTreeMap<NodeId, (u32, PointBytes)>,
    /// Each node's shard keys and their record. They outlast a restart.
    pub delegations: BTreeMap<NodeId, (Vec<PublicKey>, Position)>,
    timeouts: BTreeMap<TimeoutPhase, NodeSet>,
    pub parameters: Option<Arc<DkgParameters>>,
    /// The nodes whose one dealing has been logged, valid or not.
    pub dealt: NodeSet,
    /// The valid dealings without a valid complaint.
    dealings: BTreeMap<NodeId, Arc<Dealing>>,
    /// Complainer and dealer. Each pair is checked once.
    complaints: BTreeSet<(NodeId, NodeId)>,
    pub candidate: Option<NodeSet>,
    pub confirmations: NodeSet,
    pub keys: Option<FinalKeys>,
    pub faulty_nodes: NodeSet,
}

/// An `add_` method that returns a `bool` says whether the record took effect.
impl KeyGeneration {
    pub(super) fn add_transport_key(
        &mut self,
        node: NodeId,
        sequence: u32,
        key: PointBytes,
    ) -> bool {
        let is_effective = self.parameters.is_none()
            && self
                .transport_keys
                .get(&node)
                .is_none_or(|(latest, _)| sequence > *latest)
            && is_valid_transport_key(&key);
        if is_effective {
            self.transport_keys.insert(node, (sequence, key));
        }
        is_effective
    }

    pub(super) fn add_delegation(
        &mut self,
        context: &Context,
        terms: Option<&Terms>,
        (node, position): (NodeId, Position),
        delegation: &Delegation,
    ) -> bool {
        if self.keys.is_some() || self.delegations.contains_key(&node) {
            return false;
        }
        let shard_count = terms.map_or(NonZeroU8::MIN, |terms| terms.manifest.shard_count);
        let keys = delegation.verify(context.committee(), context.round, node, shard_count);
        keys.is_some_and(|keys| self.delegations.insert(node, (keys, position)).is_none())
    }

    fn list_shard_keys(&self, committee: &Committee, terms: &Terms) -> Vec<Vec<PublicKey>> {
        let shard_count = usize::from(terms.manifest.shard_count.get());
        let get_keys = |node| Some(self.delegations.get(&node)?.0[..shard_count].to_vec());
        (committee.nodes().iter())
            .filter(|_| shard_count > 1)
            .map(|node| get_keys(node).unwrap_or_default())
            .collect()
    }

    pub(super) fn add_restart_request(
        &mut self,
        committee: &Committee,
        node: NodeId,
        attempt: u32,
    ) {
        if self.keys.is_none()
            && attempt == self.attempt
            && self.restart_requests.insert(node)
            && self.restart_requests.len() >= committee.weak_quorum()
        {
            tracing::warn!(attempt, "key generation has stalled; restarting it");
            let delegations = std::mem::take(&mut self.delegations);
            *self = Self {
                records: delegations.values().map(|(_, record)| *record).collect(),
                delegations,
                attempt: attempt + 1,
                faulty_nodes: self.faulty_nodes,
                ..Self::default()
            };
        }
    }

    pub(super) fn add_timeout(&mut self, node: NodeId, phase: TimeoutPhase) -> bool {
        self.keys.is_none() && self.timeouts.entry(phase).or_default().insert(node)
    }

    /// Returns the parameters to check a dealing of `dealer` against, unless it would be ignored.
    pub(super) fn get_dealing_parameters(&self, dealer: NodeId) -> Option<&Arc<DkgParameters>> {
        self.parameters
            .as_ref()
            .filter(|_| self.keys.is_none() && !self.dealt.contains(dealer))
    }

    /// `dealing` is `None` if it is invalid.
    pub(super) fn add_dealing(&mut self, dealer: NodeId, dealing: Option<Arc<Dealing>>) -> bool {
        self.dealt.insert(dealer);
        match dealing {
            Some(dealing) => self.dealings.insert(dealer, dealing).is_none(),
            None => {
                self.faulty_nodes.insert(dealer);
                false
            }
        }
    }

    pub(super) fn add_complaint(&mut self, node: NodeId, dealer: NodeId, proof: &[u8]) -> bool {
        let (Some(parameters), Some(dealing)) = (&self.parameters, self.dealings.get(&dealer))
        else {
            return false;
        };
        if self.keys.is_some() || !self.complaints.insert((node, dealer)) {
            return false;
        }
        let is_valid = verify_complaint(parameters, dealing, node.0, proof);
        self.faulty_nodes
            .insert(if is_valid { dealer } else { node });
        if is_valid {
            self.disqualify_dealer(dealer);
        }
        is_valid
    }

    /// The wait for confirmations does not restart. So a late dealing, which no node has opened,
    /// must not take the dealer's place: it could become final before its victims complain.
    fn disqualify_dealer(&mut self, dealer: NodeId) {
        self.dealings.remove(&dealer);
        if let Some(parameters) = &self.parameters
            && let Some(mut dealers) = self.candidate.filter(|dealers| dealers.contains(dealer))
        {
            dealers.remove(dealer);
            self.candidate = (dealers.len() >= parameters.threshold.into()).then_some(dealers);
            self.confirmations = NodeSet::default();
        }
    }

    pub(super) fn add_confirmation(&mut self, node: NodeId, dealers: NodeSet) -> bool {
        self.keys.is_none()
            && self.candidate == Some(dealers)
            && self.transport_keys.contains_key(&node)
            && self.confirmations.insert(node)
    }

    /// Moves to the latest phase that the records so far allow.
    pub(super) fn update_phase(&mut self, committee: &Committee, round: RoundId, terms: &Terms) {
        let recipients = self.get_recipients();
        let is_complete = |phase, done: NodeSet, expected: NodeSet, count: usize| {
            let timeouts = self.timeouts.get(&phase).map_or(0, |nodes| nodes.len());
            count >= committee.threshold()
                && (expected.difference(done).is_empty() || timeouts >= committee.weak_quorum())
        };
        if self.parameters.is_none()
            && is_complete(
                TimeoutPhase::TransportKeys,
                recipients,
                committee.nodes(),
                recipients.len(),
            )
        {
            let keys = committee
                .nodes()
                .iter()
                .map(|node| self.transport_keys.get(&node).map(|(_, key)| *key));
            self.parameters = Some(Arc::new(get_dkg_parameters(
                committee,
                round,
                terms.digest,
                terms.layout,
                keys.collect(),
            )));
        }
        if self.candidate.is_none()
            && is_complete(
                TimeoutPhase::Dealings,
                self.dealt,
                recipients,
                self.dealings.len(),
            )
        {
            self.candidate = Some(self.dealings.keys().copied().collect());
        }
        if self.keys.is_none()
            && is_complete(
                TimeoutPhase::Confirmations,
                self.confirmations,
                recipients,
                self.confirmations.len(),
            )
            && let (Some(parameters), Some(dealers)) = (&self.parameters, self.candidate)
            && let Ok(key_set) = PublicKeySet::combine(parameters, &self.get_candidate_dealings())
        {
            let statement = RoundKeys {
                round,
                manifest: terms.digest,
                transport_keys: parameters.transport_keys.clone(),
                dealers,
                confirmations: self.confirmations,
                key_set: Digest(key_set.digest()),
                encryption_keys: key_set.encryption_keys(),
                shard_keys: self.list_shard_keys(committee, terms),
            };
            self.keys = Some(FinalKeys {
                statement,
                key_set: Arc::new(key_set),
            });
        }
    }

    pub fn get_recipients(&self) -> NodeSet {
        self.transport_keys.keys().copied().collect()
    }

    pub fn get_candidate_dealings(&self) -> Vec<Arc<Dealing>> {
        let dealers = self.candidate.unwrap_or_default();
        dealers
            .iter()
            .filter_map(|dealer| self.dealings.get(&dealer))
            .cloned()
            .collect()
    }

    /// The phase that is waiting for nodes, and the nodes that have done their part of it.
    pub fn get_waiting_phase(&self) -> Option<(TimeoutPhase, NodeSet)> {
        match (&self.parameters, self.candidate, &self.keys) {
            (None, ..) => Some((TimeoutPhase::TransportKeys, self.get_recipients())),
            (_, None, _) => Some((TimeoutPhase::Dealings, self.dealt)),
            (_, _, None) => Some((TimeoutPhase::Confirmations, self.confirmations)),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests;
