//! An ended round's standings, and what the exchange has posted about its awards.
//!
//! The file `standings` has a table of offsets, then two sections per carrier: its standing with
//! the Merkle path, and room for its notice. A notice's size follows from the standing, so posting
//! cannot grow the file. Both are verified when they are read, so the sections have no checksums.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, BufWriter, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use anyhow::{Context, Result, ensure};
use parking_lot::{Mutex, RwLock};
use tally_protocol::encoding::{decode, encode};
use tally_protocol::{
    CarrierIndex, Certificate, Checkpoint, Declarations, ExchangeSigned, Notice, PublishedStanding,
    Ranking, RoundId, Signature, VerifiedRound,
};

use super::Storage;
use super::award_checks::AwardVerifier;
use super::files::{
    PathContext, Series, allow_missing, check_existence, open_or_create, replace_file, sync_parent,
};

pub(super) const STANDINGS_FILE_NAME: &str = "standings";
const OPENINGS_FILE_NAME: &str = "lane-openings";
/// The openings while the notices that they vouch for are missing.
const DETACHED_OPENINGS_FILE_NAME: &str = "detached-lane-openings";
/// An empty file in the key directory, which says that a round's awards were published.
const MARKER_PREFIX: &str = "awarded";
const OFFSET_SIZE: usize = size_of::<u64>();
const SIGNATURE_SIZE: usize = size_of::<Signature>();

/// Why a signed statement of the exchange is not stored.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum PostError {
    #[error("the notice for the carrier with index {0} does not cover exactly its declarations")]
    NoticeSize(CarrierIndex),
    /// Anyone can relay the openings, so the message does not say who declared.
    #[error("a carrier that declared has no notice on this node")]
    MissingNotice(CarrierIndex),
    #[error("other awards of this round are already published")]
    Conflict,
}

/// The award files of one round.
pub(crate) struct AwardStore {
    file: File,
    path: PathBuf,
    marker_path: PathBuf,
    pub carrier_count: u32,
    /// The size in bytes of the largest signed notice.
    pub max_notice_size: usize,
    /// Whether the openings are stored. From then on the notices are served, and never change.
    is_published: RwLock<bool>,
    pub(super) verifier: AwardVerifier,
    /// The carriers whose notice this store has written since its last sync. A power loss or a failed
    /// sync may have dropped a part of any other.
    written: Mutex<BTreeSet<CarrierIndex>>,
}

impl Storage {
    pub(super) fn get_award_path(&self, round: RoundId, name: &str) -> PathBuf {
        self.data_rounds.get_path(round.0).join(name)
    }

    fn get_award_marker_path(&self, round: RoundId) -> PathBuf {
        Series::new(&self.key_rounds.directory, MARKER_PREFIX).get_path(round.0)
    }

    /// Returns whether the notices and openings of `round` are published on this node.
    pub(crate) fn has_awards(&self, round: RoundId) -> bool {
        // In this order, since new standings appear only after the openings are detached.
        [STANDINGS_FILE_NAME, OPENINGS_FILE_NAME]
            .iter()
            .all(|name| self.get_award_path(round, name).exists())
    }

    /// Returns whether this node has ever had the awards of `round`, and makes the key directory
    /// remember that.
    pub(crate) fn reconcile_award_marker(&self, round: RoundId) -> Result<bool> {
        let path = self.get_award_marker_path(round);
        if !check_existence(&path)?
            && (self.has_awards(round) || self.read_openings(round)?.is_some())
        {
            replace_file(&path, &[])?;
        }
        check_existence(&path)
    }

    /// Opens the store of `round`, if [`Self::write_standings`] has made it. All callers share it.
    pub(crate) fn open_award_store(&self, round: RoundId) -> Result<Option<Arc<AwardStore>>> {
        let mut stores = self.award_stores.lock();
        let path = self.get_award_path(round, STANDINGS_FILE_NAME);
        if !check_existence(&path)? {
            stores.remove(&round);
            return Ok(None);
        }
        if let Some(store) = stores.get(&round).and_then(Weak::upgrade) {
            return Ok(Some(store));
        }
        let (file, mut table_size) = (open_or_create(&path)?, [0; OFFSET_SIZE]);
        let verifier = self.create_award_verifier(round)?;
        verifier.report_error((file.read_exact_at(&mut table_size, 0)).with_path("read", &path))?;
        let mut store = AwardStore {
            file,
            marker_path: self.get_award_marker_path(round),
            max_notice_size: 0,
            carrier_count: (u64::from_le_bytes(table_size) / (2 * OFFSET_SIZE as u64)) as u32,
            is_published: RwLock::new(self.has_awards(round)),
            verifier,
            written: Mutex::default(),
            path,
        };
        for carrier in (0..store.carrier_count).map(CarrierIndex) {
            let [_, range] = store.locate_sections(carrier)?;
            store.max_notice_size = store
                .max_notice_size
                .max((range.end - range.start) as usize);
        }
        let store = Arc::new(store);
        stores.insert(round, Arc::downgrade(&store));
        Ok(Some(store))
    }

