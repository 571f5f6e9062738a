//! Exports a carrier's proof of its awards, and checks one.

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use tally_client::{AwardProof, AwardRecord};
use tally_protocol::encoding::{decode_versioned, encode_versioned};
use tally_protocol::{Committee, VerifiedRound};

use super::session::{Carrier, Session};
use crate::exit::ExitStatus;
use crate::files::{read_file, write_private_file};
use crate::lane_errors::LaneError;
use crate::output::{Output, format_table};

#[derive(Default, clap::Args)]
pub struct ExportArguments {
    /// Write a proof of the awarded lanes, for `tally carrier verify --award`. It shows which lanes
    /// you claimed and won. With the public curve, that can reveal your price, as at a demand of 1.
    #[arg(long, value_name = "FILE")]
    export: Option<PathBuf>,
    /// Prove only this lane. It can be repeated.
    #[arg(long = "lane", value_name = "LANE_ID", requires = "export")]
    lane_ids: Vec<String>,
}

impl ExportArguments {
    /// Writes the proof if `--export` is given, and returns its path.
    pub fn export_proof(
        &self,
        session: &Session,
        carrier: &Carrier,
        record: Option<AwardRecord>,
        is_final: bool,
    ) -> anyhow::Result<Option<&Path>> {
        let Some(path) = &self.export else {
            return Ok(None);
        };
        let (round, name) = (&session.round, session.describe_round());
        let record = record.ok_or_else(|| {
            if is_final {
                return ExitStatus::Failed.attach(anyhow!(
                    "you get no notice for {name}, so there is nothing to export"
                ));
            }
            let error =
                anyhow!("there is nothing to export without the exchange's notice for {name}");
            ExitStatus::Unavailable.attach(error)
        })?;
        let entry = session.find_roster_entry(&carrier.key.public_key())?;
        let entry = entry.context("the key is not on the roster")?;
        let get_id = |lane| &session.get_lane(lane).id;
        let proof = record.create_proof(round, (&carrier.key, entry), &carrier.book, |lane| {
            self.lane_ids.is_empty() || self.lane_ids.contains(get_id(lane))
        });
        let is_proven = |id: &String| (proof.disclosures.iter()).any(|entry| get_id(entry.0) == id);
        let error = match self.lane_ids.iter().find(|id| !is_proven(id)) {
            Some(id) => LaneError::new(id, format!("lane {id:?} is not awarded to you in {name}"))
                .into_error(),
            None if proof.disclosures.is_empty() => anyhow!("no lane is awarded to you in {name}"),
            None => {
                write_private_file(path, |file| file.write_all(&encode_versioned(&proof)))?;
                return Ok(Some(path));
            }
        };
        Err(ExitStatus::Failed.attach(error))
    }
}

pub fn verify_award(
    committee: &Committee,
    path: &Path,
    output: &Output,
) -> anyhow::Result<ExitStatus> {
    let proof: AwardProof = read_file(path, AwardProof::MAX_SIZE as u64)
        .and_then(|bytes| Ok(decode_versioned(&bytes)?))
        .with_context(|| format!("cannot read --award {}", path.display()))?;
    let proven = proof.verify(committee).map_err(|error| {
        ExitStatus::Failed.attach(match VerifiedRound::new(committee, proof.round.clone()) {
            Ok(_) => anyhow!("the file proves no award: {error}"),
            Err(_) => anyhow!(
                "the file proves no award: no committee in your committee file has certified its round. \
                 If the committee has a successor, run `tally committee update`"
            ),
        })
    })?;
    output.print_result(&proven, || {
        let rows = proven.lanes.iter().map(|lane| {
            let price = format!("{} {}", lane.clearing_price, lane.currency);
            [lane.lane_id.clone(), price, lane.units.to_string()]
        });
        format!(
            "{}\nThe exchange awarded these lanes of round {} ({}) to {:?}, whose key is {}.",
            format_table(["lane", "clearing price", "units"], rows),
            proven.round,
            proven.title,
            proven.carrier.id,
            proven.carrier.public_key
        )
    });
    Ok(ExitStatus::Success)
}
