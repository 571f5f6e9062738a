//! Finds the cells that exclude their own rows.

use std::collections::BTreeMap;

use super::marks::has_known_subject;
use super::statements::is_met_price_limit;
use super::titles::{NOUN_WORDS, Polarity, has_unit};
use super::{
    Exclusion, FOREIGN_NO_WORDS, FOREIGN_YES_WORDS, NEGATIONS, NO_WORDS, YES_WORDS, is_among,
};
use crate::grid::{Cell, CellFault, Content};
use crate::header::Header;
use crate::money::list_readings;
use crate::prices::PRICE;
use crate::table::is_total_label;
use crate::words::{has_digit, has_word, is_listed, split_words};
use crate::{Row, SheetError, Table};

/// The values of a column with such a title are about the whole row.
const DECISION_TITLES: &str = "status decision action response";

/// Returns whether the values under `header` are about the whole row.
pub(crate) fn is_about_row(header: &Header) -> bool {
    header.is_remark() || header.has_word(DECISION_TITLES)
}

/// Returns whether the column of `header` only says whether each lane is inbound or outbound.
fn has_directions(exclusion: &Exclusion, table: &Table, header: &Header) -> bool {
    let is_direction =
        |text| is_listed(text, exclusion.direction_words) || header.is_repeated_by(text);
    is_among(&header.title, "inout inorout")
        && table
            .rows()
            .filter_map(|row| row.find_cell_at(header.column_index))
            .all(|cell| is_placeholder(cell) || cell.as_text().is_some_and(is_direction))
}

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

/// Returns the answer in `cell` if it is in another language.
pub(super) fn parse_foreign_flag(cell: &Cell) -> Option<bool> {
    const MAX_ANSWER_LENGTH: usize = 6;
    let text = cell
        .as_text()
        .filter(|text| text.len() <= MAX_ANSWER_LENGTH)?
        .to_lowercase();
    [(FOREIGN_YES_WORDS, true), (FOREIGN_NO_WORDS, false)]
        .into_iter()
        .find_map(|(words, answer)| is_listed(&text, words).then_some(answer))
}

/// The kinds of cells in a column.
#[derive(Default)]
struct AnswerCounts {
    yes_count: usize,
    no_count: usize,
    foreign_count: usize,
    other_count: usize,
}

/// Returns the first of `headers` whose column has mostly answers, which differ between rows and
/// include one in another language. The reader cannot tell what such a column asks.
fn find_foreign_column<'a>(table: &Table, headers: &[&'a Header]) -> Option<&'a Header> {
    let mut columns = BTreeMap::<u32, AnswerCounts>::new();
    columns.extend(
        headers
            .iter()
            .map(|header| (header.column_index, AnswerCounts::default())),
    );
    let mut row_count = 0;
    let is_record = |row: &Row| {
        row.find_single_cell().is_none() && !row.list_texts().next().is_some_and(is_total_label)
    };
    for row in table
        .rows()
        .take_while(|_| !headers.is_empty())
        .filter(is_record)
    {
        row_count += 1;
        for cell in row.list_cells() {
            let Some(counts) = columns.get_mut(&cell.column_index) else {
                continue;
            };
            let foreign_flag = parse_foreign_flag(cell);
            counts.foreign_count += usize::from(foreign_flag.is_some());
            match foreign_flag.or_else(|| parse_flag(cell)) {
                Some(true) => counts.yes_count += 1,
                Some(false) => counts.no_count += 1,
                None => counts.other_count += usize::from(!is_placeholder(cell)),
            }
        }
    }
    headers.iter().copied().find(|header| {
        let counts = &columns[&header.column_index];
        counts.foreign_count > 0
            && counts.yes_count + counts.no_count > 4 * counts.other_count
            && counts.yes_count.max(counts.no_count) < row_count
    })
}

/// Returns whether `cell` holds only a dash or a word such as `n/a`.
pub(super) fn is_placeholder(cell: &Cell) -> bool {
    cell.as_text().is_some_and(|text| {
        text.trim_matches(['-', '–', '—']).is_empty() || is_among(text, "na none null never")
    })
}

fn parse_number(cell: &Cell) -> Option<f64> {
    match &cell.content {
        Content::Number(value, _) => Some(*value),
        _ => cell.as_text()?.parse().ok(),
    }
}

/// Returns the highest reading of the price in `row`, if it has one.
fn get_price(row: Row) -> Option<tally_protocol::Price> {
    list_readings(&row.get_text(PRICE).ok()?).max()
}

