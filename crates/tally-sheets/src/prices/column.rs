//! Decides which column holds the carrier's prices. It never chooses between two that could.
//!
//! Titles select a column. No list of words is complete, so the values then decide whether another
//! column could be meant: one whose amounts also lie on their lanes' grids.

use std::collections::BTreeMap;

use tally_protocol::{LaneIndex, Manifest};

use super::{LANE, create_offer, has_price};
use crate::currency::{AMOUNT_WORDS, is_currency_word};
use crate::grid::{Cell, Content};
use crate::header::{Header, VERSION_WORDS, filter_headers};
use crate::money::{Amount, parse_amount};
use crate::table::create_ambiguity_error;
use crate::words::{has_word, is_listed, split_words};
use crate::{Column, Currency, DecimalSeparator, Row, SheetError, Table};

pub(crate) const PRICE: Column =
    Column::required("price", &["bid price", "my price", "your price"])
        .with_selector(select_price_headers);

const PRICE_WORDS: &str = "price bid rate offer quote";
/// These words leave a title's meaning as it is: `Our bid amount` is `Bid`.
const NEUTRAL_WORDS: &str =
    "my our ours your carrier new final proposed revised updated amount all in this week required";
/// With these words, a title is used only if no plainer one exists: `Linehaul rate per load`.
const QUALIFIER_WORDS: &str =
    "per load truck shipment trip mile km flat linehaul line haul total unit quoted offered asking";
/// With one of these words, a title is about a price and does not hold one: `Rate basis`.
const ATTRIBUTE_WORDS: &str = "min max minimum maximum highest lowest floor ceiling step basis type currency date id note notes cost";
/// A column with one of these words holds another quantity, even if its numbers fit the grids.
const QUANTITY_WORDS: &str = "miles mileage distance weight lbs kg zip loads volume days hours";
/// A column with one of these words, or of [`VERSION_WORDS`], may replace some of the prices.
const CORRECTION_WORDS: &str =
    "correction override overridden adjusted adjustment amended changed instead";

/// Returns whether each word of `title` is neutral, a currency, or in one of `lists`.
fn has_only_words(title: &str, lists: &[&str]) -> bool {
    split_words(title).all(|word| {
        lists
            .iter()
            .chain([&NEUTRAL_WORDS])
            .any(|words| is_listed(word, words))
            || Currency::find_in_texts([word]).is_some()
    })
}

fn has_price_word(title: &str) -> bool {
    has_word(title, PRICE_WORDS)
}

fn select_price_headers(column: &Column, headers: &[Header]) -> Vec<usize> {
    let select_headers = |lists: &[&str]| {
        filter_headers(headers, |header| {
            let is_match = |name: &&str| has_price_word(name) && has_only_words(name, lists);
            column.is_named_by(header) || header.list_names().iter().any(is_match)
        })
    };
    match select_headers(&[PRICE_WORDS]) {
        // Beside a surcharge, a `Linehaul rate` is only a part of the price.
        indices
            if indices.is_empty()
                && !headers
                    .iter()
                    .any(|header| header.has_word("fuel fsc surcharge")) =>
        {
            select_headers(&[PRICE_WORDS, QUALIFIER_WORDS])
        }
        indices => indices,
    }
}

/// Returns whether `row` repeats the title of the price column.
pub(super) fn has_price_title(table: &Table, row: Row) -> bool {
    let title = row.find_cell(PRICE).and_then(Cell::as_text);
    title
        .zip(table.get_header(PRICE))
        .is_some_and(|(title, header)| header.is_repeated_by(title))
}

/// Returns whether a note gives the price column another title, as `Route, Miles` does, or its own.
/// It is `None` for a unit, a labelled note, a sentence, and a row without text in that column.
pub(super) fn is_other_header(table: &Table, row: Row) -> Option<bool> {
    const MAX_TITLE_WORD_COUNT: usize = 4;
    let cell = row
        .find_cell(PRICE)
        .filter(|cell| !cell.is_merged_left && has_price(row))?;
    let (title, label) = (cell.as_text()?, row.list_texts().next()?);
    if has_price_title(table, row) {
        return Some(false);
    }
    let header = Header::from_title(title);
    let is_other_quantity = header.is_reference()
        || header.has_word(QUANTITY_WORDS)
        || header.has_word(ATTRIBUTE_WORDS);
    let is_labelled = label.ends_with(':') || Header::from_title(label).is_remark();
    let is_sentence = split_words(header.list_names()[0]).count() > MAX_TITLE_WORD_COUNT
        || title.ends_with(['.', '!'])
        || (row.has_split_value() && title.starts_with(char::is_lowercase));
    // `US dollars` and `billed in USD` give a unit, and `Revenue USD` names other amounts.
    let is_unit = || {
        let words = Vec::from_iter(split_words(title).filter(|word| !is_currency_word(word)));
        let lists = [
            PRICE_WORDS,
            QUALIFIER_WORDS,
            AMOUNT_WORDS,
            "is are only billed paid",
        ];
        Currency::find_in_texts([title]).is_some() && has_only_words(&words.join(" "), &lists)
    };
    let is_note = is_sentence
        || row.find_single_cell().is_some()
        || has_only_words(title, &[PRICE_WORDS, QUALIFIER_WORDS])
        || is_unit();
    (!is_labelled && (is_other_quantity || !is_note)).then_some(true)
}

