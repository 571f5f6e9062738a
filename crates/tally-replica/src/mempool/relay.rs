//! Relays the weak certificates of frozen batches to peers that do not get them otherwise
//! (`docs/spec/replication.md`, section 5).
//!
//! Honest signers repeat their own acknowledgements, so a relay is only needed for one that has
//! stopped or withholds them. A peer that is acquiring the frozen batches therefore gets no relay,
//! which would only compete with them and with the votes. A signer gets one only if nothing at all
//! is being ordered, since it may have lost its disk. See `journal/backlogs.md`.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use tally_protocol::{NodeId, NodeSet};

use super::Availability;
use crate::context::Context;
use crate::timer::Timer;
use crate::{BatchId, Message};

const RELAY_INTERVAL: Duration = Duration::from_secs(1);
/// After this many intervals in which no frozen batch was ordered, one relay goes to every peer.
const MAX_IDLE_INTERVALS: u32 = 4;
/// The intervals between two relays to a peer double up to this number, since relays can fill its link.
const MAX_STALL_INTERVALS: u32 = 16;
/// One relay starts no further certificate after this many batch ids, which take 132 KiB.
const MAX_RELAYED_IDS: usize = 4_096;
/// What a short acknowledgement counts for against [`MAX_RELAYED_IDS`], for its signature check.
const MIN_RELAY_COST: usize = 16;

#[derive(Default)]
pub(crate) struct Relay {
    next_relay: Duration,
    /// For each peer that was live at the last relay, the unordered frozen batches that it had not
    /// acknowledged. A count can only fall, so every peer that lacks a batch stalls in the end.
    lacking_counts: BTreeMap<NodeId, usize>,
    /// For each peer, the intervals without progress so far.
    stall_counts: BTreeMap<NodeId, u32>,
    /// The number of unordered frozen batches, and of the intervals with a live quorum since it fell.
    unordered_count: usize,
    idle_interval_count: u32,
}

impl Relay {
    /// Relays to those of the `live` peers that have made no progress on `frozen_ids` for an interval.
    pub fn relay_acknowledgements(
        &mut self,
        context: &mut Context,
        availability: &Availability,
        live: NodeSet,
        frozen_ids: &[BatchId],
    ) {
        if !context.poll_deadline(Timer::AcknowledgementRelay, self.next_relay) {
            return;
        }
        self.next_relay = context.schedule(Timer::AcknowledgementRelay, RELAY_INTERVAL);
        let certificates = || (frozen_ids.iter()).filter_map(|id| availability.get_certificate(id));
        let mut counts = BTreeMap::new();
        for peer in certificates().flat_map(|entry| live.difference(entry.signers()).iter()) {
            *counts.entry(peer).or_default() += 1;
        }
        let is_due = |peer: &NodeId| {
            let count = self.stall_counts.entry(*peer).or_default();
            *count += 1;
            count.is_power_of_two() || count.is_multiple_of(MAX_STALL_INTERVALS)
        };
        let stalled: NodeSet = (counts.iter())
            .filter(|(peer, count)| self.lacking_counts.get(peer) == Some(count))
            .map(|(peer, _)| *peer)
            .filter(is_due)
            .collect();
        self.lacking_counts = counts;
        let unordered_count = certificates().count();
        let is_idle = std::mem::replace(&mut self.unordered_count, unordered_count)
            == unordered_count
            && live.len() + 1 >= context.committee().threshold();
        self.idle_interval_count = if is_idle {
            self.idle_interval_count % MAX_IDLE_INTERVALS + 1
        } else {
            0
        };
        let includes_signers = self.idle_interval_count == MAX_IDLE_INTERVALS;

        // The later batches get their turn once the first are ordered.
        let (mut recipients, mut cost) = (HashMap::<_, NodeSet>::new(), 0);
        for certificate in certificates().take(MAX_RELAYED_IDS) {
            let lacking = match includes_signers {
                true => live,
                false => stalled.difference(certificate.signers()),
            };
            if cost >= MAX_RELAYED_IDS {
                return;
            }
            if lacking.is_empty() {
                continue;
            }
            let acknowledgements = certificate.find_weak_certificate(context.committee());
            for signed in acknowledgements.unwrap_or_default() {
                let served = recipients.entry(Arc::as_ptr(signed)).or_insert_with(|| {
                    cost += signed.statement.batches.len().max(MIN_RELAY_COST);
                    NodeSet::default()
                });
                context.send(
                    lacking.difference(*served),
                    Message::Acknowledge(signed.clone()),
                );
                *served = served.union(lacking);
            }
        }
    }
}
