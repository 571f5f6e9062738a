//! The files `timings/round-N` of the data directory, with one span per line as JSON.
//!
//! They are diagnostics, so nothing is synced, a damaged line is skipped, and no error stops the node.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tally_protocol::RoundId;
use tally_protocol::api::timings::{RoundTimings, Span};

const FILE_PREFIX: &str = "round-";
/// The number of rounds whose files are kept.
const MAX_ROUND_COUNT: u64 = 100;

pub(crate) struct TimingStore {
    directory: PathBuf,
    /// Held while a client's request is served.
    pub reader_lock: Arc<tokio::sync::Mutex<()>>,
}

impl TimingStore {
    pub fn new(data_directory: &Path) -> Self {
        Self {
            directory: data_directory.join("timings"),
            reader_lock: Arc::default(),
        }
    }

    fn get_path(&self, round: RoundId) -> PathBuf {
        self.directory.join(format!("{FILE_PREFIX}{round}"))
    }

    /// Returns the intact spans of `round`.
    pub fn read_spans(&self, round: RoundId) -> io::Result<Vec<Span>> {
        self.read_file(round).map(|bytes| Self::parse_spans(&bytes))
    }

    pub fn read_file(&self, round: RoundId) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        let file = File::open(self.get_path(round))?;
        (file.take(RoundTimings::MAX_MACHINE_SIZE as u64)).read_to_end(&mut bytes)?;
        Ok(bytes)
    }

    /// Returns the intact spans in the `bytes` of a file.
    pub fn parse_spans(bytes: &[u8]) -> Vec<Span> {
        let lines = bytes.split(|byte| *byte == b'\n');
        Vec::from_iter(lines.filter_map(|line| serde_json::from_slice(line).ok()))
    }

    /// Adds `span` to the file of `round`. The last tenth of the size limit takes only markers, so that
    /// the steps' times are complete.
    pub(super) fn append_span(&self, round: RoundId, span: &Span) -> io::Result<()> {
        let (path, mut options) = (self.get_path(round), File::options());
        let mut file = match options.append(true).mode(0o600).open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.prepare_directory(round)?;
                options.create(true).open(&path)?
            }
            result => result?,
        };
        // The line feed comes first, so that it ends a torn line.
        let line = [&b"\n"[..], &serde_json::to_vec(span)?].concat();
        let max_size =
            RoundTimings::MAX_MACHINE_SIZE / 10 * if span.duration_ms == 0 { 10 } else { 9 };
        match file.metadata()?.len() + line.len() as u64 <= max_size as u64 {
            true => file.write_all(&line),
            false => Err(io::ErrorKind::FileTooLarge.into()),
        }
    }

    /// Creates the directory, and deletes the files that the start of `round` makes too old.
    fn prepare_directory(&self, round: RoundId) -> io::Result<()> {
        (DirBuilder::new().recursive(true).mode(0o700)).create(&self.directory)?;
        for entry in fs::read_dir(&self.directory)? {
            let path = entry?.path();
            let name = path.file_name().and_then(|name| name.to_str());
            let number = name.and_then(|name| name.strip_prefix(FILE_PREFIX)?.parse().ok());
            if number.is_some_and(|number| round.0.saturating_sub(number) >= MAX_ROUND_COUNT) {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tally_protocol::Timestamp;
    use tally_protocol::api::timings::Step;

    use super::*;

    fn create_marker(time: u64) -> Span {
        Span::create_marker(Timestamp(time), Step::Closing, None)
    }

    #[test]
    fn torn_line_costs_only_its_own_span() {
        let directory = tempfile::tempdir().unwrap();
        let (store, round) = (TimingStore::new(directory.path()), RoundId(1));
        (1..=2).for_each(|time| store.append_span(round, &create_marker(time)).unwrap());
        let bytes = fs::read(store.get_path(round)).unwrap();
        fs::write(store.get_path(round), &bytes[..bytes.len() - 5]).unwrap();
        store.append_span(round, &create_marker(3)).unwrap();
        assert_eq!(store.read_spans(round).unwrap(), [1, 3].map(create_marker));
    }

    #[test]
    fn rounds_and_their_sizes_are_bounded() {
        let directory = tempfile::tempdir().unwrap();
        let (store, last_round) = (
            TimingStore::new(directory.path()),
            RoundId(MAX_ROUND_COUNT + 1),
        );
        for round in [RoundId(1), RoundId(2), last_round] {
            store.append_span(round, &create_marker(1)).unwrap();
        }
        assert!(store.read_spans(RoundId(1)).is_err() && store.read_spans(RoundId(2)).is_ok());

        let file = File::options().write(true).open(store.get_path(last_round));
        file.unwrap()
            .set_len(RoundTimings::MAX_MACHINE_SIZE as u64 - 1000)
            .unwrap();
        let span = Span {
            duration_ms: 1,
            ..create_marker(2)
        };
        assert!(store.append_span(last_round, &span).is_err());
        let is_stored = |_: &u64| store.append_span(last_round, &create_marker(3)).is_ok();
        assert!((1..10).contains(&(0..100).filter(is_stored).count()));
    }
}
