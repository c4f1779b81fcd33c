from lanes import *
M = " --dir /dev/shm/k"
Y = "--preload 200MiB --warmup 4 --duration 6 --workload ycsb-"
PAIR = ["rel:", "now:"]
def disk():
    for turn in range(3):
        for w in "a --rate 70000", "b --rate 14000", "f --rate 30000": heat(Y + w, PAIR, turn)
def memory():
    P = "--workload puts --shards 12 --warmup 3 --duration 6" + M
    for turn in range(3):
        heat("--rate 180000 --warmup 5 --duration 7" + M, [f"t1:OLD_HINT=1 {FIXED}", f"t0:{FIXED}"], turn)
        heat(P + " --rate 350000", [["hint:OLD_HINT=1 ", "pack:OLD_PACK=1 ", "ids:OLD_IDS=1 "][turn] + FIXED, f"now:{FIXED}"], turn)
        heat(P + " --rate 470000", ["w1024:WINDOW=1024", "now:"], turn)
        if turn == 0: heat("--workload workloads/hot-room.toml --rate 80000 --warmup 2 --duration 6" + M, PAIR, turn)
        if turn == 1: heat(Y + "e --rate 600" + M, PAIR, turn)
part(range(16), disk); part(range(16, 32), memory); finish()
for binary in NEW, OLD:
    print("# idle", binary, flush=True)
    os.system(f"timeout 45 python3 benchmarks/scale/one-machine.py idle /dev/shm/k/idle{len(binary)} --binary {binary} --settle 6 2>&1 | grep -E '^(ready|CPU|cores|MB|threads)|Error'")
