//! The exchange's keys of one round (section 1).

use std::fmt;

use curve25519_dalek::traits::IsIdentity;
use curve25519_dalek::{RistrettoPoint, Scalar};
use tally_kernel::{Backend, BaseTable, PointBatch};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use super::{Answer, AnswerScheme, Ciphertext, NoticeKey, fold_elements};
use crate::bid::one_of_many::Shape;
use crate::bid::{BidLayout, EncryptionKey};
use crate::encoding::parse_point;
use crate::transcript::Transcript;
use crate::{Context, PointBytes, RootSecret};

/// The number of declarations that are decrypted together. Their table stays in the cache.
const TABLE_SIZE: usize = 32;

/// Public keys that [`AwardKey::new`] refuses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("award_key must be two different canonical ristretto255 points, neither the identity")]
pub struct AwardKeyError;

/// The exchange's public keys, with the round's parameters that the award proofs depend on.
#[derive(Clone, Debug)]
pub struct AwardKey {
    pub(super) layout: BidLayout,
    scheme: AnswerScheme,
    pub(super) has_win_proofs: bool,
    /// `X`, to which answers are encrypted.
    pub(super) answer_key: RistrettoPoint,
    /// `Z`, from which the key of each notice is agreed.
    pub(super) notice_key: RistrettoPoint,
    digest: [u8; 32],
    /// The generators of a declaration's proof, `X`, and the folded key of each element.
    pub(super) verifier_points: PointBatch,
}

impl AwardKey {
    /// Validates the exchange's `public_keys` for the round whose bids are encrypted to `bid_key`.
    ///
    /// The exchange must have fixed `public_keys` before `bid_key` was generated. A carrier
    /// multiplies them by its bid's `r`, so a key derived from `bid_key` would decrypt the bid.
    pub fn new(
        bid_key: &EncryptionKey,
        scheme: AnswerScheme,
        public_keys: &[PointBytes; 2],
    ) -> Result<Self, AwardKeyError> {
        let [answer_key, notice_key] = parse_public_keys(public_keys)?;
        let (layout, backend) = (bid_key.layout(), bid_key.get_backend());
        let generators = get_proof_shape(layout).generators();
        let mut verifier_points = backend.import_points(&[generators, &[answer_key]].concat());
        let sequences: Vec<_> = (0..layout.element_count())
            .map(|element| (bid_key.get_bases(), element))
            .collect();
        verifier_points.append(&fold_elements(backend, &sequences));
        let digest = Transcript::new("tally v2 award key")
            .append(bid_key.digest())
            .append(&[scheme as u8])
            .append(public_keys.as_flattened())
            .derive_digest("digest");
        Ok(Self {
            layout,
            scheme,
            has_win_proofs: true,
            answer_key,
            notice_key,
            digest,
            verifier_points: verifier_points.into_normalized(),
        })
    }

    /// Checks `public_keys` as [`Self::new`] does, before the round has bid keys.
    pub fn validate_public_keys(public_keys: &[PointBytes; 2]) -> Result<(), AwardKeyError> {
        parse_public_keys(public_keys).map(drop)
    }

    /// Returns valid public keys whose secrets nobody knows, for a manifest that is not complete.
    pub fn derive_placeholder_keys() -> [PointBytes; 2] {
        let generators = Shape::new(&[2]).generators();
        [1, 2].map(|index| generators[index].compress().0)
    }

    /// Selects the backend of bulk arithmetic, which is that of the bid key by default.
    #[must_use]
    pub fn with_backend(mut self, backend: Backend) -> Self {
        self.verifier_points = self.verifier_points.to_backend(backend).into_owned();
        self
    }

    /// Selects whether the notice of an award proves it, as it does by default. Rounds before
    /// version 4 have no such proof.
    #[must_use]
    pub fn with_win_proofs(mut self, has_win_proofs: bool) -> Self {
        self.has_win_proofs = has_win_proofs;
        self
    }

