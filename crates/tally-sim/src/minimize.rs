//! Shrinks a failing scenario.

use crate::{Scenario, Violation};

/// Removes the entry with an index from one of a scenario's lists, or returns `None` beyond its end.
type Removal = fn(&mut Scenario, usize) -> Option<()>;

const REMOVALS: [Removal; 3] = [
    |scenario, index| remove_entry(&mut scenario.faults, index),
    |scenario, index| remove_entry(&mut scenario.malicious, index),
    |scenario, index| remove_entry(&mut scenario.clock_offsets_ms, index),
];

fn remove_entry<T>(entries: &mut Vec<T>, index: usize) -> Option<()> {
    (index < entries.len()).then(|| _ = entries.remove(index))
}

impl Scenario {
    /// Removes faults, malicious nodes and clock offsets one at a time, for as long as the same
    /// promise is violated. Returns `None` if this scenario violates none.
    pub fn minimize(mut self) -> Option<(Self, Violation)> {
        let mut violation = self.run().err()?;
        // A removal changes the later random draws, so a second pass often removes more.
        for remove in [REMOVALS; 2].concat() {
            let (mut index, mut candidate) = (0, self.clone());
            while remove(&mut candidate, index).is_some() {
                match candidate.run() {
                    Err(other) if other.promise == violation.promise => {
                        (self, violation) = (candidate, other)
                    }
                    _ => index += 1,
                }
                candidate = self.clone();
            }
        }
        Some((self, violation))
    }
}
