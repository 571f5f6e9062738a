//! Finds and follows the current round.

use std::time::Duration;

use tally_protocol::api::ErrorCode;
use tally_protocol::{Committee, LaneIndex, Timestamp, VerifiedRound};
use tokio::time::Instant;

use super::driver::Driver;
use super::{Client, ClientError, get_wall_time};
use crate::{RoundStatus, Watch};

/// The interval between two searches for a successor that a node has indicated.
const SUCCESSOR_CHECK_INTERVAL: Duration = Duration::from_secs(30);

/// A [`Watch`] that runs while one of its methods is awaited.
pub struct Watcher {
    driver: Driver<Watch>,
    next_successor_check_at: Instant,
}

impl Watcher {
    /// Returns the status as soon as it is established and `is_expected` holds for it. Fails while
    /// too few nodes answer; the next call continues, and waits for the next attempt. Fails with
    /// [`ClientError::Replaced`] once a certified successor runs.
    pub async fn wait_until(
        &mut self,
        mut is_expected: impl FnMut(RoundStatus) -> bool,
    ) -> Result<RoundStatus, ClientError> {
        loop {
            let check_at = self.next_successor_check_at;
            let is_check_due =
                |watch: &Watch| watch.may_be_replaced() && Instant::now() >= check_at;
            let result = self.run_until(&mut is_expected, is_check_due).await;
            if is_check_due(&self.driver.operation) {
                if self.driver.client.has_running_successor().await {
                    return Err(ClientError::Replaced);
                }
                self.next_successor_check_at = Instant::now() + SUCCESSOR_CHECK_INTERVAL;
            }
            if let Some(result) = result {
                return result;
            }
        }
    }

    /// Waits for an expected status or an outage, or returns `None` once `is_interrupted` holds.
    async fn run_until(
        &mut self,
        mut is_expected: impl FnMut(RoundStatus) -> bool,
        is_interrupted: impl Fn(&Watch) -> bool,
    ) -> Option<Result<RoundStatus, ClientError>> {
        let mut result = None;
        let mut was_unavailable = self.driver.operation.is_unavailable();
        let is_done = |watch: &mut Watch| {
            let status =
                (watch.status()).filter(|status| !watch.is_confirming() && is_expected(*status));
            let is_unavailable = watch.is_unavailable();
            let has_failed =
                !std::mem::replace(&mut was_unavailable, is_unavailable) && is_unavailable;
            result = (status.map(Ok)).or_else(|| has_failed.then(|| Err(describe_outage(watch))));
            result.is_some() || is_interrupted(watch)
        };
        self.driver.run_until(is_done).await;
        result
    }

    /// Returns [`Watch::status`], without a request.
    pub fn get_last_status(&self) -> Option<RoundStatus> {
        self.driver.operation.status()
    }

    /// Returns the committee's time, without a request. It errs on the side of an early deadline, also
    /// after a suspension of this machine has stopped its monotonic clock.
    pub fn get_time(&self) -> Timestamp {
        let monotonic_ms = self.driver.client.now().as_millis() as u64;
        let offset_ms = self.driver.operation.get_clock_offset_ms();
        Timestamp(monotonic_ms.saturating_add_signed(offset_ms)).max(get_wall_time())
    }

    /// Returns [`Watch::get_read_spread`].
    pub fn get_read_spread(&self) -> Duration {
        self.driver.operation.get_read_spread()
    }

    /// Returns the withdrawn lanes of the status, without a request.
    pub fn list_withdrawn_lanes(&self) -> Vec<LaneIndex> {
        self.driver.operation.get_activity().withdrawn_lanes
    }

    /// Returns the status once a weak quorum has confirmed it. Fails if only a minority answers that
    /// is cut off from the other nodes.
    pub async fn get_confirmed_status(&mut self) -> Result<RoundStatus, ClientError> {
        self.confirm_status();
        let status = self.get_status().await?;
        match self.driver.operation.is_from_minority() {
            true => Err(describe_outage(&self.driver.operation)),
            false => Ok(status),
        }
    }

