//! The public claims of a version 1 round (section 6), and what declarations share with them.

use std::io::Read;

use rayon::ThreadPool;
use tally_crypto::bid::verify_claim;
use tally_protocol::{Claim, ItemId, ItemKind, PublishedResult, VerifiedRound};

use crate::pipeline::run_pipeline;
use crate::reader::EntryReader;
use crate::submissions::{ShardOrder, SignedItem, authenticate_batch, read_batch, report_item};
use crate::{AuditError, CountedBids, Finding};

/// Takes every item of kind `Claim`, and passes them to `check_items` in batches, which returns
/// one value per item. Returns the claims in ascending order, each with its value.
pub(crate) fn take_claims<T: Send>(
    pool: &ThreadPool,
    round: &VerifiedRound,
    reader: &mut EntryReader<impl Read>,
    check_items: impl Fn(&[SignedItem<'_>]) -> Result<Vec<T>, Finding> + Sync,
) -> Result<(Vec<Claim>, Vec<T>), AuditError> {
    let (mut claims, mut order) = (Vec::new(), ShardOrder::default());
    run_pipeline(
        pool,
        || read_batch(reader, ItemKind::Claim),
        |batch| -> Result<Vec<_>, Finding> {
            let items = authenticate_batch(round, &batch)?;
            let pair_value = |(
                &SignedItem {
                    lane, carrier, id, ..
                },
                value,
            )| (Claim { lane, carrier }, id, value);
            Ok(items
                .iter()
                .zip(check_items(&items)?)
                .map(pair_value)
                .collect())
        },
        |batch| {
            for (claim, id, value) in batch? {
                order.check_item(round, ItemKind::Claim, id, claim.carrier, claim.lane)?;
                claims.push((claim, id, value));
            }
            Ok(())
        },
    )?;
    claims.sort_unstable_by_key(|(claim, ..)| *claim);
    if let Some([_, (claim, id, _)]) = claims.array_windows().find(|[a, b]| a.0 == b.0) {
        let key = &round.manifest().carriers[claim.carrier.0 as usize].public_key;
        let cause = "the carrier already has a claim on this lane";
        return Err(report_item(round, ItemKind::Claim, *id, key, claim.lane, cause).into());
    }
    Ok(claims
        .into_iter()
        .map(|(claim, _, value)| (claim, value))
        .unzip())
}

/// Takes and checks every claim of a version 1 round, and returns them in ascending order.
pub(crate) fn check_claims(
    pool: &ThreadPool,
    round: &VerifiedRound,
    bids: &CountedBids,
    result: &PublishedResult,
    reader: &mut EntryReader<impl Read>,
) -> Result<Vec<Claim>, AuditError> {
    let (claims, _) = take_claims(pool, round, reader, |items| {
        items
            .iter()
            .map(|item| check_claim(round, bids, result, item))
            .collect()
    })?;
    Ok(claims)
}

fn check_claim(
    round: &VerifiedRound,
    bids: &CountedBids,
    result: &PublishedResult,
    item: &SignedItem<'_>,
) -> Result<(), Finding> {
    let &SignedItem {
        carrier,
        carrier_key,
        lane,
        bytes,
        ..
    } = item;
    let Some(clearing_step) = result.lanes[lane.0 as usize].clearing_step else {
        return Err(item.report(round, "the lane has no clearing price"));
    };
    let (bid, proof) = bytes.split_at(round.layout().bid_size().min(bytes.len()));
    let bid_id = ItemId::new(ItemKind::Bid, round.id(), carrier_key, lane, bid);
    if bids.find_bid(carrier, lane) != Some(bid_id) {
        return Err(item.report(round, "it does not start with the carrier's counted bid"));
    }
    let context = round.get_claim_context(carrier_key, lane);
    verify_claim(round.encryption_key(), &context, bid, clearing_step, proof)
        .map_err(|error| item.report(round, error))
}
