//! The terms of a round: lanes, roster, times and parameters.

mod bidder_list;
mod format;
mod roster;

use std::collections::HashSet;
use std::num::NonZeroU8;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tally_crypto::PointBytes;
use tally_crypto::bid::BidLayout;
use tally_crypto::bid::award::{AnswerScheme, AwardKey};

pub use self::bidder_list::BidderList;
pub use self::format::Format;
pub use self::roster::{Carrier, Roster, RosterEntry};
use crate::encoding::deserialize_bounded;
use crate::{CarrierIndex, LaneIndex, MaxUnits, Price, PublicKey, Timestamp};

/// A lane with its price grid and demand.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Lane {
    /// The exchange's identifier, unique in the round.
    pub id: String,
    /// Where the freight starts.
    pub origin: String,
    /// Where the freight ends.
    pub destination: String,
    /// The price of step 0.
    pub min_price: Price,
    /// The difference between consecutive steps.
    pub price_step: Price,
    /// The number of units needed. Without `max_units`, that is the number of carriers.
    pub demand: u32,
    /// The most units that one carrier can offer. Only a manifest of version 5 or later encodes it.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "MaxUnits::is_one")]
    pub max_units: MaxUnits,
    /// The currency of the prices, or empty if the exchange named none.
    pub currency: String,
    /// One text per element of [`Manifest::detail_names`].
    #[borsh(deserialize_with = "deserialize_bounded::<{ Manifest::MAX_DETAILS }, _>")]
    pub details: Vec<String>,
}

impl Lane {
    /// Returns the price of `step`. It cannot saturate within the grid of a valid manifest.
    pub fn get_price(&self, step: u16) -> Price {
        Price(
            self.min_price
                .0
                .saturating_add(self.price_step.0.saturating_mul(step.into())),
        )
    }

    /// Returns the lowest of `step_count` steps whose price is at least `price`.
    pub fn round_up(&self, price: Price, step_count: u16) -> Option<u16> {
        let step = price
            .0
            .saturating_sub(self.min_price.0)
            .div_ceil(self.price_step.0.max(1));
        u16::try_from(step).ok().filter(|step| *step < step_count)
    }
}

/// Which of the carriers that say yes at the clearing price are awarded a lane.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "kebab-case")]
pub enum AwardRule {
    /// A public draw among all of them.
    #[default]
    Draw,
    /// Those that bid below the clearing price, then a public draw among the rest.
    CheapestFirst,
}

impl AwardRule {
    /// The code in JSON and on the command line.
    pub fn code(self) -> &'static str {
        match self {
            Self::Draw => "draw",
            Self::CheapestFirst => "cheapest-first",
        }
    }

    /// The rule and what it reveals, for a carrier that is about to bid.
    pub fn description(self) -> &'static str {
        match self {
            Self::Draw => {
                "Winners are drawn among the bids at or below the clearing price. If you claim, the \
                 exchange learns whether your bid is one of those."
            }
            Self::CheapestFirst => {
                "Bids below the clearing price win, and the remaining winners are drawn among the \
                 bids at that price. If you claim, the exchange learns whether your bid is below, \
                 exactly at or above the clearing price."
            }
        }
    }

    /// What a declaration has to tell the exchange under this rule.
    pub fn answer_scheme(self) -> AnswerScheme {
        match self {
            Self::Draw => AnswerScheme::Binary,
            Self::CheapestFirst => AnswerScheme::Tiered,
        }
    }
}

