"""Fills a store once, and rebuilds it under several switches. Usage: cop.py BINARY DIR GB VARIANT..."""
import os, sys, subprocess, time, collections
from argparse import Namespace
from pathlib import Path
from concurrent.futures import ThreadPoolExecutor
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "compare"))
import copies, cluster as cl
from sustained import append, capped
binary, d, gb = sys.argv[1:4]; gb = float(gb); os.makedirs(d, exist_ok=True)
o = Namespace(binary=binary, dir=d, cap_mib=20000 if "shm" in d else None, settings=[], shards=None, cores_per_node=None, load_cores=8, port=13200, log=open(d+"/log.txt","w"))
def prof(f, name, n):
    if not os.environ.get("PROF"): return f()
    p = subprocess.Popen(f"perf record -q -F 300 -C {c.node_cores},{c.load_cores} -o /tmp/cop.data".split())
    try: return f()
    finally:
        p.terminate(); p.wait()
        for k, m in ("comm", 9), ("comm,sym", n):
            os.system(f"perf report -i /tmp/cop.data --stdio -F sample,{k} --sort {k} 2>/dev/null | grep -v '^#' | sort -rn | sed -E 's/ +/ /g; s/[a-z_0-9]+:://g; s/\\[.\\] //' | cut -c1-64 | head -{m} | tr '\\n' ';'; echo")
def say(n, r): print(n, " ".join(f"{v:.1f}" for v in r.values()), flush=True)
with capped(o, shards=400, cores_per_node=4) as c, ThreadPoolExecutor(1) as pool:
    t = time.time()
    append(c, 1, 200, 160e6, 20)
    append(c, int(gb*1e9/4000), 200, gb*1e9, 60); print("filled", round(time.time()-t), flush=True)
    time.sleep(5)
    for v in sys.argv[4:]:
        for k in [k for k in os.environ if k.startswith("R_")]: del os.environ[k]
        os.environ.update(dict(("R_"+w).split("=") for w in v.split(",") if "=" in w))
        if "replay" in v:
            print(v, prof(lambda: [round(copies.replay_mb_per_s(c, 800000 if "long" in v else 200000, 200, 0)) for _ in range(5)], v, 16), flush=True); continue
        if "restore" in v:
            admin = cl.Cluster.admin
            def timed(s, *a, **k):
                t = time.time(); r = admin(s, *a, **k); print("restore MB/s", round(mb/(time.time()-t)), flush=True); return r
            cl.Cluster.admin = lambda s, *a, **k: prof(lambda: timed(s, *a, **k), v, 22) if a[0] == "restore" else {} if a[0] == "backup" and a[1].exists() else admin(s, *a, **k)
            for n in c.nodes: os.makedirs(n["data_dir"], exist_ok=True)
            copies.restore(c, o); cl.Cluster.admin = admin; continue
        c.crash_and_restart(); time.sleep(1)
        if "load" in v:
            load = pool.submit(c.bench, "chat", 15000, 0, 9); time.sleep(1.5)
        r = prof(lambda: copies.rebuild(c), v, 30) if "prof" in v else copies.rebuild(c); say(v, r)
        if "load" in v: x = load.result(); print(" p99", [round(s["write_p99_ms"]) for s in x["seconds"]], x["errors"], x["wrong_answers"], flush=True)
        else: mb = r["mb"]
