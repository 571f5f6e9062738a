//! Computes an ended round's outcomes again, with a replica that has the stored log and no peers.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rand_chacha::ChaCha20Rng;
use tally_protocol::{RoundId, SigningKey, VerifiedRound};
use tally_replica::{
    Action, Backend, Batch, BatchId, BatchSource, CacheWrite, Config, Driver, Event, Job,
    JobOutput, Limits, Now, Policy, Replica, ShardReplica,
};

use crate::EndedRound;
use crate::Store;
use crate::client::Client;

/// The simulated time without a job after which the stored log or its batches are exhausted.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const TIME_STEP: Duration = Duration::from_millis(100);

/// Hides the stored outcomes, which may have gaps.
struct OnlyBatches<'a>(&'a dyn BatchSource);

impl BatchSource for OnlyBatches<'_> {
    fn read_batch(&self, id: &BatchId) -> Option<Arc<Batch>> {
        self.0.read_batch(id)
    }
}

fn run_jobs(
    jobs: Vec<Job>,
    files: &dyn BatchSource,
    create_rng: impl Fn() -> ChaCha20Rng,
) -> Vec<JobOutput> {
    std::thread::scope(|scope| {
        let spawn_job = |job: Job| {
            let mut rng = create_rng();
            scope.spawn(move || job.run(&OnlyBatches(files), &mut rng))
        };
        let threads = Vec::from_iter(jobs.into_iter().map(spawn_job));
        let outputs = threads.into_iter().map(|thread| thread.join());
        outputs
            .map(|output| output.expect("no job panics"))
            .collect()
    })
}

impl<S: Store> Client<S> {
    /// Returns `None` if this node took no part in the round.
    fn create_replica(&self, stored: &EndedRound<S::Files>, now: Now) -> Result<Option<Driver>> {
        let (storage, round) = (&self.inventory.storage, stored.checkpoint.statement.round);
        let (signers, key) = self.inventory.load_signer(round, &stored.plan)?;
        let (chain, mut state) = (storage.get_chain(), storage.read_log_state(stored)?);
        let is_signer = |key: &SigningKey| signers.find_node(&key.public_key()).is_some();
        let Some(identity) = key.filter(|key| is_signer(key) && !state.commits.is_empty()) else {
            return Ok(None);
        };
        let config = Config {
            committee: chain.get_round_committee(round).without_chain(),
            has_machines: false,
            identity,
            policy: Policy::default(),
            limits: Limits {
                snapshot_bid_count: usize::MAX,
                ..Limits::default()
            },
            worker_count: self.audit_thread_count,
            backend: Backend::detect(),
        };
        let rng = Box::new(self.create_rng());
        if let Some((shard, certified)) = storage.shard().zip(stored.plan.round.clone()) {
            let verified = Arc::new(VerifiedRound::new(&config.committee, certified)?);
            return Ok(Some(
                ShardReplica::new(config, verified, shard, state, rng, now).into(),
            ));
        }
        // The replica takes only its round from this, since it sends nothing.
        let mut previous = stored.checkpoint.clone();
        previous.statement.round = RoundId(round.0 - 1);
        state.checkpoints = vec![previous];
        Ok(Some(Replica::new(config, state, rng, now).into()))
    }

    /// Executes as much of the log of `stored` as this node has, at most once per run, and passes the
    /// outcomes to `store_write`.
    pub async fn replay_log(
        &self,
        stored: &EndedRound<S::Files>,
        mut store_write: impl FnMut(CacheWrite) -> Result<()>,
    ) -> Result<()> {
        let (round, mut now) = (
            stored.checkpoint.statement.round,
            self.inventory.storage.get_now(),
        );
        if self.replayed_rounds.borrow().contains(&round) {
            return Ok(());
        }
        if let Some(mut replica) = self.create_replica(stored, now)? {
            tracing::info!(%round, "executing the log of an ended round again, for its receipts");
            let (mut idle_time, mut is_complete) = (Duration::ZERO, false);
            while idle_time < IDLE_TIMEOUT && !is_complete {
                self.sleep(Duration::ZERO).await;
                self.wait_until_close_passes().await;
                // The replica would log the round's events as if they happened now.
                let _guard =
                    tracing::subscriber::set_default(tracing::subscriber::NoSubscriber::new());
                let mut jobs = Vec::new();
                for action in replica.poll_actions(now) {
                    match action {
                        Action::Run(job) => jobs.push(job),
                        Action::WriteCache(write) => {
                            is_complete |= matches!(write, CacheWrite::BlockCount(_));
                            store_write(write)?;
                        }
                        _ => {}
                    }
                }
                idle_time = if jobs.is_empty() {
                    idle_time + TIME_STEP
                } else {
                    Duration::ZERO
                };
                for output in run_jobs(jobs, &*stored.files, || self.create_rng()) {
                    replica.handle_event(now, Event::JobDone(output));
                }
                now = Now {
                    monotonic: now.monotonic + TIME_STEP,
                    wall: now.wall + TIME_STEP,
                };
            }
        }
        self.replayed_rounds.borrow_mut().insert(round);
        Ok(())
    }
}
