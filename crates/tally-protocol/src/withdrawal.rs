//! Lanes that the exchange withdraws from a round, and their encoding in a result (protocol.md 9).

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{LaneIndex, LaneResult, LaneSummary, Manifest};

/// Returns whether a withdrawal can name `lanes`: one or more lanes of `manifest`, in ascending order.
pub fn is_valid_withdrawal(manifest: &Manifest, lanes: &[LaneIndex]) -> bool {
    lanes.is_sorted_by(|left, right| left < right)
        && (lanes.last()).is_some_and(|lane| manifest.get_lane(*lane).is_some())
}

/// A clearing step and a withdrawal on the wire. The first two variants are those of an `Option`,
/// so results of earlier versions keep their bytes.
#[derive(BorshSerialize, BorshDeserialize)]
enum Clearing {
    None,
    Step(u16),
    Withdrawn,
}

impl Clearing {
    fn new(clearing_step: Option<u16>, is_withdrawn: bool) -> Self {
        match clearing_step {
            _ if is_withdrawn => Self::Withdrawn,
            Some(step) => Self::Step(step),
            None => Self::None,
        }
    }

    fn get_step(&self) -> Option<u16> {
        match self {
            Self::Step(step) => Some(*step),
            Self::None | Self::Withdrawn => None,
        }
    }
}

/// Implements both directions from the fields before and after the [`Clearing`].
macro_rules! implement_encoding {
    ($name:ident, [$($before:ident),*], [$($after:ident),*]) => {
        impl BorshSerialize for $name {
            fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
                let clearing = Clearing::new(self.clearing_step, self.is_withdrawn);
                ($(&self.$before,)* clearing, $(&self.$after,)*).serialize(writer)
            }
        }

        impl BorshDeserialize for $name {
            fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
                let ($($before,)* clearing, $($after,)*) = <_>::deserialize_reader(reader)?;
                Ok(Self {
                    clearing_step: Clearing::get_step(&clearing),
                    is_withdrawn: matches!(clearing, Clearing::Withdrawn),
                    $($before,)*
                    $($after,)*
                })
            }
        }
    };
}

implement_encoding!(LaneResult, [bids, supply], []);
implement_encoding!(LaneSummary, [bid_count], [supply, cheaper_supply]);
