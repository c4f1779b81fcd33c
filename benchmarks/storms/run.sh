#!/usr/bin/env bash
# A storm of retries against three nodes that share one core. The generator has the other cores.
# Prints the acknowledged writes and the attempts of each second, in thousands. With PROFILE=1 it also profiles a node in the surge.
#
#   benchmarks/storms/run.sh FLOTILLA CAPACITY --unary --attempt-timeout 100ms --timeout 3s
set -euo pipefail
flotilla=$(realpath "$1") capacity=$2 workload=$(realpath "$(dirname "$0")/../../workloads/retry-storm.toml")
shift 2
dir=$(mktemp -d -p /dev/shm) nodes=() addrs=127.0.0.1:14001,127.0.0.1:14002,127.0.0.1:14003
trap 'kill -KILL "${nodes[@]}"; wait 2>/dev/null; rm -rf "$dir"' EXIT
cd "$dir"
echo 'memory = "1 GiB"' >node.toml
for n in 1 2 3; do
  CACHE_DIRECTORY=$dir taskset -c 0 "$flotilla" node --data-dir "n$n" --listen "127.0.0.1:1400$n" \
    --http "127.0.0.1:1401$n" --join $addrs --config node.toml 2>"n$n.log" &
  nodes+=($!)
done
"$flotilla" init --addr $addrs --shards 96 --nodes 3 --timeout 30s >/dev/null
sleep 2
if [ -n "${PROFILE:-}" ]; then (sleep 12; perf record -q -p "${nodes[0]}" -- sleep 2) & fi
taskset -c "2-$(($(nproc) - 1))" "$flotilla" bench --addr $addrs --workload "$workload" --rate "$capacity" \
  --warmup 0s --json "$@" >result.json 2>bench.log || tail -n 3 bench.log
if [ -n "${PROFILE:-}" ]; then
  for by in comm:3 dso:2 sym:14; do perf report -q --sort "${by%:*}" | sed -n "1,${by#*:}p" | tr -s ' ' | cut -c1-60; done
fi
python3 - <<'END'
import json
result = json.load(open("result.json"))
for name in "useful_writes_per_s", "attempts_per_s":
    print(name, *(round(second[name] / 1000) for second in result["seconds"]))
print({name: result[name] for name in ("longest_silence_ms", "wrong_answers", "generator_cores")})
END
