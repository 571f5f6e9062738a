//! The currencies that titles, subtitles and footnotes give to the rows of a table.

use crate::currency::{AMOUNT_WORDS, Mention, Relevance, list_mentions};
use crate::error::format_cell_name;
use crate::grid::{Cell, Grid};
use crate::words::has_word;
use crate::{Column, Currency, Table};

/// How many different currencies of one relevance are kept for a section. More conflict in any case.
const MAX_CURRENCY_COUNT: usize = 8;
/// How many texts of text boxes and other worksheets are read.
const MAX_OUTSIDE_TEXT_COUNT: usize = 2_000;

#[derive(Clone)]
struct Statement {
    currency: Currency,
    relevance: Relevance,
    /// The row number and column index, or `None` for a text outside the worksheet's cells.
    position: Option<(u32, u32)>,
}

fn add_statement(statements: &mut Vec<Statement>, statement: Statement) {
    let mut peers = statements
        .iter()
        .filter(|other| other.relevance == statement.relevance);
    if peers.clone().count() < MAX_CURRENCY_COUNT
        && peers.all(|other| other.currency != statement.currency)
    {
        statements.push(statement);
    }
}

/// A title or subtitle applies to the rows below it, up to the next one that states a currency. A
/// note with no row below it applies to all rows.
pub(crate) struct StatedCurrencies {
    /// The currencies that the table's rows are known to have.
    expected: Vec<Currency>,
    /// By the number of the first row to which they apply.
    sections: Vec<(u32, Vec<Statement>)>,
    /// The statements since the last row.
    pending: Vec<Statement>,
    in_header: Vec<Statement>,
}

