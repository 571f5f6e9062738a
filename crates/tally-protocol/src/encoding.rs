//! The one encoding of every value, and hashing with domain separation.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Digest;

/// The first byte of a versioned value. The version of a round is its manifest's
/// [`Format`](crate::Format).
pub const PROTOCOL_VERSION: u8 = 1;

const HASH_BUFFER_SIZE: usize = 64 << 10;

/// Bytes that are not the encoding of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid encoding: {0}")]
pub struct DecodeError(pub String);

/// Returns the Borsh encoding of `value`.
pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    borsh::to_vec(value).expect("no protocol type has a sequence of 2^32 elements")
}

/// Decodes `bytes`, rejecting trailing bytes.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    borsh::from_slice(bytes).map_err(|error| DecodeError(error.to_string()))
}

/// Decodes a sequence of at most `MAX_LENGTH` elements. It is for elements that are far larger in
/// memory than in their encoding, such as `None`.
pub(crate) fn deserialize_bounded<const MAX_LENGTH: usize, T: BorshDeserialize>(
    reader: &mut impl io::Read,
) -> io::Result<Vec<T>> {
    let length = u32::deserialize_reader(reader)?;
    if length as usize > MAX_LENGTH {
        let message = format!("a sequence has {length} elements; the limit is {MAX_LENGTH}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    (0..length).map(|_| T::deserialize_reader(reader)).collect()
}

/// Returns [`PROTOCOL_VERSION`] followed by the encoding of `value`: the form of every value that
/// travels or is stored on its own.
pub fn encode_versioned<T: BorshSerialize>(value: &T) -> Vec<u8> {
    encode(&(PROTOCOL_VERSION, value))
}

/// Reverses [`encode_versioned`].
pub fn decode_versioned<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    match bytes.split_first() {
        Some((&PROTOCOL_VERSION, rest)) => decode(rest),
        Some((version, _)) => Err(DecodeError(format!(
            "format version is {version}, but this build reads version {PROTOCOL_VERSION}"
        ))),
        None => Err(DecodeError("the input is empty".to_owned())),
    }
}

/// Hashes the encoding of `value` with BLAKE3 in key derivation mode, with `domain` as the context.
pub fn hash<T: BorshSerialize + ?Sized>(domain: &'static str, value: &T) -> Digest {
    // Buffering lets BLAKE3 hash several chunks at once instead of one small field at a time.
    let mut hasher = blake3::Hasher::new_derive_key(domain);
    let mut writer = io::BufWriter::with_capacity(HASH_BUFFER_SIZE, &mut hasher);
    (value
        .serialize(&mut writer)
        .and_then(|()| io::Write::flush(&mut writer)))
    .expect("no protocol type has a sequence of 2^32 elements");
    drop(writer);
    Digest(hasher.finalize().into())
}

/// Returns [`hash`] of the value whose encoding is the concatenation of `parts`.
pub(crate) fn hash_encoded(domain: &'static str, parts: &[&[u8]]) -> Digest {
    let mut hasher = blake3::Hasher::new_derive_key(domain);
    for part in parts {
        hasher.update(part);
    }
    Digest(hasher.finalize().into())
}
