//! Lists the text that the reader cannot interpret and that can apply to only some of the priced rows.
//!
//! No list of words recognizes every exclusion. So the lists here say what is harmless, and the
//! carrier has to confirm everything else. The exchange gets warnings about its lanes and carriers.

use std::collections::{BTreeMap, HashMap};

use tally_protocol::Lane;

use super::comparison::fold_words;
use super::is_no_bid;
use crate::currency::{AMOUNT_WORDS, is_currency_word};
use crate::exclusion::{PRICE_EXCLUSION, has_known_subject, is_about_row};
use crate::grid::Cell;
use crate::header::Header;
use crate::identifiers::split_tokens;
use crate::money::split_currency;
use crate::words::{has_digit, is_listed, split_words};
use crate::{Row, SheetError, Table};

/// With these words, a text still only names a currency or the current period.
const NEUTRAL_WORDS: &str = "all are is in our this current week ok yes y x note";
/// How many characters of a text a warning quotes.
const MAX_QUOTE_LENGTH: usize = 200;
/// How many texts of a lane sheet or a roster get a warning of their own.
const MAX_REMARK_COUNT: usize = 20;

/// How warnings name the rows that a reader takes.
#[derive(Clone, Copy)]
pub(crate) struct Wording {
    /// What an id names.
    pub item: &'static str,
    /// What happens to it.
    pub outcome: &'static str,
    pub rows: &'static str,
}

pub(super) const BID_WORDING: Wording = Wording {
    item: "lane",
    outcome: "bid",
    rows: "priced rows",
};

fn is_harmless(text: &str) -> bool {
    let is_neutral = |word| {
        is_currency_word(word) || is_listed(word, AMOUNT_WORDS) || is_listed(word, NEUTRAL_WORDS)
    };
    match text.contains(char::is_alphabetic) {
        true => {
            split_words(text).all(|word| is_neutral(word) || word.parse::<u64>().is_ok())
                || PRICE_EXCLUSION.classify_phrase(text) == Some(true)
        }
        false => has_digit(text) || is_no_bid(text) || split_currency(text).1.is_empty(),
    }
}

/// Returns whether `text` only repeats words of the id, the route or the details of `lane`.
pub(crate) fn is_lane_description(text: &str, lane: &Lane) -> bool {
    let terms = [&lane.id, &lane.origin, &lane.destination];
    let known =
        Vec::from_iter((terms.into_iter().chain(&lane.details)).flat_map(|term| fold_words(term)));
    let words = fold_words(text);
    !words.is_empty()
        && words
            .iter()
            .all(|word| word == "to" || known.contains(word))
}

fn quote_text(text: &str) -> String {
    format!(
        "{:?}",
        String::from_iter(text.chars().take(MAX_QUOTE_LENGTH))
    )
}

struct TextColumn<'a> {
    /// Whether its text is about the whole row, as a note or a status is.
    is_about_row: bool,
    /// By text, the first row that has it with that row's id, and the number of rows that have it.
    texts: HashMap<&'a str, (u32, String, usize)>,
}

/// Collects the text in the unused cells of the priced rows.
pub(crate) struct UnreadTextFinder<'a> {
    wording: Wording,
    row_count: usize,
    last_row_number: u32,
    /// By column index. It is `None` for a column that has a known subject.
    columns: BTreeMap<u32, Option<TextColumn<'a>>>,
}

impl<'a> UnreadTextFinder<'a> {
    pub fn new(wording: Wording) -> Self {
        Self {
            wording,
            row_count: 0,
            last_row_number: 0,
            columns: BTreeMap::new(),
        }
    }

