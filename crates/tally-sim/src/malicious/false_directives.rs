//! Tells each shard's log that the round is extended, closed and cancelled, and the control log that every
//! shard has had an outage and has sealed.

use std::time::Duration;

use tally_history::LogId;
use tally_protocol::{Decision, Digest, Directive, ItemKind, RecordBody};

use super::{Behaviour, Context};

#[derive(Default)]
pub(super) struct FalseDirectives {
    has_published: bool,
}

impl Behaviour for FalseDirectives {
    fn poll(&mut self, context: &mut Context) {
        let Some(round) = context.replica.get_round() else {
            return;
        };
        if std::mem::replace(&mut self.has_published, true) {
            return;
        }
        let close_time = round.manifest().close_time;
        let bodies: Vec<_> = match context.log {
            LogId::Control => {
                let decisions = [
                    Decision::Outage(close_time),
                    Decision::Sealed(ItemKind::Bid, close_time),
                ];
                let list_bodies =
                    |shard| decisions.map(|decision| RecordBody::Decision(shard, decision));
                round.list_shards().flat_map(list_bodies).collect()
            }
            LogId::Shard(_) => {
                let extension = Directive::OpenBids {
                    close_time: close_time + Duration::from_secs(3_600),
                    is_released: true,
                };
                let directives = [
                    extension,
                    Directive::CloseBids,
                    Directive::Cancel(Digest([0; 32])),
                ];
                directives.map(RecordBody::Directive).into()
            }
        };
        for body in bodies {
            context.publish_record(context.peers(), body);
        }
    }
}
