//! The node's log. No thread of the node ever waits for the reader of standard error.

use std::io::IsTerminal;
use std::time::Duration;

use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::SubscriberExt;
use tracing_subscriber::util::SubscriberInitExt;

use crate::exit::ExitStatus;

/// Further lines are dropped while this many wait to be written.
const MAX_QUEUED_LINES: usize = 16_384;
const DROP_REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// How long a stopped node may take to write its last lines.
const EXIT_TIMEOUT: Duration = Duration::from_secs(3);

/// Starts the log. Dropping the guard writes the lines that are still queued.
pub fn start_logging(filter: Targets, is_json: bool) -> anyhow::Result<WorkerGuard> {
    let (writer, guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(MAX_QUEUED_LINES)
        .lossy(true)
        .thread_name("log")
        .finish(std::io::stderr());
    let counter = writer.error_counter();
    let format = tracing_subscriber::fmt::layer().with_writer(writer);
    let registry = tracing_subscriber::registry().with(filter);
    if is_json {
        registry
            .with(format.json().flatten_event(true))
            .try_init()?;
    } else {
        registry
            .with(format.with_ansi(std::io::stderr().is_terminal()))
            .try_init()?;
    }
    // A report that is dropped raises the count, so it is repeated until one is written.
    std::thread::spawn(move || {
        let mut reported_count = 0;
        loop {
            std::thread::sleep(DROP_REPORT_INTERVAL);
            let dropped_count = counter.dropped_lines();
            if std::mem::replace(&mut reported_count, dropped_count) != dropped_count {
                tracing::error!(
                    dropped_count,
                    "log lines were dropped, since standard error is not read fast enough"
                );
            }
        }
    });
    Ok(guard)
}

/// Ends the process with `status` even if writing its last output blocks.
pub fn schedule_exit(status: ExitStatus) {
    std::thread::spawn(move || {
        std::thread::sleep(EXIT_TIMEOUT);
        std::process::exit(status as i32);
    });
}
