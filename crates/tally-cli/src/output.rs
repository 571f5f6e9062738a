//! Results on standard output, as text or JSON, and progress on standard error.
//!
//! Write errors are ignored, so that a closed pipe (`tally ... | head`) is not a panic.

use std::io::{IsTerminal, Write};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use serde::Serialize;
use tally_protocol::{Lane, Manifest, NodeId};

use crate::exit::ExitStatus;
use crate::input_errors::InputErrors;
use crate::lane_errors::LaneErrors;

/// Prints in the format that the user chose.
#[derive(Clone, Copy, Debug)]
pub struct Output {
    is_json: bool,
    /// The prefix of the messages of a background task, which shows no progress and asks nothing.
    task_name: Option<&'static str>,
}

impl Output {
    /// Returns an output that prints JSON if `is_json` is set, and text otherwise.
    pub fn new(is_json: bool) -> Self {
        Self {
            is_json,
            task_name: None,
        }
    }

    /// Returns the output of a background task. `name` is never freed, so call this once for each.
    pub fn for_task(self, name: &str) -> Self {
        Self {
            task_name: Some(name.to_owned().leak()),
            ..self
        }
    }

    /// Whether `--json` was given.
    pub fn is_json(&self) -> bool {
        self.is_json
    }

    /// Prints a command's result: `value` as JSON, or the text that `format_text` returns.
    pub fn print_result(&self, value: &impl Serialize, format_text: impl FnOnce() -> String) {
        let text = if self.is_json {
            serde_json::to_string_pretty(value).expect("results have string keys")
        } else {
            escape_lines(format_text().trim_end())
        };
        let _ = writeln!(std::io::stdout(), "{text}");
    }

    /// Prints a message on standard error, in both formats.
    pub fn print_message(&self, message: &str) {
        let prefix = (self.task_name).map_or(String::new(), |name| escape_text(name) + ": ");
        let _ = writeln!(std::io::stderr(), "{prefix}{}", escape_lines(message));
    }

    /// Asks `question` and returns the answer, or `None` if standard input is not a terminal.
    pub fn ask_confirmation(&self, question: &str) -> Option<bool> {
        (self.task_name.is_none() && std::io::stdin().is_terminal()).then(|| {
            self.print_message(&format!("{question} [y/N]"));
            let mut answer = String::new();
            _ = std::io::stdin().read_line(&mut answer);
            matches!(answer.trim().to_lowercase().as_str(), "y" | "yes")
        })
    }

    /// Prints the error that ends a command.
    pub fn print_error(&self, error: &anyhow::Error) {
        let message = format!("{error:#}");
        if self.is_json {
            let status = ExitStatus::from_error(error);
            let mut value = serde_json::json!({ "error": { "code": status, "message": message } });
            if let Some(errors) = error.downcast_ref::<InputErrors>() {
                value["error"]["input_errors"] = serde_json::json!(errors);
            }
            if let Some(LaneErrors { errors, .. }) = ExitStatus::find_cause(error) {
                value["error"]["lane_errors"] = serde_json::json!(errors);
            }
            self.print_result(&value, String::new);
        } else {
            self.print_message(&format!("error: {message}"));
        }
    }

    /// Starts reporting long work. Nothing is shown for work that ends within the first interval.
    pub fn start_progress(&self, label: &str) -> Progress {
        Progress {
            label: label.to_owned(),
            is_hidden: self.task_name.is_some(),
            is_terminal: self.task_name.is_none() && std::io::stderr().is_terminal(),
            start_time: Instant::now(),
            last_report_time: Mutex::new(Instant::now()),
        }
    }
}

/// One line of progress on standard error. A terminal redraws it, and erases it on drop.
#[derive(Debug)]
pub struct Progress {
    label: String,
    is_hidden: bool,
    is_terminal: bool,
    start_time: Instant,
    last_report_time: Mutex<Instant>,
}

impl Progress {
    const ERASE_LINE: &str = "\r\x1b[K";

    /// Reports that `completed` of `total` units are done.
    pub fn set_fraction(&self, completed: u64, total: u64) {
        self.set_text(&format!(
            "{}%",
            u128::from(completed) * 100 / u128::from(total.max(1))
        ));
    }

    /// Reports `text`, at most ten times a second on a terminal. Elsewhere each report is a line,
    /// so the interval grows from two seconds with the elapsed time: an hour takes about 30 lines.
    pub fn set_text(&self, text: &str) {
        let interval = match self.is_terminal {
            true => Duration::from_millis(100),
            false => Duration::from_secs(2).max(self.start_time.elapsed() / 5),
        };
        let mut last_time = self
            .last_report_time
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        if self.is_hidden || last_time.elapsed() < interval {
            return;
        }
        *last_time = Instant::now();
        let (prefix, suffix) = if self.is_terminal {
            (Self::ERASE_LINE, "")
        } else {
            ("", "\n")
        };
        let _ = write!(
            std::io::stderr(),
            "{prefix}{}: {}{suffix}",
            self.label,
            escape_text(text)
        );
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        if self.is_terminal {
            let _ = write!(std::io::stderr(), "{}", Self::ERASE_LINE);
        }
    }
}

