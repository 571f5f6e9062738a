//! `tally exchange create`: builds a manifest from a lane sheet and the roster, and proposes it.

use std::num::NonZeroU8;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use serde_json::json;
use tally_crypto::bid::BidLayout;
use tally_crypto::bid::award::LaneBounds;
use tally_protocol::api::Phase;
use tally_protocol::encoding::encode;
use tally_protocol::{
    AwardRule, BidderList, Lane, Manifest, Motion, Notice, Placements, Proposal, SignedProposal,
    Timestamp, derive_award_secret, get_wall_time,
};
use tally_sheets::{
    CarrierStatus, Currency, DecimalSeparator, LaneOptions, read_lanes, read_roster_sheet,
};

use super::proposal::{Decision, ProposalArguments, Proposer};
use super::roster::RosterArgument;
use crate::exit::ExitStatus;
use crate::input_errors::InputErrors;
use crate::network::block_on;
use crate::output::{Output, format_fields, format_lane_table};
use crate::round::{describe_phase, is_cancelled};
use crate::sheets::print_warnings;
use crate::time::{format_deadline, format_duration, parse_duration, parse_time};

/// The number of lanes that a dry run prints as text.
const PREVIEW_LANE_COUNT: usize = 20;
/// A proposal also has a version, a round, a tag and a signature.
const MAX_MANIFEST_SIZE: usize = SignedProposal::MAX_SIZE - (1 + 8 + 1 + 64);
/// A notice shares an upload or a peer's reply with others, and neither may exceed the size of a proposal.
const MAX_NOTICE_SIZE: usize = SignedProposal::MAX_SIZE - Notice::MAX_UPLOAD_SIZE;
/// So many carriers send about 12,000 bids a second before a close, which one machine sustains.
const MAX_UNSHARDED_CARRIERS: usize = 100_000;
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(25);

/// Propose the next round, and wait until it takes bids
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tally exchange create --lanes lanes.xlsx --close \"2027-03-04 17:00 America/Chicago\" --dry-run
  tally exchange create --lanes lanes.csv --close +10m --claim-period 5m --title \"Trial\"")]
