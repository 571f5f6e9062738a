//! The term that says who may learn on which lanes a carrier bid.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// Who may learn on which lanes a carrier bid.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "kebab-case")]
pub enum BidderList {
    /// The nodes' operators and the exchange.
    #[default]
    Private,
    /// Everyone. Every round before version 3 is of this kind.
    Public,
}

impl BidderList {
    /// The code in JSON and on the command line.
    pub fn code(self) -> &'static str {
        match self {
            Self::Private => "private",
            Self::Public => "public",
        }
    }

    /// What the term reveals, for a carrier that is about to bid.
    pub fn description(self) -> &'static str {
        match self {
            Self::Private => {
                "Only the exchange and the node operators can see on which lanes you bid."
            }
            Self::Public => {
                "Everyone can see on which lanes you bid. By comparing rounds, others may work out \
                 some of your prices."
            }
        }
    }
}
