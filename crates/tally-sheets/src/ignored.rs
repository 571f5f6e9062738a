//! Looks for data in the rows that a reader ignores as titles, notes and totals.

use std::cell::LazyCell;
use std::collections::HashSet;

use crate::exclusion::Exclusion;
use crate::grid::{Cell, Content};
use crate::header::Header;
use crate::identifiers::IdShapes;
use crate::money::is_amount;
use crate::words::has_key;
use crate::{Column, Errors, Row, SheetError, Table};

/// How many fields of a row are searched.
const MAX_FIELD_COUNT: usize = 200;

/// A value in an ignored row.
pub(crate) struct Field {
    /// The column of its cell.
    pub column_index: u32,
    /// Its index in a cell that has several values.
    pub offset: u32,
    pub text: String,
}

/// Returns the values of `cells`. A text with delimiters may be a record that was not split, so its
/// parts follow it.
pub(crate) fn list_fields<'a>(cells: impl Iterator<Item = &'a Cell>) -> Vec<Field> {
    let (cells, mut fields) = (Vec::from_iter(cells.take(MAX_FIELD_COUNT)), Vec::new());
    for cell in &cells {
        let create_field = |(text, offset): (&str, u32)| Field {
            column_index: cell.column_index,
            offset,
            text: text.trim_matches([' ', '"']).to_owned(),
        };
        match &cell.content {
            Content::Number(value, _) => fields.push(create_field((&value.to_string(), 0))),
            Content::Text(text) => {
                fields.push(create_field((text, 0)));
                let delimiter = [';', '\t', '|', ',']
                    .into_iter()
                    .find(|delimiter| text.contains(*delimiter));
                if let Some(delimiter) = delimiter.filter(|_| cells.len() == 1 || !is_amount(text))
                {
                    let free_count = MAX_FIELD_COUNT.saturating_sub(fields.len());
                    fields.extend(
                        text.split(delimiter)
                            .zip(0..)
                            .take(free_count)
                            .map(create_field),
                    );
                } else if let Some((id, amount)) =
                    text.split_once([' ', '/']).or_else(|| text.split_once('.'))
                    && IdShapes::is_distinctive(id.trim_end_matches([':', '.']))
                    && is_amount(amount)
                {
                    fields.extend([(id, 0), (amount, 1)].map(create_field));
                }
            }
            _ => {}
        }
    }
    fields
}

/// Returns the error for a `row` that is outside the table but has `content`, such as `a key`.
pub(crate) fn create_ignored_error(
    table: &Table,
    row: Row,
    column_index: u32,
    content: &str,
) -> SheetError {
    let header_number = table.header_number();
    let message = if row.number() < header_number {
        format!(
            "the row has {content}, but is above the header in row {header_number}; move the header to the top, or delete the row"
        )
    } else {
        format!(
            "the row has {content}, but not in the columns of the header in row {header_number}; give it the header's columns and delimiter, or delete it"
        )
    };
    SheetError::at_cell(row.number(), column_index, message)
}

/// Refuses a worksheet without the header in which `is_record` holds for a row. One that has an id of
/// the `column` of `table`, or whose name sets it aside, is about something else than further `items`.
pub(crate) fn check_other_worksheets(
    table: &Table,
    column: Column,
    exclusion: &Exclusion,
    is_record: impl Fn(Row) -> bool,
    items: &str,
) -> Result<(), SheetError> {
    let mut grids = table.other_grids.iter().filter(|grid| {
        !Header::from_title(&grid.name).is_reference()
            && exclusion.classify_phrase(&grid.name) != Some(false)
    });
    let ids = LazyCell::new(|| {
        HashSet::<_>::from_iter(table.rows().filter_map(|row| row.get_text(column).ok()))
    });
    let found = grids.find_map(|grid| {
        let mut rows = grid.rows.iter().map(|row| Row::new(table, row));
        let record = rows.clone().find(|row| is_record(*row))?;
        let has_id = |row: Row| {
            list_fields(row.list_cells())
                .iter()
                .any(|field| ids.contains(&field.text))
        };
        (!rows.any(has_id)).then_some((record.number(), &grid.name))
    });
    found.map_or(Ok(()), |(number, name)| {
        Err(SheetError::new(format!(
            "row {number} of worksheet {name:?} may be one of the {items}, but only worksheet {:?} is read; move the row there, or hide its worksheet",
            table.name
        )))
    })
}

/// Returns an error for each ignored row with a key or digest, which `content` names.
pub(crate) fn check_ignored_keys(table: &Table, content: &str) -> Errors {
    let mut errors = Errors::default();
    for row in table.ignored_rows() {
        if let Some(cell) = row
            .list_cells()
            .find(|cell| cell.as_text().is_some_and(has_key))
        {
            errors.add(create_ignored_error(table, row, cell.column_index, content));
        }
    }
    errors
}
