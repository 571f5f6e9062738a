//! The secret from which a carrier or the exchange derives all its other secrets.

use std::convert::Infallible;
use std::fmt;

use rand_core::{CryptoRng, TryCryptoRng, TryRng, utils};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use crate::transcript::Transcript;

/// A hash of a party's signing seed (bids.md 3.2). With it, the party can recompute whatever it
/// has encrypted or committed to, so it needs no other backup. It is wiped on drop.
#[derive(Clone, Zeroize, ZeroizeOnDrop)]
pub struct RootSecret([u8; 32]);

impl RootSecret {
    /// Derives the secret from an RFC 8032 seed.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let mut transcript = Zeroizing::new(Transcript::new("tally v2 root secret"));
        Self(transcript.append(seed).derive_digest("secret"))
    }

    /// Starts a transcript whose outputs are a pseudorandom function of what is appended to it.
    pub(crate) fn start_transcript(&self, domain: &'static str) -> Zeroizing<Transcript> {
        let mut transcript = Zeroizing::new(Transcript::new(domain));
        transcript.append(&self.0);
        transcript
    }
}

impl fmt::Debug for RootSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("RootSecret(<redacted>)")
    }
}

/// The nonces of one proof, hashed from its witness, its statement and fresh entropy.
///
/// One nonce under two challenges reveals the witness. With the statement in the hash, a generator
/// that repeats its output, as in a restored virtual machine, can only repeat a whole proof.
pub(crate) struct NonceRng(Zeroizing<blake3::OutputReader>);

impl NonceRng {
    /// `inputs` must determine the statement and the witness, and include a high-entropy secret.
    pub(crate) fn new(inputs: &[&[u8]], rng: &mut (impl CryptoRng + ?Sized)) -> Self {
        let mut entropy = Zeroizing::new([0; 32]);
        rng.fill_bytes(entropy.as_mut());
        let mut transcript = Zeroizing::new(Transcript::new("tally v2 proof nonces"));
        transcript.append(entropy.as_ref());
        for input in inputs {
            transcript.append(input);
        }
        Self(Zeroizing::new(transcript.derive_stream("nonces")))
    }
}

impl TryRng for NonceRng {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        utils::next_word_via_fill(self)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        utils::next_word_via_fill(self)
    }

    fn try_fill_bytes(&mut self, output: &mut [u8]) -> Result<(), Infallible> {
        self.0.fill(output);
        Ok(())
    }
}

impl TryCryptoRng for NonceRng {}
