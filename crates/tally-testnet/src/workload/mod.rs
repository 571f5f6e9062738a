//! Workloads: `lanes.csv`, `bids.csv` and `faults.csv`, as described in `docs/testnet.md`.

mod arguments;
mod faults;
mod generate;
mod schedule;

use std::collections::HashMap;
use std::fs::File;
use std::io::Read;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tally_protocol::{CarrierIndex, Lane, LaneIndex, Manifest, Price, PriceError};

pub(crate) use faults::parse_node_numbers;
pub use faults::{Action, Anchor, Fault, NodeAction, NodeName, parse_faults, read_faults};
pub use generate::{
    BurstOptions, FaultKind, FaultOptions, FloodKind, GenerateOptions, UnevenOptions,
    generate_workload,
};
pub use schedule::{ScheduleOptions, Shape};

/// Why a workload is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid workload: {0}")]
pub struct WorkloadError(pub(crate) String);

/// The furthest that a bid or fault can be from the close: 14 days.
const MAX_OFFSET_MS: u64 = 14 * 86_400_000;

/// What a row of `bids.csv` sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BidKind {
    /// A new ciphertext with a valid proof.
    Valid,
    /// A new ciphertext, correctly signed and well-formed, whose proof fails.
    InvalidProof,
    /// The same, with the proof that is the most expensive to isolate in a batch.
    ForgedProof,
    /// The bytes of the carrier's previous `valid` row for the lane.
    Resend,
}

impl BidKind {
    /// Returns whether the row's proof fails.
    pub fn is_invalid(self) -> bool {
        matches!(self, Self::InvalidProof | Self::ForgedProof)
    }
}

/// One row of `bids.csv`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BidRow {
    /// The scheduled send time, relative to the close.
    pub send_at_ms: i64,
    /// The carrier's position in [`Workload::carrier_ids`].
    pub carrier: CarrierIndex,
    /// The lane's position in [`Workload::lanes`].
    pub lane: LaneIndex,
    /// The lowest price at which the carrier would haul.
    pub price: Option<Price>,
    /// What is sent.
    pub kind: BidKind,
}

/// A checked workload.
#[derive(Clone, Debug)]
pub struct Workload {
    /// The lanes.
    pub lanes: Vec<Lane>,
    /// The roster.
    pub carrier_ids: Vec<String>,
    /// The bids, sorted by time.
    pub rows: Vec<BidRow>,
    /// The faults.
    pub faults: Vec<Fault>,
    /// For each row, the index of the row whose ciphertext it sends.
    source_indices: Vec<usize>,
}

#[derive(Serialize, Deserialize)]
struct LaneRecord {
    lane_id: String,
    origin: String,
    destination: String,
    min_price: Price,
    price_step: Price,
    demand: u32,
}

#[derive(Serialize, Deserialize)]
struct BidRecord {
    send_at_ms: i64,
    carrier_id: String,
    lane_id: String,
    price: String,
    kind: BidKind,
}

const LANE_COLUMNS: [&str; 6] = [
    "lane_id",
    "origin",
    "destination",
    "min_price",
    "price_step",
    "demand",
];
const BID_COLUMNS: [&str; 5] = ["send_at_ms", "carrier_id", "lane_id", "price", "kind"];

impl Workload {
    /// Checks that `rows` are sorted and that every `resend` has a previous `valid` row.
    pub fn new(
        lanes: Vec<Lane>,
        carrier_ids: Vec<String>,
        rows: Vec<BidRow>,
    ) -> Result<Self, WorkloadError> {
        let resends = rows.iter().filter(|row| row.kind == BidKind::Resend);
        let mut latest_valid_rows: HashMap<_, Option<usize>> =
            resends.map(|row| ((row.carrier, row.lane), None)).collect();
        let mut source_indices = Vec::with_capacity(rows.len());
        for (index, row) in rows.iter().enumerate() {
            let fail = |cause: &str| WorkloadError(format!("bids.csv row {}: {cause}", index + 1));
            if index > 0 && row.send_at_ms < rows[index - 1].send_at_ms {
                return Err(fail("send_at_ms is lower than in the previous row"));
            }
            if row.send_at_ms.unsigned_abs() > MAX_OFFSET_MS {
                return Err(fail("send_at_ms is more than 14 days from the close"));
            }
            source_indices.push(match row.kind {
                BidKind::Valid => {
                    if let Some(latest) = latest_valid_rows.get_mut(&(row.carrier, row.lane)) {
                        *latest = Some(index);
                    }
                    index
                }
                BidKind::InvalidProof | BidKind::ForgedProof => index,
                BidKind::Resend => latest_valid_rows[&(row.carrier, row.lane)]
                    .ok_or_else(|| fail("resend has no previous valid row for carrier and lane"))?,
            });
        }
        Ok(Self {
            lanes,
            carrier_ids,
            rows,
            faults: Vec::new(),
            source_indices,
        })
    }

