//! Verdicts, carriers' accepted items and the ending, for the rounds that have ended.

use std::sync::Arc;

use tally_backfill::Store;
use tally_protocol::api::ErrorCode;
use tally_protocol::{Answer, Answers, Committee, PublishedEnding, RoundId, SigningKey};
use tally_replica::{EndedItems, ReceivedItems, Request, StoredOutcomes, refuse_cancelled_items};

use super::Api;
use super::sources::create_unavailable_error;
use crate::http::{HttpError, HttpResult};
use crate::network::run_blocking;
use crate::shards::Slot;
use crate::storage::PlanScope;
use crate::storage::RoundFiles;

pub(super) type EndedOutcomes = (StoredOutcomes, Arc<RoundFiles>, ReceivedItems);

impl Api {
    pub(super) async fn get_ended_outcomes(
        self: &Arc<Self>,
        slot: &Slot,
        round: RoundId,
    ) -> HttpResult<Arc<EndedOutcomes>> {
        let (api, storage) = (self.clone(), slot.storage.clone());
        let read = move || {
            let unavailable = || create_unavailable_error("outcomes", round);
            let stored = storage
                .open_ended_round(round, PlanScope::Head)?
                .ok_or_else(unavailable)?;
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
        let cache = &self.get_slot_caches(slot).outcomes;
        cache.get_or_load(round, load).await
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

    /// Returns the key with which `slot` signs in round `id`, and the committee that it signs for. A
    /// further machine lacks the key until the coordinator has sent it.
    async fn get_signer(
        self: &Arc<Self>,
        slot: &Slot,
        id: RoundId,
    ) -> HttpResult<(Committee, Option<SigningKey>)> {
        let Some(shard) = slot.shard() else {
            let committee = self.storage.get_chain().get_round_committee(id).clone();
            return Ok((committee, self.role.identity().cloned()));
        };
        let (round, storage) = (&self.get_round(id).await?.0, slot.storage.clone());
        let key = match self.role.identity() {
            Some(identity) => Some(round.derive_shard_key(identity, shard)),
            None => run_blocking(move || storage.read_shard_key(id)).await?,
        };
        Ok((round.get_shard_committee(shard).clone(), key))
    }

    /// Answers `request` if its round has ended in `slot`.
    pub(super) async fn answer_for_ended_round(
        self: &Arc<Self>,
        slot: &Arc<Slot>,
        request: &Request,
    ) -> HttpResult<Option<Answers>> {
        let (round_id, kind, ids) = request.get_subject();
        if !slot.has_ended(round_id) || round_id < self.storage.get_chain().get_earliest_round() {
            return Ok(None);
        }
        self.check_not_abandoned(round_id)?;
        let checkpoint = (slot.storage.get_checkpoint(round_id))
            .ok_or_else(|| create_unavailable_error("checkpoint", round_id))?;
        let (committee, key) = self.get_signer(slot, round_id).await?;
        if checkpoint.statement.conclusion.get_cancellation().is_some() {
            let answers = refuse_cancelled_items(&committee, key.as_ref(), round_id, kind, ids);
            return Ok(Some(answers));
        } else if slot.inventory.is_expired(round_id) {
            let message =
                format!("round {round_id} has ended; its archive lists what was accepted");
            return Err(HttpError::new(ErrorCode::RoundEnded, message));
        }
        let submission = match request {
            Request::Submit(submission) => Some(submission.clone()),
            Request::Query { .. } => None,
        };
        let ended = self.get_ended_outcomes(slot, round_id).await?;
        let (round, slot, ids) = (self.get_round(round_id).await?, slot.clone(), ids.to_vec());
        let read = move || {
            let (outcomes, files, received) = &*ended;
            let items = EndedItems {
                round: &round.0,
                committee: &committee,
                key: key.as_ref(),
                outcomes,
                source: &**files,
                received,
            };
            let answers = items.get_answers(kind, &ids, submission.as_ref());
            if (answers.items.iter()).any(|(_, answer)| *answer == Answer::Unknown) {
                slot.storage.report_suspect_round(round_id);
            }
            answers
        };
        Ok(Some(self.read_disk(read).await))
    }
}
