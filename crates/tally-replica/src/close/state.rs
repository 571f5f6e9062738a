//! The state machine of one deadline, as a pure function (replication.md, section 5.2).

use std::time::Duration;

use tally_protocol::Timestamp;

use super::timing::CloseTiming;

/// Where this node is between the opening of a set and its seal. The ledger closes the set at the
/// 14th seal, whatever the state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    /// Clients' items are admitted.
    Open,
    /// Batches that peers announce are still timely.
    Grace,
    /// Announced batches are still stored. The wait starts once the node has caught up, since its
    /// peers must first repeat the acknowledgements that it lost or missed.
    Draining { start: Option<Duration> },
    /// The seal waits for a quorum's clocks, or for the end of an outage hold.
    Drained,
    /// The node waits until the batches that it holds with a weak certificate are ordered.
    Frozen,
    /// The node has published its seal, before or after the log decided on a hold.
    Sealed { is_after_hold: bool },
}

/// What a transition depends on. Durations are readings of the [`DrainClock`](super::drain_clock::DrainClock).
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Observation {
    pub now: Duration,
    pub deadline: Timestamp,
    /// The node's corrected time.
    pub time: Timestamp,
    /// The time that a quorum has reached, by fresh heartbeats.
    pub quorum_time: Option<Timestamp>,
    /// Whether the node has caught up after its start, and applied every committed block.
    pub is_current: bool,
    pub last_timely_sync: Duration,
    /// When this node last came to hold a further batch with a weak certificate.
    pub last_certification: Duration,
    /// The latest time since which a weak quorum of origins has delivered a timely batch.
    pub last_quorum_delivery: Option<Duration>,
    /// Since when the node has had a quorum and its clocks without interruption, and has missed too
    /// few peers for them to certify a batch.
    pub connected_since: Option<Duration>,
    /// Whether the node knows of a batch that is not ordered.
    pub may_have_unordered_batch: bool,
    /// Whether a timely batch is still in transit to or from this node.
    pub is_awaiting_batch: bool,
    /// Whether the log has decided on an outage hold.
    pub was_held: bool,
    /// Whether there is no outage hold, or it has ended.
    pub is_released: bool,
    pub are_frozen_batches_ordered: bool,
}

impl State {
    pub fn is_sealed(self) -> bool {
        matches!(self, Self::Sealed { .. })
    }

    /// Returns the state after one transition, or `self` if none applies.
    pub fn get_next(self, timing: &CloseTiming, observation: &Observation) -> Self {
        let expiry = observation.deadline + timing.grace;
        let is_confirmed = observation.is_current && observation.quorum_time >= Some(expiry);
        let is_drained = |end| observation.now >= end;
        match self {
            // Every later state lapses if the time returns.
            _ if observation.time < observation.deadline => Self::Open,
            _ if observation.time < expiry => Self::Grace,
            Self::Open | Self::Grace | Self::Draining { start: None } => Self::Draining {
                start: observation.is_current.then_some(observation.now),
            },
            Self::Draining { .. }
                if self
                    .get_drain_end(timing, observation)
                    .is_some_and(is_drained) =>
            {
                Self::Drained
            }
            Self::Drained if is_confirmed && observation.is_released => Self::Frozen,
            // The log can decide on a hold although this node found no outage.
            Self::Frozen if !observation.is_released => Self::Drained,
            Self::Frozen if is_confirmed && observation.are_frozen_batches_ordered => {
                Self::Sealed {
                    is_after_hold: observation.was_held,
                }
            }
            // The log ignores that seal unless it has ordered it before the decision.
            Self::Sealed {
                is_after_hold: false,
            } if observation.was_held => Self::Drained,
            _ => self,
        }
    }

    /// Returns when the drain ends if no further batch arrives, or `None` if it is not running.
    pub fn get_drain_end(
        self,
        timing: &CloseTiming,
        observation: &Observation,
    ) -> Option<Duration> {
        let Self::Draining { start: Some(start) } = self else {
            return None;
        };
        let last_delivery = start
            .max(observation.last_timely_sync)
            .max(observation.last_certification);
        let last_quorum_delivery = start.max(observation.last_quorum_delivery.unwrap_or(start));
        let limit = (last_delivery.max(last_quorum_delivery) + timing.max_drain)
            .min(last_quorum_delivery + timing.max_extended_drain);
        // A full link can be silent for longer than the quiet period.
        if observation.is_awaiting_batch {
            return Some(limit);
        }
        let timeout_end = limit.min(start.max(observation.last_timely_sync) + timing.quiet_period);
        // No batch becomes timely after the expiry, so with all of them ordered none is left to
        // wait for. A node that has just connected must first hear its peers' acknowledgements.
        Some(match observation.connected_since {
            Some(time) if !observation.may_have_unordered_batch => {
                timeout_end.min(time + timing.quiet_period)
            }
            _ => timeout_end,
        })
    }
}
