#!/usr/bin/env bash
# Shows that the simulator can fail: plants each bug, one at a time, in a copy of the tree, and runs
# seeds. A bug counts as caught only if some seed fails in the way that its patch names after
# "Caught as:". Fails if a bug escapes, or if the copy fails with no bug in it.
#
#   faults/planted/run.sh [NAME...]      SEEDS=1000 and THREADS=all can be overridden
set -euo pipefail
cd "$(dirname "$0")/../.."

seeds=${SEEDS:-1000}
threads=${THREADS:-$(nproc)}
patches=$PWD/faults/planted
# A fixed place, so that later runs reuse what Cargo has built.
copy=$PWD/target/planted

mkdir -p "$copy"
rm -rf "$copy/crates"
cp -R .cargo Cargo.toml Cargo.lock crates "$copy"
cd "$copy"

simulate() {
    cargo build --quiet --release --package flotilla-sim --target-dir target 2>build.log ||
        { cat build.log >&2; exit 2; }
    RUST_BACKTRACE=0 target/release/flotilla-sim run --seeds "$seeds" --threads "$threads" \
        --max-failures "$seeds" >run.log 2>/dev/null
}

simulate || { echo "With no bug planted:"; grep '^FAILED' run.log; exit 1; }
echo "With no bug planted, $seeds seeds pass."

[ $# -gt 0 ] || set -- $(basename -s .patch "$patches"/*.patch)
status=0
for name in "$@"; do
    patch --quiet --no-backup-if-mismatch -p1 <"$patches/$name.patch"
    simulate || true
    verdict=$(sed -n 's/^Caught as: //p' "$patches/$name.patch")
    if grep -E "^FAILED.*($verdict)" run.log >caught.log; then
        echo "caught $name: $(grep -c '^FAILED' run.log) seeds fail, $(wc -l <caught.log) as expected"
        sed -n '1s/^FAILED/   /p' caught.log | cut -c 1-120
    else
        echo "ESCAPED $name"
        status=1
    fi
    patch --quiet --no-backup-if-mismatch -p1 --reverse <"$patches/$name.patch"
done
exit $status
