//! Checks the terms that a price sheet repeats, since lane ids can mean other lanes in each round.
//!
//! The comparisons allow for what a spreadsheet changes when it opens and saves the download.

use tally_protocol::{Lane, Manifest, Price};
use unicode_normalization::UnicodeNormalization;

use super::get_max_price;
use crate::header::{Header, normalize_name, split_words};
use crate::{Column, DecimalSeparator, Row, SheetError, Table, parse_money};

const ORIGIN: Column = crate::lanes::ORIGIN.to_optional();
const DESTINATION: Column = crate::lanes::DESTINATION.to_optional();
const DEMAND: Column = Column::optional("demand", &[]);
const MIN_PRICE: Column = Column::optional("min_price", &[]);
const MAX_PRICE: Column = Column::optional("max_price", &[]);
const PRICE_STEP: Column = Column::optional("price_step", &[]);
pub(super) const ECHOED_COLUMNS: [Column; 6] = [
    ORIGIN,
    DESTINATION,
    DEMAND,
    MIN_PRICE,
    MAX_PRICE,
    PRICE_STEP,
];

const ADVICE: &str = "if the sheet is of another round, download this round's; otherwise correct the cell or delete its column";

/// Returns the words of `text` without case and accents.
fn fold_words(text: &str) -> Vec<String> {
    let text: String = text
        .nfkd()
        .filter(|character| !unicode_normalization::char::is_combining_mark(*character))
        .collect();
    split_words(&text).map(str::to_lowercase).collect()
}

/// Returns the words of both texts. If a legacy encoding has lost the characters outside ASCII in
/// `actual`, they are left out of both.
fn fold_texts(actual: &str, expected: &str) -> [Vec<String>; 2] {
    let is_lossy = actual.contains([char::REPLACEMENT_CHARACTER, '?']);
    let is_lost = |character: char| is_lossy && (character == '?' || !character.is_ascii());
    [actual, expected].map(|text| fold_words(&text.replace(is_lost, "")))
}

fn is_same_text(actual: &str, expected: &str) -> bool {
    actual == expected || matches!(fold_texts(actual, expected), [first, second] if first == second)
}

/// A carrier's own sheet may say `Chicago` for `Chicago, IL`, or the reverse.
fn is_same_location(actual: &str, expected: &str) -> bool {
    let is_abbreviation = || {
        let [first, second] = fold_texts(actual, expected);
        !first.is_empty()
            && !second.is_empty()
            && (first.starts_with(&second) || second.starts_with(&first))
    };
    is_same_value(actual, expected) || is_abbreviation()
}

/// Returns the numbers of a date such as `2027-03-04` or `3/4/27`, in ascending order.
fn parse_date(text: &str) -> Option<[u32; 3]> {
    let numbers = text
        .split(['-', '/', '.'])
        .map(|part| Some(part.parse::<u32>().ok()? % 100));
    let mut numbers: [u32; 3] = numbers.collect::<Option<Vec<_>>>()?.try_into().ok()?;
    numbers.sort_unstable();
    Some(numbers)
}

fn is_same_value(actual: &str, expected: &str) -> bool {
    let list_readings =
        |text| DecimalSeparator::ALL.map(|separator| parse_money(text, Some(separator)).ok());
    is_same_text(actual, expected)
        || list_readings(actual)
            .iter()
            .any(|reading| reading.is_some() && list_readings(expected).contains(reading))
        || parse_date(actual).is_some_and(|date| parse_date(expected) == Some(date))
}

/// Returns the row's origin and destination, which are empty if they are blank or unreadable.
fn get_route(row: Row) -> [String; 2] {
    [ORIGIN, DESTINATION].map(|column| {
        match row.find_cell(column).and_then(|cell| cell.as_text()) {
            Some(text) => text.to_owned(),
            None => row.get_text(column).unwrap_or_default(),
        }
    })
}

/// Returns the first column in which the row names another location than `lane` has.
pub(super) fn find_route_difference(row: Row, lane: &Lane) -> Option<Column> {
    let [origin, destination] = get_route(row);
    [
        (ORIGIN, origin, &lane.origin),
        (DESTINATION, destination, &lane.destination),
    ]
    .into_iter()
    .find(|(_, actual, expected)| !actual.is_empty() && !is_same_location(actual, expected))
    .map(|(column, ..)| column)
}

pub(super) struct EchoChecker<'a> {
    manifest: &'a Manifest,
    /// The indices of the details that the sheet has a column for.
    details: Vec<(usize, &'a Header)>,
    /// Whether the sheet derives from a download, and not from the carrier's own list.
    is_download: bool,
}

impl<'a> EchoChecker<'a> {
    pub fn new(manifest: &'a Manifest, table: &'a Table) -> Self {
        let find_header = |(index, name): (usize, &String)| {
            let mut headers = table.other_headers().iter();
            Some((
                index,
                headers.find(|header| normalize_name(&header.title).eq(normalize_name(name)))?,
            ))
        };
        Self {
            manifest,
            details: manifest
                .detail_names
                .iter()
                .enumerate()
                .filter_map(find_header)
                .collect(),
            is_download: table.get_header(PRICE_STEP).is_some(),
        }
    }

    /// Returns the first difference between `row` and `lane`.
    pub fn check_row(&self, row: Row, lane: &Lane) -> Result<(), SheetError> {
        let id = &lane.id;
        if let Some(column) = find_route_difference(row, lane) {
            let [origin, destination] = get_route(row);
            let message = format!(
                "the row's route, {origin:?} to {destination:?}, differs from that of lane {id:?}, {:?} to {:?}; {ADVICE}",
                lane.origin, lane.destination
            );
            return Err(row.create_error(column, message));
        }
        let describe_difference = |name: &str, actual: &str, expected: &str| {
            format!(
                "the row's {name}, {actual:?}, differs from that of lane {id:?}, {expected:?}; {ADVICE}"
            )
        };
        for &(index, header) in &self.details {
            let (Ok(actual), Some(expected)) = (row.get_line(header), lane.details.get(index))
            else {
                continue;
            };
            // Carriers keep notes of their own, and add to the exchange's.
            let is_own_note = || {
                header.has_word("note notes comment comments remark remarks")
                    && (!self.is_download || actual.contains(expected))
            };
            let is_omitted = actual.is_empty() && !self.is_download;
            if !(is_omitted || is_same_value(&actual, expected) || is_own_note()) {
                let message = describe_difference(&header.title, &actual, expected);
                return Err(SheetError::at_cell(
                    row.number(),
                    header.column_index,
                    message,
                ));
            }
        }
        let demand = Price(u64::from(lane.demand) * 10u64.pow(Price::DECIMAL_PLACES as u32));
        let max_price = get_max_price(self.manifest, lane);
        let terms = [
            (DEMAND, demand),
            (MIN_PRICE, lane.min_price),
            (MAX_PRICE, max_price),
            (PRICE_STEP, lane.price_step),
        ];
        for (column, expected) in terms {
            let is_expected = |separator| row.get_price(column, Some(separator)) == Ok(expected);
            if self.is_download
                && !row.is_blank(column)
                && !DecimalSeparator::ALL.into_iter().any(is_expected)
            {
                let message = describe_difference(
                    column.name,
                    &row.get_text(column)?,
                    expected.to_string().trim_end_matches(".00"),
                );
                return Err(row.create_error(column, message));
            }
        }
        Ok(())
    }
}
