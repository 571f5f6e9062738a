//! The recovery of the carrier's bids from its key.

use serde::Deserialize;
use tally_client::{RecordedItems, RecoveryScope, RecoveryStep};
use tally_protocol::{ItemKind, Timestamp};
use tsify::{Ts, Tsify};
use wasm_bindgen::prelude::*;

use crate::book::{Book, split_jobs};
use crate::identity::Identity;
use crate::job::Job;
use crate::network::Network;
use crate::operation::Download;
use crate::round::Round;

#[wasm_bindgen(typescript_custom_section)]
const RECOVERY_STEP: &str = r#"
/** Call `addCopy`, resend the undecided items of a kind, run jobs for `Book.addJobOutput`, or stop. */
export type RecoveryStep = "copy" | Kind | Uint8Array[] | "done";
"#;

/// Those of [`RecoveryScope`] that the page uses.
#[derive(Clone, Copy, Debug, Deserialize, Tsify)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    /// For a page that has to postpone its comparison.
    OneNode,
    /// For the comparison of several lists before the result.
    Display,
    /// Before declarations.
    ClosedSet,
}

/// See [`tally_client::Recovery`].
#[wasm_bindgen]
pub struct Recovery(tally_client::Recovery);

#[wasm_bindgen]
impl Recovery {
    /// Starts a recovery.
    #[wasm_bindgen(constructor)]
    pub fn new(round: &Round, scope: Ts<Scope>) -> Result<Self, JsError> {
        let scope = match scope.to_rust()? {
            Scope::OneNode => RecoveryScope::OneNode,
            Scope::Display => RecoveryScope::Display,
            Scope::ClosedSet => RecoveryScope::ClosedSet,
        };
        Ok(Self(tally_client::Recovery::new(&round.verified, scope)))
    }

    /// Returns the download of the next node's list, which continues the `previous` one.
    #[wasm_bindgen(js_name = requestCopy)]
    #[allow(
        clippy::too_many_arguments,
        reason = "the bindings cannot borrow through a struct"
    )]
    pub fn request_copy(
        &self,
        previous: Option<Download>,
        network: &Network,
        round: &Round,
        identity: &Identity,
        book: &Book,
        now_ms: f64,
        wall_time_ms: f64,
    ) -> Download {
        let wall_time = Timestamp(wall_time_ms as u64);
        let document = self.0.get_document(
            &network.committee,
            &round.verified,
            &identity.0,
            &book.book,
            wall_time,
        );
        let Some(mut download) = previous else {
            return Download::from_document(document, now_ms);
        };
        download.machine.replace_document(document);
        download.request_next_copy(now_ms);
        download
    }

    /// Verifies and adds the list of a node that has not answered before.
    #[wasm_bindgen(js_name = addCopy)]
    pub fn add_copy(
        &mut self,
        round: &Round,
        identity: &Identity,
        bytes: &[u8],
    ) -> Result<(), JsError> {
        let copy = RecordedItems::decode(&round.verified, &identity.0.public_key(), bytes)?;
        self.0.add_copy(copy);
        Ok(())
    }

    /// See [`tally_client::Recovery::take_step`].
    #[wasm_bindgen(js_name = takeStep, unchecked_return_type = "RecoveryStep")]
    pub fn take_step(&mut self, identity: &Identity, book: &mut Book) -> JsValue {
        match self.0.take_step(&mut book.book) {
            RecoveryStep::FetchCopy => "copy".into(),
            RecoveryStep::FetchVerdicts(ItemKind::Bid) => "bid".into(),
            RecoveryStep::FetchVerdicts(ItemKind::Claim) => "claim".into(),
            RecoveryStep::OpenBids(bids) => {
                let jobs = split_jobs(&bids, |bids| Job::RecoverBids {
                    seed: *identity.0.as_seed(),
                    bids: Vec::from_iter(bids.into_iter().map(|bid| (bid.lane, bid.bytes.into()))),
                });
                js_sys::Array::from_iter(jobs).into()
            }
            RecoveryStep::Done => "done".into(),
        }
    }

    /// See [`tally_client::Recovery::describe_unreadable_bids`].
    #[wasm_bindgen(js_name = describeUnreadableBids)]
    pub fn describe_unreadable_bids(&self, round: &Round, book: &Book) -> Option<String> {
        self.0.describe_unreadable_bids(&round.verified, &book.book)
    }
}
