//! The records before the bids: proposals, key generation and the close (section 3).

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::io::Read;
use std::num::NonZeroU8;
use std::sync::Arc;

use tally_crypto::PointBytes;
use tally_crypto::threshold::{Dealing, DkgParameters, PublicKeySet, verify_complaint};
use tally_protocol::{
    Cancellation, Committee, Conclusion, Delegation, Digest, ItemKind, LaneIndex, Manifest, Motion,
    NodeId, NodeSet, PublicKey, Record, RecordBody, RoundEvents, RoundId, Signed, SignedProposal,
    Statement, Timestamp, VerifiedRound, get_dkg_parameters, is_valid_withdrawal,
};

use crate::close::{CloseRecords, OutageHold};
use crate::reader::EntryReader;
use crate::voiding::EndRecords;
use crate::{AuditError, Finding};

/// What the records establish.
pub(crate) struct Transcript {
    pub(crate) round_id: RoundId,
    pub(crate) close_time: Option<Timestamp>,
    pub(crate) extension_count: usize,
    pub(crate) withdrawn_lanes: BTreeSet<LaneIndex>,
    pub(crate) seal_time: Option<Timestamp>,
    pub(crate) holds: Vec<OutageHold>,
    pub(crate) adopted_proposals: BTreeSet<Digest>,
    /// The digest of the proposals and holds, if the round's version certifies it.
    pub(crate) events: Option<Digest>,
    pub(crate) disqualified_dealers: NodeSet,
    /// The adopted cancellation, and what the checkpoint has to say about it.
    pub(crate) cancellation: Option<(Cancellation, Conclusion)>,
    /// The keys recomputed from the dealings, if the archive has certified ones.
    pub(crate) keys: Option<PublicKeySet>,
}

/// Checks that a node of `committee` signed `record` for round `round_id`.
pub(crate) fn authenticate_record(
    committee: &Committee,
    round_id: RoundId,
    record: &Signed<Record>,
) -> Result<(), String> {
    if record.verify(committee).is_err() {
        return Err("has an invalid signature for this committee".to_owned());
    }
    match record.statement.round {
        actual if actual == round_id => Ok(()),
        actual => Err(format!("is for round {actual}; expected round {round_id}")),
    }
}

/// Takes and checks every record up to the first bid.
pub(crate) fn check_records(
    committee: &Committee,
    round: Option<&VerifiedRound>,
    reader: &mut EntryReader<impl Read>,
) -> Result<Transcript, AuditError> {
    let mut next_record = reader.take_setup_record()?;
    let Some(first_record) = &next_record else {
        return Err(reader.report_unexpected("a record"));
    };
    let round_id = round.map_or(first_record.statement.round, VerifiedRound::id);
    let mut state = RecordState::new(committee.get_round_committee(round_id), round_id);
    while let Some(record) = next_record {
        state.apply_record(&record).map_err(|cause| {
            let cause = format!("its {} {cause}", describe_body(&record.statement.body));
            Finding::Node {
                node: record.signer,
                cause,
            }
        })?;
        next_record = reader.take_setup_record()?;
    }
    Ok(state.into_transcript(round)?)
}

fn describe_body(body: &RecordBody) -> &'static str {
    match body.split_attempt().1 {
        RecordBody::TransportKey { .. } => "transport key",
        RecordBody::Delegate(_) => "delegation",
        RecordBody::Propose(_) => "relayed proposal",
        RecordBody::Approve(_) => "approval",
        RecordBody::Timeout(_) => "timeout",
        RecordBody::Dealing(_) => "dealing",
        RecordBody::Complaint { .. } => "complaint",
        RecordBody::Confirm(_) => "confirmation",
        RecordBody::Seal { .. } | RecordBody::DatedSeal { .. } => "seal",
        RecordBody::Hold { .. } => "report of a hold",
        _ => "record",
    }
}

fn report_round(cause: String) -> Finding {
    Finding::Round { cause }
}