    /// Adds those `cells` of a taken `row` that no other check has interpreted. `is_description` holds
    /// for a text that only describes the item with `id`.
    pub fn add_row(
        &mut self,
        row: Row,
        (id, is_description): (&str, impl Fn(&str) -> bool),
        cells: impl Iterator<Item = (Option<&'a Header>, &'a Cell)>,
    ) {
        (self.row_count, self.last_row_number) = (self.row_count + 1, row.number());
        for (header, cell) in cells {
            let column = self.columns.entry(cell.column_index).or_insert_with(|| {
                let is_about_row = header.is_none_or(is_about_row);
                let is_known = header.is_some_and(|header| has_known_subject(&header.title));
                (is_about_row || !is_known).then(|| TextColumn {
                    is_about_row,
                    texts: HashMap::new(),
                })
            });
            let Some((column, text)) = column.as_mut().zip(cell.as_text()) else {
                continue;
            };
            if let Some((_, _, count)) = column.texts.get_mut(text) {
                *count += 1;
            } else if !is_harmless(text) && !is_description(text) {
                column.texts.insert(text, (row.number(), id.to_owned(), 1));
            }
        }
    }

    /// Returns a warning for each distinct text of a column, in the order of the columns and rows.
    pub fn list_cell_warnings(&self) -> Vec<SheetError> {
        let Wording {
            item,
            outcome,
            rows,
        } = self.wording;
        let mut warnings = Vec::new();
        for (index, column) in &self.columns {
            let Some(column) = column else { continue };
            let mut texts = Vec::from_iter(&column.texts);
            // A property that all priced rows share selects none of them.
            texts.retain(|(_, (.., count))| column.is_about_row || *count < self.row_count.max(2));
            texts.sort_by_key(|(_, (row_number, ..))| *row_number);
            warnings.extend(texts.into_iter().map(|(text, (row_number, id, count))| {
                let others = match count {
                    1 => String::new(),
                    _ => format!(" ({rows} with this text: {count})"),
                };
                let message = format!(
                    "{} is not interpreted, so {item} {id:?} is {outcome} regardless of it{others}",
                    quote_text(text),
                );
                SheetError::at_cell(*row_number, *index, message).with_lane(id)
            }));
        }
        warnings
    }

    /// Returns a warning for each text of `notes` that is above a priced row, and for each text of `notes`
    /// or the titles with an id for which `is_taken_id` holds.
    pub fn list_note_warnings<'b>(
        &self,
        table: &'b Table,
        notes: impl Iterator<Item = Row<'b>>,
        is_taken_id: impl Fn(&str) -> bool,
    ) -> Vec<SheetError> {
        let Wording {
            item,
            outcome,
            rows,
        } = self.wording;
        let subtitle_numbers = table.header_number()..self.last_row_number;
        let mut warnings = Vec::new();
        for row in table.title_rows().chain(notes) {
            for cell in row.list_cells() {
                let Some(text) = cell.as_text().filter(|text| !is_harmless(text)) else {
                    continue;
                };
                let subject = match split_tokens(text).find(|token| is_taken_id(token)) {
                    Some(id) => format!("{item} {id:?} is"),
                    None if subtitle_numbers.contains(&row.number()) => {
                        format!("the {rows} below it are")
                    }
                    None => continue,
                };
                let message = format!(
                    "{} is not interpreted, so {subject} {outcome} regardless of it",
                    quote_text(text)
                );
                warnings.push(SheetError::at_cell(
                    row.number(),
                    cell.column_index,
                    message,
                ));
            }
        }
        warnings
    }

    /// Returns both kinds of warnings for a lane sheet or a roster, up to [`MAX_REMARK_COUNT`].
    pub fn list_remarks(&self, table: &Table, is_taken_id: impl Fn(&str) -> bool) -> Vec<String> {
        let mut warnings = self.list_note_warnings(table, table.note_rows(), is_taken_id);
        warnings.extend(self.list_cell_warnings());
        let further_count = warnings.len().saturating_sub(MAX_REMARK_COUNT);
        let listed = warnings.iter().take(MAX_REMARK_COUNT);
        let summary = format!("further texts that are not interpreted: {further_count}");
        (listed.map(SheetError::to_string))
            .chain((further_count > 0).then_some(summary))
            .collect()
    }
}

/// Returns the further cells of `row` that are about the whole row: notes, and cells without a title.
pub(crate) fn list_remark_cells<'a>(
    row: Row<'a>,
) -> impl Iterator<Item = (Option<&'a Header>, &'a Cell)> {
    (row.list_other_cells()).filter(|(header, _)| header.is_none_or(is_about_row))
}