    /// What an answer tells the exchange.
    pub fn scheme(&self) -> AnswerScheme {
        self.scheme
    }

    /// The size in bytes of every declaration.
    pub fn declaration_size(&self) -> usize {
        size_of::<Ciphertext>() + self.proof_shape().proof_size()
    }

    pub(super) fn proof_shape(&self) -> Shape {
        get_proof_shape(self.layout)
    }

    pub(super) fn start_transcript(&self, domain: &'static str, context: &Context) -> Transcript {
        let mut transcript = Transcript::new(domain);
        transcript.append(&self.digest).append(context);
        transcript
    }
}

fn get_proof_shape(layout: BidLayout) -> Shape {
    Shape::new(&[2 * layout.steps_per_element() + 1])
}

fn parse_public_keys(keys: &[PointBytes; 2]) -> Result<[RistrettoPoint; 2], AwardKeyError> {
    match keys.map(|key| parse_point(&key).filter(|point| !point.is_identity())) {
        [Some(first), Some(second)] if first != second => Ok([first, second]),
        _ => Err(AwardKeyError),
    }
}

/// The exchange's secret keys of one round. They open every answer and notice, and no bid. They are
/// wiped on drop.
#[derive(Zeroize, ZeroizeOnDrop)]
pub struct AwardSecret {
    pub(super) answer_secret: Scalar,
    pub(super) notice_secret: Scalar,
}

impl AwardSecret {
    /// Derives the keys of the round that `context` names.
    pub fn derive(root: &RootSecret, context: &Context) -> Self {
        let derive_secret = |label| {
            root.start_transcript("tally v2 award secret")
                .append(context)
                .derive_scalar(label)
        };
        Self {
            answer_secret: derive_secret("answer"),
            notice_secret: derive_secret("notice"),
        }
    }

    /// Returns `X` and `Z`, for the manifest.
    pub fn get_public_keys(&self) -> [PointBytes; 2] {
        [&self.answer_secret, &self.notice_secret]
            .map(|secret| RistrettoPoint::mul_base(secret).compress().0)
    }

    /// Decrypts the `ciphertexts` of valid declarations, or returns `None` if one holds no answer.
    pub fn decrypt_answers(
        &self,
        key: &AwardKey,
        ciphertexts: &[Ciphertext],
    ) -> Option<Vec<(Answer, NoticeKey)>> {
        let backend = key.verifier_points.get_backend();
        let halved_secrets = Zeroizing::new(
            [self.answer_secret, self.notice_secret].map(|secret| secret.div_by_2()),
        );
        let plaintexts = backend.import_points(Answer::get_points());
        let mut decrypted = Vec::with_capacity(ciphertexts.len());
        for chunk in ciphertexts.chunks(TABLE_SIZE) {
            let decompress_column = |column: usize| {
                let encodings: Vec<_> = chunk.iter().map(|ciphertext| ciphertext[column]).collect();
                backend.decompress(&encodings).ok()
            };
            let table = BaseTable::new(&decompress_column(0)?);
            let products = Zeroizing::new(table.encode_doubled_products(&*halved_secrets));
            // The kernel adds in variable time, so it gets the public `D − y·G` of every answer,
            // and the secret `x·R` is only compared with them.
            let indices = 0..chunk.len() * plaintexts.len();
            let mut masks =
                decompress_column(1)?.select(indices.clone().map(|index| index / plaintexts.len()));
            masks.subtract_each(&plaintexts.select(indices.map(|index| index % plaintexts.len())));
            let masks = masks.compress();
            for ([mask, shared_secret], candidates) in
                products.as_chunks().0.iter().zip(masks.as_chunks().0)
            {
                decrypted.push((
                    Answer::select(candidates, &mask[..])?,
                    NoticeKey(*shared_secret),
                ));
            }
        }
        Some(decrypted)
    }
}

impl fmt::Debug for AwardSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("AwardSecret(<redacted>)")
    }
}
