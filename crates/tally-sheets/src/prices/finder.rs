//! Finds the lane of a row.

use std::collections::HashMap;

use tally_protocol::{Lane, LaneIndex, Manifest};

use super::LANE;
use super::comparison::fold_text;
use super::echo::find_route_difference;
use crate::grid::Cell;
use crate::{Row, SheetError};

/// Finds lanes by identifiers that a spreadsheet or a person may have altered.
pub(super) struct LaneFinder<'a> {
    lanes: HashMap<String, Vec<(LaneIndex, &'a Lane)>>,
}

/// Removes what is lost when `007` is stored as a number, or `montreal - quebec` is typed for
/// `Montréal-Québec`.
fn normalize_id(id: &str) -> String {
    // `="007"` and `'007` keep a spreadsheet from reading a number.
    let unquoted = id.strip_prefix("=\"").and_then(|id| id.strip_suffix('"'));
    let id = unquoted.unwrap_or(id).trim_start_matches('\'').trim();
    let (whole, fraction) = id.split_once('.').unwrap_or((id, ""));
    if whole
        .bytes()
        .chain(fraction.bytes())
        .all(|byte| byte.is_ascii_digit())
    {
        return format!(
            "{}.{}",
            whole.trim_start_matches('0'),
            fraction.trim_end_matches('0')
        );
    }
    let parts = id
        .split(['-', '‐', '‑', '–', '—'])
        .map(|part| fold_text(part.trim()));
    Vec::from_iter(parts).join("-")
}

/// Returns whether `text` is the id of `lane`, or what a spreadsheet makes of that id and of no
/// other, as it makes `7` of `007`.
pub fn is_lane_id(manifest: &Manifest, lane: LaneIndex, text: &str) -> bool {
    manifest.get_lane(lane).is_some_and(|lane| {
        let id = normalize_id(text);
        let candidates = manifest
            .lanes
            .iter()
            .filter(|other| normalize_id(&other.id) == id);
        lane.id == text || candidates.eq([lane])
    })
}

/// Returns `id` as it is read from a file in an encoding with one byte per character.
fn replace_non_ascii(id: &str) -> String {
    id.replace(|character: char| !character.is_ascii(), "\u{fffd}")
}

impl<'a> LaneFinder<'a> {
    pub fn new(manifest: &'a Manifest) -> Self {
        let mut lanes = HashMap::<_, Vec<_>>::new();
        for (lane, index) in manifest.lanes.iter().zip(0..) {
            let lossy_id = (!lane.id.is_ascii()).then(|| replace_non_ascii(&lane.id));
            for id in lossy_id.iter().chain([&lane.id]) {
                lanes
                    .entry(normalize_id(id))
                    .or_default()
                    .push((LaneIndex(index), lane));
            }
        }
        Self { lanes }
    }

    /// Returns a lane that `text` can name.
    pub fn find_id(&self, text: &str) -> Option<LaneIndex> {
        let is_plausible = (1..=2 * Manifest::MAX_TEXT_LENGTH).contains(&text.len());
        let candidates = is_plausible.then(|| self.lanes.get(&normalize_id(text)))??;
        candidates.first().map(|(index, _)| *index)
    }

    pub fn find_lane(&self, row: Row) -> Result<LaneIndex, SheetError> {
        let id = row.get_text(LANE).or_else(|error| {
            let text = row.find_cell(LANE).and_then(Cell::as_text);
            let is_lossy_id = |text: &&str| {
                text.contains(char::REPLACEMENT_CHARACTER)
                    && self.lanes.contains_key(&normalize_id(text))
            };
            text.filter(is_lossy_id).map(str::to_owned).ok_or(error)
        })?;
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
