//! Assembles a node from its configuration, and runs it.

use std::sync::{Arc, Weak};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tally_protocol::{NodeId, RoundId, SigningKey};
use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;

use crate::admin::Admin;
use crate::alarm_monitors::{monitor_certificate, monitor_key_generation, monitor_machines};
use crate::api::{Api, Role};
use crate::authenticator::Authenticator;
use crate::backfill::Inventory;
use crate::clock::get_wall_time;
use crate::config::{ApiConfig, NodeConfig};
use crate::firm::{Firm, Planner, Slots, read_plan_file, start_links};
use crate::host::{Host, Log, Resources, run_machine};
use crate::http::{ApiCertificate, HttpMetrics, Server};
use crate::inbox::Inbox;
use crate::memory::{MemoryState, monitor_memory};
use crate::metrics::Metrics;
use crate::network::{bind_listener, run_blocking};
use crate::setup::NodeSetup;
use crate::storage::Storage;
use crate::timings::Recorder;
use crate::transport::{PeerListener, PeerThread};
use crate::workers::start_pool;

const MAX_QUEUED_GOSSIP: usize = 128;
const RETENTION_INTERVAL: Duration = Duration::from_secs(10);
const SUCCESSION_KEY_INTERVAL: Duration = Duration::from_secs(2);
const PANIC_REPORT_TIMEOUT: Duration = Duration::from_secs(3);
/// The file descriptors that API connections leave for peers, handshakes and storage.
const RESERVED_DESCRIPTORS: u64 = 2048;

fn create_runtime(config: &NodeConfig, core_count: usize) -> Result<Runtime> {
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(
            config
                .network_thread_count
                .unwrap_or((core_count / 4).clamp(1, 4)),
        )
        .max_blocking_threads(config.api.max_archive_streams + 16)
        .thread_name("network")
        .on_thread_park(crate::memory::release_thread_memory)
        .enable_all()
        .build()
        .context("cannot start the network threads")
}

/// Starts the public API, the admin API and the alarm monitors on the current runtime.
fn start_api_tasks(
    config: &NodeConfig,
    node: NodeId,
    api: &Arc<Api>,
    api_tls: Option<&Arc<ApiCertificate>>,
) -> Result<()> {
    let acceptor = api_tls.map(ApiCertificate::create_acceptor).transpose()?;
    if let Some(certificate) = api_tls.cloned() {
        tokio::spawn(monitor_certificate(
            certificate,
            config.clone(),
            (api.role.get_public_key(), api.firm.process_key),
            api.metrics.alarms.clone(),
        ));
    }
    tokio::spawn(monitor_machines(api.clone()));
    let api_listener = bind_listener("api_listen", config.api_listen)?;
    if let Some(address) = config.admin_listen {
        let admin = Admin {
            api: api.clone(),
            node,
            key_directory: config.key_directory.clone(),
            data_directory: config.data_directory.clone(),
        };
        let limits = ApiConfig {
            max_connections: 64,
            max_buffered_bytes: 64 << 20,
            ..ApiConfig::default()
        };
        let listener = bind_listener("admin_listen", address)?;
        tokio::spawn(
            Server::new(admin.into_router(), None, limits, HttpMetrics::default()).run(listener),
        );
    }
    tokio::spawn(
        Server::new(
            api.create_router(),
            acceptor,
            config.api.clone(),
            api.metrics.http.clone(),
        )
        .run(api_listener),
    );
    tokio::spawn(api.clone().watch_state());
    tokio::spawn(api.clone().maintain_shards());
    Ok(())
}

fn open_storage(setup: &NodeSetup) -> Result<Arc<Storage>> {
    let (config, committee) = (&setup.config, &setup.committee);
    let (key_directory, data_directory) = (&config.key_directory, &config.data_directory);
    if let Some(coordinator) = &config.coordinator {
        let firm = coordinator.public_key;
        return Storage::open_machine(key_directory, data_directory, committee, firm).map(Arc::new);
    }
    let mut storage = Storage::open(key_directory, data_directory, committee, &setup.key)?;
    storage.make_secrets_private()?;
    if let Some(round) = config.abandoned_round {
        storage.declare_abandonment(RoundId(round), get_wall_time())?;
    }
    if let Some(round) = config.unfinished_round {
        storage.assert_abandonment(RoundId(round));
    }
    Ok(Arc::new(storage))
}

