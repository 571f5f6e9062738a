//! Sheets as people save them, and exports.

mod bidders;
mod currencies;
mod displayed_values;
mod exchange;
mod exclusions;
mod fixture;
mod limits;
mod prices;
mod quantities;
mod structure;
mod terms;
mod units;
mod unread;
mod workbooks;
