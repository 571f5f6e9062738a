//! Resuming from the saved state, and claims.

use std::error::Error;

use tally_client::*;
use tally_protocol::archive::ArchivedSubmission;
use tally_protocol::encoding::encode_versioned;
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
    let submissions = book.release_submissions(&round, &key, ItemKind::Bid)?;

    let mut resumed = BidBook::from_bytes(&round, &key.public_key(), &book.to_bytes())?;
    assert_eq!(resumed.plan_bid(lane, Some(5)), BidPlan::Keep);
    assert_eq!(
        resumed.plan_bid(lane, Some(6)),
        BidPlan::Conflict(Some(5).into())
    );
    assert_eq!(resumed.replace_unsent_bids(&[], Vec::new()), Ok(0));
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
fn every_sent_bid_on_a_cleared_lane_is_declared_once() -> TestResult {
    let ((round, mut book), key) = (create_book(&[Some(5), None, Some(9)])?, get_carrier_key());
    let result = create_result(&round, [[5, 6, 9], [7, 7, 9], [1, 2, 9]]);
    let mut summaries = result.get_overview().summaries.lanes;
    summaries[2].clearing_step = None;
    assert!(book.list_undeclared_bids(&summaries).is_empty());
    book.release_submissions(&round, &key, ItemKind::Bid)?;
    let bids = book.list_undeclared_bids(&summaries);
    let steps: Vec<_> = bids
        .iter()
        .map(|bid| (bid.secret.step(), bid.clearing_step))
        .collect();
    assert_eq!(steps, [(Some(5), 6), (None, 7)]);
    for bid in bids {
        book.insert_claim(&bid.prepare_declaration(
            &round,
            &key.public_key(),
            &mut create_rng(),
        )?)?;
    }
    assert!(book.list_undeclared_bids(&summaries).is_empty());
    Ok(())
}

/// Returns a node's list of the items of `submission` whose `flags` are set.
fn archive_items(submission: &Submission, flags: [bool; 3]) -> TestResult<ArchivedSubmission> {
    Ok(ArchivedSubmission::new(submission, flags.into_iter()).ok_or("no item")?)
}

fn decode_copy(
    round: &VerifiedRound,
    archived: &ArchivedSubmission,
) -> Result<RecordedItems, DocumentError> {
    let bytes = encode_versioned(&vec![archived]);
    RecordedItems::decode(round, &get_carrier_key().public_key(), &bytes)
}

/// Runs a thorough recovery, in which the last node of a weak quorum lists `complete`, the others
/// list `partial`, and no verdict arrives.
fn recover_items(
    round: &VerifiedRound,
    book: &mut BidBook,
    [partial, complete]: [RecordedItems; 2],
) -> Recovery {
    let mut recovery = Recovery::new(round, RecoveryScope::ClosedSet);
    let mut copies = vec![partial; round.committee().weak_quorum()];
    copies[0] = complete;
    loop {
        match recovery.take_step(book) {
            RecoveryStep::FetchCopy => recovery.add_copy(copies.pop().expect("a weak quorum")),
            RecoveryStep::OpenBids(items) => (items.iter())
                .filter_map(|item| recover_bid(round, &get_carrier_key(), item))
                .for_each(|bid| book.insert_recovered_bid(bid)),
            RecoveryStep::FetchVerdicts(_) => {}
            RecoveryStep::Done => return recovery,
        }
    }
}

#[test]
fn nodes_that_list_only_the_saved_bids_do_not_end_the_recovery() -> TestResult {
    let ((round, mut book), key) = (create_book(&[Some(5)])?, get_carrier_key());
    book.release_submissions(&round, &key, ItemKind::Bid)?;
    let mut other_device = book.clone();
    for (lane, step) in [(1, None), (2, Some(9))] {
        let bid = prepare_bid(&round, &key, LaneIndex(lane), step, &mut create_rng())?;
        other_device.insert_bid(bid)?;
    }
    let submission = &other_device.release_submissions(&round, &key, ItemKind::Bid)?[0];
    let partial = decode_copy(&round, &archive_items(submission, [true, false, false])?)?;
    let mut complete = archive_items(submission, [true; 3])?;
    recover_items(
        &round,
        &mut book,
        [partial, decode_copy(&round, &complete)?],
    );

    let mut book = BidBook::from_bytes(&round, &key.public_key(), &book.to_bytes())?;
    let list_unconfirmed =
        |book: &BidBook| Vec::from_iter(book.lanes().values().map(SavedLane::is_unconfirmed));
    assert_eq!(
        list_states(&book),
        [Some(5), None, Some(9)].map(|step| (step, "unknown"))
    );
    assert_eq!(list_unconfirmed(&book), [false, true, true]);
    book.merge(&round, &other_device.to_bytes())?;
    assert_eq!(list_unconfirmed(&book), [false; 3]);

    complete.items.swap(0, 1);
    assert_eq!(
        decode_copy(&round, &complete),
        Err(DocumentError::Submission)
    );
    Ok(())
}