/// Returns the API, and on a coordinator the control log, whose links start on `thread`.
fn create_api(
    resources: &Resources,
    key: &SigningKey,
    storage: Arc<Storage>,
    thread: &PeerThread,
) -> Result<(Arc<Api>, Option<Arc<Log>>)> {
    let firm = &resources.firm;
    let (committee, period) = (firm.committee.clone(), firm.get_retention_period());
    let (role, inventory) = match &firm.config.coordinator {
        None => (
            Role::Coordinator(key.clone().into()),
            Inventory::new(storage.clone(), committee, key.clone(), period),
        ),
        Some(coordinator) => (
            Role::Machine(coordinator.public_key),
            Inventory::for_shard(storage.clone(), committee, period),
        ),
    };
    let inventory = Arc::new(inventory);
    let start_log = || Log::start(resources, thread, storage.clone(), inventory.clone());
    let control = firm.is_coordinator().then(start_log).transpose()?;
    let authenticator = match &control {
        Some(log) => log.authenticator.clone(),
        None => Authenticator::start(&firm.inbox)?,
    };
    let api = Api::new(
        firm,
        role,
        authenticator,
        storage,
        inventory,
        resources.metrics.clone(),
    );
    Ok((api, control))
}

/// A running process of a node: its coordinator, or a further machine. Dropping it stops it.
pub struct Node {
    inbox: Arc<Inbox>,
    replica_thread: Option<JoinHandle<Result<()>>>,
    api_tls: Option<Arc<ApiCertificate>>,
    api: Weak<Api>,
    max_buffered_bytes: usize,
    _recorder: Recorder,
    _slots: SlotGuard,
    _peer_threads: Vec<PeerThread>,
    runtime: Runtime,
}

/// Stops the slots, which the network runtime's tasks also refer to.
struct SlotGuard(Arc<Slots>);

impl Drop for SlotGuard {
    fn drop(&mut self) {
        self.0.stop();
    }
}

impl Node {
    /// Locks the directories, binds the listeners and starts all threads.
    pub fn start(mut setup: NodeSetup) -> Result<Self> {
        let (storage, api_config) = (open_storage(&setup)?, &mut setup.config.api);
        api_config.max_connections = api_config.max_connections.min(raise_descriptor_limit());
        let NodeSetup {
            config,
            committee,
            key,
            node,
            ..
        } = &setup;
        let core_count = tally_os::get_cpu_capacity().ceil() as usize;
        let worker_count = config.worker_count.unwrap_or(core_count);
        let runtime = create_runtime(config, core_count)?;
        let runtime_guard = runtime.enter();
        let peer_socket = bind_listener("peer_listen", config.peer_listen)?;

        let (placements, granted_round) = read_plan_file(&config.key_directory, committee)?;
        let firm = Firm::new(
            config.clone(),
            (committee.clone(), *node),
            key.public_key(),
            placements,
        );
        let (metrics, (gossip, messages)) = (Metrics::new(), mpsc::channel(MAX_QUEUED_GOSSIP));
        let resources = Resources {
            firm: firm.clone(),
            listener: PeerListener::new(committee, key, &metrics)?,
            pool: start_pool(worker_count, &firm.inbox)?,
            metrics,
            gossip,
        };
        let mut peer_threads = vec![PeerThread::start()?];
        let (api, control) = create_api(&resources, key, storage, &peer_threads[0])?;
        let slots = SlotGuard(Slots::start(resources.clone())?);
        start_api_tasks(config, *node, &api, setup.api_tls.as_ref())?;
        tokio::spawn(slots.0.clone().follow_plan());
        tokio::spawn(enforce_retention(api.clone(), firm.get_retention_period()));
        if !config.machines.is_empty() {
            peer_threads.push(PeerThread::start()?);
        }
        start_links(
            &api,
            &resources.listener,
            &peer_threads[peer_threads.len() - 1],
        );
        resources.listener.start(&peer_threads[0], peer_socket)?;
        let recorder = Recorder::start(api.clone(), control.clone())?;

        let builder = std::thread::Builder::new().name("replica".to_owned());
        let thread = if let Some(log) = control {
            let configured = (setup.placement.clone(), granted_round);
            let planner = Planner::new(&firm, key.clone(), configured, &log);
            let (planner, inbox) = (
                planner.run(messages, slots.0.required_count.subscribe()),
                firm.inbox.clone(),
            );
            tokio::spawn(async move { inbox.stop_node(planner.await) });
            tokio::spawn(monitor_succession_key(log.storage.clone(), key.clone()));
            tokio::spawn(monitor_key_generation(
                api.clone(),
                config.limits.key_generation_timeout_ms,
            ));
            let (host, identity) = (Host::start(&resources, &log)?, key.clone());
            builder.spawn(|| host.run_control(identity))
        } else {
            let api = api.clone();
            builder.spawn(move || run_machine(&api))
        };
        drop(runtime_guard);
        tracing::info!( %node, committee = %committee.id(),
            version = crate::VERSION,
            peer_listen = %config.peer_listen,
            api_listen = %config.api_listen,
            worker_count,
            backend = %config.get_backend()?,
            is_coordinator = firm.is_coordinator(),
            "started the node"
        );
        Ok(Self {
            inbox: firm.inbox.clone(),
            replica_thread: Some(thread.context("cannot start the replica thread")?),
            api_tls: setup.api_tls.clone(),
            api: Arc::downgrade(&api),
            max_buffered_bytes: config.api.max_buffered_bytes,
            _recorder: recorder,
            _slots: slots,
            _peer_threads: peer_threads,
            runtime,
        })
    }

