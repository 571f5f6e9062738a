//! The carrier's private directory.
//!
//! | Path | Content |
//! |---|---|
//! | `secret.key` | The signing key |
//! | `enrolment.toml` | The public enrolment request |
//! | `rounds/COMMITTEE-ROUND.round` | The certified manifest and keys, verified on every read |
//! | `rounds/COMMITTEE-ROUND.entry` | The carrier's roster entry |
//! | `rounds/COMMITTEE-ROUND.placements` | The firms' machines, verified on every read |
//! | `rounds/COMMITTEE-ROUND.ending` | The certified ending |
//! | `rounds/COMMITTEE-ROUND.bids` | The [`BidBook`] |
//! | `rounds/COMMITTEE-ROUND.offers` | The lanes and steps of a confirmed sheet, until the book has them |
//! | `rounds/COMMITTEE-ROUND.schedule` | The [`Schedule`] of the service, until its bids are sent |
//! | `rounds/COMMITTEE-ROUND.notice` | The [`AwardRecord`], verified on every read |
//! | `rounds/COMMITTEE-ROUND.openings` | The exchange's public statement, if an outcome needs it |
//! | `rounds/COMMITTEE-ROUND.dispute` | A [`Dispute`], if the exchange sent a wrong notice |

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail, ensure};
use tally_client::{AwardRecord, BidBook, Dispute, decode_roster_entry, decode_round};
use tally_protocol::encoding::{decode_versioned, encode_versioned, hash};
use tally_protocol::key_file::read_key_file;
use tally_protocol::{
    Committee, Digest, PublicKey, RosterEntry, RoundId, SigningKey, VerifiedRound,
};
use zeroize::Zeroizing;

use super::schedule::{LaneStep, Schedule};
use crate::exit::ExitStatus;

/// The `--directory` option.
#[derive(Clone, clap::Args)]
pub struct Directory {
    /// The carrier's private directory, with its key and saved bids.
    #[arg(
        long = "directory",
        env = "TALLY_CARRIER_DIRECTORY",
        value_name = "DIRECTORY"
    )]
    #[arg(id = "directory", default_value = "carrier")]
    path: PathBuf,
}

fn read_optional_file(path: &Path) -> anyhow::Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result
            .map(Some)
            .with_context(|| format!("cannot read {}", path.display())),
    }
}

fn hash_offers(round: &VerifiedRound, carrier: PublicKey, offers: &[LaneStep]) -> Digest {
    hash(
        "tally v3 confirmed offers",
        &(round.digest(), carrier, offers),
    )
}

fn hash_schedule(round: &VerifiedRound, carrier: PublicKey, schedule: &Schedule) -> Digest {
    hash("tally v5 schedule", &(round.digest(), carrier, schedule))
}

impl Directory {
    pub fn new(path: PathBuf) -> Self {
        Self { path }
    }

    pub fn get_key_path(&self) -> PathBuf {
        self.path.join("secret.key")
    }

    pub fn get_enrolment_path(&self) -> PathBuf {
        self.path.join("enrolment.toml")
    }

    /// The file name has the committee's fingerprint, since committees can reuse round numbers.
    pub fn get_round_path(
        &self,
        committee: &Committee,
        round: RoundId,
        extension: &str,
    ) -> PathBuf {
        let committee = committee.get_round_committee(round);
        self.path
            .join("rounds")
            .join(format!("{:.12}-{round}.{extension}", committee.id()))
    }

    pub fn read_key(&self) -> anyhow::Result<SigningKey> {
        let path = self.get_key_path();
        ensure!(
            path.exists(),
            "{} does not exist: run `tally carrier init CARRIER_ID`, or pass --directory",
            path.display()
        );
        Ok(read_key_file(&path)?)
    }

    /// Keeps other commands from changing the saved bids until the returned file is dropped.
    pub fn lock(&self) -> anyhow::Result<File> {
        let path = self.path.join("lock");
        let file =
            File::create(&path).with_context(|| format!("cannot create {}", path.display()))?;
        match file.try_lock() {
            Ok(()) => Ok(file),
            Err(TryLockError::WouldBlock) => Err(ExitStatus::Unavailable.attach(anyhow!(
                "another tally command is using {}",
                self.path.display()
            ))),
            Err(TryLockError::Error(error)) => {
                Err(error).with_context(|| format!("cannot lock {}", path.display()))
            }
        }
    }

    /// Returns the rounds in the chain of `committee` that have a file with this `extension`.
    pub fn list_rounds(&self, committee: &Committee, extension: &str) -> Vec<RoundId> {
        let parse_name = |entry: io::Result<fs::DirEntry>| {
            let path = entry.ok()?.path();
            let (_, number) = path.file_stem()?.to_str()?.split_once('-')?;
            let round = RoundId(number.parse().ok()?);
            (path == self.get_round_path(committee, round, extension)).then_some(round)
        };
        let entries = fs::read_dir(self.path.join("rounds")).into_iter().flatten();
        entries.filter_map(parse_name).collect()
    }

