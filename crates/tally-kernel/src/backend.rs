//! The choice of implementation, and the operations that create new points.

use std::fmt;
use std::str::FromStr;

use curve25519_dalek::RistrettoPoint;

use crate::cpu::Portable;
#[cfg(target_feature = "simd128")]
use crate::cpu::Simd128;
#[cfg(target_arch = "x86_64")]
use crate::cpu::{Avx2, Ifma};
use crate::rows::Rows;
use crate::{HINT_GROUP_SIZE, Hint, PointBatch, PointBytes, Points, PublicScalar};
use crate::{combination, elementwise, encoding, hints, multiscalar};

/// Evaluates `$operation` with `$cpu` bound to the [`crate::cpu::Cpu`] of `$backend`.
macro_rules! dispatch {
    ($backend:expr, |$cpu:ident| $operation:expr) => {
        match $backend.0 {
            $crate::backend::Implementation::Portable($cpu) => $operation,
            #[cfg(target_feature = "simd128")]
            $crate::backend::Implementation::Simd128($cpu) => $operation,
            #[cfg(test)]
            $crate::backend::Implementation::Portable32($cpu) => $operation,
            #[cfg(target_arch = "x86_64")]
            $crate::backend::Implementation::Avx2($cpu) => $operation,
            #[cfg(target_arch = "x86_64")]
            $crate::backend::Implementation::Ifma($cpu) => $operation,
        }
    };
}
pub(crate) use dispatch;

/// An implementation of the arithmetic that this processor can run. The default is the fastest.
///
/// The text form is one of [`Backend::NAMES`]; parsing also accepts `auto` for [`Backend::detect`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backend(pub(crate) Implementation);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Implementation {
    Portable(Portable<{ usize::BITS }>),
    #[cfg(target_feature = "simd128")]
    Simd128(Simd128),
    /// The arithmetic of 32-bit processors, so that the tests of every target cover it.
    #[cfg(test)]
    Portable32(Portable<32>),
    #[cfg(target_arch = "x86_64")]
    Avx2(Avx2),
    #[cfg(target_arch = "x86_64")]
    Ifma(Ifma),
}

/// The reason that a backend name was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BackendError {
    /// The name is neither `auto` nor one of [`Backend::NAMES`].
    #[error(
        "unknown arithmetic backend {0:?}: expected \"auto\", \"ifma\", \"avx2\" or \"portable\""
    )]
    UnknownName(String),
    /// This processor lacks the instructions of the named backend.
    #[error("this processor lacks the instructions of arithmetic backend {0:?}: use \"auto\"")]
    Unsupported(String),
}

/// An encoding that is not the canonical encoding of a ristretto255 point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("encoding at index {index} is not a canonical ristretto255 point")]
pub struct InvalidPoint {
    /// The index of the first such encoding.
    pub index: usize,
}

/// Points with one scalar each: a part of a multiscalar multiplication.
#[derive(Clone, Debug)]
pub struct Terms<'a> {
    points: Points<'a>,
    scalars: &'a [PublicScalar],
}

impl<'a> Terms<'a> {
    /// Pairs `points[i]` with `scalars[i]`.
    ///
    /// # Panics
    /// If the lengths differ.
    pub fn new(points: Points<'a>, scalars: &'a [PublicScalar]) -> Self {
        assert_eq!(
            points.len(),
            scalars.len(),
            "point count must equal scalar count"
        );
        Self { points, scalars }
    }

    fn borrow_parts(&self) -> (Rows<'_>, &[PublicScalar]) {
        (self.points.as_slice().rows, self.scalars)
    }
}

impl Backend {
    /// Ordinary integer instructions, which every target has.
    pub const PORTABLE: Self = Self(Implementation::Portable(Portable));

    /// The names of all native backends, whether this processor supports them or not.
    pub const NAMES: [&str; 3] = ["portable", "avx2", "ifma"];

    /// Returns the fastest backend of this processor.
    pub fn detect() -> Self {
        Self::list_supported().pop().unwrap_or(Self::PORTABLE)
    }

    /// Lists every backend of this processor, slowest first.
    pub fn list_supported() -> Vec<Self> {
        let implementations = [
            Some(Implementation::Portable(Portable)),
            #[cfg(target_feature = "simd128")]
            Some(Implementation::Simd128(Simd128)),
            #[cfg(target_arch = "x86_64")]
            Avx2::detect().map(Implementation::Avx2),
            #[cfg(target_arch = "x86_64")]
            Ifma::detect().map(Implementation::Ifma),
        ];
        implementations.into_iter().flatten().map(Self).collect()
    }

    /// Returns whether each Ed25519 encoding, canonical or not, is that of a point of large order.
    pub fn check_edwards_points(self, encodings: &[[u8; 32]]) -> Vec<bool> {
        dispatch!(self, |cpu| crate::edwards::check_large_order(
            cpu, encodings
        ))
    }

    /// Decodes every encoding.
    pub fn decompress(self, encodings: &[PointBytes]) -> Result<PointBatch, InvalidPoint> {
        let (points, invalid_indices) = self.decompress_each(encodings);
        match invalid_indices.first() {
            Some(&index) => Err(InvalidPoint { index }),
            None => Ok(points),
        }
    }

