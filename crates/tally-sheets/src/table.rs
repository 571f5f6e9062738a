//! The rows of a file below its header.

use std::collections::{BTreeMap, BTreeSet};

use crate::error::format_cell_name;
use crate::grid::{
    Cell, Grid, GridRow, MAX_FILE_SIZE, Position, RecordShape, decode_text, read_delimited,
    read_workbook,
};
use crate::header::{HEADER_SEARCH_ROW_COUNT, Header, HeaderMatch, find_header, is_past_period};
use crate::money::detect_separator;
use crate::words::{is_listed, split_words};
use crate::{Column, DecimalSeparator, Errors, Row, SheetError};

/// The rows below the header of a CSV file or worksheet.
#[derive(Debug)]
pub struct Table {
    /// The requested columns that the header has.
    columns: Vec<(&'static str, Header)>,
    other_headers: Vec<Header>,
    rows: Vec<GridRow>,
    /// The name of the worksheet.
    pub(crate) name: String,
    /// The titles, and then the header.
    leading_rows: Vec<GridRow>,
    title_count: usize,
    /// The footnotes, and the other rows below the header that have no requested column.
    note_rows: Vec<GridRow>,
    footnote_numbers: Vec<u32>,
    /// The visible worksheets without the header.
    pub(crate) other_grids: Vec<Grid>,
    /// The paragraphs of the workbook's text boxes.
    pub(crate) box_texts: std::sync::Arc<[String]>,
    stale_formulas: Vec<(Position, String)>,
    pub(crate) is_comma_delimited: bool,
    /// The number of fields in the header of a CSV file.
    pub(crate) header_field_count: u32,
    pub(crate) last_required_index: u32,
    /// The most frequent number of fields in the other records, or the lowest such number.
    pub(crate) usual_field_count: u32,
}

fn count_fields(rows: &[GridRow]) -> u32 {
    rows.iter().map(|row| row.field_count).max().unwrap_or(0)
}

fn get_record_shape(grid: &Grid, header: &HeaderMatch, columns: &[Column]) -> RecordShape {
    let required = columns.iter().filter(|column| column.is_required);
    RecordShape {
        field_count: count_fields(&grid.rows[header.row_indices.clone()]) as usize,
        required_indices: required
            .flat_map(|column| column.select_headers(&header.headers))
            .map(|index| header.headers[index].column_index as usize)
            .collect(),
    }
}

/// Returns each worksheet, or the text split at each delimiter up to the first that gives a header.
fn read_grids(
    bytes: &[u8],
    columns: &[Column],
    max_size: usize,
) -> Result<Vec<(Grid, HeaderMatch)>, SheetError> {
    if bytes.len() > max_size {
        return Err(SheetError::new(format!(
            "the file is larger than {max_size} bytes"
        )));
    }
    if bytes.starts_with(b"\xd0\xcf\x11\xe0") {
        return Err(SheetError::new(
            "the file is an xls workbook or has a password; save it as xlsx or CSV, without one",
        ));
    }
    let match_grid = |grid| {
        let header = find_header(&grid, columns);
        (grid, header)
    };
    if bytes.starts_with(b"PK\x03\x04") {
        let mut grids = read_workbook(bytes, max_size)?;
        if grids.len() > 1 {
            grids.retain(|grid| !is_past_period(&grid.name));
        }
        return Ok(grids.into_iter().map(match_grid).collect());
    }
    let (text, mut grids) = (decode_text(bytes), Vec::new());
    for delimiter in *b",;\t|" {
        let (grid, header) = match_grid(read_delimited(
            &text,
            delimiter,
            HEADER_SEARCH_ROW_COUNT,
            max_size,
            None,
        )?);
        if header.is_complete() {
            let shape = get_record_shape(&grid, &header, columns);
            return Ok(vec![(
                read_delimited(&text, delimiter, usize::MAX, max_size, Some(&shape))?,
                header,
            )]);
        }
        grids.push((grid, header));
    }
    Ok(grids)
}

pub(crate) fn create_ambiguity_error(
    column: Column,
    first: &Header,
    second: &Header,
) -> SheetError {
    let (name, first_cell) = (
        column.name,
        format_cell_name(first.row_number, first.column_index),
    );
    let message = format!(
        "both {:?} and {:?} in {first_cell} can be the {name} column; title the right one {name:?}, and delete the other or add \"reference\" to its title",
        second.title, first.title
    );
    SheetError::at_cell(second.row_number, second.column_index, message)
}

fn create_missing_header_error(grids: &[(Grid, HeaderMatch)], columns: &[Column]) -> SheetError {
    let required = columns.iter().filter(|column| column.is_required);
    let names: Vec<_> = required.map(|column| column.name).collect();
    let mut message = format!("no header row has the columns {}", names.join(", "));
    let closest = grids
        .iter()
        .map(|(_, header)| header)
        .min_by_key(|header| header.missing_names.len());
    if let Some(HeaderMatch {
        headers,
        missing_names,
        ..
    }) = closest
        && let Some(first) = headers.first()
    {
        message += &format!(
            ": row {} lacks {}",
            first.row_number,
            missing_names.join(", ")
        );
        if let Some(header) = headers.iter().find(|header| header.is_reference()) {
            message += &format!(
                "; {:?} is taken to be for reference only, so rename the column to use",
                header.title
            );
        }
    }
    SheetError::new(message)
}

/// Returns whether `row` is one sentence or states the currency, and so cannot be an incomplete row of data.
fn is_sentence(row: &GridRow) -> bool {
    let text = row.find_single_cell().and_then(Cell::as_text);
    let has_label = row.cells[0]
        .as_text()
        .is_some_and(|label| is_listed(label, "currency currency:"));
    has_label
        || text.is_some_and(|text| {
            let word_count = text
                .split_whitespace()
                .filter(|word| word.contains(char::is_alphabetic))
                .count();
            word_count >= 3 || text.starts_with(['*', '†']) || text.contains(": ")
        })
}

/// Returns whether `text` is the label of a row such as `Grand total`.
pub(crate) fn is_total_label(text: &str) -> bool {
    let mut words = split_words(text).skip_while(|word| is_listed(word, "grand sub"));
    words
        .next()
        .is_some_and(|word| is_listed(word, "total totals subtotal sum average count"))
        && words.all(|word| !word.contains(|character: char| character.is_ascii_digit()))
}

/// Returns the index of the first of the footnotes that end `rows`. These are sentences, totals,
/// and after a blank row, any rows with fewer cells than half the number of `required_indices`.
fn find_footnotes(rows: &[GridRow], required_indices: &[u32]) -> usize {
    let is_total = |row: &GridRow| {
        let missing = required_indices
            .iter()
            .filter(|index| row.find_cell(**index).is_none());
        row.cells[0].as_text().is_some_and(is_total_label) && missing.count() >= 2
    };
    let is_note = |row: &GridRow| is_sentence(row) || is_total(row);
    let is_sparse = |row: &GridRow| {
        2 * row.cells.iter().filter(|cell| !cell.is_merged_left).count() < required_indices.len()
    };
    let last_data_index = rows
        .iter()
        .rposition(|row| !is_note(row) && !is_sparse(row));
    let first_index = last_data_index.map_or(0, |index| index + 1);
    let is_separated =
        |index: &usize| *index > 0 && rows[*index].number > rows[*index - 1].number + 1;
    let end = (first_index..rows.len())
        .find(is_separated)
        .unwrap_or(rows.len());
    let last_index = rows[..end].iter().rposition(|row| !is_note(row));
    last_index.map_or(0, |index| index + 1)
}

impl Table {
    /// Reads an xlsx workbook, or text delimited by commas, semicolons, tabs or `|`.
    ///
    /// The header is the first row, or pair of rows, that has every required column. Rows above it,
    /// blank rows, repetitions of it, and footnotes below the table are ignored.
    pub fn read(bytes: &[u8], columns: &[Column]) -> Result<Self, Errors> {
        Self::read_with_limit(bytes, columns, MAX_FILE_SIZE)
    }