pub struct Arguments {
    /// CSV or xlsx with lane_id, origin, destination, min_price, price_step and demand. Known
    /// lane details, such as equipment and miles, are published too. Other columns are not.
    #[arg(long, value_name = "FILE")]
    lanes: PathBuf,
    #[command(flatten)]
    roster: RosterArgument,
    /// When bidding ends: a date and time with a time zone or UTC offset, or +DURATION.
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    close: Timestamp,
    /// A public name for the round [default: the number of lanes].
    #[arg(long, value_name = "TEXT")]
    title: Option<String>,
    /// How long winners can claim after the result. The next round can be created only after it.
    #[arg(long, value_name = "DURATION", default_value = "24h", value_parser = parse_duration)]
    claim_period: Duration,
    /// How long an outage at the close holds the result, so that you can extend or cancel first.
    #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = parse_duration)]
    outage_hold: Duration,
    /// Who wins where more carriers qualify than a lane needs: draw, or cheapest-first, which also
    /// shows the exchange who bid exactly the clearing price.
    #[arg(long, value_name = "RULE", default_value = "draw", value_parser = parse_award_rule)]
    award_rule: AwardRule,
    /// Who can see on which lanes a carrier bid: private (you and the operators), or public, which
    /// lets anyone check every proof, and work out some prices by comparing rounds.
    #[arg(long, value_name = "WHO", default_value = "private", value_parser = parse_bidder_list)]
    bidder_list: BidderList,
    /// Check the files and show the round, without a key, a committee or the network.
    #[arg(long)]
    dry_run: bool,
    /// How to read an ambiguous amount such as 1,850: point or comma.
    #[arg(long, value_name = "SEPARATOR")]
    decimal_separator: Option<DecimalSeparator>,
    /// The currency of all prices, such as USD [default: the one that the sheet names].
    #[arg(long, value_name = "CODE")]
    currency: Option<Currency>,
    /// Do not publish this further column of the lane sheet. Repeat the option for several.
    #[arg(long = "omit-column", value_name = "TITLE")]
    omitted_columns: Vec<String>,
    /// Publish this column although it is hidden, or is not a known lane detail. Repeat it for several.
    #[arg(long = "publish-column", value_name = "TITLE")]
    published_columns: Vec<String>,
    /// A lane with fewer bids is never decrypted.
    #[arg(long, value_name = "COUNT", default_value_t = Manifest::DEFAULT_MIN_BIDS)]
    min_bids: u32,
    /// The number of prices on each lane's grid.
    #[arg(long, value_name = "COUNT", default_value_t = Manifest::DEFAULT_STEP_COUNT)]
    #[arg(value_parser = clap::value_parser!(u16).range(2..=256))]
    step_count: u16,
    /// The price steps in each encrypted element [default: 4 for up to 60,000 carriers, then 3]. With up to
    /// 500,000, 4 makes bids a fifth smaller and cheaper to check, but busy lanes delay the result.
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u8).range(1..=4))]
    steps_per_element: Option<u8>,
    /// The allowance for transit and clock skew between nodes at the close.
    #[arg(long, value_name = "MILLISECONDS", default_value_t = Manifest::DEFAULT_GRACE_MS)]
    grace_ms: u32,
    /// The number of logs among which the carriers are divided, so that a firm can use more cores or
    /// machines for one round [default: 1 for up to 100,000 active carriers and in a dry run, and
    /// otherwise one for each machine of a firm].
    #[arg(long, value_name = "COUNT", value_parser = super::roster::parse_shard_count)]
    shards: Option<NonZeroU8>,
    #[command(flatten)]
    proposal: ProposalArguments,
}

/// Returns `requested_count`, or the default for `machine_count` machines a firm. One log sustains more than one
/// machine verifies, and every further log has a fixed cost.
fn choose_shard_count(
    requested_count: Option<NonZeroU8>,
    carrier_count: usize,
    machine_count: NonZeroU8,
) -> NonZeroU8 {
    requested_count.unwrap_or(match carrier_count {
        ..=MAX_UNSHARDED_CARRIERS => NonZeroU8::MIN,
        _ => machine_count,
    })
}

fn parse_award_rule(text: &str) -> Result<AwardRule, &'static str> {
    let mut rules = [AwardRule::Draw, AwardRule::CheapestFirst].into_iter();
    rules
        .find(|rule| rule.code() == text)
        .ok_or("expected draw or cheapest-first")
}

fn parse_bidder_list(text: &str) -> Result<BidderList, &'static str> {
    let mut terms = [BidderList::Private, BidderList::Public].into_iter();
    terms
        .find(|term| term.code() == text)
        .ok_or("expected private or public")
}