/// Returns whether `cell` is neither a quantity nor one of several statuses.
fn is_answer(column: &FlagColumn, cell: &Cell) -> bool {
    match parse_number(cell) {
        Some(value) => value == 1.0 && !column.can_be_numeric,
        None if cell.as_text().is_some_and(has_digit) => false,
        None => parse_flag(cell).is_some() || !column.has_statuses,
    }
}

/// Refuses a formula in `cell` whose current result is unknown, since that can exclude `row`.
fn check_result(row: Row, header: &Header, cell: &Cell) -> Result<(), SheetError> {
    let cause = cell
        .describe_fault()
        .filter(|_| cell.fault == Some(CellFault::StaleResult));
    cause.map_or(Ok(()), |cause| {
        let message = format!(
            "column {:?} can exclude the row, but this cell is {cause}",
            header.title
        );
        Err(SheetError::at_cell(
            row.number(),
            cell.column_index,
            message,
        ))
    })
}

/// A column whose title includes or excludes rows.
struct FlagColumn<'a> {
    header: &'a Header,
    polarity: Polarity,
    /// Whether the whole title is understood. Under another, only a plain answer or a blank decides.
    is_certain: bool,
    /// Whether the title can name a quantity, as `Bid trucks` does.
    can_be_numeric: bool,
    /// Whether a unit or another number shows that 0 and 1 are no answers.
    is_numeric: bool,
    /// Whether the title is among [`DECISION_TITLES`].
    has_statuses: bool,
    /// Whether any row says yes, and whether any says no.
    has_yes: bool,
    has_no: bool,
}

impl FlagColumn<'_> {
    fn parse_answer(&self, cell: &Cell) -> Option<bool> {
        parse_flag(cell).filter(|_| !self.is_numeric || parse_number(cell).is_none())
    }
}

/// Finds the cells that exclude their rows in one table.
pub(crate) struct ExclusionChecker<'a> {
    exclusion: &'a Exclusion,
    /// By column index.
    flag_columns: BTreeMap<u32, FlagColumn<'a>>,
    /// See [`find_foreign_column`].
    foreign_column: Option<&'a Header>,
}

