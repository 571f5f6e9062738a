//! The encodings and digests of a manifest (protocol.md 5.1 and 12).
//!
//! A manifest's version selects the rules of its whole round. Signatures cover the encoding, so a
//! manifest is always written in the version in which it was read.

use std::io::{self, Read};
use std::num::NonZeroU8;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{BidderList, Carrier, Lane, Manifest, Roster};
use crate::encoding::{deserialize_bounded, hash};
use crate::{Digest, MaxUnits, Price, Timestamp};

/// The format version of a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Format {
    /// Rounds of release 0.1.0. They can be read and audited, but not proposed.
    V1 = 1,
    /// Rounds of release 0.2.0, with lane details, a roster commitment, an outage hold and private
    /// awards. They can be read and audited, but not proposed.
    V2 = 2,
    /// Rounds of release 0.3.0, whose public record need not say who bid where. They can be proposed
    /// until a round of version 4 has ended.
    V3 = 3,
    /// Rounds of release 0.4.0, whose holds and adopted proposals are certified, and whose awards have
    /// proofs.
    V4 = 4,
    /// Rounds that can have shards and units, and whose result a plaintext check can prove.
    V5 = 5,
}

impl Format {
    /// The version of new rounds.
    pub const CURRENT: Self = Self::V5;
}

impl Manifest {
    /// Returns the hash that the round's keys are bound to.
    pub fn get_digest(&self) -> Digest {
        match self.format {
            Format::V1 => hash("tally v1 manifest", self),
            _ => hash("tally v2 manifest", &self.get_terms()),
        }
    }

    /// Returns the smallest manifest with the same digest: from version 2 on, without the roster.
    pub fn get_terms(&self) -> Self {
        Self {
            title: self.title.clone(),
            detail_names: self.detail_names.clone(),
            lanes: self.lanes.clone(),
            carriers: match self.format {
                Format::V1 => self.carriers.clone(),
                _ => self.carriers.to_omitted(),
            },
            ..*self
        }
    }
}

/// Precedes the version byte of a manifest. In version 1 the four bytes are the title's length, which
/// is at most 200.
const PREFIX: [u8; 3] = *b"TLM";

