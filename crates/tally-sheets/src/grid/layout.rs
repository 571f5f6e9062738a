//! What the cell reader does not report about a worksheet: hidden rows and columns, merged ranges,
//! formulas, and formatting that is not a cell's own.

use std::collections::HashSet;
use std::ops::RangeInclusive;

use quick_xml::events::BytesStart;

use super::formula::MAX_FORMULA_LENGTH;
use super::markup::{
    CellRange, Position, WorkbookProperties, XmlNode, get_attribute, get_decimal_places,
    get_number, has_flag, is_significant_format, is_strikethrough, parse_position,
};
use super::{CellFault, MAX_CELL_COUNT, MAX_COLUMN_COUNT, check_limit};
use crate::SheetError;

/// The layout of one worksheet.
#[derive(Default)]
pub(super) struct Layout {
    pub hidden_rows: HashSet<u32>,
    pub hidden_columns: Vec<RangeInclusive<u32>>,
    /// The number of characters that fit each range of columns, in the ascending order of a valid file.
    column_widths: Vec<(RangeInclusive<u32>, u8)>,
    pub merges: Vec<CellRange>,
    /// In ascending order.
    pub formulas: Vec<(Position, String)>,
    pub faults: Vec<(CellRange, CellFault)>,
}

impl Layout {
    /// Returns the number of characters that fit the column at `index`, if the worksheet sets its width.
    pub fn find_column_width(&self, index: u32) -> Option<u8> {
        let widths = &self.column_widths;
        let (range, width) =
            widths.get(widths.partition_point(|(range, _)| *range.end() < index))?;
        range.contains(&index).then_some(*width)
    }
}

/// Parses `B2:C7`, `B2` or `B:C`.
fn parse_range(name: &str) -> Option<CellRange> {
    let (start, end) = name.split_once(':').unwrap_or((name, name));
    let parse_corner = |name: &str, default_number: u32| {
        parse_position(name).or_else(|| parse_position(&format!("{name}{default_number}")))
    };
    let (start, end) = (parse_corner(start, 1)?, parse_corner(end, u32::MAX)?);
    (start.0 <= end.0 && start.1 <= end.1).then_some((start, end))
}

/// Returns whether a row or column is hidden, or its attribute `size_name` is too small to show anything.
fn is_hidden(element: &BytesStart, size_name: &str) -> bool {
    let size = get_attribute(element, size_name).and_then(|size| size.parse::<f64>().ok());
    has_flag(element, "hidden") || size.is_some_and(|size| size < 0.5)
}

/// What the text after the last start tag is.
enum TextKind {
    Formula,
    StringIndex,
    RuleRanges(CellFault),
    Other,
}

pub(super) struct LayoutReader<'a> {
    properties: &'a WorkbookProperties,
    layout: Layout,
    /// Rows and cells without a name follow the previous one.
    row_number: u32,
    column_number: u32,
    value_count: usize,
    is_shared_string: bool,
    text_kind: TextKind,
    /// The ranges of the current conditional formatting rules, separated by spaces.
    rule_ranges: String,
    /// The fewest decimal places of those rules so far.
    rule_places: u8,
    /// A rule in an extension has its format inline, before its ranges. This is whether such a
    /// format has started, and what the formats so far do to those ranges.
    has_inline_format: bool,
    inline_fault: Option<CellFault>,
}

impl<'a> LayoutReader<'a> {
    pub fn new(properties: &'a WorkbookProperties) -> Self {
        Self {
            properties,
            layout: Layout::default(),
            row_number: 0,
            column_number: 0,
            value_count: 0,
            is_shared_string: false,
            text_kind: TextKind::Other,
            rule_ranges: String::new(),
            rule_places: u8::MAX,
            has_inline_format: false,
            inline_fault: None,
        }
    }

    pub fn read_node(&mut self, node: XmlNode) -> Result<(), SheetError> {
        match node {
            XmlNode::Element(name, element) => self.read_element(name, element),
            XmlNode::Text(text) => self.read_text(text),
        }
        let layout = &self.layout;
        check_limit(
            layout.hidden_columns.len().max(layout.column_widths.len()),
            MAX_COLUMN_COUNT as usize,
            "columns",
        )?;
        let count = layout.formulas.len()
            + layout.merges.len()
            + layout.hidden_rows.len()
            + layout.faults.len();
        check_limit(count.max(self.value_count), MAX_CELL_COUNT, "cells")
    }

    pub fn into_layout(mut self) -> Layout {
        self.layout.formulas.sort_unstable();
        self.layout.formulas.dedup_by_key(|(position, _)| *position);
        self.layout
    }

    fn get_position(&self) -> Position {
        (self.row_number, self.column_number.saturating_sub(1))
    }

