//! Assembles a node from its configuration, and runs it.

use std::sync::{Arc, Weak};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tally_protocol::api::Alarm;
use tally_protocol::key_file::read_key_file;
use tally_protocol::{Committee, NodeId, RoundId, SigningKey};
use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};

use crate::admin::Admin;
use crate::alarm_monitors::{monitor_certificate, monitor_key_generation};
use crate::api::{Api, Role};
use crate::authenticator::Authenticator;
use crate::backfill::{Backfill, Inventory};
use crate::clock::get_wall_time;
use crate::config::{ApiConfig, NodeConfig};
use crate::host::Host;
use crate::http::{ApiCertificate, HttpMetrics, Server};
use crate::inbox::Inbox;
use crate::memory::{MemoryState, monitor_memory};
use crate::metrics::Metrics;
use crate::network::{bind_listener, run_blocking};
use crate::storage::Storage;
use crate::timings::Recorder;
use crate::transport::{Endpoint, PeerListener, PeerThread, Transport};
use crate::workers::Workers;

const RETENTION_INTERVAL: Duration = Duration::from_secs(10);
const SUCCESSION_KEY_INTERVAL: Duration = Duration::from_secs(2);
const PANIC_REPORT_TIMEOUT: Duration = Duration::from_secs(3);
/// The file descriptors that API connections leave for peers, handshakes and storage.
const RESERVED_DESCRIPTORS: u64 = 2048;

/// A configuration, and the checked content of the files that it names.
pub struct NodeSetup {
    /// The configuration.
    pub config: NodeConfig,
    /// The committee, with the earlier ones that its file or the key directory has.
    pub committee: Committee,
    /// This node's identity.
    pub identity: SigningKey,
    /// This node's number in the committee.
    pub node: NodeId,
    api_tls: Option<Arc<ApiCertificate>>,
}

impl NodeSetup {
    /// Reads and checks the files that `config` names. It changes nothing, and works beside a
    /// running node.
    pub fn load(config: NodeConfig) -> Result<Self> {
        config.validate()?;
        let committee = config.load_committee()?;
        let chain = Storage::read_chain(&config.key_directory, &committee)?;
        let committee = committee.continue_chain(&chain);
        let identity = read_key_file(&config.identity_path())?;
        let public_key = identity.public_key();
        let node = committee.find_node(&public_key).with_context(|| {
            format!(
                "this node's public key {public_key} is not in {}",
                config.committee.display()
            )
        })?;
        Storage::check_owner(
            [&config.key_directory, &config.data_directory],
            &committee,
            &identity,
            config.abandoned_round.map(RoundId),
        )?;
        let tls_paths = config
            .api
            .tls_certificate
            .as_ref()
            .zip(config.api.tls_key.as_ref());
        let api_tls = tls_paths
            .map(|(certificate, key)| ApiCertificate::load(certificate, key))
            .transpose()?;
        Ok(Self {
            config,
            committee,
            identity,
            node,
            api_tls,
        })
    }

    /// Describes each succession key or key share that is exposed, or that the node could not erase.
    pub fn list_key_file_problems(&self) -> Result<Vec<String>> {
        let files = Storage::list_misconfigured_secrets(&self.config.key_directory)?.into_iter();
        Ok(files
            .map(|(path, error)| format!("{}: {error}", path.display()))
            .collect())
    }

    /// Returns why clients refuse the API's certificate, or soon will.
    pub fn find_certificate_alarm(&self) -> Option<Alarm> {
        let member = self.committee.get_member(self.node)?;
        self.api_tls.as_ref()?.find_alarm(member, get_wall_time())
    }
}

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
            api.role.get_public_key(),
            api.metrics.alarms.clone(),
        ));
    }
    tokio::spawn(monitor_key_generation(
        api.clone(),
        config.limits.key_generation_timeout_ms,
    ));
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
    Ok(())
}

fn start_backfill(
    inventory: &Arc<Inventory>,
    node: NodeId,
    worker_count: usize,
    inbox: &Arc<Inbox>,
    transport: Transport,
    storage: Arc<Storage>,
) -> Result<Backfill> {
    let send_message = move |peers, message| {
        let round = storage.get_current_round();
        transport.send(peers, &tally_replica::Envelope { round, message });
    };
    Backfill::start(inventory, node, worker_count, inbox, Arc::new(send_message))
}

/// A running node. Dropping it stops it.
pub struct Node {
    inbox: Arc<Inbox>,
    replica_thread: Option<JoinHandle<Result<()>>>,
    api_tls: Option<Arc<ApiCertificate>>,
    api: Weak<Api>,
    max_buffered_bytes: usize,
    _recorder: Recorder,
    _peer_thread: PeerThread,
    runtime: Runtime,
}