    /// Returns the highest round in the chain of `committee` with saved bids.
    pub fn find_latest_round(&self, committee: &Committee) -> Option<RoundId> {
        let rounds = ["bids", "offers"].map(|extension| self.list_rounds(committee, extension));
        rounds.into_iter().flatten().max()
    }

    /// Returns whether `round` has a file with this `extension`.
    pub fn has_file(&self, round: &VerifiedRound, extension: &str) -> bool {
        (self.get_round_path(round.committee(), round.id(), extension)).is_file()
    }

    pub fn read_round(
        &self,
        committee: &Committee,
        round: RoundId,
    ) -> anyhow::Result<Option<VerifiedRound>> {
        let path = self.get_round_path(committee, round, "round");
        let round = read_optional_file(&path)?.map(|bytes| decode_round(committee, round, &bytes));
        round.transpose().with_context(|| {
            format!(
                "{} is damaged; delete it to download it again",
                path.display()
            )
        })
    }

    /// Saves `round` for offline use, unless the directory does not exist.
    pub fn save_round(&self, round: &VerifiedRound) -> anyhow::Result<()> {
        if !self.path.is_dir() {
            return Ok(());
        }
        self.save_file(round, "round", &encode_versioned(round.certified()))
    }

    /// Does [`Self::save_round`] with a hard link to the copy in `source`, where that is possible.
    pub fn link_round(&self, source: &Self, round: &VerifiedRound) -> anyhow::Result<()> {
        let [original, link] = [source, self]
            .map(|directory| directory.get_round_path(round.committee(), round.id(), "round"));
        match link.exists() || fs::hard_link(original, link).is_ok() {
            true => Ok(()),
            false => self.save_round(round),
        }
    }

    /// Returns the saved roster entry of `round`, unless it is damaged or for another `key`.
    pub fn read_roster_entry(
        &self,
        round: &VerifiedRound,
        key: &PublicKey,
    ) -> anyhow::Result<Option<RosterEntry>> {
        let bytes =
            read_optional_file(&self.get_round_path(round.committee(), round.id(), "entry"))?;
        Ok(bytes.and_then(|bytes| decode_roster_entry(round, key, &bytes).ok()))
    }

    pub fn save_roster_entry(
        &self,
        round: &VerifiedRound,
        entry: &RosterEntry,
    ) -> anyhow::Result<()> {
        self.save_file(round, "entry", &encode_versioned(entry))
    }

    /// Returns the placements that were saved for the latest round, unverified.
    pub fn read_placements(&self, committee: &Committee) -> Option<Vec<u8>> {
        let round = self
            .list_rounds(committee, "placements")
            .into_iter()
            .max()?;
        fs::read(self.get_round_path(committee, round, "placements")).ok()
    }

    /// Returns the saved ending of `round`, unverified.
    pub fn read_ending(&self, round: &VerifiedRound) -> Option<Vec<u8>> {
        fs::read(self.get_round_path(round.committee(), round.id(), "ending")).ok()
    }

    pub fn save_ending(&self, round: &VerifiedRound, bytes: &[u8]) -> anyhow::Result<()> {
        self.save_file(round, "ending", bytes)
    }

    /// Returns whether a weak quorum has reported `round` as cancelled, without a certified ending.
    pub fn has_cancellation_report(&self, round: &VerifiedRound) -> bool {
        self.has_file(round, "cancelled")
    }

    pub fn save_cancellation_report(&self, round: &VerifiedRound) -> anyhow::Result<()> {
        self.save_file(round, "cancelled", &[])
    }

    /// Returns the saved bids of `round`, or an empty book.
    pub fn read_book(&self, round: &VerifiedRound, carrier: PublicKey) -> anyhow::Result<BidBook> {
        let path = self.get_round_path(round.committee(), round.id(), "bids");
        let Some(bytes) = read_optional_file(&path)?.map(Zeroizing::new) else {
            return Ok(BidBook::new(round, carrier));
        };
        BidBook::from_bytes(round, &carrier, &bytes)
            .with_context(|| format!("cannot use {}", path.display()))
    }

    pub fn save_book(&self, round: &VerifiedRound, book: &BidBook) -> anyhow::Result<()> {
        self.save_file(round, "bids", &book.to_bytes())
    }

    /// Returns what [`Self::save_offers`] has saved for `carrier`.
    pub fn read_offers(
        &self,
        round: &VerifiedRound,
        carrier: PublicKey,
    ) -> anyhow::Result<Option<Vec<LaneStep>>> {
        let path = self.get_round_path(round.committee(), round.id(), "offers");
        let Some(bytes) = read_optional_file(&path)? else {
            return Ok(None);
        };
        match decode_versioned::<(Digest, Vec<LaneStep>)>(&bytes) {
            Ok((checksum, offers)) if checksum == hash_offers(round, carrier, &offers) => {
                Ok(Some(offers))
            }
            _ => bail!(
                "{} is damaged or for another key: submit the sheet again",
                path.display()
            ),
        }
    }

