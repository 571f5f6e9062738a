//! What a carrier declares, and who wins (section 2).

use std::borrow::Borrow;
use std::sync::LazyLock;

use curve25519_dalek::{RistrettoPoint, Scalar};
use subtle::{Choice, ConditionallySelectable, ConstantTimeEq};

/// What an answer tells the exchange.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AnswerScheme {
    /// Whether the bid says yes at the clearing step.
    Binary = 0,
    /// Also whether it says yes below the clearing step.
    Tiered = 1,
}

/// A bid's answer at the clearing step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    /// The bid says no.
    No = 0,
    /// The bid says yes, and takes part in the draw.
    Yes = 1,
    /// The bid says yes at a lower step, and is served first. Only in [`AnswerScheme::Tiered`].
    Cheaper = 2,
}

impl Answer {
    pub(super) const ALL: [Self; 3] = [Self::No, Self::Yes, Self::Cheaper];

    /// Returns the answer of a bid that selects `slot`. It is not constant-time.
    pub(super) fn from_slot(scheme: AnswerScheme, slot: u16, clearing_step: u16) -> Self {
        if slot > clearing_step {
            Self::No
        } else if slot < clearing_step && scheme == AnswerScheme::Tiered {
            Self::Cheaper
        } else {
            Self::Yes
        }
    }

    /// Returns the plaintext of each answer, times `G`.
    pub(super) fn get_points() -> &'static [RistrettoPoint; 3] {
        static POINTS: LazyLock<[RistrettoPoint; 3]> = LazyLock::new(|| {
            Answer::ALL.map(|answer| RistrettoPoint::mul_base(&answer.to_plaintext()))
        });
        &POINTS
    }

    /// Returns the answer whose element of `candidates` equals `value`, in constant time.
    pub(super) fn select<T: ConstantTimeEq + ?Sized>(
        candidates: &[impl Borrow<T>; 3],
        value: &T,
    ) -> Option<Self> {
        let (mut index, mut is_found) = (0u8, Choice::from(0));
        for (code, candidate) in (0..).zip(candidates) {
            let is_match = value.ct_eq(candidate.borrow());
            index.conditional_assign(&code, is_match);
            is_found |= is_match;
        }
        bool::from(is_found).then(|| Self::ALL[usize::from(index)])
    }

    pub(super) fn to_plaintext(self) -> Scalar {
        AnswerCounts::default().add_answer(self).to_plaintext()
    }
}

/// The plaintext of a sum of encrypted answers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AnswerCounts {
    /// The number of [`Answer::Yes`].
    pub yes_count: u32,
    /// The number of [`Answer::Cheaper`].
    pub cheaper_count: u32,
}

impl AnswerCounts {
    const SIZE: usize = 8;

    /// Counts the first `i` of `answers`, for each `i` from 0 to their number.
    pub fn count_prefixes(answers: &[Answer]) -> Vec<Self> {
        let mut counts = vec![Self::default()];
        for (index, &answer) in answers.iter().enumerate() {
            counts.push(counts[index].add_answer(answer));
        }
        counts
    }

    /// The number of carriers that would haul at the clearing price.
    pub fn supply(self) -> u32 {
        self.yes_count.saturating_add(self.cheaper_count)
    }

    fn add_answer(self, answer: Answer) -> Self {
        Self {
            yes_count: self.yes_count + u32::from(answer == Answer::Yes),
            cheaper_count: self.cheaper_count + u32::from(answer == Answer::Cheaper),
        }
    }

    pub(super) fn to_bytes(self) -> [u8; Self::SIZE] {
        (u64::from(self.cheaper_count) << 32 | u64::from(self.yes_count)).to_le_bytes()
    }

    pub(super) fn from_bytes(bytes: [u8; Self::SIZE]) -> Self {
        let packed = u64::from_le_bytes(bytes);
        Self {
            yes_count: packed as u32,
            cheaper_count: (packed >> 32) as u32,
        }
    }

    pub(super) fn to_plaintext(self) -> Scalar {
        u64::from_le_bytes(self.to_bytes()).into()
    }
}

/// What became of a declaration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub enum Decision {
    /// The bid says no at the clearing price.
    AbovePrice,
    /// The carrier hauls at the clearing price.
    Awarded,
    /// The bid says yes, but others fill the demand first.
    Outranked,
    /// The lane is short, and the exchange awards it to nobody. That needs a proof of the
    /// [`Shortfall`](super::Shortfall), which is not part of the notice.
    Relisted,
}

/// Decides a lane whose `answers` are in the order of the draw. The clearing step is the lowest
/// that meets `demand`, so fewer than `demand` answers are [`Answer::Cheaper`].
pub fn decide_lane(demand: u32, answers: &[Answer]) -> Vec<Decision> {
    let counts = AnswerCounts::count_prefixes(answers);
    let drawn_count = demand.saturating_sub(counts[answers.len()].cheaper_count);
    let decide_answer = |(answer, ahead): (&Answer, AnswerCounts)| match answer {
        Answer::No => Decision::AbovePrice,
        Answer::Yes if ahead.yes_count >= drawn_count => Decision::Outranked,
        Answer::Yes | Answer::Cheaper => Decision::Awarded,
    };
    answers.iter().zip(counts).map(decide_answer).collect()
}