/// Returns the manifest and the number of suspended carriers that it leaves out.
fn build_manifest(arguments: &Arguments, output: &Output) -> anyhow::Result<(Manifest, usize)> {
    let &Arguments {
        close,
        step_count,
        decimal_separator,
        min_bids,
        grace_ms,
        ..
    } = arguments;
    let mut errors = InputErrors::default();
    let options = LaneOptions {
        separator: decimal_separator,
        currency: arguments.currency.clone(),
        published_columns: arguments.published_columns.clone(),
        omitted_columns: arguments.omitted_columns.clone(),
    };
    let sheet = errors.read_sheet(&arguments.lanes, |bytes| {
        read_lanes(bytes, step_count, &options)
    });
    let roster = errors.read_sheet(&arguments.roster.roster_path, read_roster_sheet);
    errors.into_result()?;
    print_warnings(&arguments.lanes, &sheet.warnings, output);
    print_warnings(&arguments.roster.roster_path, &roster.warnings, output);
    let roster = roster.entries;
    ensure!(
        close > get_wall_time(),
        "--close is {}",
        format_deadline(close)
    );

    let roster_size = roster.len();
    let active_entries = roster
        .into_iter()
        .filter(|entry| entry.status == CarrierStatus::Active);
    let carriers: Vec<_> = active_entries.map(|entry| entry.carrier).collect();
    let carrier_count = carriers.len();
    ensure!(
        carrier_count >= min_bids as usize,
        "the roster has {carrier_count} active carriers, so no lane could reach --min-bids {min_bids}"
    );
    let default_title = match sheet.lanes.len() {
        1 => "1 lane".to_owned(),
        count => format!("{count} lanes"),
    };
    let mut manifest = Manifest {
        title: arguments.title.clone().unwrap_or(default_title),
        close_time: close,
        grace_ms,
        outage_hold_ms: arguments.outage_hold.as_millis().try_into()?,
        claim_period_ms: arguments.claim_period.as_millis().try_into()?,
        min_bids,
        step_count,
        award_rule: arguments.award_rule,
        bidder_list: arguments.bidder_list,
        shard_count: arguments.shards.unwrap_or(NonZeroU8::MIN),
        detail_names: sheet.detail_names,
        lanes: sheet.lanes,
        carriers: tally_protocol::Roster::from_iter(carriers),
        ..Manifest::default()
    };
    manifest.steps_per_element = (arguments.steps_per_element)
        .unwrap_or_else(|| BidLayout::choose_steps_per_element(manifest.get_lane_capacity()));
    manifest.validate()?;
    let (size, limit) = (encode(&manifest).len(), MAX_MANIFEST_SIZE);
    ensure!(
        size <= limit,
        "the lanes and the roster take {size} bytes, and nodes accept {limit}; \
         shorten the texts, use --omit-column, or split the round"
    );
    let (size, limit) = (get_max_notice_size(&manifest), MAX_NOTICE_SIZE);
    ensure!(
        size <= limit,
        "a carrier that declares on every lane can get a notice of {size} bytes, and nodes transfer {limit}; \
         split the round, or use --award-rule draw"
    );
    Ok((manifest, roster_size - carrier_count))
}

/// Returns the size of the notice of a carrier that declares on every lane, if every carrier's bid qualifies.
fn get_max_notice_size(manifest: &Manifest) -> usize {
    let get_size = |lane: &Lane| {
        let supply = lane.max_units.count_units(manifest.carriers.len() as u32);
        let bounds = LaneBounds {
            demand: lane.demand,
            supply,
        };
        bounds.get_max_notice_size(manifest.award_rule.answer_scheme())
            * usize::from(lane.max_units.get())
    };
    manifest.lanes.iter().map(get_size).sum()
}

/// Returns how many lanes have units, and what that does to the size of a bid, if any lane has them.
fn describe_units(manifest: &Manifest) -> Option<String> {
    let lanes = manifest
        .lanes
        .iter()
        .filter(|lane| !lane.max_units.is_one());
    let (lane_count, max_units) = (lanes.count(), manifest.find_max_units());
    let bid_size = manifest
        .get_layout()
        .ok()
        .filter(|_| lane_count > 0)?
        .bid_size();
    Some(format!(
        "up to {max_units} a carrier on {lane_count} of the lanes; a bid takes {bid_size} bytes for each of its lane's max_units"
    ))
}