impl<'a> ExclusionChecker<'a> {
    /// Only the columns of `headers` can decide by their titles.
    pub fn new(
        exclusion: &'a Exclusion,
        table: &Table,
        headers: impl IntoIterator<Item = &'a Header>,
    ) -> Self {
        let create_column = |header: &'a Header| {
            let (polarity, is_certain) = exclusion
                .classify_header(header)
                .filter(|_| !has_directions(exclusion, table, header))?;
            let column = FlagColumn {
                header,
                polarity,
                is_certain,
                can_be_numeric: !is_certain && (has_unit(header) || header.has_word(NOUN_WORDS)),
                is_numeric: !is_certain && has_unit(header),
                has_statuses: header.has_word(DECISION_TITLES),
                has_yes: false,
                has_no: false,
            };
            Some((header.column_index, column))
        };
        let mut headers = Vec::from_iter(headers);
        let mut flag_columns =
            BTreeMap::from_iter(headers.iter().copied().filter_map(create_column));
        headers.retain(|header| {
            !(exclusion.has_details
                || flag_columns.contains_key(&header.column_index)
                || header.is_reference()
                || has_known_subject(&header.title))
        });
        let is_total = |row: &Row| row.list_texts().next().is_some_and(is_total_label);
        for cell in table
            .rows()
            .filter(|row| !is_total(row))
            .flat_map(|row| row.list_cells())
        {
            if let Some(column) = flag_columns.get_mut(&cell.column_index)
                && !column.is_certain
                && parse_number(cell).is_some_and(|value| value != 0.0 && value != 1.0)
            {
                (column.can_be_numeric, column.is_numeric) = (true, true);
            }
        }
        for cell in table.rows().flat_map(|row| row.list_cells()) {
            if let Some(column) = flag_columns.get_mut(&cell.column_index) {
                let flag = column
                    .parse_answer(cell)
                    .or_else(|| exclusion.classify_phrase(cell.as_text()?));
                column.has_yes |= flag == Some(true) && is_answer(column, cell);
                column.has_no |= flag == Some(false);
            }
        }
        Self {
            exclusion,
            flag_columns,
            foreign_column: find_foreign_column(table, &headers),
        }
    }

    /// Returns whether the title of a column says what its answers do to a row.
    pub fn has_flag_column(&self, column_index: u32) -> bool {
        self.flag_columns.contains_key(&column_index)
    }

    /// Returns whether `cell` is a yes or a no in such a column.
    pub fn has_answer(&self, cell: &Cell) -> bool {
        let column = self.flag_columns.get(&cell.column_index);
        column.is_some_and(|column| !column.can_be_numeric && column.parse_answer(cell).is_some())
    }

    /// In a column of answers, a row counts only if its own clearly lets it.
    fn is_excluded_by(&self, column: &FlagColumn, cell: Option<&Cell>) -> bool {
        let is_including = column.polarity != Polarity::Excluding;
        let Some(cell) = cell.filter(|cell| !is_placeholder(cell)) else {
            return is_including && column.has_yes;
        };
        let text = cell.as_text().unwrap_or_default();
        let starts_with = |words| {
            split_words(text)
                .next()
                .is_some_and(|word| is_listed(word, words))
        };
        let is_date = matches!(cell.content, Content::Date(_))
            || text.starts_with(|first: char| first.is_ascii_digit());
        match (
            column.parse_answer(cell),
            self.exclusion.classify_phrase(text),
        ) {
            (Some(flag), _) => flag != is_including,
            (None, Some(false)) => true,
            // `confirmed` under `Cancelled` confirms the title.
            (None, Some(true)) => {
                !is_including
                    && !has_word(text, NEGATIONS)
                    && !has_word(text, "keep include included bid bidding publish")
            }
            _ if !column.is_certain => false,
            _ if !is_including => true,
            _ if starts_with(YES_WORDS) || (is_date && !starts_with("0")) => false,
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
        let is_about_row = || header.is_none_or(is_about_row);
        text.contains(char::is_alphabetic)
            && ((self.exclusion.is_outdated(text) && is_about_row())
                || ((self.exclusion.is_specific(text) || is_about_row())
                    && self.exclusion.has_excluding_clause(text))
                || (is_about_row() && self.exclusion.has_excluding_statement(text)))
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

    /// Refuses `row` if one of its answers for which `is_relevant` holds excludes it, or any is unclear.
    fn check_columns(
        &self,
        row: Row,
        is_relevant: impl Fn(&FlagColumn, Option<&Cell>) -> bool,
    ) -> Result<(), SheetError> {
        if let Some(header) = self.foreign_column {
            let message = format!(
                "column {:?} has answers that are not in English, so it may include or exclude rows; title it \"Include\" or \"Exclude\", or add \"reference\" to its title if it does neither",
                header.title
            );
            return Err(SheetError::at_cell(
                header.row_number,
                header.column_index,
                message,
            ));
        }
        for (index, column) in &self.flag_columns {
            let (header, cell) = (column.header, row.find_cell_at(*index));
            let has_answer = cell.is_some_and(|cell| column.parse_answer(cell).is_some());
            if let Some(cell) = cell.filter(|_| has_answer || !column.can_be_numeric) {
                check_result(row, header, cell)?;
            }
            if has_answer && column.polarity == Polarity::Ambiguous {
                let message = format!(
                    "this answer under {:?} can include or exclude the row; title the column \"Include\" or \"Exclude\"",
                    header.title
                );
                return Err(SheetError::at_cell(row.number(), *index, message));
            }
            if is_relevant(column, cell) && self.is_excluded_by(column, cell) {
                return Err(self.create_error(row, Some(header), *index));
            }
        }
        Ok(())
    }

    /// Refuses `row` only if a plain yes or no, or a confirmed exclusion, excludes it.
    pub fn check_flags(&self, row: Row) -> Result<(), SheetError> {
        self.check_columns(row, |column, cell| {
            let classify = || self.exclusion.classify_phrase(cell?.as_text()?);
            cell.and_then(parse_flag).is_some()
                || (column.polarity == Polarity::Excluding && classify().is_some())
        })
    }

    /// Refuses `row` if a column of answers, or the text of one of `cells`, excludes it.
    pub fn check_cells<'b>(
        &self,
        row: Row,
        cells: impl Iterator<Item = (Option<&'b Header>, &'b Cell)>,
    ) -> Result<(), SheetError> {
        self.check_columns(row, |_, _| true)?;
        for (header, cell) in cells {
            if let Some(header) =
                header.filter(|header| cell.fault.is_some() && is_about_row(header))
            {
                check_result(row, header, cell)?;
            }
            if cell.as_text().is_some_and(|text| {
                self.is_excluding_value(header, text) && !is_met_price_limit(text, get_price(row))
            }) {
                return Err(self.create_error(row, header, cell.column_index));
            }
        }
        Ok(())
    }
}
