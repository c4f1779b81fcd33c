#!/bin/bash
# Each call runs the next group of the file named by $1.
cd "$(dirname "$0")/../.."
n=$(($(cat target/turn 2>/dev/null || echo 0) + 1)); echo $n > target/turn
t() { python3 benchmarks/compare/traced.py "$@" 2>&1; }
d() { local b=$(date +%s%N); for i in 1 2 3; do dd if=/dev/zero of=target/dd$i "$@" status=none & done; wait; echo "dd $*: $((3 * 537 * 1000000000 / ($(date +%s%N) - b))) MB/s"; }
l() { local i=0; for v in "$@"; do BRIEF=1 t 8 16 "$v --cores-per-node 2 --rate 190000 --cores $((i*8))-$((i*8+7)) --port $((17400+i*100))" & i=$((i+1)); done; wait; }
eval "$(sed -n ${n}p benchmarks/compare/$1)"
