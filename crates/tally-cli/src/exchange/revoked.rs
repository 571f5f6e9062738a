//! The winners whose keys the exchange has revoked since it created their round.

use std::collections::{BTreeMap, HashMap};

use serde::Serialize;
use tally_protocol::{Carrier, Lane, LaneAward, Manifest};
use tally_sheets::{CarrierStatus, RosterEntry};

use crate::output::format_table;

#[derive(Serialize)]
pub struct RevokedWinner<'a> {
    carrier_id: &'a str,
    /// `suspended`, `rekeyed` or `removed`.
    cause: &'static str,
    lane_ids: Vec<&'a str>,
}

/// The awards that may rest on a stolen key. The notices still follow the award rule.
#[derive(Default)]
pub struct RevokedAwards<'a> {
    pub winners: Vec<RevokedWinner<'a>>,
    /// The lanes of those awards, with their number as the demand.
    pub lanes: Vec<Lane>,
}

fn find_cause(carrier: &Carrier, entry: Option<&&RosterEntry>) -> Option<&'static str> {
    match entry {
        None => Some("removed"),
        Some(entry) if entry.carrier.public_key != carrier.public_key => Some("rekeyed"),
        Some(entry) => (entry.status != CarrierStatus::Active).then_some("suspended"),
    }
}

impl<'a> RevokedAwards<'a> {
    /// Compares the winners of `awards` with the current `roster`.
    pub fn find(manifest: &'a Manifest, awards: &[LaneAward], roster: &[RosterEntry]) -> Self {
        let entries: HashMap<_, _> = roster
            .iter()
            .map(|entry| (&entry.carrier.id, entry))
            .collect();
        let (mut winners, mut lanes) = (BTreeMap::new(), Vec::new());
        for award in awards {
            let (lane, mut demand) = (&manifest.lanes[award.lane.0 as usize], 0);
            for index in &award.winners {
                let carrier = &manifest.carriers[index.0 as usize];
                if let Some(cause) = find_cause(carrier, entries.get(&carrier.id)) {
                    let winner = winners.entry(&carrier.id).or_insert(RevokedWinner {
                        carrier_id: &carrier.id,
                        cause,
                        lane_ids: Vec::new(),
                    });
                    winner.lane_ids.push(&lane.id);
                    winner.lane_ids.dedup();
                    demand += 1;
                }
            }
            if demand > 0 {
                lanes.push(Lane {
                    demand,
                    ..lane.clone()
                });
            }
        }
        Self {
            winners: winners.into_values().collect(),
            lanes,
        }
    }

    pub fn format_warning(&self) -> Option<String> {
        let rows = self.winners.iter().map(|winner| {
            [
                winner.carrier_id.to_owned(),
                winner.cause.to_owned(),
                winner.lane_ids.join(", "),
            ]
        });
        (!self.winners.is_empty()).then(|| {
            format!(
                "Warning: winners whose key was revoked after the round was created: {}.\n{}\
                 Ask them whether the bids are theirs. `--revoked FILE` writes these lanes for `tally exchange create`.",
                self.winners.len(),
                format_table(["carrier_id", "cause", "lanes"], rows)
            )
        })
    }
}
