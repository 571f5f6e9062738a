//! The [`Router`](tally_client::Router), in the form that `web/src/routing.ts` drives.

use tally_client::Response;
use tally_protocol::encoding::{decode_versioned, encode_versioned};
use wasm_bindgen::prelude::*;

use crate::convert_time;
use crate::identity::Identity;
use crate::network::Network;
use crate::operation::Download;
use crate::request::{HttpRequest, HttpResponse};
use crate::round::Round;

#[wasm_bindgen]
impl Network {
    /// Whether any firm is known to have further machines.
    #[wasm_bindgen(getter, js_name = hasPlacements)]
    pub fn has_placements(&self) -> bool {
        self.router.borrow().placements().iter().next().is_some()
    }

    /// Makes `identity` select the page's shard from now on.
    #[wasm_bindgen(js_name = setHomeKey)]
    pub fn set_home_key(&self, identity: &Identity) {
        self.home_key.set(identity.0.public_key());
    }

    /// Makes the page start at the machines that probably run its shard, unless it knows that shard.
    #[wasm_bindgen(js_name = guessHomeShard)]
    pub fn guess_home_shard(&self) {
        (self.router.borrow_mut()).guess_home_shard(&self.home_key.get(), &self.health);
    }

    /// Makes the page talk to the machines of its shard in `round`. Returns the download of the
    /// placements, unless they are recent or the round has one shard.
    #[wasm_bindgen(js_name = selectHomeShard)]
    pub fn select_home_shard(&self, now_ms: f64, round: &Round) -> Option<Download> {
        let (mut router, now) = (self.router.borrow_mut(), convert_time(now_ms));
        router.select_home_shard(&round.verified, &self.home_key.get(), &self.health);
        (router.home_shard().is_some() && !router.is_refreshed(now))
            .then(|| Download::from_document(router.start_refresh(now), now_ms))
    }

    /// Adds the newer placements in `bytes`, and returns whether there were any.
    #[wasm_bindgen(js_name = addPlacements)]
    pub fn add_placements(&self, bytes: &[u8]) -> bool {
        self.router.borrow_mut().add_placements(bytes, &self.health)
    }

    /// Records the `response` to `request`, and returns the request for the placements that is now due.
    #[wasm_bindgen(js_name = takeRefresh)]
    pub fn take_refresh(
        &self,
        now_ms: f64,
        request: &HttpRequest,
        response: &HttpResponse,
    ) -> Result<Option<HttpRequest>, JsError> {
        let (mut router, target) = (self.router.borrow_mut(), (&request.request, &request.route));
        (router.handle_response(convert_time(now_ms), target, &response.0))
            .map(|refresh| HttpRequest::new(&router, refresh.request, (None, refresh.route)))
            .transpose()
    }

    /// Returns `request` on its new route, if that has changed.
    #[wasm_bindgen(js_name = rerouteRequest)]
    pub fn reroute_request(&self, request: &HttpRequest) -> Result<Option<HttpRequest>, JsError> {
        let router = self.router.borrow();
        let route = router.get_route(&request.request, request.shard);
        (route != request.route)
            .then(|| HttpRequest::new(&router, request.request.clone(), (request.shard, route)))
            .transpose()
    }

    /// Returns the home key and shard and the placements, with which a reload connects to the same machine.
    #[wasm_bindgen(js_name = encodeRoutes)]
    pub fn encode_routes(&self) -> Vec<u8> {
        let router = self.router.borrow();
        encode_versioned(&(
            self.home_key.get(),
            router.home_shard(),
            router.placements().encode(),
        ))
    }

    /// Restores a result of [`Self::encode_routes`]. It verifies the placements again.
    #[wasm_bindgen(js_name = restoreRoutes)]
    pub fn restore_routes(&self, bytes: &[u8]) -> Result<(), JsError> {
        let (key, shard, placements): (_, _, Vec<u8>) = decode_versioned(bytes)?;
        self.home_key.set(key);
        self.add_placements(&placements);
        self.router.borrow_mut().set_home_shard(shard, &self.health);
        Ok(())
    }
}

#[wasm_bindgen]
impl HttpResponse {
    /// The bytes of a document.
    #[wasm_bindgen(getter)]
    pub fn body(&self) -> Option<Vec<u8>> {
        match &self.0 {
            Response::Body(bytes) => Some(bytes.to_vec()),
            _ => None,
        }
    }

    /// Whether the machine does not run the request's shard.
    #[wasm_bindgen(getter, js_name = isMisrouted)]
    pub fn is_misrouted(&self) -> bool {
        self.0.is_misrouted()
    }
}
