//! Checks `docs/spec/vectors/threshold.json`. The reference implementation computes every value,
//! and the library must accept it. `UPDATE_VECTORS=1` rewrites the file, which is a format change.

use curve25519_dalek::{RistrettoPoint, Scalar};
use serde_json::{Value, json};
use tally_crypto::bid::{BidLayout, Decoder};
use tally_crypto::threshold::*;

use crate::fixture::{
    Committee, Enrolment, borrow_messages, create_rng, list_mutations, list_non_canonical_variants,
};
use crate::reference::*;

const VECTOR_PATH: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../docs/spec/vectors/threshold.json"
);

fn format_scalars(scalars: &[Scalar]) -> Vec<String> {
    scalars
        .iter()
        .map(|scalar| hex::encode(scalar.as_bytes()))
        .collect()
}

fn format_points(points: impl IntoIterator<Item = RistrettoPoint>) -> Vec<String> {
    points
        .into_iter()
        .map(|point| hex::encode(encode_point(&point)))
        .collect()
}

/// Four dealers, of which dealer 4 cheats node 2 and is disqualified.
fn generate_keys() -> (Committee, Value) {
    let rng = &mut create_rng(1);
    let enrolment = Enrolment::new(4, 3, 2);
    let parameters = &enrolment.parameters;
    let mut dealers: Vec<_> = (1..=4)
        .map(|node| Dealer::new(parameters, node, rng))
        .collect();
    dealers[3].share_errors.push((2, 1, Scalar::ONE));
    let encoded: Vec<_> = dealers
        .iter()
        .map(|dealer| dealer.encode_dealing(parameters))
        .collect();
    let dealings: Vec<_> = (1..)
        .zip(&encoded)
        .map(|(node, dealing)| enrolment.verify(node, &dealing.bytes))
        .collect();

    let complaints = [(4, true), (1, false)].map(|(dealer, is_upheld): (usize, _)| {
        let (dealing, secret) = (&encoded[dealer - 1], enrolment.get_transport_scalar(2));
        let proof = create_complaint(dealing, 2, secret, secret * decode_point(&dealing.bytes[..32]), rng);
        assert_eq!(verify_complaint(parameters, &dealings[dealer - 1], 2, &proof), is_upheld);
        json!({ "dealer": dealer, "complainer": 2, "bytes": hex::encode(proof), "upheld": is_upheld })
    });
    let is_point = |field| field <= 12 || field == 29;
    let original = &encoded[0].bytes;
    let invalid_dealings = [
        ("dealing of another dealer", encoded[1].bytes.clone()),
        (
            "changed encrypted share",
            list_mutations(original, is_point).remove(13),
        ),
        (
            "non-canonical response",
            list_non_canonical_variants(original, is_point)
                .pop()
                .unwrap(),
        ),
    ]
    .map(|(reason, bytes)| {
        assert!(Dealing::verify(parameters, 1, &bytes).is_err());
        json!({ "dealer": 1, "reason": reason, "bytes": hex::encode(bytes) })
    });

    let committee = Committee::combine(&enrolment, &dealings[..3]);
    let combined: Vec<RistrettoPoint> = (1..=12)
        .map(|field| {
            encoded[..3]
                .iter()
                .map(|dealing| decode_point(&dealing.bytes[32 * field..][..32]))
                .sum()
        })
        .collect();
    let parameters_digest = compute_parameters_digest(parameters);
    let combined_bytes: Vec<u8> = combined.iter().flat_map(encode_point).collect();
    let mut transcript = Transcript::new(
        "tally v1 public key set",
        &[&parameters_digest, &combined_bytes],
    );
    assert_eq!(committee.keys.digest(), transcript.derive_digest("digest"));

    let dealing_values = dealers.iter().zip(&encoded).map(|(dealer, dealing)| json!({
        "dealer": dealer.node,
        "ephemeral_secret": hex::encode(dealer.ephemeral_secret.as_bytes()),
        "polynomials": Value::from_iter(dealer.polynomials.iter().map(|polynomial| format_scalars(polynomial))),
        "shares": Value::from_iter((1..=4).map(|node| format_scalars(&dealer.compute_shares(node)))),
        "challenges": format_scalars(&dealing.challenges),
        "dealing_digest": hex::encode(dealing.digest),
        "bytes": hex::encode(&dealing.bytes),
    }));
    let node_values = (1..=4).zip(&enrolment.secrets).map(|(node, secret)| json!({
        "node": node,
        "transport_secret": hex::encode(secret.to_bytes()),
        "transport_key": hex::encode(secret.public_key()),
        "key_share": hex::encode(committee.get_share(node).to_bytes()),
        "verification_keys": format_points(committee.create_holder(node).secrets.iter().map(RistrettoPoint::mul_base)),
    }));
    let value = json!({
        "context": hex::encode(parameters.context),
        "threshold": parameters.threshold,
        "element_count": parameters.element_count,
        "parameters_digest": hex::encode(parameters_digest),
        "nodes": Value::from_iter(node_values),
        "dealings": Value::from_iter(dealing_values),
        "invalid_dealings": invalid_dealings,
        "complaints": complaints,
        "qualified_dealers": [1, 2, 3],
        "combined_commitments": format_points(combined),
        "encryption_keys": Value::from_iter(committee.keys.encryption_keys().iter().map(hex::encode)),
        "key_set_digest": hex::encode(committee.keys.digest()),
    });
    (committee, value)
}

