//! Reads the quantities beside a price. In a round with units, the usual titles give a row's units.
//! Any other quantity of 0 contradicts the price, and one above 1 needs the carrier's confirmation.

use std::collections::BTreeMap;

use super::is_no_bid;
use super::units::{StatedUnits, is_units_title, parse_units};
use crate::currency::OTHER_CHARGE_WORDS;
use crate::exclusion::has_known_subject;
use crate::grid::{Cell, Content};
use crate::header::Header;
use crate::words::is_listed;
use crate::{Row, SheetError, Table};

const QUANTITY_WORDS: &str = "capacity cap truck trucks tractors trailers vehicles drivers loads shipments truckloads qty quantity volume units count slots availability commitment";
/// Under a title with one of these words, a number is an amount, a measure or a code.
const MEASURE_WORDS: &str = "price rate cost costs charge charges pay margin profit discount markup diff difference delta change variance pct percent mile miles mileage km distance weight lbs kg length ft age year days hours time transit stops drops rank tier score terms zone slot zip code id item index row line phone";
/// These words name a code only in a title without a quantity: `Week`, but not `Trucks per week`.
const PERIOD_WORDS: &str = "week wk month day no nr number";
/// A column with a larger number holds no counts of vehicles or loads.
const MAX_COUNT: f64 = 999.0;

#[derive(Clone, Copy, PartialEq)]
enum TitleKind {
    /// The number of units that the row offers.
    Units,
    /// Another quantity, which is not bid.
    Quantity,
    /// The least quantity that the carrier accepts.
    Minimum,
    /// The title is missing or unknown, and every number of the column can be a count.
    Unknown,
}

struct QuantityColumn {
    kind: TitleKind,
    /// The first priced row with a quantity above 1, that quantity, and the number of such rows.
    excess: Option<(u32, f64, usize)>,
}

/// Returns the number with which `cell` starts, as `3 trucks` and `2/week` do.
fn parse_quantity(cell: &Cell) -> Option<f64> {
    if let Content::Number(value, _) = cell.content {
        return Some(value);
    }
    let text = cell.as_text()?.replace(',', ".");
    let end = text.find(|character: char| !character.is_ascii_digit() && !".-".contains(character));
    text[..end.unwrap_or(text.len())].parse().ok()
}

fn classify_title(
    header: Option<&Header>,
    column_index: u32,
    has_units: bool,
) -> Option<TitleKind> {
    let Some(header) = header else {
        // A data frame's export numbers its rows from 0, in a first column without a title.
        return (column_index > 0).then_some(TitleKind::Unknown);
    };
    if has_units && is_units_title(header) {
        Some(TitleKind::Units)
    } else if header.has_word(MEASURE_WORDS)
        || header.has_word(OTHER_CHARGE_WORDS)
        || header.title.contains(['%', '$'])
        || header.get_currency().is_some()
    {
        None
    } else if !header.has_word(QUANTITY_WORDS) {
        let is_known = has_known_subject(&header.title)
            || header.has_word(PERIOD_WORDS)
            || header.title == "#";
        (!is_known).then_some(TitleKind::Unknown)
    } else if header.has_word("min minimum least") {
        Some(TitleKind::Minimum)
    } else {
        Some(TitleKind::Quantity)
    }
}

pub(super) struct QuantityChecker {
    /// By column index. It is `None` for a column without quantities.
    columns: BTreeMap<u32, Option<QuantityColumn>>,
    /// Whether any lane of the round has `max_units`.
    has_units: bool,
}