#[test]
fn unreadable_bid_is_reported_and_a_sent_bid_is_kept() -> TestResult {
    let ((round, mut book, _), key) = (create_single_bid(7, true)?, get_carrier_key());
    let mut items = Vec::new();
    for lane in (0..3).map(LaneIndex) {
        items.push(prepare_bid(&round, &key, lane, Some(9), &mut create_rng())?.item);
    }
    items[1].bytes = items[2].bytes.clone();
    let submissions = sign_submissions(round.committee(), &key, ItemKind::Bid, round.id(), &items)?;
    let copy = decode_copy(&round, &archive_items(&submissions[0], [true; 3])?)?;
    let recovery = recover_items(&round, &mut book, [copy.clone(), copy]);
    assert_eq!(
        list_states(&book),
        [(Some(7), "unknown"), (Some(9), "unknown")]
    );
    let warning = recovery
        .describe_unreadable_bids(&round, &book)
        .ok_or("no warning")?;
    assert!(warning.contains(&format!("on {:?}.", round.manifest().lanes[1].id)));
    Ok(())
}

fn list_states(book: &BidBook) -> Vec<(Option<u16>, &'static str)> {
    let lanes = book.lanes().values();
    lanes
        .map(|saved| (saved.steps().get_lowest(), saved.bid().status_code()))
        .collect()
}

/// Returns a book with one bid on lane 0, and the bid's id.
fn create_single_bid(step: u16, is_sent: bool) -> TestResult<(VerifiedRound, BidBook, ItemId)> {
    let (round, mut book) = create_book(&[Some(step)])?;
    if is_sent {
        book.release_submissions(&round, &get_carrier_key(), ItemKind::Bid)?;
    }
    let id = book.get_item_id(&round, ItemKind::Bid, LaneIndex(0));
    Ok((round, book, id.ok_or("no bid")?))
}

fn record_verdict(round: &VerifiedRound, book: &mut BidBook, id: ItemId, verdict: Verdict) {
    let report = ItemReport {
        id,
        lane: LaneIndex(0),
        verdict,
        latency: None,
    };
    book.record_verdict(round, ItemKind::Bid, &report);
}

#[test]
fn release_has_exactly_the_last_offers() -> TestResult {
    let ((round, mut book), key) = (
        create_book(&[Some(5), Some(6), Some(7)])?,
        get_carrier_key(),
    );
    let offers =
        [(LaneIndex(0), Some(5)), (LaneIndex(1), Some(9))].map(|(lane, step)| (lane, step.into()));
    assert_eq!(book.list_missing_bids(&offers)?, offers[1..]);
    assert_eq!(
        book.replace_unsent_bids(&offers, Vec::new()),
        Err(BookError::NotEncrypted(LaneIndex(1)))
    );
    assert_eq!(book.lanes().len(), 3);
    let bid = prepare_bid(&round, &key, LaneIndex(1), Some(9), &mut create_rng())?;
    assert_eq!(book.replace_unsent_bids(&offers, vec![bid]), Ok(1));
    assert_eq!(book.resume_submissions(&round, &key, ItemKind::Bid)?, []);
    book.release_submissions(&round, &key, ItemKind::Bid)?;
    assert_eq!(
        list_states(&book),
        [(Some(5), "unknown"), (Some(9), "unknown")]
    );
    Ok(())
}

#[test]
fn merge_keeps_unsent_bids_and_prefers_sent_ones() -> TestResult {
    let (round, unsent) = create_book(&[Some(5), Some(6)])?;
    let (_, sent, _) = create_single_bid(8, true)?;
    for (mut book, other) in [(unsent.clone(), &sent), (sent.clone(), &unsent)] {
        book.merge(&round, &other.to_bytes())?;
        assert_eq!(
            list_states(&book),
            [(Some(8), "unknown"), (Some(6), "not_sent")]
        );
        assert_eq!(
            book.merge(&round, &other.to_bytes())?,
            MergeReport::default()
        );
    }
    Ok(())
}

#[test]
fn merge_reports_the_bids_that_it_does_not_take() -> TestResult {
    for is_sent in [false, true] {
        let (round, mut book, _) = create_single_bid(5, is_sent)?;
        let report = book.merge(&round, &create_single_bid(8, is_sent)?.1.to_bytes())?;
        let lanes = if is_sent {
            report.undecided
        } else {
            report.kept_unsent
        };
        assert_eq!(
            (lanes, list_states(&book)[0].0),
            (vec![LaneIndex(0)], Some(5))
        );
    }
    Ok(())
}

