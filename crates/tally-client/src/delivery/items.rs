//! Turns the nodes' untrusted answers about one submission into verdicts.

use std::sync::Arc;
use std::time::Duration;

use tally_protocol::api::StorageState;
use tally_protocol::{
    Answer, Answers, Committee, ItemId, ItemKind, LaneIndex, NodeId, NodeSet, Reason, Refusal,
    RefusalScope, Signed, Submission,
};

use super::context::SharedState;
use super::own_check::check_screened_bids;
use crate::verdict::is_matching;
use crate::{Evidence, EvidenceError, Subject, Verdict};

/// An item's reason, the node that sent it, and its evidence.
type NodeRefusal = (Reason, NodeId, Arc<Signed<Refusal>>);

/// What is known about one item of a submission.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ItemReport {
    /// The item.
    pub id: ItemId,
    /// Its lane.
    pub lane: LaneIndex,
    /// Its state, with verified evidence.
    pub verdict: Verdict,
    /// The time from the start of the delivery to the verdict, unless that is unknown.
    pub latency: Option<Duration>,
}

/// What one node has refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Refused {
    Nothing,
    /// Items that any node can refuse by their ids.
    Items,
    /// What only a node that gets the bytes can refuse.
    Submission,
}

/// Returns whether `node`, by giving `reason`, says that it received the item in time. Only the
/// `entry_nodes` have had the bytes to screen.
fn implies_admission(reason: Reason, node: NodeId, entry_nodes: NodeSet) -> bool {
    reason == Reason::NotRecordedBeforeClose
        || reason.is_screening_result() && entry_nodes.contains(node)
}

#[derive(Debug)]
pub(super) struct ItemTracker {
    /// The nodes that acknowledged an upload before the deadline, and did not answer it.
    pub timely_receivers: NodeSet,
    items: Vec<ItemReport>,
    /// The indices of the verdicts that the caller has not taken.
    unreported: Vec<usize>,
    /// For each item, the latest refusal of each node.
    refusals: Vec<Vec<NodeRefusal>>,
    /// Whether a node that got an upload has said that it holds the submission, and so that it was on time.
    is_admitted: bool,
}

impl ItemTracker {
    pub fn new(submission: &Submission) -> Self {
        let create_report = |(id, item): (_, &tally_protocol::Item)| ItemReport {
            id,
            lane: item.lane,
            verdict: Verdict::Unknown,
            latency: None,
        };
        let items: Vec<_> = submission.items().map(create_report).collect();
        Self {
            unreported: Vec::new(),
            timely_receivers: NodeSet::default(),
            is_admitted: false,
            refusals: vec![Vec::new(); items.len()],
            items,
        }
    }

    pub fn items(&self) -> &[ItemReport] {
        &self.items
    }

    pub fn into_items(self) -> Vec<ItemReport> {
        self.items
    }

    pub fn count_unknown(&self) -> usize {
        (self.items.iter().filter(|item| item.latency.is_none())).count()
    }

    pub fn is_complete(&self) -> bool {
        self.count_unknown() == 0
    }

    /// Returns the ids without a verdict, or else those that are `late`.
    pub fn get_open_ids(&self) -> Vec<ItemId> {
        let reason = self.is_complete().then_some(Reason::Late);
        let is_open = |item: &&ItemReport| {
            item.latency.is_none() || reason.is_some() && item.verdict.reason() == reason
        };
        Vec::from_iter(self.items.iter().filter(is_open).map(|item| item.id))
    }

    /// Returns the new verdicts with their indices. An entry node can correct `late` until the delivery `is_finished`.
    pub fn take_verdicts(
        &mut self,
        is_finished: bool,
    ) -> impl Iterator<Item = (usize, &ItemReport)> {
        let items = &self.items;
        let is_final = move |index: &mut usize| {
            is_finished || items[*index].verdict.reason() != Some(Reason::Late)
        };
        (self.unreported.extract_if(.., is_final)).map(move |index| (index, &items[index]))
    }

    /// Returns the nodes that have signed a refusal of every item without a verdict.
    pub fn get_refusing_nodes(&self) -> NodeSet {
        self.find_common_signers(|item| item.latency.is_none())
            .unwrap_or_default()
    }

    /// Returns those of `nodes` that have not signed a refusal of some item that is `late`.
    pub fn find_unheard_nodes(&self, nodes: NodeSet) -> NodeSet {
        self.find_common_signers(|item| item.verdict.reason() == Some(Reason::Late))
            .map_or(NodeSet::default(), |signers| nodes.difference(signers))
    }

    /// Returns the nodes that have refused every item that satisfies `predicate`, if any does.
    fn find_common_signers(&self, predicate: impl Fn(&ItemReport) -> bool) -> Option<NodeSet> {
        let items = self.items.iter().zip(&self.refusals);
        items
            .filter(|(item, _)| predicate(item))
            .map(|(_, refusals)| refusals.iter().map(|(_, node, _)| *node).collect())
            .reduce(NodeSet::intersection)
    }

