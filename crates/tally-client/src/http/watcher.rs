//! Finds and follows the current round.

use std::time::Duration;

use tally_protocol::VerifiedRound;
use tally_protocol::api::ErrorCode;
use tokio::time::Instant;

use super::driver::Driver;
use super::{Client, ClientError, get_wall_time};
use crate::{RoundStatus, Watch};

/// A [`Watch`] that runs while one of its methods is awaited.
pub struct Watcher(Driver<Watch>);

impl Watcher {
    /// Returns the status as soon as it is established and `is_expected` holds for it. Fails while
    /// too few nodes answer; the next call continues, and waits for the next attempt.
    pub async fn wait_until(
        &mut self,
        mut is_expected: impl FnMut(RoundStatus) -> bool,
    ) -> Result<RoundStatus, ClientError> {
        let mut result = None;
        let mut was_unavailable = self.0.operation.is_unavailable();
        let is_done = |watch: &mut Watch| {
            result = watch
                .status()
                .filter(|status| !watch.is_confirming() && is_expected(*status));
            let is_unavailable = watch.is_unavailable();
            result.is_some()
                || (!std::mem::replace(&mut was_unavailable, is_unavailable) && is_unavailable)
        };
        self.0.run_until(is_done).await;
        result.ok_or_else(|| {
            ClientError::from_failures("the current round".to_owned(), self.0.operation.failures())
        })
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
                    *self = self.0.client.create_watcher();
                    self.confirm_status();
                }
                result => return result,
            }
        }
    }

    /// See [`Watch::add_round`].
    pub fn add_round(&mut self, round: &VerifiedRound) {
        self.0.operation.add_round(self.0.client.now(), round);
    }

    /// See [`Watch::set_has_unsent_bids`].
    pub fn set_has_unsent_bids(&mut self, has_unsent_bids: bool) {
        self.0.operation.set_has_unsent_bids(has_unsent_bids);
    }

    /// See [`Watch::confirm_status`].
    pub fn confirm_status(&mut self) {
        self.0.operation.confirm_status(self.0.client.now());
    }
}

impl Client {
    /// Returns a watcher that has not asked any node yet.
    pub fn create_watcher(&self) -> Watcher {
        Watcher(Driver::new(
            self,
            Watch::new(self.committee(), self.now(), get_wall_time()),
        ))
    }

    /// Returns the current round and its phase, by the word of a weak quorum.
    pub async fn get_current_round(&self) -> Result<RoundStatus, ClientError> {
        let mut watcher = self.create_watcher();
        watcher.confirm_status();
        watcher.get_status().await
    }
}
