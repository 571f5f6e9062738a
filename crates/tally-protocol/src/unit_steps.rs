//! What a carrier offers on one lane: a price for each of its units.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Lane, MaxUnits, Price};

/// The lowest step at which each offered unit says yes, in ascending order. A decoy offers none.
///
/// Its encoding is their number as a `u8`, and then the steps. For at most one unit, that is the
/// encoding of an `Option<u16>`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct UnitSteps {
    count: u8,
    /// Those after `count` are 0.
    steps: [u16; MaxUnits::LIMIT as usize],
}

impl UnitSteps {
    /// Sorts `steps`, or returns `None` if there are more than [`MaxUnits::LIMIT`].
    pub fn new(steps: impl IntoIterator<Item = u16>) -> Option<Self> {
        let mut sorted = Self::default();
        for step in steps {
            *sorted.steps.get_mut(usize::from(sorted.count))? = step;
            sorted.count += 1;
        }
        sorted.steps[..sorted.count.into()].sort_unstable();
        Some(sorted)
    }

    /// The steps.
    pub fn as_slice(&self) -> &[u16] {
        &self.steps[..self.count.into()]
    }

    /// Returns the step of the cheapest unit, or `None` for a decoy.
    pub fn get_lowest(&self) -> Option<u16> {
        self.as_slice().first().copied()
    }
}

impl From<Option<u16>> for UnitSteps {
    fn from(step: Option<u16>) -> Self {
        Self::new(step).expect("every lane takes one unit")
    }
}

impl BorshSerialize for UnitSteps {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&self.count, writer)?;
        (self.as_slice().iter()).try_for_each(|step| BorshSerialize::serialize(step, writer))
    }
}

impl BorshDeserialize for UnitSteps {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let steps = (0..u8::deserialize_reader(reader)?).map(|_| u16::deserialize_reader(reader));
        let steps = steps.collect::<io::Result<Vec<_>>>()?;
        let message = "a lane has too many steps, or they are not in ascending order";
        (Self::new(steps.iter().copied()).filter(|sorted| sorted.as_slice() == steps))
            .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, message))
    }
}

/// The units that a carrier offers at one price.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PriceTier {
    /// The lowest price at which it hauls them.
    pub price: Price,
    /// Their number.
    pub units: u8,
}

impl Lane {
    /// Groups `steps` by their price.
    pub fn list_tiers(&self, steps: UnitSteps) -> Vec<PriceTier> {
        let create_tier = |steps: &[u16]| PriceTier {
            price: self.get_price(steps[0]),
            units: steps.len() as u8,
        };
        Vec::from_iter(steps.as_slice().chunk_by(u16::eq).map(create_tier))
    }

    /// Returns `1850.00`, or on a lane with units `2 x 1850.00 + 1 x 1900.00`. A decoy has no text.
    pub fn format_tiers(&self, tiers: &[PriceTier]) -> Option<String> {
        let format_tier = |PriceTier { price, units }: &PriceTier| match self.max_units.is_one() {
            true => price.to_string(),
            false => format!("{units} x {price}"),
        };
        (!tiers.is_empty()).then(|| Vec::from_iter(tiers.iter().map(format_tier)).join(" + "))
    }

    /// Does [`Self::format_tiers`] for the tiers of `steps`.
    pub fn format_steps(&self, steps: UnitSteps) -> Option<String> {
        self.format_tiers(&self.list_tiers(steps))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::{decode, encode};

    #[test]
    fn encoding_extends_that_of_an_optional_step() {
        for step in [None, Some(0), Some(255)] {
            assert_eq!(encode(&UnitSteps::from(step)), encode(&step));
        }
        let steps = UnitSteps::new([7, 2, 7]).unwrap();
        assert_eq!(encode(&steps), [3, 2, 0, 7, 0, 7, 0]);
        assert_eq!(decode(&encode(&steps)), Ok(steps));
        assert!(decode::<UnitSteps>(&[2, 7, 0, 2, 0]).is_err());
        assert!(decode::<UnitSteps>(&[&[17][..], &[0; 34]].concat()).is_err());
    }
}
