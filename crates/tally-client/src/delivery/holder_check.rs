//! Checks twice before the deadline that the nodes which hold a submission still run.
//!
//! In an overload only two nodes may hold it, and a long poll at a paused node fails too late for
//! another upload. A check is one heartbeat on the open connection. If none comes, the poll counts as
//! stalled, so the delivery asks another node.

use std::time::Duration;

use tally_protocol::NodeSet;

use super::context::{Context, Pending};
use crate::Call;

/// How long before the deadline the checks are, without jitter.
const FIRST_LEAD: Duration = Duration::from_secs(5);
const LAST_LEAD: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(super) struct HolderCheck {
    /// The deadline that `times` were drawn for.
    deadline: Option<Duration>,
    /// The times of the checks that are left.
    times: Vec<Duration>,
}

impl HolderCheck {
    /// Checks `holders` if that is due. The first check leaves time to upload `submission_count` submissions.
    pub fn check_holders(
        &mut self,
        context: &mut Context,
        holders: NodeSet,
        submission_count: usize,
    ) {
        let now = context.now;
        let Some(deadline) =
            (context.state.deadline).filter(|time| now < *time && !holders.is_empty())
        else {
            return;
        };
        // A watch refines the deadline by milliseconds. Only an extension is worth further checks.
        if self
            .deadline
            .is_none_or(|known| known.abs_diff(deadline) > LAST_LEAD / 2)
        {
            let upload_time = context.health.upload_delay * submission_count as u32;
            let leads = [(FIRST_LEAD, upload_time), (LAST_LEAD, Duration::ZERO)];
            let draw_time = |(lead, upload_time): (Duration, Duration)| {
                let latest = deadline.saturating_sub(context.health.add_jitter(lead));
                Some(latest - upload_time.min(latest.checked_sub(now)? / 2))
            };
            self.times = leads.into_iter().filter_map(draw_time).collect();
            self.deadline = Some(deadline);
        }
        if self.times.extract_if(.., |time| *time <= now).count() > 0 {
            context.state.last_holder_check = Some((now, holders));
            for node in holders.iter() {
                context.send_request(node, Call::Heartbeats, Pending::HolderCheck);
            }
        }
        if let Some(&time) = self.times.first() {
            context.poll_deadline(time);
        }
    }
}
