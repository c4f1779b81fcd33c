#!/usr/bin/env bash
# Runs `chat` on three new nodes of two cores, and prints a line of figures. It needs 32 cores.
#
# Usage: busy.sh usual|followed|crowd RATE [SECONDS]
#   followed: its 100,000 busiest rooms are followed.
#   crowd:    beside it, one room has 10,000 followers and 200 messages a second.
set -euo pipefail
case=$1 rate=$2 seconds=${3:-20}
folder=$(mktemp -d target/busy.XXXXXX)
flotilla=target/release/flotilla
$flotilla local --dir "$folder/cluster" --shards "${SHARDS:-40000}" --cpus 0-5 >/dev/null 2>&1 &
trap 'kill %1; wait; rm -r "$folder"' EXIT
until [[ -e $folder/cluster/cluster.json ]]; do sleep 0.2; done
nodes() { python3 -c 'import json, sys; print(*(it[sys.argv[1]] for it in json.load(sys.stdin)["nodes"]))' "$1" <"$folder/cluster/cluster.json"; }
addrs=$(nodes addr | tr ' ' ,)

bench() {
    taskset -c "$2" $flotilla bench --addr "$addrs" --metrics "$(nodes http | tr " " ,)" --json --warmup 3s --duration "${seconds}s" \
        --workload "$folder/$3.toml" --rate "$4" 2>/dev/null |
        python3 -c 'import json, sys
it = json.load(sys.stdin)
it |= it["servers"]
names = "rate holds write_p99_ms read_p99_ms cpu_us_per_write records_followed follow_lag_p99_ms records_missed errors wrong_answers generator_cores"
sys.stdout.write(sys.argv[1] + "".join(f" {name}={round(it[name], 1)}" for name in names.split()) + "\n")' "$1" || true
}

leaders_of_crowd() {
    for ((second = 0; second < seconds + 3; second++)); do
        $flotilla locate --addr "$addrs" --json bench-0 | grep -o '"leader": *[0-9]*' || echo none
        sleep 1
    done
}

followed=1000
[[ $case != followed ]] || followed=100_000
sed "s/^followed = .*/followed = $followed/" workloads/chat.toml >"$folder/chat.toml"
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
crowd=()
if [[ $case == crowd ]]; then
    # One generator could not check two million deliveries a second, so ten share the room.
    for core in {16..25}; do
        bench room "$core" crowd 20 >>"$folder/crowd.txt" &
        crowd+=($!)
    done
    echo "leaders_of_the_room=$(leaders_of_crowd | uniq | wc -l)" &
    crowd+=($!)
fi
bench "$case" 8-15 chat "$rate"
if [[ $case == crowd ]]; then
    wait "${crowd[@]}"
    # The generator with the longest lag, and how many of them missed nothing.
    sort -t= -k8n "$folder/crowd.txt" | tail -1
    echo "whole=$(grep -c 'records_missed=0 errors=0 wrong_answers=0' "$folder/crowd.txt")/10"
fi
