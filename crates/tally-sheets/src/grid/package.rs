//! The parts of an xlsx file: limits on what they expand to, and what the cell reader does not
//! report about the whole workbook.

use std::collections::{HashMap, HashSet};
use std::fmt::Display;
use std::io::{BufRead, BufReader, Cursor};

use quick_xml::events::{BytesStart, Event};
use zip::ZipArchive;

use super::check_limit;
use super::layout::{Layout, LayoutReader};
use super::markup::{
    WorkbookProperties, XmlNode, get_attribute, get_decimal_places, has_flag,
    is_significant_format, is_strikethrough,
};
use crate::SheetError;

/// What a file can expand to beyond its limit of text. A roster of 500,000 carriers expands to about 140 MB.
const MAX_MARKUP_SIZE: usize = 128 << 20;
/// A cell holds at most 32,767 characters.
const MAX_XML_TEXT_SIZE: usize = 1 << 20;
const MAX_SHEET_COUNT: usize = 1_000;
/// The cell reader copies the target of a relationship for each worksheet that refers to it.
const MAX_RELATIONSHIP_SIZE: usize = 64 << 10;
/// It also copies a format code and a font name for each style. This limits the number of styles
/// times the longest such element. Excel's own limits give less than 40 MB.
const MAX_STYLE_SIZE: usize = 64 << 20;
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

pub(super) struct Package<'a> {
    archive: ZipArchive<Cursor<&'a [u8]>>,
    /// In lowercase, with a leading slash.
    part_names: Vec<String>,
    /// The end of the part name of each worksheet.
    sheet_paths: HashMap<String, String>,
    read_parts: HashSet<usize>,
    pub properties: WorkbookProperties,
}

impl<'a> Package<'a> {
    /// Refuses a file that expands past a limit, before anything is allocated for its content.
    pub fn open(bytes: &'a [u8], max_text_size: usize) -> Result<Self, SheetError> {
        let mut package = Self {
            archive: ZipArchive::new(Cursor::new(bytes)).map_err(create_unreadable_error)?,
            part_names: Vec::new(),
            sheet_paths: HashMap::new(),
            read_parts: HashSet::new(),
            properties: WorkbookProperties::default(),
        };
        package.check_sizes(max_text_size + MAX_MARKUP_SIZE)?;
        // Any part with such a name can be the one that the cell reader takes.
        for index in 0..package.part_names.len() {
            match &package.part_names[index] {
                name if name.ends_with("styles.xml") => package.read_styles(index)?,
                name if name.ends_with("sharedstrings.xml") => package.read_strings(index)?,
                name if name.contains("/drawings/") && name.ends_with(".xml") => {
                    package.read_drawing(index)?
                }
                name if name.ends_with("workbook.xml") || name.ends_with(".rels") => {
                    package.check_references(index)?;
                }
                _ => {}
            }
        }
        let (mut targets, index) = (HashMap::new(), package.take_part("/workbook.xml.rels")?);
        package.visit_elements(index, |_, element| {
            targets.extend(get_attribute(element, "Id").zip(get_attribute(element, "Target")));
            Ok(())
        })?;
        let (mut sheet_paths, mut needs_calculation) = (HashMap::new(), false);
        let index = package.take_part("/workbook.xml")?;
        package.visit_elements(index, |name, element| {
            needs_calculation |= name == "calcPr" && has_flag(element, "fullCalcOnLoad");
            if name == "sheet" {
                let target = get_attribute(element, "id").and_then(|id| targets.remove(&id));
                sheet_paths.extend(
                    get_attribute(element, "name").zip(target.as_deref().map(normalize_path)),
                );
            }
            Ok(())
        })?;
        package.properties.needs_calculation = needs_calculation;
        Ok(Self {
            sheet_paths,
            ..package
        })
    }

    fn check_references(&mut self, index: usize) -> Result<(), SheetError> {
        let mut sheet_count = 0;
        self.visit_elements(index, |name, element| {
            sheet_count += usize::from(name == "sheet");
            check_limit(sheet_count, MAX_SHEET_COUNT, "worksheets")?;
            if name != "Relationship" {
                return Ok(());
            }
            let has_suffix = |name, suffix| {
                get_attribute(element, name)
                    .is_some_and(|value| value.to_lowercase().ends_with(suffix))
            };
            if has_suffix("Type", "/officedocument") && !has_suffix("Target", "workbook.xml") {
                return Err(create_unreadable_error("its main part is not workbook.xml"));
            }
            check_limit(element.len(), MAX_RELATIONSHIP_SIZE, "bytes in one link")
        })
    }

