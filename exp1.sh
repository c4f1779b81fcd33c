. ./exp.sh
heat "E2E=0 FRONT=0|$U" "A=1|$U" "E2E=0 FRONT=0 TURN=32 LOOK=16|$U"
heat "FRONT=0|$U" "E2E=0|$U" "LOOK=16|$U"
heat "TURN=128 LOOK=16|$U" "EXAM=4|$U" "SOCK=1|$U"
heat "SHARE=0.4|$U" "STALE=2|$U" "PROFILE=1|${U/13s/16s}"
T="--attempt-timeout 100ms --timeout 1s --threads 7 --duration 14s"; G=WORKLOAD=benchmarks/storms/guarded.toml
heat "CAP=small|100000 --duration 12s --timeout 2s" "$G CAP=1|60000 --duration 12s --timeout 2s" "S=1|100000 $T" "$G|50000 $T"
F="BUSY=0.33 FULL=0.4"
for c in "--rate 30000 --bench-flags=--unary" "--rate 40000 --connections 1000"; do
s 3 "$c" now: "r1:BUSY=0.33" "r2:$F"
s 3 "$c" old: "r2h:$F HOLD=0.3" "r3h:$F HOLD=0.3 MORE=2"
done
s 1 "--nodes 17 --cores-per-node 1 --shards 2267 --rate 85000" now: old:
