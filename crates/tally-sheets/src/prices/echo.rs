//! Checks the terms that a price sheet repeats, since lane ids can mean other lanes in each round.

use tally_protocol::{Lane, Manifest, Price};

use super::comparison::{is_same_location, is_same_value, parse_date};
use super::route::RouteChecker;
use super::{PRICE, get_max_price};
use crate::grid::Cell;
use crate::header::Header;
use crate::lane_columns::MAX_UNITS;
use crate::words::{has_word, normalize_name};
use crate::{Column, DecimalSeparator, Row, SheetError, Table};

const ORIGIN: Column = crate::lane_columns::ORIGIN.to_optional();
const DESTINATION: Column = crate::lane_columns::DESTINATION.to_optional();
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
    .find(|(_, actual, expected)| {
        !actual.is_empty() && parse_date(actual).is_none() && !is_same_location(actual, expected)
    })
    .map(|(column, ..)| column)
}

/// Returns whether `text` names a price per distance and not per load, or `None` for neither.
pub(super) fn classify_basis(text: &str) -> Option<bool> {
    let is_per_distance = has_word(text, "mile mi km kilometre kilometer rpm");
    (is_per_distance != has_word(text, "flat load trip shipment truck")).then_some(is_per_distance)
}

/// Refuses a `max_units` that is not that of `lane`. A carrier may have meant its own quantity.
pub(super) fn check_max_units(row: Row, lane: &Lane) -> Result<(), SheetError> {
    let expected = lane.max_units;
    if row.is_blank(MAX_UNITS) || row.get_count(MAX_UNITS, None)? == u32::from(expected.get()) {
        return Ok(());
    }
    let message = format!(
        "the row's max_units differs from that of lane {:?}, {expected}; enter your own quantity under \"units\"; {ADVICE}",
        lane.id
    );
    Err(row.create_error(MAX_UNITS, message))
}

pub(super) struct EchoChecker<'a> {
    manifest: &'a Manifest,
    /// The indices of the details that the sheet has a column for.
    details: Vec<(usize, &'a Header)>,
    /// Whether the sheet derives from a download, and not from the carrier's own list.
    is_download: bool,
    route_checker: RouteChecker,
    /// The index of a detail such as `Rate basis`, and whether the price column's title is per distance.
    basis: Option<(usize, bool)>,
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
        let is_basis = |name: &String| has_word(name, "rate price") && has_word(name, "basis type");
        Self {
            manifest,
            basis: manifest.detail_names.iter().position(is_basis).zip(
                table
                    .get_header(PRICE)
                    .and_then(|header| classify_basis(&header.title)),
            ),
            details: manifest
                .detail_names
                .iter()
                .enumerate()
                .filter_map(find_header)
                .collect(),
            is_download: table.get_header(PRICE_STEP).is_some()
                || [MIN_PRICE, MAX_PRICE].iter().all(|column| {
                    table
                        .get_header(*column)
                        .is_some_and(|header| header.title == column.name)
                }),
            route_checker: RouteChecker::new(manifest),
        }
    }

    /// Returns the cells of `row` in the columns that the carrier has added.
    pub fn list_own_cells<'b>(
        &self,
        row: Row<'b>,
    ) -> impl Iterator<Item = (Option<&'b Header>, &'b Cell)> {
        row.list_other_cells()
            .filter(|(_, cell)| !self.is_detail(cell.column_index))
    }

    /// Returns whether the column repeats a detail of the lanes.
    pub fn is_detail(&self, column_index: u32) -> bool {
        self.details
            .iter()
            .any(|(_, header)| header.column_index == column_index)
    }

    /// Refuses a price per distance for a lane whose details ask for another basis, and the reverse.
    fn check_basis(&self, row: Row, lane: &Lane) -> Result<(), SheetError> {
        if let Some((index, is_per_distance)) = self.basis
            && let Some(expected) = lane.details.get(index)
            && classify_basis(expected) == Some(!is_per_distance)
        {
            let message = format!(
                "the title of the price column names another basis than that of lane {:?}, {expected:?}; enter the price on the lane's basis, and title the column \"price\"",
                lane.id
            );
            return Err(row.create_error(PRICE, message));
        }
        Ok(())
    }

    /// Returns the first difference between `row` and `lane`.
    pub fn check_row(&self, row: Row, lane: &Lane) -> Result<(), SheetError> {
        let id = &lane.id;
        for column in [ORIGIN, DESTINATION] {
            if row
                .find_cell(column)
                .and_then(Cell::describe_fault)
                .is_some()
            {
                row.get_text(column)?;
            }
        }
        self.check_basis(row, lane)?;
        if let Some(column) = find_route_difference(row, lane) {
            let [origin, destination] = get_route(row);
            let message = format!(
                "the row's route, {origin:?} to {destination:?}, differs from that of lane {id:?}, {:?} to {:?}; {ADVICE}",
                lane.origin, lane.destination
            );
            return Err(row.create_error(column, message));
        }
        for (header, cell) in self.list_own_cells(row) {
            if let Some(text) = cell
                .as_text()
                .filter(|text| self.route_checker.is_other_route(header, text, lane))
            {
                let message = format!(
                    "the row's route, {text:?}, differs from that of lane {id:?}, {:?} to {:?}; {ADVICE}",
                    lane.origin, lane.destination
                );
                return Err(SheetError::at_cell(
                    row.number(),
                    cell.column_index,
                    message,
                ));
            }
        }
        let describe_difference = |name: &str, actual: &str, expected: &str| {
            format!(
                "the row's {name}, {actual:?}, differs from that of lane {id:?}, {expected:?}; {ADVICE}"
            )
        };
        for &(index, header) in &self.details {
            let Some(expected) = lane.details.get(index) else {
                continue;
            };
            // The comparison allows for text in a legacy encoding.
            let cell = row
                .find_cell_at(header.column_index)
                .filter(|cell| cell.fault.is_none());
            let actual = row
                .get_line(header)
                .or_else(|error| cell.and_then(Cell::as_text).map(str::to_owned).ok_or(error))?;
            // Carriers keep notes of their own, and add to the exchange's.
            let is_own_note =
                || header.is_remark() && (!self.is_download || actual.contains(expected));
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
            let is_expected = |separator| {
                row.get_amount(column, Some(separator))
                    .is_ok_and(|amount| amount.get_exact_price() == Some(expected))
            };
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
