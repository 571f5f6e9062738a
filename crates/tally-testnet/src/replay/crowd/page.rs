//! The requests of an open page, made by the same state machines as in a browser.

use std::sync::Arc;
use std::time::Duration;

use tally_client::{Client, ClientError, Watcher};
use tally_protocol::api::Phase;
use tally_protocol::{PublicKey, VerifiedRound};

/// The time after which a page tries again when no node has served a document.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

pub(super) struct Page {
    pub client: Client,
    /// Each page downloads and verifies its own copy of the terms, and drops it to save memory.
    pub round: Arc<VerifiedRound>,
    pub carrier: Option<PublicKey>,
    /// Whether the carrier has a bid to send within [`tally_client::MAX_WARM_UP_LEAD`] of the close.
    pub has_closing_bid: bool,
}

impl Page {
    /// Opens the round, and returns once the result of every lane is verified.
    pub async fn follow_round(self) {
        let mut watcher = self.client.create_watcher();
        watcher.set_has_unsent_bids(self.has_closing_bid);
        for phase in [Phase::Bidding, Phase::Claiming] {
            while self.load_documents(&mut watcher, phase).await.is_err() {
                watcher.confirm_status();
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        }
    }

    /// Waits for `phase`, and downloads what it publishes.
    async fn load_documents(&self, watcher: &mut Watcher, phase: Phase) -> Result<(), ClientError> {
        let expected = (self.round.id(), phase);
        while watcher
            .wait_until(|status| (status.round, status.phase) >= expected)
            .await
            .is_err()
        {}
        if phase == Phase::Claiming {
            return self.client.get_result_overview(&self.round).await.map(drop);
        }
        let terms = self.client.get_terms(self.round.id()).await?;
        watcher.add_round(&terms);
        if let Some(key) = &self.carrier {
            self.client.find_roster_entry(&terms, key).await?;
        }
        Ok(())
    }
}
