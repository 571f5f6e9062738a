//! Checks the terms that a price sheet repeats, since lane ids can mean other lanes in each round.

use tally_protocol::{Lane, Manifest, Price};

use super::comparison::{is_same_location, is_same_value, parse_date};
use super::get_max_price;
use super::route::RouteChecker;
use crate::grid::Cell;
use crate::header::Header;
use crate::words::normalize_name;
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

pub(super) struct EchoChecker<'a> {
    manifest: &'a Manifest,
    /// The indices of the details that the sheet has a column for.
    details: Vec<(usize, &'a Header)>,
    /// Whether the sheet derives from a download, and not from the carrier's own list.
    is_download: bool,
    route_checker: RouteChecker,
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
        let is_detail = |cell: &Cell| {
            self.details
                .iter()
                .any(|(_, header)| header.column_index == cell.column_index)
        };
        row.list_other_cells()
            .filter(move |(_, cell)| !is_detail(cell))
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
            let (Ok(actual), Some(expected)) = (row.get_line(header), lane.details.get(index))
            else {
                continue;
            };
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
