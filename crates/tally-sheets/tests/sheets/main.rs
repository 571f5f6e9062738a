//! Sheets as people save them, and exports.

mod exchange;
mod fixture;
mod limits;
mod prices;
mod terms;
mod workbooks;
