//! Chooses which machine of a firm gets a request, by the firms' placements.
//!
//! A carrier talks to the machines of its own shard, also for the status and the documents that every
//! machine serves, so it keeps as few connections as in a round with one shard. Until it has the round's
//! terms, it guesses that shard from the placements in the committee file.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tally_protocol::api::ErrorCode;
use tally_protocol::{
    Committee, Machine, NodeId, NodeSet, Placements, PublicKey, RoundId, ShardIndex, VerifiedRound,
};

use crate::document::DocumentHost;
use crate::{Call, Document, NodeHealth, Request, Response};

/// The shortest time between two downloads of the placements that failed machines cause.
const REFRESH_INTERVAL: Duration = Duration::from_secs(60);
/// So many failed machines suggest that placements are outdated, if no node has confirmed them yet.
const UNCONFIRMED_FAILURE_LIMIT: usize = 2;

/// Returns the shard of the carrier with `key`, or `None` if `round` has only the coordinators' log.
pub fn find_shard(round: &VerifiedRound, key: &PublicKey) -> Option<ShardIndex> {
    (round.shard_count().get() > 1).then(|| round.get_carrier_shard(key))
}

impl Response {
    /// Returns whether the machine does not run the request's shard. A driver then makes the [`Refresh`],
    /// and sends the request once more if its route has changed.
    pub fn is_misrouted(&self) -> bool {
        matches!(self, Self::Error(error) if error.code == ErrorCode::WrongShard)
    }
}

/// Where a request goes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Route {
    /// The machine and its index in the firm's placement, or `None` for the coordinator.
    pub machine: Option<(usize, Machine)>,
    /// The path and query, to be appended to the machine's `api_url`.
    pub path: String,
}

/// The download of the placements that a response calls for. It goes to the machine that has just
/// answered, so it needs no new connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refresh {
    /// The request. Pass its response to [`Router::add_placements`].
    pub request: Request,
    /// Where it goes.
    pub route: Route,
}

/// What a client knows about the firms' machines.
#[derive(Clone, Debug)]
pub struct Router {
    committee: Committee,
    placements: Arc<Placements>,
    home_shard: Option<(RoundId, ShardIndex)>,
    /// For each round with several shards, the firms whose coordinator runs them all, because it has
    /// delegated no keys.
    undelegated_nodes: BTreeMap<RoundId, NodeSet>,
    /// When the last download of the placements started.
    refreshed_at: Option<Duration>,
    /// The firms of which a further machine has failed since then.
    failed_nodes: NodeSet,
}

impl Router {
    /// Starts with the placements of the committee file, and without a home shard.
    pub fn new(committee: &Committee) -> Self {
        Self::with_placements(committee, Arc::new(Placements::from_hints(committee)))
    }

    /// Returns the router of a new client whose committee file has the placements of this one.
    #[must_use]
    pub fn create_separate(&self) -> Self {
        Self::with_placements(&self.committee, self.placements.clone())
    }

    fn with_placements(committee: &Committee, placements: Arc<Placements>) -> Self {
        Self {
            committee: committee.clone(),
            placements,
            home_shard: None,
            undelegated_nodes: BTreeMap::new(),
            refreshed_at: None,
            failed_nodes: NodeSet::default(),
        }
    }

    /// The latest verified placements.
    pub fn placements(&self) -> &Placements {
        &self.placements
    }

    /// The carrier's round and shard. Its machines get the requests that any machine answers.
    pub fn home_shard(&self) -> Option<(RoundId, ShardIndex)> {
        self.home_shard
    }

    /// Sets [`Self::home_shard`] to what it was before a restart.
    pub fn set_home_shard(&mut self, shard: Option<(RoundId, ShardIndex)>, health: &NodeHealth) {
        self.update_home_machines(health, |router| router.home_shard = shard);
    }

    /// Sets a missing [`Self::home_shard`] to that of `key` in a round with one shard for each machine,
    /// as the exchange creates by default. A client without a carrier passes random bytes.
    pub fn guess_home_shard(&mut self, key: &PublicKey, health: &NodeHealth) {
        let machine_count = self.placements.count_machines(&self.committee);
        if self.home_shard.is_none() && machine_count.get() > 1 {
            let shard = ShardIndex::select(key, machine_count);
            self.set_home_shard(Some((RoundId::default(), shard)), health);
        }
    }

    /// Sets [`Self::home_shard`] to that of the carrier with `key`, or to `None` if `round` has one shard.
    pub fn select_home_shard(
        &mut self,
        round: &VerifiedRound,
        key: &PublicKey,
        health: &NodeHealth,
    ) {
        self.add_round(round);
        self.set_home_shard(
            find_shard(round, key).map(|shard| (round.id(), shard)),
            health,
        );
    }

    /// Records which firms cannot follow their placements in `round`.
    pub fn add_round(&mut self, round: &VerifiedRound) {
        let find_own_node = |node| {
            let identity = &round.committee().get_member(node)?.public_key;
            self.committee.find_node(identity)
        };
        let nodes = round.committee().nodes().iter();
        let undelegated = nodes.filter(|node| !round.has_delegated_keys(*node));
        if round.shard_count().get() > 1 {
            (self.undelegated_nodes.entry(round.id()))
                .or_insert_with(|| undelegated.filter_map(find_own_node).collect());
        }
    }

