//! Finds the header of a table, and decides which of its cells names which column.

use std::ops::Range;
use std::sync::OnceLock;

use crate::Currency;
use crate::grid::{Cell, Grid, GridRow};
use crate::words::{has_word, is_listed, normalize_name, split_words};

/// How many rows, not counting blank ones, are searched for the header.
pub(crate) const HEADER_SEARCH_ROW_COUNT: usize = 102;
/// How many cells of each of those rows are searched.
const HEADER_SEARCH_CELL_COUNT: usize = 500;

/// A title with one of these words is about other data than the round's, as `Price (last week)` is.
const REFERENCE_WORDS: &str = "last previous prev prior old former past historic historical incumbent target reference ref market benchmark average avg lw suggested recommended estimated competitor clearing awarded winning example";
/// After one of these words, as in `Origin market` or `Lane ref`, a word above has another meaning.
const SUBJECT_WORDS: &str = "lane origin destination dest";
/// With one of these words, as in `New min price`, a title may replace the one without it.
pub(crate) const VERSION_WORDS: &str =
    "new updated revised corrected current final latest replacement v2";

/// Returns the indices of the headers that can be those of a column.
type Selector = fn(&Column, &[Header]) -> Vec<usize>;

/// A column that a reader looks for. Headers match regardless of case, spaces, punctuation and a
/// note in brackets: `Lane ID` is `lane_id`, and `Price (USD)` is `price`.
#[derive(Clone, Copy, Debug)]
pub struct Column {
    pub(crate) name: &'static str,
    aliases: &'static [&'static str],
    pub(crate) is_required: bool,
    selector: Selector,
}

