//! Reads CSV and its variants with other delimiters.

use std::io::Read;

use super::{Budget, Cell, Content, Grid, GridRow, RecordShape, check_limit};
use crate::SheetError;
use crate::escape::unescape_formulas;

/// The parser keeps an offset per field of a record, blank or not.
const MAX_FIELD_COUNT: usize = 32_000_000;

/// Decodes UTF-8, or UTF-16 with a byte-order mark. Invalid bytes become U+FFFD, which is an error
/// only in a cell that is used.
pub(crate) fn decode_text(bytes: &[u8]) -> String {
    let text = encoding_rs::UTF_8.decode(bytes).0;
    text.replace("\r\n", "\n").replace('\r', "\n")
}

/// Returns whether `left`, a comma and `right` could be `1,850.00`, `1850,50` or `Dallas, TX`.
fn is_split_value(left: &str, right: &str) -> bool {
    let is_digit = |character: char| character.is_ascii_digit();
    let whole = &left[left.trim_end_matches(is_digit).len()..];
    let rest = right.trim_start_matches(is_digit);
    match right.len() - rest.len() {
        0 => !left.is_empty() && right.starts_with(' ') && !left.starts_with(' '),
        1 | 2 => whole.len() >= 3 && !rest.starts_with('.'),
        3 => (1..=3).contains(&whole.len()) && !whole.starts_with('0'),
        _ => false,
    }
}

/// Splits the output of [`decode_text`], and stops after `row_limit` rows that are not blank.
/// Stray quotation marks are found only with the `shape` of the records.
pub(crate) fn read_delimited(
    text: &str,
    delimiter: u8,
    row_limit: usize,
    max_text_size: usize,
    shape: Option<&RecordShape>,
) -> Result<Grid, SheetError> {
    // The parser accepts an unclosed quote, which hides every later row. It then also hides this one.
    const END: &str = "\n\u{0}end";
    let field_count = text.bytes().filter(|byte| *byte == delimiter).count();
    check_limit(field_count, MAX_FIELD_COUNT, "fields")?;
    let mut reader = csv::ReaderBuilder::new()
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .from_reader(text.as_bytes().chain(END.as_bytes()));
    let (mut grid, mut budget) = (Grid::default(), Budget::new(max_text_size));
    grid.is_comma_delimited = delimiter == b',';
    let (mut record, mut number) = (csv::StringRecord::new(), 0);
    let fail = |error: csv::Error| SheetError::new(error.to_string());
    while grid.rows.len() < row_limit && reader.read_record(&mut record).map_err(fail)? {
        let offset = record
            .position()
            .map_or(0, |position| position.byte() as usize);
        let rest = text.as_bytes().get(offset..).unwrap_or_default();
        number += 1 + rest.iter().take_while(|byte| **byte == b'\n').count() as u32;
        if record.len() == 1 && record[0] == END[1..] && rest.iter().all(|byte| *byte == b'\n') {
            return Ok(grid);
        }
        let source = text.get(offset..text.len().min(reader.position().byte() as usize));
        let stray_index = shape.zip(source).and_then(|(shape, source)| {
            shape.find_stray_quote(source, record.len(), delimiter.into())
        });
        if let Some(index) = stray_index {
            let message = "a quotation mark joins this cell with the cells or rows after it; delete the mark, or close it at the end of this cell";
            grid.quote_errors
                .add(SheetError::at_cell(number, index as u32, message));
        }
        let mut row = GridRow {
            number,
            field_count: record.len() as u32,
            ..GridRow::default()
        };
        let mut previous = "";
        for (field, index) in record.iter().zip(0..) {
            if let Some(content) = Content::from_text(&unescape_formulas(field)) {
                let cell = Cell::new(index, content);
                budget.add_cell(&cell)?;
                row.cells.push(cell);
                if delimiter == b',' && is_split_value(previous, field) {
                    row.split_index.get_or_insert(index);
                }
            }
            previous = field;
        }
        if !row.cells.is_empty() {
            budget.add_row()?;
            grid.rows.push(row);
        }
    }
    if grid.rows.len() < row_limit {
        let message = format!(
            "a quotation mark in row {number} is never closed; delete the mark, or close it"
        );
        grid.quote_errors.add(SheetError::new(message));
    }
    Ok(grid)
}
