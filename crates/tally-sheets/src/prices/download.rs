//! Writes lanes as a sheet, for a carrier's prices or for the exchange's next round.

use tally_protocol::{Lane, Manifest, RoundId};

use super::{PRICE, ROUND, UNITS, get_max_price};
use crate::lane_columns::MAX_UNITS;
use crate::write::write_rows;
use crate::{Format, Value, WriteError};

/// Returns the lanes of `round` with its number, and an empty `price` column, which is the last.
/// If a lane has `max_units`, an empty `units` column precedes it.
pub fn write_lane_sheet(
    manifest: &Manifest,
    round: RoundId,
    format: Format,
) -> Result<Vec<u8>, WriteError> {
    write_lane_rows(manifest, &manifest.lanes, Some(round), format)
}

/// Returns a sheet of `lanes`, which have the grid and details of `manifest`, for
/// [`read_lanes`](crate::read_lanes).
pub fn write_lanes(
    manifest: &Manifest,
    lanes: &[Lane],
    format: Format,
) -> Result<Vec<u8>, WriteError> {
    write_lane_rows(manifest, lanes, None, format)
}

fn write_lane_rows(
    manifest: &Manifest,
    lanes: &[Lane],
    round: Option<RoundId>,
    format: Format,
) -> Result<Vec<u8>, WriteError> {
    let has_currency = manifest.lanes.iter().any(|lane| !lane.currency.is_empty());
    let mut header = vec![
        "lane_id",
        "origin",
        "destination",
        "demand",
        "min_price",
        "max_price",
        "price_step",
    ];
    let has_units = !manifest.find_max_units().is_one();
    header.extend(has_units.then_some(MAX_UNITS.name));
    header.extend(round.map(|_| ROUND.name));
    header.extend(manifest.detail_names.iter().map(String::as_str));
    header.extend(has_currency.then_some("currency"));
    header.extend(round.filter(|_| has_units).map(|_| UNITS.name));
    header.extend(round.map(|_| PRICE.name));
    let create_row = |lane: &Lane| {
        let mut row: Vec<Value> = vec![
            lane.id.as_str().into(),
            lane.origin.as_str().into(),
            lane.destination.as_str().into(),
            lane.demand.into(),
            lane.min_price.into(),
            get_max_price(manifest, lane).into(),
            lane.price_step.into(),
        ];
        row.extend(has_units.then(|| u32::from(lane.max_units.get()).into()));
        row.extend(round.map(|round| Value::Integer(round.0)));
        let texts = lane
            .details
            .iter()
            .chain(has_currency.then_some(&lane.currency));
        row.extend(texts.map(|text| text.as_str().into()));
        row.extend(round.filter(|_| has_units).map(|_| Value::Blank));
        row.extend(round.map(|_| Value::Blank));
        row
    };
    write_rows(format, &header, lanes.iter().map(create_row))
}
