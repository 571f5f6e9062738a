//! Answers the requests about ended rounds from the disk, as the API of `tally-node` does.

use tally_protocol::api::{ApiError, ErrorCode};
use tally_protocol::{Answers, NodeId, RoundId};
use tally_replica::{BatchSource, EndedItems, Event, ReceivedItems, Request, StoredOutcomes};

use crate::Violation;
use crate::disk::RoundFiles;
use crate::fixture::get_node_key;
use crate::simulation::Simulation;
use crate::topology::HostId;

fn get_round(request: &Request) -> RoundId {
    match request {
        Request::Submit(submission) => submission.header().round,
        Request::Query { round, .. } => *round,
    }
}

impl Simulation<'_> {
    /// Takes the requests about rounds that ended with a result out of the inbox of `id`.
    pub(crate) fn answer_ended_requests(&mut self, id: HostId) -> Result<(), Violation> {
        let host = &mut self.hosts[id];
        let Some(current_round) = host.replica.as_ref().map(|replica| replica.round()) else {
            return Ok(());
        };
        let has_ended = |event: &mut Event| {
            matches!(event, Event::Request { request, .. } if get_round(request) < current_round
                && self.checker.get_round(get_round(request)).result.is_some())
        };
        for event in Vec::from_iter(host.inbox.extract_if(.., has_ended)) {
            if let Event::Request {
                id: request_id,
                request,
                ..
            } = event
            {
                let response = self.read_answers(id, &request).ok_or_else(|| {
                    ApiError::new(ErrorCode::NotAvailable, "the outcomes are not restored yet")
                });
                self.respond_to_client(id, request_id, response)?;
            }
        }
        Ok(())
    }

    /// In place of a backfill, a node without the outcomes reads those of a peer that it reaches.
    fn read_answers(&self, id: HostId, request: &Request) -> Option<Answers> {
        let record = self.checker.get_round(get_round(request));
        let (round, checkpoint) = (record.round.as_ref()?, record.checkpoint.as_ref()?);
        let load = |holder: NodeId| {
            let files = self.hosts[id.with_node(holder)]
                .disk
                .get_files(round.id())?;
            let plan = files.read_archive_plan()?;
            let outcomes = StoredOutcomes::load(files, &plan)?;
            (plan.is_final(&checkpoint.statement)).then_some((files, plan, outcomes))
        };
        let is_reachable = |peer: &NodeId| {
            self.hosts[id.with_node(*peer)].is_running
                && !self.has_fault(id.log, |fault| fault.blocks_link(*peer, id.node))
        };
        let peers = self.scenario.get_honest_nodes();
        let holders = [id.node]
            .into_iter()
            .chain(peers.iter().filter(is_reachable));
        let holders = Vec::from_iter(holders.filter_map(load));
        let sources = Vec::from_iter(holders.iter().map(|(files, ..)| *files as &dyn BatchSource));
        let is_complete =
            |outcomes: &StoredOutcomes, sources: &[_]| outcomes.has_every_certificate(sources);
        // A backfill takes each certificate from any peer, so a peer that has them all is the closest model.
        let (source, plan, outcomes) = (holders.into_iter())
            .filter(|(.., outcomes)| is_complete(outcomes, &sources))
            .min_by_key(|(files, _, outcomes)| {
                (
                    !outcomes.has_every_block(),
                    !is_complete(outcomes, &[*files]),
                )
            })
            .or_else(|| load(id.node))?;
        let load_received = |files: &RoundFiles| {
            ReceivedItems::load(files, &plan, &files.batch_order, &files.omissions)
        };
        let own_files = self.hosts[id].disk.get_files(round.id());
        let ended = EndedItems {
            round,
            committee: round.committee(),
            key: Some(get_node_key(id.node)),
            outcomes: &outcomes,
            source,
            received: &own_files.map(load_received).unwrap_or_default(),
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
