//! What the clients of one round sent and got back. Times are in milliseconds after the close.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, BufRead};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use tally_client::{Evidence, Verdict};
use tally_protocol::{
    CarrierIndex, Certificate, Committee, Digest, Format, ItemId, LaneIndex, Manifest, NodeId,
    NodeSet, Outcome, OutcomeRoot, Reason, Receipt, Refusal, ResultSummary, Roster, RoundId,
    RoundKeys, ShardIndex, Signature, Signed, VerifiedRound,
};

use crate::file::{Magic, read_file, write_file};
use crate::{LogId, Timeline};

const MAGIC: Magic = *b"TALLYHI\x03";

/// One transfer of a bid to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Upload {
    /// The node.
    pub node: NodeId,
    /// The bid did not arrive before this time.
    pub earliest_arrival_ms: i64,
    /// The time by which it had arrived if the node was running, or `None` if it may have been lost.
    pub latest_arrival_ms: Option<i64>,
    /// Whether the node is known to have admitted it, which a slow clock can do after the close.
    pub is_admitted: bool,
}

impl Upload {
    /// Returns an upload to `node` of which it is only known that it started at `time_ms` or later.
    pub fn not_before(node: NodeId, time_ms: i64) -> Self {
        Self {
            node,
            earliest_arrival_ms: time_ms,
            latest_arrival_ms: None,
            is_admitted: false,
        }
    }
}

/// One attempt to get a verdict on a bid. A resend is another attempt with the same `id`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SendRecord {
    /// The bid.
    pub id: ItemId,
    /// Its carrier.
    pub carrier: CarrierIndex,
    /// Its lane.
    pub lane: LaneIndex,
    /// The plaintext: the step from which it says yes.
    pub step: Option<u16>,
    /// Why it must be refused whenever it arrives, or `None` if it is valid.
    pub defect: Option<Reason>,
    /// When the client began to send it.
    pub sent_at_ms: i64,
    /// When the client got the verdict, or stopped trying.
    pub ended_at_ms: i64,
    /// Its uploads, in order. It is empty if they are not known.
    pub uploads: Vec<Upload>,
}

/// A [`Receipt`] whose certificate is an index into [`History::roots`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct CompactReceipt {
    pub outcome: Outcome,
    pub index: u32,
    pub path: Vec<Digest>,
    pub root_index: usize,
}

/// The evidence that a client got.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Answer {
    Unknown,
    /// `first` is the accepted bid's receipt, for a duplicate.
    Receipt {
        receipt: CompactReceipt,
        first: Option<CompactReceipt>,
    },
    /// The client has checked one node's refusal against the bid's bytes, or against `first`.
    OwnCheck {
        reason: Reason,
        first: Option<CompactReceipt>,
    },
    /// Indices into [`History::refusals`].
    Refusals(Reason, Vec<usize>),
    /// An acceptance or a refusal that the client verified, and whose evidence it did not keep.
    WithoutEvidence(Option<Reason>),
}

impl Answer {
    pub fn get_receipt(&self) -> Option<&CompactReceipt> {
        match self {
            Self::Receipt { receipt, .. } => Some(receipt),
            _ => None,
        }
    }

    pub fn get_reason(&self) -> Option<Reason> {
        match self {
            Self::Unknown => None,
            Self::Receipt { receipt, .. } => receipt.outcome.refusal,
            Self::OwnCheck { reason, .. } | Self::Refusals(reason, _) => Some(*reason),
            Self::WithoutEvidence(refusal) => *refusal,
        }
    }

    /// Iterates over its receipts, including that of a duplicate's first bid.
    pub fn iterate_receipts(&self) -> impl Iterator<Item = &CompactReceipt> {
        let first = match self {
            Self::Receipt { first, .. } | Self::OwnCheck { first, .. } => first.as_ref(),
            _ => None,
        };
        self.get_receipt().into_iter().chain(first)
    }

    pub fn is_accepted(&self) -> bool {
        !matches!(self, Self::Unknown) && self.get_reason().is_none()
    }
}

