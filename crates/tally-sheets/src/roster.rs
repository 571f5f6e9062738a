//! The exchange's list of carriers.

use std::collections::HashMap;

use rayon::prelude::*;
use serde::Serialize;
use tally_protocol::{Carrier, Manifest, PublicKey};

use crate::comments::CommentChecker;
use crate::exclusion::{CARRIER_EXCLUSION, ExclusionChecker, MarkFinder};
use crate::grid::Cell;
use crate::header::{Header, filter_headers};
use crate::identifiers::{
    IdShapes, SimilarIds, UniqueColumn, check_not_subtitle, check_row_count, derive_keys,
    get_manifest_text, split_tokens,
};
use crate::ignored::{check_ignored_keys, check_other_worksheets, create_ignored_error};
use crate::prices::unread::{UnreadTextFinder, Wording, list_remark_cells};
use crate::sections::Sections;
use crate::words::{has_digit, has_key, is_listed, split_words};
use crate::write::write_rows;
use crate::{Column, Errors, Format, Row, SheetError, Table, Value, WriteError};

const ID: Column = Column::required("carrier_id", &["carrier", "id"]);
const KEY: Column = Column::required("public_key", &["key"]).to_unique();
const STATUS: Column = Column::optional(
    "status",
    &[
        "carrier status",
        "account status",
        "roster status",
        "enrolment status",
        "enrollment status",
    ],
)
.with_selector(|column, headers| {
    filter_headers(headers, |header| {
        column.is_named_by(header) || column.is_revised_by(header)
    })
});
const REVOKED_KEYS: Column = Column::optional("revoked_keys", &[]);
/// A title with one of these parts, as `IsSuspended` or `Deactivated on`, may exclude carriers.
const STATUS_STEMS: &str = "statu standing active activat suspen blocked banned blacklist enabled disabled revoked terminat eligib approved";

const WORDING: Wording = Wording {
    item: "carrier",
    outcome: "active",
    rows: "carriers without a status",
};

/// Whether a carrier is put on the manifests of new rounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum CarrierStatus {
    /// It is.
    Active,
    /// It is not, but its id and key stay reserved.
    Suspended,
}

impl CarrierStatus {
    /// The code in JSON and CSV.
    pub fn code(self) -> &'static str {
        match self {
            Self::Active => "active",
            Self::Suspended => "suspended",
        }
    }
}

/// One row of a roster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct RosterEntry {
    /// The carrier's id and key.
    #[serde(flatten)]
    pub carrier: Carrier,
    /// Whether it can bid in new rounds.
    pub status: CarrierStatus,
    /// The keys that it had before. They may be stolen, so no carrier can have them again.
    pub revoked_keys: Vec<PublicKey>,
    /// Its text in each column of [`RosterSheet::detail_titles`]. Blanks at the end are omitted.
    #[serde(skip)]
    pub details: Vec<String>,
}

/// The content of a roster.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RosterSheet {
    /// The carriers, in the order of the rows.
    pub entries: Vec<RosterEntry>,
    /// The titles of the exchange's own columns, such as a contact's name and phone number.
    pub detail_titles: Vec<String>,
    /// What was left out, not interpreted, or taken although it is hidden.
    pub warnings: Vec<String>,
}

/// As [`read_roster_sheet`], but accepts an id with a comment marker, so that a command can suspend
/// that carrier.
pub fn read_roster(bytes: &[u8]) -> Result<RosterSheet, Errors> {
    read_sheet(bytes, false)
}

/// Reads a roster in the order of its rows. Without a `status` column, every carrier is active.
pub fn read_roster_sheet(bytes: &[u8]) -> Result<RosterSheet, Errors> {
    read_sheet(bytes, true)
}

