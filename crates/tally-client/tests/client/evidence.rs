//! What a client believes, and what it does not.

use std::sync::Arc;
use std::time::Duration;

use tally_client::*;
use tally_protocol::api::Phase;
use tally_protocol::*;

use crate::fixture::*;

/// Runs a transfer of `submission`, and returns the verdicts. Each node gives its `answers` in order,
/// and then refuses connections. The first of them gets the upload.
fn deliver_answers(
    committee: &Committee,
    submission: &Submission,
    mut answers: Vec<(u8, Answers)>,
) -> Vec<Verdict> {
    let (mut now, health) = (Duration::ZERO, NodeHealth::new(committee, 0));
    let options = DeliveryOptions {
        first_node: Some(NodeId(answers[0].0)),
        ..DeliveryOptions::default()
    };
    let mut transfer = Transfer::new(committee, vec![submission.clone()], now, options);
    transfer.set_carrier_index(CarrierIndex(0));
    while transfer.next_wakeup().is_some() {
        for command in transfer.poll_commands(now, &health) {
            if let Command::Send(id, request) = command
                && request.call != Call::Heartbeats
            {
                let response = match answers.iter().position(|(node, _)| *node == request.node.0) {
                    Some(index) => Response::Answers(answers.remove(index).1),
                    None => Response::Failed("refused".to_owned()),
                };
                health.handle_response(now, &request, &response);
                transfer.handle_response(now, &health, id, response);
            }
        }
        now += Duration::from_millis(50);
    }
    Vec::from_iter(
        transfer
            .get_items(0)
            .iter()
            .map(|item| item.verdict.clone()),
    )
}

#[test]
fn refusal_needs_seven_distinct_signers_with_matching_reasons() {
    let committee = create_offline_committee();
    let submission = create_submission(&committee, 0);
    let ids = &submission.header().item_ids;
    let refuse = |node, reason| (node, refuse_items(&committee, NodeId(node), ids, reason));
    let get_reason = |seventh| {
        let answers = (1..=6)
            .map(|node| refuse(node, Reason::Late))
            .chain([seventh]);
        deliver_answers(&committee, &submission, answers.collect())[0].reason()
    };
    assert_eq!(get_reason(refuse(7, Reason::Late)), Some(Reason::Late));
    assert_eq!(
        get_reason(refuse(7, Reason::NotRecordedBeforeClose)),
        Some(Reason::NotRecordedBeforeClose)
    );
    assert_eq!(get_reason(refuse(7, Reason::RoundCancelled)), None);
    assert_eq!(get_reason(refuse(6, Reason::Late)), None);
    assert_eq!(get_reason((7, refuse(6, Reason::Late).1)), None);

    let mut forged = refuse(6, Reason::Late).1;
    forged
        .refusal
        .iter_mut()
        .for_each(|refusal| refusal.signer = NodeId(7));
    assert_eq!(get_reason((7, forged.clone())), None);
    assert_eq!(
        get_reason((
            7,
            Answers {
                refusal: None,
                ..forged
            }
        )),
        None
    );
}

#[test]
fn refusals_of_another_submission_or_round_are_ignored() {
    let committee = create_offline_committee();
    let submission = create_submission(&committee, 0);
    let get_reason = |round, id| {
        let refuse = |node| {
            let statement = Refusal {
                round,
                scope: RefusalScope::Submission(id, Reason::BadSignature),
            };
            let refusal = Signed::new(
                &committee,
                NodeId(node),
                &get_node_key(NodeId(node)),
                statement,
            );
            (
                node,
                Answers {
                    items: Vec::new(),
                    refusal: Some(refusal),
                    storage: None,
                    ..Default::default()
                },
            )
        };
        deliver_answers(&committee, &submission, (1..=21).map(refuse).collect())[1].reason()
    };
    assert_eq!(
        get_reason(ROUND, submission.id()),
        Some(Reason::BadSignature)
    );
    assert_eq!(get_reason(ROUND, Digest([1; 32])), None);
    assert_eq!(get_reason(ROUND.next(), submission.id()), None);
}

#[test]
fn receipt_must_be_certified_for_this_item_round_and_kind() {
    let committee = create_offline_committee();
    let (id, other_id) = (ItemId([1; 32]), ItemId([2; 32]));
    let subject = Subject {
        round: ROUND,
        kind: ItemKind::Bid,
        id,
        submission: Digest([0; 32]),
    };
    let receipts = create_receipts(
        &committee,
        ROUND,
        &[(id, None), (other_id, Some(Reason::InvalidProof))],
    );
    let verify = |receipt: &Receipt, subject| {
        Verdict::Accepted(receipt.clone()).verify(&committee, &subject)
    };
    assert_eq!(verify(&receipts[0], subject), Ok(()));
    assert!(
        verify(
            &receipts[0],
            Subject {
                id: other_id,
                ..subject
            }
        )
        .is_err()
    );
    assert!(
        verify(
            &receipts[0],
            Subject {
                round: ROUND.next(),
                ..subject
            }
        )
        .is_err()
    );
    assert!(
        verify(
            &receipts[0],
            Subject {
                kind: ItemKind::Claim,
                ..subject
            }
        )
        .is_err()
    );
    assert!(
        verify(
            &receipts[1],
            Subject {
                id: other_id,
                ..subject
            }
        )
        .is_err()
    );

    let mut relabelled = receipts[1].clone();
    relabelled.outcome = receipts[0].outcome;
    assert!(verify(&relabelled, subject).is_err());
    let mut short = receipts[0].clone();
    Arc::make_mut(&mut short.certificate).signatures.pop();
    assert!(verify(&short, subject).is_err());
}