    /// Writes every carrier's standing, with no notices, unless the standings exist.
    pub(crate) fn write_standings(
        &self,
        round: &VerifiedRound,
        declarations: &Declarations,
    ) -> Result<()> {
        let mut stores = self.award_stores.lock();
        let path = self.get_award_path(round.id(), STANDINGS_FILE_NAME);
        if check_existence(&path)? {
            return Ok(());
        }
        stores.remove(&round.id());
        // Openings vouch for notices that went with an earlier file.
        detach_openings(&path)?;
        let temporary_path = path.with_extension("tmp");
        write_sections(&open_or_create(&temporary_path)?, round, declarations)
            .with_path("write", &temporary_path)?;
        fs::rename(&temporary_path, &path).with_path("replace", &path)?;
        sync_parent(&path)
    }

    /// Returns the body that [`AwardStore::publish_openings`] has stored for `round`, unless it is damaged.
    pub(crate) fn read_openings(&self, round: RoundId) -> Result<Option<Vec<u8>>> {
        let read_file = |name| {
            let path = self.get_award_path(round, name);
            allow_missing(fs::read(&path)).with_path("read", &path)
        };
        let body = match read_file(OPENINGS_FILE_NAME)? {
            None => read_file(DETACHED_OPENINGS_FILE_NAME)?,
            body => body,
        };
        let Some(body) = body else {
            return Ok(None);
        };
        let verifier = self.create_award_verifier(round)?;
        Ok((verifier
            .report_error(verifier.verify_openings(&body))
            .is_ok())
        .then_some(body))
    }
}

fn detach_openings(standings_path: &Path) -> Result<()> {
    let path = standings_path.with_file_name(OPENINGS_FILE_NAME);
    allow_missing(fs::rename(
        &path,
        path.with_file_name(DETACHED_OPENINGS_FILE_NAME),
    ))
    .with_path("rename", &path)?;
    sync_parent(&path)
}

fn get_table_size(round: &VerifiedRound) -> u64 {
    ((2 * round.manifest().carriers.len() + 1) * OFFSET_SIZE) as u64
}

/// Calls `visit` with the offset and content of each carrier's standing, and the size of its notice.
/// Returns the table of offsets and the file's size.
pub(super) fn lay_out_sections(
    round: &VerifiedRound,
    declarations: &Declarations,
    mut visit: impl FnMut(u64, &[u8], usize) -> io::Result<()>,
) -> io::Result<(Vec<u8>, u64)> {
    let ranking = Ranking::new(round, declarations);
    let (tree, mut end) = (ranking.build_tree(), get_table_size(round));
    let mut table = end.to_le_bytes().to_vec();
    for standing in ranking.list_standings() {
        let notice_size = match standing.list_notice_sizes(round).sum() {
            0 => 0,
            sealed_size => sealed_size + SIGNATURE_SIZE,
        };
        let path = tree.get_path(standing.carrier.0);
        let section = encode(&(standing, path));
        visit(end, &section, notice_size)?;
        for size in [section.len(), notice_size] {
            end += size as u64;
            table.extend(end.to_le_bytes());
        }
    }
    Ok((table, end))
}

fn write_sections(
    file: &File,
    round: &VerifiedRound,
    declarations: &Declarations,
) -> io::Result<()> {
    let mut writer = BufWriter::with_capacity(1 << 20, file);
    file.set_len(0)?;
    writer.seek(SeekFrom::Start(get_table_size(round)))?;
    let (table, _) = lay_out_sections(round, declarations, |_, standing, notice_size| {
        writer.write_all(standing)?;
        writer.write_all(&vec![0; notice_size])
    })?;
    writer.flush()?;
    file.write_all_at(&table, 0)?;
    file.sync_data()
}

fn encode_section(notice: &ExchangeSigned<Notice>) -> Vec<u8> {
    [&notice.statement.sealed[..], &notice.signature.0].concat()
}

impl AwardStore {
    /// Returns the ranges of the standing and of the notice of `carrier`, who is on the roster.
    fn locate_sections(&self, carrier: CarrierIndex) -> Result<[Range<u64>; 2]> {
        self.verifier.report_error(self.read_offsets(carrier))
    }

    fn read_offsets(&self, carrier: CarrierIndex) -> Result<[Range<u64>; 2]> {
        let mut offsets = [[0; OFFSET_SIZE]; 3];
        let table_offset = 2 * OFFSET_SIZE as u64 * u64::from(carrier.0);
        let metadata = (self
            .file
            .read_exact_at(offsets.as_flattened_mut(), table_offset))
        .and_then(|()| self.file.metadata())
        .with_path("read", &self.path)?;
        let [start, middle, end] = offsets.map(u64::from_le_bytes);
        ensure!(
            [start, middle, end, metadata.len()].is_sorted(),
            "{} has a damaged table of offsets",
            self.path.display()
        );
        Ok([start..middle, middle..end])
    }

