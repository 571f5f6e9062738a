//! Collects the share sets of each chunk, and decrypts it from a quorum of them.
//!
//! A set comes in a message, which is kept in memory, or in a synced record. Only a chunk that was
//! decrypted from records alone has a proof that outlasts a restart, and that an archive can list.

use std::collections::BTreeMap;
use std::sync::Arc;

use tally_crypto::threshold::{Decryption, ThresholdError, decrypt_totals};
use tally_protocol::encoding::encode;
use tally_protocol::{NodeId, NodeSet, Record, RecordBody, Signed};

use super::partial::ChunkTotals;
use super::{DecryptionOutput, RoundKeys};
use crate::context::Context;
use crate::{BatchId, BatchSource};

#[derive(Clone)]
pub(crate) enum ShareSource {
    Record(BatchId),
    Message(Arc<Vec<u8>>),
}

impl ShareSource {
    fn get_record_id(&self) -> Option<BatchId> {
        match self {
            Self::Record(id) => Some(*id),
            Self::Message(_) => None,
        }
    }
}

pub(crate) struct Combined {
    decryption: Decryption,
    /// The encoded `ReportedPlaintext`.
    plaintext: Vec<u8>,
    /// The records that were combined, unless a set came from a message.
    records: Option<Vec<BatchId>>,
}

pub(crate) enum Failure {
    Unreadable(BatchId),
    /// Each node with an invalid set or plaintext, and its record unless it came in a message.
    Invalid(Vec<(NodeId, Option<BatchId>)>),
    Undecodable(ThresholdError),
}

#[derive(Default)]
struct Chunk {
    /// The synced records that are not known to be invalid, in order of arrival.
    records: Vec<(NodeId, BatchId)>,
    /// The first message of each of `senders`, unless it is invalid or no longer needed.
    messages: Vec<(NodeId, Arc<Vec<u8>>)>,
    senders: NodeSet,
    decryption: Option<Decryption>,
    verified_records: Option<Vec<BatchId>>,
    is_running: bool,
}

impl Chunk {
    fn get_signers(&self) -> NodeSet {
        self.records.iter().map(|(node, _)| *node).collect()
    }

    /// Returns the sets of `threshold` nodes, if a job would add a decryption or verified records. A
    /// faulty node's come last but are not excluded: the others may have finished with a valid record
    /// of it, and then erased their key shares.
    fn choose_sources(
        &self,
        threshold: usize,
        faulty_nodes: NodeSet,
    ) -> Option<Vec<(NodeId, ShareSource)>> {
        let uses_messages = self.get_signers().len() < threshold;
        let messages = &self.messages[..if uses_messages {
            self.messages.len()
        } else {
            0
        }];
        if self.verified_records.is_some()
            || uses_messages && self.decryption.is_some()
            || self.records.len() + messages.len() < threshold
        {
            return None;
        }
        let messages =
            (messages.iter()).map(|(node, set)| (*node, ShareSource::Message(set.clone())));
        let records = (self.records.iter()).map(|(node, id)| (*node, ShareSource::Record(*id)));
        let (mut sources, mut nodes) =
            (Vec::from_iter(messages.chain(records)), NodeSet::default());
        sources.sort_by_key(|(node, _)| faulty_nodes.contains(*node));
        sources.retain(|(node, _)| nodes.insert(*node));
        sources.truncate(threshold);
        (sources.len() == threshold).then_some(sources)
    }
}

#[derive(Default)]
pub(super) struct Combination {
    chunks: BTreeMap<usize, Chunk>,
    pub running_job_count: usize,
}

impl Combination {
    pub fn add_record(&mut self, index: usize, signer: NodeId, id: BatchId) {
        let records = &mut self.chunks.entry(index).or_default().records;
        if !records.contains(&(signer, id)) {
            records.push((signer, id));
        }
    }

    pub fn add_message(&mut self, index: usize, sender: NodeId, shares: Arc<Vec<u8>>) {
        let chunk = self.chunks.entry(index).or_default();
        if chunk.senders.insert(sender) && chunk.decryption.is_none() {
            chunk.messages.push((sender, shares));
        }
    }

    pub fn discard_messages(&mut self) {
        (self.chunks.values_mut()).for_each(|chunk| chunk.messages.clear());
    }

    /// Returns the nodes that have a synced record for the chunk at `index`.
    pub fn get_signers(&self, index: usize) -> NodeSet {
        (self.chunks.get(&index)).map_or(NodeSet::default(), Chunk::get_signers)
    }