/// What one node's link of limited bandwidth does to one bid, whatever the nodes' flow control.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LinkEffect {
    /// When the link can have carried the bid.
    pub transfer_end_ms: i64,
    /// How long after the close its announcement can still be queued behind uploads.
    pub queue_delay_ms: i64,
}

/// The record of one load generator, or of several after [`History::merge`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct History {
    pub(crate) committee: Digest,
    pub(crate) round: RoundId,
    #[borsh(serialize_with = "serialize_manifest")]
    pub(crate) manifest: Arc<Manifest>,
    /// The faults of the coordinators' processes.
    pub timeline: Timeline,
    /// For each of several shards, the faults of the processes that host it. A shard without an entry has `timeline`.

    #[borsh(skip)]
    pub shard_timelines: Vec<Timeline>,
    /// The keys that the shards' committees follow from.
    #[borsh(skip)]
    pub(crate) keys: Option<Certificate<RoundKeys>>,
    /// The shard of the carrier that is not on the roster. Only the simulator has one.
    #[borsh(skip)]
    pub unlisted_carrier_shard: ShardIndex,
    /// When a client first had the result, and its summary. An encoded summary has no `events`, so that the
    /// layout is the same for every format.
    #[borsh(serialize_with = "serialize_result")]
    pub result: Option<(i64, ResultSummary)>,
    /// Whether it was read from a file, so that `result` has no `events`.
    #[borsh(skip)]
    pub(crate) is_from_file: bool,
    /// When a node first reported that the set is closed.
    pub closed_set_ms: Option<i64>,
    /// What the links of limited bandwidth do to each bid, by the node that receives through them.
    pub link_effects: BTreeMap<ItemId, BTreeMap<NodeId, LinkEffect>>,
    /// For each node, the queueing delay that all its heartbeats to some peer had before the close.
    /// Only the simulator knows it.
    #[borsh(skip)]
    pub min_heartbeat_delays_ms: BTreeMap<NodeId, i64>,
    /// When a node's API was last too busy to accept connections. Only the simulator knows it.
    #[borsh(skip)]
    pub last_api_stall_ms: Option<i64>,
    /// When an extension fixed the close. It makes up for any earlier outage.
    pub extension_ms: Option<i64>,
    /// When a node first showed an outage hold of this close.
    pub hold_ms: Option<i64>,
    /// When the exchange proposed to release an outage hold.
    pub release_ms: Option<i64>,
    /// When a node first showed that the claim period is over.
    pub claim_period_end_ms: Option<i64>,
    /// The nodes that served the result when the run ended.
    pub result_holders: NodeSet,
    /// When the run ended.
    pub end_ms: i64,
    pub(crate) sends: Vec<(SendRecord, Answer)>,
    pub(crate) roots: Vec<Arc<Certificate<OutcomeRoot>>>,
    pub(crate) refusals: Vec<Arc<Signed<Refusal>>>,
    /// Finds a root by its encoding's hash, and a refusal by its signature, while recording.
    #[borsh(skip)]
    root_indices: HashMap<Digest, usize>,
    #[borsh(skip)]
    refusal_indices: HashMap<Signature, usize>,
}

/// The last format whose manifest a file has in the place of `History::manifest`. Other programs read that layout.
const BASE_FORMAT: Format = Format::V4;

/// What a file has after the encoded [`History`] if the round's format is later than [`BASE_FORMAT`]: the
/// manifest without its roster, `keys` and `shard_timelines`.
type Extension = (Manifest, Option<Certificate<RoundKeys>>, Vec<Timeline>);

fn serialize_manifest<W: io::Write>(manifest: &Arc<Manifest>, writer: &mut W) -> io::Result<()> {
    let format = manifest.format.min(BASE_FORMAT);
    Manifest {
        format,
        ..Manifest::clone(manifest)
    }
    .serialize(writer)
}

fn serialize_result<W: io::Write>(
    result: &Option<(i64, ResultSummary)>,
    writer: &mut W,
) -> io::Result<()> {
    let mut result = *result;
    if let Some((_, summary)) = &mut result {
        summary.events = None;
    }
    result.serialize(writer)
}

