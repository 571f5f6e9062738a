//! Reads the visible worksheets of an xlsx file.

use std::collections::HashMap;
use std::io::Cursor;
use std::sync::Arc;

use calamine::{DataRef, ExcelDateTime, Reader, SheetType, SheetVisible, Style, Xlsx};

use super::formula::mark_stale_results;
use super::markup::Position;
use super::package::{Package, create_unreadable_error};
use super::{
    Budget, Cell, CellFault, Content, FormatCode, Grid, GridRow, MAX_CELL_COUNT, check_limit,
    find_cell, set_fault,
};
use crate::SheetError;

#[derive(Default)]
struct CellStyle {
    format: Arc<FormatCode>,
    /// Whether the format is a built-in one of an Asian locale. Most of those are dates.
    is_regional: bool,
    is_struck_through: bool,
}

/// Parses each format code once, however many of `styles` share it.
fn convert_styles(styles: &[Style]) -> Vec<CellStyle> {
    let (mut formats, mut converted) = (HashMap::new(), Vec::new());
    for style in styles {
        let format = style.number_format.as_ref();
        let (id, code) = format.map_or((None, ""), |format| {
            (format.format_id, &*format.format_code)
        });
        let is_built_in = matches!(id, Some(5..=8 | 42 | 44));
        let format = formats
            .entry((code, is_built_in))
            .or_insert_with(|| Arc::new(FormatCode::parse(code, is_built_in)));
        converted.push(CellStyle {
            format: Arc::clone(format),
            // The cell reader gives this code to each id that it does not know.
            is_regional: matches!(id, Some(27..=81)) && code == "General",
            is_struck_through: style.font.as_ref().is_some_and(|font| font.strikethrough),
        });
    }
    converted
}

/// Streams the cells, since a stray one at the far corner of a sheet would make a dense range take
/// hundreds of gigabytes.
pub(crate) fn read_workbook(bytes: &[u8], max_text_size: usize) -> Result<Vec<Grid>, SheetError> {
    let mut package = Package::open(bytes, max_text_size)?;
    let needs_calculation = package.properties.needs_calculation;
    let box_texts: Arc<[String]> = std::mem::take(&mut package.properties.box_texts).into();
    let mut workbook = Xlsx::new(Cursor::new(bytes)).map_err(create_unreadable_error)?;
    let (mut grids, mut budget, mut formatted_count) = (Vec::new(), Budget::new(max_text_size), 0);
    let (mut styles, default_style) = (None, CellStyle::default());
    for sheet in workbook.sheets_metadata().to_vec() {
        if sheet.typ != SheetType::WorkSheet || sheet.visible != SheetVisible::Visible {
            continue;
        }
        let mut reader = workbook
            .worksheet_cells_reader(&sheet.name)
            .map_err(create_unreadable_error)?;
        let styles = styles.get_or_insert_with(|| convert_styles(reader.styles()));
        let layout = package.read_layout(&sheet.name)?;
        let mut rows = Vec::<GridRow>::new();
        while let Some((record, style_index)) = reader
            .next_cell_with_style_id()
            .map_err(create_unreadable_error)?
        {
            let (row_index, column_index) = record.get_position();
            let number = row_index.saturating_add(1);
            let is_formula = layout
                .formulas
                .binary_search_by_key(&(number, column_index), |(position, _)| *position)
                .is_ok();
            let is_uncomputed = is_formula && is_placeholder(record.get_value(), needs_calculation);
            let content = match record.get_value() {
                _ if is_uncomputed => Some(Content::Unusable(
                    "a formula without a stored result; open the file in a spreadsheet, recalculate it and save it",
                )),
                value => convert_value(value, styles.get(style_index).unwrap_or(&default_style)),
            };
            let Some(content) = content else { continue };
            let mut cell = Cell {
                is_formula,
                fault: is_uncomputed.then_some(CellFault::StaleResult),
                ..Cell::new(column_index, content)
            };
            if (layout.find_column_width(column_index))
                .is_some_and(|width| cell.has_cents_beyond(width))
            {
                cell.fault.get_or_insert(CellFault::NarrowColumn);
            }
            budget.add_cell(&cell)?;
            match rows.last_mut() {
                Some(row) if row.number == number => row.cells.push(cell),
                _ => {
                    budget.add_row()?;
                    let is_hidden = layout.hidden_rows.contains(&number);
                    rows.push(GridRow {
                        number,
                        is_hidden,
                        cells: vec![cell],
                        ..GridRow::default()
                    });
                }
            }
        }
        rows.sort_by_key(|row| row.number);
        for row in &mut rows {
            row.cells.sort_by_key(|cell| cell.column_index);
        }
        if needs_calculation {
            mark_stale_results(&mut rows, &layout.formulas);
        }
        for (range, fault) in layout.faults {
            formatted_count += set_fault(&mut rows, range, fault);
            check_limit(
                formatted_count,
                MAX_CELL_COUNT,
                "cells with conditional formatting",
            )?;
        }
        for (start, end) in layout.merges {
            apply_merge(&mut rows, start, end, &mut budget)?;
        }
        rows.retain(|row| !row.cells.is_empty());
        let mut stale_formulas = layout.formulas;
        stale_formulas.retain(|(position, _)| {
            find_cell(&rows, *position)
                .is_some_and(|cell| cell.fault == Some(CellFault::StaleResult))
        });
        stale_formulas.shrink_to_fit();
        grids.push(Grid {
            stale_formulas,
            box_texts: Arc::clone(&box_texts),
            name: sheet.name,
            rows,
            hidden_columns: layout.hidden_columns,
            ..Grid::default()
        });
    }
    Ok(grids)
}

