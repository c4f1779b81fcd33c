#!/bin/sh
# Prints p50, p99, the cores that are not spent on the work itself, and syncs.
model=benchmarks/hand-over/target/release/hand-over
for plan in "" writers=0 direct=1 own=1 fronts=0 "fronts=0 own=1" slice=100 turns=0 turns=2 "turns=0 slice=100" "turns=0 own=1" \
  "turns=0 fronts=0" loops=6 loops=16 sync=2000 "sync=2000 writers=2" "sync=2000 writers=0" "rate=400" "rate=400 slice=100" \
  "rate=400 fronts=0 own=1" "rate=2 loops=1 fronts=1 turns=0" "rate=2 loops=1 fronts=1 turns=0 direct=1"; do
  taskset -c 0-7 $model $plan
done
for plan in "three=1" "three=1 direct=1"; do
  for cores in 0-7 8-15 16-23; do taskset -c $cores $model $plan & done
  wait
done
