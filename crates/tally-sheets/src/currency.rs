//! Currency marks, which are compared and never converted.

use std::fmt;
use std::str::FromStr;

/// The symbols that may precede or follow an amount, with longer ones before their parts.
const SYMBOLS: [(&str, &str); 12] = [
    ("US$", "USD"),
    ("CA$", "CAD"),
    ("AU$", "AUD"),
    ("MX$", "MXN"),
    ("NZ$", "NZD"),
    ("C$", "CAD"),
    ("A$", "AUD"),
    ("R$", "BRL"),
    ("$", "$"),
    ("€", "EUR"),
    ("£", "GBP"),
    ("¥", "¥"),
];
/// The codes that are recognized beside an amount or in a title. Others could be words or units.
const CODES: [&str; 20] = [
    "USD", "CAD", "MXN", "EUR", "GBP", "CHF", "AUD", "NZD", "BRL", "JPY", "CNY", "INR", "PLN",
    "CZK", "HUF", "SEK", "NOK", "DKK", "SGD", "ZAR",
];

/// An ISO 4217 code, or one of the symbols `$` and `¥`, which several currencies share.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Currency(String);

fn list_marks() -> impl Iterator<Item = (&'static str, &'static str)> {
    CODES.into_iter().map(|code| (code, code)).chain(SYMBOLS)
}

impl Currency {
    /// Returns the more specific of two marks, or `None` if they cannot name the same currency.
    pub(crate) fn unify(&self, other: &Self) -> Option<Self> {
        let includes = |symbol: &Self, code: &Self| match symbol.0.as_str() {
            "$" => code.0.ends_with('D') || ["MXN", "ARS", "CLP", "COP"].contains(&code.0.as_str()),
            "¥" => ["JPY", "CNY"].contains(&code.0.as_str()),
            _ => false,
        };
        if self == other || includes(other, self) {
            return Some(self.clone());
        }
        includes(self, other).then(|| other.clone())
    }

    /// Splits one mark from the start or the end of `text`.
    pub(crate) fn split_mark(text: &str) -> Option<(Self, &str)> {
        list_marks().find_map(|(mark, code)| {
            let suffix = text.split_at_checked(text.len().saturating_sub(mark.len()));
            let mut splits = text
                .split_at_checked(mark.len())
                .into_iter()
                .chain(suffix.map(|(rest, end)| (end, rest)));
            let (_, rest) = splits.find(|(candidate, _)| candidate.eq_ignore_ascii_case(mark))?;
            Some((Self(code.to_owned()), rest.trim()))
        })
    }

    /// Returns the currency that `texts` name, as `Price (CAD)` does, unless they name several.
    pub(crate) fn find_in_texts<'a>(texts: impl IntoIterator<Item = &'a str>) -> Option<Self> {
        let is_separator =
            |character: char| !character.is_alphabetic() && !"$€£¥".contains(character);
        let words = texts.into_iter().flat_map(|text| text.split(is_separator));
        let mut currencies = words.filter_map(|word| {
            let (_, code) = list_marks().find(|(mark, _)| mark.eq_ignore_ascii_case(word))?;
            Some(Self(code.to_owned()))
        });
        let first = currencies.next()?;
        currencies.try_fold(first, |first, other| first.unify(&other))
    }
}

impl FromStr for Currency {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match Self::split_mark(text) {
            Some((currency, "")) => Ok(currency),
            _ if text.len() == 3 && text.bytes().all(|byte| byte.is_ascii_alphabetic()) => {
                Ok(Self(text.to_ascii_uppercase()))
            }
            _ => Err(format!("{text:?} is not a currency code such as USD")),
        }
    }
}

impl fmt::Display for Currency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}
