//! Carries a replay through the claim period, and compares the awards with the plaintext bids.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use serde::Serialize;
use tally_client::{Awards, Client, SubmitOptions, UndeclaredBid, Verdict, sign_submissions};
use tally_crypto::bid::award::Decision;
use tally_crypto::bid::derive_bid_secret;
use tally_protocol::api::{ItemStatus, Phase};
use tally_protocol::{
    CarrierIndex, ItemId, ItemKind, LaneIndex, LaneSummary, PublishedDeclarations, Ranking, Reason,
    Submission, VerifiedRound,
};
use tokio::task::JoinSet;

use super::{POLL_INTERVAL, Replay};
use crate::run::RowOutcome;
use crate::summary::compute_percentiles;
use crate::timeline::Liveness;
use crate::{create_rng, get_wall_time_ms, sleep_until_wall_time};

pub(super) const FILE_NAMES: [&str; 2] = ["declarations.csv", "declarations.json"];

/// What the carriers do after the result.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct DeclarationOptions {
    /// Declare every accepted bid, spread over this time, then wait for the end of the round and
    /// check the awards. --claim-period-ms must cover this time and the proving.
    #[arg(long)]
    pub declare_ms: Option<u32>,
    /// Start to declare this long after the close, so that several generators start together
    /// [default: once the declarations are proved].
    #[arg(long, requires = "declare_ms")]
    pub declare_at_ms: Option<u32>,
    /// The share of the carriers that do not declare.
    #[arg(long, default_value_t = 0, requires = "declare_ms")]
    #[arg(value_parser = clap::value_parser!(u32).range(0..=100))]
    pub non_declarer_percent: u32,
}

/// The step of each accepted bid that a carrier declares.
type PlainBids = BTreeMap<CarrierIndex, BTreeMap<LaneIndex, Option<u16>>>;

/// A row of `declarations.csv`. Times are relative to the close.
#[derive(Serialize)]
struct Row<'a> {
    carrier_id: &'a str,
    lane_id: &'a str,
    declaration_id: ItemId,
    status: ItemStatus,
    reason: Option<Reason>,
    send_at_ms: f64,
    answered_at_ms: Option<f64>,
}

/// What everyone can see of the declarations and notices that have one decision.
#[derive(Default, Serialize)]
struct DecisionSummary {
    count: u64,
    /// Of the 512 bits of each encrypted answer, those that are set. Four are always clear.
    answer_set_bit_count: u64,
    notice_bit_count: u64,
    notice_set_bit_count: u64,
}

/// Seals the notices, and fails if two of one lane differ in size.
fn summarize_decisions(
    round: &VerifiedRound,
    published: &PublishedDeclarations,
    awards: &Awards,
) -> Result<BTreeMap<&'static str, DecisionSummary>> {
    let count_set_bits = |bytes: &[u8]| {
        bytes
            .iter()
            .map(|byte| u64::from(byte.count_ones()))
            .sum::<u64>()
    };
    let notices = awards
        .create_publication(&published.checkpoint.statement)
        .notices;
    let ranking = Ranking::new(round, &published.declarations);
    let standings = ranking
        .list_standings()
        .filter(|standing| !standing.lanes.is_empty());
    let (mut summaries, mut sizes) = (BTreeMap::<_, DecisionSummary>::new(), HashMap::new());
    for (standing, notice) in standings.zip(&notices) {
        for (entry, sealed) in standing
            .lanes
            .iter()
            .zip(notice.statement.split_lanes(round, &standing))
        {
            let expected = *sizes.entry(entry.lane).or_insert(sealed.len());
            ensure!(
                !sealed.is_empty() && sealed.len() == expected,
                "the notices of lane {} differ in size",
                entry.lane
            );
            let name = match awards.decisions[entry.lane.0 as usize][entry.rank as usize] {
                Decision::AbovePrice => "above_price",
                Decision::Awarded => "awarded",
                Decision::Outranked => "outranked",
                Decision::Relisted => "relisted",
            };
            let summary = summaries.entry(name).or_default();
            summary.count += 1;
            summary.answer_set_bit_count += count_set_bits(entry.answer.as_flattened());
            summary.notice_bit_count += 8 * sealed.len() as u64;
            summary.notice_set_bit_count += count_set_bits(sealed);
        }
    }
    Ok(summaries)
}

