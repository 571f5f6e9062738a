//! The threads that run the replica's jobs and read stored batches for it.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::JoinHandle;
use std::time::Instant;

use anyhow::{Context, Result, anyhow};
use crossbeam_channel::{Sender, bounded};
use parking_lot::Mutex;
use rand_chacha::ChaCha20Rng;
use rand_core::{SeedableRng, UnwrapErr};
use rayon::{ThreadBuilder, ThreadPool, ThreadPoolBuilder};
use tally_protocol::{NodeId, NodeSet};
use tally_replica::{BatchId, Envelope, Event, Job, Message};

use crate::current_round::RoundBatches;
use crate::inbox::Inbox;
use crate::job_queue::JobQueue;
use crate::memory::{receive_messages, release_pool_memory};
use crate::metrics::Metrics;
use crate::transport::Transport;

/// At this niceness a worker gets about a tenth of a core that an I/O thread also wants.
pub(crate) const WORKER_NICENESS: i32 = 10;
const READER_COUNT: usize = 2;
const MAX_QUEUED_READS: usize = 16_384;

/// The operating system's random number generator.
pub(crate) const SYSTEM_RNG: UnwrapErr<getrandom::SysRng> = UnwrapErr(getrandom::SysRng);

/// Starts a thread whose error or panic stops the node.
pub(crate) fn spawn_thread(
    name: &'static str,
    inbox: &Arc<Inbox>,
    body: impl FnOnce() -> Result<()> + Send + 'static,
) -> Result<JoinHandle<()>> {
    let inbox = inbox.clone();
    let supervise = move || {
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(body));
        if let Err(error) = result.unwrap_or_else(|_| Err(anyhow!("the {name} thread panicked"))) {
            inbox.stop_node(Err(error));
        }
    };
    let thread = std::thread::Builder::new()
        .name(name.to_owned())
        .spawn(supervise);
    thread.with_context(|| format!("cannot start a {name} thread"))
}

/// Raises the niceness of this thread, and of the threads that it starts.
pub(crate) fn lower_priority(niceness: i32) -> Result<()> {
    // Linux keeps a niceness per thread. Elsewhere this would slow the whole process.
    if cfg!(target_os = "linux") {
        rustix::process::nice(niceness).context("cannot lower a thread's priority")?;
    }
    Ok(())
}

type Task = Box<dyn FnOnce() + Send>;

/// The threads that run the jobs of all logs.
pub(crate) struct WorkerPool {
    /// A job can divide its work among these.
    threads: ThreadPool,
    jobs: Arc<Mutex<JobQueue<Task>>>,
    /// To one further thread, which takes an urgent job if it is idle. On a slow machine every other
    /// worker is in a verification job, for up to 100 ms (`journal/receipt-tail.md`).
    urgent_jobs: Sender<Task>,
}

impl WorkerPool {
    pub fn get_worker_count(&self) -> usize {
        self.threads.current_num_threads()
    }

    fn queue_job(&self, name: &'static str, is_urgent: bool, mut job: Task) {
        if is_urgent {
            match self.urgent_jobs.try_send(job) {
                Ok(()) => return,
                Err(error) => job = error.into_inner(),
            }
        }
        self.jobs.lock().push(name, job);
        let jobs = self.jobs.clone();
        self.threads.spawn_fifo(move || {
            let job = jobs.lock().pop();
            job.expect("each task has pushed one job")();
        });
    }
}

/// Starts the threads that run the jobs of all logs. A panic stops the process through `inbox`.
pub(crate) fn start_pool(worker_count: usize, inbox: &Arc<Inbox>) -> Result<Arc<WorkerPool>> {
    let spawn_worker = |thread: ThreadBuilder| {
        let run_worker = || lower_priority(WORKER_NICENESS).map(|()| thread.run());
        (spawn_thread("worker", inbox, run_worker).map(drop)).map_err(std::io::Error::other)
    };
    let failed_inbox = inbox.clone();
    let threads = ThreadPoolBuilder::new()
        .num_threads(worker_count)
        .panic_handler(move |_| failed_inbox.stop_node(Err(anyhow!("the worker thread panicked"))))
        .spawn_handler(spawn_worker)
        .build()?;
    let (urgent_jobs, receiver) = bounded::<Task>(0);
    spawn_thread("worker", inbox, move || {
        lower_priority(WORKER_NICENESS)?;
        receive_messages(&receiver).for_each(|job| job());
        Ok(())
    })?;
    let jobs = Arc::default();
    Ok(Arc::new(WorkerPool {
        threads,
        jobs,
        urgent_jobs,
    }))
}

