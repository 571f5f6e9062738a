//! The plaintexts that nodes have reported, and this node's choice among them (replication.md,
//! section 6.1).
//!
//! No report is trusted. The choice only decides which check this node contributes to, and honest
//! nodes converge on one: each decrypts a disputed chunk itself, which exposes a false reporter.

use std::collections::BTreeMap;

use tally_protocol::{Digest, NodeId, NodeSet, RecordBody, hash_plaintext};

use super::schedule::get_primary_combiner;
use crate::BatchId;
use crate::context::Context;

struct Report {
    signer: NodeId,
    digest: Digest,
    record: BatchId,
}

#[derive(Default)]
struct Chunk {
    /// The synced records, in order of arrival.
    reports: Vec<Report>,
    /// The digest of the plaintext that this node has decrypted itself.
    own_digest: Option<Digest>,
    /// That plaintext, until this node publishes it.
    unpublished: Option<Vec<u8>>,
}

impl Chunk {
    fn iterate_reports(&self, faulty_nodes: NodeSet) -> impl Iterator<Item = &Report> + Clone {
        (self.reports.iter()).filter(move |report| !faulty_nodes.contains(report.signer))
    }

    fn is_reported(&self, faulty_nodes: NodeSet) -> bool {
        self.iterate_reports(faulty_nodes).next().is_some()
    }
}

#[derive(Default)]
pub(super) struct Plaintexts {
    chunks: BTreeMap<usize, Chunk>,
}

impl Plaintexts {
    /// Takes a synced record, and returns `signer` if it is thereby known to be faulty.
    pub fn add_report(
        &mut self,
        index: usize,
        signer: NodeId,
        record: BatchId,
        plaintext: &[u8],
    ) -> Option<NodeId> {
        let (chunk, digest) = (
            self.chunks.entry(index).or_default(),
            hash_plaintext(plaintext),
        );
        let earlier = chunk.reports.iter().find(|report| report.signer == signer);
        let expected = chunk.own_digest.or(earlier.map(|report| report.digest));
        if chunk.reports.iter().all(|report| report.record != record) {
            (chunk.reports).push(Report {
                signer,
                digest,
                record,
            });
        }
        expected
            .is_some_and(|expected| expected != digest)
            .then_some(signer)
    }

    /// Takes the `plaintext` that this node has decrypted, and returns the nodes that reported another.
    pub fn add_own_plaintext(&mut self, index: usize, plaintext: Vec<u8>) -> NodeSet {
        let (chunk, digest) = (
            self.chunks.entry(index).or_default(),
            hash_plaintext(&plaintext),
        );
        if chunk.own_digest.replace(digest).is_none() {
            chunk.unpublished = Some(plaintext);
        }
        let false_reports = chunk
            .reports
            .iter()
            .filter(|report| report.digest != digest);
        false_reports.map(|report| report.signer).collect()
    }

    pub fn has_own_plaintext(&self, index: usize) -> bool {
        (self.chunks.get(&index)).is_some_and(|chunk| chunk.own_digest.is_some())
    }

    /// Forgets a `record` that is malformed, or that the disk has lost.
    pub fn remove_record(&mut self, record: BatchId) {
        for chunk in self.chunks.values_mut() {
            chunk.reports.retain(|report| report.record != record);
        }
    }

    /// Publishes each own plaintext that only `faulty_nodes`, or none, have reported.
    pub fn publish_plaintexts(&mut self, context: &mut Context, faulty_nodes: NodeSet) {
        for (&index, chunk) in &mut self.chunks {
            let is_reported = chunk.is_reported(faulty_nodes);
            if let Some(plaintext) = chunk.unpublished.take_if(|_| !is_reported) {
                let chunk = index as u32;
                context.publish_record(RecordBody::Plaintext { chunk, plaintext });
            }
        }
    }

    /// Returns a synced record with the plaintext that has `digest`, and its signer.
    pub fn find_record(&self, index: usize, digest: Digest) -> Option<(NodeId, BatchId)> {
        let mut reports = self.chunks.get(&index)?.reports.iter();
        let report = reports.find(|report| report.digest == digest)?;
        Some((report.signer, report.record))
    }

