//! The two connections that each further machine dials to its coordinator's peer listener.

mod calls;
mod frames;
mod seam;

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::BoxFuture;
use tally_protocol::api::{Alarm, AlarmKind};
use tally_protocol::{Manifest, PublicKey, ShardIndex};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

pub(super) use self::calls::Caller;
use self::calls::answer_calls;
use super::Firm;
use crate::alarms::Alarms;
use crate::api::Api;
use crate::backfill::Inventory;
use crate::transport::{
    Endpoint, Inbound, PeerListener, PeerThread, PeerTls, SILENCE_TIMEOUT, Stream,
    format_protocol_name, move_to_runtime,
};

const DIAL_TIMEOUT: Duration = Duration::from_secs(5);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Channel {
    Seam,
    Calls,
}

impl Channel {
    const ALL: [Self; 2] = [Self::Seam, Self::Calls];

    fn name(self) -> &'static str {
        match self {
            Self::Seam => "seam",
            Self::Calls => "calls",
        }
    }
}

/// Starts this process's end of its links: the seam on `thread`, and the calls on the current runtime. A peer
/// thread delays each wake-up, which would add 9 ms to every call.
pub(crate) fn start_links(api: &Arc<Api>, listener: &PeerListener, thread: &PeerThread) {
    let (firm, api_runtime) = (&api.firm, Handle::current());
    let select_runtime = |channel| match channel {
        Channel::Seam => &thread.runtime,
        Channel::Calls => &api_runtime,
    };
    if let Some(coordinator) = &firm.config.coordinator {
        let default_address = &firm.get_member(firm.node).peer_address;
        let endpoint = Endpoint {
            public_key: coordinator.public_key,
            address: coordinator
                .address
                .as_ref()
                .unwrap_or(default_address)
                .clone(),
        };
        for channel in Channel::ALL {
            let dialler = Dialler {
                api: api.clone(),
                tls: listener.tls.clone(),
                endpoint: endpoint.clone(),
                channel,
            };
            select_runtime(channel).spawn(dialler.run());
        }
        return;
    }
    for (machine, caller) in &firm.callers {
        for channel in Channel::ALL {
            let (accepted, streams) = mpsc::channel(1);
            let link = Arc::new(MachineLink {
                firm: firm.clone(),
                machine: *machine,
                channel,
                caller: caller.clone(),
                inventory: api.inventory.clone(),
                alarms: api.metrics.alarms.clone(),
                runtime: select_runtime(channel).clone(),
                accepted,
            });
            listener.add_route(
                &format_protocol_name(channel.name(), &firm.committee),
                &link,
            );
            select_runtime(channel).spawn(link.run(streams));
        }
    }
    thread.runtime.spawn(route_calls(firm.clone()));
}

/// Keeps each remote shard's calls going to the machine that the plan gives it.
async fn route_calls(firm: Arc<Firm>) {
    let mut plans = firm.plan.subscribe();
    loop {
        let plan = plans.borrow_and_update().clone();
        for shard in (0..Manifest::MAX_SHARDS).map(ShardIndex) {
            let process = firm.get_shard_process(&plan, shard);
            let caller = firm.callers.get(&process);
            (firm.shards).set_link(shard, caller.map(|caller| caller.clone() as _));
        }
        _ = plans.changed().await;
    }
}

/// The coordinator's end of one channel.
struct MachineLink {
    firm: Arc<Firm>,
    machine: PublicKey,
    channel: Channel,
    caller: Arc<Caller>,
    inventory: Arc<Inventory>,
    alarms: Alarms,
    runtime: Handle,
    accepted: mpsc::Sender<Stream>,
}

impl Inbound for MachineLink {
    fn get_client_key(&self) -> PublicKey {
        self.machine
    }

    fn accept_stream(self: Arc<Self>, mut stream: Stream) -> BoxFuture<'static, io::Result<()>> {
        Box::pin(async move {
            move_to_runtime(&mut stream, &self.runtime)?;
            self.accepted.send(stream).await.map_err(io::Error::other)
        })
    }
}

impl MachineLink {
    /// Serves one connection at a time. Others are closed meanwhile, so a second process with the machine's
    /// key gets no shard key while the first one answers.
    async fn run(self: Arc<Self>, mut streams: mpsc::Receiver<Stream>) {
        let (machine, channel) = (self.machine, self.channel.name());
        while let Some(stream) = streams.recv().await {
            tracing::info!(%machine, channel, "a machine has connected");
            let refuse_others = async {
                let mut first_refusal = None;
                while streams.recv().await.is_some() {
                    // A restarted machine is refused only until its old connection has timed out.
                    if first_refusal.get_or_insert_with(Instant::now).elapsed()
                        > 2 * SILENCE_TIMEOUT
                    {
                        self.alarms.raise(Alarm {
                            kind: AlarmKind::DuplicateIdentity,
                            peer: Some(self.firm.node),
                            detail: format!(
                                "two processes of node {} have the machine key {machine}",
                                self.firm.node
                            ),
                        });
                    }
                }
            };
            tokio::select! {
                Err(error) = self.serve_connection(stream) => {
                    tracing::warn!(%machine, channel, %error, "lost the connection to a machine");
                }
                () = refuse_others => {}
            }
            if self.channel == Channel::Seam {
                self.firm.links.lock().remove(&machine);
            }
        }
    }

    async fn serve_connection(&self, stream: Stream) -> Result<Infallible> {
        if self.channel == Channel::Calls {
            return self.caller.serve_connection(stream).await;
        }
        let (reader, writer) = tokio::io::split(stream);
        tokio::select! {
            result = seam::send_to_machine(&self.firm, &self.inventory, self.machine, writer) => result,
            result = seam::receive_from_machine(&self.firm, self.machine, reader) => result,
        }
    }
}

/// A further machine's end of one channel.
struct Dialler {
    api: Arc<Api>,
    tls: PeerTls,
    endpoint: Endpoint,
    channel: Channel,
}

impl Dialler {
    async fn run(self) {
        let (firm, mut next_warning) = (&self.api.firm, Instant::now());
        loop {
            let Err(error) = self.serve_connection().await;
            let error = format!("{error:#}");
            if self.channel == Channel::Seam {
                let was_linked = firm
                    .links
                    .lock()
                    .remove(&self.endpoint.public_key)
                    .is_some();
                if was_linked || Instant::now() >= next_warning {
                    next_warning = Instant::now() + WARNING_INTERVAL;
                    let address = &self.endpoint.address;
                    tracing::warn!(
                        address,
                        error,
                        "no connection to the coordinator, which must list this machine's key, have no other connection with it, and have the same committee file and version"
                    );
                }
            }
            sleep(RETRY_DELAY).await;
        }
    }

    async fn serve_connection(&self) -> Result<Infallible> {
        let protocol = format_protocol_name(self.channel.name(), &self.api.committee);
        let stream = timeout(DIAL_TIMEOUT, self.tls.dial(&self.endpoint, &protocol)).await??;
        if self.channel == Channel::Calls {
            return answer_calls(&self.api, stream).await;
        }
        let (reader, writer) = tokio::io::split(stream);
        tokio::select! {
            result = seam::send_to_coordinator(&self.api, writer) => result,
            result = seam::receive_from_coordinator(&self.api.firm, reader) => result,
        }
    }
}
