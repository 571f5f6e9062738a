//! Outcomes as they are stored (`docs/spec/storage.md`, "Outcomes and caches").

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tally_protocol::encoding::{decode_versioned, encode_versioned};
use tally_protocol::{
    Answer, CarrierIndex, Certificate, Digest, ItemId, ItemKind, Outcome, OutcomeRoot, Receipt,
};

use super::outcomes::Outcomes;
use super::verdict::Verdict;
use crate::certified_outcomes::{CertifiedOutcomes, OutcomeTree, PathBuilder};
use crate::{AcceptedItems, ArchivePlan, BatchSource, CacheKey, CacheWrite};

/// A reply takes no further block once it has this many outcomes.
const MAX_EXPORTED_OUTCOMES: u32 = 65_536;
/// The bytes of an encoded [`OutcomeRecord`] up to the end of its `index`.
const INDEX_END: usize = 5;

/// One record of the outcome log. It replaces an earlier one with the same `index`.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct OutcomeRecord {
    /// The index of the block's certificate. While the round runs, it is the block's index among the
    /// blocks whose items count.
    pub index: u32,
    /// The block's id, which commits to the whole log up to it.
    pub block: Digest,
    pub root: OutcomeRoot,
    pub outcomes: Vec<Outcome>,
    /// The batches with an accepted item, if this node has verified the block.
    pub accepted: Option<Vec<AcceptedItems>>,
    /// The digest of each accepted bid's ciphertext, if this node has verified the block.
    #[borsh(deserialize_with = "deserialize_trailing_list")]
    pub ciphertexts: Vec<Digest>,
}

/// Decodes a last field that the records of rounds before version 3 lack.
fn deserialize_trailing_list(reader: &mut impl io::Read) -> io::Result<Vec<Digest>> {
    let mut bytes = Vec::new();
    match reader.read_to_end(&mut bytes)? {
        0 => Ok(Vec::new()),
        _ => borsh::from_slice(&bytes),
    }
}

impl OutcomeRecord {
    /// A record that ends just before its last field decodes as one of version 2, without digests.
    pub fn has_every_ciphertext(&self) -> bool {
        let accepted = self
            .outcomes
            .iter()
            .filter(|outcome| outcome.refusal.is_none());
        let is_verified_bid_block = self.root.kind == ItemKind::Bid && self.accepted.is_some();
        !is_verified_bid_block || self.ciphertexts.len() == accepted.count()
    }
}

/// What the outcome log has on one block, besides its root and outcomes.
pub(super) struct StoredBlock {
    pub id: Digest,
    /// See [`OutcomeRecord::accepted`].
    pub accepted: Option<Vec<AcceptedItems>>,
    /// See [`OutcomeRecord::ciphertexts`].
    pub ciphertexts: Vec<Digest>,
}

/// Indexes the latest record of each block, up to the first block that has none or whose record fails
/// `is_valid`.
pub(super) fn load_records(
    source: &dyn BatchSource,
    is_valid: impl Fn(&OutcomeRecord) -> bool,
) -> (Roots, Outcomes, Vec<StoredBlock>) {
    // Decoding one record at a time keeps a second copy of all outcomes out of memory.
    let peek_index = |bytes: &[u8]| decode_versioned::<u32>(bytes.get(..INDEX_END)?).ok();
    let encodings = source.read_cache(CacheKey::Outcomes);
    let mut latest = vec![None; encodings.len()];
    for bytes in &encodings {
        if let Some(slot) = peek_index(bytes).and_then(|index| latest.get_mut(index as usize)) {
            *slot = Some(bytes);
        }
    }
    let records = latest
        .into_iter()
        .map_while(|bytes| decode_versioned(bytes?).ok());
    let (mut roots, mut blocks) = (Roots::default(), Vec::new());
    let mut outcomes = Outcomes::default();
    for record in records.take_while(is_valid) {
        for outcome in record.outcomes {
            outcomes.push(record.root.kind, outcome);
        }
        roots.push(record.root);
        blocks.push(StoredBlock {
            id: record.block,
            accepted: record.accepted,
            ciphertexts: record.ciphertexts,
        });
    }
    (roots, outcomes, blocks)
}

/// Calls `visit` with the latest intact record of each block of the round of `plan`, by ascending height.
pub(super) fn visit_records(
    source: &dyn BatchSource,
    plan: &ArchivePlan,
    visit: impl FnMut(OutcomeRecord),
) {
    let round = (plan.result.as_ref()).map(|result| result.certificate.statement.round);
    let decode_record = |bytes: &Bytes| {
        let record = decode_versioned::<OutcomeRecord>(bytes).ok()?;
        (Some(record.root.round) == round).then_some(record)
    };
    // Decoding each record twice keeps a second copy of all outcomes out of memory.
    let encodings = source.read_cache(CacheKey::Outcomes).into_iter();
    let latest: BTreeMap<_, _> = encodings
        .filter_map(|bytes| Some((decode_record(&bytes)?.root.height, bytes)))
        .collect();
    latest.values().filter_map(decode_record).for_each(visit);
}

