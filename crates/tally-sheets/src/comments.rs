//! Finds the rows that `#` or `//` comments out, which a spreadsheet would still count.

use crate::identifiers::IdShapes;
use crate::{Row, SheetError, Table};

/// Returns whether `text` starts like a comment.
pub fn has_comment_marker(text: &str) -> bool {
    text.starts_with('#') || text.starts_with("//")
}

fn get_text<'a>(row: Row<'a>, index: u32) -> &'a str {
    let text = row.find_cell_at(index).and_then(|cell| cell.as_text());
    text.unwrap_or_default()
}

pub(crate) struct CommentChecker {
    id_index: Option<u32>,
    /// The first column and the id's, unless a marker is in every row and so a part of the values.
    checked_indices: Vec<u32>,
}

impl CommentChecker {
    pub fn new(table: &Table) -> Self {
        let id_index = table.get_id_index();
        let mut checked_indices = Vec::from_iter([0].into_iter().chain(id_index));
        checked_indices.dedup();
        checked_indices
            .retain(|index| !(table.rows()).all(|row| has_comment_marker(get_text(row, *index))));
        Self {
            id_index,
            checked_indices,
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
        let is_comment = |&index: &u32| {
            let (text, is_id) = (get_text(row, index), self.id_index == Some(index));
            match text.strip_prefix('#') {
                _ if is_id && id_shapes.is_none() => false,
                Some(rest) if rest.starts_with(|first: char| first.is_ascii_digit()) => {
                    is_id
                        && id_shapes.is_some_and(|shapes| {
                            shapes.has_match(rest) || shapes.has_plain_match(rest)
                        })
                }
                // A spreadsheet writes its errors as `#N/A` or `#REF!`.
                Some(rest) => rest != "N/A" && !rest.ends_with(['!', '?']),
                None => has_comment_marker(text),
            }
        };
        if let Some(index) = self.checked_indices.iter().copied().find(is_comment) {
            let message = format!(
                "the row seems to be commented out, but would count; {remedy}, or remove the marker"
            );
            return Err(SheetError::at_cell(row.number(), index, message));
        }
        Ok(())
    }
}
