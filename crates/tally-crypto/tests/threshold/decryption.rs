//! Decryption shares, their proofs and their combination.

use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT;
use curve25519_dalek::{RistrettoPoint, Scalar};
use rand::seq::SliceRandom;
use tally_crypto::bid::{BidLayout, Decoder, EncryptionKey, LaneTotal, encrypt_bid};
use tally_crypto::threshold::*;
use tally_crypto::{Context, PointBatch, RootSecret};

use crate::fixture::{
    Committee, Enrolment, borrow_messages, create_rng, list_mutations, list_non_canonical_variants,
};
use crate::reference::{compute_lagrange_coefficient, decode_point};

pub const CONTEXT: Context = [2; 32];

/// A committee with two lane totals at 3 steps per element.
pub struct Round {
    pub committee: Committee,
    pub decoder: Decoder,
    pub totals: Vec<EncodedTotal>,
    pub elements: PointBatch,
    pub histograms: Vec<Vec<u32>>,
}

impl Round {
    pub fn new(committee: Committee) -> Self {
        let step_count = (3 * committee.parameters.element_count as u16).min(256);
        let layout = BidLayout::new(step_count, 3, 10).unwrap();
        let key = EncryptionKey::new(layout, &committee.keys.encryption_keys()).unwrap();
        let rng = &mut create_rng(5);
        let (mut totals, mut histograms) = (Vec::new(), Vec::new());
        let mut elements = key.get_backend().create_identities(0);
        for steps in [
            &[0, 1, 1, step_count - 1][..],
            &[2, 2, 2, 0, step_count / 2],
        ] {
            let mut total = LaneTotal::new(layout);
            let mut histogram = vec![0; step_count.into()];
            for &step in steps {
                total
                    .add_encoded(
                        &encrypt_bid(
                            &key,
                            &RootSecret::from_seed(&[1; 32]),
                            &[3; 32],
                            Some(step),
                            rng,
                        )
                        .unwrap()
                        .0,
                    )
                    .unwrap();
                histogram[usize::from(step)] += 1;
            }
            elements.append(&total.get_elements());
            totals.push(EncodedTotal {
                ciphertext: total.get_base().compress().into_flattened(),
                bid_count: steps.len() as u32,
            });
            histograms.push(histogram);
        }
        Self {
            committee,
            decoder: Decoder::new(layout),
            totals,
            elements,
            histograms,
        }
    }

    pub fn create_shares(&self, nodes: impl IntoIterator<Item = u8>) -> Vec<(u8, Vec<u8>)> {
        let create = |node| {
            let (keys, share) = (&self.committee.keys, self.committee.get_share(node));
            (
                node,
                create_decryption_shares(keys, share, &CONTEXT, &self.totals, &mut create_rng(1)),
            )
        };
        nodes.into_iter().map(create).collect()
    }

    /// Returns a share set with `offset` added to each listed share, proved with the true key.
    fn falsify_shares(&self, node: u8, errors: &[(usize, RistrettoPoint)]) -> (u8, Vec<u8>) {
        let holder = self.committee.create_holder(node);
        let mut shares = holder.compute_shares(&self.totals);
        for (index, offset) in errors {
            shares[*index] += offset;
        }
        (
            node,
            holder
                .prove_shares(&CONTEXT, &self.totals, &shares, &mut create_rng(1))
                .bytes,
        )
    }

    fn verify(&self, node: u8, shares: &[u8]) -> Result<(), ThresholdError> {
        self.compare_backends(|keys| {
            verify_decryption_shares(keys, &CONTEXT, &self.totals, node, shares)
        })
    }

    pub fn decrypt(&self, shares: &[(u8, Vec<u8>)]) -> Result<Decryption, ThresholdError> {
        let shares = borrow_messages(shares);
        self.compare_backends(|keys| {
            decrypt_totals(
                keys,
                &self.decoder,
                &CONTEXT,
                &self.totals,
                &self.elements,
                &shares,
            )
        })
    }

