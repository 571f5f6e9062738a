//! Opens the round and fixes its close so that every bid is encrypted before the first is due.
//!
//! The manifest states the close before the keys exist, and encryption needs the keys. So the close
//! comes from an estimate, and an extension corrects it if preparation overruns. Load generators
//! do not talk to each other: each one extends the round if it is behind, and all of them follow
//! the close that the nodes report.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, bail};
use tally_protocol::{Manifest, RoundId, Timestamp, VerifiedRound};

use super::prepare::{ScheduledSubmission, measure_encryption_rate, prepare_submissions};
use super::round::{Exchange, POLL_INTERVAL};
use super::{CrowdOptions, RoundOptions};
use crate::get_wall_time_ms;
use crate::progress::{Progress, Stage};
use crate::run::Generator;
use crate::workload::Workload;

/// The time in which an extension must be adopted.
const EXTENSION_ALLOWANCE_MS: f64 = 4_000.0;
/// The time between fixing the schedule and its first event.
const START_ALLOWANCE_MS: f64 = 300.0;
/// The blocks of approval and key generation, without their computation.
const KEY_GENERATION_LATENCY_MS: f64 = 3_500.0;
/// The factor between the reserved and the estimated time of encryption.
const ENCRYPTION_MARGIN: f64 = 1.25;

/// A round that is ready for its first bid.
pub(super) struct PreparedRound {
    pub(super) round: Arc<VerifiedRound>,
    pub(super) submissions: Vec<ScheduledSubmission>,
    pub(super) close_time: Timestamp,
    pub(super) key_generation_ms: f64,
    pub(super) encryption_ms: f64,
}

pub(super) struct Scheduler<'a> {
    pub(super) exchange: &'a Exchange<'a>,
    pub(super) round_id: RoundId,
    pub(super) workload: &'a Arc<Workload>,
    pub(super) options: &'a RoundOptions,
    pub(super) generator: Generator,
    pub(super) crowd: CrowdOptions,
    /// Replaces the estimate of the time until every bid is encrypted.
    pub(super) preparation_s: Option<u32>,
    /// How many of the nodes share this machine's cores.
    pub(super) local_node_count: usize,
    pub(super) progress: &'a Progress,
}