    /// Decodes every encoding, and returns the ascending indices of the invalid ones, which decode
    /// to the identity.
    pub fn decompress_each(self, encodings: &[PointBytes]) -> (PointBatch, Vec<usize>) {
        let (rows, invalid_indices) = dispatch!(self, |cpu| encoding::decompress(cpu, encodings));
        (self.wrap_rows(rows), invalid_indices)
    }

    /// Returns what [`Self::decompress_each`] returns, whatever `hints` holds, but about five times
    /// as fast for each group of [`HINT_GROUP_SIZE`] encodings whose hint is right. Afterwards every
    /// group of valid encodings has a right hint.
    ///
    /// # Panics
    /// Unless there is one hint for each group, including an incomplete last one.
    pub fn decompress_hinted(
        self,
        encodings: &[PointBytes],
        hints: &mut [Hint],
    ) -> (PointBatch, Vec<usize>) {
        let group_count = encodings.len().div_ceil(HINT_GROUP_SIZE);
        assert_eq!(
            hints.len(),
            group_count,
            "hint count must equal group count"
        );
        let (rows, invalid_indices) =
            dispatch!(self, |cpu| hints::decompress_hinted(cpu, encodings, hints));
        (self.wrap_rows(rows), invalid_indices)
    }

    /// Converts points of curve25519-dalek, through their encodings.
    pub fn import_points(self, points: &[RistrettoPoint]) -> PointBatch {
        let encodings: Vec<_> = points.iter().map(|point| point.compress().0).collect();
        self.decompress_each(&encodings).0
    }

    /// Returns `count` copies of the identity.
    pub fn create_identities(self, count: usize) -> PointBatch {
        self.wrap_rows(Rows::create_identities(count))
    }

    /// Copies the points of all `sequences`, in order.
    pub fn concatenate<'a>(self, sequences: impl IntoIterator<Item = Points<'a>>) -> PointBatch {
        let mut points = self.create_identities(0);
        (sequences.into_iter()).for_each(|sequence| points.append(&sequence));
        points
    }

    pub(crate) fn wrap_rows(self, rows: Rows<'_>) -> Points<'_> {
        Points {
            backend: self,
            rows,
        }
    }

    /// Returns the sum of the points of each of `sequences`.
    pub fn sum_sequences(self, sequences: &[Points<'_>]) -> PointBatch {
        let rows: Vec<_> = (sequences.iter().map(|points| points.as_slice().rows)).collect();
        self.wrap_rows(dispatch!(self, |cpu| elementwise::sum_sequences(
            cpu, &rows
        )))
    }

    /// Computes independent multiscalar multiplications: output `i` is the sum of `scalar · point`
    /// over all the terms of `sums[i]`.
    ///
    /// The cost is proportional to the bit length of the largest scalar of each sum. Many small
    /// sums in one call share their doublings.
    pub fn sum_products<'a>(self, sums: &[impl AsRef<[Terms<'a>]>]) -> PointBatch {
        let sums = sums
            .iter()
            .map(|sum| sum.as_ref().iter().map(Terms::borrow_parts).collect());
        self.sum_parts(&sums.collect::<Vec<_>>())
    }

    /// Not generic, so that the arithmetic is compiled once, with this crate's optimization level.
    fn sum_parts(self, sums: &[Vec<(Rows<'_>, &[PublicScalar])>]) -> PointBatch {
        self.wrap_rows(dispatch!(self, |cpu| multiscalar::sum_products(cpu, sums)))
    }

    /// Computes a linear combination of equally long columns: output `i` is the sum of
    /// `scalar · column[i]` over all `(scalar, column)` pairs.
    ///
    /// The cost is proportional to the bit length of `scalar` or `−scalar`, whichever is shorter.
    ///
    /// # Panics
    /// If the columns differ in length.
    pub fn combine_columns(self, columns: &[(PublicScalar, Points<'_>)]) -> PointBatch {
        let length = columns.first().map_or(0, |(_, column)| column.len());
        assert!(
            columns.iter().all(|(_, column)| column.len() == length),
            "every column must have length {length}"
        );
        let columns: Vec<_> = columns
            .iter()
            .map(|(scalar, column)| (*scalar, column.as_slice().rows))
            .collect();
        let rows = dispatch!(self, |cpu| combination::combine_columns(
            cpu, &columns, length
        ));
        self.wrap_rows(rows)
    }
}

impl Default for Backend {
    fn default() -> Self {
        Self::detect()
    }
}

impl fmt::Display for Backend {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self.0 {
            Implementation::Portable(_) => "portable",
            #[cfg(target_feature = "simd128")]
            Implementation::Simd128(_) => "simd128",
            #[cfg(test)]
            Implementation::Portable32(_) => "portable32",
            #[cfg(target_arch = "x86_64")]
            Implementation::Avx2(_) => "avx2",
            #[cfg(target_arch = "x86_64")]
            Implementation::Ifma(_) => "ifma",
        })
    }
}

impl FromStr for Backend {
    type Err = BackendError;

    fn from_str(name: &str) -> Result<Self, BackendError> {
        match name {
            "auto" => Ok(Self::detect()),
            _ if Self::NAMES.contains(&name) => (Self::list_supported().into_iter())
                .find(|backend| backend.to_string() == name)
                .ok_or_else(|| BackendError::Unsupported(name.to_owned())),
            _ => Err(BackendError::UnknownName(name.to_owned())),
        }
    }
}
