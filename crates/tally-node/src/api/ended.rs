//! Verdicts, carriers' accepted items and the ending, for the rounds that have ended.

use std::sync::Arc;

use tally_protocol::{Answer, Answers, PublishedEnding, RoundId};
use tally_replica::{EndedItems, ReceivedItems, Request, StoredOutcomes, refuse_cancelled_items};

use super::Api;
use super::sources::create_unavailable_error;
use crate::http::HttpResult;
use crate::storage::RoundFiles;

pub(super) type EndedOutcomes = (StoredOutcomes, Arc<RoundFiles>, ReceivedItems);

impl Api {
    pub(super) async fn get_ended_outcomes(
        self: &Arc<Self>,
        round: RoundId,
    ) -> HttpResult<Arc<EndedOutcomes>> {
        let (api, storage) = (self.clone(), self.storage.clone());
        let read = move || {
            let unavailable = || create_unavailable_error("outcomes", round);
            let stored = storage.open_ended_round(round)?.ok_or_else(unavailable)?;
            let outcomes = StoredOutcomes::load_intact_blocks(&*stored.files, &stored.plan);
            if !outcomes.has_every_block() {
                storage.report_suspect_round(round);
            }
            stored.files.cache.check_reads()?;
            if outcomes.is_empty() && !outcomes.has_every_accepted_item() {
                return Err(unavailable());
            }
            let received = storage.read_received_items(&stored)?;
            Ok((outcomes, stored.files, received))
        };
        let load = async move { api.read_disk(read).await };
        self.get_caches(round)
            .outcomes
            .get_or_load(round, load)
            .await
    }

    pub(super) async fn get_ending(
        self: &Arc<Self>,
        round: RoundId,
    ) -> HttpResult<Arc<PublishedEnding>> {
        self.check_not_abandoned(round)?;
        let (api, reader) = (self.clone(), self.clone());
        let read = move || {
            let ending = reader.storage.find_ending(round)?;
            ending.ok_or_else(|| create_unavailable_error("ending", round))
        };
        let load = async move { api.read_disk(read).await };
        self.get_caches(round)
            .endings
            .get_or_load(round, load)
            .await
    }

    /// Answers `request` if its round has ended, unless retention has deleted its outcomes.
    pub(super) async fn answer_for_ended_round(
        self: &Arc<Self>,
        request: &Request,
    ) -> HttpResult<Option<Answers>> {
        let (round_id, kind, ids) = request.get_subject();
        let chain = self.has_ended(round_id).then(|| self.storage.get_chain());
        let Some(chain) = chain.filter(|chain| chain.get_earliest_round() <= round_id) else {
            return Ok(None);
        };
        self.check_not_abandoned(round_id)?;
        let Some(identity) = self.role.identity().cloned() else {
            return Ok(None);
        };
        if self.storage.get_checkpoint(round_id).is_none() {
            return Err(create_unavailable_error("checkpoint", round_id));
        } else if self.check_not_cancelled(round_id).is_err() {
            let answers = refuse_cancelled_items(&chain, &identity, round_id, kind, ids);
            return Ok(Some(answers));
        } else if self.inventory.is_expired(round_id) {
            return Ok(None);
        }
        let submission = match request {
            Request::Submit(submission) => Some(submission.clone()),
            Request::Query { .. } => None,
        };
        let ended = self.get_ended_outcomes(round_id).await?;
        let (round, api, ids) = (self.get_round(round_id).await?, self.clone(), ids.to_vec());
        let read = move || {
            let (outcomes, files, received) = &*ended;
            let items = EndedItems {
                round: &round.0,
                identity: &identity,
                outcomes,
                source: &**files,
                received,
            };
            let answers = items.get_answers(kind, &ids, submission.as_ref());
            if (answers.items.iter()).any(|(_, answer)| *answer == Answer::Unknown) {
                api.storage.report_suspect_round(round_id);
            }
            answers
        };
        Ok(Some(self.read_disk(read).await))
    }
}
