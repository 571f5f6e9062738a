//! Batches of multiples of `G` and their fingerprints, for both baby steps and giant steps.

use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT;
use tally_kernel::{Backend, PointBatch};

/// The number of points that share one field inversion.
const BATCH_SIZE: usize = 1024;

/// A table of `byte·256^position·G`, at index `256·position + byte`.
pub(super) struct BaseMultiples(PointBatch);

impl BaseMultiples {
    pub(super) fn new(backend: Backend) -> Self {
        let mut table = backend.create_identities(0);
        let mut power = backend.import_points(&[RISTRETTO_BASEPOINT_POINT]);
        for _ in 0..size_of::<u128>() {
            let mut multiples = backend.create_identities(1);
            for _ in 0..u8::BITS {
                let mut upper_half = power.select(vec![0; multiples.len()]);
                upper_half.add_each(&multiples);
                multiples.append(&upper_half);
                power.add_each(&power.clone());
            }
            table.append(&multiples);
        }
        Self(table.into_normalized())
    }

    pub(super) fn get_backend(&self) -> Backend {
        self.0.get_backend()
    }

    /// Returns `value·G` for each of `values`, with at most one addition per byte.
    pub(super) fn multiply_base(&self, values: impl IntoIterator<Item = u128>) -> PointBatch {
        let values: Vec<_> = values.into_iter().collect();
        let used_bytes = values
            .iter()
            .fold(0, |bits, value| bits | value)
            .to_le_bytes();
        let select_terms = |position: usize| {
            self.0.select(
                values
                    .iter()
                    .map(|value| 256 * position + usize::from(value.to_le_bytes()[position])),
            )
        };
        let mut sums = select_terms(0);
        for position in (1..used_bytes.len()).filter(|position| used_bytes[*position] != 0) {
            sums.add_each(&select_terms(position));
        }
        sums
    }
}

/// Calls `visit(row, column, fingerprint of starts[row] + steps[column])` for every row, and every
/// column below `row_lengths[row]`.
pub(super) fn visit_fingerprints(
    starts: &PointBatch,
    steps: &PointBatch,
    row_lengths: &[usize],
    mut visit: impl FnMut(usize, usize, u64),
) {
    let rows = row_lengths.iter().enumerate();
    let mut cells = rows.flat_map(|(row, &length)| (0..length).map(move |column| (row, column)));
    let mut batch = Vec::new();
    loop {
        batch.extend(cells.by_ref().take(BATCH_SIZE));
        if batch.is_empty() {
            return;
        }
        let addends = steps.select(batch.iter().map(|cell| cell.1));
        let fingerprints = starts
            .select(batch.iter().map(|cell| cell.0))
            .compute_fingerprints(&addends);
        for ((row, column), fingerprint) in batch.drain(..).zip(fingerprints) {
            visit(row, column, fingerprint);
        }
    }
}
