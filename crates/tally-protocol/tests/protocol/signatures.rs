//! The cases on which Ed25519 verifiers disagree, decided by ZIP 215.

use std::collections::BTreeSet;

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use tally_protocol::*;

use crate::fixture::*;

pub const MESSAGE: Digest = Digest([0x33; 32]);

/// Returns the encoding of `y = p + offset`, where `p = 2^255 - 19`.
fn encode_unreduced(offset: u8) -> [u8; 32] {
    let mut bytes = [0xff; 32];
    (bytes[0], bytes[31]) = (0xed + offset, 0x7f);
    bytes
}

/// Returns all 14 encodings of the 8 points of small order.
fn list_small_order_encodings() -> BTreeSet<[u8; 32]> {
    let encodings = EIGHT_TORSION
        .iter()
        .map(|point| point.compress().0)
        .chain([0, 1].map(encode_unreduced));
    let with_both_signs = |bytes: [u8; 32]| {
        let mut negated = bytes;
        negated[31] ^= 0x80;
        [bytes, negated]
    };
    encodings.flat_map(with_both_signs).collect()
}

fn join_signature(commitment: [u8; 32], response: [u8; 32]) -> Signature {
    Signature(
        [commitment, response]
            .as_flattened()
            .try_into()
            .expect("64 bytes"),
    )
}

/// Returns a description, a key, a signature on [`MESSAGE`] and whether it is valid.
pub fn list_edge_cases() -> Vec<(&'static str, PublicKey, Signature, bool)> {
    let (key, signature) = (derive_key(1).public_key(), derive_key(1).sign(&MESSAGE));
    // Adding the group order, as `-1 + 1`, leaves the response unchanged modulo that order.
    let (mut unreduced, mut carry) = (signature, 1);
    for (byte, addend) in unreduced.0[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        carry += u16::from(*byte) + u16::from(addend);
        (*byte, carry) = (carry as u8, carry >> 8);
    }
    let (identity, torsion) = (EIGHT_TORSION[0].compress().0, EIGHT_TORSION[1].compress().0);
    let mut off_curve = [0; 32];
    off_curve[0] = 2;
    let sign_trivially = |commitment| join_signature(commitment, [0; 32]);
    vec![
        ("ordinary", key, signature, true),
        (
            "signature of another key",
            derive_key(2).public_key(),
            signature,
            false,
        ),
        ("S is not below the group order", key, unreduced, false),
        (
            "only the cofactored equation holds",
            PublicKey(identity),
            sign_trivially(torsion),
            true,
        ),
        (
            "R is not canonical",
            PublicKey(identity),
            sign_trivially(encode_unreduced(1)),
            true,
        ),
        (
            "A is not canonical",
            PublicKey(encode_unreduced(1)),
            sign_trivially(identity),
            true,
        ),
        (
            "R is not on the curve",
            PublicKey(identity),
            sign_trivially(off_curve),
            false,
        ),
        (
            "A is not on the curve",
            PublicKey(off_curve),
            sign_trivially(identity),
            false,
        ),
    ]
}

#[test]
fn edge_cases_get_the_same_verdict_with_and_without_the_cache() {
    let cache = SignatureCache::default();
    for (description, key, signature, expected) in [list_edge_cases(), list_edge_cases()].concat() {
        assert_eq!(key.verify(&MESSAGE, &signature), expected, "{description}");
        assert_eq!(
            cache.verify(&key, &MESSAGE, &signature),
            expected,
            "{description}"
        );
    }
}

#[test]
fn all_196_small_order_combinations_verify() {
    let encodings = list_small_order_encodings();
    assert_eq!(encodings.len(), 14);
    for (key, commitment) in encodings
        .iter()
        .flat_map(|key| encodings.iter().map(move |point| (key, point)))
    {
        assert!(PublicKey(*key).verify(&MESSAGE, &join_signature(*commitment, [0; 32])));
    }
}

#[test]
fn small_order_keys_are_refused_in_rosters_and_committees() {
    for key in list_small_order_encodings().into_iter().map(PublicKey) {
        let mut manifest = create_manifest(1);
        get_carrier_mut(&mut manifest, 1).public_key = key;
        assert_error(manifest.validate(), "key of carrier \"C1\" is invalid");
        let mut file = create_committee_file(4, 3);
        assert_error(
            Committee::new(CommitteeFile {
                exchange_key: key,
                ..file.clone()
            }),
            "exchange_key",
        );
        file.members[1].public_key = key;
        assert_error(Committee::new(file), "node 2 is not a valid");
    }
}

#[test]
fn second_encoding_of_a_point_is_not_a_valid_key() {
    let encodings = (2..19).map(encode_unreduced);
    let points: Vec<_> = encodings
        .filter_map(|bytes| Some((bytes, CompressedEdwardsY(bytes).decompress()?)))
        .collect();
    assert!(!points.is_empty());
    for (bytes, point) in points {
        assert!(!PublicKey(bytes).is_valid());
        assert!(PublicKey(point.compress().0).is_valid());
    }
}

#[test]
fn debug_output_of_a_signing_key_omits_the_seed() {
    assert!(!format!("{:?}", derive_key(0xab)).contains("abab"));
}
