//! `tally carrier claim`: declares the carrier's bids after the result.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::anyhow;
use serde::Serialize;
use tally_client::{KnownSummaries, RecoveryScope, SavedLane, UndeclaredBid};
use tally_protocol::api::Phase;
use tally_protocol::{ItemKind, LaneIndex, Price, Reason, Timestamp, get_wall_time};
use tokio::time::error::Elapsed;

use super::bid_price::BidPrice;
use super::recovery::{recover_items, recover_items_within};
use super::retry::Retry;
use super::schedule::LaneStep;
use super::send::{SendOptions, prove_in_parallel, send_items};
use super::session::{Carrier, DefaultRound, Options, Session};
use super::status::{STOLEN_KEY_ADVICE, VerdictSummary};
use crate::exit::ExitStatus;
use crate::lane_errors::LaneError;
use crate::output::{Output, format_table};
use crate::random::create_rng;
use crate::time::{format_time, parse_duration};

/// The time before the deadline that is kept for the upload, since each paused node costs it 2 s.
const UPLOAD_RESERVE: Duration = Duration::from_secs(15);
/// After this time without the nodes' lists, or half of the time to the reserve, the saved bids are
/// declared first. A large carrier's list can take a slow link longer than the claim period.
const MAX_LIST_TIMEOUT: Duration = Duration::from_secs(30);
/// With more undeclared bids, a list can spare a slow link the declarations of another device. So the
/// lists get this fraction of the reserve, or of the time left if that is less.
const MAX_SMALL_UPLOAD_COUNT: usize = 32;
const LARGE_UPLOAD_DIVISOR: u32 = 8;

/// Returns how long the lists may take at `now`. Without a known `deadline`, little time may be left.
fn get_list_timeout(
    deadline: Option<Timestamp>,
    now: Timestamp,
    undeclared_count: usize,
) -> Duration {
    let remaining = deadline.map_or(UPLOAD_RESERVE, |time| {
        Duration::from_millis(time.0.saturating_sub(now.0))
    });
    let min_timeout = match undeclared_count > MAX_SMALL_UPLOAD_COUNT {
        true => remaining.min(UPLOAD_RESERVE) / LARGE_UPLOAD_DIVISOR,
        false => Duration::ZERO,
    };
    (remaining.saturating_sub(UPLOAD_RESERVE) / 2).clamp(min_timeout, MAX_LIST_TIMEOUT)
}

/// Take part in the awards, by declaring every bid on a cleared lane to the exchange
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tally carrier claim
  tally carrier submit lanes.xlsx; tally carrier claim --wait     also if some bids are refused

A declaration tells only the exchange whether the bid says yes at the clearing price. Winning and
losing declarations look the same to everyone else, so claim even if every bid has lost.
Exit codes: 0 all received, 1 some refused or unconfirmed, or the claim period is over, 3 no result
yet, some not yet known, or too few nodes listed the key's bids.")]
pub struct Arguments {
    #[command(flatten)]
    claim_options: ClaimOptions,
    #[command(flatten)]
    options: Options,
}

#[derive(clap::Args)]
pub struct ClaimOptions {
    /// Wait for the result, and retry until every declaration has an answer or the round has ended.
    /// A duration limits both.
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    #[arg(num_args = 0..=1, default_missing_value = "8760h")]
    wait: Option<Duration>,
    /// Declare only this lane. Repeat the option for several. Everyone sees which lanes are declared.
    #[arg(long = "lane", value_name = "LANE_ID")]
    lane_ids: Vec<String>,
    /// Also declare the bids that were sent from another device. Otherwise only a terminal is asked.
    #[arg(long)]
    confirm_recovered: bool,
    /// Show the lanes, and declare nothing.
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    send_options: SendOptions,
}