impl Column {
    /// A column that the header must have. `aliases` apply only if no title is exactly `name`.
    pub const fn required(name: &'static str, aliases: &'static [&'static str]) -> Self {
        Self {
            name,
            aliases,
            is_required: true,
            selector: Self::select_closest,
        }
    }

    /// A column whose cells count as blank if the header lacks it.
    pub const fn optional(name: &'static str, aliases: &'static [&'static str]) -> Self {
        Self::required(name, aliases).to_optional()
    }

    pub(crate) const fn to_optional(self) -> Self {
        Self {
            is_required: false,
            ..self
        }
    }

    /// Replaces the matching rule. If `selector` returns several headers, the sheet is ambiguous.
    pub(crate) const fn with_selector(self, selector: Selector) -> Self {
        Self { selector, ..self }
    }

    pub(crate) fn is_named_by(&self, header: &Header) -> bool {
        header.has_name(self.name) || self.aliases.iter().any(|alias| header.has_name(alias))
    }

    /// Makes the name with any note, as in `Min price (2027)`, compete with the plain name.
    pub(crate) const fn to_unique(self) -> Self {
        self.with_selector(|column, headers| column.select_with_rivals(headers, true))
    }

    /// Returns whether `header` is a name of this column with a word such as `new`.
    pub(crate) fn is_revised_by(&self, header: &Header) -> bool {
        let is_name = |title: &str| {
            let words = split_words(title).filter(|word| !is_listed(word, VERSION_WORDS));
            self.is_named_by(&Header::from_title(&String::from_iter(words)))
        };
        header.has_word(VERSION_WORDS) && header.list_names().into_iter().any(is_name)
    }

    fn select_closest(&self, headers: &[Header]) -> Vec<usize> {
        self.select_with_rivals(headers, false)
    }

    /// Prefers the name without a note, unless it is hidden or the column `is_unique`. Without that
    /// name, `Demand (loads)` and `Carriers needed` both match.
    fn select_with_rivals(&self, headers: &[Header], is_unique: bool) -> Vec<usize> {
        let mut indices = filter_headers(headers, |header| {
            header.has_name(self.name) && !header.has_note()
        });
        if indices.is_empty() {
            indices = filter_headers(headers, |header| self.is_named_by(header));
        }
        if let [index] = indices[..]
            && self.is_required
        {
            let is_hidden = headers[index].is_hidden;
            let is_rival = |header: &Header| match (
                header.has_name(self.name),
                is_hidden && !header.is_hidden,
            ) {
                (true, is_shown_instead) => {
                    is_unique || is_shown_instead || self.is_revised_by(header)
                }
                (false, is_shown_instead) => {
                    is_unique
                        && (self.is_revised_by(header)
                            || (is_shown_instead && self.is_named_by(header)))
                }
            };
            indices.extend(
                filter_headers(headers, is_rival)
                    .into_iter()
                    .filter(|other| *other != index),
            );
            indices.sort_unstable();
        }
        indices
    }

    pub(crate) fn select_headers(&self, headers: &[Header]) -> Vec<usize> {
        (self.selector)(self, headers)
    }
}

/// Returns the indices of the headers that satisfy `predicate` and are not for reference.
pub(crate) fn filter_headers(
    headers: &[Header],
    predicate: impl Fn(&Header) -> bool,
) -> Vec<usize> {
    let is_match = |index: &usize| predicate(&headers[*index]) && !headers[*index].is_reference();
    (0..headers.len()).filter(is_match).collect()
}

/// Returns whether a title of a worksheet, a table or a group of columns starts like `Last week`.
/// [`REFERENCE_WORDS`] would also match `Last mile` and the names of firms.
pub(crate) fn is_past_period(title: &str) -> bool {
    let mut words = split_words(title);
    let mut has_next = |expected| words.next().is_some_and(|word| is_listed(word, expected));
    has_next("last previous prev prior")
        && has_next("week weeks round month year bid bids price prices rate rates")
}

/// The title of one column.
#[derive(Clone, Debug)]
pub(crate) struct Header {
    pub row_number: u32,
    pub column_index: u32,
    /// In a header of two rows, the group's title and then the column's own.
    pub title: String,
    /// Where the column's own title starts in `title`.
    own_offset: usize,
    // These are computed once, since they are needed for each cell of the column.
    currency: OnceLock<Option<Currency>>,
    normalized_names: OnceLock<[String; 3]>,
    is_reference: OnceLock<bool>,
    is_remark: OnceLock<bool>,
    pub is_hidden: bool,
}

impl Header {
    pub fn new(row_number: u32, column_index: u32, group: &str, own: &str) -> Self {
        let [group, own] =
            [group, own].map(|text| Vec::from_iter(text.split_whitespace()).join(" "));
        let title = format!("{group} {own}").trim().to_owned();
        Self {
            row_number,
            column_index,
            own_offset: title.len() - own.len(),
            currency: OnceLock::new(),
            normalized_names: OnceLock::new(),
            is_reference: OnceLock::new(),
            is_remark: OnceLock::new(),
            title,
            is_hidden: false,
        }
    }

    /// Returns the currency that the title names.
    pub fn get_currency(&self) -> Option<&Currency> {
        self.currency
            .get_or_init(|| Currency::find_in_title(&self.title))
            .as_ref()
    }

    pub fn from_title(title: &str) -> Self {
        Self::new(1, 0, "", title)
    }

    /// Returns the column's own title and its whole title, each without a note in brackets.
    pub fn list_names(&self) -> [&str; 2] {
        [&self.title[self.own_offset..], &self.title]
            .map(|title| title.split(['(', '[']).next().unwrap_or(title))
    }

    fn has_name(&self, name: &str) -> bool {
        self.list_names()
            .iter()
            .any(|own| normalize_name(own).eq(normalize_name(name)))
    }

    /// Returns whether `text` repeats the title, with or without its group and its note.
    pub fn is_repeated_by(&self, text: &str) -> bool {
        let names = self.normalized_names.get_or_init(|| {
            let [own, whole] = self.list_names();
            [own, whole, &self.title].map(|name| normalize_name(name).collect())
        });
        names
            .iter()
            .any(|name| normalize_name(text).eq(name.chars()))
    }

    pub fn has_note(&self) -> bool {
        self.title.contains(['(', '['])
    }

    /// Returns whether the title has one of the space-separated `words`.
    pub fn has_word(&self, words: &str) -> bool {
        has_word(&self.title, words)
    }

    pub fn is_reference(&self) -> bool {
        *self.is_reference.get_or_init(|| {
            let is_compound = matches!(Vec::from_iter(split_words(&self.title))[..], [first, second] if is_listed(first, SUBJECT_WORDS) && is_listed(second, "market ref reference"));
            self.has_word(REFERENCE_WORDS) && !is_compound
        })
    }

    /// Returns whether the column is for free text.
    pub fn is_remark(&self) -> bool {
        *self
            .is_remark
            .get_or_init(|| self.has_word("note notes comment comments remark remarks"))
    }
}

/// The rows of a grid that have the most required columns.
pub(crate) struct HeaderMatch {
    pub row_indices: Range<usize>,
    pub headers: Vec<Header>,
    pub missing_names: Vec<&'static str>,
}

impl HeaderMatch {
    fn new(row_indices: Range<usize>, headers: Vec<Header>, columns: &[Column]) -> Self {
        let is_missing =
            |column: &&Column| column.is_required && column.select_headers(&headers).is_empty();
        let missing_names = columns
            .iter()
            .filter(is_missing)
            .map(|column| column.name)
            .collect();
        Self {
            row_indices,
            headers,
            missing_names,
        }
    }

    /// Returns whether the first of `columns` is named only since the text of the lower row was taken
    /// for a part of a note in brackets, as in `Carrier ID (MC number)` above `MC-1`.
    fn has_data_row(&self, columns: &[Column]) -> bool {
        columns.first().is_some_and(|column| {
            column
                .select_headers(&self.headers)
                .into_iter()
                .any(|index| {
                    let header = &self.headers[index];
                    let (group, own) = header.title.split_at(header.own_offset);
                    Header::from_title(group).has_note()
                        && !column.is_named_by(&Header::from_title(own))
                })
        })
    }

    pub fn is_complete(&self) -> bool {
        self.missing_names.is_empty()
    }
}

/// Returns the titles in `lower`, each after its group's title in `upper`.
fn list_headers(upper: Option<&GridRow>, lower: &GridRow) -> Vec<Header> {
    let cells = upper.into_iter().chain([lower]).flat_map(|row| &row.cells);
    let mut column_indices: Vec<_> = cells.map(|cell| cell.column_index).collect();
    column_indices.sort_unstable();
    column_indices.dedup();
    column_indices.truncate(HEADER_SEARCH_CELL_COUNT);
    let create_header = |index| {
        let group = upper.and_then(|row| row.find_cell(index)?.as_text());
        let own = lower
            .find_cell(index)
            .filter(|cell| !cell.is_merged_up || group.is_none());
        match own.and_then(|cell| cell.as_text()) {
            Some(own) => Some(Header::new(
                lower.number,
                index,
                group.unwrap_or_default(),
                own,
            )),
            None => Some(Header::new(upper?.number, index, "", group?)),
        }
    };
    column_indices
        .into_iter()
        .filter_map(create_header)
        .collect()
}

/// Returns the first row, or pair of adjacent rows, that has every required column, or else the
/// row that comes closest.
pub(crate) fn find_header(grid: &Grid, columns: &[Column]) -> HeaderMatch {
    let rows = &grid.rows[..grid.rows.len().min(HEADER_SEARCH_ROW_COUNT)];
    let match_row = |index: usize| {
        let (row, mut groups) = (&rows[index], GridRow::default());
        // `Last week` above a title makes its column one for reference, whatever else that row has.
        if let Some(upper) = rows[..index].last().filter(|upper| {
            upper.number + 1 == row.number
                && upper
                    .find_single_cell()
                    .is_none_or(|cell| cell.column_index > 0)
        }) {
            let is_group = |cell: &&Cell| cell.as_text().is_some_and(is_past_period);
            groups.number = upper.number;
            groups
                .cells
                .extend(upper.cells.iter().filter(is_group).cloned());
        }
        HeaderMatch::new(index..index + 1, list_headers(Some(&groups), row), columns)
    };
    let mut closest = HeaderMatch::new(0..0, Vec::new(), columns);
    for (index, row) in rows.iter().enumerate() {
        let single = match_row(index);
        if let Some(next) = rows
            .get(index + 1)
            .filter(|next| next.number - 1 == row.number)
        {
            let is_merged = next.cells.iter().any(|cell| cell.is_merged_up);
            let title_count = row.cells.iter().filter(|cell| !cell.is_merged_left).count();
            let has_groups = (2..row.cells.len()).contains(&title_count);
            // A CSV export has lost its merges, so each of its header rows is incomplete.
            if is_merged
                || has_groups
                || !(single.is_complete() || match_row(index + 1).is_complete())
            {
                let pair =
                    HeaderMatch::new(index..index + 2, list_headers(Some(row), next), columns);
                if pair.is_complete()
                    && !(single.is_complete() && pair.has_data_row(columns))
                    && next.cells.iter().all(|cell| cell.as_text().is_some())
                {
                    return pair;
                }
            }
        }
        if single.is_complete() {
            return single;
        }
        if single.missing_names.len() < closest.missing_names.len() {
            closest = single;
        }
    }
    closest
}