    /// As [`Self::read`], where the file and the text of its cells can each have `max_size` bytes.
    pub(crate) fn read_with_limit(
        bytes: &[u8],
        columns: &[Column],
        max_size: usize,
    ) -> Result<Self, Errors> {
        let (mut found, others): (Vec<_>, Vec<_>) = read_grids(bytes, columns, max_size)?
            .into_iter()
            .partition(|(_, header)| header.is_complete());
        let (grid, header) = found
            .pop()
            .ok_or_else(|| create_missing_header_error(&others, columns))?;
        if let Some((other, _)) = found.first() {
            let (first, second) = (&other.name, &grid.name);
            let message = format!(
                "worksheets {first:?} and {second:?} both have the header; delete or hide one"
            );
            return Err(SheetError::new(message).into());
        }
        if !grid.quote_errors.0.is_empty() {
            return Err(grid.quote_errors);
        }
        // The other grids of a text have no name, and are the same rows with another delimiter.
        let other_grids = others.into_iter().map(|(grid, _)| grid);
        Ok(Self {
            other_grids: other_grids.filter(|grid| !grid.name.is_empty()).collect(),
            ..Self::from_grid(grid, header, columns)?
        })
    }

    fn from_grid(
        mut grid: Grid,
        header: HeaderMatch,
        requested: &[Column],
    ) -> Result<Self, Errors> {
        let HeaderMatch {
            row_indices,
            mut headers,
            ..
        } = header;
        for header in &mut headers {
            header.is_hidden = grid
                .hidden_columns
                .iter()
                .any(|range| range.contains(&header.column_index));
        }
        let mut rows = grid.rows.split_off(row_indices.end);
        let header_rows = &grid.rows[row_indices.start..];
        // A title that is merged over several columns names only those with values of their own.
        headers.retain(|header| {
            let is_merged_left =
                |row: &GridRow| Some(row.find_cell(header.column_index)?.is_merged_left);
            !header_rows
                .iter()
                .chain(&rows)
                .filter_map(is_merged_left)
                .all(|is_merged| is_merged)
        });
        let (mut columns, mut errors) = (Vec::new(), Errors::default());
        for column in requested {
            match column.select_headers(&headers)[..] {
                [] => {}
                [index] => columns.push((column.name, headers.remove(index))),
                [first, second, ..] => {
                    errors.add(create_ambiguity_error(
                        *column,
                        &headers[first],
                        &headers[second],
                    ));
                }
            }
        }

        rows.retain(|row| header_rows.iter().all(|header| row.cells != header.cells));
        let is_required = |name| {
            requested
                .iter()
                .any(|column| column.is_required && column.name == name)
        };
        let required_indices = Vec::from_iter(
            columns
                .iter()
                .filter(|(name, _)| is_required(*name))
                .map(|(_, header)| header.column_index),
        );
        let footnotes = rows.split_off(find_footnotes(&rows, &required_indices));
        let has_cell = |row: &GridRow, predicate: fn(&Cell) -> bool| {
            columns
                .iter()
                .filter_map(|(_, header)| row.find_cell(header.column_index))
                .any(predicate)
        };
        let mut note_rows = Vec::from_iter(rows.extract_if(.., |row| !has_cell(row, |_| true)));
        // A row that only continues the merged cells of the one above is part of that row.
        rows.retain(|row| has_cell(row, |cell| !cell.is_merged_up));
        let footnote_numbers = footnotes.iter().map(|row| row.number).collect();
        note_rows.extend(footnotes);
        let mut frequencies = BTreeMap::<_, usize>::new();
        for row in &rows {
            *frequencies.entry(row.field_count).or_default() += 1;
        }
        let usual = frequencies
            .into_iter()
            .rev()
            .max_by_key(|(_, frequency)| *frequency);
        errors.into_result(Self {
            is_comma_delimited: grid.is_comma_delimited,
            footnote_numbers,
            other_grids: Vec::new(),
            box_texts: grid.box_texts,
            stale_formulas: grid.stale_formulas,
            header_field_count: count_fields(header_rows),
            last_required_index: required_indices.into_iter().max().unwrap_or(0),
            name: grid.name,
            leading_rows: grid.rows,
            title_count: row_indices.start,
            note_rows,
            usual_field_count: usual.map_or(0, |(field_count, _)| field_count),
            columns,
            other_headers: headers,
            rows,
        })
    }

