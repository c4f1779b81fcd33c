from lanes import *
M = " --dir /dev/shm/k"
def disk():
    A = "--preload 200MiB --warmup 2 --duration 10 --workload ycsb-a --rate 60000"
    for turn, pair in enumerate([["rel:", "now:"], ["rel:", "nohuge:NOHUGE=1"], ["now:", "one:LOOPS=1"], ["rel:", "now:"], ["rel:", "rel:"], ["now:", "now:"]]): heat(A, pair, turn)
    for w in "b --rate 12000", "f --rate 30000": heat(A.replace("a --rate 60000", w), ["rel:", "now:"])
    for turn in 0, 1: heat("--workload hot-room --rate 100000 --warmup 2 --duration 6", ["now:", "w4096:WINDOW=4096"], turn)
    heat("--workload hot-room --rate 100000 --warmup 2 --duration 6", ["rel:", "w2048:WINDOW=2048"])
    for ms in 1, 2, 4, 8:
        heat("--rate 100000 --warmup 4 --duration 6" + M, [f"{ms}ms-{n}:BUSY=0.1 " + config(f'loops = {n}\nbatch_delay = "{ms}ms"') for n in (1, 2)])
def memory():
    P = "--workload puts --shards 12 --rate 350000 --warmup 4 --duration 6" + M
    heat(P, [f"none:OLD_PACK=1 OLD_IDS=1 {FIXED}", f"pack:OLD_IDS=1 {FIXED}"])
    heat(P, [f"pack:OLD_IDS=1 {FIXED}", f"ids:{FIXED}"], 1)
    heat(P.replace("up 4", "up 7"), [f"ids:{FIXED}", f"huge:HUGE=1 {FIXED}"])
    heat(P.replace("350", "480"), ["now:", "w4096:WINDOW=4096"], 1)
    heat(P.replace("350", "560").replace("up 4", "up 7"), ["w4096:WINDOW=4096", "huge:HUGE=1 WINDOW=4096"])
    C = "--rate 230000 --warmup 6 --duration 12" + M
    for turn, v in enumerate(["writer:WRITERS=1", "late.25:LATE=0.25", "late0:LATE=0", "hold:HOLD=1", "late.25:LATE=0.25", "writer:WRITERS=1"]): heat(C, ["now:", v], turn)
part(range(16), disk); part(range(16, 32), memory); finish()
