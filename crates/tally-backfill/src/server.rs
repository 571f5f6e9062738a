//! Answers the peers that restore a part of an ended round.

use std::cell::OnceCell;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use tally_protocol::encoding::encode;
use tally_protocol::{
    CarrierIndex, Committee, ExchangeSigned, Notice, OutcomeRoot, PublishedEnding, RoundId,
    SigningKey, Statement,
};
use tally_replica::{Batch, StoredOutcomes};

use crate::Inventory;
use crate::PlanScope;
use crate::Store;
use crate::abandonment::select_abandoned_documents;
use crate::documents::select_documents;
use crate::protocol::{
    AbandonmentReport, ArchiveState, MAX_REQUESTED_SIGNATURES, Query, REPLY_SIZE, Reply, Report,
    Request, RoundSummary,
};
use crate::{AwardFiles, EndedRound, RoundFiles};

const MAX_OPEN_ROUNDS: usize = 2;

struct OpenRound<F> {
    stored: EndedRound<F>,
    encoded_plan: Vec<u8>,
    /// The outcomes, and the indices of their certified blocks.
    outcomes: OnceCell<(StoredOutcomes, Vec<u32>)>,
}

impl<S: Store> Inventory<S> {
    fn create_report(&self, round: RoundId) -> Option<Report> {
        let (storage, state) = (&self.storage, self.get_round_state(round)?);
        Some(Report {
            archive: self.get_state(round)?,
            summary: RoundSummary {
                is_exported: matches!(storage.is_exported(round), Ok(true)),
                ..state.summary
            },
            abandonment: AbandonmentReport {
                checkpoint: storage.get_checkpoint(round),
                state: storage.get_abandonment(round),
                documents: state.abandoned_documents,
            },
        })
    }
}

/// Signs `roots`, which this node has executed or has seen certified, if its `key` is in `committee`.
pub(crate) fn sign_roots<'a>(
    (committee, key): &(Committee, Option<SigningKey>),
    roots: impl Iterator<Item = Option<&'a OutcomeRoot>>,
) -> Option<Reply> {
    let key = key.as_ref()?;
    let signer = committee.find_node(&key.public_key())?;
    let signatures = roots.map(|root| Some(key.sign(&root?.get_digest(committee))));
    Some(Reply::OutcomeSignatures(signer, signatures.collect()))
}

/// Answers the requests of peers. It keeps the last rounds' files open until it is dropped.
pub struct Server<F> {
    /// The value of [`Inventory::change_count`] at which the other fields were read.
    change_count: u64,
    rounds: Vec<OpenRound<F>>,
    /// The encoded documents, the ending and the store of the round that was requested last.
    documents: Option<(RoundId, Vec<u8>)>,
    abandoned_documents: Option<(RoundId, Vec<u8>)>,
    ending: Option<(RoundId, PublishedEnding)>,
    awards: Option<Arc<dyn AwardFiles>>,
}

fn slice_plan(encoded_plan: &[u8], offset: u32) -> Option<Reply> {
    let rest = encoded_plan.get(offset as usize..)?;
    Some(Reply::Plan(rest[..rest.len().min(REPLY_SIZE)].to_vec()))
}

impl<F> Default for Server<F> {
    fn default() -> Self {
        Self {
            change_count: 0,
            rounds: Vec::new(),
            documents: None,
            abandoned_documents: None,
            ending: None,
            awards: None,
        }
    }
}

impl<F: RoundFiles> Server<F> {
    /// Returns the content of the reply to the [`Message::BackfillRequest`](tally_replica::Message::BackfillRequest)
    /// with `bytes`, unless that is malformed.
    pub fn handle_request(
        &mut self,
        inventory: &Inventory<impl Store<Files = F>>,
        bytes: &[u8],
    ) -> Option<Vec<u8>> {
        let request: Request = borsh::from_slice(bytes).ok()?;
        Some(encode(&(
            request.nonce,
            self.answer_request(inventory, &request),
        )))
    }

    /// Returns the reply to `request`.
    pub fn answer_request(
        &mut self,
        inventory: &Inventory<impl Store<Files = F>>,
        request: &Request,
    ) -> Reply {
        (self.read_reply(inventory, request)).unwrap_or(Reply::Unavailable)
    }

    fn read_reply(
        &mut self,
        inventory: &Inventory<impl Store<Files = F>>,
        request: &Request,
    ) -> Option<Reply> {
        let (storage, round) = (&*inventory.storage, request.round);
        let change_count = inventory.change_count.load(Ordering::Relaxed);
        if self.change_count != change_count {
            *self = Self {
                change_count,
                ..Self::default()
            };
        }
        match request.query {
            Query::Report => Some(Reply::Report(inventory.create_report(round)?.into())),
            Query::Ending => self.read_ending(storage, round),
            Query::Chain => Some(Reply::Chain(storage.get_chain().to_toml())),
            Query::Selection => Some(Reply::Selection(
                storage.awards()?.read_selection(round).ok()?.into(),
            )),
            Query::Awarded => {
                let (rounds, awards) = (inventory.list_rounds(), storage.awards()?);
                let awarded = rounds.filter(|round| awards.has_awards(*round));
                Some(Reply::Awarded(awarded.collect()))
            }
            Query::Documents(offset) => self.read_documents(storage, round, offset),
            Query::AbandonedDocuments(offset) => {
                self.read_abandoned_documents(storage, round, offset)
            }
            Query::BlockCount => Some(Reply::BlockCount(storage.read_block_count(round).ok()?)),
            Query::Notices(start) => self.read_notices(storage, round, start),
            Query::Openings => storage
                .awards()?
                .read_openings(round)
                .ok()?
                .map(Reply::Openings),
            _ => self.read_archive_part(inventory, request),
        }
    }

