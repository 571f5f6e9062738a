//! The clients of a run: their carriers, upload rates and traffic.

use std::str::FromStr;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use tally_protocol::CarrierIndex;

/// The carriers of one load generator: every `count`-th of the roster, from position `number`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generator {
    /// The generator's number, from 1.
    pub number: u32,
    /// The number of generators.
    pub count: u32,
}

impl Generator {
    /// All carriers.
    pub const WHOLE: Self = Self {
        number: 1,
        count: 1,
    };

    pub(crate) fn contains(self, carrier: CarrierIndex) -> bool {
        carrier.0 % self.count == self.number - 1
    }
}

impl FromStr for Generator {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text
            .split_once('/')
            .map(|(number, count)| (number.parse(), count.parse()))
        {
            Some((Ok(number), Ok(count))) if (1..=count).contains(&number) => {
                Ok(Self { number, count })
            }
            _ => Err("expected I/N with I from 1 to N, such as 2/4".to_owned()),
        }
    }
}

/// The range from which each carrier's upload rate is drawn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UplinkRange {
    min_kbit: u32,
    max_kbit: u32,
}

impl FromStr for UplinkRange {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match crate::parse_range(text) {
            Some((min_kbit @ 1.., max_kbit)) => Ok(Self { min_kbit, max_kbit }),
            _ => Err("expected kbit/s above 0, or an ascending range such as 1000-50000"),
        }
    }
}

impl UplinkRange {
    /// Returns the rate of `carrier`. Rates are log-uniform, so slow uplinks are common.
    pub fn get_bytes_per_second(self, carrier: CarrierIndex) -> f64 {
        let exponent = ChaCha8Rng::seed_from_u64(carrier.0.into()).random();
        let (min_kbit, max_kbit) = (f64::from(self.min_kbit), f64::from(self.max_kbit));
        125.0 * min_kbit * (max_kbit / min_kbit).powf(exponent)
    }
}

/// What has crossed a link, including TLS but not TCP and IP headers.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    /// The bytes from the client.
    pub sent_bytes: u64,
    /// The bytes to the client.
    pub received_bytes: u64,
    /// The number of TCP connections that were established.
    pub connection_count: u32,
}

/// What one separate client did.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PageRecord {
    /// Its carrier, or `None` for an idle page.
    pub carrier: Option<u32>,
    /// When it had verified the result of its lanes, relative to the close.
    pub result_at_ms: Option<f64>,
    /// Its bytes and connections.
    pub traffic: Traffic,
}

/// What the separate clients did.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CrowdRecord {
    /// Their upload rates, unless those are unlimited.
    pub uplink: Option<UplinkRange>,
    /// One entry per client.
    pub pages: Vec<PageRecord>,
}
