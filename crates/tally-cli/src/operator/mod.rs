//! The commands for the firms that operate nodes.

mod checks;
mod connectivity;
pub mod identity;
pub mod node;
pub mod status;

/// Returns `byte_count` in decimal gigabytes.
fn format_size(byte_count: u64) -> String {
    match byte_count {
        ..1_000_000_000 => format!("{} MB", byte_count / 1_000_000),
        _ => format!("{:.1} GB", byte_count as f64 / 1e9),
    }
}
