//! `tally carrier serve`: bids and claims for many carriers, behind a local JSON API.
//!
//! One thread follows the committee (`monitor`), and one follows each unfinished round (`round`). Each
//! carrier has a `job` in each round that it bids in. A job runs the steps of the commands, under the lock
//! of the carrier's directory. A step that blocks has a thread to itself, so a slow or failing carrier delays no other.
//!
//! All state is on disk before it is acknowledged or sent, and every step can be repeated. So the
//! service has no shutdown procedure. See `journal/carrier-service.md`.
//!
//! | Path | Content |
//! |---|---|
//! | `token` | The API's bearer token |
//! | `carriers/NAME/` | A carrier's [`Directory`] |
//! | `rounds/COMMITTEE-ROUND.round`, `.ending` | As in a carrier's directory |
//! | `rounds/COMMITTEE-ROUND.events` | The round's `events`, one on each line |
//! | `rounds/COMMITTEE-ROUND.finished` | Empty. No job of the round is left. |

mod api;
mod bids;
mod error;
mod events;
mod job;
mod monitor;
mod registry;
mod round;

use std::collections::HashMap;
use std::fs::DirBuilder;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use anyhow::{Context, ensure};
use axum::serve::ListenerExt;
use getrandom::rand_core::Rng;
use tally_client::{Client, ClientError, Profile};
use tally_protocol::RoundId;
use tokio::runtime::Runtime;
use tokio::sync::{Semaphore, watch};

use self::error::ServiceError;
use self::monitor::CommitteeView;
use self::registry::Registry;
use self::round::ServedRound;
use super::directory::Directory;
use super::retry::is_transient;
use super::session::Session;
use crate::exit::ExitStatus;
use crate::files::{CommitteeArgument, create_private_file, read_file};
use crate::output::Output;
use crate::random::create_rng;

/// The limits of a token's length, in bytes.
const MIN_TOKEN_SIZE: usize = 32;
const MAX_TOKEN_SIZE: u64 = 1_024;

/// Bid and claim for many carriers, behind a local JSON API
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tally carrier serve
  curl --header \"Authorization: Bearer $(cat service/token)\" http://127.0.0.1:8470/v1/status

GET /v1/openapi.json describes the API. The service can be stopped or killed at any time, and continues
when it is started again. It sends and claims only while it runs.")]
pub struct Arguments {
    /// The service's private directory. Each subdirectory of its `carriers` is one carrier's directory.
    #[arg(long, value_name = "DIRECTORY", default_value = "service")]
    #[arg(env = "TALLY_SERVICE_DIRECTORY")]
    directory: PathBuf,
    /// The loopback address of the API. Port 0 selects a free port.
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:8470")]
    listen: SocketAddr,
    #[command(flatten)]
    committee: CommitteeArgument,
}

/// What the API, the monitor and the jobs share.
struct Service {
    /// The monitor replaces it when a successor runs.
    client: Mutex<Client>,
    runtime: Arc<Runtime>,
    directory: Directory,
    registry: Registry,
    view: watch::Sender<CommitteeView>,
    rounds: Mutex<HashMap<RoundId, Arc<ServedRound>>>,
    step_permits: Semaphore,
    output: Output,
}

/// Every critical section leaves its value consistent, so one carrier's panic does not spread.
fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Service {
    fn get_client(&self) -> Client {
        lock_mutex(&self.client).clone()
    }

    /// Runs `step` on a thread that may block. Its error is `unavailable` if a retry can succeed, which
    /// includes one with the successor that the monitor will adopt.
    async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        step: impl FnOnce(&Arc<Self>) -> anyhow::Result<T> + Send + 'static,
    ) -> Result<T, ServiceError> {
        let service = self.clone();
        let result = tokio::task::spawn_blocking(move || step(&service)).await;
        result.map_err(anyhow::Error::from)?.map_err(|error| {
            let code = ExitStatus::find_cause(&error).and_then(ClientError::code);
            let is_replaced = code == Some(tally_protocol::api::ErrorCode::OtherCommittee);
            match is_replaced || is_transient(&error, self.get_client().committee()) {
                true => ExitStatus::Unavailable.attach(error).into(),
                false => error.into(),
            }
        })
    }

    fn find_round(&self, id: RoundId) -> Option<Arc<ServedRound>> {
        lock_mutex(&self.rounds).get(&id).cloned()
    }

    /// Returns round `id`. The first call reads or downloads its terms, and starts its jobs.
    fn load_round(self: &Arc<Self>, id: RoundId) -> anyhow::Result<Arc<ServedRound>> {
        if let Some(round) = self.find_round(id) {
            return Ok(round);
        }
        let connection = (self.get_client(), self.runtime.clone());
        let session = Session::open_shared(connection, self.directory.clone(), id, &self.output)?;
        let mut rounds = lock_mutex(&self.rounds);
        if let Some(round) = rounds.get(&id) {
            return Ok(round.clone());
        }
        let round = ServedRound::start(self, session)?;
        rounds.insert(id, round.clone());
        Ok(round)
    }

    /// Continues the rounds that an earlier process has not finished.
    fn resume_rounds(self: &Arc<Self>) {
        let committee = self.get_client().committee().clone();
        let finished = self
            .directory
            .list_rounds(&committee, round::FINISHED_EXTENSION);
        for id in self.directory.list_rounds(&committee, events::EXTENSION) {
            if !finished.contains(&id)
                && let Err(error) = self.load_round(id)
            {
                (self.output)
                    .print_message(&format!("Warning: cannot continue round {id}: {error:#}."));
            }
        }
    }
}

