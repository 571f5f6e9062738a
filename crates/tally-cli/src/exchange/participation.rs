//! `tally exchange participation`: who has not bid or claimed yet, while there is time to remind them.

use std::path::PathBuf;

use anyhow::anyhow;
use serde::Serialize;
use serde_json::json;
use tally_client::Client;
use tally_protocol::api::Phase;
use tally_protocol::api::participation::BidCounts;
use tally_protocol::{Lane, LaneIndex, LaneSummary, Manifest};
use tally_sheets::{Format, write_table};

use super::award::export_sheet;
use super::contacts::Contacts;
use super::roster::RosterArgument;
use crate::exchange_key::KeyArgument;
use crate::exit::ExitStatus;
use crate::files::CommitteeArgument;
use crate::network::block_on;
use crate::output::{Output, format_table};
use crate::round::{describe_phase, fetch_withdrawn_lanes};

/// The number of carriers, and of lanes, that are printed as text.
const PRINTED_ROW_COUNT: usize = 20;

/// List the carriers that have not bid or claimed yet, and the lanes that lack bids or claims
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tally exchange participation
  tally exchange participation --carriers reminders.xlsx --lanes thin-lanes.xlsx

Before the result it lists carriers without a bid, and afterwards those with unclaimed bids.
Exit codes: 0 listed, 1 no round takes bids or claims, 3 too few nodes answer.")]
pub struct Arguments {
    /// Write the listed carriers, with the roster's own columns, to this .csv or .xlsx file.
    #[arg(long, value_name = "FILE")]
    carriers: Option<PathBuf>,
    /// Write the listed lanes to this .csv or .xlsx file.
    #[arg(long, value_name = "FILE")]
    lanes: Option<PathBuf>,
    #[command(flatten)]
    key: KeyArgument,
    #[command(flatten)]
    roster: RosterArgument,
    #[command(flatten)]
    committee: CommitteeArgument,
}

#[derive(Serialize)]
struct CarrierRow<'a> {
    carrier_id: &'a str,
    /// It is 0 for a carrier without a bid.
    unclaimed_count: u32,
}

#[derive(Serialize)]
struct LaneRow<'a> {
    lane_id: &'a str,
    origin: &'a str,
    destination: &'a str,
    demand: u32,
    bid_count: u32,
    /// The further bids, or claims, without which the demand may not be met.
    missing_count: u32,
}

impl<'a> LaneRow<'a> {
    fn new(lane: &'a Lane, bid_count: u32, missing_count: u32) -> Option<Self> {
        (missing_count > 0).then_some(Self {
            lane_id: &lane.id,
            origin: &lane.origin,
            destination: &lane.destination,
            demand: lane.demand,
            bid_count,
            missing_count,
        })
    }
}

struct Report<'a> {
    carriers: Vec<CarrierRow<'a>>,
    lanes: Vec<LaneRow<'a>>,
    has_result: bool,
}

