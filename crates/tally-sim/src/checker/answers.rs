//! Checks every answer that a replica gives to a client.

use std::time::Duration;

use tally_history::{LogId, ProcessState};
use tally_protocol::api::{ApiError, ErrorCode};
use tally_protocol::{
    Answer, Answers, ItemId, ItemKind, NodeId, Reason, Receipt, RefusalScope, RoundId, Timestamp,
};
use tally_replica::{Request, RequestId};

use super::{Checker, ObservedNode, require};
use crate::fixture::{get_round_index, to_milliseconds};
use crate::host::TIMER_RESOLUTION;
use crate::topology::HostId;
use crate::{Promise, Violation};

/// How long a node may take to learn of an extension from a peer.
const EXTENSION_TIMEOUT: Duration = Duration::from_secs(4);

/// A request that a node has received and not answered.
pub(super) struct OpenRequest {
    client_index: usize,
    node: HostId,
    request: Request,
    max_wait: Duration,
    /// When the replica got the request.
    handled_at: Option<Duration>,
}

/// The arrival of a submission at a running node.
pub(super) struct Arrival {
    pub(super) node: NodeId,
    pub(super) time: Duration,
    /// The latest close that the node had to know of.
    pub(super) close_time: Option<Timestamp>,
    /// Whether it came before its deadline on the node's clock, and the node did not decline it.
    pub(super) is_admitted: bool,
    /// Whether the node may decline it: its disk lacks the round, or a tight quota is used up.
    pub(super) is_excused: bool,
}

