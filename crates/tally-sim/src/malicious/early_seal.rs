//! Seals each deadline as soon as it learns of it, and says in every heartbeat that time is up.

use std::time::Duration;

use tally_protocol::{ItemKind, NodeSet, RecordBody, Timestamp};
use tally_replica::{Deadline, Message, UptimeReport};

use super::{Behaviour, Context};

#[derive(Default)]
pub(super) struct EarlySeal {
    sealed: Option<Deadline>,
}

impl Behaviour for EarlySeal {
    fn send_message(&mut self, context: &mut Context, recipients: NodeSet, mut message: Message) {
        if let Message::Heartbeat(heartbeat) = &mut message {
            heartbeat.uptime = self.sealed.map(|deadline| UptimeReport {
                deadline,
                had_outage: Some(false),
                quorum_uptime_ms: u64::MAX,
            });
            heartbeat.corrected_time = Timestamp(u64::MAX);
            heartbeat.time = heartbeat.time + Duration::from_secs(3_600);
        }
        context.forward_message(recipients, message);
    }

    fn poll(&mut self, context: &mut Context) {
        if context.replica.get_round().is_none() {
            return;
        }
        let status = context.replica.get_status();
        let claim_deadline = status.claim_deadline.map(|time| Deadline {
            kind: ItemKind::Claim,
            time,
        });
        let deadline = claim_deadline.or(status.close_time.map(|time| Deadline {
            kind: ItemKind::Bid,
            time,
        }));
        if let Some(Deadline { kind, time }) = deadline.filter(|_| deadline != self.sealed) {
            self.sealed = deadline;
            context.publish_record(
                context.peers(),
                RecordBody::DatedSeal {
                    kind,
                    deadline: time,
                    time,
                },
            );
        }
    }
}
