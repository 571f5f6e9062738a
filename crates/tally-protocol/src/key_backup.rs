//! A key file that is encrypted with a passphrase (storage.md).
//!
//! A carrier's key opens its past bids, so a copy that leaves its computer should be one of these.

use argon2::{Algorithm, Argon2, Params, Version};
use chacha20poly1305::aead::{Aead, KeyInit};
use chacha20poly1305::{ChaCha20Poly1305, Nonce};
use rand_core::CryptoRng;
use unicode_normalization::UnicodeNormalization;
use zeroize::Zeroizing;

use crate::SigningKey;

/// The shortest passphrase, in characters.
pub const MIN_PASSPHRASE_LENGTH: usize = 10;

const PREFIX: &str = "tally-key-backup-v2:";
const SALT_SIZE: usize = 16;
/// The salt, the encrypted seed and the authentication tag.
const CONTENT_SIZE: usize = SALT_SIZE + 32 + 16;

/// Why a backup cannot be made or opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BackupError {
    /// The passphrase is too short.
    #[error("the passphrase must have at least {MIN_PASSPHRASE_LENGTH} characters")]
    ShortPassphrase,
    /// The text is not a backup.
    #[error("expected `{PREFIX}` and {} hexadecimal digits", 2 * CONTENT_SIZE)]
    Malformed,
    /// Decryption failed.
    #[error("the passphrase is wrong, or the backup is corrupt")]
    WrongPassphrase,
}

/// Returns whether `text` is meant to be a backup, and so needs a passphrase.
pub fn is_backup(text: &str) -> bool {
    text.trim_start().starts_with(PREFIX)
}

/// Each salt gives another cipher key, so the nonce can be zero.
fn derive_cipher(passphrase: &str, salt: &[u8]) -> ChaCha20Poly1305 {
    // The second recommendation of RFC 9106: 64 MiB, three passes and four lanes.
    let parameters = Params::new(64 << 10, 3, 4, None).expect("the parameters are in range");
    let passphrase = Zeroizing::new(passphrase.nfc().collect::<String>());
    let mut key = Zeroizing::new([0; 32]);
    Argon2::new(Algorithm::Argon2id, Version::V0x13, parameters)
        .hash_password_into(passphrase.as_bytes(), salt, key.as_mut())
        .expect("the lengths are in range");
    ChaCha20Poly1305::new((&*key).into())
}

/// Returns the text of a backup of `key`.
pub fn encrypt_key(
    key: &SigningKey,
    passphrase: &str,
    rng: &mut (impl CryptoRng + ?Sized),
) -> Result<String, BackupError> {
    if passphrase.chars().count() < MIN_PASSPHRASE_LENGTH {
        return Err(BackupError::ShortPassphrase);
    }
    let mut salt = [0; SALT_SIZE];
    rng.fill_bytes(&mut salt);
    let ciphertext = derive_cipher(passphrase, &salt)
        .encrypt(&Nonce::default(), &key.as_seed()[..])
        .expect("a seed is below the cipher's length limit");
    Ok(format!(
        "{PREFIX}{}{}\n",
        hex::encode(salt),
        hex::encode(ciphertext)
    ))
}

/// Reverses [`encrypt_key`].
pub fn decrypt_key(text: &str, passphrase: &str) -> Result<SigningKey, BackupError> {
    let mut content = [0; CONTENT_SIZE];
    (text.trim().strip_prefix(PREFIX))
        .and_then(|digits| hex::decode_to_slice(digits, &mut content).ok())
        .ok_or(BackupError::Malformed)?;
    let (salt, ciphertext) = content.split_at(SALT_SIZE);
    let seed = derive_cipher(passphrase, salt).decrypt(&Nonce::default(), ciphertext);
    let seed = Zeroizing::new(seed.map_err(|_| BackupError::WrongPassphrase)?);
    seed.first_chunk()
        .map(SigningKey::from_seed)
        .ok_or(BackupError::Malformed)
}
