//! Measures how far this node's inbound links are behind.
//!
//! Acknowledgements have their own connection, so they overtake batches that are queued on a full
//! link. A batch's lateness is the time from its first acknowledgement to its arrival.

use std::collections::BTreeMap;
use std::time::Duration;

use tally_protocol::NodeId;

use crate::context::Context;

const SAMPLE_LIFETIME: Duration = Duration::from_secs(2);
pub(super) const MAX_LATENESS: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Congestion {
    /// For each peer, when its last unrequested batch arrived, and how late.
    samples: BTreeMap<NodeId, (Duration, Duration)>,
}

impl Congestion {
    pub fn add_sample(&mut self, context: &Context, peer: NodeId, lateness: Duration) {
        self.samples
            .insert(peer, (context.now.monotonic, lateness.min(MAX_LATENESS)));
    }

    /// Returns the lateness that 7 peers' batches have at least. One slow or malicious sender says
    /// nothing about this node's link, and its batches are better fetched from others.
    pub fn get_lateness(&self, context: &Context) -> Duration {
        let is_recent =
            |(time, _): &&(Duration, Duration)| context.now.monotonic < *time + SAMPLE_LIFETIME;
        let mut values: Vec<_> = self
            .samples
            .values()
            .filter(is_recent)
            .map(|(_, lateness)| *lateness)
            .collect();
        values.sort_unstable();
        let index = values.len().checked_sub(context.committee().weak_quorum());
        index.map_or(Duration::ZERO, |index| values[index])
    }
}