/// Escapes control characters and bidirectional overrides, so that `text` is one inert line.
pub fn escape_text(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        let is_override = matches!(character, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        if character.is_control() || is_override {
            escaped.extend(character.escape_default());
        } else {
            escaped.push(character);
        }
    }
    escaped
}

fn escape_lines(text: &str) -> String {
    text.lines().map(escape_text).collect::<Vec<_>>().join("\n")
}

/// Returns an indented line for each label that has a value, with every value escaped.
pub fn format_fields<'a>(fields: impl IntoIterator<Item = (&'a str, Option<String>)>) -> String {
    let format_field = |(label, value): (_, Option<String>)| {
        Some(format!("  {label:<13} {}\n", escape_text(&value?)))
    };
    fields.into_iter().filter_map(format_field).collect()
}

/// Returns a text such as `nodes 2, 5 to 9` for ascending `nodes`, or `None` without nodes.
pub fn format_nodes(nodes: impl IntoIterator<Item = NodeId>) -> Option<String> {
    let numbers: Vec<_> = nodes.into_iter().map(|node| u32::from(node.0)).collect();
    let format_run = |run: &[u32]| match run {
        [first, _, .., last] => vec![format!("{first} to {last}")],
        _ => run.iter().map(u32::to_string).collect(),
    };
    let runs: Vec<_> = numbers
        .chunk_by(|left, right| left + 1 == *right)
        .flat_map(format_run)
        .collect();
    let noun = if numbers.len() == 1 { "node" } else { "nodes" };
    (!numbers.is_empty()).then(|| format!("{noun} {}", runs.join(", ")))
}

/// Returns `rows` under `header` in left-aligned columns, with every cell escaped.
pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    format_columns(&header, rows.into_iter().map(Vec::from))
}

/// As [`format_table`], for a number of columns that is not constant.
pub fn format_columns(header: &[&str], rows: impl IntoIterator<Item = Vec<String>>) -> String {
    let escape_row = |row: Vec<String>| Vec::from_iter(row.iter().map(|cell| escape_text(cell)));
    let header_row = header.iter().map(|title| escape_text(title)).collect();
    let rows: Vec<_> = std::iter::once(header_row)
        .chain(rows.into_iter().map(escape_row))
        .collect();
    let get_width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max();
    let widths: Vec<_> = (0..header.len()).filter_map(get_width).collect();
    let format_row = |row: &Vec<String>| {
        let pad_cell = |(cell, width): (&String, usize)| {
            cell.clone() + &" ".repeat(width + 2 - cell.chars().count())
        };
        row.iter()
            .zip(widths.iter().copied())
            .map(pad_cell)
            .collect::<String>()
            .trim_end()
            .to_owned()
            + "\n"
    };
    rows.iter().map(format_row).collect()
}

/// Returns a table with each lane's id and route, the columns of `titles`, and its other terms.
pub fn format_lane_table<'a, const N: usize>(
    manifest: &Manifest,
    titles: [&str; N],
    rows: impl IntoIterator<Item = (&'a Lane, [String; N])>,
) -> String {
    let has_currency = manifest.lanes.iter().any(|lane| !lane.currency.is_empty());
    let mut header = [&["lane_id", "origin", "destination"][..], &titles].concat();
    let has_units = !manifest.find_max_units().is_one();
    header.extend(has_units.then_some("max_units"));
    header.extend(has_currency.then_some("currency"));
    header.extend(manifest.detail_names.iter().map(String::as_str));
    let format_row = |(lane, cells): (&Lane, [String; N])| {
        let terms = has_currency
            .then_some(&lane.currency)
            .into_iter()
            .chain(&lane.details);
        [&lane.id, &lane.origin, &lane.destination]
            .into_iter()
            .chain(&cells)
            .chain(&has_units.then(|| lane.max_units.to_string()))
            .chain(terms)
            .cloned()
            .collect()
    };
    format_columns(&header, rows.into_iter().map(format_row))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn terminal_control_sequences_are_escaped() {
        assert_eq!(escape_text("a\x1b[2J\n\u{202e}ü"), r"a\u{1b}[2J\n\u{202e}ü");
        assert_eq!(escape_lines("a\nb\rc"), "a\nb\\rc");
    }

    #[test]
    fn runs_of_nodes_are_abbreviated() {
        assert_eq!(
            format_nodes([1, 2, 4, 5, 6, 9].map(NodeId)).unwrap(),
            "nodes 1, 2, 4 to 6, 9"
        );
        assert_eq!(format_nodes([]), None);
    }

    #[test]
    fn table_columns_are_aligned() {
        let rows = [
            ["Zürich".to_owned(), "1".to_owned()],
            ["a\n".to_owned(), String::new()],
        ];
        assert_eq!(
            format_table(["lane", "bids"], rows),
            "lane    bids\nZürich  1\na\\n\n"
        );
    }
}
