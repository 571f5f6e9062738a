//! The chain of committees in a committee file (protocol.md, section 4.6).

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Committee, CommitteeError, CommitteeFile, Member, Succession};
use crate::api::{decode_base64, encode_base64};
use crate::{Digest, PublicKey, RoundId};

/// Bounds the work for a served chain, and the depth of recursion.
const MAX_PREDECESSOR_COUNT: usize = 255;

/// The top level of a committee file, or one of its `predecessor` tables.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Table {
    version: u32,
    threshold: usize,
    first_round: RoundId,
    exchange_key: PublicKey,
    /// The [`Succession`] that made this committee, in base64.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    succession: Option<String>,
    /// [`Committee::placement_hints`], in base64.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    placements: Option<String>,
    node: Vec<Member>,
    /// The earlier committees, latest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    predecessor: Vec<Table>,
}

impl Table {
    fn new(committee: &Committee) -> Self {
        let file = committee.file();
        let has_succession_keys = (file.members.iter()).any(|node| node.succession_key.is_some());
        let is_extended = has_succession_keys
            || committee.predecessor.is_some()
            || committee.succession.is_some();
        Self {
            version: match is_extended {
                true => CommitteeFile::EXTENDED_VERSION,
                false => file.version,
            },
            threshold: file.threshold,
            first_round: file.first_round,
            exchange_key: file.exchange_key,
            succession: committee.succession.as_ref().map(encode_base64),
            placements: None,
            node: file.members.clone(),
            predecessor: Vec::new(),
        }
    }

    fn into_committee(self, predecessor: Option<Committee>) -> Result<Committee, CommitteeError> {
        let fail = |message| Err(CommitteeError(message));
        if !self.predecessor.is_empty() {
            return fail("a predecessor table has predecessor tables".to_owned());
        }
        if let Some(earlier) = predecessor.as_ref().map(|earlier| earlier.file.first_round)
            && earlier >= self.first_round
        {
            return fail(format!(
                "first_round {} is not after the predecessor's first_round {earlier}",
                self.first_round
            ));
        }
        let succession = self.succession.as_deref().map(decode_base64).transpose();
        let placements = self.placements.as_deref().map(decode_base64).transpose();
        Ok(Committee {
            placement_hints: placements
                .map_err(|error| CommitteeError(format!("placements has an {error}")))?,
            predecessor: predecessor.map(Arc::new),
            succession: succession
                .map_err(|error| CommitteeError(format!("succession has an {error}")))?,
            ..Committee::new(CommitteeFile {
                version: self.version,
                threshold: self.threshold,
                first_round: self.first_round,
                exchange_key: self.exchange_key,
                members: self.node,
            })?
        })
    }
}

/// A committee has certified another successor than the one that is already known.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "committee {predecessor:.16} has two successors, {known:.16} and {conflicting:.16}, so its \
     keys may be stolen; get the committee file from the exchange, and compare its fingerprint"
)]
pub struct ForkError {
    /// The fingerprint of the last committee that both chains have.
    pub predecessor: Digest,
    /// That of its known successor.
    pub known: Digest,
    /// That of the other one.
    pub conflicting: Digest,
}

/// Returns the first of `values` that occurs at least `min_count` times.
fn find_agreed<T: PartialEq>(
    values: impl Iterator<Item = T> + Clone,
    min_count: usize,
) -> Option<T> {
    let count_equal = |value: &T| values.clone().filter(|other| other == value).count();
    values.clone().find(|value| count_equal(value) >= min_count)
}

/// Returns the committee, without its chain, of which each field is in `min_count` of `reports`. Names
/// and addresses can differ between honest nodes, and stay empty if too few agree.
fn merge_reports(reports: &[&Committee], min_count: usize) -> Option<Committee> {
    let id = find_agreed(reports.iter().map(|report| report.id), min_count)?;
    let files = (reports.iter().filter(|report| report.id == id)).map(|report| report.file());
    let mut file = files.clone().next()?.clone();
    for (index, member) in file.members.iter_mut().enumerate() {
        let entries = files.clone().map(|file| &file.members[index]);
        let find_text = |get_text: fn(&Member) -> &String| {
            let text = find_agreed(entries.clone().map(get_text), min_count);
            text.cloned().unwrap_or_default()
        };
        let certificates = entries.clone().map(|entry| &entry.api_certificate);
        let succession_keys = entries.clone().map(|entry| entry.succession_key);
        *member = Member {
            name: find_text(|entry| &entry.name),
            public_key: member.public_key,
            peer_address: find_text(|entry| &entry.peer_address),
            api_url: find_text(|entry| &entry.api_url),
            api_certificate: find_agreed(certificates, min_count).cloned().flatten(),
            // Without its succession key, a node's old identity could certify a fork.
            succession_key: find_agreed(succession_keys, min_count)?,
        };
    }
    Committee::new(file).ok()
}

impl Committee {
    /// Where a node serves its chain.
    pub const API_PATH: &str = "/v1/committee";
    /// The longest committee file that a client reads. One committee of 21 takes about 20 kB.
    pub const MAX_FILE_SIZE: usize = 8 << 20;

    /// Parses and checks the text of a committee file. The file is trusted, so its successions are
    /// only decoded.
    pub fn from_toml(text: &str) -> Result<Self, CommitteeError> {
        let mut latest: Table =
            toml::from_str(text).map_err(|error| CommitteeError(error.to_string()))?;
        let earlier = std::mem::take(&mut latest.predecessor);
        if earlier.len() > MAX_PREDECESSOR_COUNT {
            return Err(CommitteeError(format!(
                "it has {} predecessors; the limit is {MAX_PREDECESSOR_COUNT}",
                earlier.len()
            )));
        }
        let mut chain = None;
        for table in earlier.into_iter().rev() {
            chain = Some(table.into_committee(chain)?);
        }
        latest.into_committee(chain)
    }

