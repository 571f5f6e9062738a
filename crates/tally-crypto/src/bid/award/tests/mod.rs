//! Fixtures shared by the award tests.

mod declarations;
mod losses;
mod notices;
mod shortfalls;
mod vectors;
mod wins;

use curve25519_dalek::{RistrettoPoint, Scalar};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

use super::*;
use crate::bid::{BidError, BidLayout, BidSecret, EncryptionKey, encrypt_bid};
use crate::{Backend, Context, PointBytes, RootSecret};

const SCHEMES: [AnswerScheme; 2] = [AnswerScheme::Binary, AnswerScheme::Tiered];
const EXCHANGE_SEED: [u8; 32] = [100; 32];
const ROUND_CONTEXT: Context = [101; 32];
const LANE_CONTEXT: Context = [102; 32];

struct TestRound {
    bid_keys: Vec<PointBytes>,
    bid_key: EncryptionKey,
    secret: AwardSecret,
    key: AwardKey,
    /// The same key on the portable backend, which must give the same verdicts.
    portable_key: AwardKey,
    rng: ChaCha20Rng,
}

/// A bid and its honest declaration.
struct Declarer {
    /// Also the seed of the carrier's key.
    context: Context,
    clearing_step: u16,
    bid: Vec<u8>,
    secret: BidSecret,
    folded_bid: Ciphertext,
    declaration: Vec<u8>,
}

impl Declarer {
    fn to_input(&self) -> DeclarationInput<'_> {
        DeclarationInput {
            context: self.context,
            clearing_step: self.clearing_step,
            folded_bid: self.folded_bid,
            bytes: &self.declaration,
        }
    }

    fn get_ciphertext(&self) -> Ciphertext {
        get_declared_ciphertext(&self.declaration).unwrap()
    }
}

impl TestRound {
    fn new(step_count: u16, steps_per_element: u8, scheme: AnswerScheme) -> Self {
        let layout = BidLayout::new(step_count, steps_per_element, 6_000).unwrap();
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        let bid_keys: Vec<_> = (0..layout.element_count())
            .map(|_| RistrettoPoint::random(&mut rng).compress().0)
            .collect();
        let bid_key = EncryptionKey::new(layout, &bid_keys).unwrap();
        let secret = AwardSecret::derive(&RootSecret::from_seed(&EXCHANGE_SEED), &ROUND_CONTEXT);
        let create_key = |bid_key: &_| AwardKey::new(bid_key, scheme, &secret.get_public_keys());
        Self {
            key: create_key(&bid_key).unwrap(),
            portable_key: create_key(&bid_key.clone().with_backend(Backend::PORTABLE)).unwrap(),
            bid_keys,
            bid_key,
            secret,
            rng,
        }
    }

    fn create_declarer(&mut self, carrier: u8, step: Option<u16>, clearing_step: u16) -> Declarer {
        let (context, rng) = ([carrier; 32], &mut self.rng);
        let root = RootSecret::from_seed(&context);
        let (bid, secret) = encrypt_bid(&self.bid_key, &root, &context, step, rng).unwrap();
        Declarer {
            folded_bid: fold_bids(&self.bid_key, &[(&bid, &[], clearing_step)]).unwrap()[0],
            declaration: prove_declaration(&self.key, &context, &secret, clearing_step, rng)
                .unwrap(),
            context,
            clearing_step,
            bid,
            secret,
        }
    }

    /// Returns one declarer per step, in the order of the draw.
    fn create_lane(&mut self, steps: &[u16], clearing_step: u16) -> Vec<Declarer> {
        (steps.iter().zip(0..))
            .map(|(&step, carrier)| self.create_declarer(carrier, Some(step), clearing_step))
            .collect()
    }

    fn verify_inputs(&mut self, inputs: &[DeclarationInput<'_>]) -> Vec<Result<(), BidError>> {
        let verdicts = verify_declarations(&self.key, inputs, &mut self.rng);
        assert_eq!(
            verdicts,
            verify_declarations(&self.portable_key, inputs, &mut self.rng)
        );
        verdicts
    }

    fn decrypt_lane(&self, lane: &[Declarer]) -> Vec<Answer> {
        let ciphertexts: Vec<_> = lane.iter().map(Declarer::get_ciphertext).collect();
        let [answers, portable_answers] = [&self.key, &self.portable_key].map(|key| {
            let decrypted = self.secret.decrypt_answers(key, &ciphertexts).unwrap();
            decrypted
                .iter()
                .map(|(answer, _)| *answer)
                .collect::<Vec<_>>()
        });
        assert_eq!(answers, portable_answers);
        answers
    }

    fn seal_notice(
        &self,
        position: &Position<'_>,
        decision: Decision,
        counts: [AnswerCounts; 2],
    ) -> Vec<u8> {
        let decrypted = self
            .secret
            .decrypt_answers(&self.key, &[position.answer])
            .unwrap();
        position.seal_notice(&self.secret, &decrypted[0], decision, counts)
    }

    /// Returns the plaintexts of `ahead` and `total` at `rank`.
    fn count_answers(&self, lane: &[Declarer], rank: usize) -> [AnswerCounts; 2] {
        let counts = AnswerCounts::count_prefixes(&self.decrypt_lane(lane));
        [counts[rank], counts[lane.len()]]
    }

    fn list_positions(&self, lane: &[Declarer], bounds: LaneBounds) -> Vec<Position<'_>> {
        let answers: Vec<_> = lane.iter().map(Declarer::get_ciphertext).collect();
        let sums = sum_prefixes(&self.key, &answers).unwrap();
        let create_position = |rank: usize| Position {
            key: &self.key,
            context: lane[rank].context,
            bounds,
            answer: answers[rank],
            ahead: sums[rank],
            total: sums[lane.len()],
        };
        (0..lane.len()).map(create_position).collect()
    }
}
