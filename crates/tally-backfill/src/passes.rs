//! The passes over the ended rounds, as a state machine that its host polls.

use std::cell::RefCell;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use rand_chacha::ChaCha20Rng;
use rand_core::{CryptoRng, SeedableRng};
use tally_protocol::{NodeId, NodeSet};

use crate::attempts::Part;
use crate::client::{Client, POLL_INTERVAL};
use crate::inspection::RoundState;
use crate::protocol::ArchiveState;
use crate::{Inventory, Mailbox, Store};

/// The pause after a pass. Once a quorum has answered, it doubles up to the maximum.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);

/// The backfill of one log. Dropping it stops it, and discards what it has not verified.
pub struct Backfill {
    mailbox: Arc<Mailbox>,
    /// It suspends only to wait for `mailbox` or for the clock.
    passes: Pin<Box<dyn Future<Output = ()>>>,
}

impl Backfill {
    /// Starts on the rounds of `inventory`. Peers must be unable to predict `rng`.
    pub fn new<S: Store>(
        inventory: Arc<Inventory<S>>,
        mailbox: Arc<Mailbox>,
        node: NodeId,
        audit_thread_count: usize,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let client = Client {
            node,
            peers: inventory.committee.nodes().difference(node.into()),
            inventory,
            audit_thread_count,
            mailbox: mailbox.clone(),
            rng: RefCell::new(ChaCha20Rng::from_rng(rng)),
            resolver: RefCell::default(),
            replayed_rounds: RefCell::default(),
        };
        Self {
            mailbox,
            passes: Box::pin(async move { client.run_passes().await }),
        }
    }

    /// Works until it has to wait. Returns the content of a
    /// [`Message::BackfillRequest`](tally_replica::Message::BackfillRequest) to send, with its recipients.
    pub fn poll_request(&mut self) -> Option<(NodeSet, Vec<u8>)> {
        let poll = (self.passes.as_mut()).poll(&mut Context::from_waker(Waker::noop()));
        assert_eq!(poll, Poll::Pending, "the passes never end");
        self.mailbox.exchange.lock().unsent.take()
    }

    /// The monotonic time of the next poll, unless [`Mailbox::add_reply`] asks for an earlier one.
    pub fn next_wakeup(&self) -> Duration {
        self.mailbox.exchange.lock().deadline
    }
}

impl<S: Store> Client<S> {
    async fn run_passes(&self) {
        let inventory = &self.inventory;
        let (mut next_pass, mut retry_delay) = (Duration::ZERO, MIN_RETRY_DELAY);
        let mut known_rounds = Vec::new();
        loop {
            let is_idle = || !self.is_close_near() && inventory.find_pending().is_none();
            let has_changed =
                inventory.inspect_suspect_rounds() | inventory.check_award_files(is_idle);
            if std::mem::replace(&mut known_rounds, inventory.list_rounds().collect())
                != known_rounds
                || inventory.has_shard_change.swap(false, Ordering::Relaxed)
                || has_changed
            {
                (next_pass, retry_delay) = (Duration::ZERO, MIN_RETRY_DELAY);
            }
            if self.get_time() >= next_pass {
                self.backfill_chain().await;
                inventory.inspect_awards();
                (inventory.list_rounds()).for_each(|round| inventory.inspect_round(round));
                let quorum_reads = [
                    inventory.has_chain_quorum_read.load(Ordering::Relaxed),
                    self.backfill_rounds().await,
                    self.backfill_awards().await,
                ];
                next_pass = self.get_time() + retry_delay;
                if !quorum_reads.contains(&false) {
                    retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
                }
            }
            self.sleep(POLL_INTERVAL).await;
        }
    }

    /// Tries once to restore what each round lacks, and returns whether a quorum has answered.
    async fn backfill_rounds(&self) -> bool {
        let (inventory, mut responders) = (&self.inventory, self.peers);
        for round in inventory.list_rounds() {
            let mut reports = None;
            if inventory.is_coordinator() && inventory.storage.can_be_abandoned(round) {
                let reports = reports.insert(self.collect_reports(round, &mut responders).await);
                match self.backfill_abandonment(round, reports).await {
                    Ok(false) => {}
                    Ok(true) => _ = inventory.update_state(round),
                    Err(error) => {
                        tracing::warn!(%round, error = format!("{error:#}"), "cannot store a round's end")
                    }
                }
            }
            for part in [Part::Archive, Part::Outcomes, Part::Documents] {
                // A peer with a longer retention period may return.
                let is_needed = |state: &RoundState| {
                    state.is_unconfirmed(part)
                        || (part, state.archive) == (Part::Archive, ArchiveState::Expired)
                            && !inventory.has_expired(inventory.get_end_time(round))
                };
                let Some(state) = inventory.get_round_state(round).filter(is_needed) else {
                    continue;
                };
                let reports = match &mut reports {
                    Some(reports) => reports,
                    absent => absent.insert(self.collect_reports(round, &mut responders).await),
                };
                match part {
                    Part::Archive => self.backfill_archive(round, &state, reports).await,
                    Part::Outcomes => self.backfill_outcomes(round, &state, reports).await,
                    _ => self.backfill_documents(round, &state, reports).await,
                }
            }
        }
        self.is_quorum(responders.len())
    }
}
