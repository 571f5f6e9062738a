//! Accounts for the rows of a lane sheet that are no lanes.

use std::collections::HashSet;

use super::{AMOUNT_COLUMNS, DEMAND, MIN_PRICE, PRICE_STEP};
use crate::currency::is_currency_word;
use crate::exclusion::LANE_EXCLUSION;
use crate::grid::Cell;
use crate::identifiers::IdShapes;
use crate::ignored::{check_other_worksheets, create_ignored_error, list_fields};
use crate::lane_columns::{CURRENCY, DESTINATION, LANE, ORIGIN};
use crate::money::is_amount;
use crate::stated_currency::StatedCurrencies;
use crate::table::is_total_label;
use crate::words::{has_digit, has_word, is_listed, split_words};
use crate::{Currency, Errors, Row, SheetError, Table};

/// Returns whether `row` has a code with a digit as its id, and words as its origin and destination.
fn has_route(row: Row) -> bool {
    let get_text = |column| row.find_cell(column)?.as_text();
    let is_location = |text: &str| text.contains(char::is_alphabetic) && !text.ends_with(':');
    get_text(LANE).is_some_and(|id| has_digit(id) && !id.contains(' '))
        && [ORIGIN, DESTINATION]
            .map(get_text)
            .into_iter()
            .all(|text| text.is_some_and(is_location))
}

/// Returns the origin and the destination of `row`, except for labels and counts such as `12 cities`.
fn list_locations<'a>(row: Row<'a>) -> impl Iterator<Item = &'a str> {
    let cells = [ORIGIN, DESTINATION].map(|column| row.find_cell(column));
    let texts = (cells.into_iter().flatten())
        .filter(|cell| !cell.is_merged_left)
        .filter_map(Cell::as_text);
    texts.filter(|text| {
        text.starts_with(char::is_alphabetic)
            && !text.ends_with(':')
            && !is_total_label(text)
            && !has_word(text, "all any lanes origins destinations")
    })
}

/// Returns whether `word` can be part of a total's label, as in `Total weekly cost`.
fn is_total_word(word: &str) -> bool {
    const WORDS: &str = "grand sub of all for per the this week weekly month monthly year annual lane lanes \
        cost costs spend value budget demand volume loads min minimum price prices rate rates step amount estimated";
    is_total_label(word) || is_currency_word(word) || is_listed(word, WORDS)
}

/// Returns whether a `row` that starts with a `label` such as `Total Fuels` has a lane's route, one end
/// of it and further evidence, or a price and a label that is not known as a total's. `known_locations` are those of the table's lanes.
fn is_lane_with_total_label(row: Row, label: &str, known_locations: &HashSet<&str>) -> bool {
    let has_price = [MIN_PRICE, PRICE_STEP]
        .into_iter()
        .any(|column| row.find_cell(column).is_some_and(Cell::is_amount));
    let has_name = split_words(label)
        .next_back()
        .is_some_and(|word| !is_total_label(word));
    match Vec::from_iter(list_locations(row))[..] {
        [origin, destination] if origin != destination => true,
        // `Total Reno,Reno` is a subtotal.
        [location, ..] if label.ends_with(location) => false,
        [location, ..] if known_locations.contains(location) => has_name,
        [location, ..] => {
            let is_proper_noun =
                location.starts_with(char::is_uppercase) && !is_currency_word(location);
            has_name && has_price && is_proper_noun
        }
        [] => {
            let is_subtotal = known_locations
                .iter()
                .any(|location| label.ends_with(location));
            has_price && !is_subtotal && !split_words(label).all(is_total_word)
        }
    }
}

/// Returns whether `row` has most of a lane in the table's columns.
fn has_aligned_lane(row: Row) -> bool {
    let find_cell = |column| row.find_cell(column).filter(|cell| !cell.is_merged_left);
    let is_number = |cell: &&Cell| cell.is_amount();
    let texts = [LANE, ORIGIN, DESTINATION]
        .into_iter()
        .filter_map(find_cell);
    let numbers = [MIN_PRICE, PRICE_STEP, DEMAND]
        .into_iter()
        .filter_map(find_cell);
    // In a title, labels alternate with their values.
    let is_title = matches!([ORIGIN, DESTINATION].map(find_cell), [Some(first), Some(second)] if is_number(&first) != is_number(&second));
    let (text_count, number_count) = (texts.count(), numbers.filter(is_number).count());
    !is_title
        && text_count >= 2
        && (number_count >= 2 || has_route(row) && text_count == 3 && number_count == 1)
}