/// Two lanes with one step per element, so that each plaintext is a bid count.
/// The proofs bind the first `bound_size` bytes of each total.
fn decrypt_chunk(committee: &Committee, bound_size: usize) -> Value {
    let rng = &mut create_rng(2);
    let (keys, context, nodes) = (&committee.keys, [2; 32], [1, 2, 4]);
    let histograms = [[3_u32, 2], [0, 6]];
    let ciphertexts = histograms.map(|histogram| {
        let randomness = Scalar::random(rng);
        let mut ciphertext = encode_point(&RistrettoPoint::mul_base(&randomness)).to_vec();
        for (key, count) in keys.encryption_keys().iter().zip(histogram) {
            ciphertext.extend(encode_point(
                &(randomness * decode_point(key) + RistrettoPoint::mul_base(&count.into())),
            ));
        }
        ciphertext
    });
    let totals = ciphertexts.each_ref().map(|ciphertext| EncodedTotal {
        ciphertext: ciphertext[..bound_size].to_vec(),
        bid_count: 6,
    });
    let elements = ciphertexts
        .each_ref()
        .map(|ciphertext| &ciphertext[32..])
        .concat();
    let elements = keys
        .get_backend()
        .decompress(elements.as_chunks().0)
        .unwrap();

    let coefficients = nodes.map(|node| compute_lagrange_coefficient(&nodes, node, 0));
    let mut seed_point = RistrettoPoint::default();
    let (mut share_sets, mut share_set_values) = (Vec::new(), Vec::new());
    for (node, coefficient) in nodes.into_iter().zip(coefficients) {
        let holder = committee.create_holder(node);
        let shares = holder.compute_shares(&totals);
        seed_point += coefficient * shares[4];
        let encoded = holder.prove_shares(&context, &totals, &shares, rng);
        share_set_values.push(json!({
            "node": node,
            "lane_coefficients": format_scalars(&encoded.lane_coefficients),
            "key_coefficients": format_scalars(&encoded.key_coefficients),
            "challenges": format_scalars(&encoded.challenges),
            "bytes": hex::encode(&encoded.bytes),
        }));
        share_sets.push((node, encoded.bytes));
    }
    let invalid_share_sets =
        [("changed lane share", 0), ("changed seed share", 4)].map(|(reason, index)| {
            let holder = committee.create_holder(3);
            let mut shares = holder.compute_shares(&totals);
            shares[index] = -shares[index];
            let bytes = holder.prove_shares(&context, &totals, &shares, rng).bytes;
            assert!(verify_decryption_shares(keys, &context, &totals, 3, &bytes).is_err());
            json!({ "node": 3, "reason": reason, "bytes": hex::encode(bytes) })
        });

    let dkg_context = &committee.parameters.context;
    let seed = Transcript::new(
        "tally v1 public seed",
        &[dkg_context, &encode_point(&seed_point)],
    )
    .derive_digest("seed");
    let decoder = Decoder::new(BidLayout::new(2, 1, 6).unwrap());
    let decryption = decrypt_totals(
        keys,
        &decoder,
        &context,
        &totals,
        &elements,
        &borrow_messages(&share_sets),
    );
    assert_eq!(
        decryption.map(|decryption| (decryption.get_histograms(), decryption.seed)),
        Ok((Ok(histograms.map(Vec::from).into()), seed))
    );
    json!({
        "chunk_context": hex::encode(context),
        "totals": ciphertexts.map(|ciphertext| json!({ "ciphertext": hex::encode(ciphertext), "bid_count": 6 })),
        "seed_base": hex::encode(encode_point(&derive_seed_base(dkg_context))),
        "share_sets": share_set_values,
        "invalid_share_sets": invalid_share_sets,
        "lagrange_coefficients": format_scalars(&coefficients),
        "plaintexts": histograms,
        "seed_point": hex::encode(encode_point(&seed_point)),
        "seed": hex::encode(seed),
    })
}

