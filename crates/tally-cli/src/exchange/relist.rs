//! The options of `tally exchange award` that award a short lane to nobody.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use tally_client::Awards;
use tally_protocol::{LaneIndex, LaneOpenings, Manifest};

use crate::files::{create_private_file, read_file};
use crate::round::{find_lanes, format_lanes, list_lane_ids};

const MAX_SELECTION_FILE_SIZE: u64 = 16 << 20;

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

/// The lanes that one run re-lists.
///
/// The exchange must sign only one selection for a round. A failed upload can leave notices on a node,
/// which could serve them with the openings of another selection.
pub struct Selection {
    pub lanes: Vec<LaneIndex>,
    /// Where to store it, unless it is already final or no lane is short.
    unsaved_path: Option<PathBuf>,
}

impl RelistArguments {
    /// Re-lists the selected lanes in `awards`. A selection that is `published`, or stored beside
    /// `key_path`, is final.
    pub fn apply(
        &self,
        manifest: &Manifest,
        awards: &mut Awards,
        published: Option<&LaneOpenings>,
        key_path: &Path,
    ) -> anyhow::Result<Selection> {
        let short_lanes = awards.list_short_lanes();
        let path = key_path.with_added_extension(format!("relisted-{}", manifest.get_digest()));
        let final_lanes = match published {
            Some(openings) => Some(openings.relisted_lanes.keys().copied().collect()),
            None => read_selection(manifest, &path)
                .with_context(|| format!("cannot read {}", path.display()))?,
        };
        let unsaved_path = (final_lanes.is_none() && !short_lanes.is_empty()).then_some(path);
        let mut lanes = match self.relist_all {
            true => short_lanes,
            false => find_lanes(manifest, &self.relist)?,
        };
        if let Some(final_lanes) = final_lanes {
            ensure!(
                lanes.is_empty() || lanes == final_lanes,
                "the awards are already {}, with these lanes re-listed: [{}]; omit --relist and --relist-all",
                if published.is_some() {
                    "published"
                } else {
                    "signed"
                },
                format_lanes(manifest, &final_lanes)
            );
            lanes = final_lanes;
        }
        awards.relist_lanes(&lanes)?;
        Ok(Selection {
            lanes,
            unsaved_path,
        })
    }
}

fn read_selection(manifest: &Manifest, path: &Path) -> anyhow::Result<Option<Vec<LaneIndex>>> {
    if !path.try_exists()? {
        return Ok(None);
    }
    let ids: Vec<String> = serde_json::from_slice(&read_file(path, MAX_SELECTION_FILE_SIZE)?)?;
    find_lanes(manifest, &ids).map(Some)
}

impl Selection {
    /// Makes the selection final, which must precede the first upload. Fails if a concurrent run has
    /// stored one.
    pub fn save(&self, manifest: &Manifest) -> anyhow::Result<()> {
        let Some(path) = &self.unsaved_path else {
            return Ok(());
        };
        let bytes = serde_json::to_vec(&list_lane_ids(manifest, &self.lanes))?;
        create_private_file(path, |file| file.write_all(&bytes)).context(
            "no notice was posted, since the selection of re-listed lanes must first be stored \
             beside --key; for a key in a read-only directory, pass a symbolic link to it",
        )
    }
}
