#!/usr/bin/env bash
# Builds target/pgo/flotilla with profile-guided optimisation: builds a binary that counts its branches,
# runs clusters of it under several loads, and builds again with the counts. `make release` runs it.
set -euo pipefail
cd "$(dirname "$0")/.."

work=$PWD/target/pgo
profdata=${LLVM_PROFDATA:-$(rustc --print target-libdir)/../bin/llvm-profdata}
host=$(rustc --print host-tuple)
cores=$(nproc)
if ((cores < 4)); then
  echo "Training needs four cores, and there are $cores. \`make build\` needs no training." >&2
  exit 1
fi
if [[ -n ${RUSTFLAGS+set}${CARGO_ENCODED_RUSTFLAGS+set} ]]; then
  echo "Unset RUSTFLAGS and CARGO_ENCODED_RUSTFLAGS: they would replace this build's flags." >&2
  exit 1
fi

if [[ -e .git && -z ${FLOTILLA_COMMIT:-} ]]; then
  FLOTILLA_COMMIT=$(git describe --always --dirty --abbrev=12 --exclude '*')
  export FLOTILLA_COMMIT
fi

# These flags join those in .cargo/config.toml. Naming the target keeps them from build scripts.
build() {
  cargo build --release --locked --package flotilla --target "$host" --target-dir "$work" \
    --config "target.$host.rustflags = [$2]"
  cp "$work/$host/release/flotilla" "$work/$1"
}

rm -rf "$work/counts" "$work/flotilla" "$work"/*.profdata
# A node ends without running exit handlers, or is killed, so the counters live in a mapped file (%c).
# Such a file has no room for profiles of values, so both builds do without.
build counting '"-Cprofile-generate", "-Cllvm-args=-runtime-counter-relocation", "-Cllvm-args=-disable-vp"'

# Code that no load reaches is optimised for size, so every common path needs a load here.
# A load weighs as much as the work that it causes, so the shapes of the main job run longest. Loads that
# run side by side wait for each other, so those of like length stand together.
loads=(
  "chat: --shards 40000 --rate 40000 --duration 20"
  "crowd: --workload crowd --mutual-tls --shards 40000 --rate 6000 --duration 20"
  "fleet: --workload fleet --mutual-tls --preload 300MB --rate 6000 --duration 15"
  "kill: --shards 4000 --rate 10000 --duration 16 --fault kill --fault-at 3 --fault-for 5"
  "refill: --rate 5000 --duration 14 --fault empty --fault-at 5 --fault-for 2"
  "crowd-unary: --workload crowd --mutual-tls --shards 4000 --rate 3000 --duration 12 --bench-flags=--unary"
  "crowd-any-node: --workload crowd --mutual-tls --shards 4000 --rate 2000 --duration 12 --bench-flags=--any-node"
  "history: --workload target/pgo/history.toml --preload 200MB --rate 4000 --duration 8 --config target/pgo/sealing.toml"
  "tokens: --secure --rate 20000 --connections 100"
  "puts: --workload puts --shards 12 --rate 60000"
  "large: --workload workloads/chat-4k-records.toml --rate 5000"
  "followers: --workload workloads/chat-1000-followers.toml --rate 10000"
  "ycsb-a: --workload ycsb-a --preload 100MiB --rate 10000"
  "ycsb-b: --workload ycsb-b --preload 100MiB --rate 1000"
  "ycsb-e: --workload ycsb-e --preload 100MiB --rate 100"
  "ycsb-f: --workload ycsb-f --preload 100MiB --rate 5000"
)
variants=()
for load in "${loads[@]}"; do
  variants+=(--variant "${load%%:*}: target/pgo/counting ${load#*:}")
done
# With little memory, checkpoints, compactions and cold reads come within seconds.
echo 'memory = "1 GiB"' >"$work/node.toml"
# So small a `fleet` seals nothing. That takes longer logs, and enough checkpoints to cause a compaction.
sed -e '1i values = "json"' -e 's/^records = 200$/records = 2000/' workloads/fleet.toml >"$work/history.toml"
printf 'memory = "1 GiB"\ncheckpoint_bytes = "4 MiB"\n' >"$work/sealing.toml"
echo "Training. The figures below are of the slow binary that counts."
LLVM_PROFILE_FILE="$work/counts/%p%c.profraw" python3 -B benchmarks/compare/side_by_side.py "${variants[@]}" \
  --no-control --rounds 1 --lanes $((cores < 8 ? 1 : cores / 8)) --cores-per-node $((cores < 8 ? 1 : 2)) \
  --config "$work/node.toml" --shards 400 --warmup 1 --duration 5 --port "${TRAINING_PORT:-7400}"

# Cargo notices a new name, but not new contents.
profile=$work/$(date +%s).profdata
"$profdata" merge --output "$profile" "$work/counts"
rm -r "$work/counts"
build flotilla "'-Cprofile-use=$profile', '-Cllvm-args=-disable-vp'"
echo "Built target/pgo/flotilla"
