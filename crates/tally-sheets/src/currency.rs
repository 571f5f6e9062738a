//! Currency marks, which are compared and never converted.

use std::cmp::Reverse;
use std::fmt;
use std::str::FromStr;
use std::sync::LazyLock;

use crate::header::{is_listed, split_words};

/// Each currency with the marks other than its code, which are recognized in any case. The last
/// ones are shared by the currencies in [`SHARED_MARKS`].
const MARKS: [(&str, &str); 20] = [
    (
        "USD",
        "US$,$US,US $,$ US,US dollars,US dollar,U.S. dollars,American dollars",
    ),
    (
        "CAD",
        "CA$,C$,$CA,$ CA,Can$,$Can,CDN,Canadian $,Canadian dollars,Canadian dollar,Canadian funds",
    ),
    ("MXN", "MX$,Mex$,MXP,Mexican pesos"),
    ("AUD", "AU$,A$,Australian dollars"),
    ("NZD", "NZ$"),
    ("HKD", "HK$"),
    ("SGD", "S$"),
    ("BRL", "R$,reais"),
    ("EUR", "€,euros,euro"),
    ("GBP", "£,pounds sterling,British pounds"),
    ("CHF", "Swiss francs"),
    ("INR", "₹,rupees"),
    ("PLN", "zł"),
    ("CZK", "Kč"),
    ("CNY", "RMB,yuan"),
    ("KRW", "₩"),
    ("$", "$,dollars"),
    ("pesos", "pesos"),
    ("¥", "¥"),
    ("kr", "kr"),
];
/// The ISO 4217 codes that are recognized beside an amount or in a title. Others could be words.
const CODES: &str = "USD CAD MXN EUR GBP CHF AUD NZD BRL JPY CNY INR PLN CZK HUF SEK NOK DKK SGD ZAR HKD KRW TWD THB MYR IDR VND AED ILS UAH BGN ISK CLP ARS RON TRY COP RUB PEN";
/// These marks are also words or names. In a text, they count only in uppercase or after `in`.
const WORD_MARKS: &str = "RON TRY COP RUB PEN euro kr yuan";
/// How many characters of a title or note are searched for a currency.
const MAX_SEARCHED_LENGTH: usize = 500;
const SHARED_MARKS: [(&str, &str); 4] = [
    ("$", "USD CAD AUD NZD SGD HKD TWD MXN ARS CLP COP pesos"),
    ("pesos", "MXN ARS CLP COP PHP"),
    ("¥", "JPY CNY"),
    ("kr", "SEK NOK DKK ISK"),
];

/// An ISO 4217 code, or a mark such as `$`, which several currencies share.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Currency(String);

/// A mark and its currency.
type Mark = (&'static str, &'static str);

/// Returns every mark, with longer ones before their parts.
fn list_marks() -> &'static [Mark] {
    static SORTED: LazyLock<Vec<Mark>> = LazyLock::new(|| {
        let others = MARKS
            .iter()
            .flat_map(|(code, marks)| marks.split(',').map(|mark| (mark, *code)));
        let mut marks = Vec::from_iter(CODES.split(' ').map(|code| (code, code)).chain(others));
        marks.sort_by_key(|(mark, _)| Reverse(mark.len()));
        marks
    });
    &SORTED
}

/// Returns the marks that start with `byte`, in any case.
fn list_marks_starting_with(byte: u8) -> &'static [Mark] {
    static GROUPS: LazyLock<[Vec<Mark>; 256]> = LazyLock::new(|| {
        std::array::from_fn(|byte| {
            let is_member =
                |(mark, _): &Mark| mark.as_bytes()[0].eq_ignore_ascii_case(&(byte as u8));
            list_marks().iter().copied().filter(is_member).collect()
        })
    });
    &GROUPS[usize::from(byte)]
}