    /// Returns the result of `operation`, after checking that the portable backend agrees.
    fn compare_backends<T: PartialEq + std::fmt::Debug>(
        &self,
        operation: impl Fn(&PublicKeySet) -> T,
    ) -> T {
        let result = operation(&self.committee.keys);
        assert_eq!(operation(&self.committee.portable_keys), result);
        result
    }
}

fn name_nodes(nodes: &[u8]) -> ThresholdError {
    ThresholdError::InvalidShares {
        nodes: nodes.to_vec(),
    }
}

#[test]
fn full_size_round_decrypts_after_a_complaint_disqualifies_a_dealer() {
    let enrolment = Enrolment::new(21, 14, 86);
    let mut dealings = enrolment.deal_honestly(1..=14);
    dealings.push(enrolment.deal_with_errors(15, vec![(9, 85, Scalar::ONE)]));
    let complaints = enrolment.open(&dealings, 9).unwrap_err();
    assert_eq!((complaints.len(), complaints[0].dealer), (1, 15));
    dealings.retain(|dealing| {
        !verify_complaint(&enrolment.parameters, dealing, 9, &complaints[0].proof)
    });
    assert_eq!(dealings.len(), 14);

    let round = Round::new(Committee::combine(&enrolment, &dealings));
    assert_eq!(
        round
            .decrypt(&round.create_shares(8..=21))
            .unwrap()
            .get_histograms()
            .unwrap(),
        round.histograms
    );
}

#[test]
fn any_threshold_subset_gives_the_same_histograms_and_seed() {
    // Most subsets of the 64-node committee have numerators too large for the addition chain.
    for (node_count, threshold, subset_count) in [(1, 1, 1), (4, 3, 12), (21, 14, 100), (64, 33, 4)]
    {
        let round = Round::new(Committee::generate(node_count, threshold, 2));
        let mut shares = round.create_shares(1..=node_count);
        let expected = round.decrypt(&shares[..threshold.into()]).unwrap();
        assert_eq!(expected.get_histograms().unwrap(), round.histograms);
        let rng = &mut create_rng(1);
        for _ in 0..subset_count {
            shares.shuffle(rng);
            assert_eq!(
                round.decrypt(&shares[..threshold.into()]).unwrap(),
                expected
            );
        }
    }
}

#[test]
fn thirteen_shares_do_not_decrypt() {
    let round = Round::new(Committee::generate(21, 14, 2));
    let shares = round.create_shares(1..=15);
    for node_count in [0, 13, 15] {
        let error = round.decrypt(&shares[..node_count]).unwrap_err();
        assert_eq!(
            error,
            ThresholdError::WrongNodeCount {
                node_count,
                threshold: 14
            }
        );
    }
    // Without that check, the polynomial's degree still prevents it.
    let interpolate_keys = |node_count: u8| {
        let nodes: Vec<u8> = (1..=node_count).collect();
        let holders: Vec<_> = nodes
            .iter()
            .map(|&node| round.committee.create_holder(node))
            .collect();
        [0, 1].map(|key| {
            let terms = holders.iter().map(|holder| {
                compute_lagrange_coefficient(&nodes, holder.node, 0) * holder.secrets[key]
            });
            RistrettoPoint::mul_base(&terms.sum())
        })
    };
    for (index, key) in round.committee.keys.encryption_keys().iter().enumerate() {
        assert_ne!(interpolate_keys(13)[index], decode_point(key));
        assert_eq!(interpolate_keys(14)[index], decode_point(key));
    }
}

#[test]
fn index_zero_and_repeated_nodes_are_errors() {
    let round = Round::new(Committee::generate(4, 3, 2));
    assert_eq!(
        round.decrypt(&round.create_shares([2, 2, 2])),
        Err(ThresholdError::RepeatedNode { node: 2 })
    );
    let mut shares = round.create_shares([1, 2, 3]);
    for node in [0, 5, 255] {
        shares[0].0 = node;
        let expected = ThresholdError::InvalidNode {
            node,
            node_count: 4,
        };
        assert_eq!(round.decrypt(&shares).unwrap_err(), expected);
        assert_eq!(round.verify(node, &shares[0].1).unwrap_err(), expected);
    }
    shares[0].0 = 4;
    assert_eq!(round.decrypt(&shares), Err(name_nodes(&[4])));
}

