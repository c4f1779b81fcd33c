#!/usr/bin/env bash
# Times the Node and JVM clients against three nodes: appends with 1,000 in flight, and then many rooms that are
# followed while a node is killed. Run `make build build-node build-jvm` first, on a machine of 16 cores.
# ROOMS=100000 and CLIENTS='node jvm' are the defaults. The nodes' data goes under DIR, or else under target.
set -euo pipefail
cd "$(dirname "$0")/../.."
binary=${FLOTILLA_BIN:-target/release/flotilla} port=${PORT:-7400} rooms=${ROOMS:-100000}

for client in ${CLIENTS:-node jvm}; do (
  dir=$(mktemp -d "${DIR:-$PWD/target}/bindings.XXXXXX")
  "$binary" local --dir "$dir" --shards 400 --port "$port" >/dev/null 2>&1 &
  trap 'kill $!; wait; rm -r "$dir"' EXIT
  timeout 60 sh -c "until [ -e '$dir/cluster.json' ]; do sleep 0.2; done"
  victim=$(grep --only-matching --max-count 1 '"pid": *[0-9]*' "$dir/cluster.json" | head -1 | tr -dc 0-9)
  arguments=("127.0.0.1:$port,127.0.0.1:$((port + 2))" "$rooms" "$victim")
  case $client in
    node) node target/node/package/test/timing.mjs "${arguments[@]}" ;;
    jvm) java -cp target/jvm/classes:target/jvm/test-classes flotilla.test.Timing "${arguments[@]}" ;;
  esac | sed "s/^/$client: /"
); done
