//! Decides when the messages that a replica has queued are written.
//!
//! A packet costs far more than its bytes, so a [deferrable](Envelope::is_deferrable) message waits for the
//! next other one on its connection. Under load that is a vote. See `journal/receipt-tail.md`.

use std::time::Duration;

use tally_protocol::NodeSet;
use tally_replica::{Action, Envelope};

const MAX_DEFERRAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct FlushSchedule {
    /// The peers with a deferred message, and when the first of those is due.
    deferred: Option<(NodeSet, Duration)>,
}

impl FlushSchedule {
    /// The monotonic time at which [`Self::take_due_peers`] has to be called again.
    pub fn get_deadline(&self) -> Duration {
        self.deferred.map_or(Duration::MAX, |(_, time)| time)
    }

    /// Returns the peers whose control and whose bulk connections to flush after `actions`.
    pub fn take_due_peers(&mut self, now: Duration, actions: &[Action]) -> [NodeSet; 2] {
        let (mut deferred, deadline) =
            (self.deferred).unwrap_or((NodeSet::default(), now + MAX_DEFERRAL));
        let [mut control, mut all] = [NodeSet::default(); 2];
        for (peers, envelope) in actions.iter().filter_map(get_send) {
            // A message that is too large for the control connection takes the other.
            all = all.union(peers);
            if envelope.is_deferrable() {
                deferred = deferred.union(peers);
            } else if !envelope.is_bulk() {
                control = control.union(peers);
            }
        }
        if deadline <= now {
            control = control.union(deferred);
        }
        deferred = deferred.difference(control);
        self.deferred = (!deferred.is_empty()).then_some((deferred, deadline));
        [control, all]
    }
}

fn get_send(action: &Action) -> Option<(NodeSet, &Envelope)> {
    match action {
        Action::Send(peers, envelope) => Some((*peers, envelope)),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use tally_protocol::{Digest, NodeId, RoundId, Signature};
    use tally_replica::{ArrivalMessage, Message};

    use super::*;

    #[test]
    fn deferrable_message_leaves_with_the_next_control_message_or_at_the_deadline() {
        let [first, second] = [1, 2].map(|number| NodeSet::from(NodeId(number)));
        let create_send = |peers, message| {
            let round = RoundId(1);
            [Action::Send(peers, Envelope { round, message })]
        };
        let signature = ArrivalMessage::Signature(Digest([0; 32]), Signature([0; 64]));
        let deferrable = create_send(first.union(second), Message::Arrival(signature));
        let (mut schedule, start) = (FlushSchedule::default(), Duration::ZERO);
        assert!(schedule.take_due_peers(start, &deferrable)[0].is_empty());
        let bulk = create_send(first, Message::BackfillReply(Vec::new()));
        assert_eq!(
            schedule.take_due_peers(start, &bulk),
            [NodeSet::default(), first]
        );
        let control = create_send(first, Message::SharesReady);
        assert_eq!(schedule.take_due_peers(start, &control)[0], first);
        assert_eq!(schedule.get_deadline(), MAX_DEFERRAL);
        assert_eq!(schedule.take_due_peers(MAX_DEFERRAL, &[])[0], second);
        assert_eq!(schedule.get_deadline(), Duration::MAX);
    }
}