    fn set_verdict(&mut self, id: ItemId, verdict: &Verdict, latency: Duration) {
        for (index, item) in self.items.iter_mut().enumerate() {
            if item.id == id && item.latency.is_none() {
                (item.verdict, item.latency) = (verdict.clone(), Some(latency));
                self.unreported.push(index);
            }
        }
    }

    /// Records the evidence in the `answers` of `node`, up to the first piece that is invalid.
    pub fn add_answers(
        &mut self,
        state: &SharedState,
        submission: &Submission,
        (node, entry_nodes): (NodeId, NodeSet),
        answers: Answers,
        latency: Duration,
    ) -> Result<Refused, EvidenceError> {
        let round = submission.header().round;
        let committee = state.get_signing_committee(round);
        let get_subject = |id| Subject::new(submission, id);
        self.is_admitted |= entry_nodes.contains(node)
            && (answers.storage).is_some_and(|storage| storage.state != StorageState::Missing);
        for item in self.items.iter_mut().filter(|_| self.is_admitted) {
            if let Verdict::Refused {
                reason: reason @ Reason::Late,
                ..
            } = &mut item.verdict
            {
                *reason = Reason::NotRecordedBeforeClose;
            }
        }
        let mut firsts = Vec::new();
        for (id, answer) in answers.items {
            let is_pending = |item: &ItemReport| item.id == id && item.latency.is_none();
            let (receipt, first) = match answer {
                Answer::Decided { receipt, first } => (receipt, first),
                Answer::Duplicate { first } => {
                    firsts.push((id, first));
                    continue;
                }
                Answer::Refused(_) | Answer::Unknown => continue,
            };
            if !self.items.iter().any(is_pending) {
                continue;
            }
            let verdict = Verdict::from_receipt(receipt, first);
            verdict.verify(committee, &get_subject(id))?;
            self.set_verdict(id, &verdict, latency);
        }

        let Some(refusal) = answers.refusal.map(Arc::new) else {
            return Ok(Refused::Nothing);
        };
        // A node of a successor signs with its number in the round's own committee.
        let own_committee = state.committee.get_round_committee(round);
        let member = state.committee.get_member(node);
        if member.and_then(|member| own_committee.find_node(&member.public_key))
            != Some(refusal.signer)
        {
            return Err(EvidenceError::Mismatch("node"));
        }
        refusal.verify(committee)?;
        if submission.header().kind == ItemKind::Bid {
            for (id, verdict) in check_screened_bids(state, submission, &refusal, &firsts)? {
                self.set_verdict(id, &verdict, latency);
            }
        }
        self.add_refusal(committee, submission, node, entry_nodes, &refusal, latency)
    }

    /// Records the verified `refusal` of `node`, and the verdicts that it completes.
    fn add_refusal(
        &mut self,
        committee: &Committee,
        submission: &Submission,
        node: NodeId,
        entry_nodes: NodeSet,
        refusal: &Arc<Signed<Refusal>>,
        latency: Duration,
    ) -> Result<Refused, EvidenceError> {
        let (mut is_relevant, mut needs_bytes) = (false, false);
        for (index, item) in self.items.iter_mut().enumerate() {
            let refusals = &mut self.refusals[index];
            let Some(reason) = Subject::new(submission, item.id).find_reason(&refusal.statement)
            else {
                continue;
            };
            is_relevant = true;
            if implies_admission(reason, node, entry_nodes)
                && let Verdict::Refused {
                    reason: reported @ Reason::Late,
                    evidence: Evidence::Refusals(evidence),
                } = &mut item.verdict
            {
                *reported = Reason::NotRecordedBeforeClose;
                evidence.extend((*reported == reason).then(|| Arc::clone(refusal)));
            }
            refusals.retain(|(_, earlier, _)| *earlier != node);
            refusals.push((reason, node, Arc::clone(refusal)));
            if item.latency.is_some() {
                continue;
            }
            needs_bytes |= reason.is_screening_result();
            let matching = || {
                refusals
                    .iter()
                    .filter(|(other, ..)| is_matching(reason, *other))
            };
            if matching().count() >= committee.weak_quorum() {
                let is_unrecorded = is_matching(reason, Reason::Late)
                    && (self.is_admitted
                        || !self.timely_receivers.is_empty()
                        || refusals
                            .iter()
                            .any(|(other, node, _)| implies_admission(*other, *node, entry_nodes)));
                item.verdict = Verdict::Refused {
                    reason: if is_unrecorded {
                        Reason::NotRecordedBeforeClose
                    } else {
                        reason
                    },
                    evidence: Evidence::Refusals(
                        matching().map(|(.., signed)| Arc::clone(signed)).collect(),
                    ),
                };
                item.latency = Some(latency);
                self.unreported.push(index);
            }
        }
        match refusal.statement.scope {
            _ if !is_relevant => Err(EvidenceError::Mismatch("submission")),
            // A node that has screened out only some items still holds the others.
            _ if !self.get_refusing_nodes().contains(node) => Ok(Refused::Nothing),
            RefusalScope::Items(..) if !needs_bytes => Ok(Refused::Items),
            _ => Ok(Refused::Submission),
        }
    }
}