impl ClaimOptions {
    /// Returns the options of `claim --wait`.
    pub fn unattended(send_options: &SendOptions) -> Self {
        Self {
            wait: Some(Duration::MAX),
            lane_ids: Vec::new(),
            confirm_recovered: false,
            dry_run: false,
            send_options: send_options.clone(),
        }
    }
}

/// The declarations of a carrier.
#[derive(Serialize)]
pub struct ClaimReport<'a> {
    claim_deadline: Option<Timestamp>,
    pub claims: VerdictSummary<'a>,
    /// The bids of another device, which are not declared until the carrier confirms them.
    unconfirmed: Vec<PreviewRow<'a>>,
    /// Always empty.
    skipped: [u8; 0],
    #[serde(skip)]
    pub exit_status: ExitStatus,
}

#[derive(Serialize)]
struct PreviewRow<'a> {
    lane_id: &'a str,
    #[serde(flatten)]
    price: BidPrice,
    clearing_price: Price,
    is_qualified: bool,
    qualified_units: usize,
    #[serde(skip)]
    has_units: bool,
}

impl PreviewRow<'_> {
    fn format_cells(&self) -> [String; 4] {
        [
            self.lane_id.to_owned(),
            self.price.text.clone(),
            self.clearing_price.to_string(),
            match self.qualified_units {
                0 => "no".to_owned(),
                count if self.has_units => format!("yes for {count}"),
                _ => "yes".to_owned(),
            },
        ]
    }
}

fn format_rows(rows: &[PreviewRow]) -> String {
    let header = ["lane", "bid", "clearing price", "answer"];
    format_table(header, rows.iter().map(PreviewRow::format_cells))
}

fn describe_omitted_bids(unconfirmed: &[PreviewRow]) -> String {
    match unconfirmed.len() {
        0 => String::new(),
        count => format!(
            "\n{}\nNOT DECLARED, since they are from another device: {count}. If they are yours, run \
             `tally carrier claim --confirm-recovered`. {STOLEN_KEY_ADVICE}\n",
            format_rows(unconfirmed)
        ),
    }
}

impl ClaimReport<'_> {
    /// Returns the lanes whose bid is from another device, and is not declared.
    pub fn list_unconfirmed_ids(&self) -> impl Iterator<Item = &str> {
        self.unconfirmed.iter().map(|row| row.lane_id)
    }
}

/// The lanes of `--lane`, or all.
struct LaneFilter<'a>(&'a [String]);

impl LaneFilter<'_> {
    fn contains(&self, session: &Session, lane: LaneIndex) -> bool {
        self.0.is_empty() || self.0.contains(&session.get_lane(lane).id)
    }
}

/// The declarations of one carrier in a round that has a result.
pub struct Claimant<'a> {
    session: &'a Session,
    pub carrier: Carrier,
    /// Those of the book's lanes, except any that another command has added meanwhile.
    summaries: KnownSummaries,
    filter: LaneFilter<'a>,
    deadline: Option<Timestamp>,
    /// Whether the book has the bids of the other devices.
    is_complete: bool,
}

impl<'a> Claimant<'a> {
    fn get_clearing_step(&self, lane: LaneIndex) -> Option<u16> {
        self.summaries.get(&lane)?.clearing_step
    }

    /// Loads the summaries of the book's lanes, to which a recovery can add.
    fn load_summaries(&mut self) -> anyhow::Result<()> {
        let lanes = self.carrier.book.lanes().keys();
        if lanes.clone().any(|lane| !self.summaries.contains_key(lane)) {
            self.summaries = self.session.get_own_summaries(lanes.copied())?;
        }
        Ok(())
    }

