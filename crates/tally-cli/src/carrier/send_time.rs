//! Waits until prepared bids are due.

use std::time::Duration;

use tally_client::{RoundStatus, Watcher};
use tally_protocol::api::Phase;
use tally_protocol::{Timestamp, get_wall_time};

use super::progress::get_close_time;
use super::schedule::SendTime;
use super::session::Session;
use crate::network::attach_status;
use crate::output::Output;
use crate::time::format_deadline;

/// A timer stops while the machine is suspended, so a wait reads the clock at least this often.
const CLOCK_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The committee's clock, as an offset from this machine's.
#[derive(Clone, Copy, Default)]
pub struct CommitteeClock {
    lead: Duration,
}

impl CommitteeClock {
    pub fn new(watcher: &Watcher) -> Self {
        let lead_ms = watcher.get_time().0.saturating_sub(get_wall_time().0);
        Self {
            lead: Duration::from_millis(lead_ms),
        }
    }

    pub fn get_time(self) -> Timestamp {
        get_wall_time() + self.lead
    }

    pub async fn sleep_until(self, time: Timestamp) {
        while let remaining_ms @ 1.. = time.0.saturating_sub(self.get_time().0) {
            tokio::time::sleep(Duration::from_millis(remaining_ms).min(CLOCK_CHECK_INTERVAL)).await;
        }
    }
}

/// Returns at `send_time`, or once the round takes no bids. It keeps the session's status current. If no
/// node answers, it goes by the last close that it knows.
pub fn wait_for_send_time(
    session: &mut Session,
    send_time: SendTime,
    output: &Output,
) -> anyhow::Result<()> {
    let (runtime, mut watcher) = (session.runtime.clone(), session.client.create_watcher());
    watcher.add_round(&session.round);
    watcher.set_has_unsent_bids(true);
    let mut change = Some(runtime.block_on(watcher.get_status()));
    let mut announced_close = None;
    loop {
        match change {
            Some(Ok(status)) => session.status = Some(status),
            Some(Err(error)) if error.is_final(session.client.committee()) => {
                return Err(attach_status(error));
            }
            Some(Err(error)) => output.print_message(&format!("Warning: {error}.")),
            None => {}
        }
        let known = session.status;
        let is_over = |status: RoundStatus| {
            (status.round, status.phase) > (session.round.id(), Phase::Closing)
        };
        if known.is_some_and(is_over) {
            return Ok(());
        }
        let close_time = get_close_time(session);
        let (time, clock) = (
            send_time.get_time(close_time),
            CommitteeClock::new(&watcher),
        );
        if time <= clock.get_time() {
            return Ok(());
        }
        if announced_close.replace(close_time) != Some(close_time) {
            send_time.check_before_close(close_time)?;
            output.print_message(&format!(
                "The bids are saved, but NOT SENT. Keep this command running: it sends them {}.",
                format_deadline(time)
            ));
        }
        change = runtime.block_on(async {
            tokio::select! {
                result = watcher.wait_until(|status| Some(status) != known) => Some(result),
                () = clock.sleep_until(time) => None,
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_are_relative_to_the_close_or_absolute() {
        for (text, expected_ms) in [
            ("now", 0),
            ("close-90s", 910_000),
            ("close - 5m", 700_000),
            ("close-30d", 0),
            ("1970-01-01T00:10Z", 600_000),
        ] {
            let time = text.parse::<SendTime>().unwrap();
            assert_eq!(time.get_time(Timestamp(1_000_000)).0, expected_ms, "{text}");
        }
    }

    #[test]
    fn late_times_are_refused() {
        for text in [
            "close",
            "close-0s",
            "close+5m",
            "close--5m",
            "close-5",
            "5m",
        ] {
            assert!(text.parse::<SendTime>().is_err(), "{text}");
        }
        let check = |time_ms| SendTime::At(Timestamp(time_ms)).check_before_close(Timestamp(5_000));
        assert!(check(4_000).is_ok() && check(4_001).is_err());
    }
}
