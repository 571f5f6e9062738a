//! Finds the cells that exclude their own rows.

use std::collections::BTreeMap;

use super::{Exclusion, NO_WORDS, YES_WORDS, is_among, strip_answers};
use crate::grid::{Cell, Content};
use crate::header::Header;
use crate::words::{has_digit, is_listed, split_words};
use crate::{Row, SheetError, Table};

/// The values of a column with such a title are about the whole row.
const DECISION_TITLES: &str = "status decision action response";

/// Returns the answer in a cell that holds only yes or no.
fn parse_flag(cell: &Cell) -> Option<bool> {
    match &cell.content {
        Content::Boolean(value) => Some(*value),
        Content::Number(value, _) => Some(*value != 0.0),
        Content::Text(text) => match text.trim_end_matches(['.', '!', '\u{fe0f}']) {
            text if is_listed(text, YES_WORDS) => Some(true),
            text if split_words(text)
                .next()
                .is_some_and(|word| is_listed(word, "yes")) =>
            {
                Some(true)
            }
            text if is_listed(text, NO_WORDS) => Some(false),
            text => text.parse::<f64>().ok().map(|value| value != 0.0),
        },
        _ => None,
    }
}

/// Returns whether `cell` holds only a dash or a word such as `n/a`.
fn is_placeholder(cell: &Cell) -> bool {
    cell.as_text().is_some_and(|text| {
        text.trim_matches(['-', '–', '—']).is_empty() || is_among(text, "na none null never")
    })
}

/// Returns whether `cell` is neither a quantity nor one of several statuses.
fn is_answer(header: &Header, cell: &Cell) -> bool {
    match &cell.content {
        Content::Number(value, _) => *value == 1.0,
        Content::Text(text) if has_digit(text) => &**text == "1",
        _ => parse_flag(cell).is_some() || !header.has_word(DECISION_TITLES),
    }
}

/// A column whose title includes or excludes rows.
struct FlagColumn<'a> {
    header: &'a Header,
    is_including: bool,
    /// Whether the whole title is understood. Under another, only a plain answer or a blank decides.
    is_certain: bool,
    /// Whether any row says yes, and whether any says no.
    has_yes: bool,
    has_no: bool,
}

/// Finds the cells that exclude their rows in one table.
pub(crate) struct ExclusionChecker<'a> {
    exclusion: &'a Exclusion,
    /// By column index.
    flag_columns: BTreeMap<u32, FlagColumn<'a>>,
}

impl<'a> ExclusionChecker<'a> {
    /// Only the columns of `headers` can decide by their titles.
    pub fn new(
        exclusion: &'a Exclusion,
        table: &Table,
        headers: impl IntoIterator<Item = &'a Header>,
    ) -> Self {
        let create_column = |header: &'a Header| {
            let classify = |name: &str| exclusion.classify_phrase(&strip_answers(name));
            let certain = header.list_names().into_iter().find_map(classify);
            let is_including =
                certain.or_else(|| exclusion.classify_free_title(header.list_names()[0]))?;
            let column = FlagColumn {
                header,
                is_including,
                is_certain: certain.is_some(),
                has_yes: false,
                has_no: false,
            };
            (!header.is_reference() && !header.is_remark() && !header.title.contains('#'))
                .then_some((header.column_index, column))
        };
        let mut flag_columns = BTreeMap::from_iter(headers.into_iter().filter_map(create_column));
        for cell in table.rows().flat_map(|row| row.list_cells()) {
            if let Some(column) = flag_columns.get_mut(&cell.column_index) {
                let flag = parse_flag(cell).or_else(|| exclusion.classify_phrase(cell.as_text()?));
                column.has_yes |= flag == Some(true) && is_answer(column.header, cell);
                column.has_no |= flag == Some(false);
            }
        }
        Self {
            exclusion,
            flag_columns,
        }
    }

    /// In a column of answers, a row counts only if its own clearly lets it.
    fn is_excluded_by(&self, column: &FlagColumn, cell: Option<&Cell>) -> bool {
        let Some(cell) = cell.filter(|cell| !is_placeholder(cell)) else {
            return column.is_including && column.has_yes;
        };
        let text = cell.as_text().unwrap_or_default();
        let starts_with = |words| {
            split_words(text)
                .next()
                .is_some_and(|word| is_listed(word, words))
        };
        let is_date = matches!(cell.content, Content::Date(_))
            || text.starts_with(|first: char| first.is_ascii_digit());
        match (parse_flag(cell), self.exclusion.classify_phrase(text)) {
            (Some(flag), _) => flag != column.is_including,
            (None, Some(is_including)) => !is_including,
            _ if !column.is_certain => false,
            _ if !column.is_including => true,
            _ if starts_with(YES_WORDS) || is_date => false,
            _ => {
                column.has_yes
                    || column.has_no
                    || starts_with(NO_WORDS)
                    || cell.describe_fault().is_some()
            }
        }
    }

    fn is_excluding_value(&self, header: Option<&Header>, text: &str) -> bool {
        let is_decision = |header: &Header| {
            header
                .list_names()
                .iter()
                .any(|name| is_among(name, DECISION_TITLES))
        };
        if is_listed(text, NO_WORDS) {
            return header.map_or(!has_digit(text), is_decision);
        }
        text.contains(char::is_alphabetic)
            && (self.exclusion.is_specific(text)
                || header
                    .is_none_or(|header| header.is_remark() || header.has_word(DECISION_TITLES)))
            && self.exclusion.has_excluding_clause(text)
    }

    fn create_error(&self, row: Row, header: Option<&Header>, column_index: u32) -> SheetError {
        let source = header.map_or("this cell".to_owned(), |header| {
            format!("column {:?}", header.title)
        });
        let message = format!(
            "{source} seems to exclude the row, {}, or correct this cell",
            self.exclusion.advice
        );
        SheetError::at_cell(row.number(), column_index, message)
    }

    fn check_columns(
        &self,
        row: Row,
        is_excluded: impl Fn(&FlagColumn, Option<&Cell>) -> bool,
    ) -> Result<(), SheetError> {
        let mut columns = self.flag_columns.iter();
        let found = columns.find(|(index, column)| is_excluded(column, row.find_cell_at(**index)));
        found.map_or(Ok(()), |(index, column)| {
            Err(self.create_error(row, Some(column.header), *index))
        })
    }

    /// Refuses `row` only if a plain yes or no excludes it.
    pub fn check_flags(&self, row: Row) -> Result<(), SheetError> {
        self.check_columns(row, |column, cell| {
            cell.and_then(parse_flag) == Some(!column.is_including)
        })
    }

    /// Refuses `row` if a column of answers, or the text of one of `cells`, excludes it.
    pub fn check_cells<'b>(
        &self,
        row: Row,
        mut cells: impl Iterator<Item = (Option<&'b Header>, &'b Cell)>,
    ) -> Result<(), SheetError> {
        self.check_columns(row, |column, cell| self.is_excluded_by(column, cell))?;
        let found = cells.find(|(header, cell)| {
            cell.as_text()
                .is_some_and(|text| self.is_excluding_value(*header, text))
        });
        found.map_or(Ok(()), |(header, cell)| {
            Err(self.create_error(row, header, cell.column_index))
        })
    }
}
