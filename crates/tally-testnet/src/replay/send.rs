//! Sends submissions open-loop: each at its scheduled time, whatever became of the earlier ones.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tally_client::{Client, ClientError, Profile, SubmitOptions};
use tally_protocol::api::ItemStatus;
use tally_protocol::{Committee, PublicKey, Submission, Timestamp, VerifiedRound};
use tokio::task::JoinSet;

use super::prepare::ScheduledSubmission;
use super::traces::Traces;
use crate::history::RowEvidence;
use crate::progress::Progress;
use crate::run::{RowAnswer, RowOutcome};
use crate::{get_wall_time_ms, lock_mutex, sleep_until_wall_time};

/// The replay, not the client, decides when to stop waiting for a verdict.
const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(30 * 86_400);

/// The peak rate that one client's connections carry. A connection is one task, and among too many
/// waiting submissions it is polled too rarely to sustain its rate (`journal/scale.md`).
const SUBMISSIONS_PER_CLIENT_SECOND: usize = 1_500;
/// Each client probes every node, and needs file descriptors for each.
const MAX_CLIENT_COUNT: usize = 32;

/// Returns enough clients for the busiest second of `submissions`, and at least one.
pub(super) fn create_clients(
    committee: &Committee,
    submissions: &[ScheduledSubmission],
) -> Result<Arc<[Client]>, ClientError> {
    let get_second = |scheduled: &ScheduledSubmission| scheduled.send_at_ms.div_euclid(1_000);
    let seconds = submissions.chunk_by(|left, right| get_second(left) == get_second(right));
    let peak_rate = seconds.map(<[_]>::len).max().unwrap_or(1);
    let client_count = peak_rate.div_ceil(SUBMISSIONS_PER_CLIENT_SECOND);
    (0..client_count.min(MAX_CLIENT_COUNT))
        .map(|_| Client::with_profile(committee.clone(), Profile::Pooled))
        .collect()
}

#[derive(Clone)]
pub(super) struct Sender {
    /// They take submissions in turn.
    pub(super) clients: Arc<[Client]>,
    /// The clients of the carriers that have their own.
    pub(super) separate_clients: Arc<HashMap<PublicKey, Client>>,
    pub(super) round: Arc<VerifiedRound>,
    pub(super) close_time: Timestamp,
    /// The rows that were sent, by index. One generator of many sends few of a workload's rows.
    pub(super) outcomes: Arc<Mutex<HashMap<usize, RowOutcome>>>,
    /// One entry per workload row with `--history`, and otherwise none.
    pub(super) evidence: Arc<Mutex<Vec<RowEvidence>>>,
    pub(super) traces: Traces,
    pub(super) progress: Progress,
}

impl Sender {
    /// Starts every submission on time, and returns the tasks that still wait for verdicts.
    pub(super) async fn send_submissions(
        self,
        submissions: Vec<ScheduledSubmission>,
    ) -> JoinSet<()> {
        // A carrier has fetched the round before it bids, so its connection is open.
        for client in self.clients.iter() {
            let client = client.clone();
            tokio::spawn(async move { client.get_statuses().await });
        }
        let mut tasks = JoinSet::new();
        for (scheduled, client) in submissions.into_iter().zip(self.clients.iter().cycle()) {
            sleep_until_wall_time(self.close_time.0 as f64 + scheduled.send_at_ms as f64).await;
            let client = self
                .separate_clients
                .get(&scheduled.submissions[0].header().carrier)
                .unwrap_or(client);
            tasks.spawn(self.clone().send_submission(client.clone(), scheduled));
            while tasks.try_join_next().is_some() {}
        }
        tasks
    }

    /// Returns an entry for each of the workload's `row_count` rows, which is `None` unless it was sent.
    pub(super) fn list_outcomes(&self, row_count: usize) -> Vec<Option<RowOutcome>> {
        let mut outcomes = vec![None; row_count];
        for (index, outcome) in lock_mutex(&self.outcomes).iter() {
            outcomes[*index] = Some(*outcome);
        }
        outcomes
    }

    fn get_time_ms(&self) -> f64 {
        get_wall_time_ms() - self.close_time.0 as f64
    }

    async fn send_submission(self, client: Client, scheduled: ScheduledSubmission) {
        let ScheduledSubmission {
            submissions,
            row_indices,
            ..
        } = scheduled;
        let sent_at_ms = self.get_time_ms();
        {
            let mut outcomes = lock_mutex(&self.outcomes);
            for (index, (bid_id, _)) in row_indices
                .iter()
                .flatten()
                .zip(submissions.iter().flat_map(Submission::items))
            {
                let outcome = RowOutcome {
                    bid_id,
                    sent_at_ms,
                    answer: None,
                };
                outcomes.insert(*index, outcome);
            }
        }
        self.progress
            .update_state(|state| state.sent_count += row_indices.iter().flatten().count());
        let options = SubmitOptions {
            timeout: SUBMISSION_TIMEOUT,
            deadline: Some(self.close_time),
            round: Some(self.round.clone()),
            ..SubmitOptions::default()
        };
        let delivery =
            client.submit_with_progress(submissions, options, |index, item_index, item| {
                let row_index = row_indices[index][item_index];
                let answer = RowAnswer {
                    at_ms: self.get_time_ms(),
                    refusal: item.verdict.reason(),
                };
                match item.verdict.status() {
                    ItemStatus::Accepted => self
                        .progress
                        .update_state(|state| state.accepted_count += 1),
                    ItemStatus::Refused => {
                        self.progress.update_state(|state| state.refused_count += 1)
                    }
                    ItemStatus::Unknown => return,
                }
                if let Some(outcome) = lock_mutex(&self.outcomes).get_mut(&row_index) {
                    outcome.answer = Some(answer);
                }
                if let Some(evidence) = lock_mutex(&self.evidence).get_mut(row_index) {
                    evidence.verdict = Some(item.verdict.clone());
                }
            });
        let first_row_index = row_indices[0][0];
        let reports = self.traces.record(first_row_index, delivery).await;
        let mut items = reports.iter().flat_map(|report| &report.items);
        if items.all(|item| item.verdict.status() == ItemStatus::Accepted) {
            self.traces.remove(first_row_index);
        }
        let mut evidence = lock_mutex(&self.evidence);
        for (report, indices) in reports.iter().zip(row_indices) {
            for index in indices {
                if let Some(evidence) = evidence.get_mut(index) {
                    evidence.uploads.clone_from(&report.uploads);
                }
            }
        }
    }
}
