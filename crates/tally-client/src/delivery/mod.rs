//! Gets a verdict on a carrier's submissions (`docs/clients.md`, journal/quiet-client.md).
//!
//! Each module uses only those below it.
//!
//! | Module | Job |
//! |---|---|
//! | `transfer` | Starts the submissions in order, and routes the responses |
//! | `pipeline` | How the last submissions share a few requests |
//! | `rate_probe` | Whether another node is faster than a slow entry node |
//! | `requests` | The state of one submission, and the requests that it calls for |
//! | `replies` | What a response changes for that submission |
//! | `submission` | What is known about it, and its pending requests |
//! | `schedule` | When a late verdict makes it ask one more node |
//! | `polls` | Which nodes get a long poll, and when |
//! | `late` | Whether an item that does not count was on time |
//! | `attempt` | When a request has stalled |
//! | `context` | What the submissions of a transfer share |
//! | `uplink` | How many bytes may be unacknowledged |
//! | `downlink` | Whether receipts delay the other responses |
//! | `report`, `items`, `own_check` | Which answers prove a verdict |

mod attempt;
mod context;
mod downlink;
mod items;
mod late;
mod own_check;
mod pipeline;
mod polls;
mod rate_probe;
mod replies;
mod report;
mod requests;
mod schedule;
mod submission;
mod transfer;
mod uplink;

pub use self::items::ItemReport;
pub use self::report::{Report, Upload};
pub use self::transfer::{DeliveryOptions, Transfer};