/// The terms of a round, as the exchange proposes them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The format version of the round.
    pub format: Format,
    /// A name for display.
    pub title: String,
    /// When entry nodes stop admitting bids, unless the round is extended.
    pub close_time: Timestamp,
    /// The allowance for transit and clock skew between nodes at a deadline.
    pub grace_ms: u32,
    /// How long an outage at the close holds the result, so that the exchange can extend or cancel.
    pub outage_hold_ms: u64,
    /// How long after the result carriers can claim awards.
    pub claim_period_ms: u64,
    /// A lane on which fewer carriers bid is never decrypted.
    pub min_bids: u32,
    /// The number of prices on each lane's grid.
    pub step_count: u16,
    /// The number of steps packed into one ciphertext element.
    pub steps_per_element: u8,
    /// How the winners of a lane are chosen.
    pub award_rule: AwardRule,
    /// The public keys of [`derive_award_secret`](crate::derive_award_secret), for declarations
    /// and for notices.
    pub award_key: [PointBytes; 2],
    /// The names of the lanes' further columns, such as equipment and miles.
    pub detail_names: Vec<String>,
    /// The lanes.
    pub lanes: Vec<Lane>,
    /// Who may learn on which lanes a carrier bid.
    pub bidder_list: BidderList,
    /// The number of logs among which the carriers are divided.
    pub shard_count: NonZeroU8,
    /// The roster.
    pub carriers: Roster,
}

impl Default for Manifest {
    /// Returns the usual parameters, with no title, times, lanes or carriers.
    fn default() -> Self {
        Self {
            format: Format::CURRENT,
            title: String::new(),
            close_time: Timestamp(0),
            grace_ms: Self::DEFAULT_GRACE_MS,
            outage_hold_ms: 0,
            claim_period_ms: 0,
            min_bids: Self::DEFAULT_MIN_BIDS,
            step_count: Self::DEFAULT_STEP_COUNT,
            steps_per_element: 1,
            award_rule: AwardRule::default(),
            award_key: AwardKey::derive_placeholder_keys(),
            detail_names: Vec::new(),
            lanes: Vec::new(),
            bidder_list: BidderList::default(),
            shard_count: NonZeroU8::MIN,
            carriers: Roster::default(),
        }
    }
}

/// Why a manifest is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid manifest: {0}")]
pub struct ManifestError(pub(crate) String);

macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err(ManifestError(format!($($message)+)));
        }
    };
}

impl Manifest {
    /// The usual `step_count`.
    pub const DEFAULT_STEP_COUNT: u16 = 256;
    /// The usual `grace_ms`.
    pub const DEFAULT_GRACE_MS: u32 = 2_000;
    /// The usual `min_bids`.
    pub const DEFAULT_MIN_BIDS: u32 = 5;
    /// The lowest `min_bids`. With two bids, each carrier could subtract its own from the total.
    pub const LOWEST_MIN_BIDS: u32 = 3;
    /// The largest number of lanes.
    pub const MAX_LANES: usize = 50_000;
    /// The largest roster.
    pub const MAX_CARRIERS: usize = 500_000;
    /// The largest `shard_count`.
    pub const MAX_SHARDS: u8 = 16;
    /// The largest number of `detail_names`.
    pub const MAX_DETAILS: usize = 32;
    /// The longest identifier, location or title, in bytes.
    pub const MAX_TEXT_LENGTH: usize = 200;