    /// Reads the workload in `directory`.
    pub fn read(directory: &Path) -> Result<Self, WorkloadError> {
        let mut lanes = Vec::new();
        let mut lane_indices = HashMap::new();
        let input = open_file(&directory.join("lanes.csv"))?;
        read_records("lanes.csv", input, &LANE_COLUMNS, |record: LaneRecord| {
            let LaneRecord {
                lane_id: id,
                origin,
                destination,
                min_price,
                price_step,
                demand,
            } = record;
            if lane_indices
                .insert(id.clone(), LaneIndex(lanes.len() as u32))
                .is_some()
            {
                return Err(format!("lane_id {id:?} appears twice"));
            }
            lanes.push(Lane {
                id,
                origin,
                destination,
                min_price,
                price_step,
                demand,
                ..Lane::default()
            });
            Ok(())
        })?;

        let (mut rows, mut carrier_ids) = (Vec::new(), Vec::new());
        let mut carrier_indices = HashMap::new();
        let input = open_file(&directory.join("bids.csv"))?;
        read_records("bids.csv", input, &BID_COLUMNS, |record: BidRecord| {
            let BidRecord {
                send_at_ms,
                carrier_id,
                lane_id,
                price,
                kind,
            } = record;
            let lane = *lane_indices
                .get(&lane_id)
                .ok_or_else(|| format!("lane_id {lane_id:?} is not in lanes.csv"))?;
            let carrier = *carrier_indices.entry(carrier_id).or_insert_with_key(|id| {
                carrier_ids.push(id.clone());
                CarrierIndex(carrier_ids.len() as u32 - 1)
            });
            let price = parse_bid_price(&price).map_err(|error| format!("price {error}"))?;
            rows.push(BidRow {
                send_at_ms,
                carrier,
                lane,
                price,
                kind,
            });
            Ok(())
        })?;

        let mut workload = Self::new(lanes, carrier_ids, rows)?;
        let faults_path = directory.join("faults.csv");
        if faults_path.exists() {
            workload.faults = read_faults(&faults_path)?;
        }
        Ok(workload)
    }

    /// Writes `lanes.csv` and `bids.csv` to `directory`, and `faults.csv` if there are faults.
    pub fn write(&self, directory: &Path) -> csv::Result<()> {
        std::fs::create_dir_all(directory)?;
        if !self.faults.is_empty() {
            faults::write_faults(&directory.join("faults.csv"), &self.faults)?;
        }
        let lanes = self.lanes.iter().cloned().map(|lane| LaneRecord {
            lane_id: lane.id,
            origin: lane.origin,
            destination: lane.destination,
            min_price: lane.min_price,
            price_step: lane.price_step,
            demand: lane.demand,
        });
        write_records(&directory.join("lanes.csv"), &LANE_COLUMNS, lanes)?;
        let bids = self.rows.iter().map(|row| BidRecord {
            send_at_ms: row.send_at_ms,
            carrier_id: self.carrier_ids[row.carrier.0 as usize].clone(),
            lane_id: self.lanes[row.lane.0 as usize].id.clone(),
            price: row.price.map(|price| price.to_string()).unwrap_or_default(),
            kind: row.kind,
        });
        write_records(&directory.join("bids.csv"), &BID_COLUMNS, bids)
    }

    /// Returns the index of the row whose ciphertext the row at `index` sends. It is `index`
    /// itself unless that row is a `resend`.
    pub fn get_source_index(&self, index: usize) -> usize {
        self.source_indices[index]
    }

    /// Returns the step from which the ciphertext of the row at `index` says yes.
    pub fn get_step(&self, index: usize) -> Option<u16> {
        let row = &self.rows[self.source_indices[index]];
        self.lanes[row.lane.0 as usize].round_up(row.price?, Manifest::DEFAULT_STEP_COUNT)
    }

    /// Returns how long before the close the first bid or fault is due.
    pub fn get_lead_ms(&self) -> u64 {
        let faults = self
            .faults
            .iter()
            .filter(|fault| fault.anchor == Anchor::Close);
        let times = faults
            .map(|fault| fault.at_ms)
            .chain(self.rows.first().map(|row| row.send_at_ms));
        times.fold(0, i64::min).unsigned_abs()
    }
}

/// Parses an exact decimal of any sign, size and precision to a price on the same step.
fn parse_bid_price(text: &str) -> Result<Option<Price>, PriceError> {
    if text.is_empty() {
        return Ok(None);
    }
    let magnitude = text.strip_prefix('-').unwrap_or(text);
    let price = match magnitude.parse::<Price>() {
        // Every grid price is a whole number of millionths, so rounding up keeps the step.
        Err(PriceError::Precision(_)) => {
            let end = magnitude.find('.').unwrap_or(0) + 1 + Price::DECIMAL_PLACES;
            let truncated = magnitude[..end].parse::<Price>().ok();
            truncated.map(|price| Price(price.0.saturating_add(1)))
        }
        Err(PriceError::Overflow(_)) => None,
        Err(PriceError::Syntax(_)) => return Err(PriceError::Syntax(text.to_owned())),
        Ok(price) => Some(price),
    };
    Ok(if text.starts_with('-') {
        Some(Price(0))
    } else {
        price
    })
}

