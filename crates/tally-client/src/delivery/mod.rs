//! Gets a verdict on a carrier's submissions (`docs/clients.md`, journal/quiet-client.md).
//!
//! | Module | Job |
//! |---|---|
//! | `transfer` | Starts the submissions in order, and routes the responses |
//! | `uplink` | How many bytes may be unacknowledged |
//! | `downlink` | Whether receipts delay the other responses |
//! | `pipeline` | How the last submissions share a few requests |
//! | `rate_probe` | Whether another node is faster than a slow entry node |
//! | `holder_check` | Whether the holders still run, shortly before the deadline |
//! | `submission` | Which node gets one submission, and which are asked for it |
//! | `schedule` | When a late verdict makes it ask one more |
//! | `attempt` | When a request has stalled |
//! | `items`, `own_check` | Which answers prove a verdict |
//! | `late` | Whether an item that does not count was on time |

mod attempt;
mod downlink;
mod holder_check;
mod items;
mod late;
mod own_check;
mod pipeline;
mod rate_probe;
mod schedule;
mod submission;
mod transfer;
mod uplink;

use std::time::Duration;

use tally_protocol::NodeId;

pub use self::items::ItemReport;
pub use self::transfer::Transfer;

/// One upload of a submission. Its times count from the creation of the [`Transfer`].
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

/// The parameters of a [`Transfer`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DeliveryOptions {
    /// How long to try before reporting the remaining items as unknown.
    pub timeout: Duration,
    /// When nodes stop admitting these items, on the caller's monotonic clock. It only shortens
    /// timeouts, and the deadline that a [`Watch`](crate::Watch) of the same client knows replaces it.
    pub deadline: Option<Duration>,
    /// The Unix time in milliseconds minus the caller's monotonic time. Without it, or a `Watch`, the
    /// transfer cannot tell whether a proof of overload is current, and ignores it.
    pub clock_offset_ms: Option<i64>,
    /// The node to try first, instead of the client's preferred one.
    pub first_node: Option<NodeId>,
}

impl Default for DeliveryOptions {
    fn default() -> Self {
        Self {
            timeout: Duration::from_secs(120),
            deadline: None,
            clock_offset_ms: None,
            first_node: None,
        }
    }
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
