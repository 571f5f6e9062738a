# shellcheck shell=bash
# Functions with which the steps install what they need.

target_directory=${CARGO_TARGET_DIR:-$PWD/target}
# How many test committees run at once. They mostly wait for real deadlines, but must not miss one.
# shellcheck disable=SC2034
committee_concurrency=$((($(nproc) + 7) / 8))

# Installs the Debian packages $2... unless the program $1 exists.
install_program() {
    if command -v "$1" >/dev/null; then return; fi
    apt-get update --quiet
    DEBIAN_FRONTEND=noninteractive apt-get install --quiet --yes --no-install-recommends "${@:2}"
}

# Installs the conda-forge packages $2... in the tools directory $1, once.
install_from_conda() {
    local prefix=$target_directory/tools/$1
    [[ -d $prefix/bin ]] || micromamba create --quiet --yes --prefix "$prefix" --channel conda-forge "${@:2}"
}

# Makes cargo use Rust version $1, with the standard library of the target $2 if one is given.
use_toolchain() {
    local name=rust-$1${2:+-$2}
    install_from_conda "$name" "rust=$1" ${2:+"rust-std-$2=$1"}
    export PATH=$target_directory/tools/$name/bin:$PATH CARGO_TARGET_DIR=$target_directory/conda
}

# Makes cargo able to build for the target $1.
use_target() {
    if [[ ! -d $(rustc --print target-libdir --target "$1") ]] && ! rustup target add "$1"; then
        # The standard library must come from the same build as the compiler, so take both.
        use_toolchain 1.96.0 "$1"
    fi
}
