//! Encrypts a step and proves the ciphertext valid (sections 3 and 6), in constant time.

use std::fmt;

use curve25519_dalek::Scalar;
use rand_core::CryptoRng;
use subtle::{ConditionallySelectable, ConstantTimeEq};
use tally_kernel::SecretAddend;
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use super::one_of_many::{self, Witness};
use super::randomness::derive_bid_secret;
use super::{EncryptionKey, statement};
use crate::secret::NonceRng;
use crate::{Context, RootSecret};

/// The step of a [`BidSecret`] that says no at every step.
const NO_STEP: u16 = u16::MAX;

const SECRET_VERSION: u8 = 1;

/// A step that is not on the price grid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("step is {step}, expected a value below step_count {step_count}")]
pub struct StepError {
    /// The requested step.
    pub step: u16,
    /// The layout's number of steps.
    pub step_count: u16,
}

/// Bytes that [`BidSecret::to_bytes`] did not produce.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed bid secret: expected 35 bytes with version 1, a step and a canonical scalar")]
pub struct SecretError;

/// A bid's step and encryption randomness `r`, which the carrier keeps for its award claim.
///
/// Either one reveals the price, so store it privately. It is wiped on drop.
#[derive(Clone, Zeroize, ZeroizeOnDrop)]
pub struct BidSecret {
    pub(super) step: u16,
    pub(super) randomness: Scalar,
}

impl BidSecret {
    /// The length of [`Self::to_bytes`].
    pub const SIZE: usize = 35;

    pub(super) fn new(slot: u16, step_count: u16, randomness: Scalar) -> Self {
        Self {
            step: u16::conditional_select(&slot, &NO_STEP, slot.ct_eq(&step_count)),
            randomness,
        }
    }

    /// The lowest step at which the bid says yes, or `None` for no at every step.
    pub fn step(&self) -> Option<u16> {
        (self.step != NO_STEP).then_some(self.step)
    }

    /// Encodes the secret for the carrier's own storage (section 3.3).
    pub fn to_bytes(&self) -> Zeroizing<Vec<u8>> {
        let fields: [&[u8]; 3] = [
            &[SECRET_VERSION],
            &self.step.to_le_bytes(),
            self.randomness.as_bytes(),
        ];
        Zeroizing::new(fields.concat())
    }

    /// Decodes the output of [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, SecretError> {
        let [SECRET_VERSION, step_low, step_high, randomness @ ..] = bytes else {
            return Err(SecretError);
        };
        let randomness = randomness.try_into().map_err(|_| SecretError)?;
        Ok(Self {
            step: u16::from_le_bytes([*step_low, *step_high]),
            randomness: Scalar::from_canonical_bytes(randomness)
                .into_option()
                .ok_or(SecretError)?,
        })
    }
}

impl fmt::Debug for BidSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("BidSecret(<redacted>)")
    }
}

/// Encrypts "yes from `step` on", or "no at every step" for `None`, and proves the result valid.
/// Returns [`bid_size`](super::BidLayout::bid_size) bytes, which verify only under `context`.
/// The ciphertext is a function of `root`, `context` and `step`; the proof also depends on `rng`.
pub fn encrypt_bid(
    key: &EncryptionKey,
    root: &RootSecret,
    context: &Context,
    step: Option<u16>,
    rng: &mut (impl CryptoRng + ?Sized),
) -> Result<(Vec<u8>, BidSecret), StepError> {
    let secret = derive_bid_secret(key, root, context, step)?;
    let slot = secret.get_slot(key.layout().step_count());
    // `r` is a hash of the whole statement and witness.
    let rng = &mut NonceRng::new(&[secret.randomness.as_bytes()], rng);
    let mut bid = encrypt_slot(key, slot, &secret.randomness);
    let witness = Witness {
        index: slot,
        randomness: &secret.randomness,
    };
    append_validity_proof(&mut bid, key, context, witness, rng);
    Ok((bid, secret))
}

/// Returns the ciphertext of the plaintext in which only `slot` is set.
pub(super) fn encrypt_slot(key: &EncryptionKey, slot: u16, randomness: &Scalar) -> Vec<u8> {
    let (layout, tables) = (key.layout(), key.get_prover_tables());
    let mut message = SecretAddend {
        candidates: tables.halved_messages.as_slice(),
        candidate_index: 0,
        base_index: u16::MAX,
    };
    // Division is not constant-time, so every slot is compared. Base 0 is `G`, which gives `R`.
    let slots = (1..=layout.element_count() as u16).flat_map(|base_index| {
        (0..layout.steps_per_element()).map(move |digit| (base_index, digit))
    });
    for (candidate, (base_index, digit)) in (0u16..).zip(slots) {
        let is_selected = slot.ct_eq(&candidate);
        message
            .candidate_index
            .conditional_assign(&digit.into(), is_selected);
        message
            .base_index
            .conditional_assign(&base_index, is_selected);
    }
    let half_randomness = Zeroizing::new(randomness.div_by_2());
    let mut ciphertext = tables
        .bases
        .encode_doubled_sums(&half_randomness, &message)
        .into_flattened();
    message.candidate_index.zeroize();
    message.base_index.zeroize();
    ciphertext.reserve_exact(layout.bid_shape().proof_size());
    ciphertext
}

/// Extends the ciphertext in `bid` with its validity proof.
pub(super) fn append_validity_proof(
    bid: &mut Vec<u8>,
    key: &EncryptionKey,
    context: &Context,
    witness: Witness<'_>,
    rng: &mut (impl CryptoRng + ?Sized),
) {
    let (transcript, coefficients) = statement::derive_coefficients(key, context, bid);
    let folded_key = statement::fold_keys(key, &coefficients);
    let values = statement::list_values(key.layout(), &coefficients);
    let shape = key.layout().bid_shape();
    one_of_many::append_proof(bid, transcript, shape, &folded_key, &values, witness, rng);
}
