//! What a transfer reports about each submission.

use std::time::Duration;

use tally_protocol::NodeId;

use super::items::ItemReport;

/// One upload of a submission. Its times count from the creation of the [`Transfer`](crate::Transfer).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Upload {
    /// The node.
    pub node: NodeId,
    /// When the request was started.
    pub sent_after: Duration,
    /// When the node confirmed that it has every byte, if it did.
    pub acknowledged_after: Option<Duration>,
    /// When the node's answers or error arrived, unless the request failed or was cancelled.
    pub answered_after: Option<Duration>,
}

/// How the delivery of one submission ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// One entry per item, in the order of the submission.
    pub items: Vec<ItemReport>,
    /// The uploads of the submission, in order.
    pub uploads: Vec<Upload>,
    /// The last error that a node or its connection gave, as a hint about unknown items.
    pub last_error: Option<String>,
}