    /// Iterates over the rows in which any of the requested columns is not blank.
    pub fn rows(&self) -> impl ExactSizeIterator<Item = Row<'_>> {
        self.rows.iter().map(|row| Row::new(self, row))
    }

    /// Iterates over the titles and the header.
    pub(crate) fn leading_rows(&self) -> impl Iterator<Item = Row<'_>> {
        self.leading_rows.iter().map(|row| Row::new(self, row))
    }

    pub(crate) fn title_rows(&self) -> impl Iterator<Item = Row<'_>> {
        self.leading_rows().take(self.title_count)
    }

    /// Iterates over the rows below the header that are not among [`Self::rows`].
    pub(crate) fn note_rows(&self) -> impl Iterator<Item = Row<'_>> {
        self.note_rows.iter().map(|row| Row::new(self, row))
    }

    /// Iterates over the rows in which a reader must not overlook data.
    pub(crate) fn ignored_rows(&self) -> impl Iterator<Item = Row<'_>> {
        self.leading_rows().chain(self.note_rows())
    }

    /// Returns the rows below the header in order, each with whether it is among [`Self::note_rows`].
    pub(crate) fn list_body_rows(&self) -> Vec<(Row<'_>, bool)> {
        let notes = self.note_rows().map(|row| (row, true));
        let mut rows = Vec::from_iter(self.rows().map(|row| (row, false)).chain(notes));
        rows.sort_by_key(|(row, _)| row.number());
        rows
    }

    /// Returns the formula at `position` if its result is unknown.
    pub(crate) fn find_stale_formula(&self, position: Position) -> Option<&str> {
        let formulas = &self.stale_formulas;
        let index = formulas.binary_search_by_key(&position, |(position, _)| *position);
        Some(&formulas[index.ok()?].1)
    }

    /// The number of the header's last row.
    pub(crate) fn header_number(&self) -> u32 {
        self.leading_rows.last().map_or(0, |row| row.number)
    }

    /// Returns the index of the first requested column, which identifies a row.
    pub(crate) fn get_id_index(&self) -> Option<u32> {
        self.columns.first().map(|(_, header)| header.column_index)
    }

    pub(crate) fn get_header(&self, column: Column) -> Option<&Header> {
        let found = self.columns.iter().find(|(name, _)| *name == column.name);
        found.map(|(_, header)| header)
    }

    /// The columns with a title that were not requested.
    pub(crate) fn other_headers(&self) -> &[Header] {
        &self.other_headers
    }

    pub(crate) fn is_requested(&self, column_index: u32) -> bool {
        self.columns
            .iter()
            .any(|(_, header)| header.column_index == column_index)
    }

    /// Returns the header of a column that was not requested, unless it has no title.
    pub(crate) fn find_other_header(&self, column_index: u32) -> Option<&Header> {
        let index = self
            .other_headers
            .binary_search_by_key(&column_index, |header| header.column_index);
        self.other_headers.get(index.ok()?)
    }

    /// Returns the indices of the columns that are not blank.
    pub(crate) fn list_used_columns(&self) -> BTreeSet<u32> {
        let mut indices = BTreeSet::new();
        indices.extend(
            self.rows
                .iter()
                .flat_map(|row| &row.cells)
                .map(|cell| cell.column_index),
        );
        indices
    }

    /// Describes what is used although it is hidden, and which rows below the header are ignored.
    /// `items` says what the rows are, such as `lanes`.
    pub(crate) fn list_warnings(&self, items: &str) -> Vec<String> {
        let hidden_rows = self.rows.iter().filter(|row| row.is_hidden);
        let inner_notes = &self.note_rows[..self.note_rows.len() - self.footnote_numbers.len()];
        let describe_rows = |(numbers, kind): (Vec<u32>, &str)| {
            Some(format!(
                "{kind}: {}, from row {} on",
                numbers.len(),
                numbers.first()?
            ))
        };
        let hidden_columns = self.columns.iter().filter(|(_, header)| header.is_hidden);
        [
            (
                hidden_rows.map(|row| row.number).collect(),
                &*format!("hidden rows taken as {items}"),
            ),
            (
                inner_notes.iter().map(|row| row.number).collect(),
                "rows ignored as notes",
            ),
            (self.footnote_numbers.clone(), "rows ignored as footnotes"),
        ]
        .into_iter()
        .filter_map(describe_rows)
        .chain(hidden_columns.map(|(name, header)| {
            format!("column {:?} is hidden, but is used as {name}", header.title)
        }))
        .collect()
    }

    /// Returns whether the records of a CSV file usually end before a requested column.
    pub(crate) fn is_usually_truncated(&self) -> bool {
        self.columns
            .iter()
            .any(|(_, header)| header.column_index >= self.usual_field_count)
    }

    /// Returns the decimal separator of the amounts in `columns`, if all that show one agree.
    pub(crate) fn detect_separator(&self, columns: &[Column]) -> Option<DecimalSeparator> {
        let cells = self.rows().flat_map(|row| {
            columns
                .iter()
                .filter_map(move |column| row.find_cell(*column))
        });
        let mut separators = cells.filter_map(Cell::as_text).filter_map(detect_separator);
        let first = separators.next()?;
        separators.all(|other| other == first).then_some(first)
    }
}
