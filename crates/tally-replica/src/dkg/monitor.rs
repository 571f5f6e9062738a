//! Detects that fewer nodes hold key shares than decryption needs, and publishes this node's
//! statements for or against voiding the round (`docs/spec/keys.md`, section 10).

use std::time::Duration;

use tally_protocol::RecordBody;
use tally_protocol::api::{Alarm, AlarmKind};

use crate::context::Context;
use crate::ledger::{Ledger, Stage};
use crate::peers::Peers;
use crate::timer::Timer;

/// How long a shortage lasts before the alarm. A repair or a peer's restart takes less.
const ALARM_DELAY: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct ShareMonitor {
    shortage_start: Option<Duration>,
    /// Since when the shortage has lasted with a live quorum.
    quorum_shortage_start: Option<Duration>,
    /// The number of live holders, once that has lasted for [`ALARM_DELAY`].
    alarm_holder_count: Option<usize>,
    has_stated_no_share: bool,
    has_stated_decryption: bool,
}

impl ShareMonitor {
    pub fn get_alarm(&self, context: &Context) -> Option<Alarm> {
        let (holder_count, threshold) = (self.alarm_holder_count?, context.committee().threshold());
        Some(Alarm {
            kind: AlarmKind::KeyShareShortage,
            peer: None,
            detail: format!(
                "only {holder_count} live nodes hold key shares; decryption needs {threshold}"
            ),
        })
    }

    /// `needs_shares` is whether the keys are certified and still needed for a result.
    pub fn check_shares(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        ledger: &Ledger,
        needs_shares: bool,
        has_share: bool,
    ) {
        let holders = peers.select(|heartbeat| heartbeat.has_key_share);
        let holder_count = holders.intersection(peers.live()).len() + usize::from(has_share);
        let threshold = context.committee().threshold();
        let is_short = needs_shares && holder_count < threshold;
        // Without a quorum, the unreachable nodes may hold every missing share.
        let has_quorum = peers.live().len() + 1 >= threshold;
        let start = &mut self.quorum_shortage_start;
        let has_alarm = poll_condition(context, start, is_short && has_quorum);
        let previous = std::mem::replace(
            &mut self.alarm_holder_count,
            has_alarm.then_some(holder_count),
        );
        match (previous, has_alarm) {
            (None, true) => tracing::error!(
                holder_count,
                threshold,
                "too few live nodes hold key shares to decrypt this round"
            ),
            (Some(_), false) if !is_short => {
                tracing::info!(holder_count, "the shortage of key shares has ended")
            }
            _ => {}
        }
        if poll_condition(context, &mut self.shortage_start, is_short)
            && !has_share
            && ledger.stage == Stage::BidsClosed
            && !std::mem::replace(&mut self.has_stated_no_share, true)
        {
            context.publish_record(RecordBody::NoKeyShare);
        }
    }

    /// Withdraws from a late void, if that is what keeps this node from endorsing its decrypted result.
    pub fn handle_decryption(&mut self, context: &mut Context, ledger: &Ledger) {
        if !ledger.may_endorse_result(context.node)
            && !std::mem::replace(&mut self.has_stated_decryption, true)
        {
            context.publish_record(RecordBody::Decrypted);
        }
    }
}

/// Returns whether a condition has held for [`ALARM_DELAY`]. `start` keeps the time since which it has.
fn poll_condition(context: &mut Context, start: &mut Option<Duration>, is_met: bool) -> bool {
    *start = is_met.then(|| start.unwrap_or(context.now.monotonic));
    start.is_some_and(|start| context.poll_deadline(Timer::ShareAlarm, start + ALARM_DELAY))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::harness::Harness;
    use crate::{Heartbeat, Limits, Message, StoredState};

    /// Node 1 holds a share, and hears nodes 2 to `live_count`, of which those up to `holder_count`
    /// hold one. Returns the alarm's detail after `duration_ms`.
    fn run_monitor(
        (node, monitor): &mut (Harness, ShareMonitor),
        live_count: u8,
        holder_count: u8,
        duration_ms: u64,
    ) -> Option<String> {
        for _ in 0..duration_ms / 100 {
            node.advance_time(100);
            for peer in 2..=live_count {
                let heartbeat = Heartbeat {
                    has_key_share: peer <= holder_count,
                    ..Heartbeat::default()
                };
                node.receive(peer, Message::Heartbeat(heartbeat));
            }
            let replica = &mut node.replica;
            let (context, peers) = (&mut replica.context, &replica.log.peers);
            monitor.check_shares(context, peers, replica.coordinator.ledger_mut(), true, true);
        }
        (monitor.get_alarm(&node.replica.context)).map(|alarm| alarm.detail)
    }

    fn start_node() -> (Harness, ShareMonitor) {
        let node = Harness::new(Limits::default(), StoredState::default());
        (node, ShareMonitor::default())
    }

    #[test]
    fn partition_without_a_quorum_raises_no_alarm() {
        let node = &mut start_node();
        assert_eq!(run_monitor(node, 21, 21, 1_000), None);
        assert_eq!(run_monitor(node, 13, 13, 10_000), None);
        // A node without a share reconnects first. The partition does not count towards the delay.
        assert_eq!(run_monitor(node, 14, 13, 2_000), None);
        assert_eq!(run_monitor(node, 21, 20, 10_000), None);
    }

    #[test]
    fn quorum_with_too_few_holders_raises_the_alarm_until_one_returns() {
        let node = &mut start_node();
        let expected = "only 13 live nodes hold key shares; decryption needs 14";
        assert_eq!(run_monitor(node, 14, 13, 3_100).as_deref(), Some(expected));
        assert_eq!(run_monitor(node, 14, 14, 100), None);
    }
}
