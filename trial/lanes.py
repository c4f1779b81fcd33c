"""Runs heats of clusters side by side, and prints one line for each run."""
import json, os, re, shlex, subprocess, sys, tempfile, time
NEW = os.environ.get("NEW", "target/release/flotilla")
OLD = os.environ.get("OLD", "../start/target/release/flotilla")
END = time.time() + float(os.environ.get("SECONDS_LEFT", 1e6))
FIXED = "BUSY=0.33 FULL=0.4"
CORES = sorted(os.sched_getaffinity(0))
def config(text):
    with tempfile.NamedTemporaryFile("w", delete=False) as f: f.write(text)
    return "--config " + f.name
def part(cores, work):
    global CORES
    if os.fork() == 0:
        CORES = list(cores); sys.stdout = open(f"/tmp/part.{cores[0]:02}", "w"); work(); sys.stdout.flush(); os._exit(0)
def finish():
    try:
        while os.wait(): pass
    except ChildProcessError: os.system("cat /tmp/part.*")
def heat(case, variants, turn=0, width=8):
    if time.time() > END: return
    print("#", case.replace("--", "").replace("workload ", "")[:70], flush=True)
    runs = []
    for place, text in enumerate(variants):
        lane = (place + turn) % (len(CORES) // width)
        name, _, rest = text.partition(":")
        words = shlex.split(rest)
        env = dict(w.split("=", 1) for w in words if re.match("[A-Z_0-9]+=", w))
        more = [w for w in words if not re.match("[A-Z_0-9]+=", w)]
        out = tempfile.NamedTemporaryFile("r")
        command = [sys.executable, "benchmarks/compare/versus.py", env.get("BIN", OLD if name.startswith("rel") else NEW), "--generator", NEW, "--rounds", "1", "--results", out.name,
                   "--cores", f"{CORES[lane*width]}-{CORES[lane*width+width-1]}", "--port", str(12000 + 20 * CORES[lane * width]), *shlex.split(case), *more]
        runs.append((name, out, subprocess.Popen(command, env=os.environ | env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)))
    for name, out, process in runs:
        text = process.communicate()[0]
        try: f = json.load(out)
        except ValueError: print(name, "FAILED", text[-200:], flush=True); continue
        threads = " ".join(f"{k[:-10][:3]}{k[-11] if k[-11].isdigit() else ''}={v:.1f}" for k, v in f.items() if k.endswith("_thread_us") and v > f["cpu_us"] / 40)
        errors = ";".join(f"{n}:{(k.split('`') + [k[:20]])[1]}" for n, k in re.findall(r"(\d+) times: (.*)", text)[:3])
        r = json.load(open(re.search(r"report: (.*)", text)[1]))
        more = f" {f['peak_rss_mb']:.0f}MB" + (" s:" + ",".join(f"{min(999, max(s['write_p99_ms'], s['read_p99_ms'])):.0f}" for s in r["seconds"]) if f["worst_window_ms"] > 25 else "")
        print(f"{name} {f['cpu_us']:.2f}us {f['writes_per_s']/1e3:.0f}k {f['write_p50_ms']:.1f}/{f['write_p99_ms']:.0f}/w{f['worst_window_ms']:.0f} g{f['generator_cores']:.1f} {threads} {errors}{more}", flush=True)