pub(crate) fn open_file(path: &Path) -> Result<File, WorkloadError> {
    File::open(path).map_err(|error| WorkloadError(format!("{}: {error}", path.display())))
}

/// Passes each record of the CSV file `name` to `handle_record`, and adds the row to its errors.
pub(crate) fn read_records<T: serde::de::DeserializeOwned>(
    name: &str,
    input: impl Read,
    required_columns: &[&str],
    mut handle_record: impl FnMut(T) -> Result<(), String>,
) -> Result<(), WorkloadError> {
    let mut reader = csv::Reader::from_reader(input);
    let header = reader
        .headers()
        .map_err(|error| WorkloadError(format!("{name}: {error}")))?;
    let header = header.clone();
    if let Some(column) = required_columns
        .iter()
        .find(|c| !header.iter().any(|name| name == **c))
    {
        return Err(WorkloadError(format!("{name} has no column {column}")));
    }
    let describe_error = |error: csv::Error| match error.kind() {
        csv::ErrorKind::Deserialize { err: cause, .. } => {
            match cause.field().and_then(|index| header.get(index as usize)) {
                Some(column) => format!("{column}: {}", cause.kind()),
                None => cause.kind().to_string(),
            }
        }
        _ => error.to_string(),
    };
    for (record, row_number) in reader.deserialize().zip(1..) {
        let result = record.map_err(describe_error).and_then(&mut handle_record);
        result.map_err(|cause| WorkloadError(format!("{name} row {row_number}: {cause}")))?;
    }
    Ok(())
}

/// Writes a CSV file that has its header even when there is no record.
pub(crate) fn write_records<T: Serialize>(
    path: &Path,
    columns: &[&str],
    records: impl IntoIterator<Item = T>,
) -> csv::Result<()> {
    let mut writer = csv::WriterBuilder::new()
        .has_headers(false)
        .from_path(path)?;
    writer.write_record(columns)?;
    records
        .into_iter()
        .try_for_each(|record| writer.serialize(record))?;
    Ok(writer.flush()?)
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// Reads a workload with lanes `007` (100.00 in steps of 0.50, demand 2) and `B`.
    pub(crate) fn read_bids(rows: &str) -> Result<Workload, WorkloadError> {
        let directory = tempfile::tempdir().unwrap();
        let lanes = "\u{feff}lane_id,origin,destination,min_price,price_step,demand\n\
                     007,\"Reno, NV\",Boise,100,0.5,2\nB,X,Y,1,1,1\n";
        std::fs::write(directory.path().join("lanes.csv"), lanes).unwrap();
        let bids = format!("{}\n{rows}", BID_COLUMNS.join(","));
        std::fs::write(directory.path().join("bids.csv"), bids).unwrap();
        Workload::read(directory.path())
    }

    #[test]
    fn prices_round_up_to_the_grid() {
        let cases = [
            ("100", Some(0)),
            ("12.5", Some(0)),
            ("-300", Some(0)),
            ("100.01", Some(1)),
            ("100.500000000", Some(1)),
            ("100.5000000001", Some(2)),
            ("227.50", Some(255)),
            ("227.51", None),
            ("99999999999999999999999", None),
            ("", None),
        ];
        for (price, expected) in cases {
            let workload = read_bids(&format!("-1,c,007,{price},valid\n")).unwrap();
            assert_eq!(workload.get_step(0), expected, "price {price:?}");
        }
    }

    #[test]
    fn resend_uses_the_previous_valid_row() {
        let rows = "-9,c,007,101,valid\n-8,c,007,102,valid\n-7,c,007,103,invalid_proof\n\
                    -7,d,007,104,valid\n5,c,007,,resend\n";
        let workload = read_bids(rows).unwrap();
        assert_eq!(
            (workload.get_source_index(4), workload.get_step(4)),
            (1, Some(4))
        );
        assert_eq!(workload.get_lead_ms(), 9);
    }

    #[test]
    fn errors_name_the_row_and_the_cause() {
        let cases = [
            ("-1,c,7,1,valid", "row 1: lane_id \"7\" is not in lanes.csv"),
            ("-1,c,B,1,resend", "row 1: resend has no previous valid row"),
            (
                "-1,c,B,1,valid\n-2,c,B,1,valid",
                "row 2: send_at_ms is lower",
            ),
            ("soon,c,B,1,valid", "row 1: send_at_ms: invalid digit"),
            ("-1,c,B,$1,valid", "row 1: price \"$1\""),
            ("-1,c,B,1,late", "row 1: unknown variant `late`"),
            ("-9223372036854775808,c,B,1,valid", "more than 14 days"),
        ];
        for (rows, expected) in cases {
            let message = read_bids(rows).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
