//! Collects the `tracing` events of each transfer, and writes those of the transfers that lost a timely bid.

use std::collections::{BTreeMap, HashMap};
use std::fmt::Write as _;
use std::path::Path;
use std::sync::{Arc, Mutex};

use anyhow::{Context as _, Result};
use tally_protocol::{Reason, Timestamp};
use tracing::field::Field;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};

use crate::check::UploadSchedule;
use crate::run::Run;
use crate::workload::{BidKind, Workload};
use crate::{get_wall_time_ms, lock_mutex};

pub(super) const FILE_NAME: &str = "lost-transfers.log";
/// A trace takes no further event at this size.
const MAX_TRACE_SIZE: usize = 256 << 10;

type Trace = Arc<Mutex<String>>;

tokio::task_local! {
    /// The trace of the running transfer, and the close of its round.
    static CURRENT_TRACE: (Trace, Timestamp);
}

/// Appends each event to the trace of its task, with its time in ms from the close.
struct TraceLayer;

impl<S: Subscriber> Layer<S> for TraceLayer {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        _ = CURRENT_TRACE.try_with(|(trace, close_time)| {
            let (mut text, time_ms) = (lock_mutex(trace), get_wall_time_ms() - close_time.0 as f64);
            if text.len() < MAX_TRACE_SIZE {
                event.record(&mut |_: &Field, value: &dyn std::fmt::Debug| {
                    _ = writeln!(text, "{:7} {value:?}", time_ms as i64);
                });
            }
        });
    }
}

/// The traces of the transfers, each by the index of one of its rows. Clones share them.
#[derive(Clone)]
pub(super) struct Traces {
    close_time: Timestamp,
    traces: Arc<Mutex<HashMap<usize, Trace>>>,
}

impl Traces {
    /// Installs the global subscriber of the process, unless it has one.
    pub fn new(close_time: Timestamp) -> Self {
        let filter = Targets::new().with_target("tally_client", Level::DEBUG);
        let subscriber = tracing_subscriber::registry().with(TraceLayer);
        _ = tracing::subscriber::set_global_default(subscriber.with(filter));
        Self {
            close_time,
            traces: Arc::default(),
        }
    }

    /// Runs `transfer`, and keeps its events under `row_index`.
    pub async fn record<T>(&self, row_index: usize, transfer: impl Future<Output = T>) -> T {
        let trace = (lock_mutex(&self.traces).entry(row_index).or_default()).clone();
        CURRENT_TRACE
            .scope((trace, self.close_time), transfer)
            .await
    }

    pub fn remove(&self, row_index: usize) {
        lock_mutex(&self.traces).remove(&row_index);
    }

    /// Writes [`FILE_NAME`] to `directory`. A transfer has the rows of one carrier and send time.
    pub fn write(&self, workload: &Workload, run: &Run, directory: &Path) -> Result<()> {
        let uplink = run.record.crowd.as_ref().and_then(|crowd| crowd.uplink);
        let uploads = UploadSchedule::new(&workload.rows, run.round.layout().bid_size(), uplink);
        let mut lost_counts = HashMap::<_, usize>::new();
        for (row, outcome) in workload.rows.iter().zip(&run.outcomes) {
            let is_lost = outcome.is_some_and(|outcome| {
                let refusal = outcome.answer.map(|answer| answer.refusal);
                !matches!(refusal, Some(None | Some(Reason::Duplicate)))
            });
            if is_lost && row.kind == BidKind::Valid && uploads.get_upload(row).is_timely() {
                *lost_counts
                    .entry((row.send_at_ms, row.carrier))
                    .or_default() += 1;
            }
        }
        let (traces, mut text) = (lock_mutex(&self.traces), String::new());
        for (row_index, trace) in BTreeMap::from_iter(&*traces) {
            let row = &workload.rows[*row_index];
            if let Some(lost_count) = lost_counts.get(&(row.send_at_ms, row.carrier)) {
                writeln!(
                    text,
                    "Carrier {} lost {lost_count} bids. Its upload was due at {} ms, and needs {:.0} ms.\n{}",
                    row.carrier.0,
                    row.send_at_ms,
                    uploads.get_upload(row).duration_ms,
                    lock_mutex(trace)
                )?;
            }
        }
        let path = directory.join(FILE_NAME);
        std::fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn concurrent_transfers_get_their_own_events_of_the_client() {
        let traces = Traces::new(Timestamp(0));
        let emit_events = async |row_index: usize| {
            tokio::task::yield_now().await;
            tracing::debug!(target: "tally_client::http", "request {row_index}");
            tracing::debug!(target: "h2", "frame");
        };
        emit_events(0).await;
        let run_transfer = |row_index| traces.record(row_index, emit_events(row_index));
        tokio::join!(run_transfer(1), run_transfer(2));
        for row_index in [1, 2] {
            let text = lock_mutex(&lock_mutex(&traces.traces)[&row_index]).clone();
            let (_, message) = text.split_once(' ').unwrap();
            assert_eq!(message, format!("request {row_index}\n"));
        }
    }
}
