//! The XML elements and attributes that a workbook and its worksheets share.

use std::collections::{HashMap, HashSet};

use quick_xml::XmlVersion;
use quick_xml::events::BytesStart;

use super::{FormatCode, MAX_COLUMN_COUNT};

/// A row number, from 1, and a column index, from 0.
pub(crate) type Position = (u32, u32);

/// The top left and the bottom right cell.
pub(super) type CellRange = (Position, Position);

/// A start tag with its local name, or a piece of text.
pub(super) enum XmlNode<'a> {
    Element(&'a str, &'a BytesStart<'a>),
    Text(&'a str),
}

/// The properties of a workbook that its worksheets refer to.
#[derive(Default)]
pub(super) struct WorkbookProperties {
    /// Whether the writer says that it has not computed the formulas.
    pub needs_calculation: bool,
    /// The decimal places of the conditional formats that have a number format, by index.
    pub format_places: HashMap<u32, u8>,
    /// The first paragraphs of the text boxes.
    pub box_texts: Vec<String>,
    /// The indices of the shared strings with a part that is struck through.
    pub struck_string_indices: HashSet<u32>,
    /// The indices of the conditional formats that change what a cell means.
    pub significant_format_indices: HashSet<u32>,
}

pub(super) fn get_attribute(element: &BytesStart, name: &str) -> Option<String> {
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

pub(super) fn get_number(element: &BytesStart, name: &str) -> Option<u32> {
    get_attribute(element, name)?.parse().ok()
}

pub(super) fn has_flag(element: &BytesStart, name: &str) -> bool {
    matches!(get_attribute(element, name).as_deref(), Some("1" | "true"))
}

pub(super) fn is_strikethrough(name: &str, element: &BytesStart) -> bool {
    name == "strike"
        && !matches!(
            get_attribute(element, "val").as_deref(),
            Some("0" | "false")
        )
}

/// Returns whether an `element` of a conditional format changes what a cell means.
pub(super) fn is_significant_format(name: &str, element: &BytesStart) -> bool {
    let is_significant = |code: String| FormatCode::parse(&code, false).can_change_meaning();
    is_strikethrough(name, element)
        || get_attribute(element, "formatCode").is_some_and(is_significant)
}

/// Returns the decimal places that an `element` of a conditional format shows, if a price can have more.
pub(super) fn get_decimal_places(element: &BytesStart) -> Option<u8> {
    let code = FormatCode::parse(&get_attribute(element, "formatCode")?, false);
    let places = code.select_section(1.0).decimal_places?;
    (places <= 6).then_some(places as u8)
}

/// Parses a cell name such as `C7`.
pub(super) fn parse_position(name: &str) -> Option<Position> {
    let digits = name.trim_start_matches(|character: char| character.is_ascii_alphabetic());
    let mut letters = name[..name.len() - digits.len()].bytes();
    let column_number = letters.try_fold(0, |number, letter| {
        Some(number * 26 + u32::from(letter.to_ascii_uppercase() - b'A') + 1)
            .filter(|number| *number <= MAX_COLUMN_COUNT)
    })?;
    Some((digits.parse().ok()?, column_number.checked_sub(1)?))
}
