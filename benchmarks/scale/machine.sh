#!/usr/bin/env bash
# One machine's part in a run on separate machines: see docs/operating/scale.md.
set -euo pipefail

usage() {
  cat >&2 <<'END'
usage: machine.sh node RESULTS SEEDS HOST RACK FOLDER [NODE OPTION]...
       machine.sh load RESULTS HOSTS SLICE RATE SECONDS [BENCH OPTION]...

`node` runs a node and a server of the floor, with their data in FOLDER, until it gets SIGTERM. Empty FOLDER for a new cluster.
`load` runs `chat`, or $WORKLOAD, on the slice I/N, after 10 s of warm-up. Slice 1 also probes the floor.
SEEDS and HOSTS are host names, with commas between. `flotilla` and `floor` must be on the PATH.
END
  exit 2
}

with_port() { echo "${1//,/:$2,}:$2"; }

node() {
  local results=$1 seeds=$2 host=$3 rack=$4 data=$5
  trap 'kill -KILL $(jobs -p) 2>/dev/null || true; wait' EXIT
  floor serve 0.0.0.0:7500 "$data" >/dev/null &
  flotilla node --data-dir "$data/node" --listen 0.0.0.0:7400 --advertise "$host:7400" --http 127.0.0.1:7401 \
    --join "$(with_port "$seeds" 7400)" --rack "$rack" --insecure "${@:6}" 2>>"$results/node.log" &
  python3 -B "$(dirname "$0")/../compare/sampler.py" $! 127.0.0.1:7401 "$data/node" >>"$results/node.jsonl" &
  wait
}

load() {
  local results=$1 hosts=$2 slice=$3 rate=$4 seconds=$5
  if [[ $slice == 1/* ]]; then
    (sleep 10 && floor probe "${seconds}s" "$(with_port "$hosts" 7500)" >"$results/floor.txt") &
  fi
  flotilla bench --addr "$(with_port "$hosts" 7400)" --workload "${WORKLOAD:-chat}" --rate "$rate" --slice "$slice" --linger 1ms \
    --timeout 5s --warmup 10s --duration "${seconds}s" --save-sample "$results/sample" --json "${@:6}" >"$results/load.json"
  wait
}

[[ $# -ge 6 && $1 =~ ^(node|load)$ ]] || usage
mkdir -p "$2"
"$@"
