//! What the carrier commands share: the committee, the choice of round, and the carrier's state.

use std::fs::File;
use std::sync::Arc;

use anyhow::anyhow;
use tally_client::{BidBook, Client, RoundStatus, Watcher};
use tally_protocol::api::Phase;
use tally_protocol::{
    CarrierIndex, Lane, LaneIndex, PublicKey, RoundId, SigningKey, VerifiedRound,
};
use tokio::runtime::Runtime;

use super::directory::Directory;
use crate::exit::ExitStatus;
use crate::files::CommitteeArgument;
use crate::network::{attach_status, create_runtime};

/// The options of every command that works on a round.
#[derive(clap::Args)]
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
    Current,
    /// The latest with saved bids, without the network. Without any, the latest that has opened.
    LatestSaved,
    /// The latest that has saved bids or has reached this phase.
    LatestFrom(Phase),
}

/// A verified round, and the means to reach its committee.
pub struct Session {
    pub client: Client,
    pub directory: Directory,
    pub round: Arc<VerifiedRound>,
    /// The committee's state, if choosing the round took a request.
    pub status: Option<RoundStatus>,
    pub runtime: Runtime,
}

/// The carrier's key and saved bids in a [`Session`]'s round.
pub struct Carrier {
    pub key: SigningKey,
    pub index: CarrierIndex,
    pub book: BidBook,
    _lock: Option<File>,
}

/// Loads the current round, unless it has no keys yet.
fn load_open_round(
    status: RoundStatus,
    load_round: impl Fn(RoundId) -> anyhow::Result<Arc<VerifiedRound>>,
) -> anyhow::Result<Arc<VerifiedRound>> {
    let cause = match status.phase {
        Phase::AwaitingManifest => "the exchange has not opened it yet",
        // Statuses can lag behind the first node that has the certified keys.
        Phase::KeyGeneration => match load_round(status.round) {
            Ok(round) => return Ok(round),
            Err(_) => "the committee is still generating its keys",
        },
        _ => return load_round(status.round),
    };
    Err(ExitStatus::Unavailable.attach(anyhow!(
        "round {} does not take bids: {cause}",
        status.round
    )))
}

impl Session {
    pub fn open(options: Options, default_round: DefaultRound) -> anyhow::Result<Self> {
        let Options {
            committee,
            directory,
            round,
        } = options;
        let client = Client::new(committee.load()?)?;
        let runtime = create_runtime()?;
        let load_round = |id| {
            if let Some(round) = directory.read_round(client.committee(), id)? {
                return Ok(Arc::new(round));
            }
            let round = runtime
                .block_on(client.get_terms(id))
                .map_err(attach_status)?;
            // The saved round must suffice offline. A command that needs the entry reports a failure.
            if let Ok(key) = directory.read_key()
                && let Ok(Some(entry)) =
                    runtime.block_on(client.find_roster_entry(&round, &key.public_key()))
            {
                directory.save_roster_entry(&round, &entry)?;
            }
            directory.save_round(&round)?;
            anyhow::Ok(round)
        };
        let saved_round = directory.find_latest_round(client.committee());
        let load_latest_round = |phase| {
            directory.read_key()?;
            let status = match runtime.block_on(client.get_current_round()) {
                Err(error) if saved_round.is_none() => return Err(attach_status(error)),
                result => result.ok(),
            };
            let first_round = client.committee().file().first_round;
            let reached = status.map(|status| {
                RoundId(status.round.0.saturating_sub((status.phase < phase).into()))
            });
            let id = reached
                .max(saved_round)
                .unwrap_or_default()
                .max(first_round);
            Ok((load_round(id)?, status))
        };
        let (round, status) = match (round, default_round) {
            (Some(round), _) => (load_round(RoundId(round))?, None),
            (None, DefaultRound::LatestSaved) if let Some(saved) = saved_round => {
                (load_round(saved)?, None)
            }
            (None, DefaultRound::LatestSaved) => load_latest_round(Phase::Bidding)?,
            (None, DefaultRound::LatestFrom(phase)) => load_latest_round(phase)?,
            (None, DefaultRound::Current) => {
                let mut watcher = client.create_watcher();
                let wait_for_status = |watcher: &mut Watcher| {
                    runtime
                        .block_on(watcher.get_status())
                        .map_err(attach_status)
                };
                // This may be one node's word, which the certified terms or else more nodes confirm.
                let reported = wait_for_status(&mut watcher)?;
                let mut round = load_open_round(reported, load_round);
                match &round {
                    Ok(round) => watcher.add_round(round),
                    Err(_) => watcher.confirm_status(),
                }
                let status = wait_for_status(&mut watcher)?;
                if (status.round, status.phase) != (reported.round, reported.phase) {
                    round = load_open_round(status, load_round);
                }
                (round?, Some(status))
            }
        };
        Ok(Self {
            client,
            directory,
            round,
            status,
            runtime,
        })
    }

    /// Returns the roster position of `key`. Its entry is downloaded once, and saved.
    fn find_carrier_index(&self, key: &PublicKey) -> anyhow::Result<Option<CarrierIndex>> {
        if let Some(index) = self.round.find_carrier(key) {
            return Ok(Some(index));
        }
        if let Some(entry) = self.directory.read_roster_entry(&self.round, key)? {
            return Ok(Some(entry.index));
        }
        let request = self.client.find_roster_entry(&self.round, key);
        let Some(entry) = self.runtime.block_on(request).map_err(attach_status)? else {
            return Ok(None);
        };
        self.directory.save_roster_entry(&self.round, &entry)?;
        Ok(Some(entry.index))
    }

    /// Loads the carrier's state for reading.
    pub fn read_carrier(&self) -> anyhow::Result<Carrier> {
        let key = self.directory.read_key()?;
        let public_key = key.public_key();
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
            _lock: None,
        })
    }

    /// Loads the carrier's state, and excludes other commands that would change it.
    pub fn lock_carrier(&self) -> anyhow::Result<Carrier> {
        // A missing key gives a better message than a missing directory.
        self.directory.read_key()?;
        let lock = self.directory.lock()?;
        Ok(Carrier {
            _lock: Some(lock),
            ..self.read_carrier()?
        })
    }

    pub fn save_book(&self, carrier: &Carrier) -> anyhow::Result<()> {
        self.directory.save_book(&self.round, &carrier.book)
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
