//! The columns that the exchange's lane sheet and a carrier's sheet share.

use crate::Column;

pub(crate) const LANE: Column = Column::required(
    "lane_id",
    &[
        "lane",
        "lane number",
        "lane no",
        "lane code",
        "lane ref",
        "lane reference",
        "lane identifier",
    ],
);
pub(crate) const MAX_UNITS: Column = Column::optional("max_units", &[]);
pub(crate) const CURRENCY: Column = Column::optional(
    "currency",
    &[
        "ccy",
        "curr",
        "currency code",
        "price currency",
        "rate currency",
        "bid currency",
    ],
);
pub(crate) const ORIGIN: Column = Column::required(
    "origin",
    &["from", "orig", "origin city", "orig city", "origin market"],
);
pub(crate) const DESTINATION: Column = Column::required(
    "destination",
    &[
        "to",
        "dest",
        "destination city",
        "dest city",
        "destination market",
    ],
);
