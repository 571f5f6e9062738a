//! Refuses a price sheet that names another carrier than the one whose key would sign its bids.

use std::collections::BTreeMap;

use tally_protocol::{Carrier, PublicKey};

use super::comparison::fold_words;
use super::finder::LaneFinder;
use crate::error::format_cell_name;
use crate::grid::{Cell, Content};
use crate::header::Header;
use crate::identifiers::{SimilarIds, split_tokens};
use crate::words::{has_digit, has_word, is_listed, normalize_name, split_words};
use crate::{Errors, Row, SheetError, Table};

const CARRIER_WORDS: &str = "carrier bidder haulier hauler trucker transporter vendor supplier provider transporteur transportista spediteur";
/// These titles name a firm, which need not be the carrier.
const NAME_WORDS: &str = "name company firm";
/// These titles name a register whose identifiers the exchange may not use.
const REGISTER_WORDS: &str = "mc dot usdot scac";
const ID_WORDS: &str = "id identifier code number no nr num key";
const NEUTRAL_WORDS: &str = "our my your the motor legal us for";

/// What the title of a column, or the label of a value, says about the carrier.
#[derive(Clone, Copy, PartialEq)]
enum TitleKind {
    /// The values are roster ids: `carrier_id`.
    Id,
    /// The values are roster ids or names: `Carrier`.
    IdOrName,
    /// The values are of another register, unless they have the form of the roster id: `SCAC`.
    Register,
}

/// Splits an id such as `MC-0123` into its letters in lowercase and its digits without leading zeros.
fn split_id(id: &str) -> (String, String) {
    let (digits, letters): (String, String) = normalize_name(id).partition(char::is_ascii_digit);
    (letters, digits.trim_start_matches('0').to_owned())
}

fn format_value(cell: &Cell) -> Option<String> {
    match &cell.content {
        Content::Number(value, format) => Some(format.format_value(*value)),
        _ => (cell.as_text())
            .filter(|text| text.contains(char::is_alphanumeric))
            .map(str::to_owned),
    }
}

pub(super) struct BidderChecker<'a> {
    carrier: &'a Carrier,
    finder: &'a LaneFinder<'a>,
    own_id: SimilarIds,
    /// The letters and the digits of the carrier's id.
    id_parts: (String, String),
    /// By column index, the columns that name a carrier.
    columns: BTreeMap<u32, CarrierColumn>,
}

struct CarrierColumn {
    kind: TitleKind,
    /// The first value that cannot be compared with the carrier's id, and its row number.
    first_name: Option<(String, u32)>,
    /// The last value so far, if it names another carrier, and its row number.
    other_carrier: Option<(String, u32)>,
}

impl<'a> BidderChecker<'a> {
    pub fn new(carrier: &'a Carrier, table: &Table, finder: &'a LaneFinder<'a>) -> Self {
        let mut checker = Self {
            carrier,
            finder,
            own_id: SimilarIds::default(),
            id_parts: split_id(&carrier.id),
            columns: BTreeMap::new(),
        };
        _ = checker.own_id.insert(&carrier.id, 0);
        let titled = table.other_headers().iter().filter_map(|header| {
            let [own_title, _] = header.list_names();
            Some((header.column_index, checker.classify_title(own_title)?))
        });
        // A column that has the carrier's id names carriers, whatever its title is.
        let is_own_id = |text: &str| text == carrier.id && text.contains(char::is_alphabetic);
        let untitled = (table.rows().flat_map(|row| row.list_other_cells()))
            .filter(|(header, _)| !header.is_some_and(Header::is_remark))
            .filter(|(_, cell)| cell.as_text().is_some_and(is_own_id))
            .map(|(_, cell)| (cell.column_index, TitleKind::Id));
        let create_column = |(index, kind)| {
            let column = CarrierColumn {
                kind,
                first_name: None,
                other_carrier: None,
            };
            (index, column)
        };
        checker.columns = titled.chain(untitled).map(create_column).collect();
        checker
    }

