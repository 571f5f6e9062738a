//! The allocator of builds that can run a node, and when it returns free pages to the system.

use tally_node::MemoryState;

/// A node frees most buffers on another thread than the one that allocated them, which mimalloc
/// does faster than glibc. See `journal/host-costs.md`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// How long an active node keeps freed pages. In a virtual machine, faulting one in again is expensive.
const PURGE_DELAY_MS: std::ffi::c_long = 30_000;

/// The smallest range that an idle node returns. By default the allocator splits no huge page.
const IDLE_MIN_PURGE_SIZE_KIB: std::ffi::c_long = 64;

/// Keeps free pages only while the node is [`MemoryState::Active`].
pub fn handle_memory_state(state: MemoryState) {
    use mimalloc::sys::{mi_option_arena_purge_min_size, mi_option_purge_delay};
    tally_os::suspend_huge_pages(state == MemoryState::Idle);
    // The allocator looks for expired pages only while it frees others, and only if there is a delay.
    match state {
        MemoryState::Active => {
            mimalloc::option_set(mi_option_arena_purge_min_size, 0);
            mimalloc::option_set(mi_option_purge_delay, PURGE_DELAY_MS);
        }
        MemoryState::Idle => {
            mimalloc::option_set(mi_option_arena_purge_min_size, IDLE_MIN_PURGE_SIZE_KIB);
            mimalloc::collect(true);
        }
        MemoryState::UnderPressure => {
            mimalloc::collect(true);
            mimalloc::option_set(mi_option_purge_delay, 0);
        }
    }
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use super::*;

    const BLOCK_COUNT: usize = 512;

    fn get_status_field(name: &str) -> usize {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let mut words = status.split_whitespace().skip_while(|word| *word != name);
        words.nth(1).unwrap().parse::<usize>().unwrap()
    }

    fn get_resident_mib() -> usize {
        get_status_field("VmRSS:") >> 10
    }

    #[test]
    fn freed_memory_is_kept_until_the_node_is_idle() {
        handle_memory_state(MemoryState::Active);
        let huge_page_setting = get_status_field("THP_enabled:");
        let threshold_mib = get_resident_mib() + BLOCK_COUNT / 2;
        let blocks = Vec::from_iter((0..BLOCK_COUNT).map(|_| vec![1_u8; 1 << 20]));
        drop(std::hint::black_box(blocks));
        handle_memory_state(MemoryState::Active);
        assert!(get_resident_mib() > threshold_mib);
        handle_memory_state(MemoryState::Idle);
        assert!(get_resident_mib() < threshold_mib);
        assert_eq!(get_status_field("THP_enabled:"), 0);
        handle_memory_state(MemoryState::Active);
        assert_eq!(get_status_field("THP_enabled:"), huge_page_setting);
    }
}
