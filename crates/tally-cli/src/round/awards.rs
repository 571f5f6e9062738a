//! `tally round awards`: the winners for the exchange, and verified counts for everyone else.

use std::path::{Path, PathBuf};

use tally_client::{Awards, Client};
use tally_protocol::rows::{AWARD_COLUMNS, AwardRow, AwardStatus, list_award_counts, list_awards};
use tally_protocol::{
    LaneAward, LaneCount, LaneSummary, RoundId, SigningKey, VerifiedRound, count_awards,
    draw_awards,
};
use tally_sheets::write_awards;

use super::source::{Documents, Milestone};
use super::tables::{self, format_optional};
use crate::archive::require_full_archive;
use crate::exchange_key::KeyArgument;
use crate::exit::ExitStatus;
use crate::output::Output;

/// Show or export the awards and shortfalls, once the claim period is over
#[derive(clap::Args)]
#[group(skip)]
#[command(after_help = "Examples:
  tally round awards --output awards.xlsx
  tally round awards --round 12 --lane CHI-DAL --public

Only the exchange's key names carriers. Without it, the table has each lane's verified counts.")]
pub struct Arguments {
    /// The exchange's secret key file [default: exchange.key, if it exists].
    #[arg(long = "key", env = "TALLY_EXCHANGE_KEY", value_name = "FILE")]
    key_path: Option<PathBuf>,
    /// Show what everyone can see, even if the exchange's key is available.
    #[arg(long)]
    public: bool,
    #[command(flatten)]
    table: tables::Arguments,
}

enum Content {
    Carriers(Vec<LaneAward>),
    /// The awards if the exchange re-lists no lane, which its missing statement would tell.
    UnpostedCarriers(Vec<LaneAward>),
    Counts {
        counts: Vec<LaneCount>,
        has_openings: bool,
    },
}

type RoundAwards = (std::sync::Arc<VerifiedRound>, Vec<LaneSummary>, Content);

async fn fetch_awards(
    client: &Client,
    id: RoundId,
    key: Option<&SigningKey>,
) -> anyhow::Result<RoundAwards> {
    let round = match key {
        Some(_) => client.get_round(id).await?,
        None => client.get_terms(id).await?,
    };
    let summaries = client.get_lane_summaries(&round).await?;
    let content = if round.has_public_claims() {
        Content::Carriers(client.get_public_awards(&round).await?)
    } else if let Some(key) = key {
        let published = client.get_declarations(&round, key).await?;
        let mut awards = Awards::derive(&round, key, &summaries, &published.declarations)?;
        match client
            .find_openings(&round, &published.checkpoint.statement)
            .await
        {
            Ok(Some(openings)) => {
                awards.relist_lanes(&Vec::from_iter(openings.relisted_lanes.into_keys()))?;
                Content::Carriers(awards.list_lane_awards())
            }
            Ok(None) => Content::UnpostedCarriers(awards.list_lane_awards()),
            // Without a short lane, the certified documents determine the awards.
            Err(_) if awards.list_short_lanes().is_empty() => {
                Content::Carriers(awards.list_lane_awards())
            }
            Err(error) => return Err(error.into()),
        }
    } else {
        let (published, openings) = client.get_totals(&round).await?;
        Content::Counts {
            counts: count_awards(&round, &summaries, &published.totals, openings.as_ref())
                .map_err(|error| ExitStatus::Failed.attach(error))?,
            has_openings: openings.is_some(),
        }
    };
    Ok((round, summaries, content))
}

fn convert_archive(documents: Documents, key: Option<&SigningKey>) -> anyhow::Result<RoundAwards> {
    let Documents {
        round,
        result,
        report,
    } = documents;
    let report = report.expect("the documents come from an archive");
    let summaries: Vec<_> = result.lanes.iter().map(LaneSummary::from).collect();
    let content = match (
        &report.declared_totals,
        report.declarations.as_ref().zip(key),
    ) {
        (None, _) => Content::Carriers(draw_awards(round.manifest(), &result, &report.claims)),
        (Some(_), Some(((_, declarations), key))) => Content::UnpostedCarriers(
            Awards::derive(&round, key, &summaries, declarations)?.list_lane_awards(),
        ),
        (Some(totals), None) => {
            if key.is_some() {
                require_full_archive(&report, "a table of carriers, unlike that of --public,")?;
            }
            Content::Counts {
                counts: count_awards(&round, &summaries, totals, None)?,
                has_openings: false,
            }
        }
    };
    Ok((round, summaries, content))
}