#[test]
fn duplicate_needs_the_first_receipt() {
    let committee = create_offline_committee();
    let submission = create_submission(&committee, 0);
    let id = submission.header().item_ids[0];
    let outcomes = [
        (id, Some(Reason::Duplicate)),
        (ItemId([1; 32]), None),
        (ItemId([2; 32]), Some(Reason::Malformed)),
    ];
    let receipts = create_receipts(&committee, ROUND, &outcomes);
    let get_reason = |first: Option<&Receipt>| {
        let answer = Answer::Decided {
            receipt: receipts[0].clone(),
            first: first.cloned(),
        };
        deliver_answers(
            &committee,
            &submission,
            vec![(
                1,
                Answers {
                    items: vec![(id, answer)],
                    refusal: None,
                    storage: None,
                    ..Default::default()
                },
            )],
        )[0]
        .reason()
    };
    assert_eq!(get_reason(Some(&receipts[1])), Some(Reason::Duplicate));
    assert_eq!(
        [None, Some(&receipts[0]), Some(&receipts[2])].map(get_reason),
        [None; 3]
    );
}

#[test]
fn one_refusal_of_a_duplicate_suffices_with_the_receipt_of_the_first_bid_on_its_lane() {
    let committee = create_offline_committee();
    let first = create_receipts(&committee, ROUND, &[(ItemId([1; 32]), None)]).remove(0);
    let submission = create_submission(&committee, 0);
    for (id, item) in submission.items() {
        let answers = Answers {
            items: vec![(
                id,
                Answer::Duplicate {
                    first: first.clone(),
                },
            )],
            ..refuse_items(&committee, NodeId(1), &[id], Reason::Duplicate)
        };
        let verdicts = deliver_answers(&committee, &submission, vec![(1, answers)]);
        let is_refused =
            (verdicts.iter()).any(|verdict| verdict.reason() == Some(Reason::Duplicate));
        assert_eq!(is_refused, item.lane == first.outcome.lane);
    }
}

#[test]
fn item_that_appears_twice_gets_its_verdict_twice() -> Result<(), SubmissionError> {
    let committee = create_offline_committee();
    let item = Item {
        lane: LaneIndex(0),
        bytes: vec![1].into(),
    };
    let submission = Submission::sign(
        &committee,
        &get_carrier_key(),
        ItemKind::Bid,
        ROUND,
        &[item.clone(), item],
    )?;
    let answers = accept_items(&committee, &submission.header().item_ids[..1]);
    let verdicts = deliver_answers(&committee, &submission, vec![(1, answers)]);
    assert!(matches!(
        verdicts[..],
        [Verdict::Accepted(_), Verdict::Accepted(_)]
    ));
    Ok(())
}

#[test]
fn six_nodes_cannot_choose_the_current_round_or_its_close() {
    let committee = create_offline_committee();
    for (round, phase, close_time) in [
        (9, Phase::Bidding, 5),
        (0, Phase::Bidding, 5),
        (1, Phase::Cancelled, 99),
    ] {
        let mut statuses: Vec<_> = (1..=14)
            .map(|node| create_status(&committee, NodeId(node)))
            .collect();
        statuses
            .iter_mut()
            .for_each(|status| status.close_time = Some(Timestamp(10)));
        for status in &mut statuses[..6] {
            (status.round, status.phase, status.close_time) =
                (RoundId(round), phase, Some(Timestamp(close_time)));
        }
        let expected = RoundStatus {
            round: ROUND,
            phase: Phase::Bidding,
            close_time: Some(Timestamp(10)),
            is_held: false,
            withdrawn_lane_count: 0,
            withdrawn_lanes_digest: RoundStatus::hash_lanes(&[]),
            claim_deadline: None,
        };
        assert_eq!(summarize_statuses(&committee, &statuses), Some(expected));
        assert_eq!(summarize_statuses(&committee, &statuses[..6]), None);
    }
}

/// During the claim period, honest nodes answer `late` to anyone who queries a claim's id as a bid.
#[test]
fn refusals_for_the_other_kind_of_item_are_no_evidence() {
    let committee = create_offline_committee();
    let submission = create_submission(&committee, 0);
    let (round, id) = (submission.header().round, submission.header().item_ids[0]);
    let refusals = (1..=7)
        .flat_map(|node| refuse_items(&committee, NodeId(node), &[id], Reason::Late).refusal);
    let verdict = Verdict::Refused {
        reason: Reason::Late,
        evidence: Evidence::Refusals(refusals.map(Arc::new).collect()),
    };
    let verify_as = |kind| {
        verdict.verify(
            &committee,
            &Subject {
                round,
                kind,
                id,
                submission: submission.id(),
            },
        )
    };
    assert_eq!(verify_as(ItemKind::Bid), Ok(()));
    assert_eq!(
        verify_as(ItemKind::Claim),
        Err(EvidenceError::Mismatch("item or reason"))
    );
}
