//! Decides when a node stops waiting for a part of a round, so that `/ready` passes without it.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tally_protocol::RoundId;

/// The failed attempts after which the offers of fewer than a weak quorum are taken to be false.
const MAX_FAILURE_COUNT: u32 = 3;
/// How long a node waits for the absent peers, if no other has a part that is known to be missing.
const ABSENCE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Part {
    Archive,
    Outcomes,
    Documents,
    Awards,
}

impl Part {
    pub fn name(self) -> &'static str {
        match self {
            Self::Archive => "archive",
            Self::Outcomes => "receipts",
            Self::Documents => "documents",
            Self::Awards => "awards",
        }
    }
}

/// What the peers have reported about one part of a round.
#[derive(Clone, Copy)]
pub(crate) struct Offers {
    /// The number of peers that say that they have it.
    pub holder_count: usize,
    /// Whether the peers that have reported make a quorum with this node.
    pub has_quorum: bool,
    /// Whether the part is known to be missing, and some peer has not reported.
    pub has_absent_source: bool,
}

#[derive(Default)]
struct Progress {
    failure_count: u32,
    first_quorum_time: Option<Duration>,
    is_lost: bool,
}

pub(crate) struct Attempts {
    weak_quorum: usize,
    progress: Mutex<BTreeMap<(RoundId, Part), Progress>>,
}

impl Attempts {
    pub fn new(weak_quorum: usize) -> Self {
        Self {
            weak_quorum,
            progress: Mutex::default(),
        }
    }

    /// Returns whether no peer supplies `part`. Later passes still ask for it.
    pub fn is_lost(&self, round: RoundId, part: Part) -> bool {
        (self.progress.lock().get(&(round, part))).is_some_and(|progress| progress.is_lost)
    }

    /// Forgets the attempts at a part that the node has.
    pub fn clear_part(&self, round: RoundId, part: Part) {
        self.progress.lock().remove(&(round, part));
    }

    fn is_credible(&self, offers: Offers, progress: &Progress) -> bool {
        offers.holder_count >= self.weak_quorum
            || offers.holder_count > 0 && progress.failure_count < MAX_FAILURE_COUNT
    }

    /// Notes that an attempt with these `offers` starts.
    pub fn start_attempt(&self, round: RoundId, part: Part, offers: Offers) {
        if let Some(progress) = self.progress.lock().get_mut(&(round, part)) {
            progress.is_lost &= !self.is_credible(offers, progress);
        }
    }

    /// Notes that it has failed at the monotonic time `now`. Returns whether the part has become lost.
    pub fn record_failure(
        &self,
        round: RoundId,
        part: Part,
        offers: Offers,
        now: Duration,
    ) -> bool {
        let mut entries = self.progress.lock();
        let progress = entries.entry((round, part)).or_default();
        progress.failure_count += u32::from(offers.holder_count > 0);
        if !offers.has_quorum || self.is_credible(offers, progress) {
            return false;
        }
        let start = *progress.first_quorum_time.get_or_insert(now);
        (!offers.has_absent_source || now - start >= ABSENCE_TIMEOUT)
            && !std::mem::replace(&mut progress.is_lost, true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether the part is lost after each failed attempt with these offers.
    fn fail_attempts<const N: usize>(offers: [(usize, bool, bool); N]) -> [bool; N] {
        let attempts = Attempts::new(7);
        offers.map(|(holder_count, has_quorum, has_absent_source)| {
            let offers = Offers {
                holder_count,
                has_quorum,
                has_absent_source,
            };
            attempts.start_attempt(RoundId(1), Part::Archive, offers);
            attempts.record_failure(RoundId(1), Part::Archive, offers, Duration::ZERO);
            attempts.is_lost(RoundId(1), Part::Archive)
        })
    }

    #[test]
    fn lost_part_stays_lost_until_a_peer_offers_it() {
        let offers = [
            (0, false, true),
            (0, true, false),
            (0, true, true),
            (0, false, true),
            (1, true, true),
        ];
        assert_eq!(fail_attempts(offers), [false, true, true, true, false]);
    }

    #[test]
    fn failing_offers_block_readiness_only_with_a_weak_quorum() {
        assert_eq!(
            fail_attempts([(6, true, false); 4]),
            [false, false, true, true]
        );
        assert_eq!(fail_attempts([(7, true, false); 4]), [false; 4]);
    }
}