    /// Returns the status as soon as it is established.
    ///
    /// All nodes recover for a moment when a round starts, so that answer is retried for a while.
    pub async fn get_status(&mut self) -> Result<RoundStatus, ClientError> {
        const RECOVERY_TIMEOUT: Duration = Duration::from_secs(3);
        const RETRY_INTERVAL: Duration = Duration::from_millis(100);
        // One query can take as long as the timeout, so it starts at the first such answer.
        let mut deadline = None;
        loop {
            match self.wait_until(|_| true).await {
                Err(error)
                    if error.code() == Some(ErrorCode::Recovering)
                        && Instant::now()
                            < *deadline.get_or_insert(Instant::now() + RECOVERY_TIMEOUT) =>
                {
                    tokio::time::sleep(RETRY_INTERVAL).await;
                    *self = self.driver.client.create_watcher();
                    self.confirm_status();
                }
                result => return result,
            }
        }
    }

    /// See [`Watch::add_round`].
    pub fn add_round(&mut self, round: &VerifiedRound) {
        self.driver
            .operation
            .add_round(self.driver.client.now(), round);
    }

    /// See [`Watch::set_has_unsent_bids`].
    pub fn set_has_unsent_bids(&mut self, has_unsent_bids: bool) {
        self.driver.operation.set_has_unsent_bids(has_unsent_bids);
    }

    /// See [`Watch::set_has_undeclared_bids`].
    pub fn set_has_undeclared_bids(&mut self, has_undeclared_bids: bool) {
        self.driver
            .operation
            .set_has_undeclared_bids(has_undeclared_bids);
    }

    /// See [`Watch::confirm_status`].
    pub fn confirm_status(&mut self) {
        self.driver
            .operation
            .confirm_status(self.driver.client.now());
    }
}

fn describe_outage(watch: &Watch) -> ClientError {
    ClientError::from_failures("the current round".to_owned(), watch.failures())
}

impl Client {
    /// Returns a watcher that has not asked any node yet.
    pub fn create_watcher(&self) -> Watcher {
        self.drive_watch(Watch::new(self.committee(), self.now(), get_wall_time()))
    }

    /// Does the same with [`Watch::for_page`].
    pub fn create_page_watcher(&self) -> Watcher {
        self.drive_watch(Watch::for_page(
            self.committee(),
            self.now(),
            get_wall_time(),
        ))
    }

    fn drive_watch(&self, watch: Watch) -> Watcher {
        Watcher {
            driver: Driver::new(self, watch),
            next_successor_check_at: Instant::now(),
        }
    }

    /// Returns the current round and its phase, by the word of a weak quorum.
    pub async fn get_current_round(&self) -> Result<RoundStatus, ClientError> {
        self.create_watcher().get_confirmed_status().await
    }

    /// Does what [`Self::get_current_round`] does with [`Watch::set_is_urgent`].
    pub async fn get_current_round_urgently(&self) -> Result<RoundStatus, ClientError> {
        let mut watcher = self.create_watcher();
        watcher.driver.operation.set_is_urgent(true);
        watcher.get_confirmed_status().await
    }

    /// Returns whether a node serves the certificate of a successor whose nodes have started.
    async fn has_running_successor(&self) -> bool {
        let chains = self.get_chains().await.unwrap_or_default();
        let adopt = |chain: Committee, served| chain.adopt_successors(served);
        // The update of the committee file reports a fork.
        let Ok(latest) = chains.iter().try_fold(self.committee().clone(), adopt) else {
            return true;
        };
        if latest.id() == self.committee().id() {
            return false;
        }
        let Ok(successor) = Self::new(latest) else {
            return true;
        };
        let mut watcher = successor.create_watcher();
        matches!(watcher.run_until(|_| true, |_| false).await, Some(Ok(_)))
    }
}
