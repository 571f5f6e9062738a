//! A bid's `r`, derived from the carrier's secret so that the step can be recovered (section 3.2).

use curve25519_dalek::Scalar;
use subtle::{Choice, ConditionallySelectable, ConstantTimeEq, ConstantTimeGreater};
use zeroize::Zeroizing;

use super::tables::BASE_TABLE;
use super::{BidSecret, EncryptionKey, StepError};
use crate::{Context, PointBytes, RootSecret};

/// The number of slots that a recovery tries at once.
const SEARCH_BATCH_SIZE: usize = 32;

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
/// and `context`, or `None` for any other bid.
///
/// The search ends at the match. It starts at a secret, pseudorandom slot and wraps around, so its
/// duration is independent of the step.
pub fn recover_bid_secret(
    key: &EncryptionKey,
    root: &RootSecret,
    context: &Context,
    bid: &[u8],
) -> Option<BidSecret> {
    let ephemeral: &PointBytes = bid.first_chunk()?;
    let step_count = key.layout().step_count();
    let slots = list_shifted_slots(root, context, ephemeral, step_count);
    slots.chunks(SEARCH_BATCH_SIZE).find_map(|slots| {
        let derive_candidate = |&slot| derive_randomness(key, root, context, slot);
        let candidates = Zeroizing::new(Vec::from_iter(slots.iter().map(derive_candidate)));
        let products = Zeroizing::new(BASE_TABLE.encode_products(&candidates));
        let (mut slot, mut is_found) = (Zeroizing::new(0u16), Choice::from(0));
        for (candidate, product) in slots.iter().zip(products.iter()) {
            let is_match = product[..].ct_eq(ephemeral);
            slot.conditional_assign(candidate, is_match);
            is_found |= is_match;
        }
        bool::from(is_found).then(|| BidSecret::new(*slot, step_count, derive_candidate(&slot)))
    })
}

/// Returns the slots from 0 to `step_count`, rotated by an offset that only `root` can compute.
fn list_shifted_slots(
    root: &RootSecret,
    context: &Context,
    ephemeral: &PointBytes,
    step_count: u16,
) -> Zeroizing<Vec<u16>> {
    let mut bytes = Zeroizing::new([0; 4]);
    (root.start_transcript("tally v5 bid search offset"))
        .append(context)
        .append(ephemeral)
        .derive_stream("offset")
        .fill(bytes.as_mut());
    let slot_count = step_count + 1;
    // Division is not constant-time.
    let offset = ((u64::from(u32::from_le_bytes(*bytes)) * u64::from(slot_count)) >> 32) as u16;
    let shift_slot = |slot: u16| {
        let sum = slot.wrapping_add(offset);
        u16::conditional_select(&sum, &sum.wrapping_sub(slot_count), sum.ct_gt(&step_count))
    };
    Zeroizing::new((0..slot_count).map(shift_slot).collect())
}