#[test]
fn accepted_bid_replaces_its_duplicate_even_if_saved_before_it_was_sent() -> TestResult {
    let (round, first, first_id) = create_single_bid(5, false)?;
    let (_, mut second, second_id) = create_single_bid(8, true)?;
    let outcomes = [(first_id, None), (second_id, Some(Reason::Duplicate))];
    let mut receipts = create_receipts(round.committee(), ROUND, &outcomes);
    let evidence = Evidence::Receipt {
        receipt: receipts.remove(1),
        first: receipts.pop(),
    };
    let verdict = Verdict::Refused {
        reason: Reason::Duplicate,
        evidence,
    };
    record_verdict(&round, &mut second, second_id, verdict);
    for (mut book, other) in [(first.clone(), &second), (second.clone(), &first)] {
        book.merge(&round, &other.to_bytes())?;
        assert_eq!(list_states(&book), [(Some(5), "accepted")]);
        assert!(book.lanes()[&LaneIndex(0)].may_be_counted());
    }
    Ok(())
}

#[test]
fn merge_of_an_unproved_verdict_changes_nothing() -> TestResult {
    let (round, mut book, id) = create_single_bid(5, true)?;
    let (_, mut other, other_id) = create_single_bid(8, true)?;
    let receipt = create_receipts(round.committee(), ROUND, &[(id, None)]).remove(0);
    record_verdict(&round, &mut other, other_id, Verdict::Accepted(receipt));
    let result = book.merge(&round, &other.to_bytes());
    assert!(matches!(result, Err(BookError::Evidence(..))));
    assert_eq!(list_states(&book), [(Some(5), "unknown")]);
    Ok(())
}

#[test]
fn seven_refusals_of_160_bids_fit_in_spreadsheet_cells() -> TestResult {
    let (round, mut book) = create_book(&[Some(1); 3])?;
    let committee = round.committee();
    book.release_submissions(&round, &get_carrier_key(), ItemKind::Bid)?;
    let ids = [0, 1, 2].map(|lane| {
        book.get_item_id(&round, ItemKind::Bid, LaneIndex(lane))
            .unwrap()
    });
    let ids: Vec<_> = ids.into_iter().cycle().take(160).collect();
    let refusals = (committee.nodes().iter().take(7))
        .filter_map(|node| refuse_items(committee, node, &ids, Reason::Late).refusal);
    let (reason, evidence) = (
        Reason::Late,
        Evidence::Refusals(refusals.map(Into::into).collect()),
    );
    record_verdict(
        &round,
        &mut book,
        ids[0],
        Verdict::Refused { reason, evidence },
    );

    let cells = (book.list_receipt_rows(&round).into_iter()).filter_map(|row| row.evidence);
    let mut refusal_count = 0;
    for cell in cells {
        assert!(cell.len() <= 32_767);
        refusal_count += api::decode_base64::<RowEvidence>(&cell)?.refusals.len();
    }
    assert_eq!(refusal_count, 7);
    Ok(())
}

#[test]
fn exported_row_restores_a_screened_refusal_with_its_one_signer() -> TestResult {
    let (round, mut book, id) = create_single_bid(1, true)?;
    let (committee, reason) = (round.committee(), Reason::InvalidProof);
    let refusal = refuse_items(committee, NodeId(1), &[id], reason)
        .refusal
        .ok_or("no refusal")?;
    let evidence = Evidence::OwnCheck {
        refusal: refusal.into(),
        first: None,
    };
    let expected = Verdict::Refused { reason, evidence };
    record_verdict(&round, &mut book, id, expected.clone());

    let row = book.list_receipt_rows(&round).remove(0);
    let evidence: RowEvidence = api::decode_base64(&row.evidence.ok_or("no evidence")?)?;
    let subject = Subject {
        round: ROUND,
        kind: ItemKind::Bid,
        id,
        submission: Digest([0; 32]),
    };
    let verdict = Verdict::from_row(
        committee,
        &subject,
        row.reason,
        [None, None],
        &evidence.refusals,
    );
    assert_eq!(verdict, expected);
    Ok(verdict.verify(committee, &subject)?)
}

#[test]
fn recovered_bids_are_signed_after_all_others() -> TestResult {
    let ((round, mut book), key) = (create_book(&[])?, get_carrier_key());
    let prepare = |lane| prepare_bid(&round, &key, LaneIndex(lane), Some(5), &mut create_rng());
    book.insert_bid(prepare(2)?)?;
    book.release_submissions(&round, &key, ItemKind::Bid)?;
    book.insert_recovered_bid(prepare(0)?);
    book.insert_bid(prepare(1)?)?;
    let submissions = book.release_submissions(&round, &key, ItemKind::Bid)?;
    let items = submissions.iter().flat_map(Submission::items);
    assert_eq!(
        Vec::from_iter(items.map(|(_, item)| item.lane.0)),
        [1, 2, 0]
    );
    Ok(())
}
