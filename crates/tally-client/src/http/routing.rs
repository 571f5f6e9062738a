//! Sends the core's requests to the machines that the [`Router`] chooses.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use hyper::header::{ACCEPT_ENCODING, RETRY_AFTER};
use tally_protocol::api::ErrorCode;
use tally_protocol::{
    Committee, Machine, NodeId, Placements, PublicKey, RoundId, ShardIndex, VerifiedRound,
};
use tokio::sync::OnceCell;

use super::body::{describe_error, read_body};
use super::endpoint::{BoxError, Endpoint, EndpointFactory, SocketLayer};
use super::pool::Pool;
use super::{Client, ClientError};
use crate::{NodeHealth, Refresh, Request, Response, Route, Router, decode_round};

/// How long an upload waits for the first placements. Without them, `wrong_shard` corrects its route.
const PLACEMENTS_TIMEOUT: Duration = Duration::from_millis(500);

/// The round of the last submission that came without one, and its terms if it has several shards.
pub(super) type ShardedRoundCache = Mutex<(RoundId, Arc<OnceCell<Option<Arc<VerifiedRound>>>>)>;

/// A value for each further machine, by its firm and its index in the firm's placement.
#[derive(Debug)]
struct MachineTable<T>(Mutex<HashMap<(NodeId, usize), (Machine, T)>>);

impl<T: Clone> MachineTable<T> {
    fn new() -> Self {
        Self(Mutex::default())
    }

    /// Returns the value of `machine`, which replaces that of an earlier machine with this `key`.
    fn get_or_create(
        &self,
        key: (NodeId, usize),
        machine: &Machine,
        create_value: impl FnOnce() -> Result<T, BoxError>,
    ) -> Result<T, BoxError> {
        let mut table = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, value)) = table.get(&key).filter(|(known, _)| known == machine) {
            return Ok(value.clone());
        }
        let value = create_value()?;
        table.insert(key, (machine.clone(), value.clone()));
        Ok(value)
    }
}

/// One client's connections to every machine.
#[derive(Debug)]
pub(super) struct Connections {
    coordinators: Vec<Arc<Pool>>,
    machines: MachineTable<Arc<Pool>>,
    /// Separate clients share the TLS settings.
    endpoints: Arc<(EndpointFactory, MachineTable<Arc<Endpoint>>)>,
    layer: Option<Arc<dyn SocketLayer>>,
}

impl Connections {
    pub fn new(committee: &Committee) -> Result<Self, ClientError> {
        let factory = EndpointFactory::new();
        let create_pool = |(member, node)| match factory.create_endpoint(&Machine::from(member)) {
            Ok(endpoint) => Ok(Pool::new(endpoint, None)),
            Err(error) => Err(ClientError::Configuration {
                node,
                message: error.to_string(),
            }),
        };
        let members = committee.file().members.iter().zip((1..).map(NodeId));
        Ok(Self {
            coordinators: members.map(create_pool).collect::<Result<_, _>>()?,
            machines: MachineTable::new(),
            endpoints: Arc::new((factory, MachineTable::new())),
            layer: None,
        })
    }

    /// Returns a set without open connections, whose sockets pass through `layer`.
    pub fn create_separate(&self, layer: Arc<dyn SocketLayer>) -> Self {
        let create_pool = |pool: &Arc<Pool>| Pool::new(pool.endpoint.clone(), Some(layer.clone()));
        Self {
            coordinators: self.coordinators.iter().map(create_pool).collect(),
            machines: MachineTable::new(),
            endpoints: self.endpoints.clone(),
            layer: Some(layer),
        }
    }

    pub fn get_coordinator_pool(&self, node: NodeId) -> Result<Arc<Pool>, BoxError> {
        let pool = self.coordinators.get(usize::from(node.0).wrapping_sub(1));
        let describe = || format!("the committee has nodes 1 to {}", self.coordinators.len());
        Ok(pool.ok_or_else(describe)?.clone())
    }

    fn get_pool(&self, node: NodeId, route: &Route) -> Result<Arc<Pool>, BoxError> {
        let Some((index, machine)) = &route.machine else {
            return self.get_coordinator_pool(node);
        };
        let (key, (factory, endpoints)) = ((node, *index), &*self.endpoints);
        self.machines.get_or_create(key, machine, || {
            let endpoint =
                endpoints.get_or_create(key, machine, || factory.create_endpoint(machine));
            Ok(Pool::new(endpoint?, self.layer.clone()))
        })
    }
}

impl Client {
    pub(super) fn lock_router(&self) -> MutexGuard<'_, Router> {
        self.0.router.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// See [`Router::guess_home_shard`].
    pub fn guess_home_shard(&self, key: &PublicKey) {
        self.lock_router().guess_home_shard(key, &self.0.health);
    }

    /// Adds the newer placements in `bytes`, a result of [`Placements::encode`] that may be damaged.
    pub fn add_placements(&self, bytes: &[u8]) {
        self.lock_router().add_placements(bytes, &self.0.health);
    }

    /// Returns the firms' verified placements, without a request.
    pub fn copy_placements(&self) -> Placements {
        self.lock_router().placements().clone()
    }

    /// Makes this client talk to the machines that run the shard of the carrier with `key`, so that
    /// its connections are the ones that an upload needs. A pooled client has no home shard.
    pub fn select_home_shard(&self, round: &VerifiedRound, key: &PublicKey) {
        match self.0.shard_health.is_empty() {
            true => (self.lock_router()).select_home_shard(round, key, &self.0.health),
            false => self.lock_router().add_round(round),
        }
    }

