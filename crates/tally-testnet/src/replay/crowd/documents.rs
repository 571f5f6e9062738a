//! Lets the pages of one generator share the parsing of the documents that each of them downloads.

use std::sync::{Arc, PoisonError, RwLock};

use tally_protocol::{NodeSet, VerifiedRound};

/// Nodes can serve one document with different certificates, so there is room for one copy each.
const MAX_COPY_COUNT: usize = NodeSet::CAPACITY;

/// The documents that every page downloads, and whose size grows with the number of lanes.
#[derive(Default)]
pub(super) struct SharedDocuments {
    pub terms: VerifiedCopies<Arc<VerifiedRound>>,
    pub overview: VerifiedCopies<()>,
}

/// The encodings of one document that have passed its verification, with their values.
pub(super) struct VerifiedCopies<T>(RwLock<Vec<(Box<[u8]>, T)>>);

impl<T> Default for VerifiedCopies<T> {
    fn default() -> Self {
        Self(RwLock::default())
    }
}

fn find_copy<T: Clone>(copies: &[(Box<[u8]>, T)], bytes: &[u8]) -> Option<T> {
    let (_, value) = copies.iter().find(|(copy, _)| **copy == *bytes)?;
    Some(value.clone())
}

impl<T: Clone> VerifiedCopies<T> {
    /// Returns `decode(bytes)`, without calling it if it has already accepted the same `bytes`.
    pub fn get_or_decode<E>(
        &self,
        bytes: &[u8],
        decode: impl FnOnce(&[u8]) -> Result<T, E>,
    ) -> Result<T, E> {
        let known = find_copy(
            &self.0.read().unwrap_or_else(PoisonError::into_inner),
            bytes,
        );
        if let Some(value) = known {
            return Ok(value);
        }
        let value = decode(bytes)?;
        let mut copies = self.0.write().unwrap_or_else(PoisonError::into_inner);
        if copies.len() < MAX_COPY_COUNT && find_copy(&copies, bytes).is_none() {
            copies.push((bytes.into(), value.clone()));
        }
        Ok(value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_bytes_that_were_accepted_skip_the_decoder() {
        let (copies, mut decoded) = (VerifiedCopies::default(), Vec::new());
        let inputs = ["12", "12", "1x", "1x", "13", "12", "13", "123"];
        let values = inputs.map(|text| {
            let decode = |_: &[u8]| {
                decoded.push(text);
                text.parse::<u32>()
            };
            copies.get_or_decode(text.as_bytes(), decode).ok()
        });
        assert_eq!(values, inputs.map(|text| text.parse().ok()));
        assert_eq!(decoded, ["12", "1x", "1x", "13", "123"]);
    }
}
