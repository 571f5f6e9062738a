//! The rules for a manifest's identifiers, texts and row counts, checked by cell.

use std::borrow::Cow;
use std::collections::{HashMap, HashSet};
use std::hash::Hash;
use std::sync::LazyLock;

use tally_protocol::Manifest;
use unicode_normalization::UnicodeNormalization;

use crate::{Column, Errors, MoneyError, Row, SheetError, Table, parse_money};

/// Returns `text` if a manifest can hold it.
pub(crate) fn check_manifest_text(text: String) -> Result<String, String> {
    let (length, limit) = (text.len(), Manifest::MAX_TEXT_LENGTH);
    if length > limit {
        Err(format!("the text has {length} bytes; the limit is {limit}"))
    } else if text.contains(char::is_control) {
        Err(format!("{text:?} has a line break or control character"))
    } else {
        Ok(text)
    }
}

/// Returns the text of a cell if a manifest can hold it.
pub(crate) fn get_manifest_text(row: Row, column: Column) -> Result<String, SheetError> {
    let text = row.get_text(column)?;
    // A spreadsheet writes a long numeric id to CSV as `1.23457E+11`.
    if text.contains("E+")
        && let Err(error @ MoneyError::Exponent(_)) = parse_money(&text, None)
    {
        return Err(row.create_error(column, error));
    }
    check_manifest_text(text).map_err(|message| row.create_error(column, message))
}

/// Gives one error for a subtitle, instead of one for each of its blank cells.
pub(crate) fn check_not_subtitle(row: Row) -> Result<(), SheetError> {
    let message = "the row has no other cell; complete it, or delete the row";
    row.find_single_cell().map_or(Ok(()), |cell| {
        Err(SheetError::at_cell(
            row.number(),
            cell.column_index,
            message,
        ))
    })
}

/// Refuses a table with more than `limit` rows.
pub(crate) fn check_row_count(table: &Table, limit: usize) -> Result<(), Errors> {
    match table.rows().len() {
        count if count > limit => {
            Err(SheetError::new(format!("the sheet has {count} rows; the limit is {limit}")).into())
        }
        _ => Ok(()),
    }
}

/// Returns the first words of prose, with the punctuation inside them, as in `CHI-DAL` or `$1,850`.
pub(crate) fn split_tokens(text: &str) -> impl Iterator<Item = &str> {
    const MAX_TOKEN_COUNT: usize = 100;
    text.split(|character: char| character.is_whitespace() || ":;=@|()".contains(character))
        .map(|token| token.trim_matches(|character: char| !character.is_alphanumeric()))
        .filter(|token| !token.is_empty())
        .take(MAX_TOKEN_COUNT)
}

/// The patterns of a set of ids, by which `PDX-BIO` is known to be an id like `CHI-DAL` and no label.
pub(crate) struct IdShapes {
    distinctive: HashSet<Vec<char>>,
    has_numbers: bool,
    /// The lengths of the ids that have only capitals.
    code_lengths: HashSet<usize>,
}

fn is_number(id: &str) -> bool {
    id.bytes().all(|byte| byte.is_ascii_digit())
}

fn is_code(id: &str) -> bool {
    id.bytes().all(|byte| byte.is_ascii_uppercase())
}

impl IdShapes {
    pub(crate) fn new<'a>(ids: impl Iterator<Item = &'a str>) -> Self {
        let mut shapes = Self {
            distinctive: HashSet::new(),
            has_numbers: false,
            code_lengths: HashSet::new(),
        };
        for id in ids {
            shapes
                .distinctive
                .extend(Self::is_distinctive(id).then(|| Self::get_shape(id)));
            shapes.has_numbers |= is_number(id);
            shapes.code_lengths.extend(is_code(id).then_some(id.len()));
        }
        shapes
    }

    pub(crate) fn from_column(table: &Table, column: Column) -> Self {
        Self::new(
            table
                .rows()
                .filter_map(|row| row.find_cell(column)?.as_text()),
        )
    }

    /// Returns whether `id` is neither plain words nor a number.
    pub(crate) fn is_distinctive(id: &str) -> bool {
        id.contains(char::is_alphabetic)
            && id.contains(|character: char| !character.is_alphabetic() && character != ' ')
    }

    /// Replaces each run of capitals, of other letters and of digits by one character.
    fn get_shape(id: &str) -> Vec<char> {
        let mut shape = Vec::from_iter(id.chars().map(|character| match character {
            _ if character.is_uppercase() => 'A',
            _ if character.is_alphabetic() => 'a',
            '0'..='9' => '0',
            _ => character,
        }));
        shape.dedup();
        shape
    }

    pub(crate) fn has_match(&self, text: &str) -> bool {
        self.distinctive.contains(&Self::get_shape(text))
    }

    /// Returns whether `text` is a number or a code such as `ALDR` like one of the ids. A title can be too.
    pub(crate) fn has_plain_match(&self, text: &str) -> bool {
        (self.has_numbers && is_number(text))
            || (is_code(text) && self.code_lengths.contains(&text.len()))
    }
}

/// The values seen in a column whose cells must be distinct.
pub(crate) struct UniqueColumn<T> {
    column: Column,
    row_numbers: HashMap<T, u32>,
}

impl<T: Clone + Eq + Hash + ToString> UniqueColumn<T> {
    pub(crate) fn new(column: Column) -> Self {
        Self {
            column,
            row_numbers: HashMap::new(),
        }
    }

