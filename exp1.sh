. ./exp.sh
heat "TRACE=1|$U" "E2E=0|$U" "E2E=0 SUM=0|$U"
grep TRACE /tmp/storm-n1.log | sed -n 100,115p | cut -c7-70
heat "DRAIN=2.5|$U" "FBUSY=0.25|$U" "SHUT=2|$U"
heat "OPEN=0.3|$U" "FBUSY=0.25 SHUT=2 DRAIN=2|$U" "FBUSY=0.25 SHUT=0.5 OPEN=0.3|$U"
T="--attempt-timeout 100ms --timeout 1s --threads 7 --duration 14s"; G=WORKLOAD=benchmarks/storms/guarded.toml
heat "CAP=small|100000 --duration 12s --timeout 2s" "$G CAP=1|60000 --duration 12s --timeout 2s" "S=1|100000 $T" "$G|50000 $T"
F="BUSY=0.33 FULL=0.4"
for c in "--rate 30000 --bench-flags=--unary" "--rate 40000 --connections 1000"; do
s 3 "$c" now: "r1:BUSY=0.33" "r2:$F"
s 3 "$c" old: "r2h:$F HOLD=0.3" "r3h:$F HOLD=0.3 MORE=2"
done
s 1 "--nodes 17 --cores-per-node 1 --shards 2267 --rate 85000" now: old:
