//! Titles, subtitles and notes that say that some rows of a table do not apply.

use std::collections::{HashMap, HashSet};

use crate::currency::{OTHER_CHARGE_WORDS, is_currency_word, list_mentions};
use crate::error::format_cell_name;
use crate::exclusion::Exclusion;
use crate::grid::{Cell, Content, list_literals};
use crate::header::is_past_period;
use crate::identifiers::split_tokens;
use crate::table::is_total_label;
use crate::words::{has_digit, has_word, is_listed, is_year, split_words};
use crate::{Column, Row, SheetError, Table};

const PAST_WORDS: &str = "last previous prev prior old former past historic historical history archive archived expired outdated obsolete superseded reference lost awarded winning competitor competitors benchmark example examples";
/// A subtitle with one of these nouns starts a table of other amounts than the header names.
const OTHER_AMOUNT_WORDS: &str = "miles mileage distance distances weight weights cost costs expenses revenue revenues margin margins";
/// These do so only without an unknown word: `Target rates`, but not `Spot market` or `Plus fuel`.
const OTHER_PRICE_WORDS: &str =
    "target market tolls fuel fsc surcharge surcharges accessorials break even breakeven";
/// These words group lanes by an amount, as in `Long distance`.
const DEGREE_WORDS: &str = "long short medium high low heavy light";
const CURRENT_WORDS: &str = "this current next";
const REVISION_WORDS: &str = "new updated revised";
/// With one of these words, a text is about a group of rows, and is no date line or remark.
const GROUP_WORDS: &str = "lanes routes rows carriers prices pricing rates bids quotes";
/// What else a subtitle about a period can have, as `Prices from last week` has.
const PERIOD_FILLER_WORDS: &str = "week weeks wk round rounds month year bid bids price prices pricing rate rates quote quotes lane lanes carriers rows data our my the s from for of only below we table list";
/// With one of these words, a note explains how to fill in the sheet: `Leave blank (no bid)`.
const LEGEND_WORDS: &str = "blank blanks empty dash means otherwise";
/// So does one whose condition is about an entry, as in `No bid if price is 0`. The reader cannot
/// evaluate any other condition.
const ENTRY_WORDS: &str = "cell cells column field 0 zero enter entered write type leave left mark marked filled priced unpriced";

/// Returns whether `text` explains how to fill in the sheet.
fn is_legend(text: &str) -> bool {
    let is_missing_price = has_word(text, "price rate value amount")
        && has_word(text, "missing given shown listed")
        || text.to_lowercase().contains("if no price")
        || text.to_lowercase().contains("if no rate");
    has_word(text, LEGEND_WORDS)
        || has_word(text, "if") && (has_word(text, ENTRY_WORDS) || is_missing_price)
}

/// Splits `text` at brackets and dashes.
fn split_parts(text: &str) -> impl Iterator<Item = &str> {
    const MAX_PART_COUNT: usize = 16;
    text.split(['(', ')', '–', '—'])
        .flat_map(|part| part.split(" - "))
        .take(MAX_PART_COUNT)
}

/// Returns whether a part of `text` has one of `words`, and says nothing else.
fn is_period(text: &str, words: &str) -> bool {
    let is_known =
        |word| has_digit(word) || is_listed(word, words) || is_listed(word, PERIOD_FILLER_WORDS);
    // `Reference 12345` is the number of a document.
    let is_number = |part| {
        has_word(part, "reference") && has_digit(part) && !has_word(part, PERIOD_FILLER_WORDS)
    };
    split_parts(text)
        .any(|part| split_words(part).all(is_known) && has_word(part, words) && !is_number(part))
}

/// Returns whether `text` is only a time before now, such as `Two weeks ago` or `Yesterday's rates`.
fn is_relative_past(text: &str) -> bool {
    has_word(text, "ago yesterday earlier before")
        && is_period(
            text,
            "ago yesterday earlier before a one two three four days months years",
        )
        && !(has_word(text, "before") && has_digit(text))
}

/// Returns whether a part of `text` names other amounts than prices, as `Operating costs per lane` does.
fn has_other_amounts(text: &str) -> bool {
    split_parts(text).any(|part| {
        let words = split_words(part)
            .take_while(|word| !is_listed(word, "per by in"))
            .filter(|word| {
                !is_year(word) && !is_listed(word, PERIOD_FILLER_WORDS) && !is_currency_word(word)
            });
        match Vec::from_iter(words.take(3))[..] {
            [] | [_, _, _] => false,
            [noun] if is_listed(noun, OTHER_AMOUNT_WORDS) => true,
            [modifier, noun] if is_listed(noun, OTHER_AMOUNT_WORDS) => {
                !has_digit(modifier) && !is_listed(modifier, DEGREE_WORDS)
            }
            ref words => {
                words.iter().all(|word| is_listed(word, OTHER_PRICE_WORDS))
                    && !has_word(part, "lanes")
                    && split_parts(text).all(|other| {
                        other == part
                            || split_words(other).all(is_currency_word)
                            || has_word(part, GROUP_WORDS)
                    })
            }
        }
    })
}

/// Returns whether `cell` has a date, such as `Updated 1/2/2027`.
fn has_date(cell: &Cell) -> bool {
    let count_numbers = |text| split_words(text).filter(|word| has_digit(word)).count();
    matches!(cell.content, Content::Date(_)) || cell.as_text().map(count_numbers) == Some(3)
}

/// Returns whether the first cell of `row`, which is above the header, is about the whole table.
/// Several values there are usually a label with its value, or titles of columns.
fn is_table_title(row: Row) -> bool {
    row.find_single_cell().is_some()
        || (row.list_cells().skip(1).all(has_date)
            && row
                .list_texts()
                .next()
                .is_some_and(|text| has_word(text, GROUP_WORDS)))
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
    /// The subtitle of a past period or of other amounts that has not ended.
    other_table: Option<Note<'a>>,
    /// The subtitle such as `Do not bid` that has not ended.
    excluding_subtitle: Option<Note<'a>>,
    /// By id in lowercase.
    excluded_ids: HashMap<String, Note<'a>>,
    /// The error for the first title or note whose text is unknown and can apply to the rows.
    formula_error: Option<SheetError>,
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
            other_table: None,
            excluding_subtitle: None,
            excluded_ids: HashMap::new(),
            formula_error: None,
        };
        let notes = Vec::from_iter(notes);
        sections.formula_error = sections.find_formula_error(table, &notes, &is_id);
        let mut row_numbers = table.rows().map(|row| row.number()).peekable();
        let mut last_data_number = 0;
        for row in table.title_rows().chain(notes) {
            while let Some(number) = row_numbers.next_if(|number| *number <= row.number()) {
                if number < row.number() {
                    last_data_number = number;
                }
            }
            sections.read_row(table, row, last_data_number, &is_id);
        }
        sections
    }

    /// Returns whether the result of `formula` can state a currency or exclude rows.
    fn can_affect_rows(&self, formula: &'a str, is_id: impl Fn(&str) -> bool) -> bool {
        let is_significant = |text: &str| {
            !list_mentions(text, false).is_empty() && text.contains(char::is_alphabetic)
                || self.classify_heading(text, false, false) != (false, false)
                || split_tokens(text).any(&is_id)
        };
        list_literals(formula).is_none_or(|literals| {
            is_significant(&literals.concat()) || literals.into_iter().any(is_significant)
        })
    }

    /// Returns an error for a formula without a current result in a title or in `notes`, unless it
    /// is in a total row, continues a column of formulas or cannot affect the rows.
    fn find_formula_error(
        &self,
        table: &'a Table,
        notes: &[Row<'a>],
        is_id: impl Fn(&str) -> bool,
    ) -> Option<SheetError> {
        let is_data = |row: &Row| {
            notes
                .binary_search_by_key(&row.number(), Row::number)
                .is_err()
        };
        let data_cells = table
            .rows()
            .filter(is_data)
            .flat_map(|row| row.list_cells());
        let formula_columns: HashSet<_> = data_cells
            .filter_map(|cell| cell.is_formula.then_some(cell.column_index))
            .collect();
        let rows = table.title_rows().chain(notes.iter().copied());
        rows.filter(|row| !row.list_texts().next().is_some_and(is_total_label))
            .flat_map(|row| row.list_cells().map(move |cell| (row.number(), cell)))
            .filter(|(number, cell)| {
                *number < table.header_number() || !formula_columns.contains(&cell.column_index)
            })
            .find_map(|(number, cell)| {
                let formula = table.find_stale_formula((number, cell.column_index))?;
                let cause = cell.describe_fault()?;
                self.can_affect_rows(formula, &is_id).then(|| {
                    let message = format!(
                        "this title or note can state a currency or exclude rows, but is {cause}"
                    );
                    SheetError::at_cell(number, cell.column_index, message)
                })
            })
    }

    /// Reads a `row` without data. `last_data_number` is that of the last row with data above it.
    fn read_row(
        &mut self,
        table: &Table,
        row: Row<'a>,
        last_data_number: u32,
        is_id: impl Fn(&str) -> bool,
    ) {
        let is_title = row.number() < table.header_number();
        let label = row.list_texts().next().unwrap_or_default();
        // The cells of a total, or of a row for an unknown lane, are about that row.
        let is_record = row.has_amount();
        for (index, cell) in row.list_cells().enumerate() {
            let Some(text) = cell.as_text() else { continue };
            let note = Note {
                row_number: row.number(),
                column_index: cell.column_index,
                text,
            };
            let is_column_title = || {
                table
                    .find_other_header(cell.column_index)
                    .is_some_and(|header| header.is_reference() || header.is_repeated_by(text))
            };
            let is_heading = match (index, is_title) {
                (0, true) => is_table_title(row),
                (_, true) => false,
                (0, false) if is_record => {
                    !is_total_label(text)
                        && (row.list_cells().count() <= 2
                            || table.get_id_index() == Some(cell.column_index))
                }
                _ => !is_record,
            };
            if self.read_named_rows(note, &is_id) || !is_heading {
                continue;
            }
            // A later cell can be a column's unit, and `Fuel` beside a text is its label.
            let can_name_amounts = index == 0
                && (row.find_single_cell().is_some() || !has_word(text, OTHER_CHARGE_WORDS));
            let (is_other_table, is_excluding) =
                self.classify_heading(text, is_title, can_name_amounts);
            if !is_other_table && !is_excluding {
                if index == 0 || label.ends_with(':') {
                    self.end_section(note, last_data_number);
                }
            } else if index == 0
                || !(is_column_title() || self.exclusion.is_about_label(label, text))
            {
                self.start_section(note, is_other_table);
            }
        }
    }

    /// Returns whether `text` excludes rows under a condition, as `Skip if no reefer` does.
    fn is_conditional_exclusion(&self, text: &str) -> bool {
        const CONDITION_WORDS: &str = "if unless when while";
        let words = split_words(text).take_while(|word| !is_listed(word, CONDITION_WORDS));
        has_word(text, CONDITION_WORDS)
            && !is_legend(text)
            && self
                .exclusion
                .classify_phrase(&Vec::from_iter(words).join(" "))
                == Some(false)
    }

    /// Returns the ids in `text` if the rest of it excludes rows.
    fn list_excluded_ids(&self, text: &'a str, is_id: impl Fn(&str) -> bool) -> Vec<&'a str> {
        let (mut ids, mut phrase, mut end) = (Vec::new(), String::new(), 0);
        // After the word `lane`, a number is an id too.
        let mut is_labelled = false;
        for token in split_tokens(text) {
            is_labelled = is_listed(token, "lane lanes")
                || (is_labelled && (has_digit(token) || is_listed(token, "and or")));
            if is_id(token) || (is_labelled && has_digit(token)) {
                let start = token.as_ptr().addr() - text.as_ptr().addr();
                phrase.extend([&text[end..start], "row"]);
                end = start + token.len();
                ids.push(token);
            }
        }
        phrase += &text[end..];
        if !ids.is_empty()
            && !self.exclusion.has_excluding_clause(&phrase)
            && !self.is_conditional_exclusion(&phrase)
            && !self.exclusion.has_excluding_statement(&phrase)
        {
            ids.clear();
        }
        ids
    }

    /// Records the rows that `note` excludes by id. Returns whether it is surely no subtitle.
    fn read_named_rows(&mut self, note: Note<'a>, is_id: impl Fn(&str) -> bool) -> bool {
        let mut ids = self.list_excluded_ids(note.text, &is_id);
        if ids.len() > 1 {
            // An id in a sentence of its own, as in `L1 is urgent; skip L2`, is not excluded.
            let list_ids = |sentence: &'a str| match split_tokens(sentence).all(&is_id) {
                true => split_tokens(sentence).collect(),
                false => self.list_excluded_ids(sentence, &is_id),
            };
            let sentences = note.text.split(';').flat_map(|part| part.split(". "));
            let own_ids = Vec::from_iter(sentences.flat_map(list_ids).take(ids.len()));
            if !own_ids.is_empty() {
                ids = own_ids;
            }
        }
        self.excluded_ids
            .extend(ids.iter().map(|id| (id.to_lowercase(), note)));
        ids.into_iter().any(is_id)
    }

    /// Returns whether `text` starts another table, and whether it excludes rows.
    fn classify_heading(&self, text: &str, is_title: bool, can_name_amounts: bool) -> (bool, bool) {
        let is_past = is_past_period(text)
            || is_period(text, PAST_WORDS)
            || !is_title && is_relative_past(text);
        if is_title {
            return (
                is_past,
                self.exclusion.classify_sheet_title(text) == Some(false),
            );
        }
        (
            is_past || (can_name_amounts && has_other_amounts(text)),
            self.exclusion.classify_phrase(text) == Some(false)
                || (self.exclusion.has_excluding_clause(text) && !is_legend(text))
                || self.is_conditional_exclusion(text)
                || ((self.exclusion.has_excluding_statement(text)
                    || self.exclusion.is_withholding_subtitle(text))
                    && !has_word(text, LEGEND_WORDS)
                    && !has_word(text, ENTRY_WORDS)
                    && !is_legend(text)),
        )
    }

    fn start_section(&mut self, note: Note<'a>, is_other_table: bool) {
        let text = note.text;
        if has_word(text, "above") && self.exclusion.classify_phrase(text) == Some(false) {
            self.sections = vec![(0, Some(note))];
        } else if is_other_table {
            self.other_table = Some(note);
        } else {
            self.excluding_subtitle = Some(note);
        }
        self.add_boundary(note.row_number);
    }

    /// Ends each open subtitle of which `note` says the opposite. After a row of data, a subtitle
    /// for a new group of rows, such as `New lanes`, also ends it.
    fn end_section(&mut self, note: Note<'a>, last_data_number: u32) {
        if self.excluding_subtitle.or(self.other_table).is_none() {
            return;
        }
        let text = note.text;
        let has_data = |subtitle: &Note| subtitle.row_number < last_data_number;
        let is_group = has_word(text, GROUP_WORDS);
        let is_current = is_period(text, CURRENT_WORDS) && !has_word(text, "only");
        let is_new_group =
            is_group && is_period(split_parts(text).next().unwrap_or(text), REVISION_WORDS);
        // Directly below a subtitle, a line in brackets is a remark on it.
        let is_bracketed = text.starts_with('(') && text.ends_with(')');
        if let Some(ended) = self
            .other_table
            .take_if(|subtitle| match has_data(subtitle) {
                true => is_current || is_new_group,
                false => is_current && !is_bracketed,
            })
        {
            self.excluding_subtitle
                .take_if(|subtitle| subtitle.row_number >= ended.row_number);
        }
        let is_including = (self.exclusion.classify_phrase(text) == Some(true)
            || is_period(text, "real actual"))
            && !has_word(text, "valid")
            && (is_group || has_word(text, "bid bidding include included active"));
        self.excluding_subtitle
            .take_if(|subtitle| match has_data(subtitle) {
                true => is_including || is_current || is_new_group,
                false => is_including && !has_digit(text),
            });
        self.add_boundary(note.row_number);
    }

    fn add_boundary(&mut self, row_number: u32) {
        self.sections
            .push((row_number, self.excluding_subtitle.or(self.other_table)));
    }

    /// Refuses a `row` that does not apply, at the cell of `column`.
    pub fn check_row(&self, row: Row, id: &str, column: Column) -> Result<(), SheetError> {
        if let Some(error) = &self.formula_error {
            return Err(error.clone());
        }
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
