"""A return drill that also prints each thread's CPU. Usage: ret.py BINARY disk|empty RATE AWAY BACK DIR [perf-prefix]"""
import os, sys, subprocess, time, collections
from argparse import Namespace
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "drills"))
import harness, returns
if os.getpid() != 1:
    os.execvp("unshare", ["unshare", *"--net --pid --fork --kill-child --mount-proc".split(), sys.executable, *sys.argv])
subprocess.run("ip link set lo up".split(), check=True)
binary, mode, rate, away, back, d = sys.argv[1:7]
harness.options = Namespace(holds=float(rate)/.7, away=int(away), back=int(back), cores_per_node=2, no_cgroups="shm" in d, binary=binary, generator=None, dir=Path(d), verbose=False)
returns.SAMPLE_EVERY_S = int(os.environ.get("EVERY", 5))
plain = harness.Node.metrics
def metrics(self):
    m = collections.defaultdict(float, plain(self))
    seen = self.__dict__.setdefault("seen", {})
    try:
        for t in Path(f"/proc/{self.process.pid}/task").iterdir():
            seen[t.name] = ((t/"comm").read_text()[:4].strip(), *map(int, (t/"schedstat").read_text().split()[:2]))
    except OSError: pass
    for n, run, wait in seen.values():
        n = "loop" if n == "host" else n
        m["t_"+n] += run/1e9; m["w_"+n] += wait/1e9
    try:
        st = dict(l.split() for l in (self.cgroup/"memory.stat").read_text().splitlines()); m["file"] = int(st.get("file") or st["cache"])
    except Exception: pass
    return m
harness.Node.metrics = metrics
if len(sys.argv) > 7:
    start = harness.Node.start
    def started(self):
        again = hasattr(self, "process"); start(self)
        if again:
            for n in (self.cluster.nodes[0], self):
                subprocess.Popen(f"perf record -q -F 500 -o {sys.argv[7]}{n.id}.data -p {n.process.pid} -- sleep {int(back)-5}".split())
    harness.Node.start = started
C = [("cpu","process_cpu_seconds",.01,1),("loop","t_loop",.01,1),("lwait","w_loop",.01,1),("bg","t_back",.01,1),("ckpt","t_chec",.01,1),("comp","t_comp",.01,1),("leads/k","leaders",1000,0),("visit/k","ordinary_path_visits",1000,1),("cache/h","file",1e8,0),("log","t_log",.01,1),("keep","t_log-",.01,1),("press","storage_pressure",.01,0),("wal","log_written_bytes",1e6,1),("got","catch_up_received_bytes",1e6,1),("behind/k","catch_up_shards",1000,0),("syncs/h","fsyncs",100,1),("insync%","fsync_seconds_sum",.01,1),("rss/h","process_resident_memory_bytes",1e8,0)]
def show(samples, result):
    print("s p50 p99s |", "|".join(c[0] for c in C))
    for a, b in zip(samples, samples[1:]):
        cells = [" ".join(f"{(max(0,n.get(k,0)-o.get(k,0))/(b.at-a.at) if c else n.get(k,0))/u:.0f}" for o,n in list(zip(a.metrics,b.metrics))[::2]) for _,k,u,c in C]
        f, e = (max(0, round(it.at - result["started_unix_ms"]/1000)) for it in (a,b))
        s = result["seconds"][f:e]
        if s: print(f, f"{sum(x['write_p50_ms'] for x in s)/len(s):.0f}", ",".join(f"{returns.worse_p99(x):.0f}" for x in s), "|", "|".join(cells))
returns.show = show
returns.come_back(mode, mode == "disk")
