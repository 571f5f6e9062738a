//! The exchange's sealed reply to one declaration, and its disclosure in a dispute (section 5).
//!
//! A notice has no authentication tag. The exchange signs it, so whatever it decrypts to is the
//! exchange's statement.

use std::fmt;

use curve25519_dalek::RistrettoPoint;
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use super::equality::{PROOF_SIZE, prove_equality, verify_equality};
use super::loss::{prove_loss, verify_loss};
use super::win::{get_win_proof_size, prove_win, verify_win};
use super::{
    Answer, AnswerCounts, AnswerScheme, AwardKey, AwardSecret, Ciphertext, Decision, LaneBounds,
};
use crate::bid::BidSecret;
use crate::encoding::parse_point;
use crate::transcript::Transcript;
use crate::{Context, PointBytes};

/// The size in bytes of a disclosure: the answer, the notice's shared secret and a proof.
pub const DISCLOSURE_SIZE: usize = 1 + 32 + PROOF_SIZE;

const ABOVE_PRICE_TAG: u8 = 0;
const AWARDED_TAG: u8 = 1;
const OUTRANKED_TAG: u8 = 2;
/// A lane can be sealed both with and without re-listing, under one keystream. A secret bit selects
/// between these tags, so the XOR of the two notices does not depend on the answer.
const RELISTED_TAGS: [u8; 2] = [4, 5];

/// How a notice breaks the award rule. An honest exchange causes none of these.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    thiserror::Error,
    borsh::BorshSerialize,
    borsh::BorshDeserialize,
)]
pub enum NoticeFault {
    /// The length, the tag or the padding is wrong.
    #[error("the notice does not decrypt to a decision")]
    Malformed,
    /// The notice contradicts a yes.
    #[error("the notice says that the bid is above the clearing price, but it is not")]
    YesIgnored,
    /// The notice contradicts a no.
    #[error("the notice treats the bid as a yes, but it is above the clearing price")]
    NoIgnored,
    /// The notice denies the award without a valid reason.
    #[error("the notice denies the award without proving that others fill the demand first")]
    PassedOver,
    /// The notice re-lists the lane, but the exchange's openings have no valid proof for that.
    #[error("the notice re-lists the lane without proving that it is short")]
    UnprovenShortfall,
    /// The notice is an award, but the exchange's openings re-list the lane.
    #[error("the notice awards a lane that the exchange has re-listed")]
    RelistingIgnored,
    /// The notice is an award to a yes, without a valid proof that it ranks within the demand.
    #[error("the notice awards the lane without proving that the bid ranks within the demand")]
    UnprovenAward,
}

impl LaneBounds {
    /// Returns the size in bytes of a sealed notice with win proofs. No lower `supply` gives a longer one.
    pub fn get_max_notice_size(self, scheme: AnswerScheme) -> usize {
        1 + (self.get_proof_size(scheme)).max(get_win_proof_size(self, scheme))
    }
}

impl AwardKey {
    /// Returns the size in bytes of every sealed notice on a lane with `bounds`.
    pub fn get_notice_size(&self, bounds: LaneBounds) -> usize {
        1 + (bounds.get_proof_size(self.scheme())).max(self.get_win_proof_size(bounds))
    }

    fn get_win_proof_size(&self, bounds: LaneBounds) -> usize {
        match self.has_win_proofs {
            true => get_win_proof_size(bounds, self.scheme()),
            false => 0,
        }
    }
}

/// The secret `K` that seals one notice. It is wiped on drop.
#[derive(Zeroize, ZeroizeOnDrop)]
pub struct NoticeKey(pub(super) PointBytes);

impl fmt::Debug for NoticeKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("NoticeKey(<redacted>)")
    }
}

/// A declaration in the ranking of its lane. The committee certifies the ciphertexts.
#[derive(Clone, Copy, Debug)]
pub struct Position<'a> {
    /// The round's key.
    pub key: &'a AwardKey,
    /// The context of the declaration.
    pub context: Context,
    /// The lane's demand and supply.
    pub bounds: LaneBounds,
    /// The declared answer.
    pub answer: Ciphertext,
    /// The sum of the answers that rank ahead of it.
    pub ahead: Ciphertext,
    /// The sum of all answers of the lane.
    pub total: Ciphertext,
}

