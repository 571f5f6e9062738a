//! Resuming from the saved state, and claims.

use std::error::Error;

use tally_client::*;
use tally_crypto::bid::verify_claim;
use tally_protocol::*;

use crate::fixture::*;

type TestResult<T = ()> = Result<T, Box<dyn Error>>;

fn create_book(steps: &[Option<u16>]) -> TestResult<(VerifiedRound, BidBook)> {
    let (round, carrier) = (
        create_round(&create_offline_committee(), ROUND),
        get_carrier_key().public_key(),
    );
    let (mut book, mut rng) = (BidBook::new(&round, carrier), create_rng());
    for (step, lane) in steps.iter().zip(0..) {
        book.insert_bid(prepare_bid(
            &round,
            &get_carrier_key(),
            LaneIndex(lane),
            *step,
            &mut rng,
        )?)?;
    }
    Ok((round, book))
}

#[test]
fn sent_bid_is_resent_unchanged_and_never_replaced() -> TestResult {
    let ((round, mut book), key, lane) = (
        create_book(&[Some(5), None])?,
        get_carrier_key(),
        LaneIndex(0),
    );
    assert_eq!(book.plan_bid(lane, Some(6)), BidPlan::Encrypt);
    assert_eq!(book.clone().remove_unsent_bids(|kept| kept == lane), 1);
    let submissions = book.release_submissions(&round, &key, ItemKind::Bid)?;

    let mut resumed = BidBook::from_bytes(&round, &key.public_key(), &book.to_bytes())?;
    assert_eq!(resumed.plan_bid(lane, Some(5)), BidPlan::Keep);
    assert_eq!(resumed.plan_bid(lane, Some(6)), BidPlan::Conflict(Some(5)));
    assert_eq!(resumed.remove_unsent_bids(|_| false), 0);
    let second_bid = prepare_bid(&round, &key, lane, Some(5), &mut create_rng())?;
    assert_eq!(
        resumed.insert_bid(second_bid),
        Err(BookError::AlreadySent(lane))
    );
    assert_eq!(
        resumed.release_submissions(&round, &key, ItemKind::Bid)?,
        submissions
    );

    let id = submissions[0].header().item_ids[0];
    let verdict =
        Verdict::Accepted(create_receipts(round.committee(), ROUND, &[(id, None)]).remove(0));
    resumed.record_verdict(
        &round,
        ItemKind::Bid,
        &ItemReport {
            id,
            lane,
            verdict,
            latency: None,
        },
    );
    resumed.verify_verdict(&round, ItemKind::Bid, lane)?;
    let remaining = resumed.release_submissions(&round, &key, ItemKind::Bid)?;
    assert_eq!(
        remaining[0].header().item_ids,
        submissions[0].header().item_ids[1..]
    );
    Ok(())
}

#[test]
fn damaged_or_foreign_book_is_refused() -> TestResult {
    let ((round, book), carrier) = (create_book(&[Some(5)])?, get_carrier_key().public_key());
    let mut bytes = book.to_bytes();
    assert!(
        BidBook::from_bytes(
            &create_round(round.committee(), ROUND.next()),
            &carrier,
            &bytes
        )
        .is_err()
    );
    assert!(BidBook::from_bytes(&round, &get_node_key(NodeId(1)).public_key(), &bytes).is_err());
    assert!(BidBook::from_bytes(&round, &carrier, &bytes[..20]).is_err());
    bytes[500] ^= 1;
    assert!(BidBook::from_bytes(&round, &carrier, &bytes).is_err());
    Ok(())
}

#[test]
fn claim_verifies_and_warns_when_the_curve_gives_the_price_away() -> TestResult {
    let ((round, mut book), key) = (
        create_book(&[Some(5), Some(7), Some(9)])?,
        get_carrier_key(),
    );
    let result = create_result(&round, [[5, 6, 9], [7, 7, 9], [1, 2, 9]]);
    assert_eq!(
        book.preview_claims(&result),
        [],
        "an unsent bid wins nothing"
    );
    book.release_submissions(&round, &key, ItemKind::Bid)?;
    let previews = book.preview_claims(&result);
    let summary: Vec<_> = previews
        .iter()
        .map(|claim| (claim.lane.0, claim.clearing_step, claim.reveals_price()))
        .collect();
    assert_eq!(summary, [(0, 6, false), (1, 7, true)]);

    let lane = LaneIndex(0);
    let claim = book
        .prove_claim(&round, &result, lane, &mut create_rng())?
        .ok_or("no claim")?;
    let (bid, proof) = claim.bytes.split_at(round.layout().bid_size());
    verify_claim(
        round.encryption_key(),
        &round.get_claim_context(&key.public_key(), lane),
        bid,
        6,
        proof,
    )?;
    book.insert_claim(&claim)?;
    assert_eq!(
        book.prove_claim(&round, &result, lane, &mut create_rng())?,
        None
    );
    assert!(
        book.prove_claim(&round, &result, LaneIndex(2), &mut create_rng())
            .is_err()
    );
    Ok(())
}
