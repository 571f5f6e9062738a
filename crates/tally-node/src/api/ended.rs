//! Verdicts, carriers' accepted items and the ending, for the rounds that have ended.

use std::sync::Arc;

use tally_protocol::{Answers, PublishedEnding, RoundId};
use tally_replica::{BatchSource, EndedItems, ReceivedItems, Request, StoredOutcomes};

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
            let outcomes = StoredOutcomes::load(&*stored.files, &stored.plan);
            let received = storage.read_received_items(&stored)?;
            Ok((outcomes.ok_or_else(unavailable)?, stored.files, received))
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
        let (api, reader) = (self.clone(), self.clone());
        let read = move || {
            let stored = reader.storage.open_ended_round(round)?;
            let ending = stored.and_then(|stored| {
                let batches = stored
                    .plan
                    .records
                    .iter()
                    .map(|id| stored.files.read_batch(id));
                let batches = batches.collect::<Option<Vec<_>>>()?;
                let records = batches.iter().filter_map(|batch| Some(&**batch.record()?));
                Some(PublishedEnding::new(
                    &reader.storage.get_chain(),
                    stored.checkpoint,
                    records,
                ))
            });
            ending.ok_or_else(|| create_unavailable_error("ending", round))
        };
        let load = async move { api.read_disk(read).await };
        self.get_caches(round)
            .endings
            .get_or_load(round, load)
            .await
    }

    /// Answers `request` if its round has ended with a result, unless retention has deleted that.
    pub(super) async fn answer_for_ended_round(
        self: &Arc<Self>,
        request: &Request,
    ) -> HttpResult<Option<Answers>> {
        let (round_id, kind, ids) = request.get_subject();
        if !self.has_ended(round_id)
            || self.check_not_cancelled(round_id).is_err()
            || self.inventory.is_expired(round_id)
        {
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
                identity: &api.identity,
                outcomes,
                source: &**files,
                received,
            };
            items.get_answers(kind, &ids, submission.as_ref())
        };
        Ok(Some(self.read_disk(read).await))
    }
}
