#!/bin/bash
# Usage, as root from the project's root: retry-storm.sh FLOTILLA [ATTEMPT_TIMEOUT]. Takes a minute.
# Three nodes share one core, so that the callers, on the other cores, keep up. No node fails.
# Load is 0.4 of capacity for 5 s, twice capacity for 15 s, then 0.4 for 30 s. Exits 1 if a shard acknowledges nothing for 5 s.
set -eu
flotilla=$(realpath "$1") dir=$(mktemp -d -p "${TMPDIR:-/dev/shm}"); trap 'rm -rf "$dir"' EXIT
cp "$(dirname "$0")/retry-storm.go" "$dir"; client=$PWD/clients/go; cd "$dir"
{ go mod init flotilla/clients/go/storm; go mod edit -require flotilla/clients/go@v0.0.0 -replace flotilla/clients/go="$client"; go mod tidy; } 2>/dev/null
go build -o storm .
echo 'memory = "1 GiB"' >node.toml
export flotilla attempt=${2:-200ms} addrs=127.0.0.1:14001,127.0.0.1:14002,127.0.0.1:14003 CACHE_DIRECTORY=$dir
unshare --net --pid --fork --kill-child --mount-proc bash -c '
  ip link set lo up
  for n in 1 2 3; do
    taskset -c ${NODE_CPU:-0} $flotilla node --data-dir n$n --listen 127.0.0.1:1400$n --http 127.0.0.1:1401$n --join $addrs --config node.toml 2>n$n.log &
  done
  $flotilla init --addr $addrs --shards 96 --nodes 3 --timeout 30s >/dev/null; sleep 3
  while sleep 10; do curl -s -m 4 127.0.0.1:14011/metrics | grep -E "^flotilla_(writes_total|turn_seconds_sum|requests_dropped_total|wait_limit_milliseconds|retries_remembered_total|retries_joined_total|overloaded_total|requests_in_flight|write_seconds_(sum|count)) " | cut -c10- | xargs echo "  node 1:"; done &
  [ -z "${SS:-}" ] || (sleep 22; for i in 1 2 3 4; do ss -tn state established | awk "\$1+\$2>2000"; echo; sleep 4; done) &
  GOGC=400 taskset -c ${CLIENT_CPUS:-1-9} ./storm $addrs $attempt; status=$?
  grep -h overloaded n1.log | tail -n 2; exit $status'