    /// Returns whether a node outside `faulty_nodes` has reported the chunk at `index`.
    pub fn is_reported(&self, index: usize, faulty_nodes: NodeSet) -> bool {
        (self.chunks.get(&index)).is_some_and(|chunk| chunk.is_reported(faulty_nodes))
    }

    /// Returns the digest of the plaintext that this node expects to be right: its own, or else that
    /// of the primary among `combiners`, or else that of the lowest node.
    ///
    /// The reports of `faulty_nodes` come last but are not excluded. Peers may have no evidence
    /// against those nodes, and then neither report another plaintext nor check one.
    pub fn choose_plaintext(
        &self,
        index: usize,
        combiners: NodeSet,
        faulty_nodes: NodeSet,
    ) -> Option<Digest> {
        let (chunk, primary) = (
            self.chunks.get(&index)?,
            get_primary_combiner(combiners, index),
        );
        let get_rank = |signer| {
            (
                faulty_nodes.contains(signer),
                Some(signer) != primary,
                signer,
            )
        };
        let best_report = chunk
            .reports
            .iter()
            .min_by_key(|report| get_rank(report.signer));
        chunk.own_digest.or(best_report.map(|report| report.digest))
    }

    /// Lists chunks whose reporters disagree. No node has reported two of them, since one decryption
    /// exposes it. So a node that lies about every chunk costs one.
    pub fn list_disputes(&self, chunk_count: usize, faulty_nodes: NodeSet) -> Vec<usize> {
        let (mut indices, mut suspects) = (Vec::new(), NodeSet::default());
        for (&index, chunk) in self.chunks.range(..chunk_count) {
            let reports = chunk.iterate_reports(faulty_nodes);
            let signers: NodeSet = reports.clone().map(|report| report.signer).collect();
            let mut pairs = reports.clone().zip(reports.skip(1));
            if pairs.any(|(left, right)| left.digest != right.digest)
                && signers.intersection(suspects).is_empty()
            {
                suspects = suspects.union(signers);
                indices.push(index);
            }
        }
        indices
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_report(plaintexts: &mut Plaintexts, index: u8, signer: u8, content: u8) -> bool {
        let digest = hash_plaintext(&[index, signer, content]);
        let record = BatchId { kind: None, digest };
        (plaintexts.add_report(index.into(), NodeId(signer), record, &[content])).is_some()
    }

    #[test]
    fn node_that_lies_about_every_chunk_costs_one_decryption() {
        let (plaintexts, nobody) = (&mut Plaintexts::default(), NodeSet::default());
        for index in 0..8 {
            assert!(!add_report(plaintexts, index, index + 1, 0));
            assert!(!add_report(plaintexts, index, 9, 1));
        }
        assert_eq!(plaintexts.list_disputes(8, nobody), [0]);
        let faulty_nodes = plaintexts.add_own_plaintext(0, vec![0]);
        assert_eq!(faulty_nodes, NodeId(9).into());
        assert!(plaintexts.list_disputes(8, faulty_nodes).is_empty());
    }

    #[test]
    fn report_of_a_faulty_node_is_chosen_only_without_another() {
        let (plaintexts, primary) = (&mut Plaintexts::default(), NodeId(1).into());
        for (signer, content) in [(1, 5), (9, 6)] {
            add_report(plaintexts, 0, signer, content);
            assert_eq!(
                plaintexts.choose_plaintext(0, primary, primary),
                Some(hash_plaintext(&[content]))
            );
        }
        assert_eq!(
            plaintexts.choose_plaintext(0, primary, NodeSet::default()),
            Some(hash_plaintext(&[5]))
        );
    }

    #[test]
    fn second_plaintext_of_one_node_exposes_it_and_a_repeat_does_not() {
        let plaintexts = &mut Plaintexts::default();
        assert!(!add_report(plaintexts, 0, 3, 0));
        assert!(!add_report(plaintexts, 0, 3, 0));
        assert!(add_report(plaintexts, 0, 3, 1));
        // A quorum may have checked either one.
        let find_record = |content| plaintexts.find_record(0, hash_plaintext(&[content]));
        assert_eq!(
            [0, 1, 2].map(|content| find_record(content).is_some()),
            [true, true, false]
        );
    }
}
