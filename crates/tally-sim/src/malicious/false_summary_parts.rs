//! A coordinator that lies to the coordinators that fetch a shard's summary from it.

use rand::RngExt;
use tally_protocol::{NodeSet, ShardIndex};
use tally_replica::Message;

use super::{Behaviour, Context};

#[derive(Default)]
pub(super) struct FalseSummaryParts {
    /// A node sends a wrong part before it withholds one, so every node that is asked can be accused.
    has_lied: bool,
}

impl Behaviour for FalseSummaryParts {
    fn send_message(&mut self, context: &mut Context, recipients: NodeSet, mut message: Message) {
        match &mut message {
            Message::SummaryIndex { id, .. } => {
                // The summary and its certificate are valid, but for another shard.
                let (own_shard, shard_count) =
                    (id.shard, context.scenario.get_shard_count(context.round));
                let mut forgery = message.clone();
                for shard in (0..shard_count.get())
                    .map(ShardIndex)
                    .filter(|shard| *shard != own_shard)
                {
                    if let Message::SummaryIndex { id, .. } = &mut forgery {
                        id.shard = shard;
                    }
                    context.send_forgery(context.peers(), forgery.clone());
                }
                context.forward_message(recipients, message);
            }
            Message::SummaryPart { .. } if self.has_lied && context.random.random() => {
                context.count_action()
            }
            Message::SummaryPart { bytes, .. } => {
                self.has_lied = true;
                *bytes = bytes.iter().map(|byte| byte ^ 1).collect();
                context.send_forgery(recipients, message);
            }
            _ => context.forward_message(recipients, message),
        }
    }
}