    fn list_cleared_ids(&self) -> HashSet<&'a String> {
        (self.carrier.book.lanes().iter())
            .filter(|(lane, saved)| {
                saved.may_be_counted() && self.get_clearing_step(**lane).is_some()
            })
            .map(|(lane, _)| &self.session.get_lane(*lane).id)
            .collect()
    }

    fn list_undeclared_bids(&self) -> Vec<UndeclaredBid> {
        let mut bids = self.carrier.book.list_undeclared_bids(&self.summaries);
        bids.retain(|bid| self.filter.contains(self.session, bid.lane));
        bids
    }

    fn list_unconfirmed_lanes(&self) -> Vec<LaneIndex> {
        let mut lanes = self.carrier.book.list_unconfirmed_lanes(&self.summaries);
        lanes.retain(|lane| self.filter.contains(self.session, *lane));
        lanes
    }

    /// Returns each lane of [`Self::list_unconfirmed_lanes`] with the price of its bid.
    fn list_unconfirmed_bids(&self) -> Vec<LaneStep> {
        let lanes = self.list_unconfirmed_lanes().into_iter();
        Vec::from_iter(lanes.map(|lane| (lane, self.carrier.book.lanes()[&lane].steps())))
    }

    /// Confirms those of `bids` that the book still has.
    fn confirm_bids(&mut self, bids: &[LaneStep]) {
        for (lane, step) in bids {
            if self.carrier.book.lanes().get(lane).map(SavedLane::steps) == Some(*step) {
                self.carrier.book.confirm_bid(*lane);
            }
        }
    }

    fn list_rows(&self, lanes: impl IntoIterator<Item = LaneIndex>) -> Vec<PreviewRow<'a>> {
        let create_row = |lane: LaneIndex| {
            let (terms, steps) = (
                self.session.get_lane(lane),
                self.carrier.book.lanes()[&lane].steps(),
            );
            let clearing_step = self.get_clearing_step(lane)?;
            let qualified_units = (steps.as_slice()).partition_point(|step| *step <= clearing_step);
            Some(PreviewRow {
                lane_id: &terms.id,
                price: BidPrice::new(terms, steps),
                clearing_price: terms.get_price(clearing_step),
                is_qualified: qualified_units > 0,
                qualified_units,
                has_units: !terms.max_units.is_one(),
            })
        };
        lanes.into_iter().filter_map(create_row).collect()
    }

    fn describe_deadline(&self) -> String {
        self.deadline.map_or(String::new(), |time| {
            let condition = match time < get_wall_time() {
                true => ", plus any time without a quorum",
                false => "",
            };
            format!("The claim period ends {}{condition}.", format_time(time))
        })
    }

    fn print_preview(&self, output: &Output) -> ExitStatus {
        let mut lanes = self.carrier.book.list_open_lanes(&self.summaries);
        lanes.retain(|lane| self.filter.contains(self.session, *lane));
        let rows = self.list_rows(lanes);
        let (round, unconfirmed) = (
            &self.session.round,
            self.list_rows(self.list_unconfirmed_lanes()),
        );
        let value = serde_json::json!({
            "round": round.id(),
            "claim_deadline": self.deadline,
            "lanes": rows,
            "unconfirmed": unconfirmed,
        });
        output.print_result(&value, || {
            format!(
                "{}\n{}\nLanes to declare in {}: {}. Nothing was declared.\n{}{}",
                format_rows(&rows),
                round.manifest().award_rule.description(),
                self.session.describe_round(),
                rows.len(),
                describe_omitted_bids(&unconfirmed),
                self.describe_deadline()
            )
        });
        ExitStatus::Success
    }

    fn declare_bids(&mut self, options: &SendOptions, output: &Output) -> anyhow::Result<()> {
        let (session, key) = (self.session, self.carrier.key.public_key());
        let bids = self.list_undeclared_bids();
        for item in prove_in_parallel(&bids, output.start_progress("Proving"), |bid| {
            Ok(bid.prepare_declaration(&session.round, &key, &mut create_rng())?)
        })? {
            self.carrier.book.insert_claim(&item)?;
        }
        if self.list_cleared_ids().is_empty() {
            return Ok(());
        }
        let carrier = &mut self.carrier;
        send_items(
            session,
            carrier,
            ItemKind::Claim,
            self.deadline,
            options,
            output,
        )?;
        let mut claims =
            (carrier.book.lanes().values()).filter_map(|saved| saved.get_item(ItemKind::Claim));
        // Another device has declared at the same time, and its declarations are the ones that count.
        if claims.any(|claim| claim.verdict().reason() == Some(Reason::Duplicate)) {
            let scope = RecoveryScope::ClosedSet;
            self.is_complete &= recover_items(session, carrier, scope, options, output).is_ok();
        }
        Ok(())
    }

    /// Takes the `result` of a recovery. If that has failed, the saved bids are still declared.
    fn finish_recovery(
        &mut self,
        result: anyhow::Result<()>,
        output: &Output,
    ) -> anyhow::Result<()> {
        let Err(error) = result else {
            self.is_complete = true;
            return Ok(());
        };
        if let Some(cause) = ExitStatus::find_cause(&error) {
            self.session.check_not_abandoned(cause)?;
        }
        if !self
            .carrier
            .book
            .lanes()
            .values()
            .any(SavedLane::may_be_counted)
        {
            return Err(error);
        }
        output.print_message(&format!(
            "Warning: bids from other devices may be missing, so run the command again: {error:#}."
        ));
        Ok(())
    }

    /// Returns the verdicts on the bids.
    pub fn summarize_bids(&self) -> VerdictSummary<'a> {
        VerdictSummary::new(self.session, &self.carrier, ItemKind::Bid, Some(false))
    }

    pub fn create_report(&self) -> ClaimReport<'a> {
        let claims = VerdictSummary::new(self.session, &self.carrier, ItemKind::Claim, Some(false));
        let unconfirmed = self.list_rows(self.list_unconfirmed_lanes());
        ClaimReport {
            exit_status: match claims.get_exit_status() {
                _ if !self.is_complete => ExitStatus::Unavailable,
                ExitStatus::Success if !unconfirmed.is_empty() => ExitStatus::Failed,
                status => status,
            },
            claim_deadline: self.deadline,
            claims,
            unconfirmed,
            skipped: [],
        }
    }

    pub fn format_text(&self, report: &ClaimReport) -> String {
        match self.list_cleared_ids().len() {
            0 => format!(
                "This key has no counted bid on a cleared lane of {}, so there is nothing to claim.",
                self.session.describe_round()
            ),
            _ => format!(
                "{}An accepted declaration is not an award: `tally carrier awards` shows those after the claim period.\n{}{}",
                report.claims.format_text(self.session),
                describe_omitted_bids(&report.unconfirmed),
                self.describe_deadline()
            ),
        }
    }

    fn print_result(&self, output: &Output) -> ExitStatus {
        let report = self.create_report();
        output.print_result(&report, || self.format_text(&report));
        report.exit_status
    }
}