fn read_sheet(bytes: &[u8], refuses_marked_ids: bool) -> Result<RosterSheet, Errors> {
    let table = Table::read(bytes, &[ID, KEY, STATUS, REVOKED_KEYS])?;
    check_row_count(&table, Manifest::MAX_CARRIERS)?;
    let (mut entries, mut errors) = (Vec::new(), check_ignored_keys(&table, "a key"));
    check_other_status_columns(&table)?;
    let shapes = IdShapes::from_column(&table, ID);
    check_notes(&table, &shapes, &mut errors);
    let is_record = |row: Row| row.list_texts().any(has_key) && row.find_single_cell().is_none();
    errors.record(check_other_worksheets(
        &table,
        ID,
        &CARRIER_EXCLUSION,
        is_record,
        "carriers",
    ));
    let comments = CommentChecker::new(&table);
    let sections = Sections::new(&CARRIER_EXCLUSION, &table, table.note_rows(), |token| {
        shapes.has_match(token)
    });
    let exclusions = ExclusionChecker::new(&CARRIER_EXCLUSION, &table, table.other_headers());
    let (mut ids, mut keys) = (SimilarIds::default(), UniqueColumn::new(KEY));
    let list_revocations = |row: Row| {
        let (keys, number) = (get_revoked_keys(row).unwrap_or_default(), row.number());
        keys.into_iter().map(move |key| (key, number))
    };
    let revocations: HashMap<_, _> = table.rows().flat_map(list_revocations).collect();
    let mut unread_texts = UnreadTextFinder::new(WORDING);
    // Decoding ids and keys is most of the work for a large roster, so it uses all cores.
    let rows = Vec::from_iter(table.rows());
    let read_id = |row: &Row| get_manifest_text(*row, ID).map(|id| (derive_keys(&id), id));
    let read_ids: Vec<_> = rows.par_iter().map(read_id).collect();
    for ((row, id), key) in rows.iter().copied().zip(read_ids).zip(read_keys(&rows)) {
        if errors.is_full() || errors.record(check_not_subtitle(row)).is_none() {
            continue;
        }
        let (id_keys, id) = errors.record(id).unzip();
        if let Some((id_keys, id)) = id_keys.zip(id.as_ref())
            && let Err(first) = ids.insert_keys(id_keys, row.number() as usize)
        {
            let message = format!(
                "{id:?} is already in row {first}, or reads the same as the id there; delete the duplicate, or give it a distinct id"
            );
            errors.add(row.create_error(ID, message));
        }
        let key = errors.record(key.and_then(|key| keys.insert(row, key)));
        if let Some(number) = key.and_then(|key| revocations.get(&key)) {
            let message = format!(
                "public_key is among the revoked_keys of row {number}; ask the carrier for a new key"
            );
            errors.add(row.create_error(KEY, message));
        }
        let status = errors.record(get_status(row, &exclusions));
        if let Some(id) = id
            .as_ref()
            .filter(|_| status == Some(CarrierStatus::Active))
        {
            let id_shapes = refuses_marked_ids.then_some(&shapes);
            errors.record(comments.check_row(row, id_shapes, "delete it, suspend the carrier"));
            errors.record(sections.check_row(row, id, ID));
            if row.is_blank(STATUS) {
                let remarks =
                    list_remark_cells(row).filter(|(_, cell)| !exclusions.has_answer(cell));
                unread_texts.add_row(row, (id, |_: &str| false), remarks);
            }
        }
        let revoked_keys = errors.record(get_revoked_keys(row)).unwrap_or_default();
        if let (Some(id), Some(public_key), Some(status)) = (id, key, status) {
            entries.push(RosterEntry {
                carrier: Carrier { id, public_key },
                status,
                revoked_keys,
                details: list_details(&table, row),
            });
        }
    }
    if errors.0.is_empty() {
        errors.record(check_marks(&table, &exclusions));
    }
    let mut warnings = table.list_warnings("carriers");
    warnings.extend(unread_texts.list_remarks(&table, |token| shapes.has_match(token)));
    errors.into_result(RosterSheet {
        entries,
        detail_titles: (table.other_headers().iter())
            .map(|header| header.title.clone())
            .collect(),
        warnings,
    })
}

/// Returns the text of each further column. No bid depends on it, so an unusable cell is no error.
fn list_details(table: &Table, row: Row) -> Vec<String> {
    let get_detail = |header: &Header| {
        let cell = row.find_cell_at(header.column_index);
        // A cell that is struck through or has no current result counts as blank.
        match cell
            .filter(|cell| cell.fault.is_none())
            .and_then(Cell::as_text)
        {
            Some(text) => text.to_owned(),
            None => row.get_line(header).unwrap_or_default(),
        }
    };
    let mut details = Vec::from_iter(table.other_headers().iter().map(get_detail));
    while details.pop_if(|text| text.is_empty()).is_some() {}
    details
}

/// Refuses a column of marks that can select carriers, unless each carrier has a status.
fn check_marks(table: &Table, exclusions: &ExclusionChecker) -> Result<(), SheetError> {
    if table.rows().all(|row| !row.is_blank(STATUS)) {
        return Ok(());
    }
    let mut marks = MarkFinder::default();
    for row in table.rows() {
        marks.add_row(row, row.list_other_cells(), |index| {
            exclusions.has_flag_column(index)
        });
    }
    let remedy = "say active or suspended for each in a column titled status";
    marks.finish("carriers", remedy)
}

/// Returns whether `text` starts like `Generated by` or `End of`.
fn is_report_footer(text: &str) -> bool {
    let mut words = split_words(text);
    words
        .next()
        .zip(words.next())
        .is_some_and(|(first, second)| {
            (first.to_lowercase().ends_with("ed") && is_listed(second, "by from on at"))
                || (is_listed(first, "end") && is_listed(second, "of"))
        })
}

