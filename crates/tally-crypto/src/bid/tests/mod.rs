//! Fixtures shared by the bid tests.

mod batching;
mod claims;
mod collision;
mod decoding;
mod forgery;
mod reference;
mod round_trip;
mod vectors;

use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT as G;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{RistrettoPoint, Scalar};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

use super::one_of_many::Witness;
use super::*;
use crate::{Backend, Context, PointBatch, PointBytes, RootSecret};

const CONTEXT: Context = [7; 32];

/// A round whose secret keys are known.
struct TestRound {
    layout: BidLayout,
    secret_keys: Vec<Scalar>,
    key_points: Vec<RistrettoPoint>,
    public_keys: Vec<PointBytes>,
    key: EncryptionKey,
    rng: ChaCha20Rng,
}

impl TestRound {
    fn new(step_count: u16, steps_per_element: u8, carrier_count: u32) -> Self {
        let layout = BidLayout::new(step_count, steps_per_element, carrier_count).unwrap();
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        let secret_keys: Vec<_> = (0..layout.element_count())
            .map(|_| Scalar::random(&mut rng))
            .collect();
        let public_keys: Vec<_> = secret_keys
            .iter()
            .map(|secret| RistrettoPoint::mul_base(secret).compress().0)
            .collect();
        let key = EncryptionKey::new(layout, &public_keys).unwrap();
        Self {
            layout,
            key_points: secret_keys.iter().map(RistrettoPoint::mul_base).collect(),
            secret_keys,
            public_keys,
            key,
            rng,
        }
    }

    fn encrypt_step(&mut self, step: Option<u16>) -> (Vec<u8>, BidSecret) {
        let root = RootSecret::from_seed(Scalar::random(&mut self.rng).as_bytes());
        encrypt_bid(&self.key, &root, &CONTEXT, step, &mut self.rng).unwrap()
    }

    fn verify_batch(&mut self, bids: &[Vec<u8>]) -> VerifiedBids {
        let inputs: Vec<_> = bids
            .iter()
            .map(|bytes| BidInput {
                context: CONTEXT,
                bytes,
                hints: &[],
            })
            .collect();
        self.verify_inputs(&inputs)
    }

