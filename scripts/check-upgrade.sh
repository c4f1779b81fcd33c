#!/usr/bin/env bash
# Builds a successor whose format adds a command, a log record and a message, and runs the tests of rolling upgrades
# between this build and that one. `make check-upgrade` runs it.
set -euo pipefail
cd "$(dirname "$0")/.."

# A fixed place, so that later runs reuse what Cargo has built.
copy=$PWD/target/successor
mkdir -p "$copy"
rsync --recursive --checksum --delete .cargo Cargo.toml Cargo.lock crates proto workloads "$copy"
patch --quiet --force --fuzz=0 --no-backup-if-mismatch --directory "$copy" -p1 <crates/cli/tests/fixtures/next-format.patch
(cd "$copy" && FLOTILLA_COMMIT=successor CARGO_PROFILE_RELEASE_LTO=off cargo build --release --locked --package flotilla --target-dir target)
FLOTILLA_SUCCESSOR=$copy/target/release/flotilla cargo test --release --locked --workspace --test cluster -- rolling_upgrade::
