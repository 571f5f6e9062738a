//! Exact amounts of money.

use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};

/// An amount in millionths of the currency unit.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Price(pub u64);

impl Price {
    /// The number of decimal places that a price can have.
    pub const DECIMAL_PLACES: usize = 6;
    const UNIT: u64 = 1_000_000;
}

/// Why a text is not a price.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PriceError {
    /// The text is not digits with an optional decimal point.
    #[error("{0:?} is not a non-negative decimal number such as 1850.25")]
    Syntax(String),
    /// The text has more than [`Price::DECIMAL_PLACES`] significant decimal places.
    #[error("{0:?} has more than 6 decimal places")]
    Precision(String),
    /// The amount does not fit in 64 bits.
    #[error("{0:?} is too large for a price")]
    Overflow(String),
}

impl FromStr for Price {
    type Err = PriceError;

    fn from_str(text: &str) -> Result<Self, PriceError> {
        let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
        let mut digits = whole.bytes().chain(fraction.bytes()).peekable();
        if digits.peek().is_none() || !digits.all(|byte| byte.is_ascii_digit()) {
            return Err(PriceError::Syntax(text.to_owned()));
        }
        let fraction = fraction.trim_end_matches('0');
        if fraction.len() > Self::DECIMAL_PLACES {
            return Err(PriceError::Precision(text.to_owned()));
        }
        let millionths = format!("{whole}{fraction:0<6}").parse();
        millionths
            .map(Self)
            .map_err(|_| PriceError::Overflow(text.to_owned()))
    }
}

impl std::fmt::Display for Price {
    /// Writes two decimal places, or as many more as the amount needs.
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let fraction = format!("{:06}", self.0 % Self::UNIT);
        let fraction = fraction.trim_end_matches('0');
        formatter.pad(&format!("{}.{fraction:0<2}", self.0 / Self::UNIT))
    }
}

impl serde::Serialize for Price {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> serde::Deserialize<'de> for Price {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = <String as serde::Deserialize>::deserialize(deserializer)?;
        text.parse().map_err(serde::de::Error::custom)
    }
}