/// Returns whether `text` can be the start of a key, and is neither a number nor a word.
fn is_partial_key(text: &str) -> bool {
    const MIN_DIGIT_COUNT: usize = 6;
    text.len() >= MIN_DIGIT_COUNT
        && text
            .bytes()
            .all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'))
        && has_digit(text)
        && text.contains(char::is_alphabetic)
}

/// Refuses each ignored row that can be a carrier without a key, or a subtitle that gives the
/// carriers below it a status.
fn check_notes(table: &Table, shapes: &IdShapes, errors: &mut Errors) {
    let mut ids = table.rows().filter_map(|row| row.find_cell(ID)?.as_text());
    let are_ids_names = ids.any(|id| id.contains(' '));
    let last_number = table
        .rows()
        .last()
        .map_or(table.header_number(), |row| row.number());
    let last_unstated = table.rows().filter(|row| row.is_blank(STATUS)).last();
    for row in table.title_rows().chain(table.note_rows()) {
        let is_below_header = row.number() > table.header_number();
        let is_id = |text: &str| {
            let is_adjacent = row.number() == last_number + 1;
            let is_name = text
                .split(' ')
                .all(|word| word.len() <= 3 || !word.starts_with(char::is_lowercase));
            let is_marked =
                text.starts_with(['*', '†']) || text.contains(": ") || is_report_footer(text);
            let sign_count = [is_adjacent, is_name, are_ids_names]
                .into_iter()
                .filter(|sign| *sign)
                .count();
            shapes.has_match(text)
                || (shapes.has_plain_match(text) && row.number() + 1 == table.header_number())
                || (is_adjacent
                    && !text.starts_with(['*', '†'])
                    && split_tokens(text)
                        .next()
                        .is_some_and(|token| shapes.has_match(token)))
                || (is_below_header && !is_marked && sign_count >= 2)
        };
        let is_subtitle = |cell: &&Cell| {
            is_below_header
                && Some(cell.column_index) < table.get_id_index()
                && last_unstated.is_some_and(|other| other.number() > row.number())
                && cell
                    .as_text()
                    .is_none_or(|text| CARRIER_EXCLUSION.classify_phrase(text).is_none())
        };
        if row.list_texts().any(has_key) {
            continue;
        }
        if row.find_cell(ID).and_then(Cell::as_text).is_some_and(is_id) {
            let message = "this may be a carrier without a public_key; complete the row, delete it, or start it with \"Note: \"";
            errors.add(row.create_error(ID, message));
        } else if let Some(cell) = row
            .find_cell(KEY)
            .filter(|cell| cell.as_text().is_some_and(is_partial_key))
        {
            errors.add(create_ignored_error(
                table,
                row,
                cell.column_index,
                "a part of a key",
            ));
        } else if let Some(cell) = row.list_cells().next().filter(is_subtitle) {
            let message = "the row has no carrier_id, and may be a subtitle about the carriers below it; complete the row, delete it, or give each of them a status";
            errors.add(SheetError::at_cell(
                row.number(),
                cell.column_index,
                message,
            ));
        }
    }
}

/// Refuses a roster without a status column if another column seems to say who may bid.
fn check_other_status_columns(table: &Table) -> Result<(), SheetError> {
    if table.get_header(STATUS).is_some() {
        return Ok(());
    }
    let is_status = |header: &&Header| {
        let title = header.title.to_lowercase();
        STATUS_STEMS.split(' ').any(|stem| title.contains(stem))
    };
    table.other_headers().iter().find(is_status).map_or(Ok(()), |header| {
        let message = format!(
            "column {:?} may say which carriers are suspended; rename it to status, with the values active and suspended, or add such a column",
            header.title
        );
        Err(SheetError::at_cell(header.row_number, header.column_index, message))
    })
}

/// Returns the key of each row. An error does not quote the cell, in case it holds a secret key.
fn read_keys(rows: &[Row]) -> Vec<Result<PublicKey, SheetError>> {
    let parse_key = |row: &Row| {
        (row.get_text(KEY)?.parse())
            .map_err(|_| row.create_error(KEY, "public_key is not 64 hexadecimal digits"))
    };
    let mut results: Vec<Result<PublicKey, _>> = rows.par_iter().map(parse_key).collect();
    let keys = Vec::from_iter(results.iter().flatten().copied());
    let parsed = (rows.iter().zip(&mut results)).filter(|(_, result)| result.is_ok());
    for ((row, result), is_valid) in parsed.zip(PublicKey::check_each(&keys)) {
        if !is_valid {
            let message = "public_key is not an Ed25519 key, or is of small order";
            *result = Err(row.create_error(KEY, message));
        }
    }
    results
}

