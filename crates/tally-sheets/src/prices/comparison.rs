//! Comparisons that allow for what a spreadsheet changes when it opens and saves a download.

use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

use crate::words::split_words;
use crate::{DecimalSeparator, parse_money};

/// Returns `text` without case and accents.
pub(super) fn fold_text(text: &str) -> String {
    text.nfkd()
        .filter(|character| !is_combining_mark(*character))
        .flat_map(char::to_lowercase)
        .collect()
}

pub(super) fn fold_words(text: &str) -> Vec<String> {
    split_words(&fold_text(text)).map(str::to_owned).collect()
}

/// Returns the words of both texts. If a legacy encoding has lost the characters outside ASCII in
/// `actual`, they are left out of both.
fn fold_texts(actual: &str, expected: &str) -> [Vec<String>; 2] {
    let is_lossy = actual.contains([char::REPLACEMENT_CHARACTER, '?']);
    let is_lost = |character: char| is_lossy && (character == '?' || !character.is_ascii());
    [actual, expected].map(|text| fold_words(&text.replace(is_lost, "")))
}

/// Returns the symbols that change the numbers in `text`: signs, comparisons and decimal marks.
fn list_operators(text: &str) -> Vec<char> {
    let is_digit = |character: char| character.is_ascii_digit();
    let convert_symbol = |(index, symbol): (usize, char)| {
        let (before, after) = (&text[..index], &text[index + symbol.len_utf8()..]);
        let is_between_numbers =
            || before.trim_end().ends_with(is_digit) && after.trim_start().starts_with(is_digit);
        match symbol {
            '<' | '>' => Some(symbol),
            '.' | ',' if before.ends_with(is_digit) && after.starts_with(is_digit) => Some('.'),
            '-' | '−' | '–'
                if after.starts_with(is_digit)
                    && !before.ends_with(char::is_alphanumeric)
                    && !is_between_numbers() =>
            {
                Some('-')
            }
            _ => None,
        }
    };
    text.char_indices().filter_map(convert_symbol).collect()
}

fn is_same_text(actual: &str, expected: &str) -> bool {
    actual == expected
        || (matches!(fold_texts(actual, expected), [first, second] if first == second)
            && list_operators(actual) == list_operators(expected))
}

/// A carrier's own sheet may say `Chicago` for `Chicago, IL`, or the reverse.
pub(super) fn is_same_location(actual: &str, expected: &str) -> bool {
    let is_abbreviation = || {
        let [first, second] = fold_texts(actual, expected);
        !first.is_empty()
            && !second.is_empty()
            && (first.starts_with(&second) || second.starts_with(&first))
    };
    is_same_value(actual, expected) || is_abbreviation()
}

/// Returns the numbers of a date such as `2027-03-04` or `3/4/27`, as they are written.
pub(super) fn parse_date(text: &str) -> Option<[u32; 3]> {
    let numbers = text.split(['-', '/', '.']).map(|part| part.parse().ok());
    numbers.collect::<Option<Vec<_>>>()?.try_into().ok()
}

/// A spreadsheet writes `2027-03-04` with the day or the month first, but keeps the order of a date
/// that ends with its year.
fn is_same_date(first: [u32; 3], second: [u32; 3]) -> bool {
    let is_equal = |first: [u32; 3], second: [u32; 3]| {
        first.map(|number| number % 100) == second.map(|number| number % 100)
    };
    match (first, second) {
        ([year @ (100..), month, day], other @ [..100, _, _])
        | (other @ [..100, _, _], [year @ (100..), month, day]) => {
            [[year, month, day], [month, day, year], [day, month, year]]
                .into_iter()
                .any(|date| is_equal(date, other))
        }
        _ => is_equal(first, second),
    }
}

/// Returns whether a spreadsheet can have made `date` of a `text` such as `1/2` or `10-12`.
fn is_mistaken_date(date: [u32; 3], text: &str) -> bool {
    let is_in_date = |part: &str| {
        part.parse()
            .is_ok_and(|number| date.map(|part| part % 100).contains(&number))
    };
    text.split_once(['-', '/', '.'])
        .is_some_and(|(first, second)| is_in_date(first) && is_in_date(second))
}

pub(super) fn is_same_value(actual: &str, expected: &str) -> bool {
    let list_readings =
        |text| DecimalSeparator::ALL.map(|separator| parse_money(text, Some(separator)).ok());
    is_same_text(actual, expected)
        || list_readings(actual)
            .iter()
            .any(|reading| reading.is_some() && list_readings(expected).contains(reading))
        || parse_date(actual).is_some_and(|date| {
            parse_date(expected).is_some_and(|other| is_same_date(date, other))
                || is_mistaken_date(date, expected)
        })
}
