//! `tally exchange award`: derives a round's awards, reports what is unfilled, and posts the notices.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::anyhow;
use serde::Serialize;
use serde_json::json;
use tally_client::{Awards, Client, Publication, SelectionRegister};
use tally_protocol::rows::{list_awards, list_unfilled_lanes};
use tally_protocol::{
    Committee, Declarations, LaneAward, LaneSummary, Manifest, NodeSet, PublishedDeclarations,
    RoundId, SigningKey, VerifiedRound,
};
use tally_sheets::{Format, RosterSheet, WriteError, write_lanes};

use super::award_sheet::{format_spend, sum_spend, write_award_sheet};
use super::contacts::Contacts;
use super::relist::RelistArguments;
use super::revoked::{RevokedAwards, RevokedWinner};
use super::roster::RosterArgument;
use crate::exchange_key::KeyArgument;
use crate::exit::ExitStatus;
use crate::files::write_private_file;
use crate::network::block_on_with_io_thread;
use crate::output::{Output, format_fields, format_nodes, format_table};
use crate::round::{
    Milestone, RoundArguments, explain_cancellation, is_cancelled, list_lane_ids, summarize_awards,
};

/// The number of non-declarers that are printed as text.
const PRINTED_CARRIER_COUNT: usize = 10;

/// Derive the awards of an ended round, and post each carrier's sealed notice to the nodes
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tally exchange award --wait 25h --output awards.xlsx
  tally exchange award --round 12 --unfilled next-lanes.xlsx --non-declarers lanes.csv --ranking carriers.csv

The files name winners and likely winners: keep them private. Running the command again is safe.
Exit codes: 0 a quorum of nodes has the notices, 1 the round is cancelled or needs --confirm-selection,
3 the round has not ended, or too few nodes have the notices.")]
pub struct Arguments {
    /// Write the winners and backups, with the routes, the spend and the roster's own columns, to this
    /// .csv or .xlsx file.
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Write the demand that no award meets, as a lane sheet for `tally exchange create`.
    #[arg(long, value_name = "FILE")]
    unfilled: Option<PathBuf>,
    /// Write the bidders that did not declare on each short lane.
    #[arg(long, value_name = "FILE")]
    non_declarers: Option<PathBuf>,
    /// Write those carriers, ranked by their short lanes.
    #[arg(long, value_name = "FILE")]
    ranking: Option<PathBuf>,
    /// Write the awards of carriers that were since suspended, re-keyed or removed, as a lane sheet.
    #[arg(long, value_name = "FILE")]
    revoked: Option<PathBuf>,
    #[command(flatten)]
    relist: RelistArguments,
    /// Derive the awards and write the files, but post nothing.
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    key: KeyArgument,
    #[command(flatten)]
    roster: RosterArgument,
    #[command(flatten)]
    round: RoundArguments,
}

#[derive(Serialize)]
struct ShortLane<'a> {
    lane_id: &'a str,
    shortfall: u32,
    /// How many of `non_declarers` bid at or below the clearing price.
    undeclared_supply: u32,
    non_declarers: Vec<&'a str>,
}

#[derive(Serialize)]
struct RankedCarrier<'a> {
    carrier_id: &'a str,
    short_lane_count: u32,
    proven_lane_count: u32,
}

/// Who left the short lanes short.
struct Shortfalls<'a> {
    lanes: Vec<ShortLane<'a>>,
    ranking: Vec<RankedCarrier<'a>>,
}

