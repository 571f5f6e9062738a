//! The scheduler's accounts of this process, from Linux's `/proc`. Elsewhere they are all zero.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;
use std::path::Path;
use std::time::Duration;

use parking_lot::Mutex;

/// The times of one thread.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct ThreadTimes {
    pub running: Duration,
    /// The time for which it could run, but had no CPU.
    pub queued: Duration,
}

impl ThreadTimes {
    fn read(directory: &Path) -> Option<Self> {
        let text = fs::read_to_string(directory.join("schedstat")).ok()?;
        let mut values = (text.split_whitespace()).map(|word| word.parse().ok());
        Some(Self {
            running: Duration::from_nanos(values.next()??),
            queued: Duration::from_nanos(values.next()??),
        })
    }

    /// Returns the totals of the calling thread.
    pub fn read_own() -> Self {
        Self::read("/proc/thread-self".as_ref()).unwrap_or_default()
    }
}

/// What the process got from the scheduler in one period.
#[derive(Default)]
pub(super) struct CpuUsage {
    /// The name and the times of each thread.
    pub threads: Vec<(String, ThreadTimes)>,
    /// The fraction of the machine's time that a hypervisor withheld.
    pub stolen_fraction: f64,
}

/// The totals at the end of the last period.
#[derive(Default)]
pub(super) struct CpuMeter {
    threads: BTreeMap<OsString, (String, ThreadTimes)>,
    /// The stolen clock ticks, and all of them.
    ticks: [u64; 2],
}

fn read_ticks() -> Option<[u64; 2]> {
    const STEAL_INDEX: usize = 7;
    let text = fs::read_to_string("/proc/stat").ok()?;
    let words = text.split_whitespace().skip(1).take(STEAL_INDEX + 1);
    let ticks: Vec<u64> = words.map(|word| word.parse().ok()).collect::<Option<_>>()?;
    Some([*ticks.get(STEAL_INDEX)?, ticks.iter().sum()])
}

impl CpuMeter {
    /// Returns the usage since the last measurement, or none while another node in this process measures.
    pub fn take_usage(&mut self) -> CpuUsage {
        // Each node reads the threads of all nodes, so hundreds of them would saturate every core.
        static MEASUREMENT: Mutex<()> = Mutex::new(());
        let Some(_guard) = MEASUREMENT.try_lock() else {
            return CpuUsage::default();
        };
        let (mut previous, mut usage) = (std::mem::take(&mut self.threads), CpuUsage::default());
        for entry in fs::read_dir("/proc/self/task")
            .into_iter()
            .flatten()
            .flatten()
        {
            let Some(total) = ThreadTimes::read(&entry.path()) else {
                continue;
            };
            let (name, earlier) = previous.remove(&entry.file_name()).unwrap_or_default();
            let times = ThreadTimes {
                running: total.running.saturating_sub(earlier.running),
                queued: total.queued.saturating_sub(earlier.queued),
            };
            // A new thread has its parent's name until it has run.
            let name = match earlier.running < Duration::from_millis(1) {
                true => fs::read_to_string(entry.path().join("comm")).unwrap_or(name),
                false => name,
            };
            usage.threads.push((name.trim_end().to_owned(), times));
            self.threads.insert(entry.file_name(), (name, total));
        }
        let ticks = read_ticks().unwrap_or_default();
        let [stolen, all] = [0, 1].map(|index| ticks[index].saturating_sub(self.ticks[index]));
        (self.ticks, usage.stolen_fraction) = (ticks, stolen as f64 / all.max(1) as f64);
        usage
    }
}