    fn add_strikethrough(&mut self) {
        let position = self.get_position();
        self.layout
            .faults
            .push(((position, position), CellFault::PartialStrikethrough));
    }

    fn add_rule_ranges(&mut self, names: &str, fault: CellFault) {
        let ranges = names
            .split_whitespace()
            .filter_map(parse_range)
            .take(MAX_CELL_COUNT + 1);
        self.layout
            .faults
            .extend(ranges.map(|range| (range, fault)));
    }

    fn read_element(&mut self, name: &str, element: &BytesStart) {
        self.text_kind = TextKind::Other;
        match name {
            "c" => {
                let position = get_attribute(element, "r").and_then(|name| parse_position(&name));
                self.column_number = position.map_or(self.column_number, |position| position.1) + 1;
                self.is_shared_string = !self.properties.struck_string_indices.is_empty()
                    && get_attribute(element, "t").as_deref() == Some("s");
            }
            "v" | "is" => {
                self.value_count += 1;
                if self.is_shared_string {
                    self.text_kind = TextKind::StringIndex;
                }
            }
            "f" => {
                self.layout
                    .formulas
                    .push((self.get_position(), String::new()));
                self.text_kind = TextKind::Formula;
            }
            // Data validations in an extension also have `f` elements.
            "extLst" => self.row_number = 0,
            "row" => {
                self.row_number =
                    get_number(element, "r").unwrap_or(self.row_number.saturating_add(1));
                self.column_number = 0;
                if is_hidden(element, "ht") {
                    self.layout.hidden_rows.insert(self.row_number);
                }
            }
            "col" => {
                let [first, last] =
                    ["min", "max"].map(|name| get_number(element, name)?.checked_sub(1));
                let range = first.zip(last).map(|(first, last)| first..=last);
                if is_hidden(element, "width") {
                    self.layout.hidden_columns.extend(range);
                } else {
                    // A width includes a padding of less than one character.
                    let width = get_attribute(element, "width").and_then(|text| text.parse().ok());
                    let width = width.map(|width: f64| (width - 0.5) as u8);
                    self.layout.column_widths.extend(range.zip(width));
                }
            }
            "mergeCell" => {
                let range = get_attribute(element, "ref").and_then(|name| parse_range(&name));
                self.layout.merges.extend(range);
            }
            "conditionalFormatting" => {
                self.rule_places = u8::MAX;
                self.rule_ranges = get_attribute(element, "sqref").unwrap_or_default()
            }
            "cfRule" => {
                let indices = &self.properties.significant_format_indices;
                if get_number(element, "dxfId").is_some_and(|index| indices.contains(&index)) {
                    let names = std::mem::take(&mut self.rule_ranges);
                    self.add_rule_ranges(&names, CellFault::ConditionalFormat);
                } else if let Some(&places) = get_number(element, "dxfId")
                    .and_then(|index| self.properties.format_places.get(&index))
                    && places < self.rule_places
                {
                    self.rule_places = places;
                    self.add_rule_ranges(
                        &self.rule_ranges.clone(),
                        CellFault::ConditionalRounding(places),
                    );
                }
            }
            "dxf" => self.has_inline_format = true,
            "sqref" => {
                self.has_inline_format = false;
                self.text_kind =
                    (self.inline_fault.take()).map_or(TextKind::Other, TextKind::RuleRanges);
            }
            _ if self.has_inline_format && is_significant_format(name, element) => {
                self.inline_fault = Some(CellFault::ConditionalFormat);
            }
            "numFmt" if self.inline_fault != Some(CellFault::ConditionalFormat) => {
                if let Some(places) =
                    get_decimal_places(element).filter(|places| *places < self.rule_places)
                {
                    self.rule_places = places;
                    self.inline_fault = Some(CellFault::ConditionalRounding(places));
                }
            }
            _ if is_strikethrough(name, element) => self.add_strikethrough(),
            _ => {}
        }
    }

    fn read_text(&mut self, text: &str) {
        match self.text_kind {
            TextKind::Formula => {
                if let Some((_, formula)) = self.layout.formulas.last_mut() {
                    let free_length = (MAX_FORMULA_LENGTH + 1).saturating_sub(formula.len());
                    formula.extend(text.chars().take(free_length));
                }
            }
            TextKind::RuleRanges(fault) => self.add_rule_ranges(text, fault),
            TextKind::StringIndex => {
                let indices = &self.properties.struck_string_indices;
                if text
                    .trim()
                    .parse()
                    .is_ok_and(|index| indices.contains(&index))
                {
                    self.add_strikethrough();
                }
            }
            _ => {}
        }
    }
}