    fn read_range(&self, range: Range<u64>) -> Result<Vec<u8>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        (self.file.read_exact_at(&mut bytes, range.start)).with_path("read", &self.path)?;
        Ok(bytes)
    }

    /// Returns the standing of `carrier`, which is checked against `checkpoint`.
    pub fn read_standing(
        &self,
        round: &VerifiedRound,
        carrier: CarrierIndex,
        checkpoint: Certificate<Checkpoint>,
    ) -> Result<PublishedStanding> {
        let [range, _] = self.locate_sections(carrier)?;
        let result = self.read_range(range).and_then(|bytes| {
            let (standing, path) = decode(&bytes)?;
            let published = PublishedStanding {
                standing,
                path,
                checkpoint,
            };
            published.verify(round)?;
            Ok(published)
        });
        (self.verifier.report_error(result))
            .with_context(|| format!("{} has a damaged standing", self.path.display()))
    }

    /// Returns the sealed bytes and the signature of the notice to `carrier`, once it is published.
    pub fn read_notice(&self, carrier: CarrierIndex) -> Result<Option<(Vec<u8>, Signature)>> {
        if !*self.is_published.read() {
            return Ok(None);
        }
        let [_, range] = self.locate_sections(carrier)?;
        let section = self.verifier.report_error(self.read_range(range))?;
        (self.verifier).report_error(self.verifier.verify_notice(carrier, &section))?;
        let parts = section.split_last_chunk();
        Ok(parts.map(|(sealed, signature)| (sealed.to_vec(), Signature(*signature))))
    }

    /// Returns whether every declarer has a notice that the exchange signed.
    pub(super) fn has_valid_notices(&self) -> Result<bool> {
        for carrier in (0..self.carrier_count).map(CarrierIndex) {
            let [_, range] = self.locate_sections(carrier)?;
            if self
                .verifier
                .verify_notice(carrier, &self.read_range(range)?)
                .is_err()
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Stops serving the notices, so that a peer or the exchange can replace damaged ones.
    pub(super) fn unpublish_notices(&self) -> Result<()> {
        let mut is_published = self.is_published.write();
        *is_published = false;
        detach_openings(&self.path)
    }

    /// Returns whether exactly `notice` is stored.
    pub fn contains_notice(&self, notice: &ExchangeSigned<Notice>) -> Result<bool> {
        let carrier = notice.statement.carrier;
        if carrier.0 >= self.carrier_count || notice.signature.0 == [0; SIGNATURE_SIZE] {
            return Ok(false);
        }
        let [_, range] = self.locate_sections(carrier)?;
        let section = encode_section(notice);
        Ok(range.end - range.start == section.len() as u64 && self.read_range(range)? == section)
    }

    /// Stores `notices`, whose signatures are verified. They are synced when they are published.
    pub fn write_notices(
        &self,
        notices: &[ExchangeSigned<Notice>],
    ) -> Result<Result<(), PostError>> {
        let is_published = self.is_published.upgradable_read();
        for notice in notices {
            let (carrier, section) = (notice.statement.carrier, encode_section(notice));
            if carrier.0 >= self.carrier_count {
                return Ok(Err(PostError::NoticeSize(carrier)));
            }
            let [_, range] = self.locate_sections(carrier)?;
            if range.end - range.start != section.len() as u64 {
                return Ok(Err(PostError::NoticeSize(carrier)));
            } else if !*is_published {
                (self.file.write_all_at(&section, range.start)).with_path("write", &self.path)?;
                self.written.lock().insert(carrier);
            } else if self.read_range(range)? != section {
                self.verifier.report_suspect();
                return Ok(Err(PostError::Conflict));
            }
        }
        Ok(Ok(()))
    }

    /// Durably stores `body`, the exchange's signed openings, if every declarer has its notice.
    pub fn publish_openings(&self, body: &[u8]) -> Result<Result<(), PostError>> {
        let mut is_published = self.is_published.upgradable_read();
        let path = self.path.with_file_name(OPENINGS_FILE_NAME);
        if *is_published {
            let is_same = fs::read(&path).with_path("read", &path)? == body;
            if !is_same {
                self.verifier.report_suspect();
            }
            return Ok(is_same.then_some(()).ok_or(PostError::Conflict));
        }
        let mut written = self.written.lock();
        for carrier in (0..self.carrier_count).map(CarrierIndex) {
            if !written.contains(&carrier) {
                let [_, range] = self.locate_sections(carrier)?;
                let section = self.read_range(range.clone())?;
                if self.verifier.verify_notice(carrier, &section).is_err() {
                    return Ok(Err(PostError::MissingNotice(carrier)));
                }
                // After a failed sync, Linux keeps clean pages that never reached the disk.
                (self.file.write_all_at(&section, range.start)).with_path("write", &self.path)?;
                written.insert(carrier);
            }
        }
        written.clear();
        self.file.sync_data().with_path("sync", &self.path)?;
        replace_file(&self.marker_path, &[])?;
        replace_file(&path, &[body])?;
        is_published.with_upgraded(|is_published| *is_published = true);
        Ok(Ok(()))
    }
}
