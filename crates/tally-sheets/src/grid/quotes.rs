//! Finds quotation marks that were not meant to quote, such as ditto marks and inch marks. Any two
//! of them join the fields and rows between them into one field.

use std::cell::LazyCell;

use crate::identifiers::IdShapes;
use crate::money::is_amount;
use crate::words::{has_digit, has_key};

/// What the header says about the records below it.
pub(crate) struct RecordShape {
    pub field_count: usize,
    /// The indices of the required columns. The first is that of the ids.
    pub required_indices: Vec<usize>,
}

/// A field that starts with a quotation mark.
struct QuotedField<'a> {
    index: usize,
    /// The text up to the closing mark.
    text: &'a str,
    /// Whether more text follows that mark, which suggests that it opens another field.
    has_trailing_text: bool,
}

/// What the id of a record says about the ids of other records.
struct IdPattern {
    shapes: IdShapes,
    is_word: bool,
    has_space: bool,
}

impl IdPattern {
    fn new(id: &str) -> Self {
        Self {
            shapes: IdShapes::new([id].into_iter()),
            is_word: !IdShapes::is_distinctive(id) && !has_digit(id),
            has_space: id.contains(' '),
        }
    }

    /// Returns whether `text` is words, as the id is not.
    fn is_prose(&self, text: &str) -> bool {
        !self.is_word
            && text.contains(char::is_lowercase)
            && (!IdShapes::is_distinctive(text) || (text.contains(' ') && !self.has_space))
    }
}

fn is_value(text: &str) -> bool {
    is_amount(text) || has_key(text)
}

/// Returns the offset of the first quotation mark in `text` that is not doubled.
fn find_closing_quote(text: &str) -> Option<usize> {
    let mut offset = 0;
    loop {
        offset += text[offset..].find('"')?;
        if !text[offset + 1..].starts_with('"') {
            return Some(offset);
        }
        offset += 2;
    }
}

fn list_quoted_fields(record: &str, delimiter: char) -> impl Iterator<Item = QuotedField<'_>> {
    let (mut rest, mut indices) = (Some(record), 0..);
    std::iter::from_fn(move || {
        loop {
            let (field, index) = (rest?, indices.next()?);
            let Some(quoted) = field.strip_prefix('"') else {
                rest = field.split_once(delimiter).map(|(_, rest)| rest);
                continue;
            };
            let (text, after) = quoted.split_at(find_closing_quote(quoted)?);
            let mut parts = after[1..].splitn(2, delimiter);
            let has_trailing_text = !parts.next()?.trim().is_empty();
            rest = parts.next();
            return Some(QuotedField {
                index,
                text,
                has_trailing_text,
            });
        }
    })
}

/// Counts the delimiters in `text` that no space follows, as one does in prose.
fn count_delimiters(text: &str, delimiter: char) -> usize {
    let parts = text.split(delimiter).skip(1);
    parts.filter(|part| !part.starts_with(' ')).count()
}

impl RecordShape {
    /// Returns the index of the first field that has absorbed other fields. `record` is the source
    /// text of a record with `field_count` fields.
    pub(super) fn find_stray_quote(
        &self,
        record: &str,
        field_count: usize,
        delimiter: char,
    ) -> Option<usize> {
        let id_pattern = LazyCell::new(|| {
            let id = record.split(delimiter).nth(self.get_id_index());
            IdPattern::new(id.unwrap_or_default().trim().trim_matches('"'))
        });
        let is_stray = |field: &QuotedField| match field.text.contains('\n') {
            true => self.has_joined_rows(field, field_count, delimiter, &id_pattern),
            false => self.has_joined_fields(field, field_count, delimiter),
        };
        let mut fields = list_quoted_fields(record.trim_start_matches('\n'), delimiter);
        fields.find(is_stray).map(|field| field.index)
    }

    fn get_id_index(&self) -> usize {
        self.required_indices.first().copied().unwrap_or(0)
    }

    fn has_joined_fields(&self, field: &QuotedField, field_count: usize, delimiter: char) -> bool {
        let (text, missing_count) = (field.text, self.field_count.saturating_sub(field_count));
        let has_missing_fields = || {
            missing_count > 1
                && count_delimiters(text, delimiter) == missing_count
                && !is_amount(text)
        };
        missing_count > 0
            && field_count > 1
            && text.contains(delimiter)
            && (field.has_stray_boundary(delimiter) || has_missing_fields())
    }

    fn has_joined_rows(
        &self,
        field: &QuotedField,
        field_count: usize,
        delimiter: char,
        id_pattern: &IdPattern,
    ) -> bool {
        let last_required_index = self.required_indices.iter().copied().max().unwrap_or(0);
        let mut lines = field.text.split('\n').peekable();
        let first_line = lines.next().unwrap_or_default();
        let is_first_complete =
            field.index + count_delimiters(first_line, delimiter) >= last_required_index;
        let has_first_value = self.required_indices.iter().skip(1).any(|index| {
            *index > field.index
                && first_line
                    .split(delimiter)
                    .nth(index - field.index)
                    .is_some_and(is_value)
        });
        let (id_index, mut is_all_prose) = (self.get_id_index(), true);
        while let Some(line) = lines.next() {
            let is_last = lines.peek().is_none();
            let (rest_count, whole_fields) = match is_last {
                true => (
                    field_count.saturating_sub(field.index),
                    line.rsplit_once(delimiter).map_or("", |(start, _)| start),
                ),
                false => (1, line),
            };
            let has_value = |index: &usize| {
                whole_fields
                    .split(delimiter)
                    .nth(*index)
                    .is_some_and(is_value)
            };
            // The record's own id is known only if it precedes the field.
            let id = line
                .split(delimiter)
                .nth(id_index)
                .filter(|_| id_index < field.index)
                .map(str::trim);
            let is_prose = id.is_some_and(|id| id_pattern.is_prose(id));
            is_all_prose &= is_prose;
            let delimiter_count = line.matches(delimiter).count();
            let is_aligned = delimiter_count + rest_count == self.field_count
                || (is_last && field.index < last_required_index && delimiter_count >= field.index);
            let line_field_count = count_delimiters(line, delimiter) + rest_count;
            let is_wide_enough = line_field_count > last_required_index || is_aligned;
            // In `12 Main St, 60601, IL`, the number is part of the text.
            let is_sentence = is_prose
                && !has_first_value
                && line_field_count == rest_count
                && id.is_some_and(|id| id.contains(' '))
                && !has_key(line);
            if (is_first_complete
                && (has_first_value || !is_prose)
                && line_field_count >= self.field_count
                && line_field_count > rest_count)
                || (is_aligned && has_first_value && !is_prose)
                || (is_aligned && id.is_some_and(|id| id_pattern.shapes.has_match(id)))
                || (is_wide_enough
                    && !is_sentence
                    && self.required_indices.iter().skip(1).any(has_value))
            {
                return true;
            }
        }
        match is_all_prose {
            true => field.has_trailing_text || first_line.trim_start().starts_with(delimiter),
            false => field.has_stray_boundary(delimiter),
        }
    }
}

impl QuotedField<'_> {
    /// Returns whether the opening mark ends a field, or the closing mark starts or is inside one.
    fn has_stray_boundary(&self, delimiter: char) -> bool {
        let text = self.text.trim_matches(' ');
        self.has_trailing_text || text.starts_with(delimiter) || text.ends_with(delimiter)
    }
}