/// The effect of the records so far. Errors complete a sentence whose subject is the record.
struct RecordState<'a> {
    committee: &'a Committee,
    round_id: RoundId,
    seen_records: HashSet<(NodeId, Digest)>,
    /// The proposals in log order, each with a description.
    proposals: Vec<(Digest, &'static str)>,
    approvals: BTreeMap<Digest, NodeSet>,
    manifest: Option<Arc<Manifest>>,
    withdrawn_lanes: BTreeSet<LaneIndex>,
    end: EndRecords,
    /// The one attempt of key generation that the archive holds.
    attempt: Option<u32>,
    transport_keys: BTreeMap<NodeId, (u32, PointBytes)>,
    shard_keys: BTreeMap<NodeId, Vec<PublicKey>>,
    /// Fixed by the first dealing.
    parameters: Option<DkgParameters>,
    dealings: BTreeMap<NodeId, Arc<Dealing>>,
    disqualified_dealers: NodeSet,
    /// The nodes that confirmed each set of dealers.
    confirmations: HashMap<NodeSet, NodeSet>,
    close: CloseRecords,
}

impl<'a> RecordState<'a> {
    fn new(committee: &'a Committee, round_id: RoundId) -> Self {
        Self {
            committee,
            round_id,
            seen_records: HashSet::new(),
            proposals: Vec::new(),
            approvals: BTreeMap::new(),
            manifest: None,
            withdrawn_lanes: BTreeSet::new(),
            end: EndRecords::default(),
            attempt: None,
            transport_keys: BTreeMap::new(),
            shard_keys: BTreeMap::new(),
            parameters: None,
            dealings: BTreeMap::new(),
            disqualified_dealers: NodeSet::default(),
            confirmations: HashMap::new(),
            close: CloseRecords::default(),
        }
    }

    fn apply_record(&mut self, record: &Signed<Record>) -> Result<(), String> {
        authenticate_record(self.committee, self.round_id, record)?;
        let node = record.signer;
        if !self
            .seen_records
            .insert((node, record.statement.get_digest(self.committee)))
        {
            return Err("appears twice".to_owned());
        }
        let (attempt, body) = record.statement.body.split_attempt();
        if body.is_dkg_step()
            && let expected = *self.attempt.get_or_insert(attempt)
            && attempt != expected
        {
            return Err(format!(
                "is for attempt {attempt} of key generation; expected attempt {expected}"
            ));
        }
        let signers = match body {
            RecordBody::NoKeyShare => &mut self.end.shareless,
            RecordBody::HoldsShare => &mut self.end.holders,
            RecordBody::TransportKey { sequence, key } => {
                return self.apply_transport_key(node, *sequence, key);
            }
            RecordBody::Delegate(delegation) => return self.apply_delegation(node, delegation),
            RecordBody::Propose(proposal) => return self.apply_proposal(proposal),
            RecordBody::Dealing(bytes) => return self.apply_dealing(node, bytes),
            RecordBody::Complaint { dealer, proof } => {
                return self.apply_complaint(node, *dealer, proof);
            }
            RecordBody::Timeout(_) => return Ok(()),
            RecordBody::Approve(digest) => self.approvals.entry(*digest).or_default(),
            RecordBody::Confirm(dealers) => self.confirmations.entry(*dealers).or_default(),
            RecordBody::Hold { close_time } => self.close.holds.entry(*close_time).or_default(),
            seal @ (RecordBody::Seal { kind, .. } | RecordBody::DatedSeal { kind, .. })
                if *kind == ItemKind::Bid =>
            {
                self.close.seals.push((node, seal.clone()));
                return Ok(());
            }
            _ => return Err("is of a type that an archive omits".to_owned()),
        };
        signers.insert(node);
        Ok(())
    }

    fn apply_transport_key(
        &mut self,
        node: NodeId,
        sequence: u32,
        key: &PointBytes,
    ) -> Result<(), String> {
        if self.parameters.is_some() {
            return Err("follows a dealing".to_owned());
        }
        match self.transport_keys.insert(node, (sequence, *key)) {
            Some((previous, _)) if previous > sequence => Err(format!(
                "has sequence {sequence}, but follows one with sequence {previous}"
            )),
            _ => Ok(()),
        }
    }

    fn apply_delegation(&mut self, node: NodeId, delegation: &Delegation) -> Result<(), String> {
        let manifest = self.manifest.as_ref();
        let shard_count = manifest.map_or(NonZeroU8::MIN, |manifest| manifest.shard_count);
        let keys = (delegation.verify(self.committee, self.round_id, node, shard_count))
            .ok_or_else(|| match manifest {
                Some(_) => format!("does not verify for a shard_count of {shard_count}"),
                None => "precedes the manifest, and does not verify for every shard".to_owned(),
            })?;
        match self.shard_keys.insert(node, keys) {
            Some(_) => Err("is its second one".to_owned()),
            None => Ok(()),
        }
    }

