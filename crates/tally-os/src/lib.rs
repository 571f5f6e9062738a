//! The operating system's services whose standard interfaces behave badly in containers: name
//! lookups, connections to a name with several addresses, and the number of CPUs.

mod addresses;
mod cpus;

pub use addresses::{Addresses, connect_to_host};
pub use cpus::get_cpu_capacity;
