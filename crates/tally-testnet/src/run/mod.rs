//! What a replay recorded.

mod clients;
mod outcomes;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tally_protocol::{PublishedResult, Timestamp, VerifiedRound};

use crate::local::NodeUsage;
use crate::timeline::{Liveness, Timeline};
pub use clients::{CrowdRecord, Generator, PageRecord, Traffic, UplinkRange};
pub use outcomes::{RowAnswer, RowOutcome};
pub(crate) use outcomes::{read_outcomes, write_outcomes};

/// The name of the round's archive in an output directory.
pub const ARCHIVE_FILE_NAME: &str = "archive";

/// The content of `run.json`. A duration named `close_to_*` is `None` if its event did not occur.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunRecord {
    /// The close, including extensions.
    pub close_time: Timestamp,
    /// The carriers that were sent.
    #[serde(rename = "shard")]
    pub generator: Generator,
    /// The largest offset of a node's clock that is not in `timelines`.
    pub clock_skew_ms: u32,
    /// The highest round trip time of a link without faults.
    pub max_rtt_ms: u32,
    /// From the proposal to the certified keys.
    pub key_generation_ms: f64,
    /// The time to encrypt and sign all rows.
    pub encryption_ms: f64,
    /// Until a node reported that the set is closed.
    pub close_to_closed_set_ms: Option<f64>,
    /// Until a node reported the certified result.
    pub close_to_certified_ms: Option<f64>,
    /// Until the client had downloaded and verified the result.
    pub close_to_result_ms: Option<f64>,
    /// Whether a weak quorum reported that an outage holds the result.
    #[serde(default)]
    pub was_held: bool,
    /// What the promises say about a result under the final faults.
    pub liveness: Liveness,
    /// What a node last said that the round is waiting for.
    pub delay_reason: Option<String>,
    /// The applied faults of each process index that has a log. It is empty if they are unknown.
    #[serde(flatten, with = "timeline_fields")]
    pub timelines: Vec<Timeline>,
    /// Why the archive could not be downloaded.
    pub archive_error: Option<String>,
    /// What each local process used.
    pub node_usage: Vec<NodeUsage>,
    /// What the clients did, with `--clients separate`.
    pub crowd: Option<CrowdRecord>,
}

/// Everything that a replay observed.
#[derive(Clone, Debug)]
pub struct Run {
    /// Times and faults.
    pub record: RunRecord,
    /// The round.
    pub round: Arc<VerifiedRound>,
    /// One entry per workload row. It is `None` for another generator's row.
    pub outcomes: Vec<Option<RowOutcome>>,
    /// The verified result, if one was published.
    pub result: Option<Arc<PublishedResult>>,
}

impl Run {
    /// Returns whether a quorum of each log ran and was connected throughout second `at_s`, as far as is known.
    pub(crate) fn has_quorum(&self, at_s: i64) -> bool {
        let start_ms = self.record.close_time.0 as f64 + at_s as f64 * 1e3;
        let threshold = self.round.committee().threshold();
        (self.record.timelines.iter())
            .flat_map(|timeline| timeline.list_conditions(start_ms, start_ms + 1e3))
            .all(|conditions| conditions.find_quorum(threshold).is_some())
    }
}

/// `run.json` has the first process's faults as `timeline`, and those of the others as `further_timelines`.
mod timeline_fields {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::timeline::Timeline;

    #[derive(Serialize, Deserialize)]
    struct Fields {
        timeline: Option<Timeline>,
        #[serde(default)]
        further_timelines: Vec<Timeline>,
    }

    pub fn serialize<S: Serializer>(all: &[Timeline], serializer: S) -> Result<S::Ok, S::Error> {
        let mut timelines = all.iter().cloned();
        let fields = Fields {
            timeline: timelines.next(),
            further_timelines: timelines.collect(),
        };
        fields.serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<Timeline>, D::Error> {
        let fields = Fields::deserialize(input)?;
        Ok(Vec::from_iter(
            fields.timeline.into_iter().chain(fields.further_timelines),
        ))
    }
}
