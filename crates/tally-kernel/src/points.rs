//! Sequences of points.

use std::fmt;
use std::ops::Range;

use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::ristretto::CompressedRistretto;

use crate::backend::dispatch;
use crate::rows::Rows;
use crate::{Backend, PointBytes, elementwise, encoding, fingerprint};

/// An owned or borrowed sequence of ristretto255 points, with the backend that computes on them.
#[derive(Clone)]
pub struct Points<'a> {
    pub(crate) backend: Backend,
    pub(crate) rows: Rows<'a>,
}

/// [`Points`] that borrow nothing.
pub type PointBatch = Points<'static>;

impl Points<'_> {
    /// Returns the backend that computes on the points.
    pub fn get_backend(&self) -> Backend {
        self.backend
    }

    /// Returns the number of points.
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    /// Returns whether there are no points.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Borrows the points in `range`.
    ///
    /// # Panics
    /// If `range` is out of bounds.
    pub fn slice(&self, range: Range<usize>) -> Points<'_> {
        self.backend.wrap_rows(self.rows.slice(range))
    }

    /// Borrows all the points.
    pub fn as_slice(&self) -> Points<'_> {
        self.slice(0..self.len())
    }

    /// Copies the points if they are borrowed.
    pub fn into_owned(self) -> PointBatch {
        self.backend.wrap_rows(self.rows.into_owned())
    }

    /// Converts the results of arithmetic to the compact form that decompression gives. This saves
    /// an inversion in every later multiscalar multiplication that uses them.
    pub fn into_normalized(self) -> PointBatch {
        let rows = dispatch!(self.backend, |cpu| self.rows.to_affine(cpu));
        self.backend
            .wrap_rows(Rows::Affine(rows.into_owned().into()))
    }

    /// Copies the points at `indices`, in that order.
    ///
    /// # Panics
    /// If an index is out of bounds.
    pub fn select(&self, indices: impl IntoIterator<Item = usize>) -> PointBatch {
        self.backend
            .wrap_rows(self.rows.select(indices.into_iter()))
    }

    /// Appends copies of `other`.
    pub fn append(&mut self, other: &Points<'_>) {
        dispatch!(self.backend, |cpu| self.rows.append(cpu, &other.rows));
    }

    /// Borrows all the points, for computing on `backend`.
    pub fn to_backend(&self, backend: Backend) -> Points<'_> {
        backend.wrap_rows(self.as_slice().rows)
    }

    /// Converts to points of curve25519-dalek, through their encodings.
    pub fn export_points(&self) -> Vec<RistrettoPoint> {
        let decode = |bytes| {
            CompressedRistretto(bytes)
                .decompress()
                .expect("compression gives a canonical encoding")
        };
        self.compress().into_iter().map(decode).collect()
    }

    /// Returns the canonical encodings.
    pub fn compress(&self) -> Vec<PointBytes> {
        dispatch!(self.backend, |cpu| encoding::compress(cpu, &self.rows))
    }

    /// Returns, for each point, whether it is the identity.
    pub fn get_identity_flags(&self) -> Vec<bool> {
        dispatch!(self.backend, |cpu| {
            elementwise::get_identity_flags(cpu, &self.rows)
        })
    }

    /// Adds `addends[i]` to point `i`, for every `i`.
    ///
    /// # Panics
    /// If the lengths differ.
    pub fn add_each(&mut self, addends: &Points<'_>) {
        self.add_signed(addends, false);
    }

    /// Subtracts `subtrahends[i]` from point `i`, for every `i`.
    ///
    /// # Panics
    /// If the lengths differ.
    pub fn subtract_each(&mut self, subtrahends: &Points<'_>) {
        self.add_signed(subtrahends, true);
    }

    fn add_signed(&mut self, other: &Points<'_>, is_negated: bool) {
        assert_eq!(self.len(), other.len(), "operands must have equal lengths");
        dispatch!(self.backend, |cpu| {
            elementwise::add_each(cpu, &mut self.rows, &other.rows, is_negated)
        });
    }

    /// Returns a 64-bit fingerprint of `self[i] + addends[i]` for every `i`, much faster than
    /// compression. The cost of one field inversion is shared by the whole call.
    ///
    /// Equal points have equal fingerprints on every backend. Different points may collide, and a
    /// point and its negative always do, so a caller must confirm a match.
    ///
    /// # Panics
    /// If the lengths differ.
    pub fn compute_fingerprints(&self, addends: &Points<'_>) -> Vec<u64> {
        assert_eq!(
            self.len(),
            addends.len(),
            "operands must have equal lengths"
        );
        dispatch!(self.backend, |cpu| {
            fingerprint::compute_fingerprints(cpu, &self.rows, &addends.rows)
        })
    }

    /// Takes `step_count` steps of a pseudorandom walk from every point. A step passes the
    /// fingerprints of all points to `visit`, then adds `jumps[fingerprint % jumps.len()]` to each.
    ///
    /// # Panics
    /// If the number of `jumps` is not a power of two.
    pub fn advance_walks(
        &mut self,
        jumps: &Points<'_>,
        step_count: u64,
        visit: &mut dyn FnMut(&[u64]),
    ) {
        assert!(
            jumps.len().is_power_of_two(),
            "jump count must be a power of two"
        );
        dispatch!(self.backend, |cpu| {
            fingerprint::advance_walks(cpu, &mut self.rows, &jumps.rows, step_count, visit)
        });
    }
}

impl PartialEq for Points<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.len() == other.len() && {
            let mut differences = self.as_slice();
            differences.subtract_each(other);
            !differences.get_identity_flags().contains(&false)
        }
    }
}

impl Eq for Points<'_> {}

impl fmt::Debug for Points<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "Points({} on {})",
            self.len(),
            self.get_backend()
        )
    }
}