/// Returns the token in the file at `path`, which it creates if there is none.
fn load_token(path: &Path) -> anyhow::Result<String> {
    if !path.exists() {
        let mut bytes = [0; 32];
        create_rng().fill_bytes(&mut bytes);
        create_private_file(path, |file| writeln!(file, "{}", hex::encode(bytes)))?;
    }
    let read_token = || {
        let token = String::from_utf8(read_file(path, MAX_TOKEN_SIZE)?)?;
        ensure!(
            token.trim().len() >= MIN_TOKEN_SIZE,
            "expected at least {MIN_TOKEN_SIZE} characters; delete the file for a new token"
        );
        Ok(token.trim().to_owned())
    };
    read_token().with_context(|| format!("cannot use the token in {}", path.display()))
}

/// Each carrier that is sending holds its lock file open, and the usual soft limit is 256 or 1,024.
#[cfg(unix)]
fn raise_descriptor_limit() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

    // macOS reports no maximum, but refuses more than this.
    const FALLBACK_LIMIT: u64 = 10_240;
    let maximum = getrlimit(Resource::Nofile).maximum;
    let current = maximum.or(Some(FALLBACK_LIMIT));
    _ = setrlimit(Resource::Nofile, Rlimit { current, maximum });
}

pub fn run(arguments: Arguments, output: &Output) -> anyhow::Result<ExitStatus> {
    let Arguments {
        directory: path,
        listen,
        committee,
    } = arguments;
    ensure!(
        listen.ip().is_loopback(),
        "--listen {listen} is not a loopback address; the API has no TLS, and carries prices"
    );
    let client = Client::with_profile(committee.load()?, Profile::Pooled)?;
    #[cfg(unix)]
    raise_descriptor_limit();
    // Each step's thread would fault in huge pages of its own: 4 MB instead of 1 MB.
    tally_os::suspend_huge_pages(true);
    let (mut builder, carriers_path) = (DirBuilder::new(), path.join("carriers"));
    #[cfg(unix)]
    std::os::unix::fs::DirBuilderExt::mode(&mut builder, 0o700);
    (builder.recursive(true).create(&carriers_path))
        .with_context(|| format!("cannot create {}", carriers_path.display()))?;
    let (directory, token_path) = (Directory::new(path.clone()), path.join("token"));
    let _lock = directory.lock()?;
    let token = load_token(&token_path)?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        // A carrier can have a request and a job in progress.
        .max_blocking_threads(2 * Registry::MAX_CARRIER_COUNT)
        .enable_all()
        .build()?;
    let listener = (runtime.block_on(tokio::net::TcpListener::bind(listen)))
        .with_context(|| format!("cannot use --listen {listen}"))?;

    let output_of_service = output.for_task("service");
    let service = Arc::new(Service {
        client: Mutex::new(client),
        runtime: Arc::new(runtime),
        directory,
        registry: Registry::open(carriers_path, output_of_service)?,
        view: watch::Sender::default(),
        rounds: Mutex::default(),
        step_permits: Semaphore::new(job::STEP_PERMIT_COUNT),
        output: output_of_service,
    });
    monitor::start(service.clone(), committee)?;
    service.resume_rounds();

    let (url, token_file) = (
        format!("http://{}", listener.local_addr()?),
        token_path.display(),
    );
    let value = serde_json::json!({ "url": url, "token_file": token_file.to_string() });
    output.print_result(&value, || {
        format!("Listening on {url}. The token is in {token_file}.")
    });
    let listener = listener.tap_io(|stream| _ = stream.set_nodelay(true));
    let server = axum::serve(listener, api::create_router(service.clone(), &token));
    service.runtime.block_on(server.into_future())?;
    Ok(ExitStatus::Success)
}
