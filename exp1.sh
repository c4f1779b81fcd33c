. ./exp.sh; prep; U=${U/13s/23s}
heat "A=1|$U" "DRAIN=2|$U" "OPEN=0.3|$U"
heat "FBUSY=0.3|$U" "SHUT=1.6 DRAIN=1.5|$U" "SUM=0|$U"
T="--attempt-timeout 100ms --timeout 1s --threads 5 --duration 24s"
large 200ms 0 1-9 & large 2s 10 11-19 &
(for w in "workloads/retry-storm.toml 100000" "benchmarks/storms/guarded.toml 45000"; do set -- $w; echo $1 $(PORT=11000 WORKLOAD=$1 taskset -c 20-27 benchmarks/storms/run.sh $B $2 $T | grep -v ^att); done) &
closed 11100 28 29-31 A=1 "100 5 200 200 200 200 200 200"; wait
over 11200 0-15 300000 & over 11300 16-31 350000; wait
R=2 s 3 "--rate 30000 --bench-flags=--unary" now: "all:DEAR=2 LO=0 HI=1" "t24:DEAR=2"
s 2 "--rate 40000 --connections 1000" now: t24:DEAR=2 "more2:DEAR=2 MORE=2" "more4:DEAR=2 MORE=4"
i=0; for v in DEAR=0 "DEAR=2 LO=0 HI=1" DEAR=2; do closed $((11400+i*2)) $i-$((i+5)) $((i+6))-$((i+9)) "$v" "0 2 1 16 64 256 1024 4096" "--cpus $i-$((i+5))" & i=$((i+10)); done; wait
