B=$PWD/target/release/flotilla; O=/tmp/out; mkdir -p $O; T=benchmarks/trial
r(){ timeout 175 taskset -c $1 python3 $T/ret.py $B ${@:3} > $O/$2 2>&1; }
export EVERY=6
r 0-9 1 disk 115000 50 70 $PWD/target/d &
r 10-20 2 empty 115000 50 70 /dev/shm/d2 &
r 21-31 3 disk 115000 112 8 /dev/shm/d3 &
wait
{ dd if=/dev/zero of=target/z bs=1M count=1500 oflag=direct 2>&1 | tail -1
dd if=/dev/zero of=target/y bs=1M count=1500 oflag=direct 2>&1 | tail -1 & dd if=target/z of=/dev/null bs=192k iflag=direct 2>&1 | tail -1; wait; rm target/[yz]
PROF=1 timeout 150 python3 $T/cop.py $B $PWD/target/c 1.5 replay base prof UNH=0 CREDIT=8,UNH=0 CREDIT=8,UNH=0,LANES=6 JOBS=6,MEM=3 CREDIT=8,UNH=0,LANES=6,JOBS=6,MEM=3 load restore; } > $O/4 2>&1
cat $O/[1-4] > $O/all