    fn apply_proposal(&mut self, signed: &SignedProposal) -> Result<(), String> {
        let digest = signed
            .verify(self.committee)
            .ok_or("is not signed by the exchange")?;
        if signed.proposal.round != self.round_id {
            return Err(format!("is for round {}", signed.proposal.round));
        }
        if self.proposals.iter().any(|(other, _)| *other == digest) {
            return Err("appears twice".to_owned());
        }
        let description = match &signed.proposal.motion {
            Motion::Open(manifest) if self.manifest.is_none() => {
                manifest
                    .validate()
                    .map_err(|error| format!("has an {error}"))?;
                self.manifest = Some(manifest.clone());
                "manifest"
            }
            Motion::Extend { close_time } => {
                self.close.extensions.push(*close_time);
                "extension"
            }
            Motion::WithdrawLanes { lanes, .. } => {
                let manifest = self.manifest.as_ref().ok_or("precedes the manifest")?;
                if !is_valid_withdrawal(manifest, lanes) {
                    return Err(
                        "does not withdraw lanes of the manifest in ascending order".to_owned()
                    );
                }
                self.withdrawn_lanes.extend(lanes);
                "withdrawal"
            }
            Motion::Release { close_time } => {
                self.close.releases.push(*close_time);
                "release"
            }
            motion
                if self.end.cancellation.is_none()
                    && let Some(cancellation) = Cancellation::from_motion(motion) =>
            {
                self.end.cancellation = Some((digest, cancellation));
                "cancellation"
            }
            _ => return Err("is a second manifest or cancellation".to_owned()),
        };
        self.proposals.push((digest, description));
        Ok(())
    }

    fn list_transport_keys(&self) -> Vec<Option<PointBytes>> {
        let get_key = |node| self.transport_keys.get(&node).map(|(_, key)| *key);
        self.committee.nodes().iter().map(get_key).collect()
    }

    fn apply_dealing(&mut self, dealer: NodeId, bytes: &[u8]) -> Result<(), String> {
        let parameters = match self.parameters.take() {
            Some(parameters) => parameters,
            None => {
                let manifest = self.manifest.as_ref().ok_or("precedes the manifest")?;
                let layout = manifest.get_layout().map_err(|error| error.to_string())?;
                let (digest, keys) = (manifest.get_digest(), self.list_transport_keys());
                get_dkg_parameters(self.committee, self.round_id, digest, layout, keys)
            }
        };
        let dealing = Dealing::verify(self.parameters.insert(parameters), dealer.0, bytes)
            .map_err(|error| {
                format!("does not verify with the archive's transport keys: {error}")
            })?;
        match self.dealings.insert(dealer, Arc::new(dealing)) {
            Some(_) => Err("is its second one".to_owned()),
            None => Ok(()),
        }
    }

    fn apply_complaint(
        &mut self,
        node: NodeId,
        dealer: NodeId,
        proof: &[u8],
    ) -> Result<(), String> {
        let (Some(parameters), Some(dealing)) = (&self.parameters, self.dealings.get(&dealer))
        else {
            return Err(format!(
                "accuses node {dealer}, which has no earlier dealing"
            ));
        };
        if !verify_complaint(parameters, dealing, node.0, proof) {
            return Err(format!("against node {dealer} does not verify"));
        }
        self.disqualified_dealers.insert(dealer);
        Ok(())
    }

    fn into_transcript(self, round: Option<&VerifiedRound>) -> Result<Transcript, Finding> {
        let first_round = self.committee.file().first_round;
        if self.round_id < first_round {
            let cause = format!(
                "its number {} precedes first_round {first_round}",
                self.round_id
            );
            return Err(report_round(cause));
        }
        self.check_approvals()?;
        (self.end.check_voiding(self.committee, round.is_some())).map_err(report_round)?;
        let keys = round.map(|round| self.check_keys(round));
        let holds = self
            .close
            .list_holds(self.committee, self.end.is_cancelled());
        let events = RoundEvents {
            proposals: self.proposals.iter().map(|(digest, _)| *digest).collect(),
            held_closes: holds.iter().map(|hold| hold.close_time).collect(),
        };
        let adopted_proposals = events.proposals.clone();
        let events =
            (self.manifest.as_ref()).and_then(|manifest| events.get_digest(manifest.format));
        Ok(Transcript {
            keys: keys.transpose()?,
            close_time: self.check_close()?,
            round_id: self.round_id,
            extension_count: self.close.extensions.len(),
            seal_time: self
                .manifest
                .as_ref()
                .and_then(|manifest| self.close.get_seal_time(self.committee, manifest)),
            holds,
            adopted_proposals,
            events,
            withdrawn_lanes: self.withdrawn_lanes,
            disqualified_dealers: self.disqualified_dealers,
            cancellation: self.end.into_cancellation(events),
        })
    }

