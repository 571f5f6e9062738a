//! The outcomes in log order. A `Vec` of millions would stop the replica whenever it grows, and could
//! not be handed to a job.

use std::ops::{Index, Range};
use std::sync::Arc;

use tally_protocol::Outcome;

const CHUNK_LENGTH: usize = 4096;

/// An append-only list. A clone shares all but the last chunk.
#[derive(Clone, Default)]
pub(super) struct OutcomeList {
    full_chunks: Vec<Arc<[Outcome]>>,
    last_chunk: Vec<Outcome>,
}

impl OutcomeList {
    pub fn len(&self) -> usize {
        self.full_chunks.len() * CHUNK_LENGTH + self.last_chunk.len()
    }

    pub fn push(&mut self, outcome: Outcome) {
        self.last_chunk.push(outcome);
        if self.last_chunk.len() == CHUNK_LENGTH {
            self.full_chunks.push(self.last_chunk[..].into());
            self.last_chunk.clear();
        }
    }

    pub fn get(&self, index: usize) -> Option<&Outcome> {
        match self.full_chunks.get(index / CHUNK_LENGTH) {
            Some(chunk) => chunk.get(index % CHUNK_LENGTH),
            None => (self.last_chunk).get(index - self.full_chunks.len() * CHUNK_LENGTH),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Outcome> {
        (self.full_chunks.iter().flat_map(|chunk| &chunk[..])).chain(&self.last_chunk)
    }

    pub fn copy_range(&self, range: Range<usize>) -> Vec<Outcome> {
        range.map(|index| self[index]).collect()
    }
}

impl Index<usize> for OutcomeList {
    type Output = Outcome;

    fn index(&self, index: usize) -> &Outcome {
        self.get(index).expect("the index is below the length")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::certified_outcomes::create_outcomes;

    #[test]
    fn list_equals_a_vector_at_every_length_and_a_clone_keeps_its_length() {
        let (expected, mut list) = (
            create_outcomes(2 * CHUNK_LENGTH + 2),
            OutcomeList::default(),
        );
        for (index, outcome) in expected.iter().enumerate() {
            assert_eq!((list.len(), list.get(index)), (index, None));
            assert_eq!(list.get(index + CHUNK_LENGTH), None);
            list.push(*outcome);
            assert_eq!(list[index], *outcome);
        }
        let range = CHUNK_LENGTH - 1..expected.len() - 1;
        assert_eq!(list.copy_range(range.clone()), expected[range]);
        let clone = list.clone();
        list.push(expected[0]);
        assert!(clone.iter().eq(&expected));
    }
}