#[test]
fn errors_that_cancel_within_a_share_set_are_refused() {
    let round = Round::new(Committee::generate(4, 3, 2));
    assert_eq!(round.verify(1, &round.falsify_shares(1, &[]).1), Ok(()));
    let (plus, minus) = (RISTRETTO_BASEPOINT_POINT, -RISTRETTO_BASEPOINT_POINT);
    // Shares 0 to 3 are two lanes of two keys, and share 4 is the seed share.
    let mut patterns = vec![vec![(0, plus), (1, minus), (2, minus), (3, plus)]];
    for first in 0..5 {
        patterns.push(vec![(first, plus)]);
        patterns.extend((0..first).map(|second| vec![(first, plus), (second, minus)]));
    }
    for errors in patterns {
        assert_eq!(
            round.verify(1, &round.falsify_shares(1, &errors).1),
            Err(name_nodes(&[1]))
        );
    }
}

#[test]
fn errors_fitted_to_the_coefficients_of_the_correct_shares_are_refused() {
    let round = Round::new(Committee::generate(4, 3, 2));
    let holder = round.committee.create_holder(1);
    let shares = holder.compute_shares(&round.totals);
    let correct = holder.prove_shares(&CONTEXT, &round.totals, &shares, &mut create_rng(1));
    let [first, second] = [correct.key_coefficients[1], -correct.key_coefficients[0]]
        .map(|factor| RistrettoPoint::mul_base(&factor));
    let (_, mut bytes) = round.falsify_shares(1, &[(0, first), (1, second)]);
    assert_eq!(round.verify(1, &bytes), Err(name_nodes(&[1])));
    bytes[5 * 32..].copy_from_slice(&correct.bytes[5 * 32..]);
    assert_eq!(round.verify(1, &bytes), Err(name_nodes(&[1])));
}

#[test]
fn errors_that_cancel_across_nodes_name_both() {
    let round = Round::new(Committee::generate(4, 3, 2));
    // The Lagrange coefficients of nodes 1, 2 and 3 are 3, -3 and 1.
    for offset in [RISTRETTO_BASEPOINT_POINT, -RISTRETTO_BASEPOINT_POINT] {
        let mut shares = round.create_shares([3]);
        shares.push(round.falsify_shares(2, &[(0, offset)]));
        shares.push(round.falsify_shares(1, &[(0, RISTRETTO_BASEPOINT_POINT)]));
        assert_eq!(round.decrypt(&shares), Err(name_nodes(&[1, 2])));
    }
}

#[test]
fn consistent_shares_of_a_wrong_key_are_refused() {
    let round = Round::new(Committee::generate(4, 3, 2));
    for index in 0..3 {
        let mut holder = round.committee.create_holder(2);
        holder.secrets[index] += Scalar::ONE;
        let shares = holder.compute_shares(&round.totals);
        let bytes = holder
            .prove_shares(&CONTEXT, &round.totals, &shares, &mut create_rng(1))
            .bytes;
        assert_eq!(round.verify(2, &bytes), Err(name_nodes(&[2])));
    }
}

#[test]
fn changed_or_non_canonical_share_field_is_refused() {
    let round = Round::new(Committee::generate(4, 3, 2));
    let (_, bytes) = round.create_shares([1]).remove(0);
    let is_point = |field| field != 7 && field != 10;
    let mut variants = list_mutations(&bytes, is_point);
    variants.extend(list_non_canonical_variants(&bytes, is_point));
    variants.extend([
        Vec::new(),
        bytes[..bytes.len() - 96].to_vec(),
        [&bytes[..], &[0]].concat(),
    ]);
    for variant in variants {
        assert_eq!(round.verify(1, &variant), Err(name_nodes(&[1])));
    }
}

