//! Stays connected and releases its shares, but sends its plaintexts one at a time, with long pauses.

use std::collections::VecDeque;

use tally_protocol::{NodeSet, RecordBody, RoundId, Timestamp};
use tally_replica::Message;

use super::{Behaviour, Context};

const PAUSE_MS: u64 = 4_000;

#[derive(Default)]
pub(super) struct SlowCombiner {
    delayed: VecDeque<(RoundId, NodeSet, Message)>,
    next_time: Option<Timestamp>,
}

impl Behaviour for SlowCombiner {
    fn send_message(&mut self, context: &mut Context, recipients: NodeSet, message: Message) {
        if let Some(RecordBody::Plaintext { .. }) = context.get_own_record(&message) {
            context.count_action();
            self.delayed.push_back((context.round, recipients, message));
            (self.next_time).get_or_insert(Timestamp(context.wall_time.0 + PAUSE_MS));
        } else {
            context.forward_message(recipients, message);
        }
    }

    fn poll(&mut self, context: &mut Context) {
        if self
            .next_time
            .take_if(|time| *time <= context.wall_time)
            .is_some()
            && let Some((round, recipients, message)) = self.delayed.pop_front()
        {
            self.next_time = Some(Timestamp(context.wall_time.0 + PAUSE_MS));
            if round == context.round {
                context.forward_message(recipients, message);
            }
        }
    }
}
