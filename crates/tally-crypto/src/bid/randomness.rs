//! A bid's `r`, derived from the carrier's secret so that the step can be recovered (section 3.2).

use curve25519_dalek::{RistrettoPoint, Scalar};
use subtle::{Choice, ConditionallySelectable, ConstantTimeEq, ConstantTimeGreater};
use zeroize::Zeroizing;

use super::{BidSecret, EncryptionKey, StepError};
use crate::encoding::parse_point;
use crate::{Context, RootSecret};

impl BidSecret {
    /// Returns the slot that the bid selects, in constant time.
    pub(super) fn get_slot(&self, step_count: u16) -> u16 {
        u16::conditional_select(&self.step, &step_count, self.step.ct_gt(&step_count))
    }
}

/// Returns the `r` of the bid that selects `slot`. The slot is an input because two ciphertexts
/// with one `r` and different slots expose both.
fn derive_randomness(
    key: &EncryptionKey,
    root: &RootSecret,
    context: &Context,
    slot: u16,
) -> Scalar {
    root.start_transcript("tally v2 bid randomness")
        .append(key.digest())
        .append(context)
        .append(&slot.to_le_bytes())
        .derive_scalar("randomness")
}

/// Returns the secret that [`encrypt_bid`](super::encrypt_bid) returns for the same arguments.
pub fn derive_bid_secret(
    key: &EncryptionKey,
    root: &RootSecret,
    context: &Context,
    step: Option<u16>,
) -> Result<BidSecret, StepError> {
    let step_count = key.layout().step_count();
    let slot = step.unwrap_or(step_count);
    // `&` keeps this to one branch, which no valid input takes.
    if step.is_some() & (slot >= step_count) {
        return Err(StepError {
            step: slot,
            step_count,
        });
    }
    let randomness = derive_randomness(key, root, context, slot);
    Ok(BidSecret::new(slot, step_count, randomness))
}

/// Returns the secret of a valid `bid` that [`encrypt_bid`](super::encrypt_bid) made from `root`
/// and `context`, or `None` for any other bid. It tries every step, in constant time.
pub fn recover_bid_secret(
    key: &EncryptionKey,
    root: &RootSecret,
    context: &Context,
    bid: &[u8],
) -> Option<BidSecret> {
    let ephemeral = parse_point(bid.first_chunk()?)?;
    let step_count = key.layout().step_count();
    let (mut slot, mut is_found) = (Zeroizing::new(0u16), Choice::from(0));
    for candidate in 0..=step_count {
        let randomness = Zeroizing::new(derive_randomness(key, root, context, candidate));
        let is_match = RistrettoPoint::mul_base(&randomness).ct_eq(&ephemeral);
        slot.conditional_assign(&candidate, is_match);
        is_found |= is_match;
    }
    let randomness = derive_randomness(key, root, context, *slot);
    bool::from(is_found).then(|| BidSecret::new(*slot, step_count, randomness))
}
