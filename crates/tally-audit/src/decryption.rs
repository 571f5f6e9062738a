//! The decryption shares, and the result that must follow from them (section 5).

use std::io::Read;
use std::sync::Arc;

use rayon::ThreadPool;
use tally_crypto::bid::Decoder;
use tally_crypto::threshold::{Decryption, PublicKeySet, ThresholdError, decrypt_totals};
use tally_protocol::{
    Digest, Lane, LaneIndex, LaneResult, LaneSet, MAX_CHUNKS, NodeId, PublishedResult, Record,
    RecordBody, Signed, VerifiedRound,
};

use crate::bids::SummedSet;
use crate::error::describe_lane;
use crate::pipeline::run_pipeline;
use crate::plaintext_check::verify_check;
use crate::reader::EntryReader;
use crate::records::authenticate_record;
use crate::{AuditError, Finding, Report};

/// Takes the shares and the result into `report`, and checks that the result follows from `set`.
pub(crate) fn check_result(
    pool: &ThreadPool,
    round: &VerifiedRound,
    keys: &PublicKeySet,
    set: &SummedSet,
    reader: &mut EntryReader<impl Read>,
    report: &mut Report,
) -> Result<Arc<PublishedResult>, AuditError> {
    let plaintext_records: Vec<_> =
        std::iter::from_fn(|| reader.take_plaintext_record().transpose())
            .take(MAX_CHUNKS + 1)
            .collect::<Result<_, _>>()?;
    report.has_lane_shares = plaintext_records.is_empty();
    // One missing bid invalidates the shares of every node. Their verdict is therefore held back
    // until the result has been read, which shows on which lane the set differs.
    let decrypted = if report.has_lane_shares {
        decrypt_chunks(pool, round, keys, set, reader)?
    } else {
        let check_records: Vec<_> = std::iter::from_fn(|| reader.take_check_record().transpose())
            .take(round.committee().threshold())
            .collect::<Result<_, _>>()?;
        pool.install(|| verify_check(round, keys, set, &plaintext_records, &check_records))
    };
    let result = reader
        .take_result()?
        .ok_or_else(|| reader.report_unexpected("the result"))?;
    report.result = Some(result.clone());

    let report = |cause| Finding::Result { cause };
    let (manifest, closed_set) = (round.manifest(), &set.closed_set);
    let (actual, expected) = (result.lanes.len(), manifest.lanes.len());
    if actual != expected {
        return Err(report(format!(
            "it has {actual} lanes, but the manifest has {expected}"
        ))
        .into());
    }
    let lanes = || manifest.lanes.iter().zip(&result.lanes);
    compare_bids(round, &result, &closed_set.lanes)?;
    for ((lane, published), index) in lanes().zip((0..).map(LaneIndex)) {
        let cause = match (
            published.is_withdrawn,
            closed_set.withdrawn_lanes.contains(&index),
        ) {
            (true, false) => "the result says that it is withdrawn, but no proposal withdraws it",
            (false, true) => "a proposal withdraws it, but the result does not say so",
            _ => continue,
        };
        return Err(report_lane(lane, cause.to_owned()).into());
    }
    let chunks = decrypted?;
    let summary = &result.certificate.statement;
    if chunks
        .iter()
        .any(|chunk| Digest(chunk.seed) != summary.seed)
    {
        return Err(report("its seed is not the one that the shares give".to_owned()).into());
    }
    // Checking the published counts of a hard element replaces the committee's search for them.
    let plaintexts = chunks.into_iter().flat_map(|chunk| chunk.lanes);
    let mut histograms = Vec::new();
    for (lane, plaintext) in closed_set.chunks.iter().flatten().zip(plaintexts) {
        let index = lane.0 as usize;
        let supply = &result.lanes[index].supply;
        let steps = supply.iter().zip([&0].into_iter().chain(supply));
        let claimed: Vec<_> = steps
            .map(|(count, previous)| count.wrapping_sub(*previous))
            .collect();
        let histogram = plaintext.complete_histogram(&claimed);
        histograms.push(
            histogram.map_err(|error| report_lane(&manifest.lanes[index], error.to_string()))?,
        );
    }
    for ((lane, published), computed) in lanes().zip(closed_set.clear_lanes(manifest, histograms)) {
        compare_clearing(lane, published, &computed).map_err(|cause| report_lane(lane, cause))?;
    }
    result
        .verify(round)
        .map_err(|error| report(error.to_string()))?;
    Ok(result)
}

fn report_lane(lane: &Lane, cause: String) -> Finding {
    Finding::Lane {
        lane: lane.id.clone(),
        cause,
    }
}

