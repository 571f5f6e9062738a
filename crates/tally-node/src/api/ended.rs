//! Receipts, carriers' accepted items and the ending, for the rounds that have ended.

use std::sync::Arc;

use tally_protocol::{Answer, Answers, ItemId, PublishedEnding, RoundId};
use tally_replica::{BatchSource, Request, StoredOutcomes};

use super::Api;
use super::sources::create_unavailable_error;
use crate::http::HttpResult;
use crate::storage::RoundFiles;

pub(super) type EndedOutcomes = (StoredOutcomes, Arc<RoundFiles>);

impl Api {
    pub(super) async fn get_ended_outcomes(
        self: &Arc<Self>,
        round: RoundId,
    ) -> HttpResult<Arc<EndedOutcomes>> {
        let (api, storage) = (self.clone(), self.storage.clone());
        let read = move || {
            let stored = storage.open_ended_round(round)?;
            let loaded = stored.and_then(|stored| {
                StoredOutcomes::load(&*stored.files, &stored.plan).zip(Some(stored.files))
            });
            loaded.ok_or_else(|| create_unavailable_error("outcomes", round))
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

    /// Answers `request` if its round has ended, and this node has the outcome of one of its items.
    pub(super) async fn answer_for_ended_round(
        self: &Arc<Self>,
        request: &Request,
    ) -> Option<Answers> {
        let round = match request {
            Request::Submit(submission) => submission.header().round,
            Request::Query { round, .. } => *round,
        };
        if !self.has_ended(round) || self.check_not_cancelled(round).is_err() {
            return None;
        }
        let ids: Vec<ItemId> = match request {
            Request::Submit(submission) => submission.header().item_ids.clone(),
            Request::Query { ids, .. } => ids.clone(),
        };
        let ended = self.get_ended_outcomes(round).await.ok()?;
        self.read_disk(move || {
            let answers = ended.0.get_answers(&*ended.1, &ids);
            answers.iter().any(Option::is_some).then(|| {
                let answers = answers
                    .into_iter()
                    .map(|answer| answer.unwrap_or(Answer::Unknown));
                Answers {
                    items: ids.into_iter().zip(answers).collect(),
                    refusal: None,
                }
            })
        })
        .await
    }
}
