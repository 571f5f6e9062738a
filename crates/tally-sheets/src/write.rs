//! Writes a table as CSV or xlsx, such that no cell is evaluated as a formula.

use std::path::Path;

use rust_xlsxwriter::{DocProperties, ExcelDateTime, Format as CellFormat, Workbook, XlsxError};
use tally_protocol::Price;

use crate::escape::escape_formulas;

/// A file format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// UTF-8 with commas. Text that looks like a formula gets a leading apostrophe, which
    /// [`Table::read`](crate::Table::read) removes.
    Csv,
    /// A workbook with one worksheet. Text is stored as text, unchanged.
    Xlsx,
}

impl Format {
    /// Returns the format that the extension of `path` names.
    pub fn from_path(path: &Path) -> Result<Self, WriteError> {
        match path
            .extension()
            .map(|extension| extension.to_ascii_lowercase())
        {
            Some(extension) if extension == "csv" => Ok(Self::Csv),
            Some(extension) if extension == "xlsx" => Ok(Self::Xlsx),
            _ => Err(WriteError(format!(
                "the name {} must end in .csv or .xlsx",
                path.display()
            ))),
        }
    }
}

/// The content of a cell.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Value {
    /// Nothing.
    Blank,
    /// Text, such as an identifier.
    Text(String),
    /// A count.
    Integer(u64),
    /// An amount of money.
    Price(Price),
}

impl From<&str> for Value {
    fn from(text: &str) -> Self {
        Self::Text(text.to_owned())
    }
}

impl From<u32> for Value {
    fn from(value: u32) -> Self {
        Self::Integer(value.into())
    }
}

impl From<Price> for Value {
    fn from(price: Price) -> Self {
        Self::Price(price)
    }
}

impl<T: Into<Value>> From<Option<T>> for Value {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::Blank, Into::into)
    }
}

/// Why a table cannot be written.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot write the sheet: {0}")]
pub struct WriteError(String);

/// Returns the file with `header` and `rows`.
pub fn write_table<const N: usize>(
    format: Format,
    header: [&str; N],
    rows: impl IntoIterator<Item = [Value; N]>,
) -> Result<Vec<u8>, WriteError> {
    write_rows(format, &header, rows)
}

/// As [`write_table`], for a number of columns that is not constant.
pub fn write_rows(
    format: Format,
    header: &[&str],
    rows: impl IntoIterator<Item: IntoIterator<Item = Value>>,
) -> Result<Vec<u8>, WriteError> {
    match format {
        Format::Csv => write_csv(header, rows).map_err(|error| WriteError(error.to_string())),
        Format::Xlsx => write_xlsx(header, rows).map_err(|error| match error {
            XlsxError::RowColumnLimitError => {
                WriteError("xlsx holds at most 1,048,576 rows; use CSV".to_owned())
            }
            _ => WriteError(error.to_string()),
        }),
    }
}

fn write_csv(
    header: &[&str],
    rows: impl IntoIterator<Item: IntoIterator<Item = Value>>,
) -> csv::Result<Vec<u8>> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    writer.write_record(header.iter().copied().map(escape_formulas))?;
    for row in rows {
        writer.write_record(row.into_iter().map(|value| match value {
            Value::Blank => String::new(),
            Value::Text(text) => escape_formulas(&text),
            Value::Integer(value) => value.to_string(),
            // With three decimal places, `1.125` could be read as 1125.
            Value::Price(price) if count_decimal_places(price) == 3 => format!("{price}0"),
            Value::Price(price) => price.to_string(),
        }))?;
    }
    let bytes = writer.into_inner().map_err(|error| error.into_error())?;
    // Excel reads a file without a byte-order mark in a legacy encoding, which agrees only on ASCII.
    Ok(if bytes.is_ascii() {
        bytes
    } else {
        ["\u{feff}".as_bytes(), &bytes].concat()
    })
}

fn count_decimal_places(price: Price) -> usize {
    price
        .to_string()
        .split_once('.')
        .map_or(0, |(_, fraction)| fraction.len())
}

fn write_xlsx(
    header: &[&str],
    rows: impl IntoIterator<Item: IntoIterator<Item = Value>>,
) -> Result<Vec<u8>, XlsxError> {
    let (header_format, text_format) = (
        CellFormat::new().set_bold(),
        CellFormat::new().set_num_format("@"),
    );
    let price_format = CellFormat::new().set_num_format("0.00####");
    let mut workbook = Workbook::new();
    // With the default, the current time, equal tables would give different bytes.
    let creation_time = ExcelDateTime::from_ymd(1980, 1, 1)?;
    workbook.set_properties(&DocProperties::new().set_creation_datetime(&creation_time));
    // The default level, 6, nearly doubles the time of a large export to save 3% of its size
    // (journal/command-times.md).
    workbook.set_zip_compression_level(3);
    // Rows go through a temporary file where there is one. In memory, 3,000 curves take 0.8 GB.
    #[cfg(not(target_family = "wasm"))]
    let sheet = workbook.add_worksheet_with_low_memory()?;
    #[cfg(target_family = "wasm")]
    let sheet = workbook.add_worksheet();
    sheet
        .write_row_with_format(0, 0, header.iter().copied(), &header_format)?
        .set_freeze_panes(1, 0)?;
    let mut widths: Vec<_> = header.iter().map(|name| name.len().max(10)).collect();
    for (row, row_index) in rows.into_iter().zip(1..) {
        for ((value, width), column_index) in row.into_iter().zip(&mut widths).zip(0..) {
            match value {
                Value::Blank => continue,
                Value::Text(text) => {
                    *width = text.chars().count().max(*width);
                    sheet.write_string_with_format(row_index, column_index, text, &text_format)?
                }
                Value::Integer(value) => {
                    sheet.write_number(row_index, column_index, value as f64)?
                }
                Value::Price(price) => match price.to_string().parse::<f64>() {
                    // A number keeps 15 digits. A longer price stays exact as text.
                    Ok(number) if price.0 < 10u64.pow(15) => sheet.write_number_with_format(
                        row_index,
                        column_index,
                        number,
                        &price_format,
                    )?,
                    _ => sheet.write_string(row_index, column_index, price.to_string())?,
                },
            };
        }
    }
    for (width, column_index) in widths.into_iter().zip(0..) {
        sheet.set_column_width(column_index, width.min(66) as f64 + 2.0)?;
    }
    workbook.save_to_buffer()
}
