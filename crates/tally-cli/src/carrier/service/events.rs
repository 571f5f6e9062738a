//! A round's events, in an append-only file.
//!
//! An event reports a state, and the log takes each distinct one once. So a job that repeats a step after
//! a crash adds the event that is missing, and no other. A reader sees an event only once it is synced.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom, Write};
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tally_protocol::encoding::hash;
use tally_protocol::{Digest, Timestamp, get_wall_time};
use tokio::sync::watch;
use utoipa::ToSchema;

use super::error::ServiceError;
use super::lock_mutex;
use crate::carrier::awards::AwardReport;
use crate::carrier::status::VerdictSummary;

pub const EXTENSION: &str = "events";
/// A page takes no further event beyond this many bytes.
const MAX_PAGE_SIZE: u64 = 4 << 20;

/// How far a round is. In `ended`, the claim period is over, and the exchange has not posted the awards.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    Bidding,
    Closing,
    Decrypting,
    Claiming,
    Ended,
    Awarded,
    Cancelled,
}

/// The state of a round. Once it has ended or is cancelled, only `stage` is set.
#[derive(Serialize, ToSchema)]
pub struct RoundState<'a> {
    pub stage: Stage,
    /// The close, with extensions.
    pub close_time: Option<Timestamp>,
    /// Whether an outage at the close holds the result.
    pub is_held: bool,
    pub claim_deadline: Option<Timestamp>,
    /// A bid on such a lane is never decrypted, and wins nothing.
    pub withdrawn_lanes: Vec<&'a str>,
}

/// What an event reports.
#[derive(Serialize, ToSchema)]
#[serde(tag = "type", content = "data", rename_all = "snake_case")]
pub enum Payload<'a> {
    /// The round has advanced, or its times or withdrawn lanes have changed.
    Round(RoundState<'a>),
    /// The verdicts and receipts of all of a carrier's bids.
    Bids(VerdictSummary<'a>),
    /// The verdicts on a carrier's declarations. An accepted one is not an award.
    Claims(VerdictSummary<'a>),
    /// A carrier's final outcomes.
    Awards(AwardReport<'a>),
    /// A step has failed for a carrier. Unless the code is `failed`, the service tries again.
    Error(ServiceError),
    /// This is the round's last event.
    Finished,
}

#[derive(Serialize, ToSchema)]
struct EventContent<'a> {
    /// Null in an event about the whole round.
    carrier_id: Option<&'a str>,
    #[serde(flatten)]
    payload: Payload<'a>,
}

#[derive(Serialize, Deserialize, ToSchema)]
struct EventHeader {
    /// A round's events are numbered from 1, without gaps.
    id: usize,
    time: Timestamp,
}

#[derive(Serialize, ToSchema)]
struct Event<'a> {
    #[serde(flatten)]
    header: EventHeader,
    #[serde(flatten)]
    content: EventContent<'a>,
}

/// The schema of what [`EventLog::read_page`] returns.
#[derive(Serialize, ToSchema)]
#[schema(description = "Consecutive events of one round.")]
pub struct EventPage<'a> {
    events: Vec<Event<'a>>,
    /// The `after` of the next request.
    last_id: usize,
}

/// The offset at which each line starts, then the end of the last; and the id of each content.
struct Index {
    offsets: Vec<u64>,
    ids: HashMap<Digest, usize>,
}

impl Index {
    fn get_size(&self) -> u64 {
        self.offsets[self.offsets.len() - 1]
    }

    /// Adds the next line, and returns its id.
    fn add_line(&mut self, size: usize, content: Digest) -> usize {
        let id = self.offsets.len();
        self.offsets.push(self.get_size() + size as u64);
        self.ids.insert(content, id);
        id
    }
}

/// `content` is a line after the members of its header.
fn hash_content(content: &[u8]) -> Digest {
    hash("tally v5 service event", content)
}

pub struct EventLog {
    path: PathBuf,
    file: File,
    index: Mutex<Index>,
    sync_lock: Mutex<()>,
    synced_count: watch::Sender<usize>,
}

impl EventLog {
    /// Opens the existing file at `path`, and removes what a crash has left after its last whole event.
    pub fn open(path: PathBuf) -> anyhow::Result<Self> {
        let mut index = Index {
            offsets: vec![0],
            ids: HashMap::new(),
        };
        let mut read_file = || -> io::Result<File> {
            let file = File::options().read(true).write(true).open(&path)?;
            let (mut reader, mut line) = (BufReader::new(&file), Vec::new());
            while reader.read_until(b'\n', &mut line)? > 0
                && line.ends_with(b"\n")
                && serde_json::from_slice(&line)
                    .is_ok_and(|header: EventHeader| header.id == index.offsets.len())
                && let Some(content) = line.splitn(3, |byte| *byte == b',').nth(2)
            {
                index.add_line(line.len(), hash_content(content));
                line.clear();
            }
            file.set_len(index.get_size())?;
            file.sync_all()?;
            Ok(file)
        };
        Ok(Self {
            file: read_file().with_context(|| format!("cannot use {}", path.display()))?,
            path,
            synced_count: watch::Sender::new(index.offsets.len() - 1),
            index: Mutex::new(index),
            sync_lock: Mutex::default(),
        })
    }

