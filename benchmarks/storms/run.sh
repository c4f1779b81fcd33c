#!/usr/bin/env bash
# A storm of retries against three nodes that share the first of the cores that it may use. The generator has the others.
# Prints the acknowledged writes and the attempts of each second, in thousands. With PROFILE=1 it also profiles a node in the surge.
# WORKLOAD names another file, and PORT the first of twenty ports, so that storms can run side by side under `taskset`.
#
#   benchmarks/storms/run.sh FLOTILLA CAPACITY --unary --attempt-timeout 100ms --timeout 3s
set -euo pipefail
flotilla=$(realpath "$1") capacity=$2 workload=$(realpath "${WORKLOAD:-$(dirname "$0")/../../workloads/retry-storm.toml}")
shift 2
read -r shared others < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')
dir=$(mktemp -d -p /dev/shm) nodes=() port=${PORT:-14000}
addrs=127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2)),127.0.0.1:$((port + 3))
trap 'kill -KILL "${nodes[@]}"; wait 2>/dev/null; rm -rf "$dir"' EXIT
cd "$dir"
echo 'memory = "1 GiB"' >node.toml
for n in 1 2 3; do
  CACHE_DIRECTORY=$dir taskset -c "$shared" "$flotilla" node --data-dir "n$n" --listen "127.0.0.1:$((port + n))" \
    --http "127.0.0.1:$((port + 10 + n))" --join "$addrs" --config node.toml 2>"n$n.log" &
  nodes+=($!)
done
"$flotilla" init --addr "$addrs" --shards 96 --nodes 3 --timeout 30s >/dev/null
sleep 2
if [ -n "${PROFILE:-}" ]; then (sleep 12; perf record -q -o perf.data -p "${nodes[0]}" -- sleep 2) & fi
taskset -c "${others// /,}" "$flotilla" bench --addr "$addrs" --workload "$workload" --rate "$capacity" \
  --warmup 0s --json "$@" >result.json 2>bench.log || tail -n 3 bench.log
if [ -n "${PROFILE:-}" ]; then
  for by in comm:3 dso:2 sym:14; do perf report -i perf.data -q --sort "${by%:*}" | sed -n "1,${by#*:}p" | tr -s ' ' | cut -c1-60; done
fi
python3 - <<'END'
import json
result = json.load(open("result.json"))
for name in "useful_writes_per_s", "attempts_per_s":
    print(name, *(round(second[name] / 1000) for second in result["seconds"]))
print({name: result[name] for name in ("longest_silence_ms", "wrong_answers", "generator_cores")})
END