impl<'a> Report<'a> {
    const CARRIER_COLUMNS: [&'static str; 2] = ["carrier_id", "unclaimed_count"];
    const LANE_COLUMNS: [&'static str; 6] = [
        "lane_id",
        "origin",
        "destination",
        "demand",
        "bid_count",
        "missing_count",
    ];

    /// Lists the carriers without an `accepted` bid, and the lanes below `min_bids` or their demand.
    fn for_bids(
        manifest: &'a Manifest,
        accepted: &BidCounts,
        withdrawn_lanes: &[LaneIndex],
    ) -> Self {
        let carriers = (manifest.carriers.listed().iter().zip(&accepted.by_carrier))
            .filter(|(_, count)| **count == 0)
            .map(|(carrier, _)| CarrierRow {
                carrier_id: &carrier.id,
                unclaimed_count: 0,
            });
        let mut is_open = vec![true; manifest.lanes.len()];
        for lane in withdrawn_lanes {
            if let Some(flag) = is_open.get_mut(lane.0 as usize) {
                *flag = false;
            }
        }
        let lanes = (manifest.lanes.iter().zip(&accepted.by_lane).zip(is_open))
            .filter(|(_, is_open)| *is_open)
            .filter_map(|((lane, &count), _)| {
                let min_carrier_count = lane.demand.div_ceil(lane.max_units.get().into());
                let required_count = min_carrier_count.max(manifest.min_bids);
                LaneRow::new(lane, count, required_count.saturating_sub(count))
            });
        Self::new(carriers.collect(), lanes.collect(), false)
    }

    /// Lists the carriers with `unclaimed` bids, and the lanes that are short if all of those qualify.
    fn for_claims(
        manifest: &'a Manifest,
        unclaimed: &BidCounts,
        summaries: &[LaneSummary],
    ) -> Self {
        let carriers = (manifest.carriers.listed().iter().zip(&unclaimed.by_carrier))
            .filter(|(_, count)| **count > 0)
            .map(|(carrier, &unclaimed_count)| CarrierRow {
                carrier_id: &carrier.id,
                unclaimed_count,
            });
        let lanes = (manifest.lanes.iter().zip(summaries).zip(&unclaimed.by_lane)).filter_map(
            |((lane, summary), &count)| {
                let supply = summary.clearing_step.and(summary.supply)?;
                let missing_count = lane
                    .demand
                    .saturating_sub(supply.saturating_sub(lane.max_units.count_units(count)));
                LaneRow::new(lane, summary.bid_count, missing_count)
            },
        );
        Self::new(carriers.collect(), lanes.collect(), true)
    }

    fn new(
        mut carriers: Vec<CarrierRow<'a>>,
        mut lanes: Vec<LaneRow<'a>>,
        has_result: bool,
    ) -> Self {
        carriers.sort_by_key(|row| std::cmp::Reverse(row.unclaimed_count));
        lanes.sort_by_key(|row| std::cmp::Reverse(row.missing_count));
        Self {
            carriers,
            lanes,
            has_result,
        }
    }

    fn format_text(&self, manifest: &Manifest) -> String {
        let format_section =
            |title: String, [count, total]: [usize; 2], table: String, option| match count {
                0 => format!("\n{title}: none.\n"),
                1..=PRINTED_ROW_COUNT => format!("\n{title}: {count} of {total}.\n{table}"),
                _ => format!(
                    "\n{title}: {count} of {total}. {option} FILE and --json list all.\n{table}"
                ),
            };
        let carriers = self.carriers.iter().take(PRINTED_ROW_COUNT);
        let (carrier_title, carrier_table, lane_title) = match self.has_result {
            true => (
                "Carriers with unclaimed bids",
                format_table(
                    Self::CARRIER_COLUMNS,
                    carriers
                        .map(|row| [row.carrier_id.to_owned(), row.unclaimed_count.to_string()]),
                ),
                "Lanes that may be short without further claims".to_owned(),
            ),
            false => (
                "Carriers without a bid",
                format_table(
                    ["carrier_id"],
                    carriers.map(|row| [row.carrier_id.to_owned()]),
                ),
                format!(
                    "Lanes with fewer bids than their demand or the minimum of {}",
                    manifest.min_bids
                ),
            ),
        };
        let lanes = self.lanes.iter().take(PRINTED_ROW_COUNT).map(|row| {
            [
                row.lane_id.to_owned(),
                row.origin.to_owned(),
                row.destination.to_owned(),
                row.demand.to_string(),
                row.bid_count.to_string(),
                row.missing_count.to_string(),
            ]
        });
        format_section(
            carrier_title.to_owned(),
            [self.carriers.len(), manifest.carriers.len()],
            carrier_table,
            "--carriers",
        ) + &format_section(
            lane_title,
            [self.lanes.len(), manifest.lanes.len()],
            format_table(Self::LANE_COLUMNS, lanes),
            "--lanes",
        )
    }
}

impl Arguments {
    fn export_report(&self, report: &Report, output: &Output) -> anyhow::Result<()> {
        export_sheet(&self.carriers, |format| {
            let roster = self.roster.read_sheet().inspect_err(|error| {
                output.print_message(&format!(
                    "Warning: --carriers lacks the columns of --roster: {error}"
                ));
            });
            let rows = (report.carriers.iter()).map(|row| {
                (
                    Some(row.carrier_id),
                    [row.carrier_id.into(), row.unclaimed_count.into()],
                )
            });
            Contacts::new(roster.as_ref().ok()).write_table(format, Report::CARRIER_COLUMNS, rows)
        })?;
        export_sheet(&self.lanes, |format| {
            let rows = report.lanes.iter().map(|row| {
                [
                    row.lane_id.into(),
                    row.origin.into(),
                    row.destination.into(),
                    row.demand.into(),
                    row.bid_count.into(),
                    row.missing_count.into(),
                ]
            });
            write_table(format, Report::LANE_COLUMNS, rows)
        })
    }
}

pub fn run(arguments: Arguments, output: &Output) -> anyhow::Result<ExitStatus> {
    for path in arguments.carriers.iter().chain(&arguments.lanes) {
        Format::from_path(path)?;
    }
    let committee = arguments.committee.load()?;
    let key = arguments.key.load(&committee)?;
    block_on(async {
        let client = Client::new(committee)?;
        let status = client.get_current_round().await?;
        let description = format!("{} {}", status.round, describe_phase(&status));
        let has_result = match status.phase {
            Phase::Bidding | Phase::Closing | Phase::Decrypting => false,
            Phase::Claiming | Phase::Concluding => true,
            Phase::AwaitingManifest | Phase::KeyGeneration | Phase::Cancelled => {
                return Err(ExitStatus::Failed.attach(anyhow!(
                    "no round takes bids or claims: round {description}; for an ended round, use `tally exchange award --ranking FILE`"
                )));
            }
        };
        let round = client.get_round(status.round).await?;
        let manifest = round.manifest();
        let report = if has_result {
            let (unclaimed, summaries) = tokio::try_join!(
                client.get_participation(&round, &key, |counts| counts.unclaimed),
                client.get_lane_summaries(&round)
            )?;
            Report::for_claims(manifest, &unclaimed, &summaries)
        } else {
            let (accepted, withdrawn_lanes) = tokio::join!(
                client.get_participation(&round, &key, |counts| Some(counts.accepted)),
                fetch_withdrawn_lanes(&client, &status)
            );
            Report::for_bids(manifest, &accepted?, &withdrawn_lanes)
        };
        arguments.export_report(&report, output)?;
        let value = json!({
            "round": status.round,
            "phase": status.phase,
            "min_bids": manifest.min_bids,
            "carrier_count": manifest.carriers.len(),
            "carriers": report.carriers,
            "lanes": report.lanes,
        });
        output.print_result(&value, || {
            format!("Round {description}.\n{}", report.format_text(manifest))
        });
        Ok(ExitStatus::Success)
    })
}