impl<'a> Shortfalls<'a> {
    const RANKING_COLUMNS: [&'static str; 3] =
        ["carrier_id", "short_lane_count", "proven_lane_count"];

    fn new(
        manifest: &'a Manifest,
        declarations: &Declarations,
        awards: &Awards,
        lane_awards: &[LaneAward],
    ) -> Self {
        let get_id =
            |carrier: &tally_protocol::CarrierIndex| &*manifest.carriers[carrier.0 as usize].id;
        let lanes = lane_awards
            .iter()
            .filter(|award| award.shortfall > 0)
            .map(|award| ShortLane {
                lane_id: &manifest.lanes[award.lane.0 as usize].id,
                shortfall: award.shortfall,
                undeclared_supply: awards.count_undeclared_supply(award.lane),
                non_declarers: declarations.lanes[award.lane.0 as usize]
                    .non_declarers
                    .iter()
                    .map(get_id)
                    .collect(),
            });
        let ranking = awards
            .rank_non_declarers()
            .into_iter()
            .map(|entry| RankedCarrier {
                carrier_id: get_id(&entry.carrier),
                short_lane_count: entry.short_lanes.len() as u32,
                proven_lane_count: entry.proven_lane_count as u32,
            });
        Self {
            lanes: lanes.collect(),
            ranking: ranking.collect(),
        }
    }

    fn write_non_declarers(
        &self,
        format: Format,
        contacts: &Contacts,
    ) -> Result<Vec<u8>, WriteError> {
        let rows = self.lanes.iter().flat_map(|lane| {
            (lane.non_declarers.iter()).map(|id| {
                let cells = [
                    lane.lane_id.into(),
                    lane.shortfall.into(),
                    lane.undeclared_supply.into(),
                    (*id).into(),
                ];
                (Some(*id), cells)
            })
        });
        contacts.write_table(
            format,
            ["lane_id", "shortfall", "undeclared_supply", "carrier_id"],
            rows,
        )
    }

    fn write_ranking(&self, format: Format, contacts: &Contacts) -> Result<Vec<u8>, WriteError> {
        let rows = (self.ranking.iter()).map(|entry| {
            let cells = [
                entry.carrier_id.into(),
                entry.short_lane_count.into(),
                entry.proven_lane_count.into(),
            ];
            (Some(entry.carrier_id), cells)
        });
        contacts.write_table(format, Self::RANKING_COLUMNS, rows)
    }

    fn format_ranking(&self) -> String {
        let rows = self
            .ranking
            .iter()
            .take(PRINTED_CARRIER_COUNT)
            .map(|entry| {
                [
                    entry.carrier_id.to_owned(),
                    entry.short_lane_count.to_string(),
                    entry.proven_lane_count.to_string(),
                ]
            });
        match self.ranking.len() {
            0 => String::new(),
            count => format!(
                "\nCarriers that did not declare on a short lane: {count}. On a proven lane, every such bid qualified.\n{}",
                format_table(Self::RANKING_COLUMNS, rows)
            ),
        }
    }
}

pub(super) fn export_sheet(
    path: &Option<PathBuf>,
    write: impl FnOnce(Format) -> Result<Vec<u8>, WriteError>,
) -> anyhow::Result<()> {
    path.as_ref().map_or(Ok(()), |path| {
        let bytes = write(Format::from_path(path)?)?;
        write_private_file(path, |file| file.write_all(&bytes))
    })
}

/// Returns the round `id` with its roster, the result of each lane, and the declarations.
async fn fetch_documents(
    client: &Client,
    id: RoundId,
    key: &SigningKey,
) -> anyhow::Result<(Arc<VerifiedRound>, Vec<LaneSummary>, PublishedDeclarations)> {
    let fetch = async {
        let round = client.get_round(id).await?;
        let (summaries, published) = tokio::try_join!(
            client.get_lane_summaries(&round),
            client.get_declarations(&round, key)
        )?;
        Ok((round, summaries, published))
    };
    match fetch.await {
        Err(_) if is_cancelled(client, id).await => Err(explain_cancellation(client, id).await),
        result => result,
    }
}

/// Fails if a certified successor keeps fewer nodes than a quorum, since it might then never get the awards.
async fn check_staying_nodes(client: &Client) -> anyhow::Result<()> {
    let committee = client.committee();
    let is_leaving = |served: &Committee| {
        (committee.adopt_successors(served))
            .is_ok_and(|latest| committee.select_members_of(&latest).len() < committee.threshold())
    };
    match client.get_chains().await?.iter().any(is_leaving) {
        true => Err(ExitStatus::Unavailable.attach(anyhow!(
            "fewer than {} nodes stay in the committee's certified successor; run the same command again once that has started",
            committee.threshold()
        ))),
        false => Ok(()),
    }
}

/// Returns the nodes that have stored `publication`, and fails unless they are a quorum.
async fn post_notices(
    client: &Client,
    id: RoundId,
    publication: &Publication,
) -> anyhow::Result<NodeSet> {
    let (nodes, errors) = client.publish_awards(id, publication).await;
    let (count, threshold) = (nodes.len(), client.committee().threshold());
    if count < threshold {
        let example = errors
            .first()
            .map_or(String::new(), |error| format!(" ({error})"));
        return Err(ExitStatus::Unavailable.attach(anyhow!(
            "{count} nodes have the notices of round {id}, and {threshold} are needed{example}; run the same command again"
        )));
    }
    Ok(nodes)
}

impl Arguments {
    fn check_output_formats(&self) -> Result<(), WriteError> {
        let paths = [
            &self.output,
            &self.unfilled,
            &self.non_declarers,
            &self.ranking,
            &self.revoked,
        ];
        (paths.into_iter().flatten()).try_for_each(|path| Format::from_path(path).map(drop))
    }

    /// Without `--revoked`, an unreadable roster does not delay the notices.
    fn read_roster(&self, output: &Output) -> anyhow::Result<Option<RosterSheet>> {
        match self.roster.read_sheet() {
            Err(error) if self.revoked.is_none() => {
                output.print_message(&format!(
                    "Warning: the winners were not compared with --roster, and no file has its columns: {error}"
                ));
                Ok(None)
            }
            result => Ok(Some(result?)),
        }
    }

