//! Reads CSV and xlsx files as people save them, and writes them without formulas.
//!
//! Everything takes and returns bytes, so the crate also builds for WebAssembly.
//!
//! ```
//! use tally_sheets::{Column, Errors, Table};
//!
//! const LANE: Column = Column::required("lane_id", &["lane"]);
//! const PRICE: Column = Column::required("price", &[]);
//!
//! let table = Table::read("Week 12\n\nLane;Price\n007;1.850,00 €\n".as_bytes(), &[LANE, PRICE])?;
//! let mut errors = Errors::default();
//! for row in table.rows() {
//!     assert_eq!(errors.record(row.get_text(LANE)).as_deref(), Some("007"));
//!     assert_eq!(errors.record(row.get_price(PRICE, None)), "1850".parse().ok());
//! }
//! errors.into_result(())?;
//! # Ok::<(), Errors>(())
//! ```

mod comments;
mod currency;
mod error;
mod escape;
mod exclusion;
mod grid;
mod header;
mod identifiers;
mod ignored;
mod lane_columns;
mod lanes;
mod money;
mod prices;
mod receipts;
mod results;
mod roster;
mod row;
mod sections;
mod stated_currency;
mod table;
mod words;
mod write;

pub use comments::has_comment_marker;
pub use currency::Currency;
pub use error::{Errors, SheetError};
pub use grid::MAX_FILE_SIZE;
pub use header::Column;
pub use identifiers::SimilarIds;
pub use lanes::{LaneOptions, LaneSheet, read_lanes};
pub use money::{DecimalSeparator, MoneyError, parse_money};
pub use prices::{
    DECOY, Offer, OfferError, OfferSheet, OtherRound, check_units, group_offers, is_lane_id,
    parse_offer, parse_offers, read_offers, write_lane_sheet, write_lanes,
};
pub use receipts::{MAX_RECEIPTS_FILE_SIZE, read_receipts, write_receipts};
pub use results::{write_awards, write_curves, write_results};
pub use roster::{
    CarrierStatus, RosterEntry, RosterSheet, read_roster, read_roster_sheet, write_roster,
};
pub use row::Row;
pub use table::Table;
pub use write::{Format, Value, WriteError, write_rows, write_table};
