//! Checks a plaintext that other nodes have decrypted, with one small share set for the whole round
//! (decryption.md, section 5).
//!
//! Subtracting the right plaintext from a total leaves an encryption of zero. So does any linear
//! combination of those differences, and with coefficients that are hashed from the plaintext, a
//! wrong one leaves something else. The committee decrypts that combination like one more total.

use tally_kernel::{PointBatch, Points};

use super::decryption::parse_totals;
use super::fields::split_fields;
use super::sampling::derive_coefficients;
use super::{EncodedTotal, PublicKeySet, ThresholdError, decrypt_totals};
use crate::Context;
use crate::bid::{Decoder, LanePlaintext, ReportedPlaintext};
use crate::transcript::Transcript;

/// The reported plaintext of one chunk, folded with the chunk's totals into one ciphertext.
#[derive(Clone, Debug)]
pub struct FoldedChunk {
    /// The reported lanes, which are right only if a [`PlaintextCheck`] of this chunk succeeds.
    pub lanes: Vec<LanePlaintext>,
    digest: [u8; 32],
    ciphertext: PointBatch,
}

impl FoldedChunk {
    /// Returns `None` if `report` or `totals` are malformed. `context` is that of the chunk's shares.
    pub fn new(
        keys: &PublicKeySet,
        decoder: &Decoder,
        context: &Context,
        totals: &[EncodedTotal],
        report: &ReportedPlaintext,
    ) -> Option<Self> {
        let (backend, element_count) = (keys.get_backend(), keys.dimensions.element_count);
        let bid_counts: Vec<_> = totals.iter().map(|total| total.bid_count).collect();
        let (lanes, plaintexts) = decoder.parse_report(report, &bid_counts)?;
        let mut transcript = Transcript::new("tally v3 reported plaintext");
        transcript.append(context);
        for total in totals {
            split_fields(&total.ciphertext, 1 + element_count).ok()?;
            transcript.append(&total.ciphertext);
        }
        transcript.append(&borsh::to_vec(report).ok()?);
        let coefficients = derive_coefficients(&mut transcript, "lane coefficients", totals.len());

        let mut elements = parse_totals(keys, totals, 1..1 + element_count).ok()?;
        (elements.len() == plaintexts.len()).then(|| elements.subtract_each(&plaintexts))?;
        let mut points = parse_totals(keys, totals, 0..1).ok()?;
        points.append(&elements);
        let select_difference = |lane: usize| {
            let start = totals.len() + lane * element_count;
            points.select([lane].into_iter().chain(start..start + element_count))
        };
        let differences = (0..totals.len()).map(select_difference);
        Some(Self {
            lanes,
            digest: transcript.derive_digest("digest"),
            ciphertext: fold_ciphertexts(
                backend.create_identities(1 + element_count),
                coefficients,
                differences,
            ),
        })
    }
}

/// Returns `zero + Σ coefficients[i]·ciphertexts[i]`. `zero` gives the length of an empty sum.
fn fold_ciphertexts<'a>(
    zero: PointBatch,
    coefficients: Vec<u128>,
    ciphertexts: impl Iterator<Item = Points<'a>>,
) -> PointBatch {
    let backend = zero.get_backend();
    let coefficients = coefficients.into_iter().map(Into::into);
    let columns = coefficients.zip(ciphertexts).chain([(0.into(), zero)]);
    backend.combine_columns(&columns.collect::<Vec<_>>())
}

/// A total that encrypts zero if the reported plaintext of every chunk is right.
#[derive(Clone, Debug)]
pub struct PlaintextCheck {
    /// The context of its share sets.
    pub context: Context,
    /// Its chunk. Each of its shares is a public linear combination of the lanes' shares.
    pub totals: [EncodedTotal; 1],
}

impl PlaintextCheck {
    /// Folds all `chunks` of a round, in order. The new coefficients keep the errors of several chunks
    /// from cancelling, which a generalized birthday search could otherwise arrange.
    pub fn new<'a>(keys: &PublicKeySet, chunks: impl Iterator<Item = &'a FoldedChunk>) -> Self {
        let mut transcript = Transcript::new("tally v3 plaintext check");
        let mut ciphertexts = Vec::new();
        for chunk in chunks {
            transcript.append(&chunk.digest);
            ciphertexts.push(chunk.ciphertext.as_slice());
        }
        let coefficients =
            derive_coefficients(&mut transcript, "chunk coefficients", ciphertexts.len());
        let zero = (keys.get_backend()).create_identities(1 + keys.dimensions.element_count);
        let sum = fold_ciphertexts(zero, coefficients, ciphertexts.into_iter());
        Self {
            context: transcript.derive_digest("context"),
            totals: [EncodedTotal {
                ciphertext: sum.compress().into_flattened(),
                bid_count: 0,
            }],
        }
    }

    /// Returns the round's public seed if `shares`, which are `threshold` share sets, decrypt the
    /// total to zero.
    ///
    /// # Errors
    ///
    /// [`ThresholdError::UndecodableTotal`] if a reported plaintext is wrong, and otherwise those of
    /// [`decrypt_totals`].
    pub fn verify(
        &self,
        keys: &PublicKeySet,
        decoder: &Decoder,
        shares: &[(u8, &[u8])],
    ) -> Result<[u8; 32], ThresholdError> {
        let decryption = decrypt_totals(keys, decoder, &self.context, &self.totals, shares)?;
        // Only zero decodes to a histogram of no bids.
        let histograms = decryption.get_histograms();
        histograms.map_err(|source| ThresholdError::UndecodableTotal { index: 0, source })?;
        Ok(decryption.seed)
    }
}