/// `close_time` is that of `manifest`, unless the round has been extended.
fn format_terms(manifest: &Manifest, close_time: Timestamp, suspended_count: usize) -> String {
    let (lane_count, carrier_count) = (manifest.lanes.len(), manifest.carriers.len());
    format_fields([
        ("Title", Some(manifest.title.clone())),
        ("Close", Some(format_deadline(close_time))),
        (
            "Outage hold",
            Some(format_duration(Duration::from_millis(
                manifest.outage_hold_ms,
            ))),
        ),
        (
            "Claim period",
            Some(format_duration(Duration::from_millis(
                manifest.claim_period_ms,
            ))),
        ),
        ("Award rule", Some(manifest.award_rule.code().to_owned())),
        ("Bidder list", Some(manifest.bidder_list.code().to_owned())),
        (
            "Lanes",
            Some(format!(
                "{lane_count}, withheld below {} bids",
                manifest.min_bids
            )),
        ),
        ("Units", describe_units(manifest)),
        (
            "Details",
            (!manifest.detail_names.is_empty())
                .then(|| format!("{} (public)", manifest.detail_names.join(", "))),
        ),
        (
            "Carriers",
            Some(format!("{carrier_count}, and {suspended_count} suspended")),
        ),
        (
            "Shards",
            (manifest.shard_count.get() > 1).then(|| manifest.shard_count.to_string()),
        ),
    ])
}

fn format_lanes(manifest: &Manifest) -> String {
    let rows = manifest.lanes.iter().take(PREVIEW_LANE_COUNT).map(|lane| {
        let prices = [
            lane.min_price,
            lane.price_step,
            lane.get_price(manifest.step_count - 1),
        ];
        let [min_price, price_step, max_price] = prices.map(|price| price.to_string());
        (
            lane,
            [min_price, price_step, max_price, lane.demand.to_string()],
        )
    });
    let table = format_lane_table(
        manifest,
        ["min_price", "price_step", "max_price", "demand"],
        rows,
    );
    match manifest.lanes.len().saturating_sub(PREVIEW_LANE_COUNT) {
        0 => table,
        count => format!("{table}and {count} more lanes; --json lists all\n"),
    }
}