#[test]
fn shares_for_another_set_chunk_or_key_are_refused() {
    let round = Round::new(Committee::generate(4, 3, 2));
    let (keys, totals) = (&round.committee.keys, &round.totals);
    let (_, bytes) = round.create_shares([1]).remove(0);
    let verify = |keys: &PublicKeySet, context: &Context, totals: &[EncodedTotal]| {
        verify_decryption_shares(keys, context, totals, 1, &bytes)
    };
    assert_eq!(verify(keys, &CONTEXT, totals), Ok(()));
    assert_eq!(verify(keys, &[9; 32], totals), Err(name_nodes(&[1])));
    assert_eq!(
        verify(&Committee::generate(5, 3, 2).keys, &CONTEXT, totals),
        Err(name_nodes(&[1]))
    );

    // The proofs of an earlier format bind the elements too.
    let whole = [
        &totals[1].ciphertext,
        round.elements.compress()[2..].as_flattened(),
    ]
    .concat();
    let ciphertexts = list_mutations(&totals[1].ciphertext, |_| true).into_iter();
    let changed = ciphertexts.chain([whole]).map(|ciphertext| EncodedTotal {
        ciphertext,
        ..totals[1].clone()
    });
    let mut variants: Vec<_> = changed
        .chain([EncodedTotal {
            bid_count: 6,
            ..totals[1].clone()
        }])
        .map(|total| vec![totals[0].clone(), total])
        .collect();
    variants.extend([totals[..1].to_vec(), totals.iter().rev().cloned().collect()]);
    for variant in variants {
        assert_eq!(verify(keys, &CONTEXT, &variant), Err(name_nodes(&[1])));
    }
}

#[test]
fn repeated_rng_output_does_not_repeat_a_nonce() {
    let round = Round::new(Committee::generate(4, 3, 2));
    let (keys, share) = (&round.committee.keys, round.committee.get_share(1));
    let [first, second] = [[1; 32], [2; 32]]
        .map(|context| create_decryption_shares(keys, share, &context, &[], &mut create_rng(1)));
    for commitment in [32..64, 128..160] {
        assert_ne!(first[commitment.clone()], second[commitment]);
    }
}

#[test]
fn empty_and_full_chunks_give_the_same_seed() {
    let mut round = Round::new(Committee::generate(4, 3, 2));
    let seed = round.decrypt(&round.create_shares(1..=3)).unwrap().seed;
    // Sums of no bids consist of identity points.
    let identity_total = EncodedTotal {
        ciphertext: vec![0; 32],
        bid_count: 0,
    };
    for lane_count in [0, MAX_CHUNK_LANES] {
        round.totals = vec![identity_total.clone(); lane_count];
        round.elements = round
            .elements
            .get_backend()
            .create_identities(2 * lane_count);
        let decryption = round.decrypt(&round.create_shares(2..=4)).unwrap();
        assert_eq!(
            decryption.get_histograms(),
            Ok(vec![vec![0; 6]; lane_count])
        );
        assert_eq!(decryption.seed, seed);
    }
    let other_round = Round::new(Committee::generate(5, 4, 2));
    assert_ne!(
        other_round
            .decrypt(&other_round.create_shares(1..=4))
            .unwrap()
            .seed,
        seed
    );
}

#[test]
fn invalid_totals_are_errors() {
    let mut round = Round::new(Committee::generate(4, 3, 2));
    let valid = round.totals[0].clone();
    round.elements = round.elements.select([0, 1, 0, 1]);
    let mut get_error = |totals: Vec<EncodedTotal>| {
        round.totals = totals;
        round.decrypt(&round.create_shares(1..=3)).unwrap_err()
    };
    assert_eq!(
        get_error(vec![valid.clone(); 129]),
        ThresholdError::TooManyLanes { lane_count: 129 }
    );
    let mut ciphertexts = list_non_canonical_variants(&valid.ciphertext, |_| true);
    ciphertexts.extend([Vec::new(), valid.ciphertext.repeat(2)]);
    for ciphertext in ciphertexts {
        let error = get_error(vec![
            valid.clone(),
            EncodedTotal {
                ciphertext,
                bid_count: 4,
            },
        ]);
        assert!(
            matches!(error, ThresholdError::InvalidTotal { index: 1, .. }),
            "{error}"
        );
    }
    let error = get_error(vec![
        valid.clone(),
        EncodedTotal {
            bid_count: 3,
            ..valid
        },
    ]);
    assert!(
        matches!(error, ThresholdError::UndecodableTotal { index: 1, .. }),
        "{error}"
    );
}