impl History {
    /// Starts the history of `round`.
    pub fn new(committee: &Committee, round: RoundId, manifest: Arc<Manifest>) -> Self {
        Self {
            committee: *committee.id(),
            round,
            manifest,
            timeline: Timeline::default(),
            shard_timelines: Vec::new(),
            keys: None,
            unlisted_carrier_shard: ShardIndex(0),
            result: None,
            is_from_file: false,
            closed_set_ms: None,
            link_effects: BTreeMap::new(),
            min_heartbeat_delays_ms: BTreeMap::new(),
            last_api_stall_ms: None,
            extension_ms: None,
            hold_ms: None,
            release_ms: None,
            claim_period_end_ms: None,
            result_holders: NodeSet::default(),
            end_ms: 0,
            sends: Vec::new(),
            roots: Vec::new(),
            refusals: Vec::new(),
            root_indices: HashMap::new(),
            refusal_indices: HashMap::new(),
        }
    }

    /// The round.
    pub fn round(&self) -> RoundId {
        self.round
    }

    /// Records the certified keys of `round`. The evidence of a round with several shards is valid only under them.
    pub fn set_round(&mut self, round: &VerifiedRound) {
        self.keys = self
            .has_shard_logs()
            .then(|| round.certified().keys.clone());
    }

    pub(crate) fn has_shard_logs(&self) -> bool {
        self.manifest.shard_count.get() > 1
    }

    /// Returns the log that orders the submissions of `carrier`.
    pub fn get_carrier_log(&self, carrier: CarrierIndex) -> LogId {
        if !self.has_shard_logs() {
            return LogId::Control;
        }
        match self.manifest.carriers.listed().get(carrier.0 as usize) {
            Some(carrier) => LogId::select(&carrier.public_key, self.manifest.shard_count),
            None => LogId::Shard(self.unlisted_carrier_shard),
        }
    }

    /// Returns the faults of the processes that run `log`.
    pub fn get_timeline(&self, log: LogId) -> &Timeline {
        match log {
            LogId::Control => &self.timeline,
            LogId::Shard(shard) => {
                (self.shard_timelines.get(usize::from(shard.0))).unwrap_or(&self.timeline)
            }
        }
    }

    /// Records `send` and the evidence of its `verdict`. Shared evidence is stored once.
    pub fn add_send(&mut self, send: SendRecord, verdict: &Verdict) {
        let answer = match verdict {
            Verdict::Unknown => Answer::Unknown,
            Verdict::Accepted(receipt) => self.add_receipts(receipt, None),
            Verdict::Refused {
                evidence: Evidence::Receipt { receipt, first },
                ..
            } => self.add_receipts(receipt, first.as_ref()),
            Verdict::Refused {
                reason,
                evidence: Evidence::OwnCheck { first, .. },
            } => Answer::OwnCheck {
                reason: *reason,
                first: first.as_ref().map(|first| self.add_receipt(first)),
            },
            Verdict::Refused {
                reason,
                evidence: Evidence::Refusals(refusals),
            } => {
                let indices = refusals.iter().map(|refusal| {
                    *self
                        .refusal_indices
                        .entry(refusal.signature)
                        .or_insert_with(|| {
                            self.refusals.push(refusal.clone());
                            self.refusals.len() - 1
                        })
                });
                Answer::Refusals(*reason, indices.collect())
            }
        };
        self.sends.push((send, answer));
    }

    /// Records `send` as accepted, or as refused with `refusal`, for [`crate::check_verdicts`].
    pub fn add_send_without_evidence(&mut self, send: SendRecord, refusal: Option<Reason>) {
        self.sends.push((send, Answer::WithoutEvidence(refusal)));
    }

    fn add_receipts(&mut self, receipt: &Receipt, first: Option<&Receipt>) -> Answer {
        Answer::Receipt {
            receipt: self.add_receipt(receipt),
            first: first.map(|first| self.add_receipt(first)),
        }
    }

