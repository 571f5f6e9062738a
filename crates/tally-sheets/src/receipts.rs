//! A carrier's receipts, without its prices.

use std::str::FromStr;

use tally_protocol::api::decode_base64;
use tally_protocol::rows::ReceiptRow;
use tally_protocol::{Manifest, Reason, Receipt, RoundId};

use crate::identifiers::check_row_count;
use crate::ignored::check_ignored_keys;
use crate::{Column, Errors, Format, Row, SheetError, Table, Value, WriteError, write_table};

/// The largest file of receipts. A duplicate's row has two certificates, which take under 14 kB in
/// base64 if all 64 nodes of the largest committee sign them.
pub const MAX_RECEIPTS_FILE_SIZE: usize = Manifest::MAX_LANES * 15_000;

const HEADER: [&str; 7] = [
    "lane_id", "status", "reason", "bid_id", "receipt", "round", "evidence",
];

/// Returns the file with `rows`.
pub fn write_receipts(format: Format, rows: &[ReceiptRow]) -> Result<Vec<u8>, WriteError> {
    let convert_row = |row: &ReceiptRow| {
        [
            row.lane_id.as_str().into(),
            row.status.as_str().into(),
            row.reason.map(Reason::code).into(),
            row.bid_id.to_string().as_str().into(),
            row.receipt.as_deref().into(),
            Value::Integer(row.round.0),
            row.evidence.as_deref().into(),
        ]
    };
    write_table(format, HEADER, rows.iter().map(convert_row))
}

/// Reads the output of [`write_receipts`]. It verifies nothing.
pub fn read_receipts(bytes: &[u8]) -> Result<Vec<ReceiptRow>, Errors> {
    // An export of 0.1.0 has no `round` and no `evidence`.
    let columns = HEADER.map(|name| match name {
        "round" | "evidence" => Column::optional(name, &[]),
        _ => Column::required(name, &[]),
    });
    let table = Table::read_with_limit(bytes, &columns, MAX_RECEIPTS_FILE_SIZE)?;
    check_row_count(&table, Manifest::MAX_LANES)?;
    let [.., receipt, _, _] = columns;
    let default_round = table.rows().find_map(|row| {
        let receipt: Receipt = decode_base64(&row.get_text(receipt).ok()?).ok()?;
        Some(receipt.certificate.statement.round)
    });
    let mut errors = check_ignored_keys(&table, "a bid_id");
    let rows = table
        .rows()
        .filter_map(|row| errors.record(read_row(row, columns, default_round)));
    let rows = rows.collect();
    errors.into_result(rows)
}

fn parse_cell<T: FromStr>(row: Row, column: Column, expected: &str) -> Result<T, SheetError> {
    (row.get_text(column)?.parse())
        .map_err(|_| row.create_error(column, format!("expected {expected}")))
}

/// `default_round` replaces a blank `round`.
fn read_row(
    row: Row,
    columns: [Column; 7],
    default_round: Option<RoundId>,
) -> Result<ReceiptRow, SheetError> {
    let [lane_id, status, reason, bid_id, receipt, round, evidence] = columns;
    let get_optional = |column| {
        (!row.is_blank(column))
            .then(|| row.get_text(column))
            .transpose()
    };
    let parse_reason = |code: String| {
        let found = Reason::ALL
            .iter()
            .copied()
            .find(|reason| reason.code() == code);
        found.ok_or_else(|| {
            row.create_error(reason, format!("{code:?} is not a reason for a refusal"))
        })
    };
    Ok(ReceiptRow {
        lane_id: row.get_text(lane_id)?,
        status: row.get_text(status)?,
        reason: get_optional(reason)?.map(parse_reason).transpose()?,
        bid_id: parse_cell(row, bid_id, "64 hexadecimal digits")?,
        receipt: get_optional(receipt)?,
        round: match default_round {
            Some(id) if row.is_blank(round) => id,
            _ => RoundId(parse_cell(row, round, "the number of a round")?),
        },
        evidence: get_optional(evidence)?,
    })
}