impl Scheduler<'_> {
    pub(super) async fn prepare_round(&self, manifest: &Manifest) -> Result<PreparedRound> {
        let layout = manifest.get_layout()?;
        let rate = tokio::task::spawn_blocking(move || measure_encryption_rate(layout)).await??;
        let row_count = self.progress.update_state(|state| state.row_count);
        // Each node checks the roster and every dealing. Costs are in encryptions of one bid.
        let node_count = self.exchange.deployment.committee.node_count();
        let node_cost =
            (node_count * node_count) as f64 / 2.0 + manifest.carriers.len() as f64 / 200.0;
        let cost = ENCRYPTION_MARGIN * row_count as f64 + node_cost * self.local_node_count as f64;
        let close_time = self.choose_close_time(match self.preparation_s {
            Some(seconds) => f64::from(seconds) * 1e3,
            None => KEY_GENERATION_LATENCY_MS + cost / rate * 1e3,
        });

        self.progress.set_stage(Stage::KeyGeneration);
        let start = Instant::now();
        let preparation = async {
            if self.generator.number == 1 {
                self.exchange
                    .open_round(
                        self.round_id,
                        Manifest {
                            close_time,
                            ..manifest.clone()
                        },
                    )
                    .await?;
            }
            let terms = self.exchange.wait_for_keys(self.round_id).await?;
            let mut certified = terms.certified().clone();
            Arc::make_mut(&mut certified.manifest).carriers = manifest.carriers.clone();
            let round = (VerifiedRound::new(terms.committee(), certified).ok())
                .filter(|round| round.manifest().lanes == manifest.lanes);
            let Some(round) = round.map(Arc::new) else {
                bail!(
                    "round {} has other lanes or carriers than this workload and carrier seed",
                    self.round_id
                );
            };
            let key_generation_ms = start.elapsed().as_secs_f64() * 1e3;
            self.progress.set_stage(Stage::Encrypting);
            let submissions = self.encrypt_rows(&round).await?;
            self.progress.set_stage(Stage::Replaying);
            let encryption_ms = start.elapsed().as_secs_f64() * 1e3 - key_generation_ms;
            Ok(PreparedRound {
                round,
                submissions,
                close_time,
                key_generation_ms,
                encryption_ms,
            })
        };
        // An extension that is under way is awaited, so that none changes the close afterwards.
        let (prepared, ()) = tokio::try_join!(preparation, self.extend_while_preparing(rate))?;
        Ok(PreparedRound {
            close_time: self.fix_close_time().await?,
            ..prepared
        })
    }

    async fn encrypt_rows(&self, round: &Arc<VerifiedRound>) -> Result<Vec<ScheduledSubmission>> {
        let (workload, round, generator) =
            (Arc::clone(self.workload), Arc::clone(round), self.generator);
        let (options, progress) = (self.options.clone(), self.progress.clone());
        let submission_size = self.crowd.get_submission_size();
        let encrypt = move || {
            prepare_submissions(
                &workload,
                &round,
                &options,
                generator,
                submission_size,
                &progress,
            )
        };
        tokio::task::spawn_blocking(encrypt).await?
    }

    /// Returns how long before the close an unprepared generator must propose an extension. With
    /// other generators, it must be adopted before they send their first bid.
    fn get_decision_lead_ms(&self) -> f64 {
        let lead_ms = if self.generator.count > 1 {
            self.crowd.get_lead_ms(self.workload)
        } else {
            0
        };
        lead_ms as f64 + EXTENSION_ALLOWANCE_MS
    }

    fn choose_close_time(&self, preparation_ms: f64) -> Timestamp {
        let lead_ms = self.crowd.get_lead_ms(self.workload) as f64 + START_ALLOWANCE_MS;
        let lead_ms = lead_ms.max(self.get_decision_lead_ms());
        Timestamp((get_wall_time_ms() + preparation_ms + lead_ms) as u64)
    }

    async fn extend_round(&self, preparation_ms: f64) -> Result<()> {
        self.progress
            .add_message("preparation overruns its estimate: extending the round".into());
        let close_time = self.choose_close_time(preparation_ms + EXTENSION_ALLOWANCE_MS);
        self.exchange.extend_round(self.round_id, close_time).await
    }

    async fn extend_while_preparing(&self, calibrated_rate: f64) -> Result<()> {
        let mut encryption_start = Instant::now();
        while self.progress.update_state(|state| state.stage) < Stage::Replaying {
            let (prepared_count, row_count) = self
                .progress
                .update_state(|state| (state.prepared_count, state.row_count));
            if prepared_count == 0 {
                encryption_start = Instant::now();
            }
            if let Some(close_time) = self.exchange.find_close_time(self.round_id)
                && get_wall_time_ms() + self.get_decision_lead_ms() > close_time.0 as f64
            {
                let seconds = encryption_start.elapsed().as_secs_f64();
                let rate = if seconds > 1.0 {
                    prepared_count as f64 / seconds
                } else {
                    calibrated_rate
                };
                let remaining_ms = (row_count - prepared_count) as f64 / rate * 1e3;
                self.extend_round(ENCRYPTION_MARGIN * remaining_ms).await?;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Returns a close that leaves the whole lead time. Other generators can move it until just
    /// before the schedule starts.
    async fn fix_close_time(&self) -> Result<Timestamp> {
        let lead_ms = self.crowd.get_lead_ms(self.workload) as f64;
        let mut timely_close = None;
        loop {
            if let Some(close_time) = self.exchange.find_close_time(self.round_id) {
                let slack_ms = close_time.0 as f64 - lead_ms - get_wall_time_ms();
                if slack_ms < 0.0 && timely_close != Some(close_time) {
                    self.extend_round(0.0).await?;
                    continue;
                }
                timely_close = Some(close_time);
                self.progress
                    .update_state(|state| state.close_time_ms = Some(close_time.0 as f64));
                if self.generator.count == 1 || slack_ms < START_ALLOWANCE_MS {
                    return Ok(close_time);
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
