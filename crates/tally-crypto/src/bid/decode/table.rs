//! The baby steps: a hash table from points to the small plaintexts that they encode.

use super::multiples::{BaseMultiples, visit_fingerprints};
use crate::bid::BidLayout;

/// Every plaintext element whose digits are all below `side`, indexed by its point's fingerprint.
pub(super) struct BabyTable {
    layout: BidLayout,
    side: u64,
    /// Open addressing with linear probing, at most half full. A bucket holds the fingerprint's
    /// high 32 bits above the entry's number plus one; zero is empty.
    buckets: Vec<u64>,
}

/// Returns the largest side for which a table has at most `max_entry_count` entries. Digits above
/// the roster size do not occur and are left out.
pub(super) fn choose_side(layout: BidLayout, max_entry_count: u64) -> u64 {
    let fits = |side: &u64| side.pow(layout.steps_per_element().into()) <= max_entry_count;
    (1..=layout.base()).take_while(fits).count() as u64
}

impl BabyTable {
    pub(super) fn build(
        layout: BidLayout,
        base_multiples: &BaseMultiples,
        max_entry_count: u64,
    ) -> Self {
        let side = choose_side(layout, max_entry_count);
        let entry_count = side.pow(layout.steps_per_element().into());
        let buckets = vec![0; (2 * entry_count as usize).next_power_of_two()];
        let mut table = Self {
            layout,
            side,
            buckets,
        };

        // A row fixes every digit but the lowest.
        let row_starts = (0..entry_count / side).map(|row| table.get_plaintext(row * side));
        let starts = base_multiples.multiply_base(row_starts);
        let steps = base_multiples.multiply_base(0..side.into());
        let row_lengths = vec![side as usize; starts.len()];
        visit_fingerprints(&starts, &steps, &row_lengths, |row, column, fingerprint| {
            let entry = row as u64 * side + column as u64;
            let occupied_count = table.probe_buckets(fingerprint).count();
            let position = table.get_position(fingerprint, occupied_count);
            table.buckets[position] = (fingerprint >> 32 << 32) | (entry + 1);
        });
        table
    }

    pub(super) fn side(&self) -> u64 {
        self.side
    }

    /// Returns the plaintexts whose point may have `fingerprint`. A point may also match its negative,
    /// and about one call in 2^31 yields an unrelated point, so the caller confirms each.
    pub(super) fn find_candidates(&self, fingerprint: u64) -> impl Iterator<Item = u128> {
        self.probe_buckets(fingerprint)
            .filter(move |bucket| bucket >> 32 == fingerprint >> 32)
            .map(|bucket| self.get_plaintext(u64::from(bucket as u32) - 1))
    }

    fn probe_buckets(&self, fingerprint: u64) -> impl Iterator<Item = u64> {
        (0..)
            .map(move |probe| self.buckets[self.get_position(fingerprint, probe)])
            .take_while(|&bucket| bucket != 0)
    }

    fn get_position(&self, fingerprint: u64, probe: usize) -> usize {
        (fingerprint as usize).wrapping_add(probe) & (self.buckets.len() - 1)
    }

    /// Rewrites the digits of `entry` from base `side` to the packing base.
    fn get_plaintext(&self, entry: u64) -> u128 {
        let quotients = std::iter::successors(Some(entry), |quotient| Some(quotient / self.side));
        (self.layout).pack_digits(quotients.map(|quotient| quotient % self.side))
    }
}
