//! The job that checks an entry node's submissions, and builds a batch of the bids that can count.

use rand_core::CryptoRng;
use tally_protocol::{CarrierIndex, ItemId, ItemKind, LaneIndex, ValidBid, VerifiedRound};

use super::queue::Admitted;
use crate::Batch;
use crate::execution::Omission;

/// What the log says about a bid, or is going to.
#[derive(Clone, Copy)]
pub(super) enum LogStatus {
    /// The log is to decide it.
    Undecided,
    /// It has an outcome.
    Decided,
    /// Another bid of its carrier on its lane is accepted, or has been published before it.
    Duplicate,
}

/// The output of [`screen_group`].
pub(crate) struct Screened {
    pub(super) job_number: u64,
    /// `None` if every bid is omitted.
    pub(super) batch: Option<Batch>,
    /// One for each item of `batch`.
    pub(super) kept_bids: Vec<ValidBid>,
    /// Each bid that had no outcome, with `None` if it is in `batch`.
    pub(super) bids: Vec<(CarrierIndex, LaneIndex, ItemId, Option<Omission>)>,
}

/// Checks the bids of `group`, for each of which `statuses` has an entry. A duplicate's proof is
/// checked too, so that its reason is the one that the log would give.
pub(super) fn screen_group(
    round: &VerifiedRound,
    job_number: u64,
    group: &[Admitted],
    statuses: &[LogStatus],
    rng: &mut dyn CryptoRng,
) -> Screened {
    let bids: Vec<_> = (group.iter().map(|admitted| &admitted.submission))
        .flat_map(|submission| {
            let carrier = &submission.header().carrier;
            submission.items().map(move |(_, item)| (carrier, item))
        })
        .collect();
    let mut verdicts = round.check_bids(&bids, rng).into_iter().zip(statuses);
    let (mut submissions, mut kept_bids, mut screened_bids) = (Vec::new(), Vec::new(), Vec::new());
    for Admitted {
        carrier,
        submission,
        ..
    } in group
    {
        let mut kept_flags = Vec::new();
        for ((id, item), verdict) in submission.items().zip(&mut verdicts) {
            kept_flags.push(matches!(verdict, (Ok(_), LogStatus::Undecided)));
            let omission = match verdict {
                (_, LogStatus::Decided) => continue,
                (Ok(bid), LogStatus::Undecided) => {
                    kept_bids.push(bid);
                    None
                }
                (Ok(_), LogStatus::Duplicate) => Some(Omission::Duplicate(*carrier, item.lane)),
                (Err(reason), _) => Some(Omission::Invalid(reason)),
            };
            screened_bids.push((*carrier, item.lane, id, omission));
        }
        submissions.extend(submission.retain_items(kept_flags));
    }
    let hints = Vec::from_iter(kept_bids.iter().map(ValidBid::get_hints)).concat();
    let batch = (!submissions.is_empty())
        .then(|| Batch::from_screened_submissions(ItemKind::Bid, submissions, &hints));
    Screened {
        job_number,
        batch,
        kept_bids,
        bids: screened_bids,
    }
}
