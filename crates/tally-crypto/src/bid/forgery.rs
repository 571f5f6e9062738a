//! The invalid bid that is the most expensive to isolate, for benchmarks and load tests.

use curve25519_dalek::Scalar;
use rand_core::CryptoRng;

use super::EncryptionKey;
use super::encrypt::{append_validity_proof, encrypt_slot};
use super::one_of_many::Witness;
use crate::Context;

/// Returns a bid whose proof is honest, but for another slot than the ciphertext has. It passes the
/// first stage of verification under `context`, and fails only the element equation.
pub fn forge_bid(
    key: &EncryptionKey,
    context: &Context,
    rng: &mut (impl CryptoRng + ?Sized),
) -> Vec<u8> {
    let randomness = &Scalar::random(rng);
    let mut bid = encrypt_slot(key, 0, randomness);
    append_validity_proof(
        &mut bid,
        key,
        context,
        Witness {
            index: 1,
            randomness,
        },
        rng,
    );
    bid
}