    /// Calls `handler` with each change of the [`MemoryState`], and periodically. An idle node calls it on
    /// each of its threads.
    pub fn set_memory_handler(&self, handler: fn(MemoryState)) {
        if let Some(api) = self.api.upgrade() {
            (self.runtime).spawn(monitor_memory(api, self.max_buffered_bytes, handler));
        }
    }

    /// Keeps SIGHUP from ending the process before [`Self::run_until_stopped`] handles it. Call this
    /// before [`NodeSetup::load`].
    pub fn defer_hangups() -> Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_io()
            .build()?;
        let _runtime_guard = runtime.enter();
        // The handler stays installed for the life of the process.
        Ok(signal(SignalKind::hangup()).map(drop)?)
    }

    /// Runs the node as its process's only job, until SIGTERM, SIGINT or a failure. SIGHUP
    /// reloads the API's certificate. From now on, a
    /// panic in any thread aborts the process: the network runtime would otherwise catch it, and
    /// leave a node that runs without one of its parts.
    pub fn run_until_stopped(mut self) -> Result<()> {
        // A core dump would keep key shares past their erasure.
        setrlimit(
            Resource::Core,
            Rlimit {
                current: Some(0),
                maximum: Some(0),
            },
        )?;
        let report_panic = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            // The report blocks if standard error is not read.
            _ = std::thread::Builder::new().spawn(|| {
                std::thread::sleep(PANIC_REPORT_TIMEOUT);
                std::process::abort();
            });
            report_panic(panic);
            std::process::abort();
        }));
        for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
            let _runtime_guard = self.runtime.enter();
            let (mut signals, inbox) = (signal(kind)?, self.inbox.clone());
            tokio::spawn(async move {
                signals.recv().await;
                inbox.stop_node(Ok(()));
            });
        }
        let (runtime_guard, certificate) = (self.runtime.enter(), self.api_tls.clone());
        let mut hangups = signal(SignalKind::hangup())?;
        // A deferred SIGHUP may have come after the files were read.
        _ = certificate.as_deref().map(ApiCertificate::reload);
        tokio::spawn(async move {
            while hangups.recv().await.is_some() {
                match certificate.as_deref().map(ApiCertificate::reload) {
                    None => tracing::info!("the API has no certificate to reload"),
                    Some(Ok(())) => tracing::info!("reloaded the API's certificate"),
                    Some(Err(error)) => tracing::error!(
                        error = format!("{error:#}"),
                        "kept the API's previous certificate"
                    ),
                }
            }
        });
        drop(runtime_guard);
        self.join_replica_thread()
    }

    /// Stops the node, and returns the error that had already stopped it, if any.
    pub fn stop(mut self) -> Result<()> {
        self.inbox.stop_node(Ok(()));
        self.join_replica_thread()
    }

    fn join_replica_thread(&mut self) -> Result<()> {
        let Some(thread) = self.replica_thread.take() else {
            return Ok(());
        };
        thread
            .join()
            .unwrap_or_else(|_| Err(anyhow!("the replica thread panicked")))
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.inbox.stop_node(Ok(()));
        if let Err(error) = self.join_replica_thread() {
            tracing::error!(error = format!("{error:#}"), "the node had failed");
        }
    }
}

/// Raises the limit on open files as far as allowed, and returns how many the API may use.
fn raise_descriptor_limit() -> usize {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    // Some systems refuse an unlimited value, and then the present limit stays.
    let _ = setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    );
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    usize::try_from(limit.saturating_sub(RESERVED_DESCRIPTORS).max(limit / 2)).unwrap_or(usize::MAX)
}

async fn enforce_retention(api: Arc<Api>, period: Duration) {
    loop {
        let slots = api.shards.list_slots().into_iter();
        for storage in (slots.map(|slot| slot.storage.clone())).chain([api.storage.clone()]) {
            let delete = move || storage.delete_expired_rounds(period, get_wall_time());
            match run_blocking(delete).await {
                Ok(false) => {}
                Ok(true) => api.release_archives(),
                Err(error) => {
                    tracing::error!(error = format!("{error:#}"), "cannot delete expired rounds");
                    api.release_archives();
                }
            }
        }
        tokio::time::sleep(RETENTION_INTERVAL).await;
    }
}

/// Notices a succession key that is restored or lost while the node runs.
async fn monitor_succession_key(storage: Arc<Storage>, identity: SigningKey) {
    loop {
        tokio::time::sleep(SUCCESSION_KEY_INTERVAL).await;
        let (storage, identity) = (storage.clone(), identity.clone());
        let result = run_blocking(move || storage.check_succession_key(&identity));
        if let Err(error) = result.await {
            tracing::warn!(
                error = format!("{error:#}"),
                "cannot read the succession keys"
            );
        }
    }
}
