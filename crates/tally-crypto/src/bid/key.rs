//! A round's public keys, prepared for encryption and verification (section 3).

use std::collections::BTreeSet;
use std::fmt;
use std::sync::{Arc, OnceLock};

use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::IsIdentity;
use curve25519_dalek::{RistrettoPoint, Scalar};
use rand_core::CryptoRng;
use tally_kernel::{Backend, BaseTable, PointBatch, Points};

use super::BidLayout;
use crate::PointBytes;
use crate::transcript::Transcript;

/// Public keys that [`EncryptionKey::new`] refuses.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    /// The number of keys differs from the layout's element count.
    #[error("got {actual} public keys, expected {expected}")]
    KeyCount {
        /// The layout's element count.
        expected: usize,
        /// The number of keys given.
        actual: usize,
    },
    /// The key at this index is not a canonical point encoding.
    #[error("public key {0} is not a canonical ristretto255 point")]
    NonCanonical(usize),
    /// The key at this index is the identity or repeats an earlier key. Either exposes plaintexts.
    #[error("public key {0} is the identity or equals an earlier key")]
    Degenerate(usize),
}

/// The public keys `H_j` of a round, one per element. Clones share their precomputed tables.
#[derive(Clone)]
pub struct EncryptionKey {
    layout: BidLayout,
    digest: [u8; 32],
    /// [`Self::get_generators`], then [`Self::get_bases`].
    verifier_points: Arc<PointBatch>,
    prover_tables: Arc<OnceLock<ProverTables>>,
}

/// What encryption precomputes. It repays its time from the second bid.
pub(super) struct ProverTables {
    /// Of `G`, then every `H_j`.
    pub(super) bases: BaseTable,
    /// `B^digit·G / 2` for each digit of an element.
    pub(super) halved_messages: PointBatch,
}

impl EncryptionKey {
    /// Validates one public key per element of `layout`.
    pub fn new(layout: BidLayout, keys: &[PointBytes]) -> Result<Self, KeyError> {
        let expected = layout.element_count();
        if keys.len() != expected {
            return Err(KeyError::KeyCount {
                expected,
                actual: keys.len(),
            });
        }
        let mut seen = BTreeSet::new();
        let parse_key = |(index, bytes): (usize, &PointBytes)| {
            let point = CompressedRistretto(*bytes)
                .decompress()
                .ok_or(KeyError::NonCanonical(index))?;
            if point.is_identity() || !seen.insert(*bytes) {
                return Err(KeyError::Degenerate(index));
            }
            Ok(point)
        };
        let points: Vec<_> = keys
            .iter()
            .enumerate()
            .map(parse_key)
            .collect::<Result<_, _>>()?;

        let mut digest = [0; 32];
        Transcript::new("tally v1 bid key")
            .append(&layout.step_count().to_le_bytes())
            .append(&[layout.steps_per_element()])
            .append(&layout.carrier_count().to_le_bytes())
            .append(keys.as_flattened())
            .derive_stream("digest")
            .fill(&mut digest);
        let generators = layout.bid_shape().generators();
        let verifier_points = [generators, &generators[..1], &points].concat();
        Ok(Self {
            layout,
            digest,
            verifier_points: Arc::new(Backend::detect().import_points(&verifier_points)),
            prover_tables: Arc::default(),
        })
    }

    /// Returns random keys whose secrets nobody knows, for measuring speed.
    pub fn generate_unowned(
        layout: BidLayout,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Self, KeyError> {
        let keys = (0..layout.element_count()).map(|_| RistrettoPoint::random(rng).compress().0);
        Self::new(layout, &keys.collect::<Vec<_>>())
    }

    /// Selects the backend of encryption and verification, which is detected by default.
    #[must_use]
    pub fn with_backend(mut self, backend: Backend) -> Self {
        self.verifier_points = Arc::new(self.verifier_points.to_backend(backend).into_owned());
        self.prover_tables = Arc::default();
        self
    }

    /// Returns the backend that verifies bids under this key.
    pub fn get_backend(&self) -> Backend {
        self.verifier_points.get_backend()
    }

    /// The layout of the bids that this key encrypts.
    pub fn layout(&self) -> BidLayout {
        self.layout
    }

    /// The hash of the layout and the keys, which starts every transcript.
    pub(super) fn digest(&self) -> &[u8; 32] {
        &self.digest
    }

    /// Returns the generators of the validity proof.
    pub(super) fn get_generators(&self) -> Points<'_> {
        self.verifier_points
            .slice(0..self.layout.bid_shape().generators().len())
    }

    /// Returns `G`, then every `H_j`.
    pub(super) fn get_bases(&self) -> Points<'_> {
        self.verifier_points
            .slice(self.get_generators().len()..self.verifier_points.len())
    }

    /// Builds the tables on the first call.
    pub(super) fn get_prover_tables(&self) -> &ProverTables {
        self.prover_tables.get_or_init(|| {
            let halve_message = |weight| RistrettoPoint::mul_base(&Scalar::from(weight).div_by_2());
            let messages: Vec<_> = self.layout.digit_weights().map(halve_message).collect();
            ProverTables {
                bases: BaseTable::new(&self.get_bases()),
                halved_messages: self.get_backend().import_points(&messages),
            }
        })
    }
}

impl fmt::Debug for EncryptionKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("EncryptionKey")
            .field("layout", &self.layout)
            .field("digest", &blake3::Hash::from(self.digest))
            .finish_non_exhaustive()
    }
}