pub fn run(arguments: Arguments, output: &Output) -> anyhow::Result<ExitStatus> {
    let (mut manifest, suspended_count) = build_manifest(&arguments, output)?;
    let mut terms = format_terms(&manifest, manifest.close_time, suspended_count);
    let mut value = json!({
        "title": manifest.title,
        "close_time": manifest.close_time,
        "outage_hold_ms": manifest.outage_hold_ms,
        "claim_period_ms": manifest.claim_period_ms,
        "award_rule": manifest.award_rule,
        "bidder_list": manifest.bidder_list,
        "min_bids": manifest.min_bids,
        "bid_size": manifest.get_layout()?.bid_size(),
        "detail_names": manifest.detail_names,
        "lane_count": manifest.lanes.len(),
        "carrier_count": manifest.carriers.len(),
        "shard_count": manifest.shard_count,
        "suspended_count": suspended_count,
    });
    if arguments.dry_run {
        value["lanes"] = json!(manifest.lanes);
        output.print_result(&value, || {
            format!(
                "Dry run: the files are valid, and nothing was sent.\n{terms}\n{}",
                format_lanes(&manifest)
            )
        });
        return Ok(ExitStatus::Success);
    }

    block_on(async {
        let (proposer, start_time) = (Proposer::new(&arguments.proposal)?, Instant::now());
        let client = &proposer.client;
        let mut status = client.get_current_round().await?;
        // `cancel` returns before the nodes have left the round.
        while status.phase == Phase::Cancelled && start_time.elapsed() < arguments.proposal.timeout
        {
            tokio::time::sleep(STATUS_POLL_INTERVAL).await;
            status = client.get_current_round().await.unwrap_or(status);
        }
        let round = status.round;
        let choose_count = |machine_count| {
            choose_shard_count(arguments.shards, manifest.carriers.len(), machine_count)
        };
        // Only a round that can have several shards depends on the placements.
        if choose_count(NonZeroU8::MAX).get() > 1 {
            let placements = client.download_placements().await?;
            let machine_count = placements.count_machines(client.committee());
            if machine_count.get() > 1 && placements != Placements::from_hints(client.committee()) {
                output.print_message(
                    "Warning: --committee lacks the firms' current machines, so new carriers may \
                     load the coordinators. Run `tally committee update`, and publish the file and \
                     the page again.",
                );
            }
            manifest.shard_count = choose_count(machine_count);
            value["shard_count"] = json!(manifest.shard_count);
            terms = format_terms(&manifest, manifest.close_time, suspended_count);
        }
        manifest.award_key =
            derive_award_secret(client.committee(), &proposer.key, round).get_public_keys();
        value["manifest_digest"] = json!(manifest.get_digest());
        let manifest = Arc::new(manifest);
        let result = proposer
            .propose(
                Proposal {
                    round,
                    motion: Motion::Open(manifest.clone()),
                },
                output,
            )
            .await;
        // Proposing again is how an interrupted command resumes, so the phase only explains a refusal.
        let mut report = match result {
            Err(error) if status.phase != Phase::AwaitingManifest => {
                let message = format!(
                    "round {round} {}; the next can be created when it ends",
                    describe_phase(&status)
                );
                return Err(ExitStatus::Unavailable.attach(anyhow!(error).context(message)));
            }
            result => result?,
        };
        if let Some(close_time) = report.close_time {
            value["close_time"] = json!(close_time);
            terms = format_terms(&manifest, close_time, suspended_count);
        }
        // A repeated command can find the round past its close.
        let state = match status.phase > Phase::Bidding {
            true => describe_phase(&status),
            false => "takes bids".to_owned(),
        };
        if report.decision == Decision::Adopted {
            output.print_message(&format!(
                "Round {round} is approved. The nodes are generating its keys."
            ));
            let timeout = arguments
                .proposal
                .timeout
                .saturating_sub(start_time.elapsed());
            let context = || {
                format!(
                    "round {round} is approved, but has no keys yet; `tally round status` says why"
                )
            };
            let wait_for_cancellation = async {
                while !is_cancelled(client, round).await {
                    tokio::time::sleep(Duration::from_secs(1)).await;
                }
            };
            tokio::select! {
                result = client.wait_for_terms(round, timeout.max(Duration::from_secs(1))) => {
                    let verified = result.with_context(context)?;
                    let confirmations = verified.certified().keys.statement.confirmations;
                    value["confirmation_count"] = json!(confirmations.len());
                }
                () = wait_for_cancellation => {
                    (report.decision, report.close_time) = (Decision::Superseded, None);
                }
            }
            // Carriers go by the statuses, which can lag behind the first node that has the keys.
            while start_time.elapsed() < arguments.proposal.timeout
                && client
                    .get_current_round()
                    .await
                    .is_ok_and(|status| (status.round, status.phase) < (round, Phase::Bidding))
            {
                tokio::time::sleep(STATUS_POLL_INTERVAL).await;
            }
        }
        value["proposal"] = json!(report);
        output.print_result(&value, || {
            let (count, threshold) = (&value["confirmation_count"], client.committee().threshold());
            let effect = format!("Round {round} {state}. {count} nodes hold key shares, and {threshold} are needed.\n{terms}");
            report.format_text(client.committee(), &effect)
        });
        Ok(report.exit_status())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn choose_counts(requested_count: Option<NonZeroU8>, machine_count: u8) -> [u8; 4] {
        let machine_count = NonZeroU8::new(machine_count).unwrap();
        [5, 100_000, 100_001, 500_000].map(|carrier_count| {
            choose_shard_count(requested_count, carrier_count, machine_count).get()
        })
    }

    #[test]
    fn default_shard_count_follows_the_roster_and_the_machines() {
        assert_eq!(choose_counts(None, 1), [1, 1, 1, 1]);
        assert_eq!(choose_counts(None, 3), [1, 1, 3, 3]);
    }

    #[test]
    fn requested_shard_count_overrides_the_default() {
        for count in [1, 4] {
            assert_eq!(choose_counts(NonZeroU8::new(count), 3), [count; 4]);
        }
    }
}
