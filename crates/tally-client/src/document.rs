//! Checks what nodes serve about a round.

use std::sync::Arc;

use tally_protocol::encoding::{DecodeError, decode_versioned};
use tally_protocol::{
    Committee, Digest, EndingError, LaneCurve, LaneIndex, NodeId, Placements, PublicKey,
    PublishedClaims, PublishedEnding, PublishedResult, ReadRequest, ReadToken, ResultError,
    ResultOverview, Roster, RosterEntry, RoundEnding, RoundError, RoundId, ShardIndex, SigningKey,
    Timestamp, VerifiedRound,
};

/// The largest document that a driver has to read, unless [`Document::with_source_size`] allows more.
pub const MAX_DOCUMENT_SIZE: usize = 128 << 20;

/// Which machines of a firm serve a document.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DocumentHost {
    AnyMachine,
    /// The coordinator, and the machines that have run a shard of the document's round.
    RoundMachine,
    Shard(ShardIndex),
    Coordinator,
}

/// Something that nodes serve about a round.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Document {
    pub(crate) round: RoundId,
    path: String,
    /// The caller's query parameters, with a leading `&` if there are any.
    query: String,
    committee: Digest,
    /// One per node if the request is signed, and otherwise none.
    tokens: Arc<[ReadToken]>,
    /// See [`Self::with_source_size`].
    pub(crate) source_size: u64,
    pub(crate) host: DocumentHost,
    /// What it is, for error messages.
    pub subject: String,
}

impl Document {
    /// Names `/v1/rounds/{round}/{resource}`, or the round itself if `resource` is empty. It may end
    /// in a query.
    pub fn new(committee: &Committee, round: RoundId, resource: &str) -> Self {
        let (resource, query) = resource.split_at(resource.find('?').unwrap_or(resource.len()));
        let subject = match resource.split('/').next().unwrap_or_default() {
            "" | "terms" => format!("round {round}"),
            name => format!("the {name} of round {round}"),
        };
        let separator = if resource.is_empty() { "" } else { "/" };
        let host = match Vec::from_iter(resource.split('/'))[..] {
            ["" | "terms" | "result", ..] | ["carriers", _] => DocumentHost::RoundMachine,
            _ => DocumentHost::Coordinator,
        };
        Self {
            round,
            host,
            path: format!("/v1/rounds/{round}{separator}{resource}"),
            query: query.replacen('?', "&", 1),
            committee: *committee.get_round_committee(round).id(),
            tokens: Arc::default(),
            source_size: 0,
            subject,
        }
    }

    /// Names a node's chain of committees.
    pub fn for_chain(committee: &Committee) -> Self {
        Self {
            path: Committee::API_PATH.to_owned(),
            host: DocumentHost::AnyMachine,
            subject: "the chain of committees".to_owned(),
            ..Self::new(committee, committee.file().first_round, "")
        }
    }

    /// Names a node's copy of the firms' placements, which is empty if it equals `known`.
    pub(crate) fn for_placements(committee: &Committee, known: &Placements) -> Self {
        Self {
            query: format!("&known={}", known.get_version()),
            path: Placements::API_PATH.to_owned(),
            subject: "the placements".to_owned(),
            ..Self::for_chain(committee)
        }
    }

    /// States that only the machines of `shard` serve the document, if that is not `None`.
    pub(crate) fn with_shard(self, shard: Option<ShardIndex>) -> Self {
        Self {
            host: shard.map_or(self.host, DocumentHost::Shard),
            ..self
        }
    }

    /// States that a node builds the document from at most `source_size` bytes, and that it is no
    /// longer than that. This raises the request's size limit and timeout if they are too low for it.
    #[must_use]
    pub fn with_source_size(self, source_size: u64) -> Self {
        Self {
            source_size,
            ..self
        }
    }

    /// Signs the request for each node, as a document that says who bid where needs. `wall_time` is
    /// the caller's clock.
    #[must_use]
    pub fn sign(self, committee: &Committee, key: &SigningKey, wall_time: Timestamp) -> Self {
        let tokens = committee.file().members.iter().map(|member| {
            let request = ReadRequest {
                round: self.round,
                node: member.public_key,
                path: &self.path,
                expiry: wall_time + ReadRequest::LIFETIME,
            };
            request.sign(committee, key)
        });
        Self {
            tokens: tokens.collect(),
            ..self
        }
    }

    /// Returns the path and query, to be appended to the `api_url` of `node`.
    pub fn get_path(&self, node: NodeId) -> String {
        match self.tokens.get(usize::from(node.0).wrapping_sub(1)) {
            Some(token) => format!("{}?{token}{}", self.path, self.query),
            // With the committee in it, a URL always has the same content, which browsers may cache.
            None => format!("{}?committee={}{}", self.path, self.committee, self.query),
        }
    }
}

