//! The thread that checks the signatures of submissions on their way to the replica.
//!
//! A check costs more than the rest of an admission. Those that wait are checked as one batch, at half
//! the cost, so a burst makes each cheaper.

use std::sync::Arc;

use anyhow::Result;
use crossbeam_channel::{Sender, unbounded};
use parking_lot::Mutex;
use rand_chacha::ChaCha20Rng;
use rand_core::{CryptoRng, SeedableRng};
use tally_protocol::{Submission, VerifiedRound};
use tally_replica::Request;

use crate::inbox::{ClientRequest, Inbox, Input, Priority};
use crate::workers::{SYSTEM_RNG, spawn_thread};

/// One invalid signature makes all of its batch be checked singly.
const MAX_BATCH_SIZE: usize = 64;

/// The thread ends when this is dropped. Its queue is bounded by the API's memory budget.
pub(crate) struct Authenticator {
    requests: Sender<ClientRequest>,
    round: Arc<Mutex<Option<Arc<VerifiedRound>>>>,
}

impl Authenticator {
    pub fn start(inbox: &Arc<Inbox>) -> Result<Arc<Self>> {
        let (requests, receiver) = unbounded();
        let round = Arc::new(Mutex::new(None::<Arc<VerifiedRound>>));
        let (output, current_round) = (inbox.clone(), round.clone());
        spawn_thread("authenticator", inbox, move || {
            let mut rng = ChaCha20Rng::from_rng(&mut { SYSTEM_RNG });
            for first in &receiver {
                let others = receiver.try_iter().take(MAX_BATCH_SIZE - 1);
                let mut requests = Vec::from_iter([first].into_iter().chain(others));
                let round = current_round.lock().clone();
                if let Some(round) = round {
                    authenticate_requests(&round, &mut requests, &mut rng);
                }
                for request in requests {
                    output.push_deferred(Priority::Client, Input::Request(request));
                }
                output.wake_replica();
            }
            Ok(())
        })?;
        Ok(Arc::new(Self { requests, round }))
    }

    /// Sets the round of the running replica, once that is certified.
    pub fn set_round(&self, round: Option<Arc<VerifiedRound>>) {
        *self.round.lock() = round;
    }

    /// Passes `request` to the inbox, in order.
    pub fn queue_request(&self, request: ClientRequest) {
        // This fails only after the thread has, which stops the node.
        let _ = self.requests.send(request);
    }
}

/// Authenticates the submissions of enrolled carriers for `round`. The replica refuses the others
/// without a signature check.
fn authenticate_requests(
    round: &VerifiedRound,
    requests: &mut [ClientRequest],
    rng: &mut impl CryptoRng,
) {
    let is_eligible = |submission: &Submission| {
        let header = submission.header();
        header.round == round.id() && round.find_carrier(&header.carrier).is_some()
    };
    let (signed_headers, slots): (Vec<_>, Vec<_>) = (requests.iter_mut())
        .filter_map(|request| match &request.request {
            Request::Submit(submission) if is_eligible(submission) => Some((
                (submission.header(), submission.signature()),
                &mut request.authentication,
            )),
            _ => None,
        })
        .unzip();
    let results = round.authenticate_each(signed_headers.into_iter(), rng);
    for (slot, result) in slots.into_iter().zip(results) {
        *slot = Some(result);
    }
}