    fn classify_title(&self, title: &str) -> Option<TitleKind> {
        let name = String::from_iter(normalize_name(title));
        let lists = [
            CARRIER_WORDS,
            NAME_WORDS,
            REGISTER_WORDS,
            ID_WORDS,
            NEUTRAL_WORDS,
        ];
        let is_compound = |word: &str| {
            let suffix = name.strip_prefix(word);
            suffix.is_some_and(|suffix| is_listed(suffix, ID_WORDS))
        };
        if name == "publickey" || CARRIER_WORDS.split(' ').any(is_compound) {
            return Some(TitleKind::Id);
        }
        if !split_words(title).all(|word| lists.iter().any(|list| is_listed(word, list))) {
            return None;
        }
        if has_word(title, REGISTER_WORDS) {
            return Some(match has_word(title, &self.id_parts.0) {
                true => TitleKind::Id,
                false => TitleKind::Register,
            });
        }
        match [CARRIER_WORDS, ID_WORDS, NAME_WORDS].map(|words| has_word(title, words)) {
            [true, true, false] => Some(TitleKind::Id),
            [true, ..] => Some(TitleKind::IdOrName),
            _ => has_word(title, "company firm").then_some(TitleKind::IdOrName),
        }
    }

    pub fn has_column(&self, column_index: u32) -> bool {
        self.columns.contains_key(&column_index)
    }

    /// Returns whether `text` is the carrier's key or id, the number of that id, or a name that starts with it.
    fn is_own(&self, text: &str) -> bool {
        let (letters, digits) = split_id(text);
        text == self.carrier.id
            || self.own_id.contains(text)
            || text.parse::<PublicKey>().ok() == Some(self.carrier.public_key)
            || (!digits.is_empty()
                && digits == self.id_parts.1
                && (letters.is_empty()
                    || self.id_parts.0.is_empty() && is_listed(&letters, REGISTER_WORDS)))
            || (text.contains(' ') && fold_words(text).starts_with(&fold_words(&self.carrier.id)))
    }

    /// Returns whether `text` differs from the carrier's id only in its number, as `MC-2` does from `MC-1`.
    fn is_sibling_id(&self, text: &str) -> bool {
        let (letters, digits) = &self.id_parts;
        !letters.is_empty()
            && !digits.is_empty()
            && has_digit(text)
            && (normalize_name(text).filter(|character| !character.is_ascii_digit()))
                .eq(letters.chars())
            && !self.is_own(text)
            && self.finder.find_id(text).is_none()
    }

    /// Returns whether `text`, which is not the carrier's id, has to be under a title of `kind`.
    fn is_comparable(&self, kind: TitleKind, text: &str) -> bool {
        let id = &self.carrier.id;
        let get_form = |id: &str| (has_digit(id), id.contains(char::is_alphabetic));
        match kind {
            TitleKind::Id => true,
            // An id such as `MC-1` or `ALDR` does not show whether `Alder Haulage` is its name.
            TitleKind::IdOrName if text.contains(' ') => {
                !has_digit(id) && id.contains(|character: char| !character.is_uppercase())
            }
            TitleKind::IdOrName => !has_digit(id) || has_digit(text),
            TitleKind::Register => get_form(text) == get_form(id) && text.len() == id.len(),
        }
    }

    fn describe_mismatch(&self, source: &str, text: &str) -> String {
        format!(
            "{source} names the carrier {text:?}, but this key bids for {:?}; use that carrier's key",
            self.carrier.id
        )
    }

    /// Records the carriers of any `row`, since a sheet may name one only in the first of its rows.
    pub fn add_row(&mut self, row: Row) {
        let mut columns = std::mem::take(&mut self.columns);
        for (index, column) in &mut columns {
            if let Some(text) = row.find_cell_at(*index).and_then(format_value) {
                let is_other = self.is_comparable(column.kind, &text) && !self.is_own(&text);
                column.other_carrier = is_other.then_some((text, row.number()));
            }
        }
        self.columns = columns;
    }