    /// Returns the text of the committee file.
    pub fn to_toml(&self) -> String {
        let table = Table {
            placements: self.placement_hints.as_ref().map(encode_base64),
            predecessor: self.list_chain().skip(1).map(Table::new).collect(),
            ..Table::new(self)
        };
        toml::to_string(&table).expect("every field has a TOML representation")
    }

    /// The committee that this one replaced, if the file has it.
    pub fn predecessor(&self) -> Option<&Self> {
        self.predecessor.as_deref()
    }

    /// The predecessor's certificate for this committee, if the file has it.
    pub fn succession(&self) -> Option<&Succession> {
        self.succession.as_deref()
    }

    /// Returns this committee, then each earlier one.
    pub fn list_chain(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |committee| committee.predecessor())
    }

    /// Returns the committee of the chain with fingerprint `id`.
    pub fn find_committee(&self, id: &Digest) -> Option<&Self> {
        self.list_chain().find(|committee| committee.id() == id)
    }

    fn get_earliest(&self) -> &Self {
        self.list_chain().last().unwrap_or(self)
    }

    /// Returns the first round of the earliest committee.
    pub fn get_earliest_round(&self) -> RoundId {
        self.get_earliest().file.first_round
    }

    /// Returns the committee that runs `round`, or the earliest one for a round before the chain.
    pub fn get_round_committee(&self, round: RoundId) -> &Self {
        self.list_chain()
            .find(|committee| committee.file.first_round <= round)
            .unwrap_or_else(|| self.get_earliest())
    }

    /// Returns this committee without its chain, which accepts nothing that an earlier one signed.
    #[must_use]
    pub fn without_chain(&self) -> Self {
        Self {
            predecessor: None,
            succession: None,
            ..self.clone()
        }
    }

    /// Returns this chain with the earlier committees and the successions that it lacks and the
    /// trusted chain `previous` has.
    #[must_use]
    pub fn continue_chain(&self, previous: &Self) -> Self {
        let predecessor = match self.predecessor() {
            Some(predecessor) => Some(predecessor.continue_chain(previous)),
            None => (previous.list_chain())
                .find(|earlier| earlier.file.first_round < self.file.first_round)
                .cloned(),
        };
        let find_succession = || previous.find_committee(self.id())?.succession.clone();
        Self {
            predecessor: predecessor.map(Arc::new),
            succession: self.succession.clone().or_else(find_succession),
            ..self.clone()
        }
    }

    /// Returns this chain with each earlier committee that a weak quorum of its nodes reports, and
    /// the successions that verify against them. `reports` has at most one chain per node.
    #[must_use]
    pub fn adopt_predecessors(&self, reports: &[Self]) -> Self {
        let earliest = self.get_earliest();
        let links = (reports.iter()).filter_map(|chain| chain.find_committee(earliest.id()));
        let reported: Vec<_> = links.clone().filter_map(Self::predecessor).collect();
        let Some(predecessor) = merge_reports(&reported, self.weak_quorum()) else {
            return self.clone();
        };
        let is_valid = |succession: &Arc<Succession>| {
            (succession.verify(&predecessor)).is_ok_and(|successor| successor.id == earliest.id)
        };
        let link = Self {
            succession: links
                .filter_map(|link| link.succession.clone())
                .find(is_valid),
            predecessor: Some(Arc::new(predecessor)),
            ..earliest.clone()
        };
        self.continue_chain(&link).adopt_predecessors(reports)
    }

    /// Returns this chain with the later committees of the untrusted chain `served`, as far as each
    /// is certified by its predecessor.
    pub fn adopt_successors(&self, served: &Self) -> Result<Self, ForkError> {
        let links: Vec<_> = served.list_chain().collect();
        let mut chain = self.clone();
        for link in links.into_iter().rev() {
            let predecessor = (link.predecessor()).and_then(|its| chain.find_committee(its.id()));
            let Some(successor) = (predecessor.zip(link.succession()))
                .and_then(|(predecessor, succession)| succession.verify(predecessor).ok())
            else {
                continue;
            };
            let predecessor = successor.predecessor().map(Self::id);
            let is_sibling = |known: &&Self| known.predecessor().map(Self::id) == predecessor;
            let sibling = chain.list_chain().find(is_sibling).map(|known| known.id);
            match sibling.zip(predecessor) {
                None => chain = successor,
                Some((known, _)) if known == successor.id => {}
                Some((known, &predecessor)) => {
                    return Err(ForkError {
                        predecessor,
                        known,
                        conflicting: successor.id,
                    });
                }
            }
        }
        Ok(chain)
    }

    /// Describes what a user must confirm before this chain replaces its part `trusted`: another
    /// exchange key, or fewer nodes that can decrypt or mislead.
    pub fn list_trust_changes(&self, trusted: &Self) -> Vec<String> {
        let mut changes = Vec::new();
        for later in (self.list_chain()).take_while(|later| later.id() != trusted.id()) {
            let earlier = later.predecessor().unwrap_or(trusted);
            let (file, round) = (later.file(), later.file.first_round);
            if file.exchange_key != earlier.file.exchange_key {
                changes.push(format!(
                    "from round {round}, the exchange's key is {}",
                    file.exchange_key
                ));
            }
            if later.threshold() < earlier.threshold()
                || later.weak_quorum() < earlier.weak_quorum()
            {
                changes.push(format!(
                    "from round {round}, the threshold is {} of {} nodes instead of {} of {}",
                    later.threshold(),
                    later.node_count(),
                    earlier.threshold(),
                    earlier.node_count()
                ));
            }
        }
        changes.reverse();
        changes
    }
}
