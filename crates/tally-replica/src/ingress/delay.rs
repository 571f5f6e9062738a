//! Signs this node's receipt delay, and combines it with its peers' into a certificate for clients
//! (protocol.md, section 10.5).

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tally_protocol::{DelayCertificate, NodeId, ReceiptDelay, Signed};

use crate::context::Context;

/// A shorter delay is usual, and is not reported. It is also the time between two measurements.
const MIN_DELAY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct DelayCertifier {
    /// The latest valid measurement of each node that has a delay.
    measurements: BTreeMap<NodeId, Arc<Signed<ReceiptDelay>>>,
    next_measurement: Duration,
}

impl DelayCertifier {
    /// Takes this node's `delay`, and returns the measurement for its heartbeats.
    pub fn report_delay(
        &mut self,
        context: &Context,
        delay: Duration,
    ) -> Option<Arc<Signed<ReceiptDelay>>> {
        if delay < MIN_DELAY {
            self.measurements.remove(&context.node);
        } else if context.now.monotonic >= self.next_measurement {
            self.next_measurement = context.now.monotonic + MIN_DELAY;
            let measurement = context.sign(ReceiptDelay {
                time: context.get_time(),
                delay_ms: u32::try_from(delay.as_millis()).unwrap_or(u32::MAX),
            });
            self.measurements
                .insert(context.node, Arc::new(measurement));
        }
        self.measurements.get(&context.node).cloned()
    }

    /// Returns whether this node's own receipts are slow.
    pub fn has_delay(&self, context: &Context) -> bool {
        self.measurements.contains_key(&context.node)
    }

    /// Takes the `measurement` in a heartbeat of `peer`.
    pub fn handle_measurement(
        &mut self,
        context: &Context,
        peer: NodeId,
        measurement: Option<&Arc<Signed<ReceiptDelay>>>,
    ) {
        if self.measurements.get(&peer) == measurement {
            return;
        }
        let is_valid = |signed: &&Arc<Signed<_>>| {
            signed.signer == peer && signed.verify(context.committee()).is_ok()
        };
        match measurement.filter(is_valid) {
            Some(signed) => self.measurements.insert(peer, signed.clone()),
            None => self.measurements.remove(&peer),
        };
    }

    /// Returns a certificate of the longest delay that a blocking minority has. Fewer nodes may only be
    /// cut off from a quorum that has none.
    pub fn get_certificate(&self, context: &Context) -> Option<DelayCertificate> {
        let (time, committee) = (context.get_time(), context.committee());
        let mut measurements = Vec::from_iter(self.measurements.values());
        measurements.sort_by_key(|signed| Reverse(signed.statement.get_remaining(time)));
        let longest =
            measurements.get(..committee.blocking_minority().max(committee.weak_quorum()))?;
        let entries = longest.iter().rev().take(committee.weak_quorum());
        (!longest.last()?.statement.get_remaining(time).is_zero())
            .then(|| DelayCertificate(entries.map(|signed| Signed::clone(signed)).collect()))
    }
}
