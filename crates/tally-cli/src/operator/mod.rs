//! The commands for the firms that operate nodes.

mod checks;
mod connectivity;
pub mod identity;
mod machines;
pub mod node;
mod reports;
pub mod status;

/// Returns `byte_count` in decimal gigabytes.
fn format_size(byte_count: u64) -> String {
    match byte_count {
        ..1_000_000_000 => format!("{} MB", byte_count / 1_000_000),
        _ => format!("{:.1} GB", byte_count as f64 / 1e9),
    }
}

/// Returns a text such as "shards 1 3".
fn format_shards(shards: &[tally_protocol::ShardIndex]) -> String {
    let numbers = Vec::from_iter(shards.iter().map(ToString::to_string)).join(" ");
    match shards.len() {
        0 => "no shard".to_owned(),
        1 => format!("shard {numbers}"),
        _ => format!("shards {numbers}"),
    }
}
