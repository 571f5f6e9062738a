//! Finds prices that are not in the table's price column, and so would not be bid.

use std::collections::{HashMap, HashSet};

use tally_protocol::{LaneIndex, Price};

use super::{NoteReader, Notes};
use crate::exclusion::PRICE_EXCLUSION;
use crate::grid::{Cell, GridRow};
use crate::header::Header;
use crate::identifiers::split_tokens;
use crate::ignored::{Field, create_ignored_error, list_fields};
use crate::money::{is_amount, list_readings};
use crate::prices::echo::{EchoChecker, find_route_difference};
use crate::prices::{DECOY, LANE, Offer, PRICE, create_offer, has_price};
use crate::words::{has_word, is_listed, is_year, normalize_name};
use crate::{Errors, Row, SheetError};

/// How many lanes of one ignored row are compared with its amounts.
const MAX_LANE_COUNT: usize = 8;

/// Returns the prices that `text` can be, with `None` for a decoy.
fn list_prices(text: &str) -> impl Iterator<Item = Option<Price>> {
    let decoy = text.eq_ignore_ascii_case(DECOY).then_some(None);
    list_readings(text).map(Some).chain(decoy)
}

impl NoteReader<'_> {
    /// Returns a lane for which `fields` have a price, and the column of its id. A price for which
    /// `is_offered` holds does not count.
    fn find_price(
        &self,
        fields: &[Field],
        is_offered: impl Fn(LaneIndex, Option<Price>) -> bool,
    ) -> Option<(LaneIndex, u32)> {
        let is_price = |lane, text: &str, needs_grid: bool| {
            list_prices(text).all(|price| !is_offered(lane, price))
                && list_prices(text)
                    .any(|price| !needs_grid || create_offer(self.manifest, lane, price).is_ok())
        };
        let lane_index = self.table.get_header(LANE)?.column_index;
        let find_lane =
            |(index, field): (usize, &Field)| Some((index, self.finder.find_id(&field.text)?));
        for (index, lane) in fields
            .iter()
            .enumerate()
            .filter_map(find_lane)
            .take(MAX_LANE_COUNT)
        {
            // A number is also a week or a count, unless it stands where an id would.
            let Field {
                column_index,
                offset,
                text,
            } = &fields[index];
            let is_number = !text.contains(char::is_alphabetic);
            let is_id = !is_number
                || [fields[0].column_index, lane_index].contains(&(column_index + offset));
            let mut others = fields[..index].iter().chain(&fields[index + 1..]);
            if is_id && others.any(|other| is_price(lane, &other.text, is_number)) {
                return Some((lane, *column_index));
            }
        }
        // An id and a price can be joined by any characters, or by none.
        for field in fields {
            let is_numeric = |character: char| character.is_ascii_digit() || character == '.';
            let prefix = field.text.trim_end_matches(is_numeric);
            let id = prefix.trim_end_matches(|character: char| !character.is_alphanumeric());
            if let Some(lane) = self.find_in_prose(id)
                && is_price(lane, &field.text[prefix.len()..], true)
            {
                return Some((lane, field.column_index));
            }
        }
        let tokens = fields
            .iter()
            .flat_map(|field| split_tokens(&field.text).map(|token| (token, field.column_index)));
        let tokens = Vec::from_iter(tokens);
        let has_token = |index: usize, words| {
            tokens
                .get(index)
                .is_some_and(|(token, _)| is_listed(token, words))
        };
        // A year, a time such as `by 1600`, or a number with a unit.
        let is_other_number = |index: usize| {
            let (token, _) = tokens[index];
            let is_time = token
                .parse::<u32>()
                .is_ok_and(|time| time <= 2400 && time % 100 < 60);
            (tokens.len() > 3 && is_year(token))
                || (is_time && index > 0 && has_token(index - 1, "by before after until"))
                || has_token(index + 1, "mi miles km lb lbs kg")
        };
        let find_lane = |index: usize| {
            let (token, column_index) = tokens[index];
            let is_labelled = tokens[..index]
                .last()
                .map_or(tokens.len() == 2 && fields.len() == 1, |(word, _)| {
                    word.eq_ignore_ascii_case("lane")
                });
            let lane = if is_labelled {
                self.finder.find_id(token)
            } else {
                self.find_in_prose(token)
            };
            Some((lane?, token, column_index))
        };
        let mut lanes = (0..tokens.len()).filter_map(find_lane).take(MAX_LANE_COUNT);
        let (lane, _, column_index) = lanes.find(|(lane, id, _)| {
            let mut others = tokens
                .iter()
                .enumerate()
                .filter(|(_, (token, _))| token != id);
            others
                .any(|(index, (token, _))| is_price(*lane, token, true) && !is_other_number(index))
        })?;
        Some((lane, column_index))
    }

    /// Returns an error for an ignored row with a price and something like an id, such as a mistyped one.
    fn find_unknown_lane(&self, row: Row) -> Option<SheetError> {
        let fields = list_fields(row.find_cell(LANE).into_iter());
        let (id, parts) = fields.split_first()?;
        let has_amount = |fields: &[Field]| fields.iter().any(|field| is_amount(&field.text));
        let is_above_header = row.number() < self.table.header_number()
            && has_price(row)
            && (self.has_lane_shape(row)
                || (id.text.contains(char::is_alphabetic)
                    && self
                        .manifest
                        .lanes
                        .iter()
                        .any(|lane| normalize_name(&lane.id).eq(normalize_name(&id.text))))
                || (self.shapes.has_plain_match(&id.text)
                    && has_amount(&list_fields(row.find_cell(PRICE).into_iter()))));
        let is_unsplit = parts.iter().any(|part| {
            self.shapes.has_match(&part.text) && self.finder.find_id(&part.text).is_none()
        }) && has_amount(parts);
        (is_above_header || is_unsplit)
            .then(|| create_ignored_error(self.table, row, id.column_index, "a lane and a price"))
    }

    /// Returns an error for a row above the header whose only cell is a valid price in the price column.
    fn find_price_without_lane(&self, row: Row) -> Option<SheetError> {
        let is_title =
            row.number() < self.table.header_number() && row.find_single_cell().is_some();
        let fields = list_fields(row.find_cell(PRICE).filter(|_| is_title).into_iter());
        let field = fields.first().filter(|field| !is_year(&field.text))?;
        let is_on_grid = |price| {
            let mut lanes = (0..self.manifest.lanes.len() as u32).map(LaneIndex);
            lanes.any(|lane| create_offer(self.manifest, lane, Some(price)).is_ok())
        };
        list_readings(&field.text)
            .any(is_on_grid)
            .then(|| create_ignored_error(self.table, row, field.column_index, "a price"))
    }

    /// Adds an error for each lane without a price that has one in a column for text.
    pub fn check_shifted_prices(&self, echo_checker: &EchoChecker, errors: &mut Errors) {
        let list_amounts = |row: Row, route_cell: Option<&Cell>| {
            let cells = echo_checker
                .list_own_cells(row)
                .filter(|(header, _)| header.is_none_or(Header::is_remark));
            let cells = cells.map(|(_, cell)| cell).chain(route_cell);
            list_fields(cells.filter(|cell| cell.as_text().is_none_or(is_amount)))
        };
        // A column in which priced rows have amounts is for the carrier's own calculation.
        let amounts = self
            .table
            .rows()
            .filter(|row| has_price(*row))
            .flat_map(|row| list_amounts(row, None));
        let numeric_indices: HashSet<_> = amounts.map(|field| field.column_index).collect();
        for row in self
            .table
            .rows()
            .filter(|row| row.is_blank(PRICE) && row.check_width().is_ok())
        {
            let Ok(lane) = self.finder.find_lane(row) else {
                continue;
            };
            let route_column = find_route_difference(row, &self.manifest.lanes[lane.0 as usize]);
            let is_price = |field: &Field| {
                !numeric_indices.contains(&field.column_index)
                    && list_readings(&field.text).any(|price| {
                        price.0 > 0 && create_offer(self.manifest, lane, Some(price)).is_ok()
                    })
            };
            let amounts = list_amounts(row, route_column.and_then(|column| row.find_cell(column)));
            if let Some(field) = amounts.into_iter().find(is_price) {
                let message = "this amount may be the row's price, which is blank; move it to the price column, or write \"no bid\" there";
                errors.add(SheetError::at_cell(
                    row.number(),
                    field.column_index,
                    message,
                ));
            }
        }
    }

    /// Refuses another worksheet that has a valid price and only lanes that are not `is_in_table`.
    /// One that shares a lane is a table of costs or distances, unless its name excludes its lanes.
    pub fn check_other_worksheets(
        &self,
        is_in_table: impl Fn(LaneIndex) -> bool,
    ) -> Result<(), SheetError> {
        let find_lane = |cell: &Cell| self.find_in_prose(cell.as_text()?);
        for grid in &self.table.other_grids {
            let mut rows = grid
                .rows
                .iter()
                .filter_map(|row| Some((row, row.cells.iter().find_map(find_lane)?)));
            let has_valid_price = |(row, lane): &(&GridRow, LaneIndex)| {
                let fields = list_fields(row.cells.iter());
                let mut prices = fields.iter().flat_map(|field| list_readings(&field.text));
                prices.any(|price| create_offer(self.manifest, *lane, Some(price)).is_ok())
            };
            if PRICE_EXCLUSION.classify_sheet_title(&grid.name) == Some(false)
                && !has_word(&grid.name, "decoy decoys scratch")
                // `Exclusions` alone can list what the prices leave out.
                && (!has_word(&grid.name, "excl exclusion exclusions")
                    || has_word(&grid.name, "bid bids lane lanes"))
            {
                if let Some((row, _)) = rows.find(|(_, lane)| is_in_table(*lane)) {
                    return Err(SheetError::new(format!(
                        "row {} of worksheet {:?} seems to exclude a lane that has a price; clear the price, or delete that row",
                        row.number, grid.name
                    )));
                }
            } else if !Header::from_title(&grid.name).is_reference()
                && !rows.clone().any(|(_, lane)| is_in_table(lane))
                && let Some((row, _)) = rows.find(has_valid_price)
            {
                return Err(SheetError::new(format!(
                    "row {} of worksheet {:?} has a lane and a price, but only worksheet {:?} is read; move the row there, or hide its worksheet",
                    row.number, grid.name, self.table.name
                )));
            }
        }
        Ok(())
    }

    /// Adds an error for each price outside the table that is not among `offers`.
    pub fn check_ignored_cells(&self, notes: &Notes, offers: &[Offer], errors: &mut Errors) {
        let table = self.table;
        let prices: HashMap<_, _> = offers
            .iter()
            .map(|offer| (offer.lane, offer.price))
            .collect();
        let find_error = |row: Row, fields: Vec<Field>| {
            let (lane, index) =
                self.find_price(&fields, |lane, price| prices.get(&lane) == Some(&price))?;
            let content = format!("an amount for lane {:?}", self.manifest.get_lane(lane)?.id);
            Some(create_ignored_error(table, row, index, &content))
        };
        let in_rows = table
            .leading_rows()
            .chain(notes.rows.iter().copied())
            .filter_map(|row| {
                find_error(row, list_fields(row.list_cells()))
                    .or_else(|| self.find_unknown_lane(row))
                    .or_else(|| self.find_price_without_lane(row))
            });
        // A table beside the first has no titles in the header.
        let beside_rows = table
            .rows()
            .filter(|row| !notes.has_row(*row))
            .filter_map(|row| {
                let is_untitled = |cell: &&Cell| {
                    !table.is_requested(cell.column_index)
                        && table.find_other_header(cell.column_index).is_none()
                };
                let fields = list_fields(row.list_cells().filter(is_untitled));
                let has_other_lane = |field: &Field| {
                    self.find_in_prose(&field.text)
                        .is_some_and(|lane| self.finder.find_lane(row) != Ok(lane))
                };
                fields
                    .iter()
                    .any(has_other_lane)
                    .then(|| find_error(row, fields))?
            });
        for error in in_rows.chain(beside_rows).take(Errors::MAX_COUNT + 1) {
            errors.add(error);
        }
    }
}