impl Position<'_> {
    /// Encrypts `decision`, with its proof, to the carrier. `answer` and `notice_key` are from
    /// [`AwardSecret::decrypt_answers`], and `counts` are the plaintexts of `ahead` and `total`.
    /// The output is deterministic, and has [`AwardKey::get_notice_size`] bytes.
    pub fn seal_notice(
        &self,
        secret: &AwardSecret,
        (answer, notice_key): &(Answer, NoticeKey),
        decision: Decision,
        counts: [AnswerCounts; 2],
    ) -> Vec<u8> {
        let mut notice = match decision {
            Decision::AbovePrice => vec![ABOVE_PRICE_TAG],
            Decision::Awarded if self.get_proof_size(AWARDED_TAG, *answer) > 0 => {
                let proof = prove_win(self, secret, counts).unwrap_or_default();
                [vec![AWARDED_TAG], proof].concat()
            }
            Decision::Awarded => vec![AWARDED_TAG],
            Decision::Relisted => {
                let digest = self
                    .start_notice_transcript(notice_key)
                    .derive_digest("tag");
                vec![RELISTED_TAGS[usize::from(digest[0] & 1)]]
            }
            Decision::Outranked => {
                let proof = prove_loss(self, secret, counts).unwrap_or_default();
                [vec![OUTRANKED_TAG], proof].concat()
            }
        };
        let padding_size = self.key.get_notice_size(self.bounds) - notice.len();
        notice.extend(self.derive_padding(notice_key, notice[0], padding_size));
        self.apply_keystream(notice_key, &notice)
    }

    /// Returns the size in bytes of the proof that follows `tag` in a notice for `answer`.
    fn get_proof_size(&self, tag: u8, answer: Answer) -> usize {
        match (tag, answer) {
            (OUTRANKED_TAG, _) => self.bounds.get_proof_size(self.key.scheme()),
            (AWARDED_TAG, Answer::Yes) => self.key.get_win_proof_size(self.bounds),
            _ => 0,
        }
    }

    /// Returns the last `size` bytes of a notice with `tag`. They are zeros, except that a re-listed
    /// lane's are secret. Otherwise the XOR of its two notices would show whether one has a win proof.
    fn derive_padding(&self, notice_key: &NoticeKey, tag: u8, size: usize) -> Vec<u8> {
        let mut padding = vec![0; size];
        if self.key.has_win_proofs && RELISTED_TAGS.contains(&tag) {
            let mut transcript = self.start_notice_transcript(notice_key);
            transcript.derive_stream("padding").fill(&mut padding);
        }
        padding
    }

    /// Decrypts and checks `notice`. Returns `None` if `secret` is not that of the declared bid.
    pub fn open_notice(
        &self,
        secret: &BidSecret,
        notice: &[u8],
    ) -> Option<Result<Decision, NoticeFault>> {
        Some(self.check_notice(
            self.find_answer(secret)?,
            &self.derive_notice_key(secret),
            notice,
        ))
    }

    /// Returns what lets anyone check the notice of this declaration. It reveals the answer and the
    /// notice, but not the bid's step. Returns `None` if `secret` is not that of the declared bid.
    pub fn disclose_notice(&self, secret: &BidSecret) -> Option<[u8; DISCLOSURE_SIZE]> {
        let mut disclosure = vec![self.find_answer(secret)? as u8];
        disclosure.extend(self.derive_notice_key(secret).0);
        let transcript = self.start_disclosure_transcript(&disclosure);
        let bases = [self.key.answer_key, self.key.notice_key];
        disclosure.extend(prove_equality(transcript, &secret.randomness, &bases));
        disclosure.try_into().ok()
    }

    /// Returns what [`Self::open_notice`] gives the carrier, or `None` if `disclosure` is invalid.
    pub fn verify_disclosure(
        &self,
        disclosure: &[u8; DISCLOSURE_SIZE],
        notice: &[u8],
    ) -> Option<Result<Decision, NoticeFault>> {
        let (statement, proof) = disclosure.split_at(DISCLOSURE_SIZE - PROOF_SIZE);
        let answer = *Answer::ALL.get(usize::from(statement[0]))?;
        let notice_key = NoticeKey(*statement.last_chunk()?);
        let mask = parse_point(&self.answer[1])? - RistrettoPoint::mul_base(&answer.to_plaintext());
        let pairs = [
            [self.key.answer_key, mask],
            [self.key.notice_key, parse_point(&notice_key.0)?],
        ];
        let transcript = self.start_disclosure_transcript(statement);
        verify_equality(transcript, parse_point(&self.answer[0])?, &pairs, proof)
            .then(|| self.check_notice(answer, &notice_key, notice))
    }

    fn derive_notice_key(&self, secret: &BidSecret) -> NoticeKey {
        NoticeKey((secret.randomness * self.key.notice_key).compress().0)
    }

    fn find_answer(&self, secret: &BidSecret) -> Option<Answer> {
        let plaintext = parse_point(&self.answer[1])? - secret.randomness * self.key.answer_key;
        Answer::select(Answer::get_points(), &plaintext)
    }

    fn start_disclosure_transcript(&self, statement: &[u8]) -> Transcript {
        let mut transcript = self
            .key
            .start_transcript("tally v2 disclosure", &self.context);
        transcript
            .append(self.answer.as_flattened())
            .append(statement);
        transcript
    }

    fn start_notice_transcript(&self, notice_key: &NoticeKey) -> Zeroizing<Transcript> {
        let ciphertexts = [self.answer, self.ahead, self.total];
        let mut transcript =
            Zeroizing::new(self.key.start_transcript("tally v2 notice", &self.context));
        transcript
            .append(ciphertexts.as_flattened().as_flattened())
            .append(&notice_key.0);
        transcript
    }

    fn apply_keystream(&self, notice_key: &NoticeKey, input: &[u8]) -> Vec<u8> {
        let mut output = vec![0; input.len()];
        self.start_notice_transcript(notice_key)
            .derive_stream("keystream")
            .fill(&mut output);
        for (output, input) in output.iter_mut().zip(input) {
            *output ^= input;
        }
        output
    }

    fn check_notice(
        &self,
        answer: Answer,
        notice_key: &NoticeKey,
        notice: &[u8],
    ) -> Result<Decision, NoticeFault> {
        if notice.len() != self.key.get_notice_size(self.bounds) {
            return Err(NoticeFault::Malformed);
        }
        let plaintext = self.apply_keystream(notice_key, notice);
        let tag = plaintext[0];
        let (proof, padding) = plaintext[1..].split_at(self.get_proof_size(tag, answer));
        if padding != self.derive_padding(notice_key, tag, padding.len()) {
            return Err(NoticeFault::Malformed);
        }
        match (tag, answer) {
            _ if RELISTED_TAGS.contains(&tag) => Ok(Decision::Relisted),
            _ if tag > OUTRANKED_TAG => Err(NoticeFault::Malformed),
            (ABOVE_PRICE_TAG, Answer::No) => Ok(Decision::AbovePrice),
            (ABOVE_PRICE_TAG, _) => Err(NoticeFault::YesIgnored),
            (_, Answer::No) => Err(NoticeFault::NoIgnored),
            (AWARDED_TAG, _) if proof.is_empty() || verify_win(self, proof) => {
                Ok(Decision::Awarded)
            }
            (AWARDED_TAG, _) => Err(NoticeFault::UnprovenAward),
            (_, Answer::Yes) if verify_loss(self, proof) => Ok(Decision::Outranked),
            (_, Answer::Yes | Answer::Cheaper) => Err(NoticeFault::PassedOver),
        }
    }
}
