B=${B:-$PWD/target/release/flotilla}
s() { l=$1 c=$2; shift 2; a=(); for v; do a+=(--variant "${v%%:*}: ${v#*:} $B"); done; echo "# $c" | cut -c1-50
python3 -B benchmarks/compare/side_by_side.py --lanes $l --rounds 1 --no-control --port 21700 $c "${a[@]}" 2>&1 | sed -E '/^median/d; s/ \([^)]*\)//g; s/held [^,]*, (ratio [^,]*, )?//; s/,//g; s/ errors 0//' | cut -c1-90; }
OLD="OLD_SHA=1 OLD_SORT=1 OLD_PAGE=1 OLD_MISS=1"
R=("now:" "r1h:BUSY=0.33 HOLD=1" "r2:BUSY=0.33 FULL=0.4" "r2h:BUSY=0.33 FULL=0.4 HOLD=1")
F="BUSY=0.33 FULL=0.4"
s 3 "--rate 30000 --bench-flags=--unary --warmup 2 --duration 3" "${R[0]}" "${R[2]}" "${R[3]}"
s 3 "--rate 30000 --connections 1000 --warmup 2 --duration 3" "${R[0]}" "${R[1]}" "${R[3]}"
[ -z "$QUICK" ] || exit
P="--workload puts --shards 12 --rate 400000 --warmup 5 --duration 5 --dir /dev/shm/k"
s 4 "$P" "old:$F $OLD" "new:$F" "huge:$F HUGE=1" "nopage:$F OLD_PAGE=1"
s 4 "$P" "new:$F" "nosha:$F OLD_SHA=1" "nosort:$F OLD_SORT=1" "nomiss:$F OLD_MISS=1"
s 4 "--rate 190000 --warmup 6 --duration 7" "${R[@]}"
s 4 "--rate 190000 --warmup 5 --duration 5 --dir /dev/shm/k" "old:$F $OLD" "new:$F" "nosha:$F OLD_SHA=1" "nomiss:$F OLD_MISS=1"