    /// Checks every rule that does not depend on a node's policy.
    pub fn validate(&self) -> Result<(), ManifestError> {
        let (lane_count, carrier_count) = (self.lanes.len(), self.carriers.len());
        let (max_lanes, max_carriers) = (Self::MAX_LANES, Self::MAX_CARRIERS);
        require!(
            (1..=max_lanes).contains(&lane_count),
            "it has {lane_count} lanes; expected 1 to {max_lanes}"
        );
        require!(
            (1..=max_carriers).contains(&carrier_count),
            "it has {carrier_count} carriers; expected 1 to {max_carriers}"
        );
        let (min_bids, lowest) = (self.min_bids, Self::LOWEST_MIN_BIDS);
        require!(
            min_bids >= lowest,
            "min_bids is {min_bids}; expected at least {lowest}"
        );
        require!(self.grace_ms > 0, "grace_ms is 0");
        let (shard_count, version) = (self.shard_count.get(), self.format as u8);
        let (max_shards, unit_limit) = match self.format >= Format::V5 {
            true => (Self::MAX_SHARDS, MaxUnits::LIMIT),
            false => (1, 1),
        };
        require!(
            shard_count <= max_shards,
            "shard_count is {shard_count}; the limit in version {version} is {max_shards}"
        );
        validate_text("title", &self.title)?;
        self.get_layout()?;
        AwardKey::validate_public_keys(&self.award_key)
            .map_err(|error| ManifestError(error.to_string()))?;

        let (detail_count, max_details) = (self.detail_names.len(), Self::MAX_DETAILS);
        require!(
            detail_count <= max_details,
            "it has {detail_count} detail columns; the limit is {max_details}"
        );
        let mut detail_names = HashSet::new();
        for name in &self.detail_names {
            require!(!name.is_empty(), "a detail column has an empty name");
            validate_text("detail column", name)?;
            require!(
                detail_names.insert(name),
                "detail column {name:?} appears twice"
            );
        }
        let mut lane_ids = HashSet::with_capacity(lane_count);
        for lane in &self.lanes {
            let id = &lane.id;
            require!(!id.is_empty(), "a lane has an empty id");
            validate_text("lane id", id)?;
            validate_text("origin", &lane.origin)?;
            validate_text("destination", &lane.destination)?;
            validate_text("currency", &lane.currency)?;
            require!(
                lane.details.len() == detail_count,
                "lane {id:?} has {} details; expected {detail_count}",
                lane.details.len()
            );
            for (name, detail) in self.detail_names.iter().zip(&lane.details) {
                validate_text(name, detail)?;
            }
            require!(lane_ids.insert(id), "lane {id:?} appears twice");
            require!(lane.price_step.0 > 0, "price_step of lane {id:?} is 0");
            require!(lane.demand > 0, "demand of lane {id:?} is 0");
            require!(
                lane.max_units.get() <= unit_limit,
                "max_units of lane {id:?} is {}; the limit in version {version} is {unit_limit}",
                lane.max_units
            );
            require!(
                lane.get_price(self.step_count).0 < u64::MAX,
                "the highest price of lane {id:?} is too large"
            );
        }
        let carriers = self.carriers.listed();
        require!(!carriers.is_empty(), "its roster is omitted");
        let mut carrier_ids = HashSet::with_capacity(carrier_count);
        let mut keys = HashSet::with_capacity(carrier_count);
        let listed_keys = Vec::from_iter(carriers.iter().map(|carrier| carrier.public_key));
        let verdicts = PublicKey::check_each(&listed_keys);
        for (Carrier { id, public_key }, is_valid) in carriers.iter().zip(verdicts) {
            require!(!id.is_empty(), "a carrier has an empty id");
            validate_text("carrier id", id)?;
            require!(carrier_ids.insert(id), "carrier {id:?} appears twice");
            require!(
                keys.insert(public_key),
                "carrier {id:?} has the key of another carrier"
            );
            require!(
                is_valid,
                "the key of carrier {id:?} is invalid or of small order"
            );
        }
        Ok(())
    }

    /// Returns how bids of this round are packed.
    pub fn get_layout(&self) -> Result<BidLayout, ManifestError> {
        BidLayout::new(
            self.step_count,
            self.steps_per_element,
            self.get_lane_capacity(),
        )
        .map_err(|error| ManifestError(error.to_string()))
    }

    /// Returns the terms that decide what others learn, for a carrier that is about to bid.
    pub fn describe_disclosure(&self) -> String {
        [
            self.bidder_list.description(),
            self.award_rule.description(),
        ]
        .join(" ")
    }

    /// `grace_ms` as a duration.
    pub fn grace(&self) -> Duration {
        Duration::from_millis(self.grace_ms.into())
    }

    /// Returns the lane at `index`.
    pub fn get_lane(&self, index: LaneIndex) -> Option<&Lane> {
        self.lanes.get(index.0 as usize)
    }

    /// Returns the carrier at `index`, unless the roster is omitted.
    pub fn get_carrier(&self, index: CarrierIndex) -> Option<&Carrier> {
        self.carriers.listed().get(index.0 as usize)
    }
}

pub(crate) fn validate_text(field: &str, text: &str) -> Result<(), ManifestError> {
    let (length, limit) = (text.len(), Manifest::MAX_TEXT_LENGTH);
    require!(
        length <= limit,
        "{field} {:?} has {length} bytes; the limit is {limit}",
        &text[..text.floor_char_boundary(40)]
    );
    require!(
        !text.contains(char::is_control),
        "{field} {text:?} has a control character"
    );
    Ok(())
}