pub(super) fn create_block_count_write(block_count: u32) -> CacheWrite {
    CacheWrite::BlockCount(encode_versioned(&block_count).into())
}

pub(super) fn read_block_count(source: &dyn BatchSource) -> Option<u32> {
    decode_versioned(&source.read_cache(CacheKey::BlockCount).pop()?).ok()
}

pub(super) fn read_certificate(
    source: &dyn BatchSource,
    index: u32,
    root: &OutcomeRoot,
) -> Option<Certificate<OutcomeRoot>> {
    read_any_certificate(source, index).filter(|certificate| certificate.statement == *root)
}

pub(super) fn read_any_certificate(
    source: &dyn BatchSource,
    index: u32,
) -> Option<Certificate<OutcomeRoot>> {
    decode_versioned(&source.read_cache(CacheKey::Certificate(index)).pop()?).ok()
}

/// Returns how many of the blocks with `roots` go into one message.
pub(super) fn count_exported_blocks<'a>(roots: impl Iterator<Item = &'a OutcomeRoot>) -> usize {
    let mut outcome_count = 0;
    let has_capacity = |root: &&OutcomeRoot| {
        let has_capacity = outcome_count < MAX_EXPORTED_OUTCOMES;
        outcome_count += root.leaf_count;
        has_capacity
    };
    roots
        .take(CertifiedOutcomes::MAX_BLOCKS)
        .take_while(has_capacity)
        .count()
}

/// The root of each block whose items count, with the number of outcomes up to its end.
#[derive(Default)]
pub(super) struct Roots(Vec<(OutcomeRoot, u32)>);

impl Roots {
    pub fn push(&mut self, root: OutcomeRoot) {
        let end = self.0.last().map_or(0, |(_, end)| *end) + root.leaf_count;
        self.0.push((root, end));
    }

    pub fn count(&self) -> u32 {
        self.0.len() as u32
    }

    pub fn last_height(&self) -> u64 {
        self.0.last().map_or(0, |(root, _)| root.height)
    }

    pub fn get(&self, index: u32) -> &OutcomeRoot {
        &self.0[index as usize].0
    }

    /// Returns the indices of the outcomes of the block at `index`.
    pub fn get_range(&self, index: u32) -> Range<usize> {
        let (root, end) = &self.0[index as usize];
        (end - root.leaf_count) as usize..*end as usize
    }

    /// Returns the index of the block with the outcome at `outcome_index`.
    pub fn find_outcome(&self, outcome_index: u32) -> Option<u32> {
        let index = self.0.partition_point(|(_, end)| *end <= outcome_index) as u32;
        (index < self.count()).then_some(index)
    }

    pub fn find_height(&self, height: u64) -> Option<u32> {
        let index = self
            .0
            .binary_search_by_key(&height, |(root, _)| root.height);
        index.ok().map(|index| index as u32)
    }
}

/// The outcomes of a round that has ended with a result.
pub struct StoredOutcomes {
    roots: Roots,
    /// The [`OutcomeRecord::index`] of each of `roots`.
    certificate_indices: Vec<u32>,
    /// One for each of `roots`, built by the first receipt that needs it.
    trees: Vec<OnceLock<OutcomeTree>>,
    outcomes: Outcomes,
    has_every_accepted_item: bool,
    final_block_count: Option<u32>,
}

impl StoredOutcomes {
    /// Reads the outcomes of the round whose final plan is `plan`. Returns `None` if the round has no
    /// result, or if the outcome of an accepted item is missing.
    pub fn load(source: &dyn BatchSource, plan: &ArchivePlan) -> Option<Self> {
        plan.result.as_ref()?;
        Some(Self::load_intact_blocks(source, plan)).filter(Self::has_every_accepted_item)
    }

    /// Like [`Self::load`], but a missing block costs only its own outcomes.
    pub fn load_intact_blocks(source: &dyn BatchSource, plan: &ArchivePlan) -> Self {
        let (mut roots, mut outcomes) = (Roots::default(), Outcomes::default());
        let mut certificate_indices = Vec::new();
        visit_records(source, plan, |record| {
            for outcome in record.outcomes {
                outcomes.push(record.root.kind, outcome);
            }
            roots.push(record.root);
            certificate_indices.push(record.index);
        });
        let end = (outcomes.index_batches(ItemKind::Bid, 0, plan.bids.iter().cloned())).and_then(
            |start| {
                outcomes.index_batches(
                    ItemKind::Claim,
                    start,
                    plan.declaration_batches.iter().cloned(),
                )
            },
        );
        Self {
            trees: (0..roots.count()).map(|_| OnceLock::new()).collect(),
            roots,
            certificate_indices,
            outcomes,
            has_every_accepted_item: end.is_some(),
            final_block_count: read_block_count(source),
        }
    }

    /// Returns whether no block is stored.
    pub fn is_empty(&self) -> bool {
        self.certificate_indices.is_empty()
    }

    /// Returns whether each item of the archive has its outcome.
    pub fn has_every_accepted_item(&self) -> bool {
        self.has_every_accepted_item
    }

    /// Returns whether an item without an outcome here is known to have none in the log.
    pub fn has_every_block(&self) -> bool {
        self.has_every_accepted_item
            && (self.final_block_count).is_some_and(|count| count <= self.roots.count())
    }

