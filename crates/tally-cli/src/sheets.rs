//! Shows a sheet's warnings, and asks for their confirmation.

use std::path::Path;

use anyhow::anyhow;
use tally_sheets::{Errors, SheetError};

use crate::exit::ExitStatus;
use crate::input_errors::InputErrors;
use crate::output::Output;

/// Prints the `warnings` of the sheet at `path`.
pub fn print_warnings(path: &Path, warnings: &[String], output: &Output) {
    for warning in warnings {
        output.print_message(&format!("Warning: {}: {warning}.", path.display()));
    }
}

/// Shows the `warnings` of the price sheet at `path`. Unless `is_confirmed`, it fails if they are not
/// confirmed on a terminal.
pub fn confirm_warnings(
    path: &Path,
    warnings: Vec<SheetError>,
    is_confirmed: bool,
    output: &Output,
) -> anyhow::Result<()> {
    if warnings.is_empty() {
        return Ok(());
    }
    let format_line = |warning| format!("Warning: {}: {warning}.", path.display());
    let text = Vec::from_iter(warnings.iter().map(format_line)).join("\n");
    if is_confirmed {
        output.print_message(&text);
        return Ok(());
    }
    match output.ask_confirmation(&format!(
        "{text}\nUse the prices regardless of these cells?"
    )) {
        Some(true) => Ok(()),
        Some(false) => Err(ExitStatus::Failed.attach(anyhow!("not confirmed; nothing was saved"))),
        None => {
            let mut errors = InputErrors::default();
            errors.add_errors(path, Errors(warnings));
            Err(anyhow::Error::new(errors).context(
                "cells need confirming: check them and pass --yes, or add \"reference\" to their columns' titles",
            ))
        }
    }
}