/// Locks the carrier's state, and adds the bids of its other devices.
fn load_claimant<'a>(
    session: &'a Session,
    arguments: &'a ClaimOptions,
    output: &Output,
) -> anyhow::Result<Claimant<'a>> {
    let status = session.get_committee_status();
    let has_ended = status.is_some_and(|status| status.round > session.round.id());
    let mut claimant = Claimant {
        session,
        carrier: session.lock_carrier()?,
        is_complete: false,
        summaries: KnownSummaries::new(),
        filter: LaneFilter(&arguments.lane_ids),
        deadline: status
            .filter(|status| status.round == session.round.id())
            .and_then(|status| status.claim_deadline),
    };
    claimant.load_summaries()?;
    let saved_ids = claimant.list_cleared_ids();
    let can_declare = !arguments.dry_run
        && !has_ended
        && !claimant.carrier.book.has_undecided_items(ItemKind::Bid)
        && (arguments.wait.is_some() || arguments.lane_ids.iter().all(|id| saved_ids.contains(id)));
    let scope = match arguments.dry_run {
        true => RecoveryScope::DryRun,
        false => RecoveryScope::ClosedSet,
    };
    let options = &arguments.send_options;
    let timeout = if can_declare {
        let undeclared_count = claimant.list_undeclared_bids().len();
        get_list_timeout(claimant.deadline, get_wall_time(), undeclared_count)
    } else {
        Duration::MAX
    };
    let mut result = recover_items_within(
        session,
        &mut claimant.carrier,
        scope,
        timeout,
        options,
        output,
    );
    if result.as_ref().is_err_and(anyhow::Error::is::<Elapsed>) {
        claimant.declare_bids(options, output)?;
        result = recover_items(session, &mut claimant.carrier, scope, options, output);
    }
    let loading = claimant.load_summaries();
    claimant.finish_recovery(result.and(loading), output)?;
    let cleared_ids = claimant.list_cleared_ids();
    for id in (arguments.lane_ids.iter()).filter(|id| !cleared_ids.contains(id)) {
        let message = format!(
            "--lane {id:?} is not a cleared lane with a counted bid; see `tally carrier awards`"
        );
        // A command that starts before the result cannot know which lanes will clear.
        if arguments.wait.is_none() {
            return Err(LaneError::new(id, message).into_error());
        }
        output.print_message(&format!("Warning: {message}."));
    }
    if arguments.confirm_recovered {
        claimant.confirm_bids(&claimant.list_unconfirmed_bids());
    }
    let unconfirmed = claimant.list_rows(claimant.list_unconfirmed_lanes());
    let is_declared = claimant.list_undeclared_bids().is_empty() && unconfirmed.is_empty();
    if !is_declared && has_ended {
        return Err(ExitStatus::Failed.attach(anyhow!(
            "the claim period of {} is over; `tally carrier awards` shows the outcome",
            session.describe_round()
        )));
    }
    Ok(claimant)
}

