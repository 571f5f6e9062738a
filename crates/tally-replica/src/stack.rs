//! Wipes the temporary copies of secrets from a thread's stack.

use zeroize::zeroize_stack;

/// Several times the stack that handling a secret uses.
const WIPED_STACK_SIZE: usize = 256 << 10;

/// Calls `operation`, and overwrites the temporary values that it left on the stack. A node's threads
/// outlive the round, and later calls need not reach the same addresses.
pub(crate) fn run_and_wipe_stack<T>(operation: impl FnOnce() -> T) -> T {
    #[inline(never)]
    fn call<T>(operation: impl FnOnce() -> T) -> T {
        operation()
    }
    let output = call(operation);
    zeroize_stack::<WIPED_STACK_SIZE>();
    output
}

/// Returns how many copies of `secret` are left in the stack that `operation` has used.
#[cfg(all(test, target_os = "linux"))]
#[allow(clippy::disallowed_types, clippy::unwrap_used)]
pub(crate) fn count_stack_copies(secret: &[u8], operation: impl FnOnce()) -> usize {
    use std::os::unix::fs::FileExt;

    let memory = std::fs::File::open("/proc/self/mem").unwrap();
    let mut unused_stack = vec![0; 2 * WIPED_STACK_SIZE];
    let offset = (&raw const memory).addr() - unused_stack.len();
    operation();
    (memory.read_exact_at(&mut unused_stack, offset as u64)).unwrap();
    let windows = unused_stack.windows(secret.len());
    windows.filter(|bytes| *bytes == secret).count()
}