/// Returns, for example, `5 awarded, 1 lost the draw, and a shortfall of 1`.
pub fn summarize_awards(rows: &[AwardRow]) -> String {
    use AwardStatus::{Awarded, Provisional, Relisted, Shortfall, Undisclosed, Unsuccessful};

    let [
        awarded,
        unsuccessful,
        shortfall,
        undisclosed,
        relisted,
        provisional,
    ] = [
        Awarded,
        Unsuccessful,
        Shortfall,
        Undisclosed,
        Relisted,
        Provisional,
    ]
    .map(|status| {
        let selected = rows.iter().filter(|row| row.status == status);
        selected.map(|row| u64::from(row.count)).sum::<u64>()
    });
    // A public count assumes that every bidder without a declaration said yes.
    let is_public = rows.iter().all(|row| row.carrier_id.is_none());
    let bound = if is_public { "at least " } else { "" };
    let mut known = format!(
        "{awarded} awarded, {bound}{unsuccessful} lost the draw, and a shortfall of {shortfall}"
    );
    if provisional > 0 {
        known += &format!("; {provisional} more are awarded unless their lane is re-listed");
    }
    if relisted > 0 {
        known += &format!("; a demand of {relisted} is re-listed");
    }
    match undisclosed {
        0 => known,
        _ => format!("{known}; the outcome of a demand of {undisclosed} is undisclosed"),
    }
}

/// Marks the awards of each lane that is or may be short, and so may be re-listed.
fn mark_provisional_awards(rows: &mut [AwardRow]) {
    let is_unmet = |row: &AwardRow| {
        matches!(
            row.status,
            AwardStatus::Shortfall | AwardStatus::Undisclosed
        )
    };
    let lanes = rows.chunk_by_mut(|first, second| first.lane_id == second.lane_id);
    for row in lanes.filter(|rows| rows.iter().any(is_unmet)).flatten() {
        if row.status == AwardStatus::Awarded {
            row.status = AwardStatus::Provisional;
        }
    }
}

pub fn print_awards(arguments: &Arguments, output: &Output) -> anyhow::Result<()> {
    let (table, source) = (&arguments.table, &arguments.table.source);
    table.check_output_format()?;
    let committee = source.load_committee()?;
    let default_path = Path::new(KeyArgument::DEFAULT_PATH);
    let key = (arguments.key_path.clone())
        .or_else(|| default_path.exists().then(|| default_path.to_owned()))
        .filter(|_| !arguments.public)
        .map(|key_path| KeyArgument { key_path }.load(&committee))
        .transpose()?;
    let (round, summaries, content) = if source.is_archive() {
        convert_archive(source.load_documents(Milestone::End, output)?, key.as_ref())?
    } else {
        source.download(committee, Milestone::End, output, async |client, id| {
            fetch_awards(client, id, key.as_ref()).await
        })?
    };
    let mut rows = match &content {
        Content::Carriers(awards) | Content::UnpostedCarriers(awards) => {
            list_awards(round.manifest(), &summaries, awards)
        }
        Content::Counts { counts, .. } => list_award_counts(round.manifest(), &summaries, counts),
    };
    if let Content::Counts {
        has_openings: false,
        ..
    }
    | Content::UnpostedCarriers(_) = content
    {
        mark_provisional_awards(&mut rows);
        output.print_message(match source.is_archive() {
            true => "An archive lacks what the exchange posts afterwards: the counts, and the lanes that it re-lists.",
            false => "The exchange has not posted the awards yet.",
        });
    }
    let is_selected = table.select_lanes(&round)?;
    rows.retain(|row| is_selected(row.lane_id));
    let format_row = |row: &AwardRow| {
        [
            row.lane_id.to_owned(),
            row.clearing_price.to_string(),
            row.status.code().to_owned(),
            format_optional(row.carrier_id),
            row.count.to_string(),
        ]
    };
    let summary = summarize_awards(&rows);
    table.print_table(
        (&round, summary, key.is_some()),
        rows,
        AWARD_COLUMNS,
        format_row,
        write_awards,
        output,
    )
}