    fn check_approvals(&self) -> Result<(), Finding> {
        let mut approvals = self.approvals.clone();
        for (digest, description) in &self.proposals {
            let nodes = approvals.remove(digest).unwrap_or_default();
            self.require_quorum(nodes, &format!("the {description} is approved"))?;
        }
        match approvals.pop_first() {
            Some((digest, nodes)) => Err(report_round(format!(
                "nodes {nodes:?} approve proposal {digest}, which is not in the archive"
            ))),
            None => Ok(()),
        }
    }

    fn require_quorum(&self, nodes: NodeSet, action: &str) -> Result<(), Finding> {
        let threshold = self.committee.threshold();
        if nodes.len() < threshold {
            let cause = format!("{action} only by nodes {nodes:?}; the threshold is {threshold}");
            return Err(report_round(cause));
        }
        Ok(())
    }

    /// Recomputes the keys from the dealings, and compares them with the certified ones.
    fn check_keys(&self, round: &VerifiedRound) -> Result<PublicKeySet, Finding> {
        let certified = &round.certified().keys.statement;
        let report_node = |node, cause: &str| Finding::Node {
            node,
            cause: cause.to_owned(),
        };
        if self.manifest.as_deref() != Some(round.manifest()) {
            return Err(report_round(
                "the certified manifest is not the approved one".to_owned(),
            ));
        }
        if certified.transport_keys != self.list_transport_keys() {
            let cause = "the certified transport keys are not those that the nodes published";
            return Err(report_round(cause.to_owned()));
        }
        for (node, keys) in self.committee.nodes().iter().zip(&certified.shard_keys) {
            let delegated = self.shard_keys.get(&node).into_iter().flatten();
            if !keys
                .iter()
                .eq(delegated.take(round.shard_count().get().into()))
            {
                let cause = "its certified shard keys are not those that it delegated";
                return Err(report_node(node, cause));
            }
        }
        if let Some(node) = certified
            .dealers
            .intersection(self.disqualified_dealers)
            .iter()
            .next()
        {
            return Err(report_node(
                node,
                "its dealing is used despite a valid complaint",
            ));
        }
        let get_dealing = |node| {
            let dealing = self.dealings.get(&node).cloned();
            dealing.ok_or_else(|| report_node(node, "its dealing is used, but not in the archive"))
        };
        let dealings = certified
            .dealers
            .iter()
            .map(get_dealing)
            .collect::<Result<Vec<_>, _>>()?;
        let parameters = self.parameters.as_ref();
        let parameters = parameters.ok_or_else(|| report_round("it has no dealing".to_owned()))?;
        let keys = PublicKeySet::combine(parameters, &dealings)
            .map_err(|error| report_round(error.to_string()))?;
        if keys.digest() != certified.key_set.0
            || keys.encryption_keys() != certified.encryption_keys
        {
            return Err(report_round(
                "the certified keys are not the sum of the dealings".to_owned(),
            ));
        }

        self.require_quorum(certified.confirmations, "the key shares are confirmed")?;
        let confirmed = self
            .confirmations
            .get(&certified.dealers)
            .copied()
            .unwrap_or_default();
        match certified.confirmations.difference(confirmed).iter().next() {
            Some(node) => Err(report_node(
                node,
                "its confirmation is counted, but not in the archive",
            )),
            None => Ok(keys),
        }
    }

    /// Returns the close, after checking that it is sealed unless the round is cancelled.
    fn check_close(&self) -> Result<Option<Timestamp>, Finding> {
        let Some(manifest) = &self.manifest else {
            return Ok(None);
        };
        let close_time = self.close.get_close_time(manifest);
        let sealers = self.close.get_seals(manifest).into_keys().collect();
        let sealed =
            self.require_quorum(sealers, &format!("the close at {close_time} ms is sealed"));
        match (self.end.is_cancelled(), sealed) {
            (false, Err(finding)) => Err(finding),
            (true, Ok(())) => Err(report_round("it is both closed and cancelled".to_owned())),
            _ => Ok(Some(close_time)),
        }
    }
}
