//! Which reports one node can make credibly: those that the certified terms and the clock predict.

use std::time::Duration;

use tally_protocol::api::Phase;
use tally_protocol::{RoundId, Timestamp, VerifiedRound};

use crate::RoundStatus;

/// Two clocks, or two nodes' views of the claim deadline, agree if they differ by at most this.
pub(super) const CLOCK_TOLERANCE: Duration = Duration::from_secs(2);

/// The certified times of a round.
#[derive(Clone, Copy, Debug)]
pub(super) struct Schedule {
    pub round: RoundId,
    pub close_time: Timestamp,
    claim_period: Duration,
    pub carrier_count: usize,
}

impl From<&VerifiedRound> for Schedule {
    fn from(round: &VerifiedRound) -> Self {
        Self {
            round: round.id(),
            close_time: round.manifest().close_time,
            claim_period: Duration::from_millis(round.manifest().claim_period_ms),
            carrier_count: round.manifest().carriers.len(),
        }
    }
}

/// How one node's report relates to the accepted status.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Assessment {
    /// It is the same, or the node is behind.
    NothingNew,
    /// It is the next step of the schedule.
    Predicted,
    /// Only a weak quorum can establish it, as for an extension or a cancellation.
    Unpredicted,
}

/// Assesses `report` at the Unix time `now`.
pub(super) fn assess_report(
    accepted: Option<RoundStatus>,
    schedule: Option<Schedule>,
    report: RoundStatus,
    now: Timestamp,
) -> Assessment {
    let get_position = |status: RoundStatus, tolerance| {
        (
            status.round,
            status.close_time,
            status.phase,
            status.claim_deadline.map(|time| time + tolerance),
        )
    };
    let is_predicted = match accepted {
        // The round's terms confirm this report, or else they start a survey.
        None => report.phase == Phase::Bidding && report.close_time > Some(now),
        Some(accepted)
            if get_position(report, Duration::ZERO) <= get_position(accepted, CLOCK_TOLERANCE) =>
        {
            return Assessment::NothingNew;
        }
        Some(accepted) => is_next_step(accepted, schedule, report, now),
    };
    if is_predicted {
        Assessment::Predicted
    } else {
        Assessment::Unpredicted
    }
}

fn is_next_step(
    accepted: RoundStatus,
    schedule: Option<Schedule>,
    report: RoundStatus,
    now: Timestamp,
) -> bool {
    let has_passed =
        |time: Option<Timestamp>| time.is_some_and(|time| time <= now + CLOCK_TOLERANCE);
    if report.round != accepted.round {
        return Some(report.round.0) == accepted.round.0.checked_add(1)
            && report.phase <= Phase::Bidding
            && has_passed(accepted.claim_deadline);
    }
    let is_closed = report.close_time == accepted.close_time && has_passed(accepted.close_time);
    let is_plausible = |(schedule, deadline): (Schedule, Timestamp)| {
        let period = schedule.claim_period;
        schedule.round == report.round
            && (schedule.close_time + period..=now + period + CLOCK_TOLERANCE).contains(&deadline)
    };
    // A node learns the result and the claim deadline separately, in either order.
    let is_deadline_predicted = match (accepted.claim_deadline, report.claim_deadline) {
        (_, None) => true,
        (None, deadline) => schedule.zip(deadline).is_some_and(is_plausible),
        (Some(known), Some(deadline)) => deadline <= known + CLOCK_TOLERANCE,
    };
    match report.phase {
        Phase::AwaitingManifest | Phase::KeyGeneration | Phase::Bidding => {
            accepted.phase < Phase::Bidding
        }
        Phase::Closing | Phase::Decrypting | Phase::Claiming => is_closed && is_deadline_predicted,
        Phase::Concluding => is_closed && has_passed(accepted.claim_deadline),
        Phase::Cancelled => false,
    }
}
