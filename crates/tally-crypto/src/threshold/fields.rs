//! Sequences of 32-byte fields, which every message of this module consists of.

use curve25519_dalek::{RistrettoPoint, Scalar};
use tally_kernel::{Backend, PointBatch};

use super::MessageFault;
use crate::encoding::parse_scalar;

pub(super) const FIELD_SIZE: usize = 32;

pub(super) type Field = [u8; FIELD_SIZE];

/// Splits `bytes` into exactly `field_count` fields.
pub(super) fn split_fields(bytes: &[u8], field_count: usize) -> Result<&[Field], MessageFault> {
    let (expected, actual) = (field_count * FIELD_SIZE, bytes.len());
    if actual != expected {
        return Err(MessageFault::Length { expected, actual });
    }
    Ok(bytes.as_chunks().0)
}

pub(super) fn parse_points(backend: Backend, fields: &[Field]) -> Result<PointBatch, MessageFault> {
    backend
        .decompress(fields)
        .map_err(|_| MessageFault::NonCanonicalPoint)
}

/// Parses into a single allocation, so that wiping the result leaves no copy of a secret.
pub(super) fn parse_scalars(fields: &[Field]) -> Result<Vec<Scalar>, MessageFault> {
    let mut scalars = Vec::with_capacity(fields.len());
    for field in fields {
        scalars.push(parse_scalar(field).ok_or(MessageFault::NonCanonicalScalar)?);
    }
    Ok(scalars)
}

/// Appends the encoding of `2·P` for each `P` of `halves`. Unlike the encoding of `P` itself, this
/// needs no square root, and the whole batch shares one inversion.
fn append_doubled_points(halves: &[RistrettoPoint], output: &mut Vec<u8>) {
    for encoding in RistrettoPoint::double_and_compress_batch(halves) {
        output.extend_from_slice(encoding.as_bytes());
    }
}

/// Appends the encoding of `s·G` for each `s` of `secrets`, in constant time.
pub(super) fn append_commitments(secrets: &[Scalar], output: &mut Vec<u8>) {
    let commit_half = |secret: &Scalar| RistrettoPoint::mul_base(&secret.div_by_2());
    append_doubled_points(&secrets.iter().map(commit_half).collect::<Vec<_>>(), output);
}