/// Makes one attempt to declare the bids of a round that has a result, without asking anything.
pub fn declare_saved_bids<'a>(
    session: &'a Session,
    options: &'a ClaimOptions,
    output: &Output,
) -> anyhow::Result<Claimant<'a>> {
    session.get_own_summaries([])?;
    let mut claimant = load_claimant(session, options, output)?;
    claimant.declare_bids(&options.send_options, output)?;
    Ok(claimant)
}

/// Waits for the result if the arguments say so, and declares the bids unless it is a dry run.
pub fn claim_round<'a>(
    session: &'a mut Session,
    arguments: &'a ClaimOptions,
    retry: &Retry,
    output: &Output,
) -> anyhow::Result<Claimant<'a>> {
    let carrier = retry.run_step(|| session.may_be_running(), || session.read_carrier())?;
    let lanes = Vec::from_iter(carrier.book.lanes().keys().copied());
    drop(carrier);
    if arguments.wait.is_some() {
        let lanes = &session.round.manifest().lanes;
        let known_ids: HashSet<_> = lanes.iter().map(|lane| &lane.id).collect();
        if let Some(id) = (arguments.lane_ids.iter()).find(|id| !known_ids.contains(id)) {
            let message = format!(
                "--lane {id:?} is not a lane of {}",
                session.describe_round()
            );
            return Err(LaneError::new(id, message).into_error());
        }
        session.wait_for_result(retry.get_remaining_time(), output)?;
    }
    let (session, send_options) = (&*session, &arguments.send_options);
    let may_be_running = || session.may_be_running();
    retry.run_step(may_be_running, || {
        session.get_own_summaries(lanes.iter().copied())
    })?;
    let load_claimant = || load_claimant(session, arguments, output);
    if arguments.dry_run {
        return retry.run_step(may_be_running, load_claimant);
    }

    let (mut confirmed_bids, mut declined_bids) = (Vec::new(), Vec::new());
    retry.run_step(may_be_running, || {
        let mut claimant = load_claimant()?;
        claimant.confirm_bids(&confirmed_bids);
        let check_step = |is_finished: bool, cause: &'static str| match is_finished
            || retry.get_remaining_time().is_zero()
            || !may_be_running()
        {
            true => Ok(()),
            false => Err(ExitStatus::Unavailable.attach(anyhow!(cause))),
        };
        let declare_bids = |claimant: &mut Claimant| {
            claimant.declare_bids(send_options, output)?;
            let is_decided = !claimant.carrier.book.has_undecided_items(ItemKind::Claim);
            check_step(is_decided, "some declarations have no answer")
        };
        // The question follows this device's declarations, so that it cannot make them late.
        declare_bids(&mut claimant)?;
        let unconfirmed = claimant.list_unconfirmed_bids();
        if !unconfirmed.is_empty() && unconfirmed != declined_bids {
            let table = format_rows(&claimant.list_rows(claimant.list_unconfirmed_lanes()));
            let question =
                format!("{table}\nThese bids are from another device. Are they all yours?");
            // An unanswered question must not block other commands, which may change the book meanwhile.
            claimant.carrier.release_lock();
            match output.ask_confirmation(&question) {
                Some(true) => confirmed_bids.extend(unconfirmed),
                _ => declined_bids = unconfirmed,
            }
            claimant.carrier = session.read_carrier()?;
            claimant.confirm_bids(&confirmed_bids);
            if !claimant.list_undeclared_bids().is_empty() {
                claimant.carrier = session.lock_carrier()?;
                claimant.confirm_bids(&confirmed_bids);
                declare_bids(&mut claimant)?;
            }
        }
        check_step(
            claimant.is_complete,
            "bids from other devices may be missing",
        )?;
        Ok(claimant)
    })
}

