//! Fiat-Shamir transcripts: BLAKE3 in key derivation mode, with one context string per proof.

use curve25519_dalek::Scalar;
use zeroize::{Zeroize, Zeroizing};

use crate::ParallelHasher;

/// The running hash of a statement and the prover's messages. One that has absorbed a secret
/// belongs in [`Zeroizing`], because the hasher buffers its last input.
#[derive(Clone, Zeroize)]
pub(crate) struct Transcript(blake3::Hasher);

impl Transcript {
    /// Starts a transcript. `domain` is the BLAKE3 context string, such as `tally v1 bid proof`.
    pub(crate) fn new(domain: &'static str) -> Self {
        Self(blake3::Hasher::new_derive_key(domain))
    }

    /// Appends `bytes`, preceded by their length as a little-endian `u64`.
    pub(crate) fn append(&mut self, bytes: &[u8]) -> &mut Self {
        self.0.update(&(bytes.len() as u64).to_le_bytes());
        self.0.update(bytes);
        self
    }

    /// Appends `label`, then returns the extendable output of everything appended so far.
    pub(crate) fn derive_stream(&mut self, label: &'static str) -> blake3::OutputReader {
        self.append(label.as_bytes());
        self.0.finalize_xof()
    }

    /// Reduces the first 64 bytes of [`Self::derive_stream`] modulo the group order.
    pub(crate) fn derive_scalar(&mut self, label: &'static str) -> Scalar {
        let mut wide = Zeroizing::new([0; 64]);
        self.derive_stream(label).fill(wide.as_mut());
        Scalar::from_bytes_mod_order_wide(&wide)
    }

    /// Returns the first 32 bytes of [`Self::derive_stream`].
    pub(crate) fn derive_digest(&mut self, label: &'static str) -> [u8; 32] {
        let mut digest = [0; 32];
        self.derive_stream(label).fill(&mut digest);
        digest
    }
}

/// Several [`Transcript`]s of public data with the same steps, which are hashed in parallel.
pub(crate) struct TranscriptBatch {
    hasher: ParallelHasher,
    messages: Vec<Vec<u8>>,
}

impl TranscriptBatch {
    /// Starts `count` transcripts, each with room for `capacity` bytes.
    pub(crate) fn new(domain: &'static str, count: usize, capacity: usize) -> Self {
        Self {
            hasher: ParallelHasher::new(domain),
            messages: (0..count).map(|_| Vec::with_capacity(capacity)).collect(),
        }
    }

    /// [`Transcript::append`] of `get_bytes(index)` to the transcript at each index.
    pub(crate) fn append<'a>(&mut self, get_bytes: impl Fn(usize) -> &'a [u8]) -> &mut Self {
        for (index, message) in self.messages.iter_mut().enumerate() {
            let bytes = get_bytes(index);
            message.extend_from_slice(&(bytes.len() as u64).to_le_bytes());
            message.extend_from_slice(bytes);
        }
        self
    }

    /// [`Transcript::derive_stream`] of each transcript.
    pub(crate) fn derive_streams(&mut self, label: &'static str) -> Vec<blake3::OutputReader> {
        self.append(|_| label.as_bytes());
        self.hasher.derive_streams(&self.messages)
    }
}
