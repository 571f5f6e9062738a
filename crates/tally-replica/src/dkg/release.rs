//! Decides when this node's decryption shares may leave (`docs/spec/keys.md`, 10.4 and 10.5).

use std::time::Duration;

use tally_protocol::{ItemKind, RecordBody};

use crate::context::Context;
use crate::ledger::{Ledger, SealedSet};
use crate::peers::Peers;
use crate::timer::Timer;

/// How long the release waits for a live peer without a key share. It covers one failed attempt of
/// repair.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct ReleaseGate {
    has_stated_share: bool,
    /// Since when a repair could have added to a small number of holders.
    repair_start: Option<Duration>,
    is_open: bool,
}

impl ReleaseGate {
    /// Runs while this node holds a key share, and returns the evidence that allows the release.
    pub fn poll_release<'a>(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        ledger: &'a Ledger,
    ) -> Option<&'a SealedSet> {
        self.state_share(context, ledger);
        let is_waiting = !self.is_open && self.poll_repairs(context, peers);
        let sealed_set = ledger.sealed_set().filter(|_| !is_waiting);
        self.is_open = sealed_set.is_some();
        sealed_set
    }

    /// The statement leaves at the close. Nodes seal only after the grace period, so it is ordered
    /// before the seals and delays nothing. An earlier one would rule out a plain void for no gain.
    fn state_share(&mut self, context: &mut Context, ledger: &Ledger) {
        let is_due = ledger.is_closed(ItemKind::Bid)
            || (ledger.deadline()).is_some_and(|deadline| context.get_time() >= deadline.time);
        if is_due
            && !ledger.voiding.holders.contains(context.node)
            && !std::mem::replace(&mut self.has_stated_share, true)
        {
            context.publish_record(RecordBody::HoldsShare);
        }
    }

    /// Returns whether to wait for repairs. Once the live holders include a quorum of honest nodes,
    /// more of them add nothing.
    fn poll_repairs(&mut self, context: &mut Context, peers: &Peers) -> bool {
        let (live, committee) = (peers.live(), context.committee());
        let holders = (peers.select(|heartbeat| heartbeat.has_key_share)).intersection(live);
        let max_faulty_count = committee.weak_quorum() - 1;
        if holders == live || holders.len() + 1 >= committee.threshold() + max_faulty_count {
            self.repair_start = None;
            return false;
        }
        let start = *self.repair_start.get_or_insert(context.now.monotonic);
        !context.poll_deadline(Timer::ShareRelease, start + REPAIR_TIMEOUT)
    }
}
