//! What the carrier commands share: the committee, the choice of round, and the carrier's state.

use std::fs::File;
use std::sync::{Arc, OnceLock};

use anyhow::anyhow;
use tally_client::{BidBook, Client, ClientError, KnownSummaries, RoundStatus, Watcher};
use tally_protocol::api::{ErrorCode, Phase};
use tally_protocol::{
    CarrierIndex, Lane, LaneIndex, LaneSummary, PublicKey, ResultOverview, RosterEntry, RoundId,
    SigningKey, VerifiedRound,
};
use tokio::runtime::Runtime;

use super::directory::Directory;
use super::ending::fetch_ending;
use crate::exit::ExitStatus;
use crate::files::CommitteeArgument;
use crate::network::{attach_status, create_runtime};
use crate::output::Output;

/// The options of every command that works on a round.
#[derive(Clone, clap::Args)]
pub struct Options {
    #[command(flatten)]
    pub committee: CommitteeArgument,
    #[command(flatten)]
    directory: Directory,
    /// The round [default: the committee's current one for a sheet, otherwise the latest one with
    /// saved bids or a result]. A round that was downloaded before is read without the network.
    #[arg(long, value_name = "NUMBER")]
    pub round: Option<u64>,
}

/// The round that a command works on without `--round`.
#[derive(Clone, Copy)]
pub enum DefaultRound {
    /// The current one, by the word of a weak quorum if one answers.
    Current,
    /// The current one, by the word of one node if that is credible. The caller confirms it later.
    Reported,
    /// The latest with saved bids, without the network. Without any, the latest that has opened.
    LatestSaved,
    /// The latest that has saved bids or has reached this phase.
    LatestFrom(Phase),
    /// The same, or with a warning the latest that is saved or that a minority reports.
    LatestKnownFrom(Phase),
}

/// A verified round, and the means to reach its committee.
#[derive(Clone)]
pub struct Session {
    pub client: Client,
    pub directory: Directory,
    pub round: Arc<VerifiedRound>,
    /// The committee's state, if choosing the round took a request.
    pub status: Option<RoundStatus>,
    /// The withdrawn lanes that came with `status`, if any did.
    pub withdrawn_lanes: Vec<LaneIndex>,
    pub runtime: Arc<Runtime>,
    pub result_cache: Arc<ResultCache>,
    /// Whether another task follows the committee's status with the same client.
    pub is_watched: bool,
}

/// The certified result, once it is downloaded. The clones of a [`Session`] share it.
#[derive(Default)]
pub struct ResultCache {
    pub summaries: OnceLock<Vec<LaneSummary>>,
    /// The first result of [`Session::get_own_summaries`].
    pub own_summaries: OnceLock<KnownSummaries>,
    pub overview: OnceLock<ResultOverview>,
}

/// The carrier's key and saved bids in a [`Session`]'s round.
pub struct Carrier {
    pub key: SigningKey,
    pub index: CarrierIndex,
    pub book: BidBook,
    lock: Option<Arc<File>>,
}

impl Carrier {
    /// Whether no other command can change the saved bids.
    pub fn is_locked(&self) -> bool {
        self.lock.is_some()
    }

    /// Lets other commands change the saved bids. The book must not be saved afterwards.
    pub fn release_lock(&mut self) {
        self.lock = None;
    }
}

/// Chooses and loads the round of a [`Session`].
struct RoundLoader {
    client: Client,
    directory: Directory,
    runtime: Arc<Runtime>,
    output: Output,
}

/// A round, and the committee's state if choosing the round took a request.
type Choice = (Arc<VerifiedRound>, Option<RoundStatus>);

impl RoundLoader {
    fn into_session(self, round: Arc<VerifiedRound>) -> Session {
        Session {
            client: self.client,
            directory: self.directory,
            round,
            status: None,
            withdrawn_lanes: Vec::new(),
            runtime: self.runtime,
            result_cache: Arc::default(),
            is_watched: false,
        }
    }

    fn load_round(&self, id: RoundId) -> anyhow::Result<Arc<VerifiedRound>> {
        if let Some(round) = self.directory.read_round(self.client.committee(), id)? {
            return Ok(Arc::new(round));
        }
        let request = self.client.get_terms(id);
        let round = self.runtime.block_on(request).map_err(attach_status)?;
        self.directory.save_round(&round)?;
        Ok(round)
    }

    /// Loads round `id`, and fails with a final error if it ended without terms.
    fn load_named_round(&self, id: RoundId) -> anyhow::Result<Arc<VerifiedRound>> {
        self.load_round(id).map_err(|error| {
            let is_missing = |cause: &ClientError| {
                matches!(cause.code(), Some(ErrorCode::NotAvailable | ErrorCode::RoundEnded))
            };
            let has_no_terms = ExitStatus::find_cause(&error).is_some_and(is_missing)
                && (self.runtime.block_on(fetch_ending(&self.client, id)))
                    .is_some_and(|ending| ending.is_cancelled);
            match has_no_terms {
                true => ExitStatus::Failed.attach(anyhow!(
                    "round {id} was cancelled, and no node has its terms, so none of its bids counts"
                )),
                false => error,
            }
        })
    }