impl StatedCurrencies {
    /// Reads the worksheet's name, the titles and the header of `table`.
    pub fn new<'a>(
        table: &'a Table,
        amount_columns: &[Column],
        expected: impl IntoIterator<Item = Currency>,
    ) -> Self {
        let mut stated = Self {
            expected: Vec::new(),
            sections: Vec::new(),
            pending: Vec::new(),
            in_header: Vec::new(),
        };
        for currency in expected {
            if stated.expected.len() < MAX_CURRENCY_COUNT && !stated.expected.contains(&currency) {
                stated.expected.push(currency);
            }
        }
        for header in amount_columns
            .iter()
            .filter_map(|column| table.get_header(*column))
        {
            stated.add_text(
                &header.title,
                true,
                Some((header.row_number, header.column_index)),
            );
        }
        // A title without values is a note beside the header.
        let used_indices = table.list_used_columns();
        for header in table.other_headers() {
            if !used_indices.contains(&header.column_index)
                && !header.is_reference()
                && header.has_word("in currency")
            {
                stated.add_text(
                    &header.title,
                    false,
                    Some((header.row_number, header.column_index)),
                );
            }
        }
        // A worksheet without numbers has no table of its own that its sentences could be about.
        let list_cells = |grid: &'a Grid| grid.rows.iter().flat_map(|row| &row.cells);
        let term_grids =
            (table.other_grids.iter()).filter(|grid| !list_cells(grid).any(Cell::is_amount));
        // A label and its value, such as `Currency` and `CAD`, are one statement.
        let texts = term_grids
            .flat_map(|grid| &grid.rows)
            .flat_map(|row| match &row.cells[..] {
                [label, value] => vec![format!(
                    "{}: {}",
                    label.as_text().unwrap_or_default(),
                    value.as_text().unwrap_or_default()
                )],
                cells => (cells.iter().filter_map(Cell::as_text).map(str::to_owned)).collect(),
            });
        // Such a text may be about something else. It can refuse a price, but must not set a lane's currency.
        let is_price_sheet = amount_columns
            .iter()
            .any(|column| column.name == crate::prices::PRICE.name);
        for text in (table.box_texts.iter().cloned().chain(texts)).take(MAX_OUTSIDE_TEXT_COUNT) {
            if is_price_sheet && (has_word(&text, AMOUNT_WORDS) || has_word(&text, "currency")) {
                stated.add_text(&text, false, None);
            }
        }
        stated.in_header = std::mem::take(&mut stated.pending);
        stated.add_text(&table.name, false, None);
        for row in table.title_rows() {
            stated.add_note(row.number(), row.list_cells());
        }
        stated
    }

    fn add_text(&mut self, text: &str, is_about_amount: bool, position: Option<(u32, u32)>) {
        let mentions = list_mentions(text, is_about_amount);
        // `USD or CAD` and `USD unless noted` describe a table whose rows differ.
        let is_summary = mentions
            .iter()
            .all(|mention| self.expected.contains(&mention.currency))
            && mentions
                .iter()
                .any(|mention| mention.currency != mentions[0].currency);
        let is_default = || self.expected.len() > 1 && has_word(text, "unless default");
        let max_relevance = if !mentions.is_empty() && (is_summary || is_default()) {
            Relevance::Possible
        } else {
            Relevance::Direct
        };
        for Mention {
            currency,
            relevance,
            ..
        } in mentions
        {
            let relevance = relevance.min(max_relevance);
            add_statement(
                &mut self.pending,
                Statement {
                    currency,
                    relevance,
                    position,
                },
            );
        }
    }

    /// Adds the `cells` of a row without data. Notes and rows must be added in ascending order.
    pub fn add_note<'a>(&mut self, row_number: u32, cells: impl IntoIterator<Item = &'a Cell>) {
        for cell in cells {
            self.add_text(
                cell.as_text().unwrap_or_default(),
                false,
                Some((row_number, cell.column_index)),
            );
        }
    }

    /// Adds a row of data, which makes the notes since the last one subtitles.
    pub fn add_row(&mut self, row_number: u32) {
        if self.pending.is_empty() {
            return;
        }
        let mut statements = std::mem::take(&mut self.pending);
        if statements
            .iter()
            .all(|statement| statement.relevance != Relevance::Direct)
        {
            for statement in self
                .sections
                .last()
                .into_iter()
                .flat_map(|(_, previous)| previous)
            {
                add_statement(&mut statements, statement.clone());
            }
        }
        self.sections.push((row_number, statements));
    }

    /// Returns whether the notes since the last row name a currency, and only the result of `get_currency`.
    pub fn is_pending(&self, get_currency: impl FnOnce() -> Option<Currency>) -> bool {
        !self.pending.is_empty()
            && get_currency().is_some_and(|currency| {
                self.pending
                    .iter()
                    .all(|statement| statement.currency == currency)
            })
    }

    /// Combines a row's own `currency` with the statements about it that have `min_relevance`. Only
    /// direct ones can contradict the row. The error describes a conflict.
    pub fn resolve_currency(
        &self,
        row_number: u32,
        mut currency: Option<Currency>,
        min_relevance: Relevance,
    ) -> Result<Option<Currency>, String> {
        let count = self
            .sections
            .partition_point(|(number, _)| *number <= row_number);
        let section = self.sections[..count]
            .last()
            .map_or(&[][..], |(_, statements)| statements);
        let statements = section.iter().chain(&self.in_header).chain(&self.pending);
        for relevance in [
            Relevance::Direct,
            Relevance::Possible,
            Relevance::OtherCharge,
        ] {
            let known = currency.clone();
            let applies = |statement: &&Statement| {
                statement.relevance == relevance
                    && relevance >= min_relevance
                    && (relevance == Relevance::Direct
                        || known
                            .as_ref()
                            .is_none_or(|known| known.unify(&statement.currency).is_some()))
            };
            for Statement {
                currency: stated,
                position,
                ..
            } in statements.clone().filter(applies)
            {
                let other = currency.get_or_insert_with(|| stated.clone());
                *other = other.unify(stated).ok_or_else(|| {
                    let source = position.map_or("the worksheet's name, a text box or another worksheet".to_owned(), |(number, index)| format!("cell {}", format_cell_name(number, index)));
                    format!("is in {stated} according to {source}, but the sheet also says {other}; nothing is converted, so name only the lane's currency")
                })?;
            }
        }
        Ok(currency)
    }
}
