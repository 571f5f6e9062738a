//! The proof of a result whose archive has no shares of the lanes' totals (section 5.7).

use std::sync::Arc;

use rayon::prelude::*;
use tally_crypto::bid::Decoder;
use tally_crypto::threshold::{
    Decryption, FoldedChunk, PlaintextCheck, PublicKeySet, ThresholdError, WeightSeed,
    WeightedTotals,
};
use tally_protocol::encoding::{decode, hash};
use tally_protocol::{
    Digest, Format, NodeId, Record, RecordBody, Signed, VerifiedRound, hash_plaintext,
};

use crate::Finding;
use crate::bids::SummedSet;
use crate::records::authenticate_record;

/// Returns the content of `plaintext_records`, if `check_records` prove that it is the plaintext of `set`.
pub(crate) fn verify_check(
    round: &VerifiedRound,
    keys: &PublicKeySet,
    set: &SummedSet,
    plaintext_records: &[Arc<Signed<Record>>],
    check_records: &[Arc<Signed<Record>>],
) -> Result<Vec<Decryption>, Finding> {
    let report = |cause| Finding::Result { cause };
    if round.manifest().format < Format::V5 {
        let cause = "a plaintext check proves no result before version 5";
        return Err(report(cause.to_owned()));
    }
    let (actual, expected) = (plaintext_records.len(), set.closed_set.chunks.len());
    if actual != expected {
        return Err(report(format!(
            "the archive has {actual} plaintexts; expected {expected}, one for each chunk"
        )));
    }
    let decoder = Decoder::new(round.layout());
    let records = Vec::from_iter(plaintext_records.iter().map(|record| &record.statement));
    let weight_seed = hash("tally v5 audit weights", &(set.closed_set.digest, records));
    let outputs: Vec<_> = (plaintext_records.par_iter().enumerate())
        .map(|(index, record)| fold_chunk(round, keys, &decoder, set, weight_seed, index, record))
        .collect();
    let (digests, chunks): (Vec<_>, Vec<_>) = outputs.into_iter().collect::<Result<_, _>>()?;

    let report_node = |node, cause: &str| Finding::Node {
        node,
        cause: format!("its record of shares for the plaintext check {cause}"),
    };
    let mut share_sets = Vec::new();
    for record in check_records {
        authenticate_record(round.committee(), round.id(), record)
            .map_err(|cause| report_node(record.signer, &cause))?;
        match &record.statement.body {
            RecordBody::CheckShares { plaintexts, shares } if *plaintexts == digests => {
                share_sets.push((record.signer.0, &shares[..]));
            }
            _ => return Err(report_node(record.signer, "names other plaintexts")),
        }
    }
    let verdict = PlaintextCheck::new(keys, chunks.iter()).verify(keys, &share_sets);
    let seed = verdict.map_err(|error| match error {
        ThresholdError::InvalidShares { nodes } if nodes.len() == 1 => {
            report_node(NodeId(nodes[0]), "is invalid for the re-added totals")
        }
        ThresholdError::RepeatedNode { node } => report_node(NodeId(node), "appears twice"),
        ThresholdError::UndecodableTotal { .. } => {
            report("the plaintext check shows that a plaintext is wrong".to_owned())
        }
        error => report(format!("the plaintext check: {error}")),
    })?;
    let add_seed = |FoldedChunk { lanes, .. }| Decryption { lanes, seed };
    Ok(chunks.into_iter().map(add_seed).collect())
}

/// Returns the digest and the folding of the plaintext in `record`, which must be for chunk `index`.
fn fold_chunk(
    round: &VerifiedRound,
    keys: &PublicKeySet,
    decoder: &Decoder,
    set: &SummedSet,
    weight_seed: Digest,
    index: usize,
    record: &Signed<Record>,
) -> Result<(Digest, FoldedChunk), Finding> {
    let report = |cause: &str| Finding::Node {
        node: record.signer,
        cause: format!("its record of the plaintext of chunk {index} {cause}"),
    };
    authenticate_record(round.committee(), round.id(), record).map_err(|cause| report(&cause))?;
    let (chunk, bytes) = match &record.statement.body {
        RecordBody::Plaintext { chunk, plaintext } if *chunk as usize == index => {
            (*chunk, plaintext)
        }
        _ => return Err(report("names another chunk")),
    };
    let (totals, elements) = set.get_totals(round, index);
    let context = set.closed_set.get_share_context(chunk);
    let totals = WeightedTotals::new(
        keys,
        &context,
        &totals,
        &elements,
        &WeightSeed::Hashed(weight_seed.0),
    );
    let fold = |plaintext| FoldedChunk::new(decoder, &totals?, &plaintext);
    let folded = decode(bytes).ok().and_then(fold);
    Ok((
        hash_plaintext(bytes),
        folded.ok_or_else(|| report("is malformed"))?,
    ))
}
