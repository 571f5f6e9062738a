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
    /// The number of live holders, while it has been below the threshold for [`ALARM_DELAY`].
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
        if !needs_shares || holder_count >= threshold {
            if self.alarm_holder_count.take().is_some() {
                tracing::info!(holder_count, "the shortage of key shares has ended");
            }
            self.shortage_start = None;
            return;
        }
        let start = *self.shortage_start.get_or_insert(context.now.monotonic);
        if !context.poll_deadline(Timer::ShareAlarm, start + ALARM_DELAY) {
            return;
        }
        if self.alarm_holder_count.replace(holder_count).is_none() {
            tracing::error!(
                holder_count,
                threshold,
                "too few live nodes hold key shares to decrypt this round"
            );
        }
        if !has_share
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
