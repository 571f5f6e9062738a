//! Runs committees of real node processes, injects latency and faults, replays workloads through
//! the client library, and checks the promises. `docs/testnet.md` describes the files.

pub mod check;
pub mod conditions;
pub mod deployment;
pub mod history;
pub mod local;
pub mod monitor;
pub mod network;
pub mod progress;
pub mod replay;
pub mod run;
pub mod scenario;
pub mod summary;
pub mod timeline;
pub mod workload;

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, SystemTime};

use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

/// Returns the milliseconds since the Unix epoch.
pub fn get_wall_time_ms() -> f64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_secs_f64()
        * 1e3
}

async fn sleep_until_wall_time(time_ms: f64) {
    let remaining_ms = time_ms - get_wall_time_ms();
    if remaining_ms > 0.0 {
        tokio::time::sleep(Duration::from_secs_f64(remaining_ms / 1e3)).await;
    }
}

/// Parses `MIN-MAX` with `MIN <= MAX`, or one number as both.
fn parse_range(text: &str) -> Option<(u32, u32)> {
    let (min_text, max_text) = text.split_once('-').unwrap_or((text, text));
    Some((min_text.parse().ok()?, max_text.parse().ok()?)).filter(|(min, max)| min <= max)
}

fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn create_rng() -> anyhow::Result<ChaCha20Rng> {
    let mut seed = [0; 32];
    getrandom::fill(&mut seed).map_err(|error| anyhow::anyhow!("no system randomness: {error}"))?;
    Ok(ChaCha20Rng::from_seed(seed))
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
