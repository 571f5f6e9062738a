//! Copies the page's template that `TALLY_PAGE_TEMPLATE` names to `OUT_DIR`, for `src/page.rs` to
//! embed. Without the variable, the copy is empty.

use std::path::PathBuf;
use std::{env, fs};

const VARIABLE: &str = "TALLY_PAGE_TEMPLATE";

fn main() {
    println!("cargo::rerun-if-env-changed={VARIABLE}");
    let template = env::var(VARIABLE).map_or_else(
        |_| String::new(),
        |path| {
            println!("cargo::rerun-if-changed={path}");
            fs::read_to_string(&path)
                .unwrap_or_else(|error| panic!("cannot read {VARIABLE}={path}: {error}"))
        },
    );
    let output_directory = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
    fs::write(output_directory.join("template.html"), template).expect("OUT_DIR is writable");
}