    /// Returns `value` unless an earlier row has it.
    pub(crate) fn insert(&mut self, row: Row, value: T) -> Result<T, SheetError> {
        match *self
            .row_numbers
            .entry(value.clone())
            .or_insert(row.number())
        {
            first if first == row.number() => Ok(value),
            first => Err(row.create_error(
                self.column,
                format!("{:?} is already in row {first}", value.to_string()),
            )),
        }
    }
}

/// Finds carrier ids that a person would read as one: those that differ only in case, spaces,
/// punctuation, accents, leading zeros, or characters that look alike by Unicode's UTS 39.
#[derive(Debug, Default)]
pub struct SimilarIds {
    /// The index of the first id with each key.
    indices: HashMap<String, usize>,
}

impl SimilarIds {
    /// Adds `id` under `index`, or returns the index of an earlier id that reads the same.
    pub fn insert(&mut self, id: &str, index: usize) -> Result<(), usize> {
        self.insert_keys(derive_keys(id), index)
    }

    /// Does [`Self::insert`] for the result of [`derive_keys`].
    pub(crate) fn insert_keys(&mut self, keys: [String; 2], index: usize) -> Result<(), usize> {
        if let Some(first) = keys.iter().find_map(|key| self.indices.get(key)) {
            return Err(*first);
        }
        self.indices.extend(keys.map(|key| (key, index)));
        Ok(())
    }

    /// Returns whether an added id reads the same as `id`.
    pub(crate) fn contains(&self, id: &str) -> bool {
        (derive_keys(id).iter()).any(|key| self.indices.contains_key(key))
    }
}

/// One key for both case and shape would equate `I` with `L`, by way of `l`.
pub(crate) fn derive_keys(id: &str) -> [String; 2] {
    let id = match id.is_ascii() {
        true => Cow::from(id),
        false => Cow::from(String::from_iter(id.nfkc())),
    };
    [
        reduce_to_shape(&id),
        reduce_to_shape(&trim_leading_zeros(&id.to_uppercase())),
    ]
}

fn trim_leading_zeros(id: &str) -> String {
    let start = id
        .find(|character: char| character.is_ascii_digit())
        .unwrap_or(id.len());
    let (prefix, mut number) = id.split_at(start);
    while let [b'0', b'0'..=b'9', ..] = number.as_bytes() {
        number = &number[1..];
    }
    [prefix, number].concat()
}

fn list_prototypes(text: &str) -> impl Iterator<Item = char> {
    unicode_security::skeleton(text).filter(|character| character.is_alphanumeric())
}

/// Appends [`list_prototypes`] of `text` to `shape`. A table makes that several times faster for ASCII.
fn append_prototypes(shape: &mut String, text: &str) {
    static ASCII_PROTOTYPES: LazyLock<[String; 128]> = LazyLock::new(|| {
        std::array::from_fn(|code| list_prototypes(&char::from(code as u8).to_string()).collect())
    });
    match text.is_ascii() {
        true => shape.extend((text.bytes()).map(|code| &*ASCII_PROTOTYPES[usize::from(code)])),
        false => shape.extend(list_prototypes(text)),
    }
}

/// Returns the prototypes of the letters and digits of `id`. A separator is kept only between two
/// numbers, so that `1-11` differs from `11-1`, but `100 001` is `100001`.
fn reduce_to_shape(id: &str) -> String {
    let (mut shape, mut is_after_digit) = (String::with_capacity(id.len()), false);
    let is_separator = |character: char| {
        character.is_ascii_punctuation()
            || character.is_whitespace()
            || ('‐'..='―').contains(&character)
    };
    for part in id.split(is_separator).filter(|part| !part.is_empty()) {
        let digit_count = part.bytes().take_while(u8::is_ascii_digit).count();
        if is_after_digit && !matches!(digit_count, 0 | 3) {
            shape.push('-');
        }
        append_prototypes(&mut shape, part);
        is_after_digit = part.ends_with(|character: char| character.is_ascii_digit());
    }
    if shape.is_empty() {
        id.to_owned()
    } else {
        shape
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_similar(first: &str, second: &str) -> bool {
        let mut ids = SimilarIds::default();
        ids.insert(first, 0).and_then(|()| ids.insert(second, 1)) == Err(0)
    }

    #[test]
    fn ids_that_read_the_same_are_similar() {
        let variants = [
            "mc-100001",
            "MC100001",
            "MC 100 001",
            "MC–100001",
            "MC-0100001",
            "MC-1OOOO1",
            "MC-l00001",
            "\u{41c}\u{421}-100001",
            "MC-1000\u{200b}01",
            "ＭＣ-100001",
            "M.C. #100001",
        ];
        for variant in variants {
            assert!(is_similar("MC-100001", variant), "{variant}");
        }
        assert!(is_similar("Müller", "MU\u{308}LLER"));
    }

    #[test]
    fn table_gives_the_prototypes_of_every_pair_of_ascii_characters() {
        for code in 0..128 * 128_u16 {
            let text =
                String::from_iter([code / 128, code % 128].map(|code| char::from(code as u8)));
            let mut shape = String::new();
            append_prototypes(&mut shape, &text);
            assert_eq!(shape, String::from_iter(list_prototypes(&text)), "{text:?}");
        }
    }

    #[test]
    fn distinct_ids_are_not_similar() {
        let pairs = [
            ("ABFI", "ABFL"),
            ("ARNT", "AMT"),
            ("A-1-11", "A-11-1"),
            ("MC-10", "MC-100"),
            ("C0", "C"),
            ("+", "-"),
            ("東京", "大阪"),
        ];
        for (first, second) in pairs {
            assert!(!is_similar(first, second), "{first} {second}");
        }
    }
}
