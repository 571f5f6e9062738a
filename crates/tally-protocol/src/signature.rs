//! Ed25519 signatures on digests, verified by the ZIP 215 rules so that all nodes agree.

use std::collections::{HashMap, HashSet};
use std::sync::{Mutex, PoisonError};

use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_zebra::{VerificationKey, batch};
use rand_core::CryptoRng;
use rayon::prelude::*;
use tally_crypto::{Backend, RootSecret};
use zeroize::Zeroizing;

use crate::Digest;
use crate::ids::define_hex_bytes;

define_hex_bytes!(
    /// An encoded Ed25519 public key.
    PublicKey, 32
);
define_hex_bytes!(
    /// An encoded Ed25519 signature.
    Signature, 64
);

impl PublicKey {
    /// Returns whether this is the canonical encoding of a point that is not of small order.
    /// Anyone can sign for a small-order key, so committees and rosters refuse them.
    pub fn is_valid(&self) -> bool {
        CompressedEdwardsY(self.0)
            .decompress()
            .is_some_and(|point| !point.is_small_order() && self.is_canonical())
    }

    /// Returns [`Self::is_valid`] of each of `keys`, with vector instructions and on all cores.
    pub fn check_each(keys: &[Self]) -> Vec<bool> {
        let backend = Backend::detect();
        (keys.par_chunks(4096))
            .flat_map_iter(|chunk| Self::check_with_backend(chunk, backend))
            .collect()
    }

    fn check_with_backend(keys: &[Self], backend: Backend) -> impl Iterator<Item = bool> {
        let verdicts = backend.check_edwards_points(&Vec::from_iter(keys.iter().map(|key| key.0)));
        (keys.iter().zip(verdicts)).map(|(key, is_point)| is_point && key.is_canonical())
    }

    /// A y coordinate of 2^255 - 19 or more is a second encoding of a smaller one.
    fn is_canonical(&self) -> bool {
        let [low, middle @ .., high] = self.0;
        !(low >= 0xed && middle == [0xff; 30] && high & 0x7f == 0x7f)
    }

    /// Returns whether `signature` is this key's signature on `digest`.
    pub fn verify(&self, digest: &Digest, signature: &Signature) -> bool {
        self.decompress()
            .is_some_and(|key| verify_digest(&key, digest, signature))
    }

    fn decompress(&self) -> Option<VerificationKey> {
        VerificationKey::try_from(self.0).ok()
    }
}

/// Returns [`PublicKey::verify`] for each of `entries`, in half the time if all are valid. The signers
/// must be unable to predict `rng`.
pub(crate) fn verify_signatures(
    entries: &[SignedDigest],
    rng: &mut (impl CryptoRng + ?Sized),
) -> Vec<bool> {
    let mut verifier = batch::Verifier::new();
    for (key, digest, signature) in entries {
        let signature = ed25519_zebra::Signature::from_bytes(&signature.0);
        verifier.queue((key.0.into(), signature, &digest.0));
    }
    let is_batch_valid = entries.len() > 1 && verifier.verify(rng).is_ok();
    (entries.iter())
        .map(|(key, digest, signature)| is_batch_valid || key.verify(digest, signature))
        .collect()
}

fn verify_digest(key: &VerificationKey, digest: &Digest, signature: &Signature) -> bool {
    let signature = ed25519_zebra::Signature::from_bytes(&signature.0);
    key.verify(&signature, &digest.0).is_ok()
}

/// An Ed25519 secret key. It is wiped on drop.
#[derive(Clone)]
pub struct SigningKey(Zeroizing<ed25519_zebra::SigningKey>);

impl SigningKey {
    /// Generates a key.
    pub fn generate(rng: &mut (impl CryptoRng + ?Sized)) -> Self {
        let mut seed = Zeroizing::new([0; 32]);
        rng.fill_bytes(seed.as_mut());
        Self::from_seed(&seed)
    }

    /// Expands an RFC 8032 seed.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Zeroizing::new(ed25519_zebra::SigningKey::from_bytes(seed)))
    }

    /// Returns the RFC 8032 seed.
    pub fn as_seed(&self) -> &[u8; 32] {
        self.0.as_bytes()
    }

    /// Returns the secret from which the key's owner derives its encryption secrets.
    pub fn derive_root_secret(&self) -> RootSecret {
        RootSecret::from_seed(self.as_seed())
    }

    /// Returns the public key.
    pub fn public_key(&self) -> PublicKey {
        PublicKey(self.0.verification_key().into())
    }

    /// Signs `digest`.
    pub fn sign(&self, digest: &Digest) -> Signature {
        Signature(self.0.sign(&digest.0).to_bytes())
    }
}

impl std::fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "SigningKey({:?})", self.public_key())
    }
}

type SignedDigest = (PublicKey, Digest, Signature);

/// Recently verified signatures. The same ones recur in votes, certificates and receipts.
#[derive(Debug, Default)]
pub struct SignatureCache {
    /// The current generation, then the previous one.
    generations: Mutex<[HashSet<SignedDigest>; 2]>,
    /// Decompressing a key is a sixth of the cost of a verification.
    decompressed_keys: Mutex<HashMap<PublicKey, VerificationKey>>,
}

