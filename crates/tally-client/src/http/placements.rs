//! Reads the placements that one node knows, for diagnoses.

use tally_protocol::{NodeId, Placements};

use super::Client;
use crate::{Call, Document, Request, Response};

impl Client {
    /// Returns the valid placements that `node` serves, which are none if it does not answer.
    pub async fn get_placements(&self, node: NodeId) -> Placements {
        let mut placements = Placements::default();
        let request = Request {
            node,
            call: Call::Document(Document::for_placements(self.committee(), &placements)),
            sent_at: self.now(),
        };
        let download = self.execute(&request, None, |_| {});
        if let Ok(Response::Body(bytes)) = tokio::time::timeout(request.timeout(), download).await {
            _ = placements.merge(self.committee(), &bytes);
        }
        placements
    }
}