/// Returns the currencies that `text` names, each with whether it follows the word `in`.
fn list_mentions(text: &str) -> Vec<(Currency, bool)> {
    let (mut mentions, mut end) = (Vec::new(), 0);
    for (start, _) in text.char_indices().take(MAX_SEARCHED_LENGTH) {
        let (before, rest) = text.split_at(start);
        if start < end || before.ends_with(char::is_alphabetic) {
            continue;
        }
        let found = list_marks_starting_with(rest.as_bytes()[0])
            .iter()
            .find_map(|&(mark, code)| {
                let (word, after) = rest.split_at_checked(mark.len())?;
                let is_prefix =
                    mark.ends_with(char::is_alphabetic) && after.starts_with(char::is_alphabetic);
                (word.eq_ignore_ascii_case(mark) && !is_prefix).then_some((word, code))
            });
        let Some((word, code)) = found else { continue };
        end = start + word.len();
        let follows = |expected| {
            split_words(before)
                .next_back()
                .is_some_and(|last| is_listed(last, expected))
        };
        let is_stated = follows("in en");
        let is_word = is_listed(word, WORD_MARKS)
            && !CODES.contains(word)
            && word != text
            && !is_stated
            && !before.ends_with('(');
        if !is_word && !follows("not") {
            mentions.push((Currency(code.to_owned()), is_stated));
        }
    }
    mentions
}

impl Currency {
    /// Returns the more specific of two marks, or `None` if they cannot name the same currency.
    pub(crate) fn unify(&self, other: &Self) -> Option<Self> {
        let includes = |shared: &Self, code: &Self| {
            (shared.0 == "$" && code.0.ends_with('D'))
                || SHARED_MARKS
                    .iter()
                    .any(|(mark, codes)| *mark == shared.0 && is_listed(&code.0, codes))
        };
        if self == other || includes(other, self) {
            return Some(self.clone());
        }
        includes(self, other).then(|| other.clone())
    }

    /// Returns the currency of a number format's `[$symbol-locale]`, whatever the symbol is.
    pub(crate) fn from_format(symbol: &str, locale: &str) -> Option<Self> {
        // `[$$-409]`, for the United States, is what several writers give any `$`.
        const DOLLAR_LOCALES: [(&str, &str); 4] = [
            ("CAD", "1009 C0C en-CA fr-CA"),
            ("MXN", "80A es-MX"),
            ("AUD", "C09 en-AU"),
            ("NZD", "1409 en-NZ"),
        ];
        let is_match = |(_, locales): &&(&str, &str)| {
            symbol == "$" && is_listed(locale.trim_start_matches('0'), locales)
        };
        let symbol = DOLLAR_LOCALES
            .iter()
            .find(is_match)
            .map_or(symbol, |(code, _)| code);
        (!symbol.is_empty()).then(|| symbol.parse().unwrap_or_else(|_| Self(symbol.to_owned())))
    }

    /// Splits one mark from the start or the end of `text`.
    pub(crate) fn split_mark(text: &str) -> Option<(Self, &str)> {
        list_marks().iter().find_map(|&(mark, code)| {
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
    /// `Prices in CAD, 1 USD = 1.35 CAD` names one.
    pub(crate) fn find_in_texts<'a>(texts: impl IntoIterator<Item = &'a str>) -> Option<Self> {
        let mut mentions = Vec::from_iter(texts.into_iter().flat_map(list_mentions));
        let is_stated = |(currency, is_stated): &(Self, bool)| *is_stated && currency.0 != "$";
        if mentions.iter().any(is_stated) {
            mentions.retain(is_stated);
        }
        let mut currencies = mentions.into_iter().map(|(currency, _)| currency);
        let first = currencies.next()?;
        currencies.try_fold(first, |first, other| first.unify(&other))
    }

    /// Returns the currency that a cell outside the currency column gives its row: `CAD`, or
    /// `quoted in CAD`, but not `tolls are paid in CAD`.
    pub(crate) fn find_in_remark(text: &str) -> Option<Self> {
        const FILLER_WORDS: &str = "all price prices rate rates amount amounts quoted is are in";
        let is_filler = |word: &&str| is_listed(word, FILLER_WORDS);
        let mark = Vec::from_iter(text.split_whitespace().skip_while(is_filler)).join(" ");
        let (currency, rest) = Self::split_mark(mark.trim_end_matches('.'))?;
        (rest.is_empty() && !is_listed(text, WORD_MARKS)).then_some(currency)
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
