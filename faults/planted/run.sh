#!/usr/bin/env bash
# Shows that the checks can fail: plants each bug, one at a time, in a copy of the tree. A patch says
# what must catch it, and any other failure does not count:
#
#   Caught as: TEXT|TEXT      some seed fails with one of these in its verdict
#   Within: COUNT             and it is one of the first COUNT, if that is fewer than SEEDS
#   From: SEED                counting from this one, if not from 0
#   Caught by: PACKAGE TEST   that test fails; the package may also be clients/go or clients/python
#
# Fails if a bug escapes or does not build, or if the copy fails with no bug in it.
#
#   faults/planted/run.sh [NAME...]      SEEDS=3000 and THREADS=all can be overridden
set -euo pipefail
cd "$(dirname "$0")/../.."

seeds=${SEEDS:-3000}
threads=${THREADS:-$(nproc)}
patches=$PWD/faults/planted
# A fixed place, so that later runs reuse what Cargo has built.
copy=$PWD/target/planted
# There is a build for each bug, and most are caught in less time than it takes.
export CARGO_TARGET_DIR=$copy/target CARGO_INCREMENTAL=1
export CARGO_PROFILE_RELEASE_LTO=off CARGO_PROFILE_RELEASE_DEBUG=false RUST_BACKTRACE=0

"$patches/check.sh"
mkdir -p "$copy"
parts=(crates clients proto workloads deploy docs)
rm -rf "${parts[@]/#/$copy/}"
cp -R .cargo Cargo.toml Cargo.lock CONTRIBUTING.md "${parts[@]}" "$copy"
python=$PWD/target/venv/bin/python
cd "$copy"

build() {
    cargo "$@" --quiet --release 2>build.log || { cat build.log >&2; exit 2; }
}

simulate() {
    build build --package flotilla-sim
    target/release/flotilla-sim run --seeds "$seeds" --threads "$threads" "$@" >run.log 2>/dev/null
}

# Cargo's flag for the one program that holds a test, so that a package's others are not built for each bug.
# A `mod.rs` could belong to any of them.
program_of() {
    local folder=${1#flotilla-}
    grep -rlE "fn \w*${2##*:}" "crates/${folder/flotilla/cli}" --include='*.rs' |
        sed -E 's|^crates/[^/]+/tests/[^/]+/mod\.rs|--tests|
                s|^crates/[^/]+/tests/([^/.]+).*|--test=\1|; s|^crates/.*|--lib|' | sort -u
}

run_test() {
    local -x FLOTILLA_BIN=$CARGO_TARGET_DIR/release/flotilla
    case $1 in
    clients/*) build build --package flotilla ;;
    *) build test --package "$1" $(program_of "$@") --no-run ;;
    esac
    case $1 in
    clients/go) go -C "$1" test -count 1 -run "^$2\$" . ;;
    clients/python) PYTHONPATH=$1 "$python" -B -m unittest discover "$1/tests" -k "$2" ;;
    *) cargo test --release --package "$1" $(program_of "$@") -- "$2" ;;
    esac >run.log 2>&1
}

header() {
    sed -n "s/^$2: //p" "$patches/$1.patch"
}

# Prints what caught the bug that is planted now, or fails.
catch() {
    local verdicts within first package test
    verdicts=$(header "$1" 'Caught as')
    if [ -n "$verdicts" ]; then
        within=$(header "$1" Within)
        local seeds=$((${within:-seeds} < seeds ? ${within:-seeds} : seeds))
        first=$(header "$1" From)
        simulate --first "${first:-0}" --max-failures "$seeds" --stop-at "$verdicts" || true
        grep -F -m 1 "${verdicts//|/$'\n'}" <(sed -n 's/^FAILED //p' run.log)
    else
        read -r package test <<<"$(header "$1" 'Caught by')"
        run_test "$package" "$test" || true
        grep -qE "^test .*$test(::\w+)? \.\.\. FAILED|^(--- )?FAIL: $test " run.log && echo "$package's test $test"
    fi
}

[ $# -gt 0 ] || set -- $(basename -s .patch "$patches"/*.patch)

simulate || { echo "With no bug planted:"; grep '^FAILED' run.log; exit 1; }
for name in "$@"; do header "$name" 'Caught by'; done | sort -u | while read -r package test; do
    run_test "$package" "$test" || { echo "With no bug planted, $test fails."; exit 1; }
done
echo "With no bug planted, $seeds seeds and the named tests pass."

status=0
for name in "$@"; do
    patch --quiet --force --no-backup-if-mismatch -p1 <"$patches/$name.patch"
    : >run.log
    if caught=$(catch "$name"); then
        printf 'caught %s\n    %.150s\n' "$name" "$caught"
    elif [ $? = 2 ]; then
        echo "DOES NOT BUILD $name"
        status=1
    else
        echo "ESCAPED $name"
        grep -m 3 '^FAILED' run.log || true
        status=1
    fi
    patch --quiet --force --no-backup-if-mismatch -p1 --reverse <"$patches/$name.patch"
done
exit $status
