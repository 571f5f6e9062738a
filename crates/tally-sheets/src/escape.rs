//! Keeps text in a CSV file from being evaluated as a formula, reversibly.
//!
//! An apostrophe goes before a formula character wherever a cell could start. That includes the
//! position after a separator inside a field, since a spreadsheet with other regional settings
//! splits the line differently.

use std::borrow::Cow;

const SEPARATORS: [char; 5] = [',', ';', '\t', '\n', '\r'];

fn is_formula(part: &str) -> bool {
    let is_skipped = |character: char| matches!(character, '\'' | '"') || character.is_whitespace();
    part.trim_start_matches(is_skipped)
        .starts_with(['=', '+', '-', '@'])
}

pub(crate) fn escape_formulas(text: &str) -> String {
    let parts = text.split_inclusive(SEPARATORS);
    parts
        .flat_map(|part| [if is_formula(part) { "'" } else { "" }, part])
        .collect()
}

pub(crate) fn unescape_formulas(text: &str) -> Cow<'_, str> {
    if !text.contains('\'') {
        return text.into();
    }
    let parts = text.split_inclusive(SEPARATORS);
    parts
        .map(|part| {
            part.strip_prefix('\'')
                .filter(|rest| is_formula(rest))
                .unwrap_or(part)
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn escaping_is_reversible_and_leaves_no_formula(text in "[-=+@';,\t\n \"a1]{0,12}") {
            let escaped = escape_formulas(&text);
            assert_eq!(unescape_formulas(&escaped), text);
            for part in escaped.split(SEPARATORS) {
                assert!(!part.trim_start_matches([' ', '"']).starts_with(['=', '+', '-', '@']));
            }
        }
    }
}