    /// Adds an event unless the log has one with this content, and returns once it is synced.
    pub fn append_event(&self, carrier_id: Option<&str>, payload: Payload) -> anyhow::Result<()> {
        let mut object = serde_json::to_vec(&EventContent {
            carrier_id,
            payload,
        })?;
        object.push(b'\n');
        let content = &object[1..];
        let digest = hash_content(content);
        let append = || -> io::Result<()> {
            let mut index = lock_mutex(&self.index);
            let id = match index.ids.get(&digest) {
                Some(id) => *id,
                None => {
                    let header = format!(
                        "{{\"id\":{},\"time\":{},",
                        index.offsets.len(),
                        get_wall_time()
                    );
                    let line = [header.as_bytes(), content].concat();
                    // This overwrites what a failed write has left.
                    (&self.file).seek(SeekFrom::Start(index.get_size()))?;
                    (&self.file).write_all(&line)?;
                    index.add_line(line.len(), digest)
                }
            };
            drop(index);
            self.sync_events(id)
        };
        append().with_context(|| format!("cannot write {}", self.path.display()))
    }

    /// Returns once the events up to `id` are synced. Concurrent calls share a sync.
    fn sync_events(&self, id: usize) -> io::Result<()> {
        let _guard = lock_mutex(&self.sync_lock);
        if *self.synced_count.borrow() < id {
            let written_count = lock_mutex(&self.index).offsets.len() - 1;
            self.file.sync_data()?;
            self.synced_count.send_replace(written_count);
        }
        Ok(())
    }

    /// Waits at most `timeout` for an event after `last_id`.
    pub async fn wait_for_event(&self, last_id: usize, timeout: Duration) {
        let mut receiver = self.synced_count.subscribe();
        _ = tokio::time::timeout(timeout, receiver.wait_for(|count| *count != last_id)).await;
    }

    /// Returns the JSON of an [`EventPage`] with the events after `last_id`.
    pub fn read_page(&self, last_id: usize) -> anyhow::Result<Vec<u8>> {
        let count = *self.synced_count.borrow();
        ensure!(
            last_id <= count,
            "after={last_id} exceeds the id of the round's last event, {count}"
        );
        let (start, end, page_count) = {
            let offsets = &lock_mutex(&self.index).offsets[last_id..=count];
            let page_count = offsets.partition_point(|offset| offset - offsets[0] < MAX_PAGE_SIZE);
            let page_count = page_count.min(count - last_id);
            (offsets[0], offsets[page_count], page_count)
        };
        let mut lines = vec![0; (end - start) as usize];
        let mut read_lines = || -> io::Result<()> {
            let mut file = File::open(&self.path)?;
            file.seek(SeekFrom::Start(start))?;
            file.read_exact(&mut lines)
        };
        read_lines().with_context(|| format!("cannot read {}", self.path.display()))?;
        // JSON strings escape their line breaks.
        let events = String::from_utf8(lines)?.trim_end().replace('\n', ",");
        Ok(format!(
            "{{\"events\":[{events}],\"last_id\":{}}}",
            last_id + page_count
        )
        .into_bytes())
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::super::error::ErrorCode;
    use super::*;

    fn append_error(log: &EventLog, carrier_id: &str, message: &str) {
        let payload = Payload::Error(ServiceError::new(ErrorCode::Failed, message));
        log.append_event(Some(carrier_id), payload).unwrap();
    }

    fn list_events(log: &EventLog, last_id: usize) -> Value {
        let page: Value = serde_json::from_slice(&log.read_page(last_id).unwrap()).unwrap();
        let events = page["events"].as_array().unwrap();
        assert_eq!(page["last_id"], last_id + events.len());
        (events
            .iter()
            .map(|event| json!([event["id"], event["carrier_id"]])))
        .collect()
    }

    #[test]
    fn crash_at_any_byte_neither_loses_nor_repeats_an_event() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let append_all = || {
            let log = EventLog::open(file.path().to_owned()).unwrap();
            for carrier_id in ["A", "B,\n", "A"] {
                append_error(&log, carrier_id, "x");
            }
            assert_eq!(list_events(&log, 0), json!([[1, "A"], [2, "B,\n"]]));
            assert_eq!(list_events(&log, 2), json!([]));
            assert!(log.read_page(3).is_err());
        };
        append_all();
        let bytes = std::fs::read(&file).unwrap();
        for size in 0..=bytes.len() {
            std::fs::write(&file, [&bytes[..size], &vec![0; size % 2]].concat()).unwrap();
            append_all();
        }
    }

    #[test]
    fn page_is_bounded_but_never_empty() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let log = EventLog::open(file.path().to_owned()).unwrap();
        append_error(&log, "A", &"x".repeat(MAX_PAGE_SIZE as usize));
        append_error(&log, "B", "x");
        assert_eq!(list_events(&log, 0), json!([[1, "A"]]));
        assert_eq!(list_events(&log, 1), json!([[2, "B"]]));
    }
}
