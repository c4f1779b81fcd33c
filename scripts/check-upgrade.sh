#!/usr/bin/env bash
# Runs the tests of rolling upgrades between this build and others. `make check-upgrade` runs it.
#
#   releases 0.4 and 0.3   built from the repository's history, unless FLOTILLA_0_4 and FLOTILLA_0_3 name their binaries
#   a successor            this build, with a format that adds a command, a log record and a message
set -euo pipefail
cd "$(dirname "$0")/.."

build() { (cd "$1" && FLOTILLA_COMMIT=$2 CARGO_PROFILE_RELEASE_LTO=off cargo build --release --locked --package flotilla --target-dir target); }

# Prints the binary of a commit. It has a fixed place, so that later runs reuse what Cargo has built.
release() {
    local tree=$PWD/target/release-$1
    if [[ ! -x $tree/target/release/flotilla ]]; then
        mkdir -p "$tree"
        git archive "$1" | tar --extract --directory "$tree"
        build "$tree" "$1" >&2 || exit
    fi
    echo "$tree/target/release/flotilla"
}
release_0_4=${FLOTILLA_0_4:-$(release a6a1a624)}
release_0_3=${FLOTILLA_0_3:-$(release 8d480792)}

# The nodes' release, the release that founds the cluster, and the tests.
roll() { FLOTILLA_PREDECESSOR=$1 FLOTILLA_FOUNDER=$2 cargo test --release --locked --workspace --test cluster -- --ignored "$3"; }
roll "$release_0_4" "$release_0_4" last_release::a_loaded_cluster
roll "$release_0_4" "$release_0_3" last_release::a_loaded_cluster
roll "$release_0_3" "$release_0_3" last_release::

copy=$PWD/target/successor
mkdir -p "$copy"
rsync --recursive --checksum --delete .cargo Cargo.toml Cargo.lock crates proto workloads "$copy"
patch --quiet --force --fuzz=0 --no-backup-if-mismatch --directory "$copy" -p1 <crates/cli/tests/fixtures/next-format.patch
build "$copy" successor
FLOTILLA_SUCCESSOR=$copy/target/release/flotilla cargo test --release --locked --workspace --test cluster -- rolling_upgrade::
