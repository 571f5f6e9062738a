//! Answers the requests about ended rounds from the disk, as the API of `tally-node` does.

use tally_history::LogId;
use tally_protocol::api::{ApiError, ErrorCode};
use tally_protocol::{Answers, RoundId, SigningKey};
use tally_replica::{
    Driver, EndedItems, Event, ReceivedItems, Request, StoredOutcomes, refuse_cancelled_items,
};

use crate::Violation;
use crate::fixture::derive_host_key;
use crate::simulation::Simulation;
use crate::topology::HostId;

fn get_round(request: &Request) -> RoundId {
    match request {
        Request::Submit(submission) => submission.header().round,
        Request::Query { round, .. } => *round,
    }
}

impl Simulation<'_> {
    /// Takes the requests that are not for the replica of `id` out of its inbox. A coordinator's replica
    /// answers all but those about rounds that ended with a result, and a shard's only those about its own round.
    pub(crate) fn answer_ended_requests(&mut self, id: HostId) -> Result<(), Violation> {
        let host = &mut self.hosts[id];
        let current_round = host.replica.as_ref().map(Driver::round);
        let is_for_host = |round| match id.log {
            LogId::Control => {
                Some(round) < current_round && self.checker.get_round(round).result.is_some()
            }
            LogId::Shard(_) => Some(round) != current_round,
        };
        let has_ended = |event: &mut Event| matches!(event, Event::Request { request, .. } if is_for_host(get_round(request)));
        for event in Vec::from_iter(host.inbox.extract_if(.., has_ended)) {
            if let Event::Request {
                id: request_id,
                request,
                ..
            } = event
            {
                let response = self.get_ended_answers(id, &request).ok_or_else(|| {
                    ApiError::new(ErrorCode::NotAvailable, "the outcomes are not restored yet")
                });
                self.respond_to_client(id, request_id, response)?;
            }
        }
        Ok(())
    }

    fn get_ended_answers(&self, id: HostId, request: &Request) -> Option<Answers> {
        let (round_id, kind, item_ids) = request.get_subject();
        let record = self.checker.get_round(round_id);
        let key = derive_host_key(record.round.as_ref()?, id);
        if id.log == LogId::Control {
            return self.read_answers(id, Some(&key), request);
        }
        let files = self.hosts[id].disk.get_files(round_id);
        // A coordinator repeats the keys of the rounds that it has ended.
        let checkpoints = &self.hosts[HostId::coordinator(id.node)].disk.checkpoints;
        let has_key = files.is_some_and(|files| files.has_shard_key)
            || self.is_seam_connected(id)
                && checkpoints
                    .last()
                    .is_some_and(|last| last.statement.round >= round_id);
        let key = Some(&key).filter(|_| has_key);
        let committee = self.checker.get_committee(round_id, id.log);
        match self.find_slot_checkpoint(id)?.statement.round >= round_id {
            false => None,
            true if record.model.is_cancelled => Some(refuse_cancelled_items(
                committee, key, round_id, kind, item_ids,
            )),
            true => self.read_answers(id, key, request),
        }
    }

    fn read_answers(
        &self,
        id: HostId,
        key: Option<&SigningKey>,
        request: &Request,
    ) -> Option<Answers> {
        let round = self.checker.get_round(get_round(request)).round.as_ref()?;
        let files = self.hosts[id].disk.get_files(round.id())?;
        let plan = files.read_whole_plan(&files.checkpoint.as_ref()?.statement)?;
        let outcomes = StoredOutcomes::load_intact_blocks(files, &plan);
        if outcomes.is_empty() && !outcomes.has_every_accepted_item() {
            return None;
        }
        let ended = EndedItems {
            round,
            committee: self.checker.get_committee(round.id(), id.log),
            key,
            outcomes: &outcomes,
            source: files,
            received: &ReceivedItems::load(files, &plan, &files.batch_order, &files.omissions),
        };
        Some(match request {
            Request::Submit(submission) => {
                let header = submission.header();
                ended.get_answers(header.kind, &header.item_ids, Some(submission))
            }
            Request::Query { query, .. } => ended.get_answers(query.kind, &query.ids, None),
        })
    }
}
