//! The client's state machines, in the form that `web/src/http.ts` drives.

use std::rc::Rc;
use std::time::Duration;

use tally_client::{DeliveryOptions, Document, Failure, Operation, RequestId};
use tally_protocol::api::ErrorCode;
use tally_protocol::{ItemKind, RoundId, Submission, Timestamp};
use wasm_bindgen::prelude::*;

use crate::convert_time;
use crate::network::{ItemIds, Network};
use crate::request::{Command, HttpRequest, HttpResponse};
use crate::round::Round;

/// While the round runs, the page starts another transfer after this time.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(3_600);

/// Exports the methods of [`Operation`] for the field `machine` of each type. The function after its
/// name returns the shard of its requests.
macro_rules! export_operations {
    ($($name:ident: $get_shard:expr),+) => {$(
        #[wasm_bindgen]
        impl $name {
            /// Returns what to do now.
            #[wasm_bindgen(js_name = pollCommands)]
            pub fn poll_commands(&mut self, now_ms: f64, network: &Network) -> Result<Vec<Command>, JsError> {
                let commands = self.machine.poll_commands(convert_time(now_ms), &network.health);
                let get_shard: fn(&tally_client::$name) -> Option<tally_protocol::ShardIndex> = $get_shard;
                let convert = |command| Command::new(&network.router.borrow(), command, get_shard(&self.machine));
                commands.into_iter().map(convert).collect()
            }

            /// Records the headers of a successful response, and `size` bytes of its body.
            #[wasm_bindgen(js_name = handleProgress)]
            pub fn handle_progress(&mut self, now_ms: f64, network: &Network, id: u32, request: &HttpRequest, size: usize) {
                let (now, health) = (convert_time(now_ms), &network.health);
                health.handle_progress(now, &request.request, size);
                self.machine.handle_progress(now, health, RequestId(id), size);
            }

            /// Records how a request ended.
            #[wasm_bindgen(js_name = handleResponse)]
            pub fn handle_response(&mut self, now_ms: f64, network: &Network, id: u32, request: &HttpRequest, response: HttpResponse) {
                let (now, health) = (convert_time(now_ms), &network.health);
                network.observe_response(&response.0);
                health.handle_response(now, &request.request, &response.0);
                self.machine.handle_response(now, health, RequestId(id), response.0);
            }

            /// When to poll if no event comes, or `None` once finished.
            #[wasm_bindgen(getter, js_name = nextWakeupMs)]
            pub fn next_wakeup_ms(&self) -> Option<f64> {
                self.machine.next_wakeup().map(|time| time.as_secs_f64() * 1e3)
            }
        }
    )+};
}

export_operations!(Transfer: tally_client::Transfer::shard, Download: |_| None, Watch: |_| None);

/// See [`tally_client::Transfer`].
#[wasm_bindgen]
pub struct Transfer {
    pub(crate) kind: ItemKind,
    pub(crate) machine: tally_client::Transfer,
    item_ids: Rc<ItemIds>,
}

impl Transfer {
    pub(crate) fn new(
        network: &Network,
        kind: ItemKind,
        submissions: Vec<Submission>,
        item_ids: ItemIds,
        now_ms: f64,
    ) -> Self {
        let options = DeliveryOptions {
            timeout: TRANSFER_TIMEOUT,
            ..DeliveryOptions::default()
        };
        let machine = tally_client::Transfer::new(
            &network.committee,
            submissions,
            convert_time(now_ms),
            options,
        );
        Self {
            kind,
            machine,
            item_ids: network.register_transfer(item_ids),
        }
    }
}

#[wasm_bindgen]
impl Transfer {
    /// Returns the lanes of the items.
    #[wasm_bindgen(js_name = listLanes)]
    pub fn list_lanes(&self) -> Vec<u32> {
        self.item_ids.keys().map(|lane| lane.0).collect()
    }

    /// Ends the transfer, and returns the last error of a node as a hint about unknown items.
    #[wasm_bindgen(js_name = intoLastError)]
    pub fn into_last_error(self) -> Option<String> {
        self.machine
            .into_reports()
            .into_iter()
            .rev()
            .find_map(|report| report.last_error)
    }
}

/// See [`tally_client::Download`].
#[wasm_bindgen]
pub struct Download {
    pub(crate) machine: tally_client::Download,
}

#[wasm_bindgen]
impl Download {
    /// Starts to download `/v1/rounds/{round}/{resource}`.
    #[wasm_bindgen(constructor)]
    pub fn new(network: &Network, round: f64, resource: &str, now_ms: f64) -> Self {
        let document = Document::new(&network.committee, RoundId(round as u64), resource);
        Self::from_document(document, now_ms)
    }

    pub(crate) fn from_document(document: Document, now_ms: f64) -> Self {
        Self {
            machine: tally_client::Download::new(document, convert_time(now_ms), None),
        }
    }

