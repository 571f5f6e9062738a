//! Answers peers' requests for certified outcomes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tally_protocol::NodeId;

use super::ExecutionOutput;
use super::outcome_list::OutcomeList;
use super::receipts::Receipts;
use super::stored::{count_exported_blocks, read_certificate};
use crate::context::Context;
use crate::timer::Timer;
use crate::{CertifiedOutcomes, Message};

/// The pause after a reply to one peer, for each outcome in it. It bounds what a peer's requests cost.
const PAUSE_PER_OUTCOME: Duration = Duration::from_micros(10);
const MIN_PAUSE: Duration = Duration::from_millis(100);

/// One peer's requests to this node.
#[derive(Default)]
struct Requester {
    /// The block indices of its latest unanswered request.
    indices: Option<Range<u32>>,
    next_reply: Duration,
}

#[derive(Default)]
pub(crate) struct Exporter {
    requesters: BTreeMap<NodeId, Requester>,
}

impl Exporter {
    pub fn handle_request(&mut self, peer: NodeId, indices: Range<u32>) {
        self.requesters.entry(peer).or_default().indices = Some(indices);
    }

    /// Starts a job for each request that is due. It reads the certificates.
    pub(super) fn start_jobs(
        &mut self,
        context: &mut Context,
        receipts: &Receipts,
        outcomes: &OutcomeList,
    ) {
        for (&peer, requester) in &mut self.requesters {
            let is_due =
                |_: &mut _| context.poll_deadline(Timer::OutcomeReply, requester.next_reply);
            let Some(requested) = requester.indices.take_if(is_due) else {
                continue;
            };
            requester.next_reply = Duration::MAX;
            let indices = requested.start..requested.end.min(receipts.block_count());
            let count =
                count_exported_blocks(indices.clone().map(|index| receipts.get_root(index)));
            let copy_block = |index| {
                (
                    index,
                    receipts.get_root(index).clone(),
                    receipts.get_cached_certificate(index),
                    outcomes.copy_range(receipts.get_range(index)),
                )
            };
            let blocks: Vec<_> = indices.take(count).map(copy_block).collect();
            context.run_urgent_job("export_outcomes", move |source, _| {
                let certified = blocks
                    .into_iter()
                    .map_while(|(index, root, cached, outcomes)| {
                        let certificate =
                            cached.or_else(|| read_certificate(source, index, &root))?;
                        Some(CertifiedOutcomes {
                            certificate,
                            outcomes,
                        })
                    });
                ExecutionOutput::Exported(peer, requested.start, certified.collect())
            });
        }
    }

    pub(super) fn send_reply(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        start: u32,
        blocks: Vec<CertifiedOutcomes>,
    ) {
        let outcome_count: usize = blocks.iter().map(|block| block.outcomes.len()).sum();
        let pause = MIN_PAUSE.max(PAUSE_PER_OUTCOME * outcome_count as u32);
        self.requesters.entry(peer).or_default().next_reply = context.now.monotonic + pause;
        context.send(peer, Message::Outcomes { start, blocks });
    }
}
