//! Sums of encrypted answers, and the exchange's proof of what they hold (section 4.2).

use curve25519_dalek::RistrettoPoint;
use tally_kernel::PointBatch;

use super::equality::{prove_equality, verify_equality};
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

fn start_transcript(
    key: &AwardKey,
    context: &Context,
    total: &Ciphertext,
    counts: AnswerCounts,
) -> Transcript {
    let mut transcript = key.start_transcript("tally v2 opening", context);
    transcript
        .append(total.as_flattened())
        .append(&counts.to_bytes());
    transcript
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
    let transcript = start_transcript(key, context, total, counts);
    let proof = prove_equality(
        transcript,
        &secret.answer_secret,
        &[parse_point(&total[0])?],
    );
    Some([&counts.to_bytes()[..], &proof].concat())
}

/// Returns what `total` holds, if `opening` is a valid output of [`open_total`].
pub fn verify_total(
    key: &AwardKey,
    context: &Context,
    total: &Ciphertext,
    opening: &[u8],
) -> Option<AnswerCounts> {
    let (counts, proof) = opening.split_first_chunk()?;
    let counts = AnswerCounts::from_bytes(*counts);
    let mask = parse_point(&total[1])? - RistrettoPoint::mul_base(&counts.to_plaintext());
    let transcript = start_transcript(key, context, total, counts);
    let pair = [parse_point(&total[0])?, mask];
    verify_equality(transcript, key.answer_key, &[pair], proof).then_some(counts)
}
