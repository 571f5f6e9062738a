//! The test vectors in `docs/spec/vectors/awards.json`. Running this test with `UPDATE_VECTORS=1`
//! rewrites them, which is a change of the wire format.

use serde_json::{Value, json};

use super::*;

const PATH: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../docs/spec/vectors/awards.json"
);
const BOUNDS: LaneBounds = LaneBounds {
    demand: 2,
    supply: 5,
};
/// A demand above the four declarers that would haul.
const SHORT_DEMAND: u32 = 7;
const CLEARING_STEP: u16 = 5;

#[test]
fn committed_vectors_are_current() {
    let vectors = json!({
        "version": 4,
        "exchange_seed": hex::encode(EXCHANGE_SEED),
        "round_context": hex::encode(ROUND_CONTEXT),
        "lane_context": hex::encode(LANE_CONTEXT),
        "lanes": describe_lanes(true),
    });
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(PATH, format!("{vectors:#}\n")).unwrap();
    }
    let committed: Value = serde_json::from_slice(&std::fs::read(PATH).unwrap()).unwrap();
    assert!(
        committed == vectors,
        "{PATH} differs from this implementation's output"
    );
}

#[test]
fn vectors_of_version_3_are_unchanged() {
    let bytes = std::fs::read(PATH.replace("awards.json", "awards-v3.json")).unwrap();
    let committed: Value = serde_json::from_slice(&bytes).unwrap();
    assert!(committed["lanes"] == describe_lanes(false));
}

fn describe_lanes(has_win_proofs: bool) -> Value {
    Value::from_iter((1..=4).map(|k| {
        let mut round = TestRound::new(10, k, SCHEMES[usize::from(k + 1) % 2]);
        round.key = round.key.with_win_proofs(has_win_proofs);
        describe_lane(round)
    }))
}

fn describe_lane(mut round: TestRound) -> Value {
    let lane = round.create_lane(&[5, 9, 5, 1, 5], CLEARING_STEP);
    let (answers, positions) = (
        round.decrypt_lane(&lane),
        round.list_positions(&lane, BOUNDS),
    );
    let decisions = decide_lane(BOUNDS.demand, &answers);
    let describe_declarer = |(rank, declarer): (usize, &Declarer)| {
        let (position, counts) = (positions[rank], round.count_answers(&lane, rank));
        let [notice, relisted_notice] = [decisions[rank], Decision::Relisted].map(|decision| {
            let notice = round.seal_notice(&position, decision, counts);
            assert_eq!(
                position.open_notice(&declarer.secret, &notice),
                Some(Ok(decision))
            );
            hex::encode(notice)
        });
        json!({
            "seed": hex::encode(declarer.context),
            "context": hex::encode(declarer.context),
            "step": declarer.secret.step(),
            "randomness": hex::encode(declarer.secret.randomness.as_bytes()),
            "ciphertext": hex::encode(&declarer.bid[..round.key.layout.ciphertext_size()]),
            "folded_bid": hex::encode(declarer.folded_bid.as_flattened()),
            "declaration": hex::encode(&declarer.declaration),
            "answer": answers[rank] as u8,
            "ahead": hex::encode(position.ahead.as_flattened()),
            "decision": match decisions[rank] {
                Decision::AbovePrice => "above_price",
                Decision::Awarded => "awarded",
                Decision::Outranked => "outranked",
                Decision::Relisted => "relisted",
            },
            "notice": notice,
            "relisted_notice": relisted_notice,
            "disclosure": hex::encode(position.disclose_notice(&declarer.secret).unwrap()),
        })
    };
    let (total, counts) = (positions[0].total, round.count_answers(&lane, 0)[1]);
    let opening = open_total(&round.key, &round.secret, &LANE_CONTEXT, &total, counts).unwrap();
    let shortfall = Shortfall {
        key: &round.key,
        context: LANE_CONTEXT,
        demand: SHORT_DEMAND,
        total,
    };
    json!({
        "step_count": round.key.layout.step_count(),
        "steps_per_element": round.key.layout.steps_per_element(),
        "carrier_count": round.key.layout.carrier_count(),
        "public_keys": round.bid_keys.iter().map(hex::encode).collect::<Vec<_>>(),
        "award_rule": round.key.scheme() as u8,
        "award_key": hex::encode(round.secret.get_public_keys().as_flattened()),
        "demand": BOUNDS.demand,
        "supply": BOUNDS.supply,
        "clearing_step": CLEARING_STEP,
        "declarers": lane.iter().enumerate().map(describe_declarer).collect::<Vec<_>>(),
        "total": hex::encode(total.as_flattened()),
        "opening": hex::encode(opening),
        "short_demand": SHORT_DEMAND,
        "shortfall_proof": hex::encode(shortfall.prove(&round.secret, counts).unwrap()),
    })
}