impl Checker<'_> {
    pub(crate) fn add_request(
        &mut self,
        id: RequestId,
        client_index: usize,
        node: HostId,
        request: Request,
        max_wait: Duration,
    ) {
        self.requests.insert(
            id,
            OpenRequest {
                client_index,
                node,
                request,
                max_wait,
                handled_at: None,
            },
        );
    }

    /// Notes an upload to the malicious `node`, which can use it even while its replica is paused.
    pub(crate) fn observe_malicious_upload(
        &mut self,
        id: RequestId,
        client_index: usize,
        node: HostId,
        request: &Request,
        time: Duration,
    ) {
        if let Request::Submit(submission) = request {
            let arrival = Arrival {
                node: node.node,
                time,
                close_time: None,
                is_admitted: false,
                is_excused: true,
            };
            let record = self.get_round_mut(submission.header().round);
            record.arrivals.insert((client_index, id), arrival);
        }
    }

    /// Notes that a replica is about to handle a request.
    pub(crate) fn observe_request(
        &mut self,
        ObservedNode {
            id: node,
            host,
            now,
        }: ObservedNode,
        id: RequestId,
    ) {
        let (Some(open), Some(replica)) = (self.requests.get_mut(&id), &host.replica) else {
            return;
        };
        open.handled_at = Some(now);
        if let Request::Submit(submission) = &open.request {
            let (round, status) = (submission.header().round, replica.get_status());
            let deadline = match submission.header().kind {
                ItemKind::Bid => status.close_time,
                ItemKind::Claim => status.claim_deadline,
            };
            let is_admitted = round == status.round && Some(host.read_clocks(now).wall) < deadline;
            let key = (open.client_index, id);
            let arrival = Arrival {
                node: node.node,
                time: now,
                close_time: self.find_expected_close(round, node, now),
                is_admitted,
                is_excused: false,
            };
            self.get_round_mut(round).arrivals.insert(key, arrival);
        }
    }

    /// Returns the latest close that `node` knows, or that a peer has known while the two were connected
    /// for the last [`EXTENSION_TIMEOUT`]. A shard's replica learns that from its peers only through their log.
    fn find_expected_close(
        &self,
        round: RoundId,
        HostId { log, node }: HostId,
        now: Duration,
    ) -> Option<Timestamp> {
        let known_times = &self.get_round(round).logs[&log].known_close_times;
        let (own_time, _) = *known_times.get(&node)?;
        let start = now.saturating_sub(EXTENSION_TIMEOUT);
        let interval = to_milliseconds(start)..=to_milliseconds(now);
        let peers =
            self.timelines[&log].find_connected_nodes(node, self.scenario.nodes(), &interval);
        let entries = peers.iter().filter_map(|peer| known_times.get(&peer));
        let shard = &self.get_round(round).logs[&log].shard;
        let is_logged = |time: &Timestamp| {
            log == LogId::Control
                || shard
                    .find_opening_time(*time)
                    .is_some_and(|time| time <= start)
        };
        let times = entries
            .filter_map(|(time, learned_at)| (*learned_at <= start).then_some(*time))
            .filter(is_logged);
        Some(times.fold(own_time, Timestamp::max))
    }

    pub(crate) fn take_unanswered(&mut self, node: HostId) -> Vec<RequestId> {
        self.requests
            .extract_if(.., |_, open| open.node == node)
            .map(|(id, _)| id)
            .collect()
    }

    /// Checks that only a pause keeps a request unanswered beyond its `max_wait`.
    pub(crate) fn check_answered(&self, id: RequestId, now: Duration) -> Result<(), Violation> {
        if let Some(OpenRequest {
            node,
            max_wait,
            handled_at: Some(time),
            ..
        }) = self.requests.get(&id)
        {
            let mut states = self.timelines[&node.log]
                .get_states(node.node, &(to_milliseconds(*time)..=to_milliseconds(now)));
            let was_paused = states.any(|state| state.process == ProcessState::Paused);
            require!(
                Promise::HostContract,
                was_paused || now <= *time + *max_wait + TIMER_RESOLUTION,
                "node {node} does not answer {id:?} of {time:?} within {max_wait:?}"
            );
        }
        Ok(())
    }

    pub(crate) fn observe_response(
        &mut self,
        ObservedNode { id: node, host, .. }: ObservedNode,
        id: RequestId,
        response: &Result<Answers, ApiError>,
    ) -> Result<(), Violation> {
        let Some(open) = self.requests.remove(&id) else {
            return Err(Violation {
                promise: Promise::HostContract,
                message: format!("node {node} answers {id:?} twice"),
            });
        };
        let (round, _, item_ids) = open.request.get_subject();
        let answers = match response {
            Ok(answers) => answers,
            Err(error) => {
                let record = &mut self.rounds[get_round_index(round)];
                let plan = host
                    .disk
                    .get_files(round)
                    .and_then(|files| files.read_archive_plan());
                let has_round = plan.is_some_and(|plan| plan.round.is_some());
                if let Some(arrival) = record.arrivals.get_mut(&(open.client_index, id)) {
                    arrival.is_admitted = false;
                    arrival.is_excused = !has_round
                        || self.scenario.has_tight_limits && error.code == ErrorCode::Overloaded;
                }
                return Ok(());
            }
        };
        let is_complete = answers.items.iter().map(|(id, _)| id).eq(item_ids);
        require!(
            Promise::P2,
            is_complete,
            "node {node} answers {answers:?} to a request for {item_ids:?}"
        );
        for (id, answer) in &answers.items {
            self.check_reason_is_final(round, (node, host.generation, *id), answer)?;
            match answer {
                Answer::Decided { receipt, first } => {
                    require!(
                        Promise::P2,
                        receipt.outcome.id == *id,
                        "node {node} answers with another item's receipt"
                    );
                    let is_duplicate = receipt.outcome.refusal == Some(Reason::Duplicate);
                    require!(
                        Promise::P2,
                        first.is_some() == is_duplicate,
                        "node {node} answers {answer:?}"
                    );
                    for receipt in first.iter().chain([receipt]) {
                        self.observe_receipt(node, round, receipt)?;
                    }
                }
                Answer::Refused(reason) => {
                    self.observe_refusal(node, round, *id, *reason, answers)?
                }
                Answer::Duplicate { first } => {
                    self.observe_receipt(node, round, first)?;
                    self.observe_refusal(node, round, *id, Reason::Duplicate, answers)?
                }
                Answer::Unknown => {}
            }
        }
        Ok(())
    }

    /// Checks that a replica gives one reason for an item. The key is the node, the replica's
    /// generation and the item.
    fn check_reason_is_final(
        &mut self,
        round: RoundId,
        key: (HostId, u64, ItemId),
        answer: &Answer,
    ) -> Result<(), Violation> {
        let reason = match answer {
            Answer::Refused(Reason::RoundCancelled) => return Ok(()),
            // These are about one submission, and another one can have the same item.
            Answer::Refused(Reason::BadSignature | Reason::UnknownCarrier) => return Ok(()),
            Answer::Refused(reason) => Some(*reason),
            Answer::Duplicate { .. } => Some(Reason::Duplicate),
            Answer::Decided { receipt, .. } => receipt.outcome.refusal,
            Answer::Unknown => None,
        };
        if let Some(reason) = reason {
            let first = *self
                .get_round_mut(round)
                .refusals
                .entry(key)
                .or_insert(reason);
            require!(
                Promise::P2,
                first == reason,
                "(node, generation, item) {key:?} is refused as {first} and then as {reason}"
            );
        }
        Ok(())
    }

    fn observe_receipt(
        &mut self,
        node: HostId,
        round: RoundId,
        receipt: &Receipt,
    ) -> Result<(), Violation> {
        let (id, verdict) = (receipt.outcome.id, receipt.outcome.refusal);
        require!(
            Promise::P1,
            receipt.verify(self.get_committee(round, node.log)).is_ok(),
            "node {node} serves the invalid {receipt:?}"
        );
        let logs = LogId::list_all(self.scenario.get_shard_count(round)).into_iter();
        let other_log = logs
            .filter(|log| *log != node.log)
            .find(|log| receipt.verify(self.get_committee(round, *log)).is_ok());
        require!(
            Promise::P1,
            other_log.is_none(),
            "node {node} serves a receipt that is also valid in {other_log:?}"
        );
        let holders = self
            .holders
            .get(&(node.log, id))
            .copied()
            .unwrap_or_default();
        require!(
            Promise::P1,
            holders.len() >= self.committee.threshold(),
            "{id:?} has a receipt, but only {holders:?} have synced it"
        );
        let record = self.get_round_mut(round);
        let facts = &record.items[&id];
        require!(
            Promise::P6,
            verdict.is_some() || facts.defect.is_none(),
            "{id:?} is accepted in spite of {:?}",
            facts.defect
        );
        let is_expected = match facts.kind {
            ItemKind::Bid => record.model.verdicts.get(&id) == Some(&verdict),
            ItemKind::Claim => verdict == facts.defect,
        };
        let expected = (record.model.verdicts.get(&id), facts.defect);
        require!(
            Promise::P2,
            is_expected,
            "the verdict on {id:?} is {verdict:?}; the model and defect are {expected:?}"
        );
        match verdict {
            None => record.accepted_items.insert(id),
            Some(_) => record.refused_items.insert(id),
        };
        Ok(())
    }

    fn observe_refusal(
        &mut self,
        node: HostId,
        round: RoundId,
        id: ItemId,
        reason: Reason,
        answers: &Answers,
    ) -> Result<(), Violation> {
        let signed = answers.refusal.as_ref().filter(|signed| {
            signed.signer == node.node && signed.verify(self.get_committee(round, node.log)).is_ok()
        });
        let record = self.get_round_mut(round);
        let model = &record.model;
        let Some(facts) = record.items.get(&id) else {
            // A client's rate probe asks about an id that no item has.
            let is_signed = signed.is_some_and(|signed| {
                matches!(&signed.statement.scope, RefusalScope::Items(_, items) if items.contains(&(id, reason)))
            });
            require!(
                Promise::P2,
                is_signed
                    && (reason == Reason::RoundCancelled && model.is_cancelled
                        || reason == Reason::Late && model.is_closed),
                "node {node} refuses the unused id {id:?} as {reason}"
            );
            return Ok(());
        };
        let is_justified = signed.is_some_and(|signed| match &signed.statement.scope {
            RefusalScope::Submission(_, signed_reason) => {
                *signed_reason == reason && facts.defect == Some(reason)
            }
            RefusalScope::Items(_, items) if !items.contains(&(id, reason)) => false,
            RefusalScope::Items(..) if reason == Reason::RoundCancelled => model.is_cancelled,
            RefusalScope::Items(..) if reason == Reason::Duplicate => {
                let is_first = |(item_id, answer): &(ItemId, Answer)| {
                    matches!(answer, Answer::Duplicate { first } if *item_id == id
                        && first.outcome.id != id
                        && model.is_counted(&first.outcome.id)
                        && first.outcome.carrier.0 == facts.carrier_index)
                };
                facts.defect.is_none() && answers.items.iter().any(is_first)
            }
            RefusalScope::Items(..) if reason.is_screening_result() => facts.defect == Some(reason),
            RefusalScope::Items(..) => {
                matches!(reason, Reason::Late | Reason::NotRecordedBeforeClose)
                    && model.is_closed
                    && !model.verdicts.contains_key(&id)
            }
        });
        require!(
            Promise::P2,
            is_justified,
            "node {node} refuses {id:?} as {reason}, with {:?}",
            answers.refusal
        );
        record.refused_items.insert(id);
        Ok(())
    }
}