    fn read_drawing(&mut self, index: usize) -> Result<(), SheetError> {
        const MAX_PARAGRAPH_COUNT: usize = 1_000;
        const MAX_PARAGRAPH_LENGTH: usize = 1_000;
        let (texts, mut is_in_run) = (&mut self.properties.box_texts, false);
        visit_nodes(&mut self.archive, index, |node| {
            match node {
                _ if texts.len() > MAX_PARAGRAPH_COUNT => {}
                XmlNode::Element(name, _) => {
                    is_in_run = name == "t";
                    texts.extend((name == "p").then(String::new));
                }
                XmlNode::Text(text) => {
                    if let Some(last) = texts.last_mut().filter(|_| is_in_run) {
                        last.extend(
                            text.chars()
                                .take(MAX_PARAGRAPH_LENGTH.saturating_sub(last.len())),
                        );
                    }
                }
            }
            Ok(())
        })
    }

    fn read_styles(&mut self, index: usize) -> Result<(), SheetError> {
        let (mut style_count, mut max_size) = (0usize, 0);
        let (mut format_count, mut format_indices) = (0u32, HashSet::new());
        let mut format_places = HashMap::new();
        self.visit_elements(index, |name, element| {
            match name {
                "xf" => style_count += 1,
                "dxf" => format_count += 1,
                "styleSheet" => {}
                _ => max_size = element.len().max(max_size),
            }
            if format_count > 0
                && let Some(places) = get_decimal_places(element)
            {
                format_places.insert(format_count - 1, places);
            }
            if format_count > 0 && is_significant_format(name, element) {
                format_indices.insert(format_count - 1);
            }
            check_limit(
                style_count.saturating_mul(max_size),
                MAX_STYLE_SIZE,
                "bytes of cell styles",
            )
        })?;
        self.properties
            .significant_format_indices
            .extend(format_indices);
        self.properties.format_places.extend(format_places);
        Ok(())
    }

    fn read_strings(&mut self, index: usize) -> Result<(), SheetError> {
        let (mut string_count, mut string_indices) = (0u32, HashSet::new());
        self.visit_elements(index, |name, element| {
            string_count += u32::from(name == "si");
            if is_strikethrough(name, element) {
                string_indices.extend(string_count.checked_sub(1));
            }
            Ok(())
        })?;
        self.properties.struck_string_indices.extend(string_indices);
        Ok(())
    }

    /// The declared sizes can be false, so every part is also expanded through a fixed buffer.
    fn check_sizes(&mut self, max_expanded_size: usize) -> Result<(), SheetError> {
        let check_size = |size| check_limit(size, max_expanded_size, "bytes after decompression");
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

    /// Returns the index of the part whose name ends with `path`. Each part is returned only once,
    /// so that worksheets cannot multiply the work by sharing one.
    fn take_part(&mut self, path: &str) -> Result<usize, SheetError> {
        let index = self.part_names.iter().position(|name| name.ends_with(path));
        let index = index.filter(|index| self.read_parts.insert(*index));
        index.ok_or_else(|| create_unreadable_error(format!("no part {path:?}")))
    }

    /// Calls `visit` with each start tag of the part at `index`.
    fn visit_elements(
        &mut self,
        index: usize,
        mut visit: impl FnMut(&str, &BytesStart) -> Result<(), SheetError>,
    ) -> Result<(), SheetError> {
        visit_nodes(&mut self.archive, index, |node| match node {
            XmlNode::Element(name, element) => visit(name, element),
            XmlNode::Text(_) => Ok(()),
        })
    }

    pub fn read_layout(&mut self, sheet_name: &str) -> Result<Layout, SheetError> {
        let path = self.sheet_paths.remove(sheet_name);
        let path =
            path.ok_or_else(|| create_unreadable_error(format!("no worksheet {sheet_name:?}")))?;
        let index = self.take_part(&path)?;
        let mut reader = LayoutReader::new(&self.properties);
        visit_nodes(&mut self.archive, index, |node| reader.read_node(node))?;
        Ok(reader.into_layout())
    }
}

fn visit_nodes(
    archive: &mut ZipArchive<Cursor<&[u8]>>,
    index: usize,
    mut visit: impl FnMut(XmlNode) -> Result<(), SheetError>,
) -> Result<(), SheetError> {
    let part = archive.by_index(index).map_err(create_unreadable_error)?;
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
                visit(XmlNode::Element(element.local_name().as_ref(), &element))?
            }
            Event::Text(text) => visit(XmlNode::Text(&text))?,
            // No visitor needs to know which entity it is.
            Event::GeneralRef(_) => visit(XmlNode::Text("&"))?,
            Event::Eof => return Ok(()),
            _ => {}
        }
        buffer.clear();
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