    /// Like the constructor, in a request that `identity` signs at the Unix time `wall_time_ms`.
    #[wasm_bindgen(js_name = createSigned)]
    pub fn create_signed(
        network: &Network,
        round: f64,
        resource: &str,
        identity: &crate::identity::Identity,
        now_ms: f64,
        wall_time_ms: f64,
    ) -> Self {
        let (committee, wall_time) = (
            &network.committee,
            tally_protocol::Timestamp(wall_time_ms as u64),
        );
        let document = Document::new(committee, RoundId(round as u64), resource);
        let document = document.sign(committee, &identity.0, wall_time);
        Self {
            machine: tally_client::Download::new(document, convert_time(now_ms), None),
        }
    }

    /// The unverified body, or `None` if every node has failed.
    #[wasm_bindgen(getter)]
    pub fn body(&self) -> Option<Vec<u8>> {
        self.machine.body().map(|body| body.to_vec())
    }

    /// Records why the body is invalid. The download can then run again.
    #[wasm_bindgen(js_name = rejectBody)]
    pub fn reject_body(&mut self, now_ms: f64, network: &Network, message: String) {
        self.machine
            .reject_body(convert_time(now_ms), &network.health, message);
    }

    /// See [`tally_client::Download::request_next_copy`].
    #[wasm_bindgen(js_name = requestNextCopy)]
    pub fn request_next_copy(&mut self, now_ms: f64) {
        self.machine.request_next_copy(convert_time(now_ms));
    }

    /// Returns whether a weak quorum says that the document does not exist.
    #[wasm_bindgen(js_name = isAbsent)]
    pub fn is_absent(&self, network: &Network) -> bool {
        self.machine.is_absent(&network.committee)
    }

    /// Returns whether a weak quorum has answered that it does not have the document, or not yet.
    #[wasm_bindgen(js_name = isUnpublished)]
    pub fn is_unpublished(&self, network: &Network) -> bool {
        let is_denial = |failure: &&Failure| matches!(failure, Failure::Api(error) if error.code == ErrorCode::NotAvailable);
        self.machine.failures().values().filter(is_denial).count()
            >= network.committee.weak_quorum()
    }

    /// Returns whether a weak quorum has answered `round_ended`. For an ending, that means that the
    /// round was abandoned.
    #[wasm_bindgen(js_name = isRoundEnded)]
    pub fn is_round_ended(&self, network: &Network) -> bool {
        let is_refusal = |failure: &&Failure| matches!(failure, Failure::Api(error) if error.code == ErrorCode::RoundEnded);
        self.machine.failures().values().filter(is_refusal).count()
            >= network.committee.weak_quorum()
    }

    /// Why one of the nodes failed.
    #[wasm_bindgen(getter, js_name = exampleFailure)]
    pub fn example_failure(&self) -> String {
        let failure = self.machine.failures().first_key_value();
        failure
            .map(|(node, failure)| format!("node {node}: {failure}"))
            .unwrap_or_else(|| "earlier requests have failed".to_owned())
    }
}

/// See [`tally_client::Watch`].
#[wasm_bindgen]
pub struct Watch {
    pub(crate) machine: tally_client::Watch,
}

#[wasm_bindgen]
impl Watch {
    /// Starts to watch. `unix_time_ms` is the browser's clock at `now_ms`.
    #[wasm_bindgen(constructor)]
    pub fn new(network: &Network, now_ms: f64, unix_time_ms: f64) -> Self {
        let wall_time = Timestamp(unix_time_ms as u64);
        Self {
            machine: tally_client::Watch::for_page(
                &network.committee,
                convert_time(now_ms),
                wall_time,
            ),
        }
    }

    /// Checks the status against the certified terms of `round`.
    #[wasm_bindgen(js_name = addRound)]
    pub fn add_round(&mut self, now_ms: f64, round: &Round) {
        self.machine
            .add_round(convert_time(now_ms), &round.verified);
    }

    /// Says whether an upload may follow just before the close.
    #[wasm_bindgen(js_name = setHasUnsentBids)]
    pub fn set_has_unsent_bids(&mut self, has_unsent_bids: bool) {
        self.machine.set_has_unsent_bids(has_unsent_bids);
    }

    /// See [`tally_client::Watch::get_read_spread`].
    #[wasm_bindgen(js_name = getReadSpreadMs)]
    pub fn get_read_spread_ms(&self) -> f64 {
        self.machine.get_read_spread().as_millis() as f64
    }

    /// See [`tally_client::Watch::is_in_burst`].
    #[wasm_bindgen(js_name = isInBurst)]
    pub fn is_in_burst(&self, now_ms: f64) -> bool {
        self.machine.is_in_burst(convert_time(now_ms))
    }

    /// See [`tally_client::create_claim_calendar`]. `unix_time_ms` is the browser's clock.
    #[wasm_bindgen(js_name = createClaimCalendar)]
    pub fn create_claim_calendar(&self, round: &Round, unix_time_ms: f64) -> String {
        let now = Timestamp(unix_time_ms as u64);
        tally_client::create_claim_calendar(&round.verified, self.machine.status(), now)
    }

    /// Has a weak quorum confirm the status, unless one has.
    #[wasm_bindgen(js_name = confirmStatus)]
    pub fn confirm_status(&mut self, now_ms: f64) {
        self.machine.confirm_status(convert_time(now_ms));
    }
}
