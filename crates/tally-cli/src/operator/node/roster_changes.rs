//! How a proposed roster differs from the previous round's, which is how padding with fake carriers
//! or the takeover of a carrier's id shows.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;
use tally_client::Client;
use tally_protocol::{Carrier, Committee, Manifest, RoundId};

use crate::output::escape_text;

/// A round that was cancelled early has no roster, so a few earlier ones are tried.
const MAX_EARLIER_ROUNDS: usize = 4;
const MAX_LISTED_IDS: usize = 10;

#[derive(Debug, PartialEq, Eq, Serialize)]
pub struct RosterChanges {
    since_round: RoundId,
    added: Vec<String>,
    removed: Vec<String>,
    changed_keys: Vec<String>,
}

impl RosterChanges {
    fn new(since_round: RoundId, previous: &[Carrier], proposed: &[Carrier]) -> Self {
        let mut previous_keys = BTreeMap::from_iter(
            previous
                .iter()
                .map(|carrier| (&carrier.id, carrier.public_key)),
        );
        let (mut added, mut changed_keys) = (Vec::new(), Vec::new());
        for Carrier { id, public_key } in proposed {
            match previous_keys.remove(id) {
                None => added.push(id.clone()),
                Some(key) if key != *public_key => changed_keys.push(id.clone()),
                Some(_) => {}
            }
        }
        let removed = previous_keys.into_keys().cloned().collect();
        Self {
            since_round,
            added,
            removed,
            changed_keys,
        }
    }

    /// Compares `manifest` with the latest round before `round` that the committee serves.
    pub async fn download(
        committee: &Committee,
        round: RoundId,
        manifest: &Manifest,
    ) -> anyhow::Result<Option<Self>> {
        let client = Client::new(committee.clone())?;
        let earlier_rounds = (committee.get_earliest_round().0..round.0)
            .rev()
            .map(RoundId);
        for id in earlier_rounds.take(MAX_EARLIER_ROUNDS) {
            if let Ok(previous) = client.get_round(id).await {
                let previous = previous.manifest().carriers.listed();
                return Ok(Some(Self::new(id, previous, manifest.carriers.listed())));
            }
        }
        Ok(None)
    }
}

impl fmt::Display for RosterChanges {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "since round {}", self.since_round)?;
        for (name, ids) in [
            ("added", &self.added),
            ("removed", &self.removed),
            ("with a new key", &self.changed_keys),
        ] {
            write!(formatter, "\n  {} {name}", ids.len())?;
            for (index, id) in ids.iter().take(MAX_LISTED_IDS).enumerate() {
                write!(
                    formatter,
                    "{} {}",
                    if index == 0 { ':' } else { ',' },
                    escape_text(id)
                )?;
            }
            if ids.len() > MAX_LISTED_IDS {
                formatter.write_str(", and more with --json")?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn additions_removals_and_new_keys_are_listed() {
        let create_carrier = |(id, key): (&str, u8)| Carrier {
            id: id.to_owned(),
            public_key: tally_protocol::PublicKey([key; 32]),
        };
        let previous = [("A", 1), ("B", 2), ("C", 3)].map(create_carrier);
        let proposed = [("D", 4), ("C", 9), ("A", 1), ("E", 2)].map(create_carrier);
        assert_eq!(
            RosterChanges::new(RoundId(6), &previous, &proposed).to_string(),
            "since round 6\n  2 added: D, E\n  1 removed: B\n  1 with a new key: C"
        );
    }
}
