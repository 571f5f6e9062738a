//! What the cell reader does not report about an xlsx file: its expanded size, hidden rows and
//! columns, merged ranges and formulas.

use std::collections::{HashMap, HashSet};
use std::fmt::Display;
use std::io::{BufRead, BufReader, Cursor};
use std::ops::RangeInclusive;

use quick_xml::XmlVersion;
use quick_xml::events::{BytesStart, Event};
use zip::ZipArchive;

use super::{MAX_CELL_COUNT, MAX_COLUMN_COUNT, check_limit};
use crate::SheetError;

/// A roster of 500,000 carriers expands to about 140 MB.
const MAX_EXPANDED_SIZE: usize = 256 << 20;
/// A cell holds at most 32,767 characters.
const MAX_XML_TEXT_SIZE: usize = 1 << 20;
/// The most XML tags in the parts that the cell reader keeps in memory, by the end of their name.
const MAX_TAG_COUNTS: [(&str, usize); 4] = [
    ("sharedstrings.xml", 10_000_000),
    ("styles.xml", 500_000),
    ("workbook.xml", 100_000),
    (".rels", 100_000),
];

pub(super) fn create_unreadable_error(cause: impl Display) -> SheetError {
    SheetError::new(format!(
        "the file is not a readable xlsx workbook ({cause}); save it as xlsx or CSV"
    ))
}

/// A row number, from 1, and a column index, from 0.
pub(super) type Position = (u32, u32);

/// The layout of one worksheet.
#[derive(Default)]
pub(super) struct Layout {
    pub hidden_rows: HashSet<u32>,
    pub hidden_columns: Vec<RangeInclusive<u32>>,
    /// The top left and the bottom right cell of each range.
    pub merges: Vec<(Position, Position)>,
    /// In ascending order.
    pub formulas: Vec<Position>,
}

pub(super) struct Package<'a> {
    archive: ZipArchive<Cursor<&'a [u8]>>,
    /// In lowercase, with a leading slash.
    part_names: Vec<String>,
    /// The end of the part name of each worksheet.
    sheet_paths: HashMap<String, String>,
    read_parts: HashSet<usize>,
    /// Whether the writer says that it has not computed the formulas.
    pub needs_calculation: bool,
}

fn get_attribute(element: &BytesStart, name: &str) -> Option<String> {
    let mut attributes = element.attributes();
    let mut attributes = attributes.with_checks(false).map_while(Result::ok);
    let attribute = attributes.find(|attribute| attribute.key.local_name().as_ref() == name)?;
    Some(
        attribute
            .normalized_value(XmlVersion::Implicit1_0)
            .ok()?
            .into_owned(),
    )
}

fn get_number(element: &BytesStart, name: &str) -> Option<u32> {
    get_attribute(element, name)?.parse().ok()
}

fn has_flag(element: &BytesStart, name: &str) -> bool {
    matches!(get_attribute(element, name).as_deref(), Some("1" | "true"))
}

/// Parses a cell name such as `C7`.
fn parse_position(name: &str) -> Option<Position> {
    let digits = name.trim_start_matches(|character: char| character.is_ascii_alphabetic());
    let mut letters = name[..name.len() - digits.len()].bytes();
    let column_number = letters.try_fold(0, |number, letter| {
        Some(number * 26 + u32::from(letter.to_ascii_uppercase() - b'A') + 1)
            .filter(|number| *number <= MAX_COLUMN_COUNT)
    })?;
    Some((digits.parse().ok()?, column_number.checked_sub(1)?))
}

fn parse_range(name: &str) -> Option<(Position, Position)> {
    let (start, end) = name.split_once(':')?;
    let (start, end) = (parse_position(start)?, parse_position(end)?);
    (start.0 <= end.0 && start.1 <= end.1).then_some((start, end))
}

impl<'a> Package<'a> {
    /// Refuses a file that expands past a limit, before anything is allocated for its content.
    pub fn open(bytes: &'a [u8]) -> Result<Self, SheetError> {
        let mut package = Self {
            archive: ZipArchive::new(Cursor::new(bytes)).map_err(create_unreadable_error)?,
            part_names: Vec::new(),
            sheet_paths: HashMap::new(),
            read_parts: HashSet::new(),
            needs_calculation: false,
        };
        package.check_sizes()?;
        let mut targets = HashMap::new();
        package.visit_elements("/workbook.xml.rels", |_, element| {
            targets.extend(get_attribute(element, "Id").zip(get_attribute(element, "Target")));
            Ok(())
        })?;
        let (mut sheet_paths, mut needs_calculation) = (HashMap::new(), false);
        package.visit_elements("/workbook.xml", |name, element| {
            needs_calculation |= name == "calcPr" && has_flag(element, "fullCalcOnLoad");
            if name == "sheet" {
                let target = get_attribute(element, "id").and_then(|id| targets.remove(&id));
                sheet_paths.extend(
                    get_attribute(element, "name").zip(target.as_deref().map(normalize_path)),
                );
            }
            Ok(())
        })?;
        Ok(Self {
            sheet_paths,
            needs_calculation,
            ..package
        })
    }

