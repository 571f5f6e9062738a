//! Turns the bytes of a CSV or xlsx file into the cells that a person sees, before any header is
//! known. Every allocation is charged to a [`Budget`], since a small workbook can expand greatly.

mod delimited;
mod formula;
mod layout;
mod markup;
mod number_format;
mod package;
mod quotes;
mod workbook;

use std::sync::Arc;

pub(crate) use self::delimited::{decode_text, read_delimited};
pub(crate) use self::formula::list_literals;
use self::markup::CellRange;
pub(crate) use self::markup::Position;
use self::number_format::FormatCode;
pub(crate) use self::number_format::NumberFormat;
pub(crate) use self::quotes::RecordShape;
pub(crate) use self::workbook::read_workbook;
use crate::money::is_amount;
use crate::{Errors, SheetError};

/// The largest file that is read, except for receipts. A roster of 500,000 carriers takes about 45 MB.
pub const MAX_FILE_SIZE: usize = 128 << 20;
/// The most rows that are not blank in one file.
const MAX_ROW_COUNT: usize = 600_000;
/// The most cells that are not blank in one file.
const MAX_CELL_COUNT: usize = 5_000_000;
/// The width of an xlsx worksheet.
const MAX_COLUMN_COUNT: u32 = 16_384;
/// The longest text in a cell, as in Excel.
const MAX_TEXT_LENGTH: usize = 32_767;
/// Longer text is not trimmed, so that whitespace that many cells share is charged to the [`Budget`].
const MAX_TRIMMED_LENGTH: usize = 1_000;

/// What a cell that is not blank holds.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Content {
    /// Text without surrounding whitespace.
    Text(Box<str>),
    /// A numeric cell of a workbook.
    Number(f64, Arc<NumberFormat>),
    /// A date or time of a workbook, in the notation of ISO 8601.
    Date(Box<str>),
    Boolean(bool),
    /// A cell without a usable value; the text says why.
    Unusable(&'static str),
}

impl Content {
    fn from_text(text: &str) -> Option<Self> {
        // The length is checked first, since one shared string can fill millions of cells.
        if text.len() > MAX_TEXT_LENGTH {
            return Some(Self::Unusable("more than 32,767 bytes of text"));
        }
        if text.len() > MAX_TRIMMED_LENGTH {
            return Some(Self::Text(text.into()));
        }
        let text = text.trim_matches(|character: char| {
            character.is_whitespace() || matches!(character, '\u{200b}' | '\u{feff}')
        });
        (!text.is_empty()).then(|| Self::Text(text.into()))
    }
}

/// Why a person may see something else in a cell than its content. It is an error if the cell is used.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum CellFault {
    StaleResult,
    PartialStrikethrough,
    ConditionalFormat,
    /// A rule can show only this many decimal places.
    ConditionalRounding(u8),
    NarrowColumn,
}

/// A cell that is not blank. Each cell of a merged range has the content of its top left cell.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Cell {
    pub column_index: u32,
    pub content: Content,
    pub fault: Option<CellFault>,
    pub is_formula: bool,
    pub is_merged_up: bool,
    pub is_merged_left: bool,
}

impl Cell {
    fn new(column_index: u32, content: Content) -> Self {
        Self {
            column_index,
            content,
            fault: None,
            is_formula: false,
            is_merged_up: false,
            is_merged_left: false,
        }
    }

    /// Returns why the cell has no usable value.
    pub fn describe_fault(&self) -> Option<&'static str> {
        if let Content::Unusable(cause) = self.content {
            return Some(cause);
        }
        Some(match self.fault? {
            CellFault::StaleResult => {
                "a formula whose stored result may be outdated; open the file in a spreadsheet, recalculate it and save it"
            }
            CellFault::PartialStrikethrough => {
                "partly struck through; delete that part, or remove the strikethrough"
            }
            CellFault::ConditionalRounding(_) => {
                "under a conditional formatting rule that can hide some of its decimal places; round it, or remove the rule"
            }
            CellFault::NarrowColumn => {
                "in a column that is too narrow to show its decimal places; widen the column, or round it"
            }
            CellFault::ConditionalFormat => {
                "under a conditional formatting rule that can strike it through, hide it or give it a unit; remove the rule"
            }
        })
    }

    /// Returns whether the cell's own format shows a digit after the first `places` decimal places.
    fn shows_digits_beyond(&self, places: u8) -> bool {
        let Content::Number(value, format) = &self.content else {
            return false;
        };
        let scaled = value * 10f64.powi(places.into());
        format.decimal_places.is_none_or(|own| own > places.into())
            && (scaled - scaled.round()).abs() > 1e-6
    }

    /// Returns whether a column of `width` characters hides some cents of a number without a fixed format.
    fn has_cents_beyond(&self, width: u8) -> bool {
        let Content::Number(value, format) = &self.content else {
            return false;
        };
        let exponent = value.abs().max(1.0).log10() as u8;
        let places = width.saturating_sub(exponent.saturating_add(2));
        format.decimal_places.is_none() && places < 2 && self.shows_digits_beyond(places)
    }

    pub fn is_amount(&self) -> bool {
        matches!(self.content, Content::Number(..)) || self.as_text().is_some_and(is_amount)
    }

    pub fn as_text(&self) -> Option<&str> {
        match &self.content {
            Content::Text(text) => Some(text),
            _ => None,
        }
    }
}

