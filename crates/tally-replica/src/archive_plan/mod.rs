//! The layout of a round's archive. The bulk stays in the batch store and is never copied.

mod encoding;
mod public;
mod shard;

use std::io::{self, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::archive::{ArchivedSubmission, Entry, get_magic};
use tally_protocol::{
    BidderList, Certificate, CertifiedRound, Checkpoint, Claim, Conclusion, DeclarationSummary,
    Declarations, DeclaredTotal, Format, PublishedResult, Ranking, VerifiedRound,
};

pub use self::encoding::EncodedPlan;
pub use self::public::{CiphertextIndexer, CiphertextRun, LocatedBids};
pub use self::shard::{PlanError, ShardPlan};
use crate::{BatchId, BatchSource};

/// A batch of submissions, and for each of its items whether it was accepted there.
pub type AcceptedItems = (BatchId, Vec<bool>);

/// The declarations that a checkpoint certifies.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PlanDeclarations {
    /// Their digests.
    pub summary: DeclarationSummary,
    /// The sum of each lane. The plans of releases up to 0.4.0 have only `list`.
    pub totals: Option<Vec<DeclaredTotal>>,
    /// It can have hundreds of megabytes, so it is stored apart, and read only if it is needed.
    pub list: Option<Arc<Declarations>>,
}

impl PlanDeclarations {
    /// Returns the sum of each lane of `round`, unless that takes a `list` which has not been read.
    pub fn list_totals(&self, round: &VerifiedRound) -> Option<Vec<DeclaredTotal>> {
        let add_answers = || Some(Ranking::new(round, self.list.as_ref()?).list_totals());
        self.totals.clone().or_else(add_answers)
    }

    /// Returns whether `list` is present, and it and `totals` are those of `summary`.
    pub fn is_consistent(&self) -> bool {
        let totals_digest = self.totals.as_deref().map(DeclaredTotal::hash_all);
        totals_digest.is_none_or(|digest| digest == self.summary.totals)
            && (self.list.as_ref()).is_some_and(|list| list.compute_digest() == self.summary.list)
    }
}

/// What an archive consists of. It is stored as an [`EncodedPlan`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ArchivePlan {
    /// The manifest and keys, unless the round was cancelled before they were certified.
    pub round: Option<CertifiedRound>,
    /// The records that took effect up to the close or cancellation.
    pub records: Vec<BatchId>,
    /// The batches with accepted bids.
    pub bids: Vec<AcceptedItems>,
    /// The records with the decryption shares that were combined.
    pub shares: Vec<BatchId>,
    /// The result, unless the round was cancelled.
    pub result: Option<Arc<PublishedResult>>,
    /// The batches with accepted declarations, or in a version 1 round with accepted claims.
    pub declaration_batches: Vec<AcceptedItems>,
    /// The accepted claims of a version 1 round, in ascending order.
    pub claims: Vec<Claim>,
    /// The accepted declarations of a later round, once its claim period is over. The plan of a
    /// version 1 round is encoded without this field.
    pub declarations: Option<PlanDeclarations>,
    /// Present if this is the plan of one of several shards. The plan of a round with one shard is encoded
    /// without this field.
    pub shard: Option<ShardPlan>,
}

impl ArchivePlan {
    /// Returns whether this is the plan that `checkpoint` certifies. A node that skipped to the
    /// checkpoint may have stored only the round, or the plan up to the result.
    pub fn is_final(&self, checkpoint: &Checkpoint) -> bool {
        if let Some(shard) = &self.shard {
            return self.is_final_for_shard(shard, checkpoint);
        }
        match (&self.result, checkpoint.conclusion) {
            (Some(_), conclusion) => self.get_conclusion() == Some(conclusion),
            (None, conclusion) => {
                conclusion.get_cancellation().is_some() && !self.records.is_empty()
            }
        }
    }

    /// Returns whether this plan has the result and the claims that `checkpoint` certifies, if any.
    pub fn has_documents(&self, checkpoint: &Checkpoint) -> bool {
        self.is_final(checkpoint)
            || self.result.is_none() && checkpoint.conclusion.get_cancellation().is_some()
    }

    /// Returns the batches that the archive needs, in order.
    pub fn list_batches(&self) -> Vec<BatchId> {
        self.list_pieces(None)
            .iter()
            .filter_map(ArchivePiece::batch)
            .copied()
            .collect()
    }

    /// Returns the conclusion that certifies this plan, if the plan can be that of a whole round.
    pub fn get_conclusion(&self) -> Option<Conclusion> {
        let result = self.result.as_ref()?.certificate.statement;
        Some(match self.round.as_ref()?.manifest.format {
            Format::V1 => Conclusion::completed(result, &self.claims),
            _ => Conclusion::Declared {
                result,
                declarations: self.declarations.as_ref()?.summary,
            },
        })
    }

    fn get_clearing_steps(&self) -> Option<Entry> {
        let has_declarations = self.declarations.is_some() && !self.declaration_batches.is_empty();
        let lanes = &self.result.as_ref().filter(|_| has_declarations)?.lanes;
        Some(Entry::ClearingSteps(
            lanes.iter().map(|lane| lane.clearing_step).collect(),
        ))
    }

