//! The options of `tally exchange award` that award a short lane to nobody.

use std::path::Path;

use anyhow::{Context, ensure};
use tally_client::Awards;
use tally_protocol::{Digest, LaneIndex, LaneOpenings, Manifest};

use crate::files::{read_file, write_private_file};
use crate::round::{find_lanes, format_lanes};

#[derive(clap::Args)]
pub struct RelistArguments {
    /// Award this short lane to nobody, so that --unfilled has its whole demand. This publishes a
    /// proof that a bidder that did not declare had a qualifying bid.
    #[arg(long, value_name = "LANE")]
    relist: Vec<String>,
    /// Do that for every short lane.
    #[arg(long, conflicts_with = "relist")]
    relist_all: bool,
}

impl RelistArguments {
    /// Re-lists the selected lanes in `awards`, and returns them. Once the awards are `published`,
    /// their selection stands.
    pub fn apply(
        &self,
        manifest: &Manifest,
        awards: &mut Awards,
        published: Option<&LaneOpenings>,
    ) -> anyhow::Result<Vec<LaneIndex>> {
        let mut lanes = match self.relist_all {
            true => awards.list_short_lanes(),
            false => find_lanes(manifest, &self.relist)?,
        };
        if let Some(published) = published {
            let published_lanes: Vec<_> = published.relisted_lanes.keys().copied().collect();
            ensure!(
                lanes.is_empty() || lanes == published_lanes,
                "the awards are already published, with these lanes re-listed: [{}]",
                format_lanes(manifest, &published_lanes)
            );
            lanes = published_lanes;
        }
        awards.relist_lanes(&lanes)?;
        Ok(lanes)
    }
}

/// Stores the `selection` of re-listed lanes beside the key, or refuses it if an earlier run stored
/// another. A failed upload can leave signed notices on a node, which could mix two selections.
pub fn record_selection(
    key_path: &Path,
    manifest_digest: &Digest,
    selection: &[&str],
) -> anyhow::Result<()> {
    let path = key_path.with_added_extension(format!("relisted-{manifest_digest}"));
    if path.try_exists()? {
        let stored: Vec<String> = serde_json::from_slice(&read_file(&path, 16 << 20)?)
            .with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(
            stored == selection,
            "an earlier run has signed these awards with the re-listed lanes {stored:?}: select the same lanes"
        );
        return Ok(());
    }
    let bytes = serde_json::to_vec(selection)?;
    let result = write_private_file(&path, |file| file.write_all(&bytes));
    // With a read-only directory no run can re-list, so the empty selection is the only one.
    result.or_else(|error| selection.is_empty().then_some(()).ok_or(error))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn second_selection_for_one_round_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let key_path = directory.path().join("exchange.key");
        let (first_round, second_round) = (Digest([1; 32]), Digest([2; 32]));
        let selection = ["SHORT"];
        record_selection(&key_path, &first_round, &[]).unwrap();
        record_selection(&key_path, &first_round, &[]).unwrap();
        assert!(record_selection(&key_path, &first_round, &selection).is_err());
        record_selection(&key_path, &second_round, &selection).unwrap();
        let error = record_selection(&key_path, &second_round, &[]).unwrap_err();
        assert!(error.to_string().contains("SHORT"), "{error}");
    }
}
