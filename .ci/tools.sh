# shellcheck shell=bash disable=SC2034
# Functions with which the steps install what they need. Steps call them concurrently.

target_directory=$(realpath --canonicalize-missing "${CARGO_TARGET_DIR:-target}")
ci_directory=$target_directory/ci
# The step 05-build writes this copy, which no later cargo command replaces under a running test.
tally_binary=$ci_directory/tally
# How many test committees of one step run at once. They mostly wait for real deadlines, but must not miss one.
committee_concurrency=$((($(nproc) + 7) / 8))
mkdir --parents "$ci_directory"

# Runs the command $2... in a subshell, while no other step holds the lock $1.
run_locked() {
    (flock 9 && "${@:2}" 9>&-) 9>"$ci_directory/$1.lock"
}

# Installs the Debian packages $2... unless the shell command $1 succeeds.
install_packages_unless() {
    if eval "$1" &>/dev/null; then return; fi
    apt-get update --quiet
    DEBIAN_FRONTEND=noninteractive apt-get install --option DPkg::Lock::Timeout=600 --quiet --yes \
        --no-install-recommends "${@:2}"
}

# Installs the Debian packages $2... unless the program $1 exists.
install_program() { run_locked apt install_packages_unless "command -v ${1@Q}" "${@:2}"; }

# Installs the conda-forge packages $2... in the tools directory $1, once.
install_from_conda() {
    local prefix=$target_directory/tools/$1
    if [[ -e $prefix/is-complete ]]; then return; fi
    run_locked conda micromamba create --quiet --yes --prefix "$prefix" --channel conda-forge "${@:2}"
    touch "$prefix/is-complete"
}

# Installs the Python packages of the requirements file $2 in the tools directory $1, and puts it on PATH.
use_python_environment() {
    python3 -m venv "$target_directory/tools/$1"
    export PATH=$target_directory/tools/$1/bin:$PATH
    pip install --quiet --disable-pip-version-check --requirement "$2"
}

# Makes cargo build in a directory of the name $1. Cargo locks its directory, so a low-priority
# build in the default one would delay the build of the tests.
use_build_directory() { export CARGO_TARGET_DIR=$ci_directory/$1; }

# Makes cargo use Rust version $1, with the standard library of the target $2 if one is given.
use_toolchain() {
    local name=rust-$1${2:+-$2}
    install_from_conda "$name" "rust=$1" ${2:+"rust-std-$2=$1"}
    export PATH=$target_directory/tools/$name/bin:$PATH
    use_build_directory "$name"
}

# Makes cargo able to build for the target $1, if necessary with Rust version $2.
use_target() {
    if [[ ! -d $(rustc --print target-libdir --target "$1") ]] && ! run_locked rustup rustup target add "$1"; then
        # The standard library must come from the same build as the compiler, so take both.
        use_toolchain "${2:-1.96.0}" "$1"
    fi
}

# Makes rustfmt and Clippy available, in the build directory that all lints share.
use_linters() {
    cargo fmt --version &>/dev/null || run_locked rustup rustup component add rustfmt
    cargo clippy --version &>/dev/null || run_locked rustup rustup component add clippy
    use_build_directory lint
}