    /// Returns the root of the block at `height`.
    pub fn find_root(&self, height: u64) -> Option<&OutcomeRoot> {
        Some(self.roots.get(self.roots.find_height(height)?))
    }

    fn read_block_certificate(
        &self,
        source: &dyn BatchSource,
        index: u32,
    ) -> Option<Certificate<OutcomeRoot>> {
        let certificate_index = self.certificate_indices[index as usize];
        read_certificate(source, certificate_index, self.roots.get(index))
    }

    /// Returns whether the certificate of every block is in one of `sources`. A node that stopped just
    /// after it had executed a block has only the outcomes.
    pub fn has_every_certificate(&self, sources: &[&dyn BatchSource]) -> bool {
        (0..self.roots.count()).all(|index| {
            (sources.iter()).any(|source| self.read_block_certificate(*source, index).is_some())
        })
    }

    /// Returns the answer for each of `ids`. One without an outcome is refused, according to whether it
    /// `was_received` in time. It is [`Answer::Unknown`] if a block or its certificate in `source` is missing.
    pub fn get_answers(
        &self,
        source: &dyn BatchSource,
        ids: &[ItemId],
        was_received: impl Fn(&ItemId) -> bool,
    ) -> Vec<(ItemId, Answer)> {
        let (mut certificates, mut path_builder) = (BTreeMap::new(), PathBuilder::default());
        let copy_range = |range| self.outcomes.list.copy_range(range);
        let mut get_receipt = |outcome_index: u32| {
            let block_index = self.roots.find_outcome(outcome_index)?;
            let (block, index) = (self.roots.get_range(block_index), outcome_index as usize);
            let read_certificate = || {
                self.read_block_certificate(source, block_index)
                    .map(Arc::new)
            };
            let certificate = certificates
                .entry(block_index)
                .or_insert_with(read_certificate)
                .clone()?;
            let tree = self.trees[block_index as usize]
                .get_or_init(|| OutcomeTree::new(&copy_range(block.clone())));
            Some(Receipt {
                outcome: self.outcomes.list[index],
                index: (index - block.start) as u32,
                path: path_builder.build_path(tree, block, index, copy_range),
                certificate,
            })
        };
        let mut get_answer = |id: &ItemId| {
            let was_received = || self.has_every_block().then(|| was_received(id));
            Verdict::find(&self.outcomes, id, || None, was_received)?.to_answer(&mut get_receipt)
        };
        Vec::from_iter((ids.iter()).map(|id| (*id, get_answer(id).unwrap_or(Answer::Unknown))))
    }

    /// Returns the batches with an accepted bid or claim of `carrier`, in log order. It requires
    /// [`Self::has_every_accepted_item`].
    pub fn list_batches(
        &self,
        carrier: CarrierIndex,
        query: tally_protocol::RecordQuery,
    ) -> Vec<AcceptedItems> {
        let Outcomes { bids, claims, .. } = &self.outcomes;
        bids.list_batches(carrier, query.known_bids)
            .chain(claims.list_batches(carrier, query.known_claims))
            .cloned()
            .collect()
    }

    /// Returns the indices of the blocks whose certificate `source` has.
    pub fn list_certified_blocks(&self, source: &dyn BatchSource) -> Vec<u32> {
        let is_certified = |index: &u32| self.read_block_certificate(source, *index).is_some();
        (0..self.roots.count()).filter(is_certified).collect()
    }

    /// Returns one message's worth of the blocks at `indices`, without those that lack a certificate.
    pub fn export_blocks(
        &self,
        source: &dyn BatchSource,
        indices: &[u32],
    ) -> Vec<CertifiedOutcomes> {
        let count = count_exported_blocks(indices.iter().map(|index| self.roots.get(*index)));
        let read_block = |&index: &u32| {
            Some(CertifiedOutcomes {
                certificate: self.read_block_certificate(source, index)?,
                outcomes: self.outcomes.list.copy_range(self.roots.get_range(index)),
            })
        };
        indices[..count].iter().filter_map(read_block).collect()
    }
}

#[cfg(test)]
mod tests {
    use tally_protocol::{LaneIndex, RoundId};

    use super::*;

    #[test]
    fn record_that_is_cut_before_its_digests_is_recognized() {
        let outcome = Outcome {
            id: ItemId([1; 32]),
            carrier: CarrierIndex(0),
            lane: LaneIndex(0),
            refusal: None,
        };
        let record = OutcomeRecord {
            index: 0,
            block: Digest([2; 32]),
            root: OutcomeRoot {
                round: RoundId(1),
                kind: ItemKind::Bid,
                height: 1,
                leaf_count: 1,
                root: Digest([3; 32]),
            },
            outcomes: vec![outcome],
            accepted: Some(Vec::new()),
            ciphertexts: vec![Digest([4; 32])],
        };
        let bytes = encode_versioned(&record);
        let cut: OutcomeRecord = decode_versioned(&bytes[..bytes.len() - 36]).unwrap();
        assert!(record.has_every_ciphertext() && !cut.has_every_ciphertext());
    }
}
