//! The secrets of a carrier's bid on one lane: one for each of the lane's `max_units`.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_crypto::bid::BidSecret;
use tally_protocol::{MaxUnits, UnitSteps};
use zeroize::Zeroizing;

/// One [`BidSecret`] per unit, including those that are not offered. It reveals the prices.
///
/// It is encoded as the `bytes` that concatenate the secrets' encodings.
#[derive(Clone, Debug)]
pub struct UnitSecrets(pub(crate) Vec<BidSecret>);

impl UnitSecrets {
    /// The step of each offered unit.
    pub fn steps(&self) -> UnitSteps {
        UnitSteps::new(self.0.iter().filter_map(BidSecret::step))
            .expect("there are no more secrets than a lane has units")
    }

    /// The lowest step at which any unit says yes, or `None` for no at every step.
    pub fn step(&self) -> Option<u16> {
        self.steps().get_lowest()
    }
}

impl From<BidSecret> for UnitSecrets {
    fn from(secret: BidSecret) -> Self {
        Self(vec![secret])
    }
}

impl BorshSerialize for UnitSecrets {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        ((self.0.len() * BidSecret::SIZE) as u32).serialize(writer)?;
        (self.0.iter()).try_for_each(|secret| writer.write_all(&secret.to_bytes()))
    }
}

impl BorshDeserialize for UnitSecrets {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let bytes = Zeroizing::new(Vec::<u8>::deserialize_reader(reader)?);
        let (secrets, limit) = (bytes.chunks(BidSecret::SIZE), MaxUnits::LIMIT);
        if !(1..=limit.into()).contains(&secrets.len()) {
            let count = secrets.len();
            return Err(io::Error::other(format!(
                "a bid has {count} secrets; expected 1 to {limit}"
            )));
        }
        let secrets = secrets.map(BidSecret::from_bytes).collect::<Result<_, _>>();
        secrets.map(Self).map_err(io::Error::other)
    }
}
