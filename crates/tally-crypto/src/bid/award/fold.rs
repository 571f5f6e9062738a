//! Reduces a bid to one ciphertext that determines its answer at the clearing step (section 3.1).
//!
//! Let `g` be the element that holds the clearing step. `C_0 + … + C_(g-1) - C_g` encrypts `B^t` if
//! the bid's slot is digit `t` of an earlier element, `-B^t` if it is digit `t` of element `g`, and
//! zero otherwise. This relies on the bid's validity proof: at most one slot is set.

use tally_kernel::{Backend, HINT_GROUP_SIZE, MISSING_HINT, PointBatch, Points};

use super::Ciphertext;
use crate::bid::{BidError, BidLayout, EncryptionKey, VerifiedBids};

/// Returns the index of the element that holds `step`.
pub(super) fn get_element_index(layout: BidLayout, step: u16) -> usize {
    usize::from(step) / usize::from(layout.steps_per_element())
}

/// Returns `P_0 + … + P_(g-1) - P_g` for each `(points, g)`. Each sequence starts with one point
/// that precedes `P_0`: a ciphertext's `R`, or `G` before the keys.
pub(in crate::bid) fn fold_elements(
    backend: Backend,
    sequences: &[(Points<'_>, usize)],
) -> PointBatch {
    let mut last_points = backend.create_identities(0);
    let mut prefixes = Vec::with_capacity(sequences.len());
    for (points, index) in sequences {
        prefixes.push(points.slice(1..index + 1));
        last_points.append(&points.slice(index + 1..index + 2));
    }
    let mut folded = backend.sum_sequences(&prefixes);
    folded.subtract_each(&last_points);
    folded
}

/// Folds each `(valid bid, hints, clearing step)`. The hints are as in [`BidInput`](crate::bid::BidInput).
/// A bid that is not well-formed, or a step that is not on the grid, fails the whole call.
pub fn fold_bids(
    key: &EncryptionKey,
    bids: &[(&[u8], &[u8], u16)],
) -> Result<Vec<Ciphertext>, BidError> {
    let (layout, backend) = (key.layout(), key.get_backend());
    let (mut encodings, mut hints, mut ranges) = (Vec::new(), Vec::new(), Vec::new());
    for &(bid, bid_hints, step) in bids {
        if bid.len() != layout.bid_size() || step >= layout.step_count() {
            return Err(BidError::Malformed);
        }
        let (start, index) = (encodings.len(), get_element_index(layout, step));
        // The last group may extend into the proof, which starts with at least three points.
        let group_count = (index + 2).div_ceil(HINT_GROUP_SIZE);
        encodings.extend_from_slice(&bid.as_chunks().0[..group_count * HINT_GROUP_SIZE]);
        if bid_hints.len() == layout.hints_size() {
            hints.extend_from_slice(&bid_hints.as_chunks().0[..group_count]);
        }
        hints.resize(encodings.len() / HINT_GROUP_SIZE, MISSING_HINT);
        ranges.push((start..encodings.len(), index));
    }
    let (points, invalid_indices) = backend.decompress_hinted(&encodings, &mut hints);
    if !invalid_indices.is_empty() {
        return Err(BidError::Malformed);
    }
    let sequences = (ranges.into_iter()).map(|(range, index)| (points.slice(range), index));
    let elements = fold_elements(backend, &sequences.collect::<Vec<_>>()).compress();
    let pairs = bids
        .iter()
        .map(|(bid, ..)| bid.as_chunks().0[0])
        .zip(elements);
    Ok(pairs.map(Ciphertext::from).collect())
}

/// Like [`fold_bids`] for each `(index in bids, clearing step)`, without decompressing them again.
pub fn fold_verified_bids(
    key: &EncryptionKey,
    bids: &VerifiedBids,
    steps: &[(usize, u16)],
) -> Result<Vec<Ciphertext>, BidError> {
    let layout = key.layout();
    let get_sequence = |&(index, step): &(usize, u16)| {
        if step >= layout.step_count() {
            return Err(BidError::Malformed);
        }
        Ok((bids.get_ciphertext(index)?, get_element_index(layout, step)))
    };
    let sequences: Vec<_> = steps.iter().map(get_sequence).collect::<Result<_, _>>()?;
    let backend = key.get_backend();
    let mut ephemerals = backend.create_identities(0);
    for (points, _) in &sequences {
        ephemerals.append(&points.slice(0..1));
    }
    let elements = fold_elements(backend, &sequences).compress();
    let pairs = ephemerals.compress().into_iter().zip(elements);
    Ok(pairs.map(Ciphertext::from).collect())
}