    /// Returns whether the full archive says who bid where, although the manifest keeps that private.
    pub fn has_private_bids(&self) -> bool {
        let manifest = self.round.as_ref().map(|round| &round.manifest);
        self.result.is_some()
            && manifest.is_some_and(|manifest| manifest.bidder_list == BidderList::Private)
    }

    /// Returns the full archive's pieces in order. `checkpoint` is the round's certificate once it
    /// has ended.
    pub fn list_pieces(&self, checkpoint: Option<&Certificate<Checkpoint>>) -> Vec<ArchivePiece> {
        let clearing_steps = self.get_clearing_steps().map(ArchivePiece::from);
        let bids = self.bids.iter().cloned().map(ArchivePiece::Items);
        let bids = clearing_steps.into_iter().chain(bids);
        let claims = self
            .declaration_batches
            .iter()
            .cloned()
            .map(ArchivePiece::Items);
        self.arrange_pieces(bids, claims, checkpoint)
    }

    /// Returns `bids` and `claims` among the pieces that both archives have.
    pub(crate) fn arrange_pieces(
        &self,
        bids: impl Iterator<Item = ArchivePiece>,
        claims: impl Iterator<Item = ArchivePiece>,
        checkpoint: Option<&Certificate<Checkpoint>>,
    ) -> Vec<ArchivePiece> {
        use ArchivePiece::{Magic, Record};

        let format = self.round.as_ref().map(|round| round.manifest.format);
        // Without keys, the plan does not have the manifest.
        let events = checkpoint.and_then(|end| end.statement.conclusion.get_events());
        let format = format.unwrap_or(events.map_or(Format::V3, |_| Format::V4));
        std::iter::once(Magic(format))
            .chain(self.round.clone().map(|round| Entry::Round(round).into()))
            .chain(self.records.iter().copied().map(Record))
            .chain(bids)
            .chain(self.shares.iter().copied().map(Record))
            .chain((self.result.clone()).map(|result| Entry::Result(result).into()))
            .chain(claims)
            .chain(checkpoint.map(|end| Entry::Checkpoint(end.clone()).into()))
            .collect()
    }

    /// Streams the pieces of [`Self::list_pieces`].
    pub fn write_archive(
        &self,
        checkpoint: Option<&Certificate<Checkpoint>>,
        source: &dyn BatchSource,
        output: &mut dyn Write,
    ) -> io::Result<()> {
        let pieces = self.list_pieces(checkpoint);
        (pieces.iter()).try_for_each(|piece| output.write_all(&piece.encode(source)?))
    }
}

/// A part of an archive that is read at once.
#[derive(Clone, Debug)]
pub enum ArchivePiece {
    /// The first bytes.
    Magic(Format),
    /// An entry that is not in a batch.
    Inline(Box<Entry>),
    /// The record in this batch.
    Record(BatchId),
    /// The submissions with accepted items in this batch.
    Items(AcceptedItems),
    /// Some of a lane's ciphertexts, in a public archive.
    Ciphertexts(CiphertextRun),
}

impl From<Entry> for ArchivePiece {
    fn from(entry: Entry) -> Self {
        Self::Inline(entry.into())
    }
}

impl ArchivePiece {
    /// The batch that [`Self::encode`] reads whole.
    pub fn batch(&self) -> Option<&BatchId> {
        match self {
            Self::Magic(_) | Self::Inline(_) | Self::Ciphertexts(_) => None,
            Self::Record(id) | Self::Items((id, _)) => Some(id),
        }
    }

    /// Returns the piece's bytes in the archive.
    pub fn encode(&self, source: &dyn BatchSource) -> io::Result<Vec<u8>> {
        let entries = match self {
            Self::Magic(format) => return Ok(get_magic(*format).into()),
            Self::Inline(entry) => return Ok(entry.to_frame()),
            Self::Ciphertexts(run) => {
                return run
                    .encode_frame(&source.read_ranges(&run.list_ranges()).unwrap_or_default());
            }
            Self::Record(id) => {
                Vec::from_iter(read_batch(id, source)?.record().cloned().map(Entry::Record))
            }
            Self::Items(items) => Vec::from_iter(
                read_accepted_items(items, source)?
                    .into_iter()
                    .map(Entry::Submission),
            ),
        };
        Ok(Vec::from_iter(entries.iter().map(Entry::to_frame)).concat())
    }
}

pub(crate) fn read_batch(id: &BatchId, source: &dyn BatchSource) -> io::Result<Arc<crate::Batch>> {
    let message = || format!("batch {} is missing or corrupt", id.digest);
    source
        .read_batch(id)
        .ok_or_else(|| io::Error::other(message()))
}

/// Reads a batch, and returns its submissions with their accepted items only.
pub fn read_accepted_items(
    (id, flags): &AcceptedItems,
    source: &dyn BatchSource,
) -> io::Result<Vec<ArchivedSubmission>> {
    let (batch, mut flags) = (read_batch(id, source)?, flags.iter().copied());
    let submissions = batch.submissions().iter();
    Ok(submissions
        .filter_map(|submission| ArchivedSubmission::new(submission, &mut flags))
        .collect())
}
