//! The public HTTP API, whose types are in [`tally_protocol::api`].

mod access;
mod archive;
mod archive_stream;
mod awards;
mod cache;
mod carriers;
mod committee;
mod documents;
mod ended;
mod leases;
mod openapi;
mod participation;
mod placements;
mod progress;
mod representation;
mod requests;
mod routing;
mod shard_archives;
mod shard_batches;
mod shard_requests;
mod shard_updates;
mod sources;
mod status;
mod timings;

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::extract::{FromRequestParts, MatchedPath, Path, Request, State};
use axum::http::request::Parts;
use axum::middleware::{self, Next};
use axum::response::Response;
use axum::routing::{get, post};
use serde::de::DeserializeOwned;
use tally_protocol::{Committee, Manifest, Placements, PublicKey, RoundId, SigningKey};
use tokio::sync::Semaphore;
use tower_http::cors::CorsLayer;

use self::awards::RoundAwards;
use self::cache::Cache;
use self::leases::Leases;
pub use self::openapi::get_openapi_document;
use self::sources::{Caches, SlotCaches};
use self::status::StatusCache;
use crate::authenticator::Authenticator;
use crate::backfill::Inventory;
use crate::firm::Firm;
use crate::http::{HttpError, refuse_unknown_route};
use crate::inbox::Inbox;
use crate::metrics::Metrics;
use crate::shards::{Shards, Slot};
use crate::storage::Storage;
use crate::timings::TimingStore;

/// Which of a node's processes this is.
#[derive(Clone)]
pub(crate) enum Role {
    /// The one with the node's identity.
    Coordinator(Arc<SigningKey>),
    /// A further machine, which has only the identity's public key.
    Machine(PublicKey),
}

impl Role {
    pub fn identity(&self) -> Option<&SigningKey> {
        match self {
            Self::Coordinator(identity) => Some(identity),
            Self::Machine(_) => None,
        }
    }

    /// Returns the public key of the node's identity.
    pub fn get_public_key(&self) -> PublicKey {
        match self {
            Self::Coordinator(identity) => identity.public_key(),
            Self::Machine(public_key) => *public_key,
        }
    }
}

/// What the handlers share.
pub(crate) struct Api {
    pub committee: Committee,
    pub firm: Arc<Firm>,
    pub role: Role,
    pub inbox: Arc<Inbox>,
    pub storage: Arc<Storage>,
    pub inventory: Arc<Inventory>,
    pub metrics: Metrics,
    pub timings: TimingStore,
    pub shards: Arc<Shards>,
    /// The control log. On a further machine, it has only `storage`.
    main_slot: Arc<Slot>,
    is_behind_proxy: bool,
    disk_readers: Arc<Semaphore>,
    /// A permit for each download of an archive that reads ahead.
    fast_downloads: Arc<Semaphore>,
    leases: Arc<Leases>,
    status: StatusCache,
    /// For the current round, and for those that have ended.
    caches: [Caches; 2],
    awards: Cache<RoundId, RoundAwards>,
    /// For the control log, and then for each shard.
    slot_caches: Vec<SlotCaches>,
}

impl Api {
    pub fn new(
        firm: &Arc<Firm>,
        role: Role,
        authenticator: Arc<Authenticator>,
        storage: Arc<Storage>,
        inventory: Arc<Inventory>,
        metrics: Metrics,
    ) -> Arc<Self> {
        let (config, inbox) = (&firm.config.api, firm.inbox.clone());
        let api = Arc::new(Self {
            committee: firm.committee.clone(),
            firm: firm.clone(),
            role,
            timings: TimingStore::new(storage.get_data_directory()),
            shards: firm.shards.clone(),
            main_slot: Arc::new(Slot {
                storage: storage.clone(),
                inventory: inventory.clone(),
                inbox: inbox.clone(),
                authenticator,
            }),
            inbox,
            storage,
            inventory,
            metrics,
            disk_readers: Arc::new(Semaphore::new(config.max_archive_streams)),
            fast_downloads: Arc::new(Semaphore::new(archive::MAX_FAST_DOWNLOADS)),
            is_behind_proxy: config.is_behind_proxy,
            leases: Arc::default(),
            status: StatusCache::default(),
            caches: [false, true].map(Caches::new),
            awards: Cache::new(4, true),
            slot_caches: Vec::from_iter((0..=Manifest::MAX_SHARDS).map(|_| SlotCaches::new())),
        });
        let weak_api = Arc::downgrade(&api);
        let release_archives = move || _ = weak_api.upgrade().inspect(|api| api.release_archives());
        (api.shards.change_listener).get_or_init(|| Arc::new(release_archives.clone()));
        (api.inventory.change_listener).get_or_init(|| Box::new(release_archives));
        api
    }

