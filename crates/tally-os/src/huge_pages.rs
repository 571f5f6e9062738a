//! Linux's transparent huge pages.

/// Suspends huge pages for this process, or restores the setting that it had at the first call. While they
/// are allowed, the kernel fills in the pages that an allocator has returned, to make huge pages of them.
pub fn suspend_huge_pages(is_suspended: bool) {
    #[cfg(target_os = "linux")]
    {
        use rustix::thread::{disable_transparent_huge_pages, transparent_huge_pages_are_disabled};
        static WAS_DISABLED: std::sync::LazyLock<bool> =
            std::sync::LazyLock::new(|| transparent_huge_pages_are_disabled().unwrap_or(true));
        if !*WAS_DISABLED {
            // A failure costs only memory or speed.
            let _ = disable_transparent_huge_pages(is_suspended);
        }
    }
    #[cfg(not(target_os = "linux"))]
    let _ = is_suspended;
}
