//! The test vectors in `docs/spec/vectors/bids.json`. Running this test with `UPDATE_VECTORS=1`
//! rewrites them, which is a change of the wire format.

use serde_json::{Value, json};

use super::reference::Trace;
use super::*;

const PATH: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../docs/spec/vectors/bids.json"
);

#[test]
fn committed_vectors_are_current() {
    let layouts = [(8, 1, 5), (8, 2, 5), (8, 3, 5), (8, 4, 5), (256, 3, 40_000)];
    let vectors = json!({
        "version": 1,
        "generators": encode_points(&reference::derive_generators(40)),
        "rounds": layouts.map(|(steps, k, carriers)| describe_round(TestRound::new(steps, k, carriers))),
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

fn describe_round(mut round: TestRound) -> Value {
    let layout = round.layout;
    let steps = [Some(0), Some(4), Some(layout.step_count() - 1), None];
    let bids = steps.map(|step| round.encrypt_step(step));
    let mut total = LaneTotal::new(layout);
    let describe_bid = |(bid, secret): &(Vec<u8>, BidSecret)| {
        assert_eq!(round.verify_one(CONTEXT, bid), Ok(()));
        total.add_encoded(bid).unwrap();
        json!({
            "step": secret.step(),
            "randomness": hex::encode(secret.randomness.as_bytes()),
            "bid": hex::encode(bid),
            "trace": describe_trace(reference::verify_bid(&round, &CONTEXT, bid).unwrap()),
        })
    };
    let valid_bids: Vec<Value> = bids.iter().map(describe_bid).collect();
    let elements = round.decrypt_elements(&total.to_bytes());
    json!({
        "step_count": layout.step_count(),
        "steps_per_element": layout.steps_per_element(),
        "carrier_count": layout.carrier_count(),
        "radices": layout.bid_shape().radices().collect::<Vec<_>>(),
        "bid_size": layout.bid_size(),
        "secret_keys": encode_scalars(&round.secret_keys),
        "public_keys": encode_points(&round.key_points),
        "key_digest": hex::encode(round.key.digest()),
        "context": hex::encode(CONTEXT),
        "valid_bids": valid_bids,
        "invalid_bids": list_invalid_bids(&mut round, &bids[1].0),
        "total": hex::encode(total.to_bytes()),
        "decrypted_elements": encode_points(&elements.export_points()),
        "histogram": Decoder::new(layout).decode_lane(&elements, 4).unwrap().get_histogram().unwrap(),
        "claims": list_claims(&mut round, &bids[1]),
    })
}

fn list_invalid_bids(round: &mut TestRound, bid: &[u8]) -> Vec<Value> {
    let (point_count, last_field) = (round.count_bid_points(), bid.len() / FIELD_SIZE - 1);
    let mut double_vote = vec![Scalar::ZERO; round.layout.element_count()];
    double_vote[0] = Scalar::from(2u8);
    let cases = [
        ("another context", [8; 32], bid.to_vec()),
        ("C_0 plus G", CONTEXT, shift_point(bid, 1, G)),
        (
            "z_A plus 1",
            CONTEXT,
            shift_scalar(bid, last_field - 1, Scalar::ONE),
        ),
        (
            "z plus 1",
            CONTEXT,
            shift_scalar(bid, last_field, Scalar::ONE),
        ),
        (
            "plaintext 2 at step 0",
            CONTEXT,
            round.forge_bid(&double_vote, 0),
        ),
        (
            "R with bit 255 set",
            CONTEXT,
            list_non_canonical(bid, 0, point_count).remove(0),
        ),
        (
            "z plus the order",
            CONTEXT,
            list_non_canonical(bid, last_field, point_count).remove(1),
        ),
        ("a trailing byte", CONTEXT, [bid, &[0]].concat()),
    ];
    let describe_case = |(name, context, bytes): (&str, Context, Vec<u8>)| {
        json!({
            "name": name,
            "context": hex::encode(context),
            "bid": hex::encode(&bytes),
            "verdict": name_verdict(Err(round.verify_one(context, &bytes).unwrap_err())),
        })
    };
    cases.into_iter().map(describe_case).collect()
}

fn list_claims(round: &mut TestRound, (bid, secret): &(Vec<u8>, BidSecret)) -> Vec<Value> {
    let mut make_proof = |clearing_step| round.prove_claim(bid, secret, clearing_step);
    let (at_step, above_step) = (make_proof(4), make_proof(7));
    let non_canonical = list_non_canonical(&at_step, 4, 4).remove(1);
    let cases = [
        (4, &at_step),
        (7, &above_step),
        (3, &at_step),
        (4, &non_canonical),
    ];
    let describe_case = |(clearing_step, proof): (u16, &Vec<u8>)| {
        let verdict = verify_claim(&round.key, &CONTEXT, bid, clearing_step, proof);
        let trace = reference::verify_claim(round, &CONTEXT, bid, clearing_step, proof);
        assert_eq!(verdict.err(), trace.as_ref().err().copied());
        json!({
            "bid_index": 1,
            "clearing_step": clearing_step,
            "proof": hex::encode(proof),
            "verdict": name_verdict(verdict),
            "trace": trace.ok().map(describe_trace),
        })
    };
    cases.into_iter().map(describe_case).collect()
}

fn describe_trace(trace: Trace) -> Value {
    json!({
        "coefficients": encode_scalars(&trace.coefficients),
        "folded_key": hex::encode(trace.key.compress().0),
        "folded_element": hex::encode(trace.element.compress().0),
        "challenge": hex::encode(trace.challenge.as_bytes()),
        "responses": trace.responses.iter().map(|digit| encode_scalars(digit)).collect::<Vec<_>>(),
        "value": hex::encode(trace.value.as_bytes()),
    })
}

fn name_verdict(verdict: Result<(), BidError>) -> &'static str {
    match verdict {
        Ok(()) => "valid",
        Err(BidError::Malformed) => "malformed",
        Err(BidError::InvalidProof) => "invalid_proof",
    }
}

fn encode_points(points: &[RistrettoPoint]) -> Vec<String> {
    points
        .iter()
        .map(|point| hex::encode(point.compress().0))
        .collect()
}

fn encode_scalars(scalars: &[Scalar]) -> Vec<String> {
    scalars
        .iter()
        .map(|scalar| hex::encode(scalar.as_bytes()))
        .collect()
}
