//! Reads sheets, with errors that name their file and cell.

use std::fmt;
use std::path::Path;

use serde::Serialize;
use tally_sheets::{Errors, MAX_FILE_SIZE, SheetError};

use crate::files::read_file;

/// One fault in an input file.
#[derive(Debug, Serialize)]
struct InputError {
    file: String,
    #[serde(flatten)]
    error: SheetError,
}

/// All faults in the input files of a command. `--json` prints every one.
#[derive(Debug, Default, Serialize)]
pub struct InputErrors(Vec<InputError>);

impl InputErrors {
    /// The number of faults in the text form.
    const DISPLAY_LIMIT: usize = 200;

    /// Adds a fault of the whole file at `path`.
    pub fn add_error(&mut self, path: &Path, message: impl fmt::Display) {
        self.add_errors(path, SheetError::new(format!("{message:#}")).into());
    }

    /// Adds the `errors` of the sheet at `path`.
    pub fn add_errors(&mut self, path: &Path, errors: Errors) {
        let file = path.display().to_string();
        self.0.extend(errors.0.into_iter().map(|error| InputError {
            file: file.clone(),
            error,
        }));
    }

    /// Returns what `parse` makes of the file at `path`, or adds its faults and returns the default.
    pub fn read_sheet<T: Default>(
        &mut self,
        path: &Path,
        parse: impl FnOnce(&[u8]) -> Result<T, Errors>,
    ) -> T {
        self.read_sheet_with_limit(path, MAX_FILE_SIZE, parse)
    }

    /// As [`Self::read_sheet`], for a file of at most `max_size` bytes.
    pub fn read_sheet_with_limit<T: Default>(
        &mut self,
        path: &Path,
        max_size: usize,
        parse: impl FnOnce(&[u8]) -> Result<T, Errors>,
    ) -> T {
        let bytes = read_file(path, max_size as u64);
        let bytes =
            bytes.map_err(|error| SheetError::new(format!("cannot read it: {error}")).into());
        let result = bytes.and_then(|bytes| parse(&bytes));
        result
            .map_err(|errors| self.add_errors(path, errors))
            .unwrap_or_default()
    }

    /// Fails if any fault was added.
    pub fn into_result(self) -> Result<(), Self> {
        if self.0.is_empty() { Ok(()) } else { Err(self) }
    }
}

impl fmt::Display for InputErrors {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let [InputError { file, error }] = &self.0[..] {
            return write!(formatter, "{file}: {error}");
        }
        write!(formatter, "the input has {} errors", self.0.len())?;
        for InputError { file, error } in self.0.iter().take(Self::DISPLAY_LIMIT) {
            write!(formatter, "\n  {file}: {error}")?;
        }
        match self.0.len().saturating_sub(Self::DISPLAY_LIMIT) {
            0 => Ok(()),
            count => write!(formatter, "\n  and {count} more; --json lists all"),
        }
    }
}

impl std::error::Error for InputErrors {}
