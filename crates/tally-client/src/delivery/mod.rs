//! Gets a verdict on a carrier's submissions (`docs/clients.md`, journal/delivery-machine.md).
//!
//! Each module uses only those below it.
//!
//! | Module | Job |
//! |---|---|
//! | `transfer` | Runs the uplink and the deliveries, and routes the responses |
//! | `uplink` | Which queued submissions go next, and in which requests |
//! | `rate_probe` | Whether another node is faster than a slow entry node |
//! | `requests`, `replies` | The transitions of a submission's state, on time and on responses |
//! | `submission` | That state, and what else is known about the submission |
//! | `schedule` | When a late verdict makes it ask one more node |
//! | `attempt` | When a request has stalled |
//! | `report`, `items`, `own_check` | Which answers prove a verdict |
//! | `context`, `downlink` | What the submissions of a transfer share |

mod attempt;
mod context;
mod downlink;
mod items;
mod own_check;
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