impl QuantityChecker {
    pub fn new<'a>(rows: impl Iterator<Item = Row<'a>>, has_units: bool) -> Self {
        let mut columns = BTreeMap::new();
        for (header, cell) in rows.flat_map(|row| row.list_other_cells()) {
            let entry = columns.entry(cell.column_index).or_insert_with(|| {
                classify_title(header, cell.column_index, has_units)
                    .map(|kind| QuantityColumn { kind, excess: None })
            });
            let is_count = |value: f64| value.fract() == 0.0 && (0.0..=MAX_COUNT).contains(&value);
            entry.take_if(|column| {
                column.kind == TitleKind::Unknown
                    && cell.is_amount()
                    && !parse_quantity(cell).is_some_and(is_count)
            });
        }
        Self { columns, has_units }
    }

    /// Returns whether `cell` is read as a quantity.
    pub fn is_quantity(&self, cell: &Cell) -> bool {
        matches!(self.columns.get(&cell.column_index), Some(Some(column))
            if column.kind != TitleKind::Unknown && parse_quantity(cell).is_some())
    }

    /// Returns the units that the priced `row` states. It is refused if a quantity among its `cells` does
    /// not allow an award of one unit.
    pub fn read_row<'b>(
        &mut self,
        row: Row,
        cells: impl Iterator<Item = (Option<&'b Header>, &'b Cell)>,
    ) -> Result<Option<StatedUnits>, SheetError> {
        let mut stated = None;
        for (header, cell) in cells {
            let Some(Some(column)) = self.columns.get_mut(&cell.column_index) else {
                continue;
            };
            let title = header.map_or("", |header| &header.title);
            let create_error = |cause: String| {
                let message = format!(
                    "{cause}; clear the price, or add \"reference\" to the column's title if it is not the quantity that you offer"
                );
                SheetError::at_cell(row.number(), cell.column_index, message)
            };
            let is_known = column.kind != TitleKind::Unknown;
            if let Some(cause) = cell.describe_fault().filter(|_| is_known) {
                let message = format!("the quantity under {title:?} is {cause}");
                return Err(SheetError::at_cell(
                    row.number(),
                    cell.column_index,
                    message,
                ));
            }
            // `n/a` can also mean that no limit applies.
            let is_none = |text: &str| {
                is_listed(text, "zero none nil") || is_no_bid(text) && text.contains(' ')
            };
            let quantity = match cell.as_text() {
                Some(text) if is_known && is_none(text) => Some(0.0),
                _ => parse_quantity(cell).filter(|_| is_known || cell.is_amount()),
            };
            match (column.kind, quantity) {
                (TitleKind::Units, _) if quantity.is_none_or(|quantity| quantity >= 1.0) => {
                    let units = parse_units(row, title, cell, stated)?;
                    stated.get_or_insert(units);
                }
                (TitleKind::Minimum, Some(quantity)) if quantity > 1.0 => {
                    return Err(create_error(format!(
                        "column {title:?} requires at least {quantity}, but a bid can win just 1 unit of the lane's demand"
                    )));
                }
                (TitleKind::Minimum, _) | (_, None | Some(1.0)) => {}
                (_, Some(quantity)) if quantity < 1.0 => {
                    return Err(create_error(format!(
                        "column {title:?} has the quantity {quantity}, but the row has a price, and a bid offers at least 1 unit of the lane's demand"
                    )));
                }
                (_, Some(quantity)) => {
                    column.excess.get_or_insert((row.number(), quantity, 0)).2 += 1;
                }
            }
        }
        Ok(stated)
    }

    /// Returns a warning for each column with a quantity above 1.
    pub fn list_warnings(&self, table: &Table) -> impl Iterator<Item = SheetError> {
        self.columns.iter().filter_map(|(index, column)| {
            let (row_number, quantity, row_count) = column.as_ref()?.excess?;
            let header = table.find_other_header(*index);
            let cause = match self.has_units {
                true => "only a column such as \"units\" or \"capacity\" is read as the units that you offer",
                false => "a bid offers exactly 1 unit of its lane's demand, whatever quantity the sheet states",
            };
            let message = format!(
                "column {:?} has {quantity}, but {cause} (priced rows with more than 1: {row_count})",
                header.map_or("", |header| &header.title)
            );
            Some(SheetError::at_cell(row_number, *index, message))
        })
    }
}