fn repair_share(committee: &Committee) -> Value {
    let rng = &mut create_rng(3);
    let secret = TransportSecret::generate(rng);
    let request = RepairRequest {
        node: 3,
        helpers: vec![1, 2, 4],
        transport_key: secret.public_key(),
    };
    let (mut contributions, mut contribution_values) = (Vec::new(), Vec::new());
    for &helper in &request.helpers {
        let holder = committee.create_holder(helper);
        let masks = holder.derive_masks(&request, |peer| {
            RistrettoPoint::mul_base(&committee.create_holder(peer).secrets[3])
        });
        let bytes = holder.encode_contribution(&request, &masks, Scalar::random(rng));
        // The mask commitments do not depend on the ephemeral key.
        let from_library = create_repair_contribution(
            &committee.keys,
            committee.get_share(helper),
            &request,
            &mut create_rng(4),
        );
        assert_eq!(from_library.unwrap()[5 * 32..], bytes[5 * 32..]);
        let mask_values = masks
            .iter()
            .map(|(peer, masks)| json!({ "peer": peer, "scalars": format_scalars(masks) }));
        contribution_values.push(json!({ "helper": helper, "masks": Value::from_iter(mask_values), "bytes": hex::encode(&bytes) }));
        contributions.push((helper, bytes));
    }
    let share = combine_repair_contributions(
        &committee.keys,
        &request,
        &secret,
        &borrow_messages(&contributions),
    );
    assert_eq!(share.unwrap().to_bytes(), committee.get_share(3).to_bytes());
    json!({
        "node": request.node,
        "helpers": request.helpers,
        "transport_secret": hex::encode(secret.to_bytes()),
        "transport_key": hex::encode(request.transport_key),
        "request_digest": hex::encode(committee.create_holder(1).compute_request_digest(&request)),
        "contributions": contribution_values,
    })
}

#[test]
fn committed_vectors_match_the_reference_and_the_library() {
    let (committee, key_generation) = generate_keys();
    let vectors = json!({
        "key_generation": key_generation,
        "decryption": decrypt_chunk(&committee, 96),
        "decryption_v5": decrypt_chunk(&committee, 32),
        "repair": repair_share(&committee),
    });
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(VECTOR_PATH, format!("{vectors:#}\n")).unwrap();
    }
    let committed: Value = serde_json::from_slice(&std::fs::read(VECTOR_PATH).unwrap()).unwrap();
    assert!(
        committed == vectors,
        "{VECTOR_PATH} differs from the computed vectors"
    );
}
