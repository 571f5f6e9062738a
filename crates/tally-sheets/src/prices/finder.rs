//! Finds the lane of a row.

use std::collections::HashMap;

use tally_protocol::{Lane, LaneIndex, Manifest};
use unicode_normalization::UnicodeNormalization;

use super::LANE;
use super::echo::find_route_difference;
use crate::{Row, SheetError};

/// Finds lanes by identifiers that a spreadsheet or a person may have altered.
pub(super) struct LaneFinder<'a> {
    lanes: HashMap<String, Vec<(LaneIndex, &'a Lane)>>,
}

/// Removes what is lost when `007` is stored as a number or `chi-dal` is typed for `CHI-DAL`.
fn normalize_id(id: &str) -> String {
    let id = id.trim();
    // Data frames export a numeric column that has blanks as `7.0`.
    let digits = id.strip_suffix(".0").unwrap_or(id);
    let is_number = digits.bytes().all(|byte| byte.is_ascii_digit());
    if is_number {
        digits.trim_start_matches('0').to_owned()
    } else {
        id.nfc().flat_map(char::to_lowercase).collect()
    }
}

impl<'a> LaneFinder<'a> {
    pub fn new(manifest: &'a Manifest) -> Self {
        let mut lanes = HashMap::<_, Vec<_>>::new();
        for (lane, index) in manifest.lanes.iter().zip(0..) {
            lanes
                .entry(normalize_id(&lane.id))
                .or_default()
                .push((LaneIndex(index), lane));
        }
        Self { lanes }
    }

    pub fn find_lane(&self, row: Row) -> Result<LaneIndex, SheetError> {
        let id = row.get_text(LANE)?;
        let candidates = self
            .lanes
            .get(&normalize_id(&id))
            .map_or(&[][..], Vec::as_slice);
        let is_on_route = |lane| find_route_difference(row, lane).is_none();
        let exact = candidates.iter().find(|(_, lane)| lane.id == id);
        // If the round has lanes 7 and 007, a `7` can be either, and only the route tells which.
        let is_contradicted =
            |lane| !is_on_route(lane) && candidates.iter().any(|(_, other)| is_on_route(other));
        match (candidates, exact) {
            ([], _) => Err(row.create_error(
                LANE,
                format!("the round has no lane {id:?}; correct the id, or delete the row"),
            )),
            ([(index, _)], _) => Ok(*index),
            (_, Some((index, lane))) if !is_contradicted(lane) => Ok(*index),
            _ => {
                let ids: Vec<_> = candidates
                    .iter()
                    .take(5)
                    .map(|(_, lane)| &lane.id)
                    .collect();
                let message =
                    format!("{id:?} can be any of the lanes {ids:?}; write the exact id as text");
                Err(row.create_error(LANE, message))
            }
        }
    }
}
