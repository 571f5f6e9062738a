//! The close of bidding: extensions, outage holds and seals (section 3.8).

use std::collections::BTreeMap;

use serde::Serialize;
use tally_protocol::{Committee, ItemKind, Manifest, NodeId, NodeSet, RecordBody, Timestamp};

/// A close at which an outage held the result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct OutageHold {
    /// The close that the outage affected.
    pub close_time: Timestamp,
    /// What ended the hold.
    pub end: HoldEnd,
}

/// What ended an [`OutageHold`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum HoldEnd {
    /// The exchange extended the round.
    Extended,
    /// The exchange cancelled the round.
    Cancelled,
    /// The exchange released the result.
    Released,
    /// The nodes sealed without an act of the exchange.
    Expired,
}

/// The records about the close, in any order.
#[derive(Default)]
pub(crate) struct CloseRecords {
    pub extensions: Vec<Timestamp>,
    pub releases: Vec<Timestamp>,
    pub holds: BTreeMap<Timestamp, NodeSet>,
    pub seals: Vec<(NodeId, RecordBody)>,
}

impl CloseRecords {
    pub fn get_close_time(&self, manifest: &Manifest) -> Timestamp {
        let extensions = self.extensions.iter().copied();
        extensions.fold(manifest.close_time, Timestamp::max)
    }

    /// Returns the nodes whose seals count, each with the seal's time if it has one.
    pub fn get_seals(&self, manifest: &Manifest) -> BTreeMap<NodeId, Option<Timestamp>> {
        let expected = Some((ItemKind::Bid, self.get_close_time(manifest)));
        self.seals
            .iter()
            .filter(|(_, seal)| seal.get_sealed_deadline(manifest.format) == expected)
            .map(|(node, seal)| match seal {
                RecordBody::DatedSeal { time, .. } => (*node, Some(*time)),
                _ => (*node, None),
            })
            .collect()
    }

    /// Returns the median time of a quorum's seals, which lies between two honest nodes' times.
    pub fn get_seal_time(&self, committee: &Committee, manifest: &Manifest) -> Option<Timestamp> {
        let mut times: Vec<_> = self.get_seals(manifest).into_values().flatten().collect();
        times.sort_unstable();
        (times.len() >= committee.threshold()).then(|| times[times.len() / 2])
    }

    /// Returns the holds that a weak quorum, and so an honest node, has reported.
    pub fn list_holds(&self, committee: &Committee, is_cancelled: bool) -> Vec<OutageHold> {
        let get_end = |close_time| {
            if self.extensions.iter().any(|time| *time > close_time) {
                HoldEnd::Extended
            } else if self.releases.contains(&close_time) {
                HoldEnd::Released
            } else if is_cancelled {
                HoldEnd::Cancelled
            } else {
                HoldEnd::Expired
            }
        };
        self.holds
            .iter()
            .filter(|(_, nodes)| nodes.len() >= committee.weak_quorum())
            .map(|(&close_time, _)| OutageHold {
                close_time,
                end: get_end(close_time),
            })
            .collect()
    }
}
