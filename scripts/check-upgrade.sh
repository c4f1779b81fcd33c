#!/usr/bin/env bash
# Runs the tests of rolling upgrades between this build and two others. `make check-upgrade` runs it.
#
#   the last release   built from the repository's history, unless FLOTILLA_PREDECESSOR names its binary
#   a successor        this build, with a format that adds a command, a log record and a message
set -euo pipefail
cd "$(dirname "$0")/.."

# Release 0.3.0.
last_release=8d480792

build() { (cd "$1" && FLOTILLA_COMMIT=$2 CARGO_PROFILE_RELEASE_LTO=off cargo build --release --locked --package flotilla --target-dir target); }

# Fixed places, so that later runs reuse what Cargo has built.
released=$PWD/target/release-$last_release
export FLOTILLA_PREDECESSOR=${FLOTILLA_PREDECESSOR:-$released/target/release/flotilla}
if [[ ! -x $FLOTILLA_PREDECESSOR ]]; then
    mkdir -p "$released"
    git archive $last_release | tar --extract --directory "$released"
    build "$released" $last_release
fi
cargo test --release --locked --workspace --test cluster -- --ignored last_release::

copy=$PWD/target/successor
mkdir -p "$copy"
rsync --recursive --checksum --delete .cargo Cargo.toml Cargo.lock crates proto workloads "$copy"
patch --quiet --force --fuzz=0 --no-backup-if-mismatch --directory "$copy" -p1 <crates/cli/tests/fixtures/next-format.patch
build "$copy" successor
FLOTILLA_SUCCESSOR=$copy/target/release/flotilla cargo test --release --locked --workspace --test cluster -- rolling_upgrade::