    /// Returns each of `chunk_count` chunks with its records, once all are decrypted from records.
    pub fn list_verified_chunks(
        &self,
        chunk_count: usize,
    ) -> Option<impl Iterator<Item = (&Decryption, &Vec<BatchId>)>> {
        let chunks = (self.chunks.range(..chunk_count)).filter_map(|(_, chunk)| {
            chunk
                .decryption
                .as_ref()
                .zip(chunk.verified_records.as_ref())
        });
        (chunks.clone().count() == chunk_count).then_some(chunks)
    }

    /// Starts to decrypt the chunk at `index`, if it has enough sets and that adds anything.
    pub fn start_job(
        &mut self,
        context: &mut Context,
        keys: &RoundKeys,
        faulty_nodes: NodeSet,
        index: usize,
        totals: ChunkTotals,
    ) {
        let chunk = self.chunks.entry(index).or_default();
        if !chunk.is_running
            && let Some(sources) =
                chunk.choose_sources(context.committee().threshold(), faulty_nodes)
        {
            let keys = keys.clone();
            context.run_job("decrypt_totals", move |source, _| {
                let outcome = decrypt_chunk(&keys, &totals, &sources, source);
                DecryptionOutput::Chunk(index, outcome)
            });
            chunk.is_running = true;
            self.running_job_count += 1;
        }
    }

    /// Takes the `outcome` of the job for the chunk at `index`, and returns its encoded plaintext.
    pub fn handle_outcome(
        &mut self,
        index: usize,
        outcome: Result<Combined, Failure>,
    ) -> Result<Vec<u8>, Failure> {
        self.running_job_count -= 1;
        let chunk = self.chunks.entry(index).or_default();
        // No other quorum would give another total.
        chunk.is_running = matches!(outcome, Err(Failure::Undecodable(_)));
        match &outcome {
            Err(Failure::Unreadable(id)) => chunk.records.retain(|(_, other)| other != id),
            Err(Failure::Invalid(sets)) => {
                (chunk.records).retain(|(node, id)| !sets.contains(&(*node, Some(*id))));
                (chunk.messages).retain(|(node, _)| !sets.contains(&(*node, None)));
            }
            _ => {}
        }
        let combined = outcome?;
        (chunk.decryption, chunk.verified_records) = (Some(combined.decryption), combined.records);
        chunk.messages.clear();
        Ok(combined.plaintext)
    }
}

pub(super) fn read_record(
    source: &dyn BatchSource,
    id: BatchId,
) -> Result<Arc<Signed<Record>>, Failure> {
    let record = source
        .read_batch(&id)
        .and_then(|batch| batch.record().cloned());
    record.ok_or(Failure::Unreadable(id))
}

/// Reads the share sets of `sources`, and returns the output of `combine` for them.
pub(super) fn combine_sets<T>(
    sources: &[(NodeId, ShareSource)],
    source: &dyn BatchSource,
    combine: impl FnOnce(&[(u8, &[u8])]) -> Result<T, ThresholdError>,
) -> Result<T, Failure> {
    let ids = sources.iter().filter_map(|(_, set)| set.get_record_id());
    let records = ids.map(|id| read_record(source, id));
    let records = records.collect::<Result<Vec<_>, _>>()?;
    let stored_sets = (records.iter()).filter_map(|record| match &record.statement.body {
        RecordBody::Shares { shares, .. } | RecordBody::CheckShares { shares, .. } => {
            Some((record.signer.0, &shares[..]))
        }
        _ => None,
    });
    let received_sets = sources.iter().filter_map(|(node, set)| match set {
        ShareSource::Message(shares) => Some((node.0, &shares[..])),
        ShareSource::Record(_) => None,
    });
    combine(&Vec::from_iter(stored_sets.chain(received_sets))).map_err(|error| match error {
        ThresholdError::InvalidShares { nodes } => {
            let invalid = sources.iter().filter(|(node, _)| nodes.contains(&node.0));
            Failure::Invalid(
                invalid
                    .map(|(node, set)| (*node, set.get_record_id()))
                    .collect(),
            )
        }
        error => Failure::Undecodable(error),
    })
}

fn decrypt_chunk(
    keys: &RoundKeys,
    totals: &ChunkTotals,
    sources: &[(NodeId, ShareSource)],
    source: &dyn BatchSource,
) -> Result<Combined, Failure> {
    let decryption = combine_sets(sources, source, |shares| {
        let (context, elements) = (totals.get_share_context(), totals.sum_elements());
        decrypt_totals(
            &keys.key_set,
            &keys.decoder,
            &context,
            &totals.encoded,
            &elements,
            shares,
        )
    })?;
    Ok(Combined {
        plaintext: encode(&keys.decoder.report_lanes(&decryption.lanes)),
        decryption,
        records: sources.iter().map(|(_, set)| set.get_record_id()).collect(),
    })
}
