//! How long submissions wait for their receipts at this node.
//!
//! A stalled leader or one slow signer delays every receipt without any backlog here. Clients that
//! could not see that would all send their bids again (journal/crowd.md).

use std::collections::BTreeSet;
use std::time::Duration;

use tally_protocol::{Answer, Answers};

/// A submission that never gets a receipt stops counting at this age.
const MAX_DELAY: Duration = Duration::from_secs(10);
/// A receipt that comes sooner was already known, and says nothing about earlier submissions.
const MIN_DELAY: Duration = Duration::from_millis(20);

/// The monotonic arrival times of the waiting submissions that no later one has overtaken.
#[derive(Default)]
pub(crate) struct ReceiptDelay(BTreeSet<Duration>);

impl ReceiptDelay {
    pub(super) fn add_submission(&mut self, now: Duration) {
        self.0 = self.0.split_off(&now.saturating_sub(MAX_DELAY));
        self.0.insert(now);
    }

    /// Takes the response to the submission of `arrived_at`. It still waits if every answer is unknown.
    pub(super) fn record_answers(
        &mut self,
        now: Duration,
        arrived_at: Duration,
        answers: &Answers,
    ) {
        match answers
            .items
            .iter()
            .find(|(_, answer)| *answer != Answer::Unknown)
        {
            Some((_, Answer::Decided { .. })) => self.record_receipt(now, arrived_at),
            Some(_) => _ = self.0.remove(&arrived_at),
            None => {}
        }
    }

    /// An earlier submission that still waits does so for a reason of its own, such as its carrier's turn.
    fn record_receipt(&mut self, now: Duration, arrived_at: Duration) {
        let is_overtaking = now >= arrived_at + MIN_DELAY;
        self.0
            .retain(|time| *time > arrived_at || *time < arrived_at && !is_overtaking);
    }

    pub fn get_delay(&self, now: Duration) -> Duration {
        let oldest = self.0.range(now.saturating_sub(MAX_DELAY)..).next();
        oldest.map_or(Duration::ZERO, |time| now - *time)
    }
}

#[cfg(test)]
mod tests {
    use tally_protocol::{ItemId, Reason};

    use super::*;

    #[test]
    fn delay_is_the_age_of_the_oldest_submission_that_was_not_overtaken() {
        let (mut delay, get_time) = (ReceiptDelay::default(), Duration::from_secs);
        let create_answers = |answer| Answers {
            items: vec![(ItemId([0; 32]), answer)],
            refusal: None,
        };
        (0..5).for_each(|seconds| delay.add_submission(get_time(seconds)));
        delay.record_receipt(get_time(4), get_time(4));
        delay.record_answers(get_time(5), get_time(0), &create_answers(Answer::Unknown));
        assert_eq!(delay.get_delay(get_time(5)).as_secs(), 5);
        delay.record_receipt(get_time(5), get_time(1));
        assert_eq!(delay.get_delay(get_time(5)).as_secs(), 3);
        delay.record_answers(
            get_time(5),
            get_time(2),
            &create_answers(Answer::Refused(Reason::Late)),
        );
        assert_eq!(delay.get_delay(get_time(13)).as_secs(), 10);
        assert_eq!(delay.get_delay(get_time(14)), Duration::ZERO);
    }
}
