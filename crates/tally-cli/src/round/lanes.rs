//! Lanes as commands take and print them, and the lanes that are withdrawn from a running round.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use anyhow::Context;
use tally_client::{Client, RoundStatus, list_withdrawn_lanes};
use tally_protocol::api::NodeStatus;
use tally_protocol::{LaneIndex, Manifest, RoundId};

use crate::network::collect_statuses;

/// Returns the lanes with `ids`, in ascending order and once each.
pub fn find_lanes(manifest: &Manifest, ids: &[String]) -> anyhow::Result<Vec<LaneIndex>> {
    let indices: HashMap<_, _> = (manifest.lanes.iter().map(|lane| &lane.id))
        .zip((0..).map(LaneIndex))
        .collect();
    let find_lane = |id| {
        let index = indices.get(id).copied();
        index.with_context(|| format!("the round has no lane {id:?}"))
    };
    let lanes: BTreeSet<_> = ids.iter().map(find_lane).collect::<Result<_, _>>()?;
    Ok(Vec::from_iter(lanes))
}

/// Returns the ids of those of `lanes` that `manifest` has.
pub fn list_lane_ids<'a>(manifest: &'a Manifest, lanes: &[LaneIndex]) -> Vec<&'a str> {
    let terms = lanes.iter().filter_map(|lane| manifest.get_lane(*lane));
    terms.map(|lane| &*lane.id).collect()
}

/// Returns the quoted ids of `lanes`.
pub fn format_lanes(manifest: &Manifest, lanes: &[LaneIndex]) -> String {
    let ids = list_lane_ids(manifest, lanes).into_iter();
    Vec::from_iter(ids.map(|id| format!("{id:?}"))).join(", ")
}

/// Returns the ids of the lanes that `statuses` report as withdrawn from `round`, once it has terms.
pub async fn name_withdrawn_lanes(
    client: &Client,
    round: RoundId,
    statuses: &[NodeStatus],
) -> Vec<String> {
    let lanes = list_withdrawn_lanes(client.committee(), round, statuses);
    if !lanes.is_empty()
        && let Ok(terms) = client.get_terms(round).await
    {
        let ids = list_lane_ids(terms.manifest(), &lanes);
        return ids.into_iter().map(str::to_owned).collect();
    }
    Vec::new()
}

/// Returns the withdrawn lanes of the round of `status`. It sends no request if there are none.
pub async fn fetch_withdrawn_lanes(client: &Client, status: &RoundStatus) -> Vec<LaneIndex> {
    if status.withdrawn_lane_count == 0 {
        return Vec::new();
    }
    let statuses = collect_statuses(client, Duration::from_millis(100)).await;
    list_withdrawn_lanes(client.committee(), status.round, &statuses)
}