#[derive(BorshSerialize, BorshDeserialize)]
struct LaneV1 {
    id: String,
    origin: String,
    destination: String,
    min_price: Price,
    price_step: Price,
    demand: u32,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct ManifestV1 {
    title: String,
    close_time: Timestamp,
    grace_ms: u32,
    claim_period_ms: u64,
    min_bids: u32,
    step_count: u16,
    steps_per_element: u8,
    #[borsh(deserialize_with = "deserialize_bounded::<{ Manifest::MAX_LANES }, _>")]
    lanes: Vec<LaneV1>,
    #[borsh(deserialize_with = "deserialize_bounded::<{ Manifest::MAX_CARRIERS }, _>")]
    carriers: Vec<Carrier>,
}

/// The fields that version 1 lacks get their defaults, so `award_key` is a placeholder.
impl From<ManifestV1> for Manifest {
    fn from(manifest: ManifestV1) -> Self {
        let lanes = manifest.lanes.into_iter().map(|lane| Lane {
            id: lane.id,
            origin: lane.origin,
            destination: lane.destination,
            min_price: lane.min_price,
            price_step: lane.price_step,
            demand: lane.demand,
            ..Lane::default()
        });
        Self {
            format: Format::V1,
            title: manifest.title,
            close_time: manifest.close_time,
            grace_ms: manifest.grace_ms,
            claim_period_ms: manifest.claim_period_ms,
            min_bids: manifest.min_bids,
            step_count: manifest.step_count,
            steps_per_element: manifest.steps_per_element,
            lanes: lanes.collect(),
            bidder_list: BidderList::Public,
            carriers: Roster::from_iter(manifest.carriers),
            ..Self::default()
        }
    }
}

impl From<&Manifest> for ManifestV1 {
    fn from(manifest: &Manifest) -> Self {
        let lanes = manifest.lanes.iter().cloned().map(|lane| LaneV1 {
            id: lane.id,
            origin: lane.origin,
            destination: lane.destination,
            min_price: lane.min_price,
            price_step: lane.price_step,
            demand: lane.demand,
        });
        Self {
            title: manifest.title.clone(),
            close_time: manifest.close_time,
            grace_ms: manifest.grace_ms,
            claim_period_ms: manifest.claim_period_ms,
            min_bids: manifest.min_bids,
            step_count: manifest.step_count,
            steps_per_element: manifest.steps_per_element,
            lanes: lanes.collect(),
            carriers: manifest.carriers.listed().to_vec(),
        }
    }
}

macro_rules! deserialize_field {
    ($reader:ident) => {
        BorshDeserialize::deserialize_reader($reader)
    };
    ($reader:ident, $max_length:ident) => {
        deserialize_bounded::<{ Manifest::$max_length }, _>($reader)
    };
}

/// Implements both directions from one list of the fields, in their order on the wire. A field that
/// version 2 lacks is followed by its first version, and by its value in the versions before that.
/// A list is followed by its greatest length. `lanes` is between the two parts of the list.
macro_rules! implement_encoding {
    (
        $($head:ident $([$max_length:ident])?),+;
        $($field:ident $(: $first_format:ident or $default:expr)?),+
    ) => {
        impl BorshSerialize for Manifest {
            fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
                if self.format == Format::V1 {
                    return ManifestV1::from(self).serialize(writer);
                }
                BorshSerialize::serialize(&(PREFIX, self.format as u8), writer)?;
                $(BorshSerialize::serialize(&self.$head, writer)?;)+
                serialize_lanes(self, writer)?;
                $(if true $(&& self.format >= Format::$first_format)? {
                    BorshSerialize::serialize(&self.$field, writer)?;
                })+
                Ok(())
            }
        }

        impl BorshDeserialize for Manifest {
            fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
                let start = <[u8; 4]>::deserialize_reader(reader)?;
                let Some(format) = parse_format(start)? else {
                    let mut reader = start.as_slice().chain(reader);
                    return ManifestV1::deserialize_reader(&mut reader).map(Self::from);
                };
                Ok(Self {
                    format,
                    $($head: deserialize_field!(reader $(, $max_length)?)?,)+
                    lanes: deserialize_lanes(format, reader)?,
                    $($field: $(if format < Format::$first_format { $default } else)? {
                        deserialize_field!(reader)?
                    },)+
                })
            }
        }
    };
}

/// From version 5 on, each lane is followed by its `max_units`.
fn serialize_lanes(manifest: &Manifest, writer: &mut impl io::Write) -> io::Result<()> {
    if manifest.format < Format::V5 {
        return BorshSerialize::serialize(&manifest.lanes, writer);
    }
    let lanes = manifest.lanes.iter().map(|lane| (lane, lane.max_units));
    BorshSerialize::serialize(&Vec::from_iter(lanes), writer)
}

fn deserialize_lanes(format: Format, reader: &mut impl Read) -> io::Result<Vec<Lane>> {
    if format < Format::V5 {
        return deserialize_field!(reader, MAX_LANES);
    }
    let lanes: Vec<(Lane, MaxUnits)> = deserialize_field!(reader, MAX_LANES)?;
    let set_units = |(lane, max_units)| Lane { max_units, ..lane };
    Ok(lanes.into_iter().map(set_units).collect())
}

/// Returns the version that a manifest's first bytes name, or `None` for version 1.
fn parse_format(start: [u8; 4]) -> io::Result<Option<Format>> {
    match start.strip_prefix(&PREFIX) {
        None => Ok(None),
        Some([2]) => Ok(Some(Format::V2)),
        Some([3]) => Ok(Some(Format::V3)),
        Some([4]) => Ok(Some(Format::V4)),
        Some([5]) => Ok(Some(Format::V5)),
        Some(_) => {
            let (version, newest) = (start[3], Format::CURRENT as u8);
            let message =
                format!("the manifest has version {version}; this build reads 1 to {newest}");
            Err(io::Error::new(io::ErrorKind::InvalidData, message))
        }
    }
}

implement_encoding!(
    title,
    close_time,
    grace_ms,
    outage_hold_ms,
    claim_period_ms,
    min_bids,
    step_count,
    steps_per_element,
    award_rule,
    award_key,
    detail_names[MAX_DETAILS];
    bidder_list: V3 or BidderList::Public,
    shard_count: V5 or NonZeroU8::MIN,
    carriers
);