    /// Loads the round of `status`, unless it has no keys yet.
    fn load_open_round(&self, status: RoundStatus) -> anyhow::Result<Arc<VerifiedRound>> {
        let cause = match status.phase {
            Phase::AwaitingManifest => "the exchange has not opened it yet",
            // Statuses can lag behind the first node that has the certified keys.
            Phase::KeyGeneration => match self.load_round(status.round) {
                Ok(round) => return Ok(round),
                Err(_) => "the committee is still generating its keys",
            },
            _ => return self.load_round(status.round),
        };
        Err(ExitStatus::Unavailable.attach(anyhow!(
            "round {} does not take bids: {cause}",
            status.round
        )))
    }

    fn warn_about_round(&self, round: RoundId) {
        self.output.print_message(&format!(
            "Warning: too few nodes answer to tell whether round {round} is the latest."
        ));
    }

    fn load_current_round(&self, watcher: &mut Watcher) -> anyhow::Result<Choice> {
        let reported = self.load_reported_round(watcher)?;
        match self.runtime.block_on(watcher.get_confirmed_status()) {
            Ok(status) if status.round == reported.0.id() => Ok((reported.0, Some(status))),
            Ok(status) => Ok((self.load_open_round(status)?, Some(status))),
            Err(error) if error.is_final(self.client.committee()) => Err(attach_status(error)),
            Err(_) => {
                self.warn_about_round(reported.0.id());
                Ok(reported)
            }
        }
    }

    fn load_reported_round(&self, watcher: &mut Watcher) -> anyhow::Result<Choice> {
        // This status may be from one node. The certified terms, or else more nodes, confirm it.
        let reported = self.wait_for_status(watcher)?;
        let mut round = self.load_open_round(reported);
        match &round {
            Ok(round) => watcher.add_round(round),
            Err(_) => watcher.confirm_status(),
        }
        let status = self.wait_for_status(watcher)?;
        if (status.round, status.phase) != (reported.round, reported.phase) {
            round = self.load_open_round(status);
        }
        Ok((round?, Some(status)))
    }

    fn wait_for_status(&self, watcher: &mut Watcher) -> anyhow::Result<RoundStatus> {
        let status = self.runtime.block_on(watcher.get_status());
        status.map_err(attach_status)
    }

    /// Loads the latest round that has saved bids or has reached `phase`.
    fn load_latest_round(&self, phase: Phase, works_offline: bool) -> anyhow::Result<Choice> {
        self.directory.read_key()?;
        let committee = self.client.committee();
        let saved_round = self.directory.find_latest_round(committee);
        let mut watcher = self.client.create_watcher();
        let (status, is_confirmed) = match self.runtime.block_on(watcher.get_confirmed_status()) {
            // A successor may run a later round than the saved one.
            Err(error) if works_offline && error.code() != Some(ErrorCode::OtherCommittee) => {
                let Some(status) = watcher.get_last_status() else {
                    let id = saved_round.ok_or_else(|| attach_status(error))?;
                    self.warn_about_round(id);
                    return Ok((self.load_round(id)?, None));
                };
                self.warn_about_round(status.round);
                (status, false)
            }
            result => (result.map_err(attach_status)?, true),
        };
        let reached = RoundId(status.round.0.saturating_sub((status.phase < phase).into()));
        let earliest = saved_round
            .unwrap_or_default()
            .max(committee.get_earliest_round());
        let mut id = reached.max(earliest);
        let is_cancelled = |id| {
            let ending = self.runtime.block_on(fetch_ending(&self.client, id));
            ending.is_some_and(|ending| ending.is_cancelled)
        };
        loop {
            match self.load_round(id) {
                // A round that was cancelled before it had keys has no terms, and never opened.
                Err(_) if id > earliest && is_cancelled(id) => id = RoundId(id.0 - 1),
                result => return Ok((result?, is_confirmed.then_some(status))),
            }
        }
    }

    fn load_default_round(
        &self,
        default_round: DefaultRound,
        watcher: &mut Watcher,
    ) -> anyhow::Result<Choice> {
        match default_round {
            DefaultRound::Current => self.load_current_round(watcher),
            DefaultRound::Reported => self.load_reported_round(watcher),
            DefaultRound::LatestFrom(phase) => self.load_latest_round(phase, false),
            DefaultRound::LatestKnownFrom(phase) => self.load_latest_round(phase, true),
            DefaultRound::LatestSaved => {
                match self.directory.find_latest_round(self.client.committee()) {
                    Some(id) => Ok((self.load_round(id)?, None)),
                    None => self.load_latest_round(Phase::Bidding, true),
                }
            }
        }
    }
}

