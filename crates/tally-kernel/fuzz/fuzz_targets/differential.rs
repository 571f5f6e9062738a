//! Compares every supported backend with curve25519-dalek on arbitrary programs of batch operations.
//!
//! Run it from `crates/tally-kernel` with `cargo fuzz run --sanitizer none differential`.

#![no_main]

#[path = "../../tests/differential/program.rs"]
mod program;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    for backend in tally_kernel::Backend::list_supported() {
        program::run_program(backend, bytes);
    }
});
