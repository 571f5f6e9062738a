//! The requests of an open page, made by the same state machines as in a browser.

use std::sync::Arc;
use std::time::Duration;

use tally_client::{
    Client, ClientError, Watcher, decode_overview, decode_round, get_excerpt_resource,
};
use tally_protocol::api::Phase;
use tally_protocol::{LaneIndex, PublicKey, VerifiedRound};
use tokio::time::sleep;

use super::documents::SharedDocuments;
use crate::sleep_until_wall_time;

/// The time after which a page tries again when no node has served a document.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

pub(super) struct Page {
    pub client: Client,
    pub round: Arc<VerifiedRound>,
    pub documents: Arc<SharedDocuments>,
    pub carrier: Option<PublicKey>,
    /// Selects the machines of a page without a `carrier`.
    pub random_key: PublicKey,
    /// The lanes of the carrier's bids, in ascending order.
    pub lanes: Vec<LaneIndex>,
    /// Its part of the time over which pages spread their downloads of the overview.
    pub read_delay_fraction: f64,
    /// The Unix time until which the carrier has unsent bids.
    pub last_send_time_ms: Option<f64>,
}

impl Page {
    /// Opens the round, and calls `on_result` once the result of the page's own lanes is verified.
    /// It returns after the later download of every lane's result.
    pub async fn follow_round(self, on_result: impl FnOnce()) {
        self.client.guess_home_shard(self.get_home_key());
        let mut watcher = self.client.create_page_watcher();
        watcher.set_has_unsent_bids(self.last_send_time_ms.is_some());
        for phase in [Phase::Bidding, Phase::Claiming] {
            while self.load_documents(&mut watcher, phase).await.is_err() {
                watcher.confirm_status();
                sleep(RETRY_INTERVAL).await;
            }
        }
        on_result();
        if get_excerpt_resource(&self.round, &self.lanes).is_some() {
            sleep(watcher.get_read_spread().mul_f64(self.read_delay_fraction)).await;
            while self.load_overview().await.is_err() {
                sleep(RETRY_INTERVAL).await;
            }
        }
    }

    fn get_home_key(&self) -> &PublicKey {
        self.carrier.as_ref().unwrap_or(&self.random_key)
    }

    async fn load_overview(&self) -> Result<(), ClientError> {
        let verify = |bytes: &[u8]| decode_overview(&self.round, bytes).map(drop);
        let decode = |bytes: &[u8]| self.documents.overview.get_or_decode(bytes, verify);
        (self
            .client
            .get_document(self.round.id(), "result/overview", None, decode))
        .await
    }

    /// Waits for `phase`, and downloads what it publishes.
    async fn load_documents(&self, watcher: &mut Watcher, phase: Phase) -> Result<(), ClientError> {
        let expected = (self.round.id(), phase);
        let wait_for_phase = async |watcher: &mut Watcher| {
            while watcher
                .wait_until(|status| (status.round, status.phase) >= expected)
                .await
                .is_err()
            {}
        };
        tokio::select! {
            () = wait_for_phase(watcher) => {}
            () = sleep_until_wall_time(self.last_send_time_ms.unwrap_or(0.0)) => {
                watcher.set_has_unsent_bids(false);
                wait_for_phase(watcher).await;
            }
        }
        let (client, round) = (&self.client, &self.round);
        if phase == Phase::Claiming {
            return match get_excerpt_resource(round, &self.lanes) {
                Some(_) => client.get_own_summaries(round, &self.lanes).await.map(drop),
                None => self.load_overview().await,
            };
        }
        let verify =
            |bytes: &[u8]| decode_round(client.committee(), round.id(), bytes).map(Arc::new);
        let decode = |bytes: &[u8]| self.documents.terms.get_or_decode(bytes, verify);
        let terms = (client.get_document(round.id(), "terms", None, decode)).await?;
        watcher.add_round(&terms);
        client.select_home_shard(&terms, self.get_home_key());
        if let Some(key) = &self.carrier {
            client.find_roster_entry(&terms, key).await?;
        }
        Ok(())
    }
}
