"""An experiment: runs versus.py under switches, and sums up the nodes' traces.

usage: traced.py WARMUP DURATION 'NAME [VAR=VALUE]... [OPTION]...'..."""
import collections, json, os, shutil, statistics as st, subprocess, sys, tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
warm, dur = map(int, sys.argv[1:3])
for spec in sys.argv[3:]:
    name, *words = spec.split()
    env = dict(w.split("=") for w in words if w[0].isupper())
    d = Path(tempfile.mkdtemp(dir="/dev/shm", prefix="traced"))
    (d / "t").mkdir()
    binary = env.get("BIN", HERE.parents[1] / "target/release/flotilla")
    out = subprocess.run([sys.executable, HERE / "versus.py", binary, "--rounds", "1", "--warmup", str(warm), "--duration", str(dur),
                          "--cores-per-node", "8", "--rate", "700000", "--port", "17400", "--results", d / "r", *(w for w in words if not w[0].isupper())],
                         env=os.environ | env | {"TRACE": str(d / "t")}, capture_output=True, text=True)
    if os.environ.get("V") or not (d / "r").exists():
        print(out.stdout[:2500], out.stderr[-300:])
    if not (d / "r").exists():
        continue
    r = json.loads((d / "r").read_text())
    print(f"{name}: {r['writes_per_s']/1e3:.0f}k p50 {r['write_p50_ms']:.0f} p99 {r['write_p99_ms']:.0f} worst {r['worst_window_ms']:.0f} err {r['errors']} wrong {r['wrong_answers']} us {r['cpu_us']:.1f}",
          *(f"{k[:-10][:5]}={v:.1f}" for k, v in r.items() if k.endswith("thread_us") and v > .9 and not os.environ.get("BRIEF")), f"rss {r['peak_rss_mb']:.0f}")
    if os.environ.get("BRIEF"):
        waits = [int(l.split()[2]) for f in (d / "t").iterdir() for l in f.read_text().splitlines() if l[:2] == "k "]
        print(f"  {name} keeper {sum(waits)//3000}/{max([0] + waits)//1000}")
        shutil.rmtree(d)
        continue
    stages, notes = collections.defaultdict(list), collections.defaultdict(list)
    wal = []
    for f in (d / "t").iterdir():
        rows = [(w[0], [float(x) for x in w[1:]]) for w in map(str.split, f.read_text().splitlines())]
        print(*(f"  restart {v[1]:.0f}ms {v[2]:.0f}MiB" for k, v in rows if k == "r" and v[2]), end="")
        ps = [v for k, v in rows if k == "p"]
        end = max((b[0] for a, b in zip(ps, ps[1:]) if b[8] - a[8] > 1e6), default=0)
        rows = [r for r in rows if end - dur * 1e9 < r[1][0] < end]
        ps = [v for k, v in rows if k == "p"]
        wal += [(ps[-1][8] - ps[0][8]) / dur / 1e6] if ps else []
        last = None
        for k, v in rows:
            notes[k].append(v[1:])
            if len(k) > 1:
                if last:
                    stages[k].append([(a - b) / 1e6 for a, b in zip(v, last)] if len(v) == len(last) == 7 else [(v[0] - last[0]) / 1e6])
                last = v
    def stage(v):
        m = [st.mean(c) for c in zip(*v)]
        return f"{m[0]:.0f}" + "".join(f"{l}{x:.0f}" for l, x in zip("cq-wpa", m[1:]) if l != "-" and x >= 8)
    print(" ", *(f"{k.replace('begin', 'idle')} {stage(v)}" for k, v in stages.items() if st.mean(x[0] for x in v) >= 3))
    p, w = list(zip(*notes["p"])), sorted(x[0] / 1e3 for x in notes["w"])
    print(f"  press {st.mean(p[0]):.2f}/{max(p[0]):.2f} comp {max(p[1]):.2f} cpu {st.mean(p[3]):.2f} loop {st.mean(p[4]):.2f}x{st.mean(p[5]):.1f} wal {st.mean(wal):.0f}MB/s",
          f"sync {w[len(w)//2]:.1f}/{w[len(w)*99//100]:.0f}/{w[-1]:.0f} keeper {sum(x[0] for x in notes['k'])/3e3:.0f}ms {sum(x[0] for x in notes['c'])/3e6:.0f}MB",
          f"tight {sum(x[2] == 0 for x in notes['m'])} rows {max([0] + [x[1] for x in notes['m']])/1e6:.0f}",
          "log/buf", *(f"{st.mean(c)/1e6:.0f}" for c in zip(*notes["begin"])), flush=True)
    if keep := os.environ.get("KEEP"):
        shutil.rmtree(keep, ignore_errors=True)
        shutil.copytree(d, keep)
    shutil.rmtree(d)
