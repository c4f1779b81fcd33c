#!/usr/bin/env bash
# Runs `chat` on three nodes of two cores: as it is, with its 100,000 busiest rooms followed, and beside
# one room with 10,000 followers. It needs 32 cores, and prints a line for each.
set -euo pipefail
rate=${1:-120000}
folder=$(mktemp -d target/busy.XXXXXX)
flotilla=target/release/flotilla
$flotilla local --dir "$folder/cluster" --shards 40000 --cpus 0-5 2>/dev/null &
trap 'kill %1; wait; rm -r "$folder"' EXIT
until [[ -e $folder/cluster/cluster.json ]]; do sleep 0.2; done

bench() {
    taskset -c "$1" $flotilla bench --json --warmup 3s --duration 10s --workload "$2" --rate "$3" 2>/dev/null |
        python3 -c 'import json, sys
it = json.load(sys.stdin)
names = "rate holds write_p99_ms read_p99_ms records_followed follow_lag_p99_ms records_missed errors"
print(sys.argv[1], {name: it[name] for name in names.split()})' "$4" || true
}

sed 's/^followed = .*/followed = 100_000/' workloads/chat.toml >"$folder/followed.toml"
cat >"$folder/crowd.toml" <<'END'
reads_per_write = 0
[rooms]
count = 1
followed = 1
followers_per_room = 1000
[[writes]]
op = "append"
weight = 1
size = 200
END
bench 8-15 chat "$rate" usual
bench 8-15 "$folder/followed.toml" "$rate" followed
# One generator could not check two million deliveries a second, so ten share the room.
crowd=()
for _ in {1..10}; do
    bench 16-31 "$folder/crowd.toml" 20 crowd &
    crowd+=($!)
done
sed 's/^followed = .*/followed = 0/' workloads/chat.toml >"$folder/beside.toml"
bench 8-15 "$folder/beside.toml" $((rate / 2)) beside
wait "${crowd[@]}"
