#!/usr/bin/env bash
# One machine's part in a run on separate machines: see docs/operating/scale.md.
set -euo pipefail

usage() {
  cat >&2 <<'END'
usage: machine.sh certs FOLDER HOSTS
       machine.sh node RESULTS SEEDS HOST RACK FOLDER [NODE OPTION]...
       machine.sh preload RESULTS HOSTS SLICE [BENCH OPTION]...
       machine.sh load RESULTS HOSTS SLICE RATE SECONDS [BENCH OPTION]...
       machine.sh admin RESULTS SEEDS COMMAND [OPTION]...
       machine.sh whole RESULTS SEEDS

`certs` makes the files of a secured cluster. Copy FOLDER to every machine, and set CERTS to it there.
`node` runs a node and a server of the floor, with their data in FOLDER, until it gets SIGTERM. Empty FOLDER for a new cluster.
`preload` fills the slice I/N of the store that $WORKLOAD reads.
`load` runs `chat`, or $WORKLOAD, on the slice I/N, after $WARMUP seconds (10) of warm-up. Slice 1 also probes the floor.
`admin` runs a command of `flotilla`, such as `init` or `decommission`, and notes when.
`whole` returns once every shard has a leader and three copies where the map wants them, and notes its progress.

SEEDS and HOSTS are host names, with commas between. `flotilla` and `floor` must be on the PATH.
To rehearse on one machine, use loopback addresses as hosts, and set LISTEN to each node's own.
END
  exit 2
}

with_port() { echo "${1//,/:$2,}:$2"; }

certs() {
  local folder=$1 hosts=$2
  flotilla cert ca --dir "$folder"
  flotilla cert node --dir "$folder" --host "$hosts,127.0.0.1"
  flotilla cert client load --dir "$folder" --role admin --prefix ''
  flotilla cert token sampler --dir "$folder" --role admin --prefix '' >"$folder/sampler.token"
}

node() {
  local results=$1 seeds=$2 host=$3 rack=$4 data=$5 http=${LISTEN:-127.0.0.1}:7401 trust=(--insecure) token=
  if [[ -n ${CERTS:-} ]]; then
    trust=(--certs "$CERTS") token=$(<"$CERTS/sampler.token")
  fi
  mkdir -p "$data"
  trap 'kill -KILL $(jobs -p) 2>/dev/null || true; wait' EXIT
  floor serve "${LISTEN:-0.0.0.0}:7500" "$data" >/dev/null &
  flotilla node --data-dir "$data/node" --listen "${LISTEN:-0.0.0.0}:7400" --advertise "$host:7400" --http "$http" \
    --join "$(with_port "$seeds" 7400)" --rack "$rack" "${trust[@]}" "${@:6}" 2>>"$results/node.log" &
  local pid=$! compare=${0%/*}/../compare
  FLOTILLA_TOKEN=$token python3 -B "$compare/sampler.py" $pid "$http" "$data/node" >>"$results/node.jsonl" &
  python3 -B "$compare/time_on_machines.py" watch $pid "$data" >>"$results/time.jsonl" &
  wait
}

bench() { flotilla bench --addr "$(with_port "$1" 7400)" --workload "${WORKLOAD:-chat}" --slice "$2" --json "${@:3}"; }

preload() {
  local results=$1 hosts=$2 slice=$3
  bench "$hosts" "$slice" --rate 1 --warmup 0s --duration 1s "${@:4}" >"$results/preload.json"
}

load() {
  local results=$1 hosts=$2 slice=$3 rate=$4 seconds=$5 warmup=${WARMUP:-10}
  if [[ $slice == 1/* ]]; then
    (sleep "$warmup" && floor probe "${seconds}s" "$(with_port "$hosts" 7500)" >"$results/floor.txt") &
  fi
  bench "$hosts" "$slice" --rate "$rate" --linger "${LINGER:-1ms}" --timeout "${TIMEOUT:-5s}" --skip-preload \
    --warmup "${warmup}s" --duration "${seconds}s" --save-sample "$results/sample" "${@:6}" >"$results/load.json"
  wait
}

admin() {
  local results=$1 seeds=$2
  echo "$(date +%s.%N) ${*:3}" >>"$results/events.txt"
  flotilla "${@:3}" --addr "$(with_port "$seeds" 7400)"
}

whole() {
  local results=$1 seeds=$2 began=$SECONDS lacking=
  local read_status='import json, sys; it = json.load(sys.stdin); print(it["leaderless"], it["under_replicated"], it["moving"])'
  while :; do
    lacking=$(flotilla status --json --addr "$(with_port "$seeds" 7400)" | python3 -c "$read_status") || true
    echo "$(date +%s.%N) leaderless, under-replicated and moving: $lacking" >>"$results/events.txt"
    [[ $lacking != '0 0 0' ]] || break
    sleep 1
  done
  echo "whole after $((SECONDS - began)) s"
}

declare -A least_arguments=([certs]=3 [node]=6 [preload]=4 [load]=6 [admin]=4 [whole]=3)
(($# >= ${least_arguments[${1:-none}]:-99})) || usage
if [[ -n ${CERTS:-} ]]; then
  export FLOTILLA_TLS_CA=$CERTS/ca.crt FLOTILLA_TLS_CERT=$CERTS/client.load.crt FLOTILLA_TLS_KEY=$CERTS/client.load.key
fi
mkdir -p "$2"
"$@"
