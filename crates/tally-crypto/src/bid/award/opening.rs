//! Sums of encrypted answers, and the exchange's proof of what they hold (section 4.2).

use curve25519_dalek::RistrettoPoint;
use tally_kernel::PointBatch;

use super::equality::{PROOF_SIZE, prove_equality, verify_equality};
use super::{AnswerCounts, AwardKey, AwardSecret, Ciphertext};
use crate::Context;
use crate::encoding::parse_point;
use crate::transcript::Transcript;

/// Returns the sum of the first `i` ciphertexts for each `i` from 0 to their number, or `None` if
/// a point is not canonical.
pub fn sum_prefixes(key: &AwardKey, ciphertexts: &[Ciphertext]) -> Option<Vec<Ciphertext>> {
    let backend = key.verifier_points.get_backend();
    let sum_column = |column: usize| {
        let encodings = ciphertexts.iter().map(|ciphertext| ciphertext[column]);
        let encodings: Vec<_> = [[0; 32]].into_iter().chain(encodings).collect();
        Some(scan_points(backend.decompress(&encodings).ok()?).compress())
    };
    let pairs = sum_column(0)?.into_iter().zip(sum_column(1)?);
    Some(pairs.map(Ciphertext::from).collect())
}

/// Returns the inclusive prefix sums. Pairing neighbours takes twice the additions of a running
/// sum, but they are independent, so the kernel vectorizes them.
fn scan_points(points: PointBatch) -> PointBatch {
    let (count, pair_count) = (points.len(), points.len() / 2);
    if pair_count == 0 {
        return points;
    }
    let mut pairs = points.select((0..2 * pair_count).step_by(2));
    pairs.add_each(&points.select((1..count).step_by(2)));
    let mut sums = scan_points(pairs);
    let mut even_sums = points.select((2..count).step_by(2));
    even_sums.add_each(&sums.slice(0..even_sums.len()));
    sums.append(&points.slice(0..1));
    sums.append(&even_sums);
    sums.select((0..count).map(|index| index / 2 + (1 - index % 2) * pair_count))
}

/// Returns the size in bytes of an opening of `sum_count` sums.
pub(super) fn get_opening_size(sum_count: usize) -> usize {
    sum_count * AnswerCounts::SIZE + PROOF_SIZE
}

fn start_transcript(
    key: &AwardKey,
    context: &Context,
    sums: &[Ciphertext],
    counts: &[u8],
) -> Transcript {
    let mut transcript = key.start_transcript("tally v2 opening", context);
    transcript
        .append(sums.as_flattened().as_flattened())
        .append(counts);
    transcript
}

/// Returns `counts` with the proof that they are the plaintexts of `sums`.
pub(super) fn open_sums(
    key: &AwardKey,
    secret: &AwardSecret,
    context: &Context,
    sums: &[Ciphertext],
    counts: &[AnswerCounts],
) -> Option<Vec<u8>> {
    let mut opening: Vec<u8> = counts.iter().flat_map(|counts| counts.to_bytes()).collect();
    let transcript = start_transcript(key, context, sums, &opening);
    let bases: Option<Vec<_>> = sums.iter().map(|sum| parse_point(&sum[0])).collect();
    opening.extend(prove_equality(transcript, &secret.answer_secret, &bases?));
    Some(opening)
}

/// Returns the plaintexts of `sums` if `opening` proves them.
pub(super) fn verify_sums(
    key: &AwardKey,
    context: &Context,
    sums: &[Ciphertext],
    opening: &[u8],
) -> Option<Vec<AnswerCounts>> {
    let (counts, proof) = opening.split_at_checked(sums.len() * AnswerCounts::SIZE)?;
    let transcript = start_transcript(key, context, sums, counts);
    let counts = counts.as_chunks().0.iter().copied();
    let counts: Vec<_> = counts.map(AnswerCounts::from_bytes).collect();
    let get_pair = |([ephemeral, masked], counts): (&Ciphertext, &AnswerCounts)| {
        let mask = parse_point(masked)? - RistrettoPoint::mul_base(&counts.to_plaintext());
        Some([parse_point(ephemeral)?, mask])
    };
    let pairs: Option<Vec<_>> = sums.iter().zip(&counts).map(get_pair).collect();
    verify_equality(transcript, key.answer_key, &pairs?, proof).then_some(counts)
}

/// Returns the public proof that a lane's `total` holds `counts`, or `None` if `total` is not
/// canonical.
pub fn open_total(
    key: &AwardKey,
    secret: &AwardSecret,
    context: &Context,
    total: &Ciphertext,
    counts: AnswerCounts,
) -> Option<Vec<u8>> {
    open_sums(key, secret, context, &[*total], &[counts])
}

/// Returns what `total` holds, if `opening` is a valid output of [`open_total`].
pub fn verify_total(
    key: &AwardKey,
    context: &Context,
    total: &Ciphertext,
    opening: &[u8],
) -> Option<AnswerCounts> {
    verify_sums(key, context, &[*total], opening)?.pop()
}