/// Fails if a certified declaration contradicts its status or its plaintext bid, or if an accepted one
/// is not certified.
fn check_decisions(
    published: &PublishedDeclarations,
    awards: &Awards,
    bids: &PlainBids,
    summaries: &[LaneSummary],
    mut statuses: HashMap<(CarrierIndex, LaneIndex), ItemStatus>,
) -> Result<()> {
    for (index, (lane, decisions)) in published
        .declarations
        .lanes
        .iter()
        .zip(&awards.decisions)
        .enumerate()
    {
        for (&(carrier, _), decision) in lane.declarers.iter().zip(decisions) {
            let lane = LaneIndex(index as u32);
            let Some(status) = statuses.remove(&(carrier, lane)) else {
                continue;
            };
            let subject = || format!("the declaration of carrier {carrier} on lane {lane}");
            ensure!(
                status != ItemStatus::Refused,
                "{} is refused, but certified",
                subject()
            );
            let is_yes = bids[&carrier][&lane]
                .is_some_and(|step| Some(step) <= summaries[index].clearing_step);
            ensure!(
                is_yes == (*decision != Decision::AbovePrice),
                "{} has the wrong answer",
                subject()
            );
        }
    }
    let lost_count = statuses
        .values()
        .filter(|status| **status == ItemStatus::Accepted)
        .count();
    ensure!(
        lost_count == 0,
        "{lost_count} declarations have receipts, but are not certified"
    );
    Ok(())
}

