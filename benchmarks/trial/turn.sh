B=$PWD/target/release/flotilla; O=/tmp/out; mkdir -p $O; T=benchmarks/trial
r(){ timeout 190 taskset -c $1 python3 $T/ret.py $B ${@:3} 2>&1 | grep -v ^measuring > $O/$2; }
export EVERY=10
R_FLOOR=4 r 0-9 1 disk 110000 60 85 $PWD/target/d &
R_FLOOR=3 R_CPU=50 r 10-20 2 disk 110000 60 85 /dev/shm/d2 &
r 21-31 3 disk 110000 140 5 /dev/shm/d3 &
wait
R_FLOOR=4 r 0-9 4 empty 110000 60 55 $PWD/target/d &
R_FLOOR=4 R_CPU=50 R_SLOW=10 r 10-20 5 empty 110000 60 55 /dev/shm/d2 &
(taskset -c 21-31 sh -c "$BESIDE" > $O/6 2>&1 &)
wait
for b in $B $PWD/../start/target/release/flotilla; do timeout 40 taskset -c 18-31 python3 benchmarks/drills restart --holds 200000 --runs 7 --cores-per-node 3 --binary $b --dir /dev/shm/d4; done > $O/7 2>&1 &
timeout 100 taskset -c 0-17 python3 $T/cop.py $B $PWD/target/c 1.1 replay replay,AHEAD=24 replay,long replay,long,AHEAD=24 base base load,QUICK=4000,URG=5 load,QUICK=4000 CREDIT=8,UNH=0,LANES=6,JOBS=6,MEM=3 > $O/8 2>&1
wait
tail -n 100 $O/[1-8] > $O/all
