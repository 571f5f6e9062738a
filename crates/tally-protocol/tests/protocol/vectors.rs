//! Pins the bytes in `docs/spec/vectors/protocol.json`. `UPDATE_VECTORS=1` rewrites the file.

use borsh::BorshSerialize;
use serde_json::{Value, json};
use tally_protocol::encoding::encode;
use tally_protocol::*;

use crate::fixture::*;
use crate::signatures::{MESSAGE, list_edge_cases};

const SAMPLE_DIGEST: Digest = Digest([0x44; 32]);
const SAMPLE_TIME: Timestamp = Timestamp(1_800_000_600_000);

fn encode_hex(value: &impl BorshSerialize) -> String {
    hex::encode(encode(value))
}

fn describe_statement<T: Statement>(committee: &Committee, name: &str, statement: &T) -> Value {
    let digest = statement.get_digest(committee);
    json!({
        "name": name,
        "domain": T::DOMAIN,
        "encoding": encode_hex(statement),
        "digest": digest,
        "signature_of_node_1": derive_key(1).sign(&digest),
    })
}

fn list_proposals(round: &VerifiedRound) -> [(&'static str, Proposal); 7] {
    let proposals = [
        ("Open", Motion::Open(round.certified().manifest.clone())),
        (
            "Extend",
            Motion::Extend {
                close_time: SAMPLE_TIME,
            },
        ),
        (
            "Cancel",
            Motion::Cancel {
                reason: "Wrong lanes".to_owned(),
            },
        ),
        (
            "LateVoid",
            Motion::LateVoid {
                reason: "Lost shares".to_owned(),
            },
        ),
        (
            "Release",
            Motion::Release {
                close_time: SAMPLE_TIME,
            },
        ),
        (
            "WithdrawLanes",
            Motion::WithdrawLanes {
                lanes: vec![LaneIndex(0), LaneIndex(2)],
                reason: "Wrong grid".to_owned(),
            },
        ),
        (
            "Void",
            Motion::Void {
                reason: "Lost shares".to_owned(),
            },
        ),
    ];
    proposals.map(|(name, motion)| {
        (
            name,
            Proposal {
                round: ROUND,
                motion,
            },
        )
    })
}

fn list_records(
    committee: &Committee,
    signed_proposal: SignedProposal,
    checkpoint: Checkpoint,
    summary: ResultSummary,
) -> [(&'static str, RecordBody); 22] {
    let (digest, signature, time) = (SAMPLE_DIGEST, Signature([0x55; 64]), SAMPLE_TIME);
    [
        (
            "TransportKey",
            RecordBody::TransportKey {
                sequence: 2,
                key: [0x66; 32],
            },
        ),
        ("Propose", RecordBody::Propose(signed_proposal)),
        ("Approve", RecordBody::Approve(digest)),
        (
            "Decline",
            RecordBody::Decline {
                proposal: digest,
                reason: "min_bids".to_owned(),
            },
        ),
        ("Timeout", RecordBody::Timeout(TimeoutPhase::Dealings)),
        ("Dealing", RecordBody::Dealing(vec![1, 2, 3])),
        (
            "Complaint",
            RecordBody::Complaint {
                dealer: NodeId(4),
                proof: vec![1, 2, 3],
            },
        ),
        ("Confirm", RecordBody::Confirm(committee.nodes())),
        ("EndorseKeys", RecordBody::EndorseKeys(signature)),
        (
            "Seal",
            RecordBody::Seal {
                kind: ItemKind::Claim,
                deadline: time,
            },
        ),
        (
            "Shares",
            RecordBody::Shares {
                chunk: 1,
                shares: vec![1, 2, 3],
            },
        ),
        (
            "EndorseResult",
            RecordBody::EndorseResult {
                summary,
                signature,
                time,
            },
        ),
        (
            "EndorseCheckpoint",
            RecordBody::EndorseCheckpoint {
                checkpoint,
                signature,
            },
        ),
        (
            "Retry",
            RecordBody::Confirm(committee.nodes()).with_attempt(2),
        ),
        ("RestartKeyGeneration", RecordBody::RestartKeyGeneration(1)),
        ("NoKeyShare", RecordBody::NoKeyShare),
        ("Decrypted", RecordBody::Decrypted),
        (
            "DatedSeal",
            RecordBody::DatedSeal {
                kind: ItemKind::Bid,
                deadline: time,
                time: Timestamp(time.0 + 4_000),
            },
        ),
        ("Hold", RecordBody::Hold { close_time: time }),
        ("HoldsShare", RecordBody::HoldsShare),
        (
            "Plaintext",
            RecordBody::Plaintext {
                chunk: 1,
                plaintext: vec![1, 2, 3],
            },
        ),
        (
            "CheckShares",
            RecordBody::CheckShares {
                plaintexts: vec![hash_plaintext(&[1, 2, 3])],
                shares: vec![4, 5],
            },
        ),
    ]
}

fn describe_statements(
    round: &VerifiedRound,
    summary: ResultSummary,
    claims: &[Claim],
) -> Vec<Value> {
    let committee = round.committee();
    let digest = SAMPLE_DIGEST;
    let checkpoint = Checkpoint {
        round: ROUND,
        conclusion: Conclusion::completed(summary, claims),
    };
    let cancellation = Checkpoint {
        round: ROUND,
        conclusion: Conclusion::Cancelled(digest),
    };
    let late_void = Checkpoint {
        round: ROUND,
        conclusion: Conclusion::VoidedLate {
            proposal: digest,
            defaulters: committee.nodes(),
        },
    };
    let late_void_with_events = Checkpoint {
        round: ROUND,
        conclusion: Conclusion::from_cancellation(digest, Some(committee.nodes()), summary.events),
    };
    let proposals = list_proposals(round);
    let signed_proposal =
        SignedProposal::new(committee, &derive_key(EXCHANGE), proposals[1].1.clone());
    let records = list_records(committee, signed_proposal, checkpoint, summary);
    let refusals = [
        (
            "Submission",
            RefusalScope::Submission(digest, Reason::BadSignature),
        ),
        (
            "Items",
            RefusalScope::Items(ItemKind::Bid, vec![(ItemId(digest.0), Reason::Late)]),
        ),
    ];

    let mut statements = vec![
        describe_statement(committee, "RoundKeys", &round.certified().keys.statement),
        describe_statement(
            committee,
            "SubmissionHeader",
            create_submission(committee).header(),
        ),
        describe_statement(
            committee,
            "OutcomeRoot",
            &create_receipts(committee)[0].certificate.statement,
        ),
        describe_statement(committee, "ResultSummary", &summary),
        describe_statement(committee, "Checkpoint Completed", &checkpoint),
        describe_statement(committee, "Checkpoint Cancelled", &cancellation),
        describe_statement(
            committee,
            "Checkpoint CancelledWithEvents",
            &late_void_with_events,
        ),
        describe_statement(committee, "Checkpoint VoidedLate", &late_void),
    ];
    statements.extend(proposals.map(|(name, proposal)| {
        describe_statement(committee, &format!("Proposal {name}"), &proposal)
    }));
    statements.extend(records.map(|(name, body)| {
        describe_statement(
            committee,
            &format!("Record {name}"),
            &Record { round: ROUND, body },
        )
    }));
    statements.extend(refusals.map(|(name, scope)| {
        describe_statement(
            committee,
            &format!("Refusal {name}"),
            &Refusal {
                round: ROUND,
                scope,
            },
        )
    }));
    statements
}

fn create_vectors() -> Value {
    let round = create_round(4);
    let (committee, manifest, keys) = (
        round.committee(),
        round.manifest(),
        &round.certified().keys.statement,
    );
    let (result, claims, submission) = (
        create_result(&round),
        create_claims(0, 0..3),
        create_submission(committee),
    );
    let parameters = get_dkg_parameters(
        committee,
        ROUND,
        keys.manifest,
        round.layout(),
        keys.transport_keys.clone(),
    );
    let award = &draw_awards(manifest, &result, &claims)[0];
    let carrier = &manifest.carriers[0].public_key;
    let describe_receipt = |receipt: &Receipt| json!({ "leaf": receipt.outcome.get_leaf(), "encoding": encode_hex(receipt) });
    let signature_cases = list_edge_cases().into_iter().map(|(name, key, signature, is_valid)| {
        json!({ "name": name, "message": MESSAGE, "key": key, "signature": signature, "is_valid": is_valid, "is_valid_key": key.is_valid() })
    });
    json!({
        "committee": { "toml": committee.to_toml(), "id": committee.id() },
        "signatures": signature_cases.collect::<Vec<_>>(),
        "manifest": { "value": manifest, "encoding": encode_hex(manifest), "digest": manifest.get_digest() },
        "round": {
            "encoding": encode_hex(round.certified()),
            "digest": round.digest(),
            "dkg_context": Digest(parameters.context),
            "bid_context_of_carrier_0_lane_2": Digest(round.get_bid_context(carrier, LaneIndex(2))),
            "claim_context_of_carrier_0_lane_2": Digest(round.get_claim_context(carrier, LaneIndex(2))),
        },
        "submission": {
            "encoding": hex::encode(submission.bytes()),
            "id": submission.id(),
            "item_ids": submission.header().item_ids,
        },
        "receipts": create_receipts(committee).iter().map(describe_receipt).collect::<Vec<_>>(),
        "reasons": Reason::ALL.iter().map(|reason| json!({ "code": reason, "encoding": encode_hex(reason) })).collect::<Vec<_>>(),
        "result": {
            "encoding": encode_hex(&result),
            "closed_set": result.certificate.statement.closed_set,
            "share_context_of_chunk_0": Digest(create_set(&round, &[4, 3, 2, 0]).get_share_context(0)),
        },
        "awards": { "claims": encode_hex(&claims), "winners": award.winners, "unsuccessful": award.unsuccessful },
        "statements": describe_statements(&round, result.certificate.statement, &claims),
    })
}

#[test]
fn committed_vectors_are_current() {
    let path = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../docs/spec/vectors/protocol.json"
    );
    let vectors = create_vectors();
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(path, format!("{vectors:#}\n")).unwrap();
    }
    let committed: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    for (name, value) in vectors.as_object().unwrap() {
        assert_eq!(&committed[name], value, "the format of {name} has changed");
    }
}