/// Refuses the header of a second table whose prices are in another column than the first's.
pub(super) fn check_repeated_header(table: &Table, row: Row) -> Result<(), SheetError> {
    let is_price_title = |text: &str| !PRICE.select_headers(&[Header::from_title(text)]).is_empty();
    let is_header = row
        .list_texts()
        .any(|text| LANE.is_named_by(&Header::from_title(text)) || is_price_title(text));
    if is_header && !has_price_title(table, row) && row.find_single_cell().is_none() {
        let message =
            "this header has another price column than the first; use one table, with one header";
        return Err(row.create_error(PRICE, message));
    }
    Ok(())
}

/// Returns whether the carrier may mean the column of `other`, which is `None` without a title.
fn is_alternative(selected: &Header, other: Option<&Header>) -> bool {
    // `Rate`, `Price (week 11)` or a hidden column may be for reference, whatever the other is called.
    let is_plain = !selected.is_hidden && has_only_words(&selected.title, &["price bid"]);
    let Some(other) = other else { return !is_plain };
    let is_baseline =
        other.has_word("current spot contract") && selected.has_word("bid new proposed");
    if other.has_word(ATTRIBUTE_WORDS) || other.has_word(QUANTITY_WORDS) || is_baseline {
        return false;
    }
    let is_correction = other.has_word(CORRECTION_WORDS)
        || other.has_word(VERSION_WORDS) && !other.has_word("current");
    !is_plain || is_correction || has_price_word(&other.title) || has_only_words(&other.title, &[])
}

fn is_on_grid(manifest: &Manifest, lane: LaneIndex, cell: &Cell) -> bool {
    DecimalSeparator::ALL.into_iter().any(|separator| {
        let amount = match &cell.content {
            Content::Number(value, format) => Amount::from_number(*value, format),
            Content::Text(text) => parse_amount(text, Some(separator)),
            _ => return false,
        };
        amount.is_ok_and(|amount| create_offer(manifest, lane, Some(amount.price)).is_ok())
    })
}

/// Counts, for each other column that may be meant, the cells that would be valid prices.
pub(super) struct AlternativeFinder<'a> {
    manifest: &'a Manifest,
    table: &'a Table,
    /// By column index, the number of cells on their lane's grid minus the number of others. It is
    /// `None` for a column that cannot be meant.
    balances: BTreeMap<u32, Option<i64>>,
}

impl<'a> AlternativeFinder<'a> {
    pub fn new(manifest: &'a Manifest, table: &'a Table) -> Self {
        Self {
            manifest,
            table,
            balances: BTreeMap::new(),
        }
    }

    pub fn add_cell(&mut self, lane: LaneIndex, header: Option<&Header>, cell: &Cell) {
        let selected = self.table.get_header(PRICE);
        let create_balance = || {
            selected
                .is_some_and(|selected| is_alternative(selected, header))
                .then_some(0)
        };
        let is_numeric = cell
            .as_text()
            .is_none_or(|text| text.contains(|character: char| character.is_ascii_digit()));
        if is_numeric
            && let Some(balance) = self
                .balances
                .entry(cell.column_index)
                .or_insert_with(create_balance)
        {
            *balance += if is_on_grid(self.manifest, lane, cell) {
                1
            } else {
                -1
            };
        }
    }

    /// Fails if at least half of the numbers of another column would be valid prices.
    pub fn finish(self) -> Result<(), SheetError> {
        let found = self
            .balances
            .iter()
            .find(|(_, balance)| balance.is_some_and(|balance| balance >= 0));
        let Some(((&column_index, _), selected)) = found.zip(self.table.get_header(PRICE)) else {
            return Ok(());
        };
        let untitled = Header::new(selected.row_number, column_index, "", "");
        let other = self
            .table
            .find_other_header(column_index)
            .unwrap_or(&untitled);
        Err(create_ambiguity_error(PRICE, selected, other))
    }
}