/// A row with at least one cell that is not blank.
#[derive(Clone, Debug, Default)]
pub(crate) struct GridRow {
    /// The number that a spreadsheet shows, from 1.
    pub number: u32,
    /// The number of fields in a CSV record, including blank ones. It is 0 in a workbook.
    pub field_count: u32,
    /// The first field of a CSV record that may be the rest of a value with an unquoted comma.
    pub split_index: Option<u32>,
    pub is_hidden: bool,
    /// In ascending order of column.
    pub cells: Vec<Cell>,
}

impl GridRow {
    pub fn find_cell(&self, column_index: u32) -> Option<&Cell> {
        let index = self
            .cells
            .binary_search_by_key(&column_index, |cell| cell.column_index);
        self.cells.get(index.ok()?)
    }

    /// Returns the indices in `cells` of the columns from `first_index` to `last_index`.
    fn find_cell_indices(&self, first_index: u32, last_index: u32) -> std::ops::Range<usize> {
        let [start, end] = [first_index, last_index + 1]
            .map(|bound| self.cells.partition_point(|cell| cell.column_index < bound));
        start..end
    }

    /// Returns the row's only value, as that of a subtitle.
    pub fn find_single_cell(&self) -> Option<&Cell> {
        let mut cells = self.cells.iter().filter(|cell| !cell.is_merged_left);
        cells.next().filter(|_| cells.next().is_none())
    }
}

fn find_cell(rows: &[GridRow], (number, column_index): Position) -> Option<&Cell> {
    let index = rows.binary_search_by_key(&number, |row| row.number).ok()?;
    rows[index].find_cell(column_index)
}

/// Gives `fault` to each cell in a range that has none, and returns the number of rows and cells visited.
fn set_fault(rows: &mut [GridRow], (start, end): CellRange, fault: CellFault) -> usize {
    let (first_index, mut visit_count) = (rows.partition_point(|row| row.number < start.0), 0);
    for row in rows[first_index..]
        .iter_mut()
        .take_while(|row| row.number <= end.0)
    {
        let indices = row.find_cell_indices(start.1, end.1);
        visit_count += indices.len().max(1);
        for cell in &mut row.cells[indices] {
            if !matches!(fault, CellFault::ConditionalRounding(places) if !cell.shows_digits_beyond(places))
            {
                cell.fault.get_or_insert(fault);
            }
        }
    }
    visit_count
}

/// One worksheet, or a CSV file split at one delimiter.
#[derive(Debug, Default)]
pub(crate) struct Grid {
    pub name: String,
    /// In ascending order of number.
    pub rows: Vec<GridRow>,
    pub hidden_columns: Vec<std::ops::RangeInclusive<u32>>,
    /// The formulas whose results are unknown, in ascending order.
    pub stale_formulas: Vec<(Position, String)>,
    /// The paragraphs of all text boxes of the workbook.
    pub box_texts: Arc<[String]>,
    pub is_comma_delimited: bool,
    /// The quotation marks of a CSV file that are never closed, or that join fields or rows.
    pub quote_errors: Errors,
}

fn check_limit(count: usize, limit: usize, unit: &str) -> Result<(), SheetError> {
    if count > limit {
        return Err(SheetError::new(format!(
            "the file exceeds the limit of {limit} {unit}"
        )));
    }
    Ok(())
}

/// What has been read from one file.
#[derive(Default)]
struct Budget {
    row_count: usize,
    cell_count: usize,
    text_size: usize,
    max_text_size: usize,
}

impl Budget {
    fn new(max_text_size: usize) -> Self {
        Self {
            max_text_size,
            ..Self::default()
        }
    }

    fn add_row(&mut self) -> Result<(), SheetError> {
        self.row_count += 1;
        check_limit(self.row_count, MAX_ROW_COUNT, "rows")
    }

    fn add_cells(&mut self, count: usize, text_length: usize) -> Result<(), SheetError> {
        self.cell_count += count;
        self.text_size += count * text_length;
        check_limit(self.cell_count, MAX_CELL_COUNT, "cells")?;
        check_limit(self.text_size, self.max_text_size, "bytes of text")
    }

    fn add_cell(&mut self, cell: &Cell) -> Result<(), SheetError> {
        check_limit(
            cell.column_index.saturating_add(1) as usize,
            MAX_COLUMN_COUNT as usize,
            "columns",
        )?;
        self.add_cells(1, cell.as_text().map_or(0, str::len))
    }
}