    /// Refuses a priced `row`, which was added last, if it is of another carrier or its `cells` name one.
    pub fn check_row<'b>(
        &mut self,
        row: Row,
        cells: impl Iterator<Item = (Option<&'b Header>, &'b Cell)>,
    ) -> Result<(), SheetError> {
        for (index, column) in &self.columns {
            if let Some((text, number)) = &column.other_carrier
                && *number < row.number()
            {
                let source = format!(
                    "this cell is blank, and {} above it",
                    format_cell_name(*number, *index)
                );
                let message = self.describe_mismatch(&source, text) + ", or enter your own id here";
                return Err(SheetError::at_cell(row.number(), *index, message));
            }
        }
        for (_, cell) in cells {
            let index = cell.column_index;
            let create_error = |message| SheetError::at_cell(row.number(), index, message);
            let create_mismatch_error = |text: &str| {
                create_error(
                    self.describe_mismatch("the row", text)
                        + ", delete the row, or add \"reference\" to the column's title if it does not name the bidder",
                )
            };
            if let Some(text) = cell.as_text().filter(|text| self.is_sibling_id(text)) {
                return Err(create_mismatch_error(text));
            }
            let Some(kind) = self.columns.get(&index).map(|column| column.kind) else {
                continue;
            };
            if let Some(cause) = cell.describe_fault() {
                return Err(create_error(format!("the row's carrier is {cause}")));
            }
            let Some(text) = format_value(cell).filter(|text| !self.is_own(text)) else {
                continue;
            };
            if self.is_comparable(kind, &text) {
                return Err(create_mismatch_error(&text));
            }
            if let Some(column) = self.columns.get_mut(&index)
                && let (first, number) =
                    (column.first_name).get_or_insert_with(|| (text.clone(), row.number()))
                && normalize_name(first).ne(normalize_name(&text))
            {
                return Err(create_error(format!(
                    "the row names the carrier {text:?}, but {} names {first:?}, and this key bids only for {:?}; use one sheet per carrier",
                    format_cell_name(*number, index),
                    self.carrier.id
                )));
            }
        }
        Ok(())
    }

    /// Returns the carrier that `text` names after a label, or after the `label` in the cell before it,
    /// unless that is this one.
    fn find_labelled_carrier<'b>(
        &self,
        label: Option<&str>,
        text: &'b str,
    ) -> Option<(TitleKind, &'b str)> {
        let (label, value) = (text.split_once(':'))
            .map_or((label, text), |(label, value)| (Some(label), value.trim()));
        let is_unknown = value.contains(char::is_alphanumeric)
            && !self.is_own(value)
            && !split_tokens(value).any(|token| self.is_own(token));
        Some((self.classify_title(label?)?, value)).filter(|_| is_unknown)
    }

    /// Returns the other carrier that `text` names, by itself or with a `label`.
    fn find_other_carrier(&self, label: Option<&str>, text: &str) -> Option<String> {
        let labelled = (self.find_labelled_carrier(label, text))
            .and_then(|(kind, value)| self.is_comparable(kind, value).then_some(value));
        let sibling = split_tokens(text).find(|token| self.is_sibling_id(token));
        sibling.or(labelled).map(str::to_owned)
    }

    /// Returns a message if the titles or the checked rows name a carrier only in a way that cannot be
    /// compared with this one's id.
    pub fn describe_unverified_name(&self, table: &Table) -> Option<SheetError> {
        let in_column = self.columns.iter().find_map(|(index, column)| {
            let (name, number) = column.first_name.clone()?;
            Some((number, *index, name))
        });
        let find_in_title = |row: Row| {
            let labels = [None]
                .into_iter()
                .chain(row.list_cells().map(Cell::as_text));
            row.list_cells().zip(labels).find_map(|(cell, label)| {
                let (_, name) = self.find_labelled_carrier(label, cell.as_text()?)?;
                Some((row.number(), cell.column_index, name.to_owned()))
            })
        };
        let (number, index, name) = table.title_rows().find_map(find_in_title).or(in_column)?;
        let is_own_id = |text: &str| {
            text.contains(char::is_alphabetic)
                && (self.is_own(text) || split_tokens(text).any(|token| token == self.carrier.id))
        };
        let mut rows = table.title_rows().chain(table.rows());
        let message = format!(
            "the sheet names the carrier {name:?}, which cannot be compared with this key's id {:?}",
            self.carrier.id
        );
        (!rows.any(|row| row.list_texts().any(is_own_id)))
            .then(|| SheetError::at_cell(number, index, message))
    }

    /// Adds an error for the worksheet's name, and for each title or row of `notes`, that names another carrier.
    pub fn check_notes(&self, table: &Table, notes: &[Row], errors: &mut Errors) {
        if let Some(other) = self.find_other_carrier(None, &table.name) {
            let message = self.describe_mismatch("the worksheet's name", &other);
            errors.add(SheetError::new(message + ", or rename the worksheet"));
        }
        for row in table.title_rows().chain(notes.iter().copied()) {
            let mut label = None;
            // A repeated header has titles side by side, and no label with its value.
            let is_header = |cell: &Cell| {
                (table
                    .find_other_header(cell.column_index)
                    .zip(cell.as_text()))
                .is_some_and(|(header, text)| header.is_repeated_by(text))
                    && row.number() > table.header_number()
            };
            for cell in row.list_cells() {
                if let Some(text) = format_value(cell)
                    && let Some(other) = self.find_other_carrier(label, &text)
                {
                    let message = self.describe_mismatch("this title or note", &other);
                    errors.add(SheetError::at_cell(
                        row.number(),
                        cell.column_index,
                        message + ", or change that text",
                    ));
                }
                label = cell.as_text().filter(|_| !is_header(cell));
            }
        }
    }
}
