//! `tally carrier claim`: declares the carrier's bids after the result.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::{anyhow, ensure};
use serde::Serialize;
use tally_client::{RoundStatus, UndeclaredBid};
use tally_protocol::api::Phase;
use tally_protocol::{ItemKind, LaneSummary, Price};

use super::recover::recover_items;
use super::send::{SendOptions, prove_in_parallel, send_items};
use super::session::{DefaultRound, Options, Session};
use super::status::{VerdictSummary, format_bid_price};
use crate::exit::ExitStatus;
use crate::network::attach_status;
use crate::output::{Output, format_table};
use crate::random::create_rng;
use crate::round::{describe_phase, is_cancelled, report_cancellation};
use crate::time::{format_time, parse_duration};

/// Take part in the awards, by declaring every bid on a cleared lane to the exchange
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tally carrier claim
  tally carrier submit lanes.xlsx && tally carrier claim --wait

A declaration tells only the exchange whether the bid says yes at the clearing price. Winning and
losing declarations look the same to everyone else, so claim even if every bid has lost.
Exit codes: 0 all received, 1 some refused, or the claim period is over, 3 no result yet, or some
not yet known.")]
pub struct Arguments {
    /// Wait for the result, at most this long if a duration is given.
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    #[arg(num_args = 0..=1, default_missing_value = "8760h")]
    wait: Option<Duration>,
    /// Declare only this lane. Repeat the option for several. Everyone sees which lanes are declared.
    #[arg(long = "lane", value_name = "LANE_ID")]
    lane_ids: Vec<String>,
    /// No claim is public, so this has no effect.
    #[arg(long = "reveal-price", hide = true)]
    _reveal_price: bool,
    /// Show the lanes, and declare nothing.
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    send_options: SendOptions,
    #[command(flatten)]
    options: Options,
}

#[derive(Serialize)]
struct PreviewRow<'a> {
    lane_id: &'a str,
    bid_price: Option<Price>,
    clearing_price: Price,
    is_qualified: bool,
}

impl<'a> PreviewRow<'a> {
    fn new(session: &'a Session, bid: &UndeclaredBid) -> Self {
        let (lane, step) = (session.get_lane(bid.lane), bid.secret.step());
        Self {
            lane_id: &lane.id,
            bid_price: step.map(|step| lane.get_price(step)),
            clearing_price: lane.get_price(bid.clearing_step),
            is_qualified: step.is_some_and(|step| step <= bid.clearing_step),
        }
    }

    fn format_cells(&self) -> [String; 4] {
        [
            self.lane_id.to_owned(),
            format_bid_price(self.bid_price),
            self.clearing_price.to_string(),
            if self.is_qualified { "yes" } else { "no" }.to_owned(),
        ]
    }
}

impl Session {
    /// Returns the committee's state, if enough nodes answer.
    fn get_committee_status(&self) -> Option<RoundStatus> {
        (self.status).or_else(|| self.runtime.block_on(self.client.get_current_round()).ok())
    }

    /// Returns, for example, `takes bids until ...` if the session's round is the current one.
    pub fn describe_current_phase(&self) -> Option<String> {
        let status = self.get_committee_status()?;
        (status.round == self.round.id()).then(|| describe_phase(&status))
    }

    /// Returns the certified result of every lane, or an error that says why there is none.
    pub fn get_summaries(&self) -> anyhow::Result<Vec<LaneSummary>> {
        let (client, round) = (&self.client, self.round.id());
        let result = self
            .runtime
            .block_on(client.get_lane_summaries(&self.round));
        result.map_err(|error| {
            if self.runtime.block_on(is_cancelled(client, round)) {
                return report_cancellation(round);
            }
            match self.describe_current_phase() {
                Some(phase) => ExitStatus::Unavailable
                    .attach(anyhow!("round {round} has no result yet: it {phase}")),
                None => attach_status(error),
            }
        })
    }

    /// Waits until the round has a result or has ended, or `timeout` passes.
    fn wait_for_result(&mut self, timeout: Duration, output: &Output) {
        let _progress = output.start_progress("Waiting for the result");
        let mut watcher = self.client.create_watcher();
        watcher.add_round(&self.round);
        let milestone = (self.round.id(), Phase::Claiming);
        let wait = async {
            // An error is an outage of the committee, which may end before the timeout.
            while watcher
                .wait_until(|status| (status.round, status.phase) >= milestone)
                .await
                .is_err()
            {}
        };
        self.runtime
            .block_on(async { _ = tokio::time::timeout(timeout, wait).await });
        self.status = None;
    }
}