impl Session {
    pub fn open(
        options: Options,
        default_round: DefaultRound,
        output: &Output,
    ) -> anyhow::Result<Self> {
        let loader = RoundLoader {
            client: Client::new(options.committee.load()?)?,
            directory: options.directory,
            runtime: Arc::new(create_runtime()?),
            output: *output,
        };
        if let Some(bytes) = loader.directory.read_placements(loader.client.committee()) {
            loader.client.add_placements(&bytes);
        }
        if let Ok(key) = loader.directory.read_key() {
            loader.client.guess_home_shard(&key.public_key());
        }
        let mut watcher = loader.client.create_watcher();
        let (round, status) = match options.round {
            Some(id) => (loader.load_named_round(RoundId(id))?, None),
            None => loader.load_default_round(default_round, &mut watcher)?,
        };
        Ok(Self {
            status,
            withdrawn_lanes: watcher.list_withdrawn_lanes(),
            ..loader.into_session(round)
        })
    }

    /// Opens round `id` with a `client` and a `runtime` that other sessions share.
    pub fn open_shared(
        (client, runtime): (Client, Arc<Runtime>),
        directory: Directory,
        id: RoundId,
        output: &Output,
    ) -> anyhow::Result<Self> {
        let loader = RoundLoader {
            client,
            directory,
            runtime,
            output: *output,
        };
        let round = loader.load_named_round(id)?;
        Ok(Self {
            is_watched: true,
            ..loader.into_session(round)
        })
    }

    /// Returns the roster entry of `key`. It is downloaded once, and saved for offline use.
    pub fn find_roster_entry(&self, key: &PublicKey) -> anyhow::Result<Option<RosterEntry>> {
        if let Some(entry) = self.directory.read_roster_entry(&self.round, key)? {
            return Ok(Some(entry));
        }
        let request = self.client.find_roster_entry(&self.round, key);
        let entry = self.runtime.block_on(request).map_err(attach_status)?;
        if let Some(entry) = &entry {
            self.directory.save_roster_entry(&self.round, entry)?;
        }
        Ok(entry)
    }

    fn find_carrier_index(&self, key: &PublicKey) -> anyhow::Result<Option<CarrierIndex>> {
        Ok(match self.round.find_carrier(key) {
            None => self.find_roster_entry(key)?.map(|entry| entry.index),
            index => index,
        })
    }

    /// Loads the carrier's state for reading.
    pub fn read_carrier(&self) -> anyhow::Result<Carrier> {
        let key = self.directory.read_key()?;
        let public_key = key.public_key();
        self.client.select_home_shard(&self.round, &public_key);
        let index = self.find_carrier_index(&public_key)?.ok_or_else(|| {
            ExitStatus::Failed.attach(anyhow!(
                "the key {public_key} is not on the roster of round {}: it is not enrolled, or is \
                 suspended or replaced. To enrol for the next round, send {} to the exchange",
                self.round.id(),
                self.directory.get_enrolment_path().display()
            ))
        })?;
        Ok(Carrier {
            book: self.directory.read_book(&self.round, public_key)?,
            key,
            index,
            lock: None,
        })
    }

    /// Loads the carrier's state, and excludes other commands that would change it.
    pub fn lock_carrier(&self) -> anyhow::Result<Carrier> {
        // A missing key gives a better message than a missing directory.
        self.directory.read_key()?;
        self.read_locked_carrier(Arc::new(self.directory.lock()?))
    }

    /// Does [`Self::lock_carrier`] for a caller that holds the directory's `lock`.
    pub fn read_locked_carrier(&self, lock: Arc<File>) -> anyhow::Result<Carrier> {
        Ok(Carrier {
            lock: Some(lock),
            ..self.read_carrier()?
        })
    }

    pub fn save_book(&self, carrier: &Carrier) -> anyhow::Result<()> {
        self.directory.save_book(&self.round, &carrier.book)
    }

    /// Saves the firms' machines, so that a later command reaches them without a coordinator. It
    /// ignores a failure, since the nodes can supply them again.
    pub fn save_placements(&self) {
        let placements = self.client.copy_placements();
        let (bytes, committee) = (placements.encode(), self.client.committee());
        if self.round.shard_count().get() > 1
            && placements.iter().next().is_some()
            && self.directory.read_placements(committee).as_ref() != Some(&bytes)
        {
            _ = self.directory.save_file(&self.round, "placements", &bytes);
        }
    }

    /// Returns whether the status says that the session's round is the committee's current one.
    pub fn is_current(&self) -> bool {
        (self.status).is_some_and(|status| status.round == self.round.id())
    }

    /// Returns a lane of a sheet or book that was checked against the round.
    pub fn get_lane(&self, lane: LaneIndex) -> &Lane {
        &self.round.manifest().lanes[lane.0 as usize]
    }

    /// Returns, for example, `round 7 (Week 12)`.
    pub fn describe_round(&self) -> String {
        format!(
            "round {} ({})",
            self.round.id(),
            self.round.manifest().title
        )
    }
}
