//! Which offers are sent, and when.

use std::str::FromStr;
use std::time::Duration;

use anyhow::ensure;
use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::{LaneIndex, Timestamp, UnitSteps};

use crate::time::{format_time, parse_duration, parse_time};

/// A lane, and the step of each offered unit.
pub type LaneStep = (LaneIndex, UnitSteps);

/// Less time than this before the close does not suffice to save and upload a bid.
const MIN_LEAD: Duration = Duration::from_secs(1);

/// The time at which to send.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SendTime {
    Now,
    /// This long before the close, with all extensions until then.
    BeforeClose {
        lead_ms: u64,
    },
    At(Timestamp),
}

/// The offers that the service sends, and when. One file has both, so that a crash cannot combine
/// new prices with an old time.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Schedule {
    pub send_time: SendTime,
    pub offers: Vec<LaneStep>,
}

impl FromStr for SendTime {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.trim().strip_prefix("close").map(str::trim_start) {
            None if text.trim() == "now" => Ok(Self::Now),
            None => (parse_time(text).map(Self::At))
                .map_err(|error| format!("{error}; `now` and `close-5m` also work")),
            Some(offset) => match offset.strip_prefix('-').map(parse_duration).transpose()? {
                Some(lead) if lead >= MIN_LEAD => Ok(Self::BeforeClose {
                    lead_ms: lead.as_millis().try_into().unwrap_or(u64::MAX),
                }),
                _ => Err(format!(
                    "expected a time at least {MIN_LEAD:?} before the close, such as close-5m"
                )),
            },
        }
    }
}

impl SendTime {
    /// Returns the time in a round that closes at `close_time`.
    pub fn get_time(self, close_time: Timestamp) -> Timestamp {
        match self {
            Self::Now => Timestamp(0),
            Self::BeforeClose { lead_ms } => Timestamp(close_time.0.saturating_sub(lead_ms)),
            Self::At(time) => time,
        }
    }

    /// Fails if waiting for this time would make the bids late.
    pub fn check_before_close(self, close_time: Timestamp) -> anyhow::Result<()> {
        let time = self.get_time(close_time);
        ensure!(
            time + MIN_LEAD <= close_time,
            "the send time, {}, is not at least {MIN_LEAD:?} before the close, {}",
            format_time(time),
            format_time(close_time)
        );
        Ok(())
    }
}
