//! Titles, subtitles and notes that say that some rows of a table do not apply.

use std::collections::HashMap;

use crate::error::format_cell_name;
use crate::exclusion::Exclusion;
use crate::header::is_past_period;
use crate::identifiers::split_tokens;
use crate::words::{has_digit, has_word, is_listed, split_words};
use crate::{Column, Row, SheetError, Table};

const PAST_WORDS: &str = "last previous prev prior old former past historic historical history archive archived expired outdated obsolete superseded reference lost awarded winning competitor competitors benchmark example examples";
/// A subtitle with one of these words starts a table of other amounts than the header names.
const OTHER_AMOUNT_WORDS: &str =
    "miles mileage distance distances weight weights cost costs target market";
const CURRENT_WORDS: &str = "this current new next updated revised";
/// What else a subtitle about a period can have, as `Prices from last week` has.
const PERIOD_FILLER_WORDS: &str = "week weeks wk round rounds month year bid bids price prices pricing rate rates quote quotes lane lanes carriers rows data our my the s from for of only below we table list";
/// With one of these words, a note explains how to fill in the sheet: `Leave blank (no bid)`.
const LEGEND_WORDS: &str = "blank blanks empty dash means if otherwise";

/// Returns whether `text` has one of `words`, and says nothing else.
fn is_period(text: &str, words: &str) -> bool {
    let is_known =
        |word| has_digit(word) || is_listed(word, words) || is_listed(word, PERIOD_FILLER_WORDS);
    let mut parts = text
        .split(['(', ')', '–', '—'])
        .flat_map(|part| part.split(" - "));
    // `Reference 12345` is the number of a document.
    let is_number = |part| {
        has_word(part, "reference") && has_digit(part) && !has_word(part, PERIOD_FILLER_WORDS)
    };
    parts.any(|part| split_words(part).all(is_known) && has_word(part, words) && !is_number(part))
}

/// A text in a row that has no data.
#[derive(Clone, Copy)]
struct Note<'a> {
    row_number: u32,
    column_index: u32,
    text: &'a str,
}

/// Knows which rows are below a subtitle such as `Last week` or `Do not bid`, or are named in a note
/// such as `Do not bid CHI-DAL`. Such a subtitle lasts until one that says the opposite.
pub(crate) struct Sections<'a> {
    exclusion: &'a Exclusion,
    /// By the row at which each section starts, the subtitle that excludes it.
    sections: Vec<(u32, Option<Note<'a>>)>,
    /// By id in lowercase.
    excluded_ids: HashMap<String, Note<'a>>,
}

impl<'a> Sections<'a> {
    /// Reads the titles of `table`, and `notes` in ascending order. `is_id` recognizes a row's id.
    pub fn new(
        exclusion: &'a Exclusion,
        table: &'a Table,
        notes: impl IntoIterator<Item = Row<'a>>,
        is_id: impl Fn(&str) -> bool,
    ) -> Self {
        let mut sections = Self {
            exclusion,
            sections: Vec::new(),
            excluded_ids: HashMap::new(),
        };
        let titles = table.title_rows().map(|row| (row, true));
        for (row, is_title) in titles.chain(notes.into_iter().map(|row| (row, false))) {
            // Several values above the header are a label with its value, or titles of columns.
            let is_heading = row.list_cells().count() <= if is_title { 1 } else { 2 };
            for (index, cell) in row.list_cells().enumerate() {
                let Some(text) = cell.as_text() else { continue };
                let note = Note {
                    row_number: row.number(),
                    column_index: cell.column_index,
                    text,
                };
                let is_label = |label: &str| label.ends_with(':');
                if !sections.read_named_rows(note, &is_id)
                    && is_heading
                    && (index == 0 || row.list_texts().next().is_some_and(is_label))
                {
                    sections.read_heading(note, is_title);
                }
            }
        }
        sections
    }

    /// Records the rows that `note` excludes by id. Returns whether it is surely no subtitle.
    fn read_named_rows(&mut self, note: Note<'a>, is_id: impl Fn(&str) -> bool) -> bool {
        // After the word `lane`, a number is an id too.
        let mut is_labelled = false;
        let (ids, words): (Vec<_>, Vec<_>) = split_tokens(note.text).partition(|token| {
            is_labelled = is_listed(token, "lane lanes")
                || (is_labelled && (has_digit(token) || is_listed(token, "and or")));
            is_id(token) || (is_labelled && has_digit(token))
        });
        let is_excluding = !ids.is_empty() && self.exclusion.has_excluding_clause(&words.join(" "));
        if is_excluding {
            self.excluded_ids
                .extend(ids.iter().map(|id| (id.to_lowercase(), note)));
        }
        is_excluding && ids.into_iter().any(is_id)
    }

    fn read_heading(&mut self, note: Note<'a>, is_title: bool) {
        let (text, decision) = (note.text, self.exclusion.classify_phrase(note.text));
        let has_excluding_clause = || {
            !is_title && !has_word(text, LEGEND_WORDS) && self.exclusion.has_excluding_clause(text)
        };
        if is_past_period(text)
            || is_period(text, PAST_WORDS)
            || (!is_title && !has_digit(text) && is_period(text, OTHER_AMOUNT_WORDS))
            || decision == Some(false)
            || has_excluding_clause()
        {
            if has_word(text, "above") && decision == Some(false) {
                self.sections = vec![(0, Some(note)), (note.row_number, None)];
            } else {
                self.sections.push((note.row_number, Some(note)));
            }
        } else if is_period(text, CURRENT_WORDS)
            || (decision == Some(true) && !self.is_in_past_period())
        {
            self.sections.push((note.row_number, None));
        }
    }

    fn is_in_past_period(&self) -> bool {
        matches!(self.sections.last(), Some((_, Some(note))) if !self.exclusion.has_excluding_clause(note.text))
    }

    /// Refuses a `row` that does not apply, at the cell of `column`.
    pub fn check_row(&self, row: Row, id: &str, column: Column) -> Result<(), SheetError> {
        let count = self
            .sections
            .partition_point(|(number, _)| *number < row.number());
        let subtitle = self.sections[..count]
            .last()
            .and_then(|(_, note)| note.as_ref());
        let (relation, note) = match (subtitle, self.excluded_ids.get(&id.to_lowercase())) {
            (Some(note), _) if note.row_number < row.number() => ("below the title", note),
            (Some(note), _) | (None, Some(note)) => ("subject to the note", note),
            (None, None) => return Ok(()),
        };
        let message = format!(
            "{} is {relation} {:?} in {}, which seems to exclude the row, {}, or change that text",
            column.name,
            String::from_iter(note.text.chars().take(80)),
            format_cell_name(note.row_number, note.column_index),
            self.exclusion.advice
        );
        Err(row.create_error(column, message))
    }
}