impl Node {
    /// Locks the directories, binds the listeners and starts all threads.
    pub fn start(setup: NodeSetup) -> Result<Self> {
        let NodeSetup {
            mut config,
            committee,
            identity,
            node,
            api_tls,
        } = setup;
        let mut storage = Storage::open(
            &config.key_directory,
            &config.data_directory,
            &committee,
            &identity,
        )?;
        storage.make_secrets_private()?;
        if let Some(round) = config.abandoned_round {
            storage.declare_abandonment(RoundId(round), get_wall_time())?;
        }
        if let Some(round) = config.unfinished_round {
            storage.assert_abandonment(RoundId(round));
        }
        let storage = Arc::new(storage);
        config.api.max_connections = config.api.max_connections.min(raise_descriptor_limit());
        let core_count = tally_os::get_cpu_capacity().ceil() as usize;
        let backend = config.get_backend()?;
        let worker_count = config.worker_count.unwrap_or(core_count);
        let runtime = create_runtime(&config, core_count)?;
        let runtime_guard = runtime.enter();

        let (inbox, metrics) = (Arc::new(Inbox::default()), Metrics::new());
        let retention_period =
            Duration::from_secs(u64::from(config.retention.period_days) * 86_400);
        let inventory = Arc::new(Inventory::new(
            storage.clone(),
            committee.clone(),
            identity.clone(),
            retention_period,
        ));
        let authenticator = Authenticator::start(&inbox)?;
        let api = Api::new(
            &config.api,
            (
                committee.clone(),
                Role::Coordinator(identity.clone().into()),
            ),
            (inbox.clone(), authenticator.clone()),
            storage.clone(),
            inventory.clone(),
            metrics.clone(),
        );
        let peer_listener = bind_listener("peer_listen", config.peer_listen)?;
        start_api_tasks(&config, node, &api, api_tls.as_ref())?;
        tokio::spawn(monitor_succession_key(storage.clone(), identity.clone()));
        tokio::spawn(enforce_retention(api.clone(), retention_period));
        let peer_thread = PeerThread::start()?;
        let listener = PeerListener::new(&committee, &identity, &metrics)?;
        let get_endpoint = |peer: NodeId| {
            let member = committee.get_member(peer).expect("the peer is a member");
            Endpoint {
                public_key: member.public_key,
                address: (config.peer_addresses.get(&peer.0))
                    .unwrap_or(&member.peer_address)
                    .clone(),
            }
        };
        let transport = Transport::start(
            &peer_thread,
            &listener,
            (node, None),
            get_endpoint,
            inbox.clone(),
            &metrics,
        );
        listener.start(&peer_thread, peer_listener)?;
        drop(runtime_guard);
        let recorder = Recorder::start(api.clone(), transport.clone())?;

        tracing::info!( %node, committee = %committee.id(),
            version = crate::VERSION,
            peer_listen = %config.peer_listen,
            api_listen = %config.api_listen,
            worker_count,
            %backend,
            "started the node"
        );

        let backfill = start_backfill(
            &inventory,
            node,
            worker_count,
            &inbox,
            transport.clone(),
            storage.clone(),
        )?;
        let (policy, limits) = (config.policy, config.limits);
        let host = Host {
            config: tally_replica::Config {
                committee: committee.without_chain(),
                identity,
                policy,
                limits,
                worker_count,
                backend,
            },
            authenticator,
            backfill,
            inventory,
            workers: Workers::start(worker_count, &inbox, &transport, &metrics)?,
            storage,
            inbox: inbox.clone(),
            transport,
            metrics,
        };
        let thread = std::thread::Builder::new()
            .name("replica".to_owned())
            .spawn(|| host.run());
        let replica_thread = Some(thread.context("cannot start the replica thread")?);
        Ok(Self {
            inbox,
            replica_thread,
            api_tls,
            api: Arc::downgrade(&api),
            max_buffered_bytes: config.api.max_buffered_bytes,
            _recorder: recorder,
            _peer_thread: peer_thread,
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
        let storage = api.storage.clone();
        let result = run_blocking(move || storage.delete_expired_rounds(period, get_wall_time()));
        match result.await {
            Ok(false) => {}
            Ok(true) => api.release_archives(),
            Err(error) => {
                tracing::error!(error = format!("{error:#}"), "cannot delete expired rounds");
                api.release_archives();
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
