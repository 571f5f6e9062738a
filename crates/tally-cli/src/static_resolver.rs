//! Name resolution in a binary that links glibc statically.
//!
//! glibc loads each module that `/etc/nsswitch.conf` names, such as `mdns4_minimal` or `resolve`,
//! as a shared library of the host. In a static binary that can crash unless the host has the same
//! glibc version. The sources `files` and `dns` are built in since glibc 2.34.

use std::ffi::{c_char, c_int};

/// Makes `getaddrinfo` use only `/etc/hosts` and DNS. Call it before any thread is started.
#[allow(unsafe_code, reason = "no crate wraps this function of <nss.h>")]
pub fn select_built_in_sources() {
    unsafe extern "C" {
        fn __nss_configure_lookup(database: *const c_char, sources: *const c_char) -> c_int;
    }
    // SAFETY: both arguments are static C strings, and no lookup runs concurrently.
    let status = unsafe { __nss_configure_lookup(c"hosts".as_ptr(), c"files dns".as_ptr()) };
    assert_eq!(status, 0, "glibc refused the host sources `files dns`");
}
