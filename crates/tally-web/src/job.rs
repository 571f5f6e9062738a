//! Long computations, encoded as bytes so that the page can hand them to workers.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Deserialize;
use tally_client::{
    AwardRecord, BidBook, PreparedBid, SealedLane, UndeclaredBid, UnitSecrets, prepare_bid,
    recover_bid,
};
use tally_protocol::encoding::{decode, encode, encode_versioned};
use tally_protocol::rows::{list_award_counts, list_awards, list_curves, list_results};
use tally_protocol::{Item, LaneIndex, Manifest, PublicKey, RosterEntry, SigningKey, UnitSteps};
use tally_sheets::{Format, write_awards, write_curves, write_lane_sheet, write_results};
use tsify::{Ts, Tsify};
use wasm_bindgen::prelude::*;

use crate::create_rng;
use crate::round::Round;

/// A public table of a round.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize, Deserialize, Tsify)]
#[serde(rename_all = "snake_case")]
pub enum ExportKind {
    /// The lane sheet, with an empty price column.
    Lanes,
    /// One row per lane.
    Results,
    /// One row per step of each decrypted lane.
    Curves,
    /// The outcome of the draw.
    Awards,
}

/// A file format.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize, Deserialize, Tsify)]
#[serde(rename_all = "snake_case")]
pub enum SheetFormat {
    /// See [`Format::Csv`].
    Csv,
    /// See [`Format::Xlsx`].
    Xlsx,
}

impl From<SheetFormat> for Format {
    fn from(format: SheetFormat) -> Self {
        match format {
            SheetFormat::Csv => Self::Csv,
            SheetFormat::Xlsx => Self::Xlsx,
        }
    }
}

/// A [`PreparedBid`] in transit to or from a worker.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct EncodedBid {
    lane: LaneIndex,
    bytes: Vec<u8>,
    secret: UnitSecrets,
}

impl EncodedBid {
    pub fn new(bid: &PreparedBid) -> Self {
        Self {
            lane: bid.item.lane,
            bytes: bid.item.bytes.to_vec(),
            secret: bid.secret.clone(),
        }
    }

    pub fn decode(self) -> PreparedBid {
        let item = Item {
            lane: self.lane,
            bytes: self.bytes.into(),
        };
        PreparedBid {
            item,
            secret: self.secret,
        }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Job {
    EncryptBids {
        seed: [u8; 32],
        steps: Vec<(LaneIndex, UnitSteps)>,
    },
    RecoverBids {
        seed: [u8; 32],
        bids: Vec<(LaneIndex, Vec<u8>)>,
    },
    Declare(PublicKey, Vec<UndeclaredBid>),
    /// Its output is a list of [`tally_client::OpenedLane`].
    OpenLanes {
        seed: [u8; 32],
        lanes: Vec<SealedLane>,
    },
    /// Its output is the file.
    ProveAwards {
        seed: [u8; 32],
        record: Box<AwardRecord>,
        entry: RosterEntry,
        book: Vec<u8>,
    },
    /// Its output is the file.
    Export(ExportKind, SheetFormat, Vec<u32>),
}

/// The output of a job that adds items to the book.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum JobOutput {
    Bids(Vec<EncodedBid>),
    Claims(Vec<(LaneIndex, Vec<u8>)>),
}

/// Returns the job that writes a table. The lane sheet omits `withdrawn_lanes`.
#[wasm_bindgen(js_name = createExportJob)]
pub fn create_export_job(
    kind: Ts<ExportKind>,
    format: Ts<SheetFormat>,
    withdrawn_lanes: Vec<u32>,
) -> Result<Vec<u8>, JsError> {
    Ok(encode(&Job::Export(
        kind.to_rust()?,
        format.to_rust()?,
        withdrawn_lanes,
    )))
}

#[wasm_bindgen]
impl Round {
    /// Runs a job and returns its output.
    #[wasm_bindgen(js_name = runJob)]
    pub fn run_job(&self, job: &[u8]) -> Result<Vec<u8>, JsError> {
        let (round, mut rng) = (&self.verified, create_rng());
        let output = match decode(job)? {
            Job::EncryptBids { seed, steps } => {
                let carrier = SigningKey::from_seed(&seed);
                let encrypt = |(lane, step)| {
                    Ok(EncodedBid::new(&prepare_bid(
                        round, &carrier, lane, step, &mut rng,
                    )?))
                };
                JobOutput::Bids(
                    steps
                        .into_iter()
                        .map(encrypt)
                        .collect::<Result<_, JsError>>()?,
                )
            }
            Job::RecoverBids { seed, bids } => {
                let key = SigningKey::from_seed(&seed);
                let recover = |(lane, bytes): (_, Vec<u8>)| {
                    let bytes = bytes.into();
                    recover_bid(round, &key, &Item { lane, bytes }).map(|bid| EncodedBid::new(&bid))
                };
                JobOutput::Bids(bids.into_iter().filter_map(recover).collect())
            }
            Job::Declare(carrier, bids) => {
                let declare = |bid: &UndeclaredBid| {
                    Ok((
                        bid.lane,
                        bid.prepare_declaration(round, &carrier, &mut rng)?
                            .bytes
                            .into(),
                    ))
                };
                JobOutput::Claims(bids.iter().map(declare).collect::<Result<_, JsError>>()?)
            }
            Job::OpenLanes { seed, lanes } => {
                let key = SigningKey::from_seed(&seed);
                let opened_lanes = lanes.iter().filter_map(|lane| lane.open(round, &key));
                return Ok(encode(&Vec::from_iter(opened_lanes)));
            }
            Job::ProveAwards {
                seed,
                record,
                entry,
                book: bytes,
            } => {
                let key = SigningKey::from_seed(&seed);
                let mut book = BidBook::new(round, key.public_key());
                book.merge(round, &bytes)?;
                let proof = record.create_proof(round, (&key, entry), &book, |_| true);
                return Ok(encode_versioned(&proof));
            }
            Job::Export(kind, format, withdrawn_lanes) => {
                return self.export_table(kind, format.into(), &withdrawn_lanes);
            }
        };
        Ok(encode(&output))
    }
}

impl Round {
    fn export_table(
        &self,
        kind: ExportKind,
        format: Format,
        withdrawn_lanes: &[u32],
    ) -> Result<Vec<u8>, JsError> {
        let manifest = self.verified.manifest();
        Ok(match kind {
            ExportKind::Lanes => {
                let withdrawn_lanes = BTreeSet::from_iter(withdrawn_lanes);
                let lanes = (manifest.lanes.iter().zip(0..))
                    .filter(|(_, index)| !withdrawn_lanes.contains(index));
                let open_manifest = Manifest {
                    lanes: lanes.map(|(lane, _)| lane.clone()).collect(),
                    ..manifest.clone()
                };
                write_lane_sheet(&open_manifest, self.verified.id(), format)
            }
            ExportKind::Results => {
                write_results(format, list_results(manifest, &self.get_result()?.lanes))
            }
            ExportKind::Curves => {
                write_curves(format, list_curves(manifest, &self.get_result()?.lanes))
            }
            ExportKind::Awards => {
                let rows = match &self.awards {
                    Some(awards) => list_awards(manifest, self.get_summaries()?, awards),
                    None => list_award_counts(manifest, self.get_summaries()?, &self.counts),
                };
                write_awards(format, rows)
            }
        }?)
    }
}
