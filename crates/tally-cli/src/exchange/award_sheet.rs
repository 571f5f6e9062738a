//! The exchange's table of awards, with each lane's route, the spend and the backups.

use std::collections::{BTreeMap, HashMap};

use tally_protocol::rows::{AwardRow, AwardStatus};
use tally_protocol::{LaneAward, LaneSummary, Manifest, Price};
use tally_sheets::{Format, WriteError};

use super::contacts::Contacts;

/// The first five are those of `tally round awards`.
const COLUMNS: [&str; 10] = [
    "lane_id",
    "clearing_price",
    "status",
    "carrier_id",
    "count",
    "backup_rank",
    "origin",
    "destination",
    "spend",
    "currency",
];

/// Returns the file with the `rows` of [`list_awards`](tally_protocol::rows::list_awards), which are in
/// the order of the draw.
pub fn write_award_sheet(
    format: Format,
    manifest: &Manifest,
    rows: &[AwardRow],
    contacts: &Contacts,
) -> Result<Vec<u8>, WriteError> {
    let lanes: HashMap<_, _> = manifest
        .lanes
        .iter()
        .map(|lane| (&*lane.id, lane))
        .collect();
    let mut backup_counts = HashMap::<&str, u32>::new();
    let rows = rows.iter().map(|row| {
        let lane = lanes[row.lane_id];
        let backup_rank = (row.status == AwardStatus::Unsuccessful).then(|| {
            let count = backup_counts.entry(row.lane_id).or_default();
            *count += 1;
            *count
        });
        let cells = [
            row.lane_id.into(),
            row.clearing_price.into(),
            row.status.code().into(),
            row.carrier_id.into(),
            row.count.into(),
            backup_rank.into(),
            lane.origin.as_str().into(),
            lane.destination.as_str().into(),
            // Each award is of one unit.
            (row.status == AwardStatus::Awarded)
                .then_some(row.clearing_price)
                .into(),
            lane.currency.as_str().into(),
        ];
        (row.carrier_id, cells)
    });
    contacts.write_table(format, COLUMNS, rows)
}

/// Returns the sum of the clearing prices of all awards by currency, or `None` if a [`Price`] cannot hold one.
pub fn sum_spend<'a>(
    manifest: &'a Manifest,
    summaries: &[LaneSummary],
    awards: &[LaneAward],
) -> Option<BTreeMap<&'a str, Price>> {
    let mut totals = BTreeMap::new();
    for award in awards.iter().filter(|award| !award.winners.is_empty()) {
        let lane = manifest.get_lane(award.lane)?;
        let price = lane.get_price(summaries[award.lane.0 as usize].clearing_step?);
        let total = totals.entry(&*lane.currency).or_insert(Price(0));
        total.0 = (total.0).checked_add(price.0.checked_mul(award.winners.len() as u64)?)?;
    }
    Some(totals)
}

pub fn format_spend(totals: &BTreeMap<&str, Price>) -> Option<String> {
    let format_total = |(currency, total)| format!("{total} {currency}").trim_end().to_owned();
    (!totals.is_empty()).then(|| Vec::from_iter(totals.iter().map(format_total)).join(", "))
}
