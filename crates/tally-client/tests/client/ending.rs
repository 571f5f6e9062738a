//! One node cannot forge the reason for a cancellation or the time of a close.

use tally_client::decode_ending;
use tally_protocol::encoding::encode_versioned;
use tally_protocol::*;

use crate::fixture::*;

fn verify_ending(ending: &PublishedEnding, round: RoundId) -> Option<RoundEnding> {
    decode_ending(
        &create_offline_committee(),
        round,
        &encode_versioned(ending),
    )
    .ok()
}

#[test]
fn cancellation_is_the_one_that_the_checkpoint_names() {
    let committee = create_offline_committee();
    let create_proposal = |reason: &str| Proposal {
        round: ROUND,
        motion: Motion::Cancel {
            reason: reason.to_owned(),
        },
    };
    let conclusion = Conclusion::Cancelled(create_proposal("storm").get_digest(&committee));
    let mut ending = PublishedEnding {
        checkpoint: certify(
            &committee,
            Checkpoint {
                round: ROUND,
                conclusion,
            },
        ),
        cancellation: Some(create_proposal("storm")),
        close_records: Vec::new(),
    };
    assert_eq!(
        verify_ending(&ending, ROUND),
        Some(RoundEnding::Cancelled {
            cancellation: Cancellation {
                kind: CancellationKind::Cancel,
                reason: "storm".to_owned(),
                defaulters: NodeSet::default(),
            },
            extended_close_time: None
        })
    );
    assert_eq!(verify_ending(&ending, RoundId(2)), None);
    ending.cancellation = Some(create_proposal("Send your prices by mail."));
    assert_eq!(verify_ending(&ending, ROUND), None);
}

#[test]
fn cancelled_round_has_the_latest_extension_that_a_quorum_approved() {
    let committee = create_offline_committee();
    let sign_record = |node, body| {
        let record = Record { round: ROUND, body };
        Signed::new(&committee, node, &get_node_key(node), record)
    };
    let adopt_motion = |motion| {
        let proposal = Proposal {
            round: ROUND,
            motion,
        };
        let digest = proposal.get_digest(&committee);
        let signature = get_node_key(NodeId(1)).sign(&digest);
        let body = RecordBody::Propose(SignedProposal {
            proposal,
            signature,
        });
        let mut records = vec![sign_record(NodeId(1), body)];
        let nodes = committee.nodes().iter().take(committee.threshold());
        records.extend(nodes.map(|node| sign_record(node, RecordBody::Approve(digest))));
        (digest, records)
    };
    let adopt_extension = |time| {
        adopt_motion(Motion::Extend {
            close_time: Timestamp(time),
        })
        .1
    };
    let (digest, cancellation) = adopt_motion(Motion::Cancel {
        reason: "storm".to_owned(),
    });
    let conclusion = Conclusion::Cancelled(digest);
    let checkpoint = certify(
        &committee,
        Checkpoint {
            round: ROUND,
            conclusion,
        },
    );
    let records = [adopt_extension(5), adopt_extension(7), cancellation].concat();
    let ending = PublishedEnding::new(&committee, checkpoint, &records);
    let Some(RoundEnding::Cancelled {
        extended_close_time,
        ..
    }) = verify_ending(&ending, ROUND)
    else {
        panic!("the ending is not a valid cancellation");
    };
    assert_eq!(extended_close_time, Some(Timestamp(7)));

    let unapproved_proposal = adopt_extension(9).remove(0);
    let repeated_approval = ending.close_records[2].clone();
    for (index, record) in [unapproved_proposal, repeated_approval]
        .into_iter()
        .enumerate()
    {
        let mut forged = ending.clone();
        forged.close_records[index] = record;
        assert_eq!(verify_ending(&forged, ROUND), None, "record {index}");
    }
}

#[test]
fn late_void_says_that_any_node_may_know_the_result() {
    let committee = create_offline_committee();
    let reason = "Lost shares".to_owned();
    let proposal = Proposal {
        round: ROUND,
        motion: Motion::LateVoid { reason },
    };
    let digest = proposal.get_digest(&committee);
    let named = Conclusion::VoidedLate {
        proposal: digest,
        defaulters: NodeId(2).into(),
    };
    // The second is a void of version 2.
    for (conclusion, suffix) in [(named, ": 2)"), (Conclusion::Cancelled(digest), "result")] {
        let round = ROUND;
        let ending = PublishedEnding {
            checkpoint: certify(&committee, Checkpoint { round, conclusion }),
            cancellation: Some(proposal.clone()),
            close_records: Vec::new(),
        };
        let Some(RoundEnding::Cancelled { cancellation, .. }) = verify_ending(&ending, ROUND)
        else {
            panic!("{conclusion:?} is not a cancellation");
        };
        let text = cancellation.describe();
        assert!(
            text.contains("any node may know") && text.ends_with(suffix),
            "{text}"
        );
    }
}

#[test]
fn close_needs_the_seals_of_a_quorum_for_one_deadline() {
    let committee = create_offline_committee();
    let result = create_result(&create_round(&committee, ROUND), [[0; 3]; 3]);
    let conclusion = Conclusion::completed(result.certificate.statement, &[]);
    let create_seal = |node, round, deadline| {
        let body = RecordBody::DatedSeal {
            kind: ItemKind::Bid,
            deadline,
            time: deadline,
        };
        Signed::new(
            &committee,
            node,
            &get_node_key(node),
            Record { round, body },
        )
    };
    let nodes = committee.nodes().iter().take(committee.threshold());
    let seals = Vec::from_iter(nodes.map(|node| create_seal(node, ROUND, CLOSE_TIME)));
    let checkpoint = certify(
        &committee,
        Checkpoint {
            round: ROUND,
            conclusion,
        },
    );
    let mut ending = PublishedEnding::new(&committee, checkpoint, &seals);
    assert_eq!(
        verify_ending(&ending, ROUND),
        Some(RoundEnding::Completed {
            close_time: CLOSE_TIME
        })
    );
    let node = seals[1].signer;
    let forged = Signed {
        signer: node,
        ..seals[0].clone()
    };
    for seal in [
        seals[0].clone(),
        forged,
        create_seal(node, RoundId(2), CLOSE_TIME),
        create_seal(node, ROUND, Timestamp(1)),
    ] {
        ending.close_records[1] = seal;
        assert_eq!(verify_ending(&ending, ROUND), None);
    }
}