impl SignatureCache {
    const GENERATION_SIZE: usize = 7_000;
    /// More than any committee has. Further keys are decompressed on each use.
    const MAX_KEY_COUNT: usize = 256;

    /// Does what [`PublicKey::verify`] does, and remembers a valid signature.
    pub fn verify(&self, key: &PublicKey, digest: &Digest, signature: &Signature) -> bool {
        let lock = || {
            self.generations
                .lock()
                .unwrap_or_else(PoisonError::into_inner)
        };
        let entry = (*key, *digest, *signature);
        if lock().iter().any(|generation| generation.contains(&entry)) {
            return true;
        }
        if !self
            .decompress_key(key)
            .is_some_and(|key| verify_digest(&key, digest, signature))
        {
            return false;
        }
        let mut generations = lock();
        if generations[0].len() >= Self::GENERATION_SIZE {
            generations.swap(0, 1);
            generations[0].clear();
        }
        generations[0].insert(entry);
        true
    }

    fn decompress_key(&self, key: &PublicKey) -> Option<VerificationKey> {
        let mut keys = self
            .decompressed_keys
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        if let Some(&decompressed) = keys.get(key) {
            return Some(decompressed);
        }
        let decompressed = key.decompress()?;
        if keys.len() < Self::MAX_KEY_COUNT {
            keys.insert(*key, decompressed);
        }
        Some(decompressed)
    }
}

#[cfg(test)]
mod tests {
    use rand_chacha::ChaCha20Rng;
    use rand_core::SeedableRng;

    use super::*;

    #[test]
    fn every_backend_gives_the_verdicts_of_is_valid() {
        let point = curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
        let torsion = curve25519_dalek::constants::EIGHT_TORSION.iter();
        let points = torsion.flat_map(|small| [*small, small + point]);
        let mut encodings = Vec::from_iter(points.map(|point| point.compress().0));
        for low in 0..=255 {
            let (mut small, mut large) = ([0; 32], [0xff; 32]);
            (small[0], large[0]) = (low, low);
            encodings.extend([small, large, crate::encoding::hash("test", &low).0]);
        }
        let list_signs = |bytes: [u8; 32]| {
            let mut negated = bytes;
            negated[31] ^= 0x80;
            [bytes, negated].map(PublicKey)
        };
        let keys = Vec::from_iter(encodings.into_iter().flat_map(list_signs).skip(1));
        let expected = Vec::from_iter(keys.iter().map(PublicKey::is_valid));
        assert!(expected.contains(&true) && expected.contains(&false));
        for backend in Backend::list_supported() {
            let actual = Vec::from_iter(PublicKey::check_with_backend(&keys, backend));
            assert_eq!(actual, expected, "{backend}");
        }
        assert_eq!(PublicKey::check_each(&keys), expected);
    }

    #[test]
    fn a_batch_gives_the_verdicts_of_plain_verification() {
        let sign = |index: u8| {
            let (key, digest) = (SigningKey::from_seed(&[index; 32]), Digest([index; 32]));
            (key.public_key(), digest, key.sign(&digest))
        };
        let (key, digest, signature) = sign(9);
        // ZIP 215 accepts a key and an `R` of order 4, for any digest, with the response 0.
        let small_order = (PublicKey([0; 32]), digest, Signature([0; 64]));
        let mut large_response = signature;
        large_response.0[63] |= 0x80;
        let cases = [
            (sign(0), true),
            (small_order, true),
            ((key, Digest([8; 32]), signature), false),
            ((key, digest, large_response), false),
            ((PublicKey([2; 32]), digest, signature), false),
        ];
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        assert!(verify_signatures(&[], &mut rng).is_empty());
        for (entry, expected) in cases {
            assert_eq!(entry.0.verify(&entry.1, &entry.2), expected);
            assert_eq!(verify_signatures(&[entry], &mut rng), [expected]);
            let verdicts = verify_signatures(&[sign(0), entry, sign(1)], &mut rng);
            assert_eq!(verdicts, [true, expected, true]);
        }
    }

    #[test]
    fn the_cache_gives_the_verdicts_of_plain_verification_for_any_number_of_keys() {
        let cache = SignatureCache::default();
        let create_key =
            |index: usize| SigningKey::from_seed(blake3::hash(&index.to_le_bytes()).as_bytes());
        let keys: Vec<_> = (0..SignatureCache::MAX_KEY_COUNT + 3)
            .map(create_key)
            .collect();
        for digest in [Digest([1; 32]), Digest([2; 32])] {
            for pair in keys.windows(2) {
                let (key, signature) = (pair[0].public_key(), pair[0].sign(&digest));
                assert!(cache.verify(&key, &digest, &signature));
                assert!(!cache.verify(&key, &Digest([3; 32]), &signature));
                assert!(!cache.verify(&pair[1].public_key(), &digest, &signature));
            }
        }
        // No curve point has y = 2.
        let invalid_key = PublicKey(std::array::from_fn(|index| if index == 0 { 2 } else { 0 }));
        assert!(invalid_key.decompress().is_none());
        assert!(!cache.verify(&invalid_key, &Digest([1; 32]), &Signature([0; 64])));
        assert_eq!(
            cache.decompressed_keys.lock().unwrap().len(),
            SignatureCache::MAX_KEY_COUNT
        );
    }
}