    fn add_receipt(&mut self, receipt: &Receipt) -> CompactReceipt {
        let key = tally_protocol::encoding::hash("tally history root", &receipt.certificate);
        let root_index = *self.root_indices.entry(key).or_insert_with(|| {
            self.roots.push(receipt.certificate.clone());
            self.roots.len() - 1
        });
        CompactReceipt {
            outcome: receipt.outcome,
            index: receipt.index,
            path: receipt.path.clone(),
            root_index,
        }
    }

    /// Adds the sends of another load generator of the same round.
    pub fn merge(&mut self, other: Self) -> Result<()> {
        ensure!(
            (self.committee, self.round) == (other.committee, other.round),
            "one history is of round {} of committee {:.16}, and another of round {} of {:.16}",
            self.round,
            self.committee,
            other.round,
            other.committee
        );
        for (send, mut answer) in other.sends {
            match &mut answer {
                Answer::Unknown | Answer::WithoutEvidence(_) => {}
                Answer::Receipt { receipt, first } => {
                    for receipt in first.iter_mut().chain([receipt]) {
                        receipt.root_index += self.roots.len();
                    }
                }
                Answer::OwnCheck { first, .. } => {
                    if let Some(receipt) = first {
                        receipt.root_index += self.roots.len();
                    }
                }
                Answer::Refusals(_, indices) => {
                    indices
                        .iter_mut()
                        .for_each(|index| *index += self.refusals.len());
                }
            }
            self.sends.push((send, answer));
        }
        self.roots.extend(other.roots);
        self.refusals.extend(other.refusals);
        self.result = self
            .result
            .into_iter()
            .chain(other.result)
            .min_by_key(|result| result.0);
        for (time_ms, other_ms) in [
            (&mut self.closed_set_ms, other.closed_set_ms),
            (&mut self.extension_ms, other.extension_ms),
            (&mut self.hold_ms, other.hold_ms),
            (&mut self.release_ms, other.release_ms),
            (&mut self.claim_period_end_ms, other.claim_period_end_ms),
        ] {
            *time_ms = time_ms.iter().copied().chain(other_ms).min();
        }
        self.result_holders = self.result_holders.union(other.result_holders);
        self.end_ms = self.end_ms.max(other.end_ms);
        if self.timeline == Timeline::default() {
            self.timeline = other.timeline;
        }
        if self.shard_timelines.is_empty() {
            self.shard_timelines = other.shard_timelines;
        }
        self.keys = self.keys.take().or(other.keys);
        Ok(())
    }

    /// Writes the history to `path`.
    pub fn write(&self, path: &Path) -> Result<()> {
        write_file(path, MAGIC, |output| {
            self.serialize(output)?;
            if self.manifest.format > BASE_FORMAT {
                let manifest = Manifest {
                    carriers: Roster::default(),
                    ..Manifest::clone(&self.manifest)
                };
                (manifest, &self.keys, &self.shard_timelines).serialize(output)?;
            }
            Ok(())
        })
    }

    /// Reads the history at `path`.
    pub fn read(path: &Path) -> Result<Self> {
        let history = read_file(path, MAGIC, |input| {
            let mut history = Self::deserialize_reader(input)?;
            if !input.fill_buf()?.is_empty() {
                let (manifest, keys, shard_timelines) = Extension::deserialize_reader(input)?;
                let carriers = history.manifest.carriers.clone();
                history.manifest = Arc::new(Manifest {
                    carriers,
                    ..manifest
                });
                (history.keys, history.shard_timelines) = (keys, shard_timelines);
            }
            Ok(Self {
                is_from_file: true,
                ..history
            })
        })?;
        let is_consistent = history.sends.iter().all(|(_, answer)| match answer {
            Answer::Unknown => true,
            Answer::WithoutEvidence(_) => false,
            Answer::Receipt { .. } | Answer::OwnCheck { .. } => {
                (answer.iterate_receipts()).all(|receipt| receipt.root_index < history.roots.len())
            }
            Answer::Refusals(_, indices) => indices.iter().all(|i| *i < history.refusals.len()),
        });
        ensure!(
            is_consistent,
            "{} refers to evidence that it does not have",
            path.display()
        );
        Ok(history)
    }
}