    /// Verifies `inputs`, and checks that every backend gives the same verdicts and points, without
    /// hints, with right ones, with those of another bid, and with too few. Those use short weights.
    fn verify_inputs(&mut self, inputs: &[BidInput<'_>]) -> VerifiedBids {
        let verified = verify_bids(&self.key, inputs, &mut self.rng);
        let get_hints = |index| verified.get_hints(index % inputs.len()).unwrap_or_default();
        for (offset, backend) in Backend::list_supported().into_iter().enumerate() {
            let mut inputs = inputs.to_vec();
            for (index, input) in inputs.iter_mut().enumerate() {
                input.hints =
                    [get_hints(index), get_hints(index + 1), &[], &[1; 32]][(index + offset) % 4];
            }
            let key = self.key.clone().with_backend(backend);
            let other =
                verify_bids_with_weights(&key, &inputs, WeightSize::Short, &mut self.rng.clone());
            for index in 0..inputs.len() {
                assert_eq!(other.get_ciphertext(index), verified.get_ciphertext(index));
                assert_eq!(other.get_hints(index), verified.get_hints(index));
            }
        }
        verified
    }

    /// Returns the verdict on one bid, after checking that the reference verifier agrees.
    fn verify_one(&mut self, context: Context, bytes: &[u8]) -> Result<(), BidError> {
        let input = BidInput {
            context,
            bytes,
            hints: &[],
        };
        let verdict = self.verify_inputs(&[input]).get_verdict(0);
        assert_eq!(
            verdict,
            reference::verify_bid(self, &context, bytes).map(drop)
        );
        verdict
    }

    /// Returns a bid for any `plaintext`, with the proof that would be honest for slot `index`.
    fn forge_bid(&mut self, plaintext: &[Scalar], index: u16) -> Vec<u8> {
        let randomness = Scalar::random(&mut self.rng);
        let mut bid = RistrettoPoint::mul_base(&randomness).compress().0.to_vec();
        for (key, element) in self.key_points.iter().zip(plaintext) {
            bid.extend(
                (key * randomness + RistrettoPoint::mul_base(element))
                    .compress()
                    .0,
            );
        }
        let witness = Witness {
            index,
            randomness: &randomness,
        };
        encrypt::append_validity_proof(&mut bid, &self.key, &CONTEXT, witness, &mut self.rng);
        bid
    }

    /// The number of fields of a bid that are points. The others are scalars.
    fn count_bid_points(&self) -> usize {
        self.layout.point_count()
    }

    fn decrypt_elements(&self, ciphertext: &[u8]) -> PointBatch {
        let points = Backend::PORTABLE
            .decompress(ciphertext.as_chunks().0)
            .unwrap();
        let points = points.export_points();
        let elements = points[1..].iter().zip(&self.secret_keys);
        let plaintexts: Vec<_> = elements
            .map(|(element, secret)| element - secret * points[0])
            .collect();
        Backend::detect().import_points(&plaintexts)
    }
}

fn get_field(bytes: &[u8], index: usize) -> [u8; FIELD_SIZE] {
    bytes.as_chunks().0[index]
}

fn replace_field(bytes: &[u8], index: usize, field: [u8; FIELD_SIZE]) -> Vec<u8> {
    let mut changed = bytes.to_vec();
    changed.as_chunks_mut().0[index] = field;
    changed
}

fn shift_point(bytes: &[u8], index: usize, offset: RistrettoPoint) -> Vec<u8> {
    let point = CompressedRistretto(get_field(bytes, index))
        .decompress()
        .unwrap();
    replace_field(bytes, index, (point + offset).compress().0)
}

fn shift_scalar(bytes: &[u8], index: usize, offset: Scalar) -> Vec<u8> {
    let scalar = Scalar::from_canonical_bytes(get_field(bytes, index)).unwrap();
    replace_field(bytes, index, (scalar + offset).to_bytes())
}

/// Changes field `index` to another canonical value. The first `point_count` fields are points.
fn change_field(bytes: &[u8], index: usize, point_count: usize) -> Vec<u8> {
    if index < point_count {
        shift_point(bytes, index, G)
    } else {
        shift_scalar(bytes, index, Scalar::ONE)
    }
}

/// Returns copies of `bytes` with each kind of non-canonical encoding in field `index`.
fn list_non_canonical(bytes: &[u8], index: usize, point_count: usize) -> Vec<Vec<u8>> {
    let field = get_field(bytes, index);
    let mut high_bit_set = field;
    high_bit_set[31] |= 0x80;
    let mut encodings = vec![high_bit_set];
    if index < point_count {
        let encode_integer = |low: u8, middle: u8, high: u8| {
            let mut encoding = [middle; FIELD_SIZE];
            (encoding[0], encoding[31]) = (low, high);
            encoding
        };
        encodings.extend([
            encode_integer(0xed, 0xff, 0x7f), // p, an unreduced identity
            encode_integer(0xec, 0xff, 0x7f), // p - 1, which gives y = 0
            encode_integer(1, 0, 0),          // negative
            encode_integer(2, 0, 0),          // not on the curve
        ]);
    } else {
        // The same scalar plus the group order, which is (-1) + 1.
        let (mut sum, mut carry) = (field, true);
        for (byte, order_byte) in sum.iter_mut().zip((-Scalar::ONE).to_bytes()) {
            (*byte, carry) = byte.carrying_add(order_byte, carry);
        }
        encodings.push(sum);
    }
    encodings
        .into_iter()
        .map(|encoding| replace_field(bytes, index, encoding))
        .collect()
}
