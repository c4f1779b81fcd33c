"""Each argument is a heat: runs joined by +, each as CORES:THOUSANDS[:KNOB=VALUE]..."""
import json, os, re, subprocess, sys, tempfile, threading, time, urllib.request

def scrape(port):
    text = urllib.request.urlopen(f"http://127.0.0.1:{port + 1}/metrics", timeout=3).read().decode()
    return {m[1]: float(m[2]) for m in re.finditer(r"^flotilla_(\S+) (\S+)$", text, re.M)}

def run(spec, first, load, port):
    cores, rate, *knobs = spec.split(":")
    k = dict(it.split("=") for it in knobs)
    out, data = tempfile.mktemp(), tempfile.mkdtemp(dir=k.get("dir", "target"))
    secs = int(k.get("s", os.environ.get("S", 10)))
    open(out + ".toml", "w").write(f"loops = {k['loops']}\n" if "loops" in k else "")
    command = [sys.executable, "benchmarks/compare/versus.py", f"old{k['old']}/target/release/flotilla" if "old" in k else "target/release/flotilla", "--generator", "target/release/flotilla",
               "--rounds", 1, "--rate", int(float(rate) * 1000), "--cores-per-node", cores, "--cores", f"{first}-{first + 3 * int(cores) + load - 1}", "--port", port,
               "--warmup", 6, "--duration", secs, "--results", out, "--dir", data, "--config", out + ".toml", "--shards", k.get("shards", 40000)]
    p = subprocess.Popen(list(map(str, command)), env=os.environ | {"K_" + a: b for a, b in k.items()}, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    p.stdout.readline()
    more = ""
    try:
        time.sleep(7.2)
        node = json.load(open(f"{data}/{os.listdir(data)[0]}/cluster.json"))["nodes"][0]
        http = int(re.search(r"--http\W+[\d.]+:(\d+)", " ".join(node["argv"]))[1]) - 1
        a = scrape(http)
        if "perf" in k:
            subprocess.run(f"perf record -q -F 999 -p {node['pid']} -o perf{k['perf']}.data sleep 5", shell=True)
        elif "steal" in k:
            end = time.time() + secs - 1.5
            while time.time() < end:
                os.kill(node["pid"], 19)
                time.sleep(0.0125)
                os.kill(node["pid"], 18)
                time.sleep(0.0375)
        else:
            time.sleep(secs - 1.5)
        b = scrape(http)
        d = lambda n: (b.get(n, 0) - a.get(n, 0)) / (b["clock_seconds"] - a["clock_seconds"])
        net = d('loop_busy_seconds_total{loop="0"}')
        more = f"sy{d('fsyncs_total'):.0f} fr{d('frames_sent_total'):.0f} t{d('turn_seconds_count'):.0f} L{b.get('loops', 0):.0f}@{b.get('busiest_loop_share', 0):.2f}/{net:.2f}"
        for h in "fsync", "turn":
            more += f" {h[0]}>" + ",".join(str(round((d(f"{h}_seconds_count") - d(h + '_seconds_bucket{le="%s"}' % le)) * (b["clock_seconds"] - a["clock_seconds"]))) for le in ("0.0128", "0.0256"))
    except Exception as error:
        more = repr(error)[:40]
    p.communicate()
    try:
        f = json.load(open(out))
        threads = " ".join(f"{n[:3]}{v:.1f}" for n, v in f.items() if n.endswith("_thread_us") and v >= 0.3)
        if os.environ.get("Q"):
            threads, more = f"{f['peak_rss_mb']:.0f}M", " ".join(more.split()[:1])
        print(f"{spec} {'H' if f['held'] else '-'} {f['write_p50_ms']:.3g}/{f['write_p99_ms']:.0f}/{f['worst_window_ms']:.0f} e{f['errors']} w{f['wrong_answers']} {f['cpu_us']:.1f}us {threads} g{f['generator_cores']:.1f} {more}", flush=True)
    except Exception:
        print(spec, "failed", flush=True)

for heat in sys.argv[1:]:
    specs = heat.split("+")
    spare, first, threads = 32 - sum(3 * int(s.split(":")[0]) for s in specs), 0, []
    for i, spec in enumerate(specs):
        load = min(8, spare // len(specs))
        threads.append(threading.Thread(target=run, args=(spec, first, load, 21400 + 100 * i)))
        threads[-1].start()
        first += 3 * int(spec.split(":")[0]) + load
    [t.join() for t in threads]
