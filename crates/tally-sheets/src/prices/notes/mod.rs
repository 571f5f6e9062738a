//! Finds the rows of a price sheet that are no lanes, and what they say about the others.

mod stray_prices;

use tally_protocol::{LaneIndex, Manifest};

use super::column::{check_repeated_header, has_price_title, is_other_header};
use super::finder::LaneFinder;
use super::{LANE, PRICE, has_price, is_decoy};
use crate::exclusion::{DECOY_EXCLUSION, PRICE_EXCLUSION};
use crate::grid::Cell;
use crate::identifiers::IdShapes;
use crate::money::is_amount;
use crate::sections::Sections;
use crate::stated_currency::StatedCurrencies;
use crate::table::is_total_label;
use crate::words::{has_digit, has_word};
use crate::{Currency, Errors, Row, Table};

pub(super) struct NoteReader<'a> {
    manifest: &'a Manifest,
    table: &'a Table,
    finder: &'a LaneFinder<'a>,
    shapes: IdShapes,
    /// A text such as `Total Haulage` that starts a lane's row, and so is no label of a total.
    carrier_name: Option<&'a str>,
}

/// What the notes of a sheet say about its priced rows.
pub(super) struct Notes<'a> {
    /// The rows below the header that are no lanes, in ascending order.
    pub rows: Vec<Row<'a>>,
    pub sections: Sections<'a>,
    /// The same for decoys, if the sheet has any.
    pub decoy_sections: Option<Sections<'a>>,
    pub currencies: StatedCurrencies,
}

impl Notes<'_> {
    pub fn has_row(&self, row: Row) -> bool {
        self.rows
            .binary_search_by_key(&row.number(), Row::number)
            .is_ok()
    }
}

impl<'a> NoteReader<'a> {
    pub fn new(manifest: &'a Manifest, table: &'a Table, finder: &'a LaneFinder<'a>) -> Self {
        let find_name = |row: Row<'a>| {
            let text = row.list_texts().next();
            text.filter(|text| is_total_label(text) && finder.find_lane(row).is_ok())
        };
        Self {
            manifest,
            table,
            finder,
            shapes: IdShapes::new(manifest.lanes.iter().map(|lane| lane.id.as_str())),
            carrier_name: table.rows().find_map(find_name),
        }
    }

    /// Returns whether the lane column has something like an id of the round, as a mistyped or old one is.
    fn has_lane_shape(&self, row: Row) -> bool {
        let text = row.find_cell(LANE).and_then(Cell::as_text);
        text.is_some_and(|text| self.shapes.has_match(text) && !has_word(text, "total totals"))
    }

    fn is_total(&self, row: Row) -> bool {
        let label = row.list_texts().next();
        label.is_some_and(is_total_label) && label != self.carrier_name && !self.has_lane_shape(row)
    }

    /// Returns whether `row` names no lane, and is a total or has only words where a price would be.
    fn is_note(&self, row: Row) -> bool {
        let is_prose = |cell: &Cell| {
            cell.is_merged_left || cell.as_text().is_some_and(|text| !has_digit(text))
        };
        let has_extra_field =
            || row.check_width().is_err() && row.list_texts().skip(1).any(has_digit);
        (self.is_total(row)
            || (row.find_cell(PRICE).is_none_or(is_prose) && !is_decoy(row) && !has_extra_field()))
            && self.finder.find_lane(row).is_err()
    }

    /// Returns whether a note is neither a total, a repeated header nor the row of an unknown lane.
    pub fn is_prose(&self, row: Row) -> bool {
        !self.is_total(row) && !self.has_lane_shape(row) && !has_price_title(self.table, row)
    }

    /// Returns the cells of a note that can state the currency of the prices. Among the values of
    /// other columns, only the one in the price column can.
    fn list_currency_cells(row: Row<'a>) -> Vec<&'a Cell> {
        let is_unit = |cell: &&Cell| Currency::find_in_texts(cell.as_text()).is_some();
        let (unit, cell_count) = (
            row.find_cell(PRICE).filter(is_unit),
            row.list_cells().count(),
        );
        let is_statement = |cell: &&Cell| {
            cell.as_text().is_some_and(|text| {
                !is_amount(text) && (text.contains(' ') || (unit.is_none() && cell_count <= 3))
            })
        };
        row.list_cells().filter(is_statement).chain(unit).collect()
    }

    /// Finds the notes, and adds an error for each that is the header of another table.
    pub fn read_notes(&self, errors: &mut Errors) -> Notes<'a> {
        let (table, lanes) = (self.table, &self.manifest.lanes);
        let mut marks = Vec::from_iter(lanes.iter().map(|lane| lane.currency.as_str()));
        marks.dedup();
        let mut currencies = StatedCurrencies::new(
            table,
            &[PRICE],
            marks.iter().map(|mark| Currency::from_mark(mark)),
        );
        let (mut rows, mut headings, mut other_header) = (Vec::new(), Vec::new(), None);
        for (row, is_outside) in table.list_body_rows() {
            if is_outside || self.is_note(row) {
                rows.push(row);
                if self.has_lane_shape(row) {
                    headings.extend(row.find_single_cell().map(|_| row));
                    continue;
                }
                currencies.add_note(row.number(), Self::list_currency_cells(row));
                if !is_outside && errors.record(check_repeated_header(table, row)).is_none() {
                    continue;
                }
                headings.push(row);
                if !is_outside && (!self.is_total(row) || row.find_single_cell().is_some()) {
                    other_header = is_other_header(table, row)
                        .map_or(other_header, |is_other| is_other.then_some(row));
                }
            } else if has_price(row) {
                currencies.add_row(row.number());
                if let Some(header) = other_header.take() {
                    let message = "this may be the header of another table, whose amounts are not prices; delete that table, or put the note in one cell outside the price column";
                    errors.add(header.create_error(PRICE, message));
                }
            } else if marks.len() > 1 {
                // The subtitle of lanes in one of the round's currencies is no footnote, even if none has a price.
                let get_currency = || {
                    Some(Currency::from_mark(
                        &self
                            .manifest
                            .get_lane(self.finder.find_lane(row).ok()?)?
                            .currency,
                    ))
                };
                if currencies.is_pending(get_currency) {
                    currencies.add_row(row.number());
                }
            }
        }
        let is_id = |token: &str| self.find_in_prose(token).is_some();
        Notes {
            decoy_sections: (table.rows().any(is_decoy))
                .then(|| Sections::new(&DECOY_EXCLUSION, table, headings.clone(), is_id)),
            sections: Sections::new(&PRICE_EXCLUSION, table, headings, is_id),
            currencies,
            rows,
        }
    }

    /// Returns the lane of a `token` that cannot be a plain word or number.
    pub fn find_in_prose(&self, token: &str) -> Option<LaneIndex> {
        IdShapes::is_distinctive(token).then(|| self.finder.find_id(token))?
    }
}