    /// Closes the files of archives that nobody is downloading, so that deleting them frees space.
    pub fn release_archives(&self) {
        self.caches.iter().for_each(|caches| {
            caches.archives.clear();
            caches.public_archives.clear();
        });
        for caches in &self.slot_caches {
            caches.outcomes.clear();
            caches.archives.clear();
        }
        self.awards.clear();
    }

    fn create_coordinator_router(self: &Arc<Self>) -> Router<Arc<Self>> {
        Router::new()
            .route("/v1/proposals", post(requests::post_proposal))
            .route(
                "/v1/rounds/{round}/participation",
                get(participation::get_participation),
            )
            .route("/v1/rounds/{round}/ending", get(documents::get_ending))
            .route("/v1/rounds/{round}/claims", get(documents::get_claims))
            .route(
                "/v1/rounds/{round}/declarations",
                get(documents::get_declarations),
            )
            .route(
                "/v1/rounds/{round}/declarations/totals",
                get(documents::get_totals),
            )
            .route(
                "/v1/rounds/{round}/carriers/{key}/standing",
                get(awards::get_standing),
            )
            .route(
                "/v1/rounds/{round}/carriers/{key}/notice",
                get(awards::get_notice),
            )
            .route("/v1/rounds/{round}/selection", post(awards::post_selection))
            .route("/v1/rounds/{round}/notices", post(awards::post_notices))
            .route(
                "/v1/rounds/{round}/awards",
                get(awards::get_openings).post(awards::post_openings),
            )
            .route("/v1/rounds/{round}/archive", get(archive::get_archive))
            .route(
                "/v1/rounds/{round}/archive/full",
                get(archive::get_full_archive),
            )
            .route_layer(middleware::from_fn_with_state(
                self.clone(),
                routing::require_coordinator,
            ))
    }

    pub fn create_router(self: &Arc<Self>) -> Router {
        Router::new()
            .route("/v1/status", get(status::get_status))
            .route(Committee::API_PATH, get(committee::get_committee))
            .route(Placements::API_PATH, get(placements::get_placements))
            .route("/v1/heartbeats", get(progress::get_heartbeats))
            .route(
                "/v1/submissions",
                post(requests::post_submission)
                    .layer(middleware::from_fn(progress::acknowledge_request)),
            )
            .route(
                "/v1/rounds/{round}/outcomes",
                post(requests::query_outcomes)
                    .layer(middleware::from_fn(progress::acknowledge_request)),
            )
            .route("/v1/rounds/{round}", get(documents::get_round))
            .route("/v1/rounds/{round}/result", get(documents::get_result))
            .route("/v1/rounds/{round}/timings", get(timings::get_timings))
            .route("/v1/rounds/{round}/terms", get(documents::get_terms))
            .route(
                "/v1/rounds/{round}/result/overview",
                get(documents::get_overview),
            )
            .route(
                "/v1/rounds/{round}/result/excerpt",
                get(documents::get_excerpt),
            )
            .route(
                "/v1/rounds/{round}/result/lanes/{lane}",
                get(documents::get_curve),
            )
            .route(
                "/v1/rounds/{round}/carriers/{key}",
                get(carriers::get_roster_entry),
            )
            .route(
                "/v1/rounds/{round}/carriers/{key}/submissions",
                get(carriers::get_submissions),
            )
            .merge(self.create_coordinator_router())
            .route("/v1/openapi.json", get(openapi::get_openapi))
            .fallback(refuse_unknown_route)
            .method_not_allowed_fallback(refuse_unknown_route)
            .layer(middleware::from_fn_with_state(
                self.clone(),
                record_response,
            ))
            // Every request is public or signed, and none has cookies, so any origin may send it.
            .layer(
                CorsLayer::permissive()
                    .allow_private_network(true)
                    .max_age(Duration::from_secs(7200)),
            )
            .with_state(self.clone())
    }
}

async fn record_response(State(api): State<Arc<Api>>, request: Request, next: Next) -> Response {
    let (route, start) = (
        request.extensions().get::<MatchedPath>().cloned(),
        Instant::now(),
    );
    let response = next.run(request).await;
    let route = route.as_ref().map_or("unknown", MatchedPath::as_str);
    api.metrics
        .record_response(route, response.status().as_u16(), start.elapsed());
    response
}

/// The parameters of a path.
struct ApiPath<T>(T);

impl<S: Send + Sync, T: DeserializeOwned + Send> FromRequestParts<S> for ApiPath<T> {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, HttpError> {
        let path = Path::from_request_parts(parts, state).await;
        path.map(|Path(value)| Self(value)).map_err(|_| {
            HttpError::malformed(
                "round and lane must be whole numbers, and key 64 hexadecimal digits",
            )
        })
    }
}
