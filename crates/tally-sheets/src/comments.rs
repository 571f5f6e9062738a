//! Finds the rows that `#` or `//` comments out, which a spreadsheet would still count.

use crate::identifiers::IdShapes;
use crate::{Row, SheetError, Table};

/// Returns whether `text` starts like a comment.
pub fn has_comment_marker(text: &str) -> bool {
    text.starts_with('#') || text.starts_with("//")
}

fn get_first_text<'a>(row: Row<'a>) -> &'a str {
    let text = row.find_cell_at(0).and_then(|cell| cell.as_text());
    text.unwrap_or_default()
}

pub(crate) struct CommentChecker {
    id_index: Option<u32>,
    /// Whether every row starts with a marker, which is then a part of the values.
    is_marker_usual: bool,
}

impl CommentChecker {
    pub fn new(table: &Table) -> Self {
        Self {
            id_index: table.get_id_index(),
            is_marker_usual: (table.rows()).all(|row| has_comment_marker(get_first_text(row))),
        }
    }

    /// Refuses a `row` that is commented out. `remedy` says how to leave it out.
    ///
    /// A marker before an id counts only if the `id_shapes` are given, and `#1002` only if `1002` fits them.
    pub fn check_row(
        &self,
        row: Row,
        id_shapes: Option<&IdShapes>,
        remedy: &str,
    ) -> Result<(), SheetError> {
        let (text, is_id) = (get_first_text(row), self.id_index == Some(0));
        let is_comment = match text.strip_prefix('#') {
            _ if self.is_marker_usual || is_id && id_shapes.is_none() => false,
            Some(rest) if rest.starts_with(|first: char| first.is_ascii_digit()) => {
                is_id
                    && id_shapes.is_some_and(|shapes| {
                        shapes.has_match(rest) || shapes.has_plain_match(rest)
                    })
            }
            // A spreadsheet writes its errors as `#N/A` or `#REF!`.
            Some(rest) => rest != "N/A" && !rest.ends_with(['!', '?']),
            None => has_comment_marker(text),
        };
        if is_comment {
            let message = format!(
                "the row seems to be commented out, but would count; {remedy}, or remove the marker"
            );
            return Err(SheetError::at_cell(row.number(), 0, message));
        }
        Ok(())
    }
}
