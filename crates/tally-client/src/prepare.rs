//! Encrypts bids, and signs items as submissions.

use std::collections::BTreeMap;

use rand_core::CryptoRng;
use tally_crypto::bid::{StepError, encrypt_bid};
use tally_protocol::{
    Committee, Item, ItemKind, LaneIndex, MaxUnits, RoundId, SigningKey, Submission,
    SubmissionError, UnitSteps, VerifiedRound,
};

use crate::UnitSecrets;

/// The usual largest number of items in a submission. A node verifies a submission as a whole, so
/// a larger one would delay the submissions behind it.
pub const ITEMS_PER_SUBMISSION: usize = 64;
/// The usual largest size of a submission's items: 10 bids, or 2 s at 128 kbit/s. A submission counts
/// only if all of it arrives in time.
pub const SUBMISSION_SIZE: usize = 32 << 10;
/// A later submission may have the size of all earlier ones divided by this. Each submission costs
/// every node a signature check, and the deadline cuts off only a small fraction of a long upload.
const GROWTH_DIVISOR: usize = 16;

/// Why a bid or claim cannot be prepared.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PrepareError {
    /// The lane is not in the manifest.
    #[error("the round has no lane with index {0}")]
    UnknownLane(LaneIndex),
    /// The step is not on the price grid.
    #[error(transparent)]
    Step(#[from] StepError),
    /// More units are offered than the lane's `max_units`.
    #[error("{0} units are offered, but the lane's max_units is {1}")]
    TooManyUnits(usize, MaxUnits),
    /// There is not one answer per step.
    #[error("got {actual} answers, expected one for each of the {expected} price steps")]
    AnswerCount {
        /// The number of answers given.
        actual: usize,
        /// The round's `step_count`.
        expected: usize,
    },
    /// A yes is followed by a no.
    #[error(
        "the answers are not monotone: step {yes_step} is yes, but the higher step {no_step} is no"
    )]
    NotMonotone {
        /// The first step with a yes.
        yes_step: usize,
        /// The first step above it with a no.
        no_step: usize,
    },
    /// The round takes only the public claims of version 1.
    #[error("the round has format version 1, whose claims are public; this version makes none")]
    PublicClaims,
}

/// An encrypted bid, and the secret that the carrier needs to claim an award with it.
#[derive(Clone, Debug)]
pub struct PreparedBid {
    /// What is sent.
    pub item: Item,
    /// What stays with the carrier. It reveals the price.
    pub secret: UnitSecrets,
}

/// Encrypts "yes from this step on" for each of `steps`, and "no at every step" for the lane's other
/// units. `Some(step)` offers one unit, and `None` is a decoy.
pub fn prepare_bid(
    round: &VerifiedRound,
    carrier: &SigningKey,
    lane: LaneIndex,
    steps: impl Into<UnitSteps>,
    rng: &mut (impl CryptoRng + ?Sized),
) -> Result<PreparedBid, PrepareError> {
    let terms = (round.manifest().get_lane(lane)).ok_or(PrepareError::UnknownLane(lane))?;
    let steps = steps.into();
    let steps = steps.as_slice();
    if steps.len() > terms.max_units.get().into() {
        return Err(PrepareError::TooManyUnits(steps.len(), terms.max_units));
    }
    let (key, root) = (round.encryption_key(), carrier.derive_root_secret());
    let units = round
        .list_bid_contexts(&carrier.public_key(), lane)
        .enumerate();
    let (bids, secrets): (Vec<_>, _) = units
        .map(|(unit, context)| encrypt_bid(key, &root, &context, steps.get(unit).copied(), rng))
        .collect::<Result<_, _>>()?;
    let bytes = bids.concat().into();
    Ok(PreparedBid {
        item: Item { lane, bytes },
        secret: UnitSecrets(secrets),
    })
}

/// Encrypts one answer per price step to "would I haul at this price?".
pub fn prepare_bid_from_answers(
    round: &VerifiedRound,
    carrier: &SigningKey,
    lane: LaneIndex,
    answers: &[bool],
    rng: &mut (impl CryptoRng + ?Sized),
) -> Result<PreparedBid, PrepareError> {
    let (actual, expected) = (answers.len(), usize::from(round.manifest().step_count));
    if actual != expected {
        return Err(PrepareError::AnswerCount { actual, expected });
    }
    // Both scans read every answer, so their duration does not depend on the price.
    let no_count: usize = answers.iter().map(|is_yes| usize::from(!is_yes)).sum();
    let is_monotone = answers
        .array_windows()
        .fold(true, |result, [low, high]| result & (!low | high));
    if !is_monotone {
        let yes_step = answers.iter().take_while(|is_yes| !**is_yes).count();
        let no_step = yes_step
            + answers[yes_step..]
                .iter()
                .take_while(|is_yes| **is_yes)
                .count();
        return Err(PrepareError::NotMonotone { yes_step, no_step });
    }
    prepare_bid(
        round,
        carrier,
        lane,
        (no_count < expected).then_some(no_count as u16),
        rng,
    )
}

/// Signs `items` as submissions of about [`SUBMISSION_SIZE`] bytes, in ascending order of lane.
///
/// The first valid item of a lane is the one that counts, and submissions can overtake each other.
/// The items of one lane therefore stay in one submission and in their order, unless there are
/// more than [`Submission::MAX_ITEMS`] of them.
pub fn sign_submissions(
    committee: &Committee,
    key: &SigningKey,
    kind: ItemKind,
    round: RoundId,
    items: &[Item],
) -> Result<Vec<Submission>, SubmissionError> {
    sign_submissions_of_size(committee, key, kind, round, items, SUBMISSION_SIZE)
}

/// Does what [`sign_submissions`] does, with `submission_size` instead of [`SUBMISSION_SIZE`].
pub fn sign_submissions_of_size(
    committee: &Committee,
    key: &SigningKey,
    kind: ItemKind,
    round: RoundId,
    items: &[Item],
    submission_size: usize,
) -> Result<Vec<Submission>, SubmissionError> {
    let get_size = |items: &[Item]| items.iter().map(|item| item.bytes.len()).sum::<usize>();
    let mut lanes = BTreeMap::<_, Vec<_>>::new();
    for item in items {
        lanes.entry(item.lane).or_default().push(item.clone());
    }
    let (mut groups, mut total_size) = (Vec::<Vec<Item>>::new(), 0);
    for lane_items in lanes
        .values()
        .flat_map(|items| items.chunks(Submission::MAX_ITEMS))
    {
        let max_size =
            submission_size.max((total_size / GROWTH_DIVISOR).min(Submission::MAX_SIZE / 2));
        total_size += get_size(lane_items);
        match groups.last_mut() {
            Some(group)
                if group.len() + lane_items.len() <= ITEMS_PER_SUBMISSION
                    && get_size(group) + get_size(lane_items) <= max_size =>
            {
                group.extend_from_slice(lane_items);
            }
            _ => groups.push(lane_items.to_vec()),
        }
    }
    groups
        .iter()
        .map(|items| Submission::sign(committee, key, kind, round, items))
        .collect()
}