impl Replay<'_> {
    fn select_bids(&self, outcomes: &[Option<RowOutcome>], summaries: &[LaneSummary]) -> PlainBids {
        let mut bids = PlainBids::new();
        for (index, (row, outcome)) in self.workload.rows.iter().zip(outcomes).enumerate() {
            let answer = outcome.as_ref().and_then(|outcome| outcome.answer.as_ref());
            if answer.is_some_and(|answer| answer.refusal.is_none())
                && summaries[row.lane.0 as usize].clearing_step.is_some()
                // A multiplier that is coprime to 100 spreads the non-declarers over the roster.
                && row.carrier.0 * 37 % 100 >= self.options.declarations.non_declarer_percent
            {
                let step = self
                    .workload
                    .get_step(self.workload.get_source_index(index));
                bids.entry(row.carrier).or_default().insert(row.lane, step);
            }
        }
        bids
    }

    fn prepare_declarations(
        &self,
        round: &VerifiedRound,
        bids: &PlainBids,
        summaries: &[LaneSummary],
    ) -> Result<Vec<(CarrierIndex, Vec<Submission>)>> {
        let (workload, options) = (self.workload, &self.options.round);
        let prepare =
            |(&carrier, steps): (&CarrierIndex, &BTreeMap<_, _>)| -> Result<(_, Vec<Submission>)> {
                let key = options.derive_carrier_key(&workload.carrier_ids[carrier.0 as usize]);
                let (public_key, root, mut rng) =
                    (key.public_key(), key.derive_root_secret(), create_rng()?);
                let mut items = Vec::new();
                for (&lane, &step) in steps {
                    let context = round.get_bid_context(&public_key, lane);
                    let bid = UndeclaredBid {
                        lane,
                        clearing_step: summaries[lane.0 as usize].clearing_step.unwrap_or_default(),
                        secret: derive_bid_secret(round.encryption_key(), &root, &context, step)?
                            .into(),
                    };
                    items.push(bid.prepare_declaration(round, &public_key, &mut rng)?);
                }
                Ok((
                    carrier,
                    sign_submissions(round.committee(), &key, ItemKind::Claim, round.id(), &items)?,
                ))
            };
        self.progress.add_message(format!(
            "proving the declarations of {} carriers",
            bids.len()
        ));
        tokio::task::block_in_place(|| bids.par_iter().map(prepare).collect())
    }

    async fn wait_for_round_end(&self, round: &VerifiedRound) -> Result<()> {
        let monitor = self.exchange.monitor;
        let wait_for_end = async {
            while monitor
                .get_round_status()
                .is_none_or(|status| status.round <= round.id())
            {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        let timeout =
            self.options.get_timeout() + Duration::from_millis(round.manifest().claim_period_ms);
        tokio::time::timeout(timeout, wait_for_end)
            .await
            .context("the round did not end")
    }

    /// Sends the declarations of `outcomes`, and checks them against the ended round.
    pub(super) async fn declare_bids(
        &self,
        round: &Arc<VerifiedRound>,
        outcomes: &[Option<RowOutcome>],
        clients: &[Client],
        duration_ms: u32,
    ) -> Result<()> {
        let summaries = clients[0].get_result_overview(round).await?.summaries.lanes;
        let (bids, workload) = (self.select_bids(outcomes, &summaries), self.workload);
        let prepared = self.prepare_declarations(round, &bids, &summaries)?;

        let close_time_ms = self.close_time_ms.borrow().unwrap_or_default();
        let declare_at_ms = self.options.declarations.declare_at_ms.unwrap_or_default();
        sleep_until_wall_time(close_time_ms + f64::from(declare_at_ms)).await;
        let (start_ms, mut tasks) = (get_wall_time_ms(), JoinSet::new());
        for (index, (carrier, submissions)) in prepared.into_iter().enumerate() {
            let send_at_ms = start_ms + f64::from(duration_ms) * index as f64 / bids.len() as f64;
            sleep_until_wall_time(send_at_ms).await;
            let client = clients[index % clients.len()].clone();
            let options = SubmitOptions {
                timeout: Duration::from_millis(round.manifest().claim_period_ms)
                    .max(SubmitOptions::default().timeout),
                round: Some(round.clone()),
                ..SubmitOptions::default()
            };
            tasks.spawn(async move {
                let reports = client.submit_all(submissions, options).await;
                let items = reports.into_iter().flat_map(|report| report.items);
                let summarize = |verdict: &Verdict| (verdict.status(), verdict.reason());
                let items: Vec<_> = items
                    .map(|item| (item.lane, item.id, summarize(&item.verdict)))
                    .collect();
                (carrier, items, send_at_ms, get_wall_time_ms())
            });
        }
        let answers = tasks.join_all().await;
        let sending_ms = get_wall_time_ms() - start_ms;
        let [table_path, summary_path] =
            FILE_NAMES.map(|name| self.options.output_directory.join(name));
        let (mut writer, mut statuses) = (csv::Writer::from_path(table_path)?, HashMap::new());
        for (carrier, items, send_at_ms, answered_at_ms) in &answers {
            for &(lane, declaration_id, (status, reason)) in items {
                statuses.insert((*carrier, lane), status);
                writer.serialize(Row {
                    carrier_id: &workload.carrier_ids[carrier.0 as usize],
                    lane_id: &workload.lanes[lane.0 as usize].id,
                    declaration_id,
                    status,
                    reason,
                    send_at_ms: (send_at_ms - close_time_ms).round(),
                    answered_at_ms: (status != ItemStatus::Unknown)
                        .then(|| (answered_at_ms - close_time_ms).round()),
                })?;
            }
        }
        writer.flush()?;

        if self.options.downloads_publications() {
            self.wait_for_round_end(round).await?;
        }
        let concluding_ms = self
            .exchange
            .monitor
            .find_phase_time(round.id(), Phase::Concluding)
            .map(|time| get_wall_time_ms() - time);
        let latencies = answers.iter().map(|(_, _, start, end)| end - start);
        let [p50, p99, max] = compute_percentiles(latencies, [0.5, 0.99, 1.0]);
        let mut summary = serde_json::json!({
            "carrier_count": answers.len(),
            "declaration_count": statuses.len(),
            "accepted_count": statuses.values().filter(|status| **status == ItemStatus::Accepted).count(),
            "sent_at_ms": start_ms - close_time_ms,
            "sending_ms": sending_ms,
            "receipt_p50_ms": p50,
            "receipt_p99_ms": p99,
            "receipt_max_ms": max,
            "concluding_ms": concluding_ms,
        });
        std::fs::write(&summary_path, format!("{summary:#}\n"))?;

        let unknown_count = statuses
            .values()
            .filter(|status| **status == ItemStatus::Unknown)
            .count();
        ensure!(
            unknown_count == 0 || self.get_liveness() != Liveness::Required,
            "{unknown_count} declarations have no verdict, although a quorum is running"
        );
        if !self.options.downloads_publications() {
            return Ok(());
        }

        let key = &self.exchange.deployment.exchange_key;
        let mut published = clients[0].get_declarations(round, key).await?;
        let is_only_generator = self.options.get_generator().count == 1;
        if !is_only_generator {
            for lane in &mut Arc::make_mut(&mut published.declarations).lanes {
                (lane.declarers).retain(|(carrier, _)| bids.contains_key(carrier));
            }
        }
        let declarations = &published.declarations;
        let awards =
            tokio::task::block_in_place(|| Awards::derive(round, key, &summaries, declarations))?;
        if is_only_generator {
            let decisions =
                tokio::task::block_in_place(|| summarize_decisions(round, &published, &awards))?;
            summary["decisions"] = serde_json::to_value(decisions)?;
            std::fs::write(summary_path, format!("{summary:#}\n"))?;
        }
        check_decisions(&published, &awards, &bids, &summaries, statuses)
    }
}
