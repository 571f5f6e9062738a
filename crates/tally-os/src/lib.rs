//! The operating system's services whose standard interfaces behave badly in containers: name
//! lookups, connections to a name with several addresses, the number of CPUs, and huge pages.

mod addresses;
mod cpus;
mod huge_pages;

pub use addresses::{Addresses, connect_to_host};
pub use cpus::get_cpu_capacity;
pub use huge_pages::suspend_huge_pages;
