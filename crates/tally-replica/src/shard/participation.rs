//! Counts who has bid and claimed, for the exchange.

use tally_protocol::api::participation::Participation;
use tally_protocol::{LaneResult, Manifest};

use super::Shard;

impl Shard {
    /// Counts the accepted items so far.
    pub fn count_participation(
        &self,
        manifest: &Manifest,
        results: Option<&[LaneResult]>,
    ) -> Participation {
        (self.execution.outcomes).count_participation(manifest, results)
    }
}
