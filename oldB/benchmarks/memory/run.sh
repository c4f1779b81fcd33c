#!/usr/bin/env bash
# Overloads three nodes, and prints the largest peak of resident memory among them, in MiB.
# docs/operating/configuration.md has the results. A run writes over 10 GB under DIR.
#
#   benchmarks/memory/run.sh DIR      NODE_CPUS, LOAD_CPUS and PORT can be overridden
set -euo pipefail
here=$(dirname "$0")
flotilla=${FLOTILLA:-$here/../../target/release/flotilla}
base=$1

measure() {
    local memory=$1 shards=$2 workload=$3 rate=$4 duration=$5 dir cluster
    dir=$(mktemp -d -p "$base")
    echo "memory = '$memory'" >"$dir/config.toml"
    "$flotilla" local --dir "$dir" --config "$dir/config.toml" --shards "$shards" \
        --port "${PORT:-7400}" --cpus "${NODE_CPUS:-0-8}" >"$dir/log" 2>&1 &
    cluster=$!
    until [ -f "$dir/cluster.json" ]; do kill -0 $cluster; sleep 0.1; done
    taskset -c "${LOAD_CPUS:-9-11}" "$flotilla" bench --cluster "$dir/cluster.json" \
        --workload "$workload" --rate "$rate" --duration "$duration" >"$dir/report" 2>&1
    echo "$memory, $shards shards, $(basename "$workload" .toml):" \
        "$(jq -r '"/proc/\(.nodes[].pid)/status"' "$dir/cluster.json" |
            xargs awk '/VmHWM/ && $2 > peak { peak = $2 } END { print int(peak / 1024) }') MiB," \
        "$(awk '$1 == "writes" { print $2 }' "$dir/report" | tr -d ,)"
    kill $cluster && wait $cluster
    rm -rf "$dir"
}

for memory in "512 MiB" "1 GiB" "2 GiB"; do
    for shards in 400 40000; do
        measure "$memory" $shards chat 600000 20s
        measure "$memory" $shards puts 1500000 8s
        measure "$memory" $shards "$here/4k.toml" 150000 8s
        measure "$memory" $shards "$here/1m.toml" 1500 8s
    done
done