/// Libraries that write formulas cannot compute them, and store nothing, 0 or an empty text.
fn is_placeholder(value: &DataRef, needs_calculation: bool) -> bool {
    match value {
        DataRef::Empty => true,
        DataRef::Int(0) | DataRef::Float(0.0) => needs_calculation,
        DataRef::String(text) => needs_calculation && text.is_empty(),
        _ => false,
    }
}

fn convert_value(value: &DataRef, style: &CellStyle) -> Option<Content> {
    const HIDDEN: Content =
        Content::Unusable("hidden by its number format; change the format, or clear the cell");
    let convert_number = |value: f64| match style.format.select_section(value) {
        _ if style.is_regional => Content::Unusable(
            "in a regional number format that may show a date; format the cell as a plain number or as text",
        ),
        format if value == 0.0 && format.hides_zero => Content::Text("-".into()),
        format if format.hides_value => HIDDEN,
        format => Content::Number(value, Arc::clone(format)),
    };
    let convert_text = |text: &str| match (Content::from_text(text)?, &style.format.text_format) {
        (Content::Text(_), Some(format)) if format.hides_value => Some(HIDDEN),
        (Content::Text(text), Some(format)) => Content::from_text(&format.format_text(&text)),
        (content, _) => Some(content),
    };
    let content = match value {
        DataRef::Int(value) => convert_number(*value as f64),
        DataRef::Float(value) => convert_number(*value),
        DataRef::String(text) => convert_text(text)?,
        DataRef::SharedString(text) => convert_text(text)?,
        DataRef::Bool(value) => Content::Boolean(*value),
        DataRef::DateTime(time) => Content::Date(format_date(time).into()),
        DataRef::DateTimeIso(text) | DataRef::DurationIso(text) => {
            Content::Date(text.as_str().into())
        }
        DataRef::Error(_) => Content::Unusable("a formula error"),
        DataRef::Empty => return None,
    };
    Some(match style.is_struck_through {
        true => Content::Unusable("struck through; clear the cell, or remove the strikethrough"),
        false => content,
    })
}

fn format_date(time: &ExcelDateTime) -> String {
    /// The serial number of the year 10000.
    const SERIAL_LIMIT: f64 = 2_958_466.0;
    if time.is_duration() || !(1.0..SERIAL_LIMIT).contains(&time.as_f64()) {
        let minutes = (time.as_f64() * 1_440.0).round() as u64;
        return format!("{:02}:{:02}", minutes / 60, minutes % 60);
    }
    match time.to_ymd_hms_milli() {
        (year, month, day, 0, 0, ..) => format!("{year}-{month:02}-{day:02}"),
        (year, month, day, hour, minute, ..) => {
            format!("{year}-{month:02}-{day:02} {hour:02}:{minute:02}")
        }
    }
}

/// Gives each cell of a merged range the content of its top left cell. A file can keep other
/// values there, which nobody sees.
fn apply_merge(
    rows: &mut [GridRow],
    start: Position,
    end: Position,
    budget: &mut Budget,
) -> Result<(), SheetError> {
    let first_index = rows.partition_point(|row| row.number < start.0);
    let rows = &mut rows[first_index..];
    let first_row = rows.first().filter(|row| row.number == start.0);
    let anchor = first_row.and_then(|row| row.find_cell(start.1)).cloned();
    let text_length = anchor.as_ref().and_then(Cell::as_text).map_or(0, str::len);
    for row in rows.iter_mut().take_while(|row| row.number <= end.0) {
        budget.add_cells((end.1 - start.1 + 1) as usize, text_length)?;
        let indices = row.find_cell_indices(start.1, end.1);
        let is_merged_up = row.number > start.0;
        let copies = (start.1..=end.1).filter_map(|column_index| {
            Some(Cell {
                column_index,
                is_merged_up,
                is_merged_left: column_index > start.1,
                ..anchor.clone()?
            })
        });
        row.cells.splice(indices, copies);
    }
    Ok(())
}
