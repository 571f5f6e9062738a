//! Errors that name their cell, collected so that a person sees all of them at once.

use std::fmt;

use serde::Serialize;

/// One fault in a sheet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SheetError {
    /// The cell, such as `C7`, or `None` for a fault of the whole file.
    pub cell: Option<String>,
    /// The lane of the cell's row, if that is a known lane of a price sheet.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lane_id: Option<String>,
    /// The cause, and the fix where one is known.
    pub message: String,
}

impl SheetError {
    /// Returns an error about the whole file.
    pub fn new(message: impl Into<String>) -> Self {
        Self {
            cell: None,
            lane_id: None,
            message: message.into(),
        }
    }

    pub(crate) fn at_cell(row_number: u32, column_index: u32, message: impl Into<String>) -> Self {
        Self {
            cell: Some(format_cell_name(row_number, column_index)),
            ..Self::new(message)
        }
    }

    pub(crate) fn with_lane(self, lane_id: &str) -> Self {
        Self {
            lane_id: Some(lane_id.to_owned()),
            ..self
        }
    }
}

/// Returns a spreadsheet's name for a cell. Rows count from 1 and columns from 0.
pub(crate) fn format_cell_name(row_number: u32, column_index: u32) -> String {
    let indices = std::iter::successors(Some(column_index), |index| (index / 26).checked_sub(1));
    let letters: Vec<_> = indices
        .map(|index| char::from(b'A' + (index % 26) as u8))
        .collect();
    format!("{}{row_number}", letters.iter().rev().collect::<String>())
}

impl fmt::Display for SheetError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.cell {
            Some(cell) => write!(formatter, "cell {cell}: {}", self.message),
            None => formatter.write_str(&self.message),
        }
    }
}

impl std::error::Error for SheetError {}

/// All faults in a sheet. It displays one per line.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Errors(pub Vec<SheetError>);

impl Errors {
    /// The number of errors after which a reader stops.
    pub const MAX_COUNT: usize = 10_000;

    /// Adds `error` unless it repeats the last one, or [`Self::MAX_COUNT`] is reached.
    pub fn add(&mut self, error: SheetError) {
        let is_repeated =
            |last: &SheetError| last.cell == error.cell && last.message == error.message;
        match self.0.len() {
            _ if self.0.last().is_some_and(is_repeated) => {}
            ..Self::MAX_COUNT => self.0.push(error),
            Self::MAX_COUNT => self.0.push(SheetError::new(format!(
                "the file exceeds the limit of {} errors; later ones are not listed",
                Self::MAX_COUNT
            ))),
            _ => {}
        }
    }

    /// Returns whether further errors would be dropped.
    pub fn is_full(&self) -> bool {
        self.0.len() > Self::MAX_COUNT
    }

    /// Returns the value of `result`, or adds its error.
    pub fn record<T>(&mut self, result: Result<T, SheetError>) -> Option<T> {
        result.map_err(|error| self.add(error)).ok()
    }

    /// Returns `value` unless an error was added.
    pub fn into_result<T>(self, value: T) -> Result<T, Self> {
        if self.0.is_empty() {
            Ok(value)
        } else {
            Err(self)
        }
    }
}

impl From<SheetError> for Errors {
    fn from(error: SheetError) -> Self {
        Self(vec![error])
    }
}

impl fmt::Display for Errors {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let [error] = &self.0[..] {
            return error.fmt(formatter);
        }
        write!(formatter, "{} errors", self.0.len())?;
        self.0
            .iter()
            .try_for_each(|error| write!(formatter, "\n  {error}"))
    }
}

impl std::error::Error for Errors {}