/// Why a served document is not used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DocumentError {
    /// It cannot be decoded.
    #[error(transparent)]
    Decode(#[from] DecodeError),
    /// The committee did not certify this manifest and these keys.
    #[error(transparent)]
    Round(#[from] RoundError),
    /// It is a certified round, but another one.
    #[error("the document is for round {actual}, expected round {expected}")]
    WrongRound {
        /// The document's round.
        actual: RoundId,
        /// The requested round.
        expected: RoundId,
    },
    /// It is not the requested key's entry on the certified roster.
    #[error("the entry is not the one of this key on the certified roster")]
    RosterEntry,
    /// It has the terms, where the whole round was requested.
    #[error("the round lacks its roster")]
    MissingRoster,
    /// The committee did not certify this result or claim list.
    #[error("invalid result or claim list: {0}")]
    Result(#[from] ResultError),
    /// The committee did not certify these declarations, or the exchange did not sign this reply.
    #[error(transparent)]
    Award(#[from] tally_protocol::AwardError),
    /// The committee did not end the round in this way.
    #[error(transparent)]
    Ending(#[from] EndingError),
    /// The carrier did not sign this item.
    #[error("an item is not signed by the carrier for this round")]
    Submission,
}

/// Decodes and verifies the body of `GET /v1/rounds/{expected}`.
pub fn decode_whole_round(
    committee: &Committee,
    expected: RoundId,
    bytes: &[u8],
) -> Result<VerifiedRound, DocumentError> {
    let round = decode_round(committee, expected, bytes)?;
    match round.manifest().carriers {
        Roster::Complete(_) => Ok(round),
        Roster::Omitted { .. } => Err(DocumentError::MissingRoster),
    }
}

/// Decodes and verifies round `expected`, with or without its roster.
pub fn decode_round(
    committee: &Committee,
    expected: RoundId,
    bytes: &[u8],
) -> Result<VerifiedRound, DocumentError> {
    let round = VerifiedRound::new(committee, decode_versioned(bytes)?)?;
    if round.id() != expected {
        return Err(DocumentError::WrongRound {
            actual: round.id(),
            expected,
        });
    }
    Ok(round)
}

/// Decodes and verifies the body of `GET /v1/rounds/{round}/result`.
pub fn decode_result(
    round: &VerifiedRound,
    bytes: &[u8],
) -> Result<PublishedResult, DocumentError> {
    let result: PublishedResult = decode_versioned(bytes)?;
    result.verify(round)?;
    Ok(result)
}

/// Decodes and verifies the body of `GET /v1/rounds/{round}/carriers/{key}`.
pub fn decode_roster_entry(
    round: &VerifiedRound,
    key: &PublicKey,
    bytes: &[u8],
) -> Result<RosterEntry, DocumentError> {
    let entry: RosterEntry = decode_versioned(bytes)?;
    let is_valid =
        entry.carrier.public_key == *key && round.manifest().carriers.contains_entry(&entry);
    is_valid.then_some(entry).ok_or(DocumentError::RosterEntry)
}

/// Decodes and verifies the body of `GET /v1/rounds/{round}/result/overview`.
pub fn decode_overview(
    round: &VerifiedRound,
    bytes: &[u8],
) -> Result<ResultOverview, DocumentError> {
    let overview: ResultOverview = decode_versioned(bytes)?;
    overview.verify(round)?;
    Ok(overview)
}

/// Decodes and verifies the body of `GET /v1/rounds/{round}/result/lanes/{lane}`.
pub fn decode_curve(
    overview: &ResultOverview,
    lane: LaneIndex,
    bytes: &[u8],
) -> Result<LaneCurve, DocumentError> {
    let curve = LaneCurve {
        lane,
        ..decode_versioned(bytes)?
    };
    overview.verify_curve(&curve)?;
    Ok(curve)
}

/// Decodes and verifies the body of `GET /v1/rounds/{round}/claims`.
pub fn decode_claims(
    round: &VerifiedRound,
    result: &PublishedResult,
    bytes: &[u8],
) -> Result<PublishedClaims, DocumentError> {
    let claims: PublishedClaims = decode_versioned(bytes)?;
    claims.verify(round, result)?;
    Ok(claims)
}

/// Decodes and verifies the body of `GET /v1/rounds/{round}/ending`.
pub fn decode_ending(
    committee: &Committee,
    round: RoundId,
    bytes: &[u8],
) -> Result<RoundEnding, DocumentError> {
    Ok(decode_versioned::<PublishedEnding>(bytes)?.verify(committee, round)?)
}