    /// Warns of the winners whose key was revoked, and writes `--revoked`.
    fn report_revoked_winners<'a>(
        &self,
        manifest: &'a Manifest,
        awards: &[LaneAward],
        roster: &RosterSheet,
        output: &Output,
    ) -> anyhow::Result<Vec<RevokedWinner<'a>>> {
        let revoked = RevokedAwards::find(manifest, awards, &roster.entries);
        export_sheet(&self.revoked, |format| {
            write_lanes(manifest, &revoked.lanes, format)
        })?;
        if let Some(warning) = revoked.format_warning() {
            output.print_message(&warning);
        }
        Ok(revoked.winners)
    }
}

pub fn run(arguments: Arguments, output: &Output) -> anyhow::Result<ExitStatus> {
    arguments.check_output_formats()?;
    let committee = arguments.round.committee.load()?;
    let key = arguments.key.load(&committee)?;
    block_on_with_io_thread(async {
        let client = Client::new(committee)?;
        let id = arguments
            .round
            .wait_for_round(&client, Milestone::End, output)
            .await?;
        // The notices of a replaced committee's round go to the nodes of its successor.
        if let Err(error @ tally_client::ClientError::Replaced) = client.get_current_round().await {
            return Err(error.into());
        }
        if !arguments.dry_run {
            tokio::spawn(client.clone().prepare_nodes_for_awards(id));
        }
        let check_nodes = async {
            match arguments.dry_run {
                true => Ok(()),
                false => check_staying_nodes(&client).await,
            }
        };
        let ((round, summaries, published), ()) =
            tokio::try_join!(fetch_documents(&client, id, &key), check_nodes)?;
        let (manifest, progress) = (
            round.manifest(),
            output.start_progress("Deriving the awards"),
        );
        let mut awards = Awards::derive(&round, &key, &summaries, &published.declarations)?;
        let register = SelectionRegister {
            client: &client,
            round: &round,
            checkpoint: &published.checkpoint.statement,
            exchange_key: &key,
        };
        let relisted_lanes = (arguments.relist)
            .select_lanes(
                register,
                &awards,
                &arguments.key.key_path,
                arguments.dry_run,
            )
            .await?;
        awards.relist_lanes(&relisted_lanes)?;
        let lane_awards = awards.list_lane_awards();
        let rows = list_awards(manifest, &summaries, &lane_awards);
        let unfilled_lanes = list_unfilled_lanes(manifest, &summaries, &lane_awards);
        let shortfalls = Shortfalls::new(manifest, &published.declarations, &awards, &lane_awards);
        let spend = sum_spend(manifest, &summaries, &lane_awards);
        let roster = arguments.read_roster(output)?;
        let contacts = Contacts::new(roster.as_ref());
        export_sheet(&arguments.output, |format| {
            write_award_sheet(format, manifest, &rows, &contacts)
        })?;
        export_sheet(&arguments.unfilled, |format| {
            write_lanes(manifest, &unfilled_lanes, format)
        })?;
        export_sheet(&arguments.non_declarers, |format| {
            shortfalls.write_non_declarers(format, &contacts)
        })?;
        export_sheet(&arguments.ranking, |format| {
            shortfalls.write_ranking(format, &contacts)
        })?;
        let revoked_winners = (roster.as_ref())
            .map(|roster| arguments.report_revoked_winners(manifest, &lane_awards, roster, output))
            .transpose()?;

        let (mut nodes, mut notice_count) = (NodeSet::default(), 0);
        if !arguments.dry_run {
            let publication = awards.create_publication(&published.checkpoint.statement);
            progress.set_text("posting the notices");
            nodes = post_notices(&client, id, &publication).await?;
            notice_count = publication.notices.len();
        }
        drop(progress);
        let value = json!({
            "round": id,
            "award_rule": manifest.award_rule,
            "awarded_count": lane_awards.iter().map(|award| award.winners.len()).sum::<usize>(),
            "spend": spend,
            "shortfall": lane_awards.iter().map(|award| u64::from(award.shortfall)).sum::<u64>(),
            "unfilled_lane_count": unfilled_lanes.len(),
            "relisted_lanes": list_lane_ids(manifest, &relisted_lanes),
            "notice_count": notice_count,
            "nodes": nodes.iter().collect::<Vec<_>>(),
            "short_lanes": shortfalls.lanes,
            "revoked_winners": revoked_winners,
            "ranking": shortfalls.ranking,
        });
        output.print_result(&value, || {
            let notices = match arguments.dry_run {
                true => "not posted, since this is a dry run".to_owned(),
                false => format!("{notice_count}, on {} nodes", nodes.len()),
            };
            let missing_nodes = client.committee().nodes().difference(nodes);
            let fields = format_fields([
                ("Round", Some(format!("{id} ({})", manifest.title))),
                ("Awards", Some(summarize_awards(&rows))),
                ("Spend", spend.as_ref().and_then(format_spend)),
                ("Unfilled lanes", Some(unfilled_lanes.len().to_string())),
                ("Notices", Some(notices)),
                (
                    "Not on nodes",
                    format_nodes(missing_nodes.iter()).filter(|_| !arguments.dry_run),
                ),
            ]);
            fields + &shortfalls.format_ranking()
        });
        Ok(ExitStatus::Success)
    })
}
