from lanes import *
Y = "--preload 200MiB --warmup 2 --duration 8 --workload ycsb-"
def alone(on): return " ".join(f"OLD_{it}=1" for it in ("SHA", "SORT", "PAGE", "MISS") if it not in on) + " " + FIXED
G = [f"none:{alone('')}", f"sha:{alone('SHA')}", f"sort:{alone('SORT PAGE')}", f"miss:{alone('MISS')}"]
for turn in range(3):
    heat("--workload puts --shards 12 --rate 350000 --warmup 4 --duration 8 --dir /dev/shm/k", G, turn)
    heat("--rate 180000 --warmup 5 --duration 8 --dir /dev/shm/k", G, turn)
    heat(Y + ["a --rate 60000", "b --rate 8000", "f --rate 20000"][turn], ["rel:", "now:", "norest:NOREST=1", "nopin:NOPIN=1"], turn)
heat(Y + "e --rate 600", ["rel:", "now:", "norest:NOREST=1", "nopin:NOPIN=1"])
heat(Y + "a --rate 60000 --dir /dev/shm/k", ["rel:", "now:", "norest:NOREST=1", "nopin:NOPIN=1"], 1)
