//! Sheets as people save them, and exports.

mod currencies;
mod displayed_values;
mod exchange;
mod exclusions;
mod fixture;
mod limits;
mod prices;
mod structure;
mod terms;
mod workbooks;
