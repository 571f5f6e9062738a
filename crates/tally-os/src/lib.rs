//! The operating system's services whose standard interfaces behave badly in containers: name
//! lookups, connections to a name with several addresses, the number of CPUs, and huge pages.
//! Also the age of received data, for which there is no standard interface.

mod addresses;
mod cpus;
mod huge_pages;
mod tcp;

pub use addresses::{Addresses, connect_to_host};
pub use cpus::get_cpu_capacity;
pub use huge_pages::suspend_huge_pages;
pub use tcp::get_receive_age;
