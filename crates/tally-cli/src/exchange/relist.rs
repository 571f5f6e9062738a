//! The options of `tally exchange award` that award a short lane to nobody.

use anyhow::ensure;
use tally_client::Awards;
use tally_protocol::{LaneIndex, LaneOpenings, Manifest};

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