fn get_revoked_keys(row: Row) -> Result<Vec<PublicKey>, SheetError> {
    if row.is_blank(REVOKED_KEYS) {
        return Ok(Vec::new());
    }
    let message =
        "revoked_keys is not a list of keys of 64 hexadecimal digits, separated by spaces";
    (row.get_text(REVOKED_KEYS)?.split_whitespace())
        .map(|key| {
            key.parse()
                .map_err(|_| row.create_error(REVOKED_KEYS, message))
        })
        .collect()
}

fn get_status(row: Row, exclusions: &ExclusionChecker) -> Result<CarrierStatus, SheetError> {
    if row.is_blank(STATUS) {
        exclusions.check_cells(row, row.list_other_cells())?;
        return Ok(CarrierStatus::Active);
    }
    let text = row.get_text(STATUS)?;
    if text.eq_ignore_ascii_case(CarrierStatus::Active.code()) {
        exclusions.check_flags(row)?;
    }
    [CarrierStatus::Active, CarrierStatus::Suspended]
        .into_iter()
        .find(|status| text.eq_ignore_ascii_case(status.code()))
        .ok_or_else(|| {
            row.create_error(
                STATUS,
                format!("status {text:?} is neither active nor suspended"),
            )
        })
}

/// Returns the file that [`read_roster`] reads as `detail_titles` and `entries`.
pub fn write_roster(
    format: Format,
    detail_titles: &[String],
    entries: &[RosterEntry],
) -> Result<Vec<u8>, WriteError> {
    let has_revoked_keys = entries.iter().any(|entry| !entry.revoked_keys.is_empty());
    let mut header = vec![ID.name, KEY.name, STATUS.name];
    header.extend(has_revoked_keys.then_some(REVOKED_KEYS.name));
    header.extend(detail_titles.iter().map(String::as_str));
    let convert_row = |entry: &RosterEntry| {
        let revoked_keys = Vec::from_iter(entry.revoked_keys.iter().map(PublicKey::to_string));
        let mut cells = vec![
            entry.carrier.id.clone(),
            entry.carrier.public_key.to_string(),
            entry.status.code().to_owned(),
        ];
        cells.extend(has_revoked_keys.then(|| revoked_keys.join(" ")));
        cells.extend_from_slice(&entry.details);
        cells.resize(header.len(), String::new());
        cells.into_iter().map(Value::Text)
    };
    write_rows(format, &header, entries.iter().map(convert_row))
}

#[cfg(test)]
mod tests {
    use tally_protocol::SigningKey;

    use super::*;

    fn derive_key(index: u8) -> PublicKey {
        SigningKey::from_seed(&[index; 32]).public_key()
    }

    #[test]
    fn roster_round_trips_in_both_formats() {
        let ids = ["007", "=cmd()", "Müller; \"Söhne\", AG", "1e5", "'-x"];
        let create_entry = |(id, index): (&str, u8)| RosterEntry {
            carrier: Carrier {
                id: id.to_owned(),
                public_key: derive_key(index),
            },
            status: [CarrierStatus::Active, CarrierStatus::Suspended][usize::from(index % 2)],
            revoked_keys: Vec::from_iter((0..index).map(|other| derive_key(10 * index + other))),
            details: (["+1 555 0100", "", "12 Main St,\nReno"][..usize::from(index % 2) * 3]
                .iter())
            .map(|text| text.to_string())
            .collect(),
        };
        let entries: Vec<_> = ids.into_iter().zip(0..).map(create_entry).collect();
        for format in [Format::Csv, Format::Xlsx] {
            let titles = ["Phone", "E-mail", "Address"].map(str::to_owned);
            for entries in [&entries[..], &[]] {
                let sheet = read_roster(&write_roster(format, &titles, entries).unwrap()).unwrap();
                assert_eq!(
                    (&sheet.detail_titles[..], &sheet.entries[..]),
                    (&titles[..], entries)
                );
            }
        }
    }

    #[test]
    fn every_error_is_reported_by_cell() {
        let (key, small_order_key) = (derive_key(1).to_string(), PublicKey([0; 32]));
        let text = format!(
            "Carrier,Key,Status\nA,{key},\nA,{},paused\nB,{small_order_key},Active\n,secret,active\n",
            key.to_uppercase()
        );
        let errors = read_roster(text.as_bytes()).unwrap_err();
        let cells: Vec<_> = errors
            .0
            .iter()
            .filter_map(|error| error.cell.as_deref())
            .collect();
        assert_eq!(cells, ["A3", "B3", "C3", "B4", "A5", "B5"], "{errors}");
        assert!(!errors.to_string().contains("secret"));
    }
}