    /// The declared sizes can be false, so every part is also expanded through a fixed buffer.
    fn check_sizes(&mut self) -> Result<(), SheetError> {
        let check_size = |size| check_limit(size, MAX_EXPANDED_SIZE, "bytes after decompression");
        check_size(
            self.archive
                .decompressed_size()
                .unwrap_or(0)
                .try_into()
                .unwrap_or(usize::MAX),
        )?;
        let mut expanded_size = 0;
        for index in 0..self.archive.len() {
            let part = self
                .archive
                .by_index(index)
                .map_err(create_unreadable_error)?;
            let name = normalize_path(&String::from_utf8_lossy(part.name_raw()));
            let tag_limit = MAX_TAG_COUNTS
                .iter()
                .find(|(suffix, _)| name.ends_with(suffix));
            let tag_limit = tag_limit.map_or(usize::MAX, |(_, limit)| *limit);
            let (mut reader, mut tag_count, mut text_size) =
                (BufReader::with_capacity(64 << 10, part), 0, 0);
            while let chunk @ [_, ..] = reader.fill_buf().map_err(create_unreadable_error)? {
                let (size, count) = (
                    chunk.len(),
                    chunk.iter().filter(|byte| **byte == b'<').count(),
                );
                expanded_size += size;
                tag_count += count;
                text_size = if count == 0 && name.ends_with(".xml") {
                    text_size + size
                } else {
                    0
                };
                check_size(expanded_size)?;
                check_limit(tag_count, tag_limit, "XML tags in one part")?;
                check_limit(text_size, MAX_XML_TEXT_SIZE, "bytes in one text")?;
                reader.consume(size);
            }
            self.part_names.push(name);
        }
        Ok(())
    }

    /// Calls `visit` with each start tag of the part whose name ends with `path`. Each part is read
    /// only once, so that worksheets cannot multiply the work by sharing one.
    fn visit_elements(
        &mut self,
        path: &str,
        mut visit: impl FnMut(&str, &BytesStart) -> Result<(), SheetError>,
    ) -> Result<(), SheetError> {
        let index = self.part_names.iter().position(|name| name.ends_with(path));
        let index = index.filter(|index| self.read_parts.insert(*index));
        let index = index.ok_or_else(|| create_unreadable_error(format!("no part {path:?}")))?;
        let part = self
            .archive
            .by_index(index)
            .map_err(create_unreadable_error)?;
        let (mut reader, mut buffer) = (
            quick_xml::Reader::from_reader(BufReader::new(part)),
            Vec::new(),
        );
        loop {
            match reader
                .read_event_into(&mut buffer)
                .map_err(create_unreadable_error)?
            {
                Event::Start(element) | Event::Empty(element) => {
                    visit(element.local_name().as_ref(), &element)?
                }
                Event::Eof => return Ok(()),
                _ => {}
            }
            buffer.clear();
        }
    }

    pub fn read_layout(&mut self, sheet_name: &str) -> Result<Layout, SheetError> {
        let path = self.sheet_paths.remove(sheet_name);
        let path =
            path.ok_or_else(|| create_unreadable_error(format!("no worksheet {sheet_name:?}")))?;
        // Rows and cells without a name follow the previous one.
        let (mut layout, mut row_number, mut column_number) = (Layout::default(), 0u32, 0u32);
        let mut value_count = 0;
        self.visit_elements(&path, |name, element| {
            match name {
                "c" => {
                    let position =
                        get_attribute(element, "r").and_then(|name| parse_position(&name));
                    column_number = position.map_or(column_number, |position| position.1) + 1;
                }
                "v" | "is" => value_count += 1,
                "f" => layout
                    .formulas
                    .push((row_number, column_number.saturating_sub(1))),
                // Data validations in an extension also have `f` elements.
                "extLst" => row_number = 0,
                "row" => {
                    row_number = get_number(element, "r").unwrap_or(row_number.saturating_add(1));
                    column_number = 0;
                    if has_flag(element, "hidden") || get_number(element, "ht") == Some(0) {
                        layout.hidden_rows.insert(row_number);
                    }
                }
                "col" if has_flag(element, "hidden") => {
                    let [first, last] =
                        ["min", "max"].map(|name| get_number(element, name)?.checked_sub(1));
                    layout
                        .hidden_columns
                        .extend(first.zip(last).map(|(first, last)| first..=last));
                    check_limit(
                        layout.hidden_columns.len(),
                        MAX_COLUMN_COUNT as usize,
                        "columns",
                    )?;
                }
                "mergeCell" => layout
                    .merges
                    .extend(get_attribute(element, "ref").and_then(|name| parse_range(&name))),
                _ => {}
            }
            let count = layout.formulas.len() + layout.merges.len() + layout.hidden_rows.len();
            check_limit(count.max(value_count), MAX_CELL_COUNT, "cells")
        })?;
        layout.formulas.sort_unstable();
        Ok(layout)
    }
}

fn normalize_path(path: &str) -> String {
    format!(
        "/{}",
        path.replace('\\', "/")
            .trim_start_matches(['.', '/'])
            .to_lowercase()
    )
}