/// Returns whether `row` has the values of a lane in any columns, or with another delimiter.
fn has_lane_values(row: Row, is_id: impl Fn(&str) -> bool) -> bool {
    const MAX_WORD_COUNT: usize = 40;
    let mut fields = list_fields(row.list_cells());
    fields.retain(|field| !field.text.is_empty());
    let are_amounts = Vec::from_iter(fields.iter().map(|field| is_amount(&field.text)));
    let amount_count = are_amounts.iter().filter(|is_amount| **is_amount).count();
    // Labels alternate with their values.
    let is_record = amount_count >= 3
        && fields.len() >= amount_count + 2
        && are_amounts.windows(2).any(|pair| pair == [true; 2]);
    let has_id = fields
        .iter()
        .take_while(|field| field.offset == 0 && field.column_index == fields[0].column_index)
        .any(|field| is_id(&field.text));
    let is_spaced = |text: &str| {
        let mut words = text.split_whitespace().take(MAX_WORD_COUNT);
        words.next().is_some_and(&is_id) && words.filter(|word| is_amount(word)).count() >= 3
    };
    is_record || (has_id && fields.len() > 1) || fields.iter().any(|field| is_spaced(&field.text))
}

/// Returns the text before the first digit, if it is the same in all ids of `table`.
fn find_id_prefix(table: &Table) -> Option<&str> {
    let ids = table
        .rows()
        .filter_map(|row| row.find_cell(LANE)?.as_text());
    let mut prefixes = ids.map(|id| Some(id.split_once(|next: char| next.is_ascii_digit())?.0));
    let first = prefixes.next()?;
    first.filter(|_| prefixes.all(|other| other == first))
}

/// Returns an error for each ignored row that seems to be a lane. `shapes` are those of the table's ids.
pub(super) fn check_ignored_rows(table: &Table, shapes: &IdShapes) -> Errors {
    let (mut errors, prefix) = (Errors::default(), find_id_prefix(table).unwrap_or_default());
    // Among ids such as `L1`, `Q1` is a quarter.
    let is_id = |text: &str| shapes.has_match(text) && text.starts_with(prefix);
    let is_record = |row: Row| {
        let fields = list_fields(row.list_cells());
        fields
            .first()
            .is_some_and(|field| is_id(&field.text) || shapes.has_plain_match(&field.text))
            && fields
                .iter()
                .skip(1)
                .filter(|field| is_amount(&field.text))
                .count()
                >= 3
            && has_lane_values(row, |_| false)
    };
    errors.record(check_other_worksheets(
        table,
        LANE,
        &LANE_EXCLUSION,
        is_record,
        "lanes",
    ));
    let known_locations = HashSet::from_iter(table.rows().flat_map(list_locations));
    for row in table.ignored_rows() {
        let total_label = (row.list_texts().next())
            .filter(|text| is_total_label(text) && !shapes.has_match(text));
        let is_lane = match total_label {
            _ if row.number() == table.header_number() => false,
            Some(label) => is_lane_with_total_label(row, label, &known_locations),
            None => has_aligned_lane(row) || has_lane_values(row, is_id),
        };
        let Some(cell) = row.list_cells().next().filter(|_| is_lane) else {
            continue;
        };
        errors.add(match total_label {
            Some(_) if row.number() > table.header_number() => {
                let message = "this may be an incomplete lane; complete the row, or if it is a total, label it Total and clear its origin and destination";
                SheetError::at_cell(row.number(), cell.column_index, message)
            }
            _ => create_ignored_error(table, row, cell.column_index, "the values of a lane"),
        });
    }
    errors
}

pub(super) fn read_stated_currencies(table: &Table) -> StatedCurrencies {
    let get_currency = |row: Row| {
        Currency::from_mark(
            row.find_cell(CURRENCY)
                .and_then(Cell::as_text)
                .unwrap_or_default(),
        )
    };
    let mut currencies =
        StatedCurrencies::new(table, &AMOUNT_COLUMNS, table.rows().map(get_currency));
    for (row, is_note) in table.list_body_rows() {
        match is_note {
            true => currencies.add_note(row.number(), row.list_cells()),
            false => currencies.add_row(row.number()),
        }
    }
    currencies
}