    pub fn save_offers(
        &self,
        round: &VerifiedRound,
        carrier: PublicKey,
        offers: &[LaneStep],
    ) -> anyhow::Result<()> {
        let checksum = hash_offers(round, carrier, offers);
        self.save_file(round, "offers", &encode_versioned(&(checksum, offers)))
    }

    /// Call this only once the saved book has the offers.
    pub fn remove_offers(&self, round: &VerifiedRound) -> anyhow::Result<()> {
        self.remove_file(round, "offers").map(drop)
    }

    /// Returns what [`Self::save_schedule`] has saved for `carrier`.
    pub fn read_schedule(
        &self,
        round: &VerifiedRound,
        carrier: PublicKey,
    ) -> anyhow::Result<Option<Schedule>> {
        let path = self.get_round_path(round.committee(), round.id(), "schedule");
        let Some(bytes) = read_optional_file(&path)? else {
            return Ok(None);
        };
        match decode_versioned::<(Digest, Schedule)>(&bytes) {
            Ok((checksum, schedule)) if checksum == hash_schedule(round, carrier, &schedule) => {
                Ok(Some(schedule))
            }
            _ => bail!(
                "{} is damaged or for another key: put the bids again",
                path.display()
            ),
        }
    }

    pub fn save_schedule(
        &self,
        round: &VerifiedRound,
        carrier: PublicKey,
        schedule: &Schedule,
    ) -> anyhow::Result<()> {
        let checksum = hash_schedule(round, carrier, schedule);
        self.save_file(round, "schedule", &encode_versioned(&(checksum, schedule)))
    }

    /// Returns whether there was a schedule. The removal is durable once another file is saved.
    pub fn remove_schedule(&self, round: &VerifiedRound) -> anyhow::Result<bool> {
        self.remove_file(round, "schedule")
    }

    /// Returns whether the file existed.
    fn remove_file(&self, round: &VerifiedRound, extension: &str) -> anyhow::Result<bool> {
        let path = self.get_round_path(round.committee(), round.id(), extension);
        match fs::remove_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            result => {
                (result.map(|()| true)).with_context(|| format!("cannot remove {}", path.display()))
            }
        }
    }

    /// Returns the saved notice of `round`, unless it is damaged or for another `key`.
    pub fn read_award_record(
        &self,
        round: &VerifiedRound,
        key: &PublicKey,
    ) -> anyhow::Result<Option<AwardRecord>> {
        let path = self.get_round_path(round.committee(), round.id(), "notice");
        let record = read_optional_file(&path)?.and_then(|bytes| decode_versioned(&bytes).ok());
        Ok(record.filter(|record: &AwardRecord| record.verify(round, key).is_ok()))
    }

    pub fn save_award_record(
        &self,
        round: &VerifiedRound,
        record: &AwardRecord,
    ) -> anyhow::Result<()> {
        self.save_file(round, "notice", &encode_versioned(record))
    }

    /// Returns the saved openings of `round`, unverified.
    pub fn read_openings(&self, round: &VerifiedRound) -> anyhow::Result<Option<Vec<u8>>> {
        read_optional_file(&self.get_round_path(round.committee(), round.id(), "openings"))
    }

    pub fn save_openings(&self, round: &VerifiedRound, bytes: &[u8]) -> anyhow::Result<()> {
        self.save_file(round, "openings", bytes)
    }

    /// Saves the evidence against the exchange, and returns its path.
    pub fn save_dispute(
        &self,
        round: &VerifiedRound,
        dispute: &Dispute,
    ) -> anyhow::Result<PathBuf> {
        self.save_file(round, "dispute", &encode_versioned(dispute))?;
        Ok(self.get_round_path(round.committee(), round.id(), "dispute"))
    }

    /// Replaces a file atomically and durably. Only the owner can read it, even while it is written.
    pub fn save_file(
        &self,
        round: &VerifiedRound,
        extension: &str,
        bytes: &[u8],
    ) -> anyhow::Result<()> {
        let path = self.get_round_path(round.committee(), round.id(), extension);
        let rounds_path = self.path.join("rounds");
        let save = || -> io::Result<()> {
            let mut builder = DirBuilder::new();
            #[cfg(unix)]
            std::os::unix::fs::DirBuilderExt::mode(&mut builder, 0o700);
            builder.recursive(true).create(&rounds_path)?;
            let mut file = tempfile::NamedTempFile::new_in(&rounds_path)?;
            file.write_all(bytes)?;
            file.as_file().sync_all()?;
            file.persist(&path)?;
            if cfg!(unix) {
                File::open(&rounds_path)?.sync_all()?;
                File::open(&self.path)?.sync_all()?;
            }
            Ok(())
        };
        save().with_context(|| format!("cannot write {}", path.display()))
    }
}
