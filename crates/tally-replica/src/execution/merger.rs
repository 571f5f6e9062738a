//! Completes the stored outcomes of an ended round, block by block and without deleting any.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::encoding::{decode_versioned, encode_versioned, hash};
use tally_protocol::{Certificate, Digest, OutcomeRoot};

use super::stored::{
    OutcomeRecord, create_block_count_write, read_any_certificate, read_block_count,
    read_certificate, visit_records,
};
use crate::{ArchivePlan, BatchSource, CacheWrite, CertifiedOutcomes};

/// What a node has of an ended round's outcomes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OutcomeSummary {
    /// The number of blocks with outcomes and a certificate.
    pub certified_count: u32,
    /// The hash of their heights.
    pub digest: Digest,
    /// Whether the node knows of no missing block or certificate.
    pub is_intact: bool,
    /// Whether it also knows that the log has no further block with outcomes.
    pub is_complete: bool,
}

struct BlockEntry {
    root: OutcomeRoot,
    certificate_index: u32,
    is_certified: bool,
}

/// The blocks that a node has of an ended round. The caller stores the writes that it returns.
pub struct OutcomeMerger<'a> {
    source: &'a dyn BatchSource,
    blocks: BTreeMap<u64, BlockEntry>,
    used_indices: BTreeSet<u32>,
    /// Each lower index is in `used_indices` or `unmatched_certificates`.
    next_index: u32,
    /// By height, the index of each certificate that was found without its outcomes.
    unmatched_certificates: BTreeMap<u64, u32>,
    /// The number of the archive's items that have no outcome.
    missing_item_count: usize,
    final_block_count: Option<u32>,
}

impl<'a> OutcomeMerger<'a> {
    /// Reads what `source` has of the round whose final plan is `plan`.
    pub fn load(source: &'a dyn BatchSource, plan: &ArchivePlan) -> Self {
        let flags =
            (plan.bids.iter().chain(&plan.declaration_batches)).flat_map(|(_, flags)| flags);
        let mut merger = Self {
            source,
            blocks: BTreeMap::new(),
            used_indices: BTreeSet::new(),
            next_index: 0,
            unmatched_certificates: BTreeMap::new(),
            missing_item_count: flags.filter(|is_accepted| **is_accepted).count(),
            final_block_count: read_block_count(source),
        };
        visit_records(source, plan, |record| merger.insert_record(&record));
        merger
    }

    fn insert_record(&mut self, record: &OutcomeRecord) {
        let accepted = (record.outcomes.iter()).filter(|outcome| outcome.refusal.is_none());
        self.missing_item_count = self.missing_item_count.saturating_sub(accepted.count());
        self.used_indices.insert(record.index);
        let entry = BlockEntry {
            root: record.root.clone(),
            certificate_index: record.index,
            is_certified: read_certificate(self.source, record.index, &record.root).is_some(),
        };
        self.blocks.insert(record.root.height, entry);
    }

    /// Returns an index for the certificate of the block at `height`, at which no other missing
    /// block has its certificate.
    fn allocate_index(&mut self, height: u64) -> u32 {
        loop {
            if let Some(index) = self.unmatched_certificates.remove(&height) {
                return index;
            }
            let index = self.next_index;
            self.next_index += 1;
            if !self.used_indices.contains(&index) {
                match read_any_certificate(self.source, index).map(|found| found.statement.height) {
                    Some(other) if !self.blocks.contains_key(&other) => {
                        self.unmatched_certificates.insert(other, index)
                    }
                    _ => return index,
                };
            }
        }
    }

    fn add_record(&mut self, mut record: OutcomeRecord) -> Option<CacheWrite> {
        (!self.blocks.contains_key(&record.root.height)).then(|| {
            record.index = self.allocate_index(record.root.height);
            self.insert_record(&record);
            CacheWrite::Outcomes(encode_versioned(&record).into())
        })
    }

    /// Adds the verified `certificate`, if its block is stored without one.
    pub fn add_certificate(
        &mut self,
        certificate: &Certificate<OutcomeRoot>,
    ) -> Option<CacheWrite> {
        let entry = self.blocks.get_mut(&certificate.statement.height)?;
        (entry.root == certificate.statement && !std::mem::replace(&mut entry.is_certified, true))
            .then(|| {
                CacheWrite::Certificate(
                    entry.certificate_index,
                    encode_versioned(certificate).into(),
                )
            })
    }

    /// Adds what is missing of the verified `block`. It replaces outcomes that contradict it.
    pub fn add_block(&mut self, block: CertifiedOutcomes) -> Vec<CacheWrite> {
        let root = block.certificate.statement.clone();
        let mut record = OutcomeRecord {
            index: 0,
            block: Digest([0; 32]),
            root: root.clone(),
            outcomes: block.outcomes,
            accepted: None,
            ciphertexts: Vec::new(),
        };
        let write = match self.blocks.get_mut(&root.height) {
            Some(entry) if entry.root != root => {
                (entry.root, record.index) = (root, entry.certificate_index);
                Some(CacheWrite::Outcomes(encode_versioned(&record).into()))
            }
            _ => self.add_record(record),
        };
        Vec::from_iter(
            write
                .into_iter()
                .chain(self.add_certificate(&block.certificate)),
        )
    }

    /// Adds what is new in `write`, which comes from a replica that executes the round's log again.
    pub fn add_replayed_write(&mut self, write: CacheWrite) -> Option<CacheWrite> {
        match write {
            CacheWrite::Outcomes(bytes) => self.add_record(decode_versioned(&bytes).ok()?),
            CacheWrite::BlockCount(ref bytes) => {
                self.final_block_count = decode_versioned(bytes).ok();
                Some(write)
            }
            CacheWrite::Certificate(..) | CacheWrite::Snapshot(_) => None,
        }
    }

    /// Records that the log has no other blocks with outcomes than these.
    pub fn mark_complete(&mut self) -> CacheWrite {
        create_block_count_write(*self.final_block_count.insert(self.blocks.len() as u32))
    }

    /// Returns whether the block at `height` is stored with its certificate.
    pub fn is_certified(&self, height: u64) -> bool {
        (self.blocks.get(&height)).is_some_and(|entry| entry.is_certified)
    }

    /// Returns the roots of the blocks that are stored without a certificate.
    pub fn list_uncertified_roots(&self) -> Vec<OutcomeRoot> {
        let entries = self.blocks.values().filter(|entry| !entry.is_certified);
        entries.map(|entry| entry.root.clone()).collect()
    }

    /// Returns whether a block is known to be missing.
    fn has_gap(&self) -> bool {
        let index_count = self.used_indices.last().map_or(0, |last| last + 1);
        self.missing_item_count > 0
            || self.blocks.len() < self.final_block_count.unwrap_or(index_count) as usize
    }

    /// Returns whether the log is known to have no other blocks with outcomes than these.
    pub fn has_every_block(&self) -> bool {
        self.final_block_count.is_some() && !self.has_gap()
    }

    /// Returns what peers are told about these blocks.
    pub fn get_summary(&self) -> OutcomeSummary {
        let certified = self.blocks.iter().filter(|(_, entry)| entry.is_certified);
        let heights = Vec::from_iter(certified.map(|(height, _)| *height));
        let is_intact = heights.len() == self.blocks.len() && !self.has_gap();
        OutcomeSummary {
            certified_count: heights.len() as u32,
            digest: hash("tally v3 outcome heights", &heights),
            is_intact,
            is_complete: is_intact && self.has_every_block(),
        }
    }
}
