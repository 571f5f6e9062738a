//! Groups admitted submissions into batches.

use std::collections::VecDeque;
use std::time::Duration;

use tally_protocol::Submission;

use crate::Batch;
use crate::context::Context;
use crate::timer::Timer;

/// Submissions that arrive within this time of the last batch share the next one.
const BATCH_INTERVAL: Duration = Duration::from_millis(20);
/// A batch with this many items is due at once, so that none is large enough to block a link.
const FULL_BATCH_ITEMS: usize = 128;
const FULL_BATCH_BYTES: usize = 512 << 10;

#[derive(Default)]
pub(super) struct Batcher {
    submissions: VecDeque<Submission>,
    item_count: usize,
    byte_count: usize,
    next_batch: Duration,
}

impl Batcher {
    pub fn push(&mut self, submission: Submission) {
        self.item_count += submission.items().len();
        self.byte_count += submission.bytes().len();
        self.submissions.push_back(submission);
    }

    /// Returns the next batch if it is full, or the previous one is old enough.
    pub fn take_due_batch(&mut self, context: &mut Context) -> Option<Batch> {
        let kind = self.submissions.front()?.header().kind;
        if !is_full(self.item_count, self.byte_count)
            && !context.poll_deadline(Timer::Batch, self.next_batch)
        {
            return None;
        }
        let (mut submissions, mut item_count, mut byte_count) = (Vec::new(), 0, 0);
        while !is_full(item_count, byte_count)
            && let Some(submission) = self
                .submissions
                .pop_front_if(|submission| submission.header().kind == kind)
        {
            item_count += submission.items().len();
            byte_count += submission.bytes().len();
            submissions.push(submission);
        }
        self.item_count -= item_count;
        self.byte_count -= byte_count;
        self.next_batch = context.now.monotonic + BATCH_INTERVAL;
        Some(Batch::from_submissions(kind, submissions))
    }
}

fn is_full(item_count: usize, byte_count: usize) -> bool {
    item_count >= FULL_BATCH_ITEMS || byte_count >= FULL_BATCH_BYTES
}