    fn read_documents(
        &mut self,
        storage: &impl Store,
        round: RoundId,
        offset: u32,
    ) -> Option<Reply> {
        if (self.documents.as_ref()).is_none_or(|(cached, _)| *cached != round) {
            let (plan, checkpoint) = storage.read_documents(round).ok()??;
            self.documents = Some((round, encode(&(select_documents(plan), checkpoint))));
        }
        slice_plan(&self.documents.as_ref()?.1, offset)
    }

    fn read_abandoned_documents(
        &mut self,
        storage: &impl Store,
        round: RoundId,
        offset: u32,
    ) -> Option<Reply> {
        storage.get_abandonment(round)?;
        if (self.abandoned_documents.as_ref()).is_none_or(|(cached, _)| *cached != round) {
            let plan = storage.read_archive_plan(round, PlanScope::Head).ok()??;
            self.abandoned_documents = Some((round, encode(&select_abandoned_documents(plan))));
        }
        slice_plan(&self.abandoned_documents.as_ref()?.1, offset)
    }

    fn read_ending(&mut self, storage: &impl Store, round: RoundId) -> Option<Reply> {
        if (self.ending.as_ref()).is_none_or(|(cached, _)| *cached != round) {
            self.ending = Some((round, storage.find_ending(round).ok()??));
        }
        Some(Reply::Ending(self.ending.clone()?.1.into()))
    }

    fn read_notices(
        &mut self,
        storage: &impl Store,
        round: RoundId,
        start: CarrierIndex,
    ) -> Option<Reply> {
        let checkpoint = storage.get_checkpoint(round)?.statement;
        let checkpoint = checkpoint.get_digest(&storage.get_chain());
        let store = self
            .awards
            .insert(storage.awards()?.open_award_files(round).ok()??);
        let (mut notices, mut size) = (Vec::new(), 0);
        for carrier in (start.0..store.carrier_count()).map(CarrierIndex) {
            if let Some((sealed, signature)) = store.read_notice(carrier).ok()? {
                let notice = ExchangeSigned {
                    statement: Notice {
                        checkpoint,
                        carrier,
                        sealed,
                    },
                    signature,
                };
                size += borsh::object_length(&notice).ok()?;
                notices.push(notice);
            }
            if size >= REPLY_SIZE {
                break;
            }
        }
        Some(Reply::Notices(notices))
    }

    fn read_archive_part(
        &mut self,
        inventory: &Inventory<impl Store<Files = F>>,
        request: &Request,
    ) -> Option<Reply> {
        let state = inventory.get_state(request.round)?;
        if !matches!(state, ArchiveState::Complete { .. }) {
            return None;
        }
        let OpenRound {
            stored,
            encoded_plan,
            outcomes,
        } = self.open_round(inventory, request)?;
        let load_outcomes = || {
            let outcomes = StoredOutcomes::load_intact_blocks(&*stored.files, &stored.plan);
            let indices = outcomes.list_certified_blocks(&*stored.files);
            let reported = inventory
                .get_round_state(request.round)
                .and_then(|state| state.summary.outcomes);
            if reported.is_some_and(|reported| reported.certified_count as usize > indices.len()) {
                inventory.storage.report_suspect_round(request.round);
            }
            (outcomes, indices)
        };
        Some(match &request.query {
            Query::Plan(offset) => slice_plan(encoded_plan, *offset)?,
            Query::Batches(ids) => {
                let (mut encodings, mut size) = (Vec::new(), 0);
                for batch in ids.iter().filter_map(|id| stored.files.read_batch(id)) {
                    size += batch.bytes().len() + 4;
                    if encodings.is_empty() || size <= Batch::MAX_SIZE {
                        encodings.push(batch.bytes().to_vec());
                    }
                    if size >= REPLY_SIZE {
                        break;
                    }
                }
                Reply::Batches(encodings)
            }
            Query::Outcomes(start) => {
                let (outcomes, indices) = outcomes.get_or_init(load_outcomes);
                let indices = indices.get(*start as usize..).unwrap_or_default();
                Reply::Outcomes(outcomes.export_blocks(&*stored.files, indices))
            }
            Query::OutcomeSignatures(heights) => {
                let (outcomes, _) = outcomes.get_or_init(load_outcomes);
                let heights = heights.iter().take(MAX_REQUESTED_SIGNATURES);
                sign_roots(
                    &inventory.load_signer(request.round, &stored.plan).ok()?,
                    heights.map(|height| outcomes.find_root(*height)),
                )?
            }
            _ => return None,
        })
    }

    fn open_round(
        &mut self,
        inventory: &Inventory<impl Store<Files = F>>,
        request: &Request,
    ) -> Option<&OpenRound<F>> {
        let position = self
            .rounds
            .iter()
            .position(|open| open.stored.checkpoint.statement.round == request.round);
        if position.is_none() {
            let stored = inventory
                .storage
                .open_ended_round(request.round, PlanScope::Whole)
                .ok()??;
            let encoded_plan = encode(&(&stored.plan, &stored.checkpoint));
            self.rounds.insert(
                0,
                OpenRound {
                    stored,
                    encoded_plan,
                    outcomes: OnceCell::new(),
                },
            );
            self.rounds.truncate(MAX_OPEN_ROUNDS);
        }
        self.rounds.get(position.unwrap_or(0))
    }
}