/// The round, and the fields of [`tally_replica::Action::SendStored`].
type StoredSend = (Arc<RoundBatches>, NodeId, BatchId, bool);

/// One log's access to the worker pool, and its reader threads, which end when it is dropped.
pub(crate) struct Workers {
    pool: Arc<WorkerPool>,
    inbox: Arc<Inbox>,
    metrics: Arc<Metrics>,
    reads: Sender<StoredSend>,
}

impl Workers {
    pub fn start(
        pool: &Arc<WorkerPool>,
        inbox: &Arc<Inbox>,
        transport: &Transport,
        metrics: &Metrics,
    ) -> Result<Self> {
        let (reads, read_receiver) = bounded::<StoredSend>(MAX_QUEUED_READS);
        for _ in 0..READER_COUNT {
            let (reads, transport) = (read_receiver.clone(), transport.clone());
            spawn_thread("batch-reader", inbox, move || {
                for (batches, peer, id, with_hints) in receive_messages(&reads) {
                    let peers = NodeSet::from(peer);
                    if transport.has_bulk_capacity(peers)
                        && let Some(batch) = batches.read_signed_batch(&id)
                    {
                        let message = Message::Batch(batch.select_encoding(with_hints));
                        transport.send(
                            peers,
                            &Envelope {
                                round: batches.round,
                                message,
                            },
                        );
                    }
                }
                Ok(())
            })?;
        }
        Ok(Self {
            pool: pool.clone(),
            inbox: inbox.clone(),
            metrics: Arc::new(metrics.clone()),
            reads,
        })
    }

    pub fn get_worker_count(&self) -> usize {
        self.pool.get_worker_count()
    }

    pub fn queue_job(&self, batches: &Arc<RoundBatches>, job: Job) {
        let (batches, inbox, metrics) = (batches.clone(), self.inbox.clone(), self.metrics.clone());
        let (name, is_urgent) = (job.name(), job.is_urgent());
        let task = move || run_job(&batches, job, &inbox, &metrics);
        self.pool.queue_job(name, is_urgent, Box::new(task));
    }

    /// Lets this thread and each worker return their free pages, if the node has become idle.
    pub fn release_memory(&self) {
        release_pool_memory(&self.pool.threads);
    }

    /// Sends a stored batch, unless the queue is full. The peer asks again.
    pub fn queue_stored_send(&self, send: StoredSend) {
        let _ = self.reads.try_send(send);
    }
}

fn run_job(batches: &RoundBatches, job: Job, inbox: &Inbox, metrics: &Metrics) {
    if batches.has_ended.load(Ordering::Relaxed) {
        return;
    }
    let (name, start) = (job.name(), Instant::now());
    let output = match job.has_secrets() {
        true => job.run(batches, &mut { SYSTEM_RNG }),
        false => job.run(batches, &mut ChaCha20Rng::from_rng(&mut { SYSTEM_RNG })),
    };
    metrics.record_job(name, start.elapsed());
    inbox.push_local(batches.round, Event::JobDone(output));
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn urgent_job_runs_while_every_worker_is_blocked() {
        let pool = start_pool(1, &Arc::default()).unwrap();
        let ((unblock, blocker), (finish, finished)) = (bounded::<()>(0), bounded(1));
        pool.queue_job("verify", false, Box::new(move || _ = blocker.recv()));
        // A job that comes before the further thread waits goes to the queue.
        let has_run = (0..6_000).any(|_| {
            let finish = finish.clone();
            pool.queue_job("screen", true, Box::new(move || _ = finish.try_send(())));
            finished.recv_timeout(Duration::from_millis(10)).is_ok()
        });
        assert!(has_run);
        drop(unblock);
    }
}