    /// Downloads the firms' placements, unless this client or the one that created it has tried to.
    pub async fn load_placements(&self) {
        (self
            .0
            .placements_load
            .get_or_init(|| self.reload_placements()))
        .await;
    }

    /// Downloads the firms' placements, which can change between rounds. It ignores a failure.
    pub async fn reload_placements(&self) {
        _ = tokio::time::timeout(PLACEMENTS_TIMEOUT, self.download_placements()).await;
    }

    /// Returns the firms' verified placements, after adding those of one node.
    pub async fn download_placements(&self) -> Result<Placements, ClientError> {
        let document = self.lock_router().start_refresh(self.now());
        let add = |bytes: &[u8]| Ok(self.lock_router().add_placements(bytes, &self.0.health));
        self.download_document(document, None, add).await?;
        Ok(self.copy_placements())
    }

    /// Returns the terms of round `id`, unless it has one shard or no node serves them within `timeout`.
    pub(super) async fn wait_for_sharded_round(
        &self,
        id: RoundId,
        timeout: Duration,
    ) -> Option<Arc<VerifiedRound>> {
        let cell = {
            let mut cache = (self.0.sharded_round.lock()).unwrap_or_else(PoisonError::into_inner);
            if cache.0 != id {
                *cache = (id, Arc::default());
            }
            cache.1.clone()
        };
        let decode = |bytes: &[u8]| {
            let round = decode_round(self.committee(), id, bytes)?;
            Ok((round.shard_count().get() > 1).then(|| Arc::new(round)))
        };
        let download = || self.get_document(id, "terms", Some(timeout), decode);
        cell.get_or_try_init(download).await.ok()?.clone()
    }

    /// Returns the health of the machines that run `shard`, with the deadline that a watcher knows.
    pub(super) fn get_health(&self, shard: Option<ShardIndex>) -> &NodeHealth {
        let own = shard.and_then(|shard| self.0.shard_health.get(usize::from(shard.0)));
        let copy_times = |health: &&NodeHealth| {
            let (watched, mut table) = (self.0.health.lock(), health.lock());
            (table.deadline, table.clock_offset_ms) = (watched.deadline, watched.clock_offset_ms);
        };
        own.inspect(copy_times).unwrap_or(&self.0.health)
    }

    /// Sends a request of the core. `shard` is as in [`Router::get_route`], and `on_progress` gets the
    /// size of a successful response so far.
    pub(super) async fn execute(
        &self,
        request: &Request,
        shard: Option<ShardIndex>,
        on_progress: impl Fn(usize),
    ) -> Response {
        let health = self.get_health(shard);
        let route = self.lock_router().get_route(request, shard);
        let mut response = self.exchange(request, &route, health, &on_progress).await;
        let refresh =
            (self.lock_router()).handle_response(self.now(), (request, &route), &response);
        match refresh {
            Some(refresh) if response.is_misrouted() => {
                // Concurrent requests share the first one's download.
                let guard = self.0.refresh_lock.lock().await;
                if self.lock_router().get_route(request, shard) == route {
                    self.clone().refresh_placements(refresh).await;
                }
                drop(guard);
                let new_route = self.lock_router().get_route(request, shard);
                if new_route != route {
                    response = (self.exchange(request, &new_route, health, &on_progress)).await;
                }
            }
            Some(refresh) => drop(tokio::spawn(self.clone().refresh_placements(refresh))),
            None => {}
        }
        health.handle_response(self.now(), request, &response);
        response
    }

    async fn refresh_placements(self, Refresh { request, route }: Refresh) {
        let health = &self.0.health;
        let exchange = self.exchange(&request, &route, health, &|_| {});
        if let Ok(Response::Body(bytes)) = tokio::time::timeout(request.timeout(), exchange).await {
            self.lock_router().add_placements(&bytes, health);
            _ = self.0.placements_load.set(());
        }
    }

    async fn exchange(
        &self,
        request: &Request,
        route: &Route,
        health: &NodeHealth,
        on_progress: &impl Fn(usize),
    ) -> Response {
        let exchange = async {
            let builder = hyper::Request::builder().header(ACCEPT_ENCODING, "gzip");
            let pool = self.0.connections.get_pool(request.node, route)?;
            let target = (&*route.path, request.get_body());
            let response = super::send_request(&pool, builder, target, request.timeout()).await?;
            let http_status = response.status();
            let retry_after = response.headers().get(RETRY_AFTER).cloned();
            let report_progress = |received_size| {
                if http_status.is_success() {
                    health.handle_progress(self.now(), request, received_size);
                    on_progress(received_size);
                }
            };
            report_progress(0);
            let body = read_body(response, request.max_response_size(), report_progress);
            let body = match request.get_body_timeout(http_status.is_success()) {
                Some(timeout) => (tokio::time::timeout(timeout, body).await)
                    .map_err(|_| format!("the response did not end within {timeout:?}"))??,
                None => body.await?,
            };
            let response = request.parse_response(http_status.as_u16(), &body);
            // A quota is one carrier's, and the health is that of all who share the client.
            if let Some(Ok(header)) = retry_after.as_ref().map(|value| value.to_str())
                && !matches!(&response, Response::Error(error) if error.code == ErrorCode::QuotaExceeded)
            {
                health.handle_retry_after(self.now(), request, header);
            }
            Ok(response)
        };
        (exchange.await.map_err(describe_error)).unwrap_or_else(Response::Failed)
    }
}
