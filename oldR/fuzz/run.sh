#!/usr/bin/env bash
# Runs every fuzzer, side by side, for a time such as 90s, 10m or 1h. Fails if any finds a bug.
set -euo pipefail
cd "$(dirname "$0")/.."

[[ ${1:-} =~ ^([0-9]+)([smh]?)$ ]] || { echo "usage: $0 DURATION [TARGET...]" >&2 && exit 2; }
case ${BASH_REMATCH[2]} in h) unit=3600 ;; m) unit=60 ;; *) unit=1 ;; esac
seconds=$((BASH_REMATCH[1] * unit))
((seconds > 0)) || seconds=1 # To libFuzzer, 0 is for ever.
shift

command -v rustup >/dev/null || { echo "Fuzzing needs rustup: see https://rustup.rs" >&2 && exit 1; }
rustup toolchain list | grep -q '^nightly-[a-z]' || rustup toolchain install nightly --profile minimal
cargo fuzz --version >/dev/null 2>&1 || cargo install cargo-fuzz --locked

# The code under test is safe Rust, so a sanitizer would only cost time. Overflow checks are on.
flags=(--sanitizer none --debug-assertions --codegen-units 16)
cargo +nightly fuzz build "${flags[@]}"
mkdir -p fuzz/artifacts
declare -A pids
for target in ${@:-$(cargo fuzz list)}; do
  cargo +nightly fuzz run "${flags[@]}" "$target" -- -max_total_time="$seconds" -max_len=4096 \
    -timeout=30 &>"fuzz/artifacts/$target.log" &
  pids[$target]=$!
done

status=0
for target in "${!pids[@]}"; do
  if wait "${pids[$target]}"; then
    echo "$target: $(grep DONE "fuzz/artifacts/$target.log")"
  else
    echo "$target FAILED: see fuzz/artifacts/$target.log" && status=1
  fi
done
exit $status