pub fn run(arguments: Arguments, output: &Output) -> anyhow::Result<ExitStatus> {
    let (options, arguments) = (&arguments.options, &arguments.claim_options);
    let retry = Retry::new(
        options.committee.load()?,
        arguments.wait.unwrap_or_default(),
        output,
    );
    let open_session =
        |round| retry.run_step(|| true, || Session::open(options.clone(), round, output));
    let mut session = open_session(DefaultRound::LatestKnownFrom(Phase::Bidding))?;
    loop {
        // One node suffices to declare the saved bids, but not to show that their round is the latest.
        let is_round_known = session.status.is_some() || options.round.is_some();
        let round = session.round.id();
        let result = claim_round(&mut session, arguments, &retry, output);
        let latest =
            (!is_round_known).then(|| open_session(DefaultRound::LatestFrom(Phase::Bidding)));
        let is_round_known = match latest.transpose() {
            Ok(Some(latest)) if latest.round.id() != round => {
                drop(result);
                session = latest;
                continue;
            }
            latest => latest.is_ok(),
        };
        let status = match arguments.dry_run {
            true => result?.print_preview(output),
            false => result?.print_result(output),
        };
        return Ok(if is_round_known {
            status
        } else {
            ExitStatus::Unavailable
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_get_no_time_that_the_declarations_may_need() {
        for (deadline_ms, expected_s) in [
            (None, 0),
            (Some(6_000), 0),
            (Some(35_000), 10),
            (Some(900_000), 30),
        ] {
            let timeout = get_list_timeout(deadline_ms.map(Timestamp), Timestamp(0), 1);
            assert_eq!(timeout, Duration::from_secs(expected_s), "{deadline_ms:?}");
        }
    }

    #[test]
    fn lists_precede_a_large_upload_briefly_near_the_deadline() {
        for (deadline_ms, expected_ms) in [
            (None, 1_875),
            (Some(2_000), 250),
            (Some(9_000), 1_125),
            (Some(16_000), 1_875),
            (Some(35_000), 10_000),
        ] {
            let timeout = get_list_timeout(deadline_ms.map(Timestamp), Timestamp(0), 300);
            assert_eq!(
                timeout,
                Duration::from_millis(expected_ms),
                "{deadline_ms:?}"
            );
        }
    }
}
