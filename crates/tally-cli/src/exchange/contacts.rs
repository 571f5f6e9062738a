//! Adds the roster's own columns, such as a contact's phone number, to a table of carriers.

use std::collections::HashMap;

use tally_sheets::{Format, RosterSheet, Value, WriteError, write_rows};

/// The details of each carrier on the current roster.
pub struct Contacts<'a> {
    titles: &'a [String],
    details: HashMap<&'a str, &'a [String]>,
}

impl<'a> Contacts<'a> {
    /// Without a `roster`, no column is added.
    pub fn new(roster: Option<&'a RosterSheet>) -> Self {
        let entries = roster.into_iter().flat_map(|roster| &roster.entries);
        Self {
            titles: roster.map_or(&[], |roster| &roster.detail_titles),
            details: (entries.map(|entry| (&*entry.carrier.id, &*entry.details))).collect(),
        }
    }

    /// Returns the file with `header` and `rows`. Each row ends with the details of its carrier, if it has one.
    pub fn write_table<'b, const N: usize>(
        &self,
        format: Format,
        header: [&str; N],
        rows: impl IntoIterator<Item = (Option<&'b str>, [Value; N])>,
    ) -> Result<Vec<u8>, WriteError> {
        // A program that selects columns by title must find the table's own.
        let make_distinct =
            |title: &String| match header.iter().any(|own| own.eq_ignore_ascii_case(title)) {
                true => format!("roster {title}"),
                false => title.clone(),
            };
        let titles = Vec::from_iter(self.titles.iter().map(make_distinct));
        let header = Vec::from_iter(header.into_iter().chain(titles.iter().map(String::as_str)));
        let extend_row = |(carrier_id, cells): (Option<&str>, [Value; N])| {
            let details = carrier_id.and_then(|id| self.details.get(id).copied());
            let get_detail = move |index: usize| details?.get(index).map(String::as_str);
            (cells.into_iter()).chain((0..titles.len()).map(move |index| get_detail(index).into()))
        };
        write_rows(format, &header, rows.into_iter().map(extend_row))
    }
}