fn compare_bids(
    round: &VerifiedRound,
    result: &PublishedResult,
    archived: &[LaneSet],
) -> Result<(), Finding> {
    let lanes = (round.manifest().lanes.iter()).zip(result.lanes.iter().zip(archived));
    let differences = lanes.filter(|(_, (published, archived))| published.bids != **archived);
    for (lane, (published, archived)) in differences.clone() {
        let (actual, expected) = (archived.bid_count, published.bids.bid_count);
        if actual != expected {
            let cause = format!("the archive has {actual} bids, but the result counts {expected}");
            return Err(report_lane(lane, cause));
        }
    }
    // With shards, every lane's digest covers the ciphertexts of all lanes.
    if round.shard_count().get() > 1 && differences.clone().count() == archived.len() {
        let cause = "the archive's ciphertexts are not those that the result counts".to_owned();
        return Err(Finding::Result { cause });
    }
    differences
        .clone()
        .next()
        .map_or(Ok(()), |(lane, (_, archived))| {
            let count = archived.bid_count;
            let cause = format!("the archive's {count} bids are not those that the result counts");
            Err(report_lane(lane, cause))
        })
}

fn compare_clearing(
    lane: &Lane,
    published: &LaneResult,
    computed: &LaneResult,
) -> Result<(), String> {
    let (actual, expected) = (published.supply.len(), computed.supply.len());
    if actual != expected {
        let bid_count = computed.bids.bid_count;
        return Err(format!(
            "its curve has {actual} steps; expected {expected} for {bid_count} bids"
        ));
    }
    let mut steps = published.supply.iter().zip(&computed.supply).enumerate();
    if let Some((step, (actual, expected))) = steps.find(|(_, (left, right))| left != right) {
        return Err(format!(
            "supply at step {step} is {actual}, but the bids give {expected}"
        ));
    }
    if published.clearing_step != computed.clearing_step {
        let [actual, expected] = [published, computed].map(|result| match result.clearing_step {
            Some(step) => format!("{} (step {step})", lane.get_price(step)),
            None => "none".to_owned(),
        });
        return Err(format!(
            "the clearing price is {actual}, but the curve gives {expected}"
        ));
    }
    Ok(())
}

/// Takes every share record. The inner result is the verdict on them.
fn decrypt_chunks(
    pool: &ThreadPool,
    round: &VerifiedRound,
    keys: &PublicKeySet,
    set: &SummedSet,
    reader: &mut EntryReader<impl Read>,
) -> Result<Result<Vec<Decryption>, Finding>, AuditError> {
    let decoder = Decoder::new(round.layout());
    let chunk_count = set.closed_set.chunks.len();
    let mut chunk_indices = 0..chunk_count as u32;
    let mut outputs = Vec::with_capacity(chunk_count);
    run_pipeline(
        pool,
        || {
            let Some(chunk) = chunk_indices.next() else {
                return Ok(None);
            };
            let records = std::iter::from_fn(|| reader.take_share_record().transpose());
            let records: Result<Vec<_>, _> = records.take(round.committee().threshold()).collect();
            Ok(Some((chunk, records?)))
        },
        |(chunk, records)| decrypt_chunk(round, keys, &decoder, set, chunk, &records),
        |output| {
            outputs.push(output);
            Ok(())
        },
    )?;
    if let Some(record) = reader.take_share_record()? {
        let cause = format!("it has shares beyond the {chunk_count} chunks of the closed set");
        outputs.push(Err(Finding::Node {
            node: record.signer,
            cause,
        }));
        while reader.take_share_record()?.is_some() {}
    }
    Ok(outputs.into_iter().collect())
}

fn decrypt_chunk(
    round: &VerifiedRound,
    keys: &PublicKeySet,
    decoder: &Decoder,
    set: &SummedSet,
    chunk: u32,
    records: &[Arc<Signed<Record>>],
) -> Result<Decryption, Finding> {
    let lanes = &set.closed_set.chunks[chunk as usize];
    let get_name = |index: usize| describe_lane(round.manifest(), lanes[index]);
    let chunk_name = match lanes.len().checked_sub(1) {
        Some(last) => format!(
            "chunk {chunk} (lanes {:?} to {:?})",
            get_name(0),
            get_name(last)
        ),
        None => format!("chunk {chunk} (no lanes)"),
    };
    let report_node = |node, cause: &str| Finding::Node {
        node,
        cause: format!("its record of decryption shares for {chunk_name} {cause}"),
    };

    let mut share_sets = Vec::with_capacity(records.len());
    for record in records {
        authenticate_record(round.committee(), round.id(), record)
            .map_err(|cause| report_node(record.signer, &cause))?;
        // A record of another chunk leaves this one short of the threshold.
        if let RecordBody::Shares {
            chunk: actual,
            shares,
        } = &record.statement.body
            && *actual == chunk
        {
            share_sets.push((record.signer.0, &shares[..]));
        }
    }
    let (totals, elements) = set.get_totals(round, chunk as usize);
    let context = set.closed_set.get_share_context(chunk);
    decrypt_totals(keys, decoder, &context, &totals, &elements, &share_sets).map_err(|error| {
        match error {
            ThresholdError::InvalidShares { nodes } if nodes.len() == 1 => {
                report_node(NodeId(nodes[0]), "is invalid for the re-added totals")
            }
            ThresholdError::RepeatedNode { node } => report_node(NodeId(node), "appears twice"),
            ThresholdError::UndecodableTotal { index, source } => Finding::Lane {
                lane: get_name(index),
                cause: source.to_string(),
            },
            error => Finding::Result {
                cause: format!("{chunk_name}: {error}"),
            },
        }
    })
}