pub fn run(arguments: Arguments, output: &Output) -> anyhow::Result<ExitStatus> {
    let phase = arguments.wait.map_or(Phase::Claiming, |_| Phase::Bidding);
    let mut session = Session::open(arguments.options, DefaultRound::LatestFrom(phase))?;
    if let Some(timeout) = arguments.wait {
        session.read_carrier()?;
        session.wait_for_result(timeout, output);
    }
    let mut carrier = session.lock_carrier()?;
    let summaries = session.get_summaries()?;
    if let Err(error) = recover_items(&session, &mut carrier, &arguments.send_options, output) {
        if !carrier
            .book
            .lanes()
            .values()
            .any(|saved| saved.may_be_counted())
        {
            return Err(error);
        }
        output.print_message(&format!(
            "Warning: only the bids saved here are claimed: {error:#}."
        ));
    }
    let (round, status) = (session.describe_round(), session.get_committee_status());
    let deadline = status
        .filter(|status| status.round == session.round.id())
        .and_then(|status| status.claim_deadline);
    let deadline_text = deadline.map_or(String::new(), |time| {
        format!("The claim period ends {}.", format_time(time))
    });

    let cleared_ids: HashSet<_> = (carrier.book.lanes().iter())
        .filter(|(lane, saved)| {
            saved.may_be_counted() && summaries[lane.0 as usize].clearing_step.is_some()
        })
        .map(|(lane, _)| &session.get_lane(*lane).id)
        .collect();
    for id in &arguments.lane_ids {
        ensure!(
            cleared_ids.contains(id),
            "--lane {id:?} is not a cleared lane with a counted bid; see `tally carrier awards`"
        );
    }
    let mut bids = carrier.book.list_undeclared_bids(&summaries);
    bids.retain(|bid| {
        arguments.lane_ids.is_empty() || arguments.lane_ids.contains(&session.get_lane(bid.lane).id)
    });
    if !bids.is_empty() && status.is_some_and(|status| status.round > session.round.id()) {
        return Err(ExitStatus::Failed.attach(anyhow!(
            "the claim period of {round} is over; `tally carrier awards` shows the outcome"
        )));
    }
    if arguments.dry_run {
        let rows: Vec<_> = bids
            .iter()
            .map(|bid| PreviewRow::new(&session, bid))
            .collect();
        let value = serde_json::json!({ "round": session.round.id(), "claim_deadline": deadline, "lanes": rows });
        output.print_result(&value, || {
            let header = ["lane", "bid", "clearing price", "answer"];
            let table = format_table(header, rows.iter().map(PreviewRow::format_cells));
            let (count, rule) = (rows.len(), session.round.manifest().award_rule.description());
            format!("{table}\n{rule}\nLanes to declare in {round}: {count}. Nothing was declared.\n{deadline_text}")
        });
        return Ok(ExitStatus::Success);
    }

    let key = carrier.key.public_key();
    let declarations = prove_in_parallel(&bids, output.start_progress("Proving"), |bid| {
        Ok(bid.prepare_declaration(&session.round, &key, &mut create_rng())?)
    })?;
    declarations
        .iter()
        .try_for_each(|item| carrier.book.insert_claim(item))?;
    if !cleared_ids.is_empty() {
        send_items(
            &session,
            &mut carrier,
            ItemKind::Claim,
            deadline,
            &arguments.send_options,
            output,
        )?;
    }
    let summary = VerdictSummary::new(&session, &carrier, ItemKind::Claim);
    let value = serde_json::json!({ "claim_deadline": deadline, "claims": summary, "skipped": [] });
    output.print_result(&value, || match cleared_ids.len() {
        0 => format!("This key has no counted bid on a cleared lane of {round}, so there is nothing to claim."),
        _ => format!(
            "{}An accepted declaration is not an award: `tally carrier awards` shows those after the claim period.\n{deadline_text}",
            summary.format_text(&session)
        ),
    });
    Ok(summary.get_exit_status())
}