    /// Returns whether `request` concerns a round in which its firm has only the coordinator.
    fn is_undelegated(&self, request: &Request) -> bool {
        let round = match &request.call {
            Call::Submit { submission, .. } => Some(submission.header().round),
            Call::Outcomes { round, .. } => Some(*round),
            Call::Document(document) => Some(document.round),
            _ => self.undelegated_nodes.keys().next_back().copied(),
        };
        (round.and_then(|round| self.undelegated_nodes.get(&round)))
            .is_some_and(|nodes| nodes.contains(request.node))
    }

    /// Adds the newer placements in `bytes`, which may be from anyone, and returns whether there were any.
    pub fn add_placements(&mut self, bytes: &[u8], health: &NodeHealth) -> bool {
        let mut placements = Placements::clone(&self.placements);
        let has_changed = placements.merge(&self.committee, bytes) == Ok(true);
        if has_changed {
            self.update_home_machines(health, |router| router.placements = Arc::new(placements));
        }
        has_changed
    }

    /// Applies `change`, and tells `health` to which firms the next request needs a new connection.
    fn update_home_machines(&mut self, health: &NodeHealth, change: impl FnOnce(&mut Self)) {
        let previous = self.clone();
        change(self);
        for node in self.committee.nodes().iter() {
            if previous.find_machine(node, previous.home_shard.unzip().1)
                != self.find_machine(node, self.home_shard.unzip().1)
            {
                health.lock().get_record_mut(node).heard_at = None;
            }
        }
    }

    fn find_machine(&self, node: NodeId, shard: Option<ShardIndex>) -> Option<(usize, &Machine)> {
        let (shard, firm) = (shard?, &self.committee.get_member(node)?.public_key);
        let placement = &self.placements.get_signed(firm)?.placement;
        let machine = placement.get_machine(shard)?;
        Some((placement.get_machine_index(shard), machine))
    }

    /// Returns where `request` goes. `shard` is [`Transfer::shard`](crate::Transfer::shard) for the
    /// requests of a transfer.
    pub fn get_route(&self, request: &Request, shard: Option<ShardIndex>) -> Route {
        // More failures than the committee tolerates suggest that the placements are outdated.
        let failure_limit = match self.refreshed_at {
            Some(_) => self.committee.blocking_minority(),
            None => UNCONFIRMED_FAILURE_LIMIT,
        };
        let are_machines_trusted = self.failed_nodes.len() < failure_limit;
        let (home_round, home_shard) = self.home_shard.filter(|_| are_machines_trusted).unzip();
        let home_shard = shard.or(home_shard);
        let mut path = request.get_path();
        let shard = match &request.call {
            Call::Status | Call::StatusChange { .. } => home_shard,
            Call::Document(document) => match document.host {
                DocumentHost::AnyMachine => home_shard,
                DocumentHost::RoundMachine => {
                    home_shard.filter(|_| home_round <= Some(document.round))
                }
                DocumentHost::Shard(shard) => Some(shard),
                DocumentHost::Coordinator => None,
            },
            _ => shard.inspect(|shard| {
                let separator = if path.contains('?') { '&' } else { '?' };
                path = format!("{path}{separator}shard={shard}");
            }),
        };
        let machine =
            (self.find_machine(request.node, shard)).filter(|_| !self.is_undelegated(request));
        Route {
            machine: machine.map(|(index, machine)| (index, machine.clone())),
            path,
        }
    }

    /// Returns the base URL of the machine of `route`, which is a route to `node`.
    pub fn get_api_url<'a>(&'a self, node: NodeId, route: &'a Route) -> Option<&'a str> {
        let api_url = match &route.machine {
            Some((_, machine)) => &machine.api_url,
            None => &self.committee.get_member(node)?.api_url,
        };
        Some(api_url.trim_end_matches('/'))
    }

    /// Records the `response` to `request` on `route`, and returns the download that is now due.
    pub fn handle_response(
        &mut self,
        now: Duration,
        (request, route): (&Request, &Route),
        response: &Response,
    ) -> Option<Refresh> {
        if matches!(response, Response::Failed(_)) {
            if route.machine.is_some() {
                self.failed_nodes.insert(request.node);
            }
            return None;
        }
        // The home shard's machines are only a guess for a later round, which may not use them.
        if let (Call::Document(document), Response::Error(error)) = (&request.call, response)
            && (document.host, error.code) == (DocumentHost::RoundMachine, ErrorCode::NotAvailable)
        {
            self.home_shard
                .take_if(|(round, _)| *round < document.round);
        }
        let is_first = self.refreshed_at.is_none() && self.home_shard.is_some();
        let is_due = is_first || !self.failed_nodes.is_empty() && !self.is_refreshed(now);
        (response.is_misrouted() || is_due).then(|| {
            let document = self.start_refresh(now);
            Refresh {
                route: Route {
                    machine: route.machine.clone(),
                    path: document.get_path(request.node),
                },
                request: Request {
                    node: request.node,
                    call: Call::Document(document),
                    sent_at: now,
                },
            }
        })
    }

    /// Returns whether a download of the placements has started in the last minute.
    pub fn is_refreshed(&self, now: Duration) -> bool {
        (self.refreshed_at).is_some_and(|time| now < time + REFRESH_INTERVAL)
    }

    /// Records that a download of the placements starts, and returns their name.
    pub fn start_refresh(&mut self, now: Duration) -> Document {
        (self.refreshed_at, self.failed_nodes) = (Some(now), NodeSet::default());
        Document::for_placements(&self.committee, &self.placements)
    }
}
