"""The cases. Each takes the command line's options, and returns its figures."""

import json
from functools import partial
from pathlib import Path

import hardware
from cluster import NODES, USUAL_CORES, Cluster, run_for_json, split_cores
from report import USER_BYTES
from sustained import SUSTAINED, YCSB

ROOT = Path(__file__).resolve().parents[2]
STEP_WARMUP_S = 1


def cores_per_node(options):
    return options.cores_per_node or USUAL_CORES


def first_rate(options, usual):
    return options.rate or usual * cores_per_node(options) // USUAL_CORES


def search_peer(system, shards, start, options):
    node_cores, load_cores = split_cores(cores_per_node(options), options.load_cores)
    command = [options.peers, "run", "--json", "--find-rate", "--dir", options.dir]
    command += ["--system", system, "--shards", shards, "--rate", first_rate(options, start)]
    command += ["--server-cpus", node_cores, "--client-cpus", load_cores]
    command += ["--warmup", f"{STEP_WARMUP_S}s", "--duration", f"{options.step}s"]
    found = run_for_json(command, 20 * (options.step + 40), stderr=options.log)
    Path(options.log.name).with_suffix(".json").write_text(json.dumps(found))
    return {
        "step_s": options.step,
        "holds": (found["at_target"] or {}).get("offered_writes_per_s"),
        "peak": found["peak"]["acked_writes_per_s"],
        "cpu_us": found["peak"].get("server_cpu_s_per_million_writes"),
    }


def search(workload, shards, start, options, flags=(), **setup):
    workload = ROOT / f"workloads/{workload}.toml" if workload not in USER_BYTES else workload
    # By default every shard is probed within each run. In a short step that is a load of its own.
    flags = "--find-rate", "--probe-interval", f"{max(250, shards // 2)}ms", *flags
    with Cluster(options, shards, **setup) as cluster:
        rate = first_rate(options, start)
        found = cluster.bench(workload, rate, STEP_WARMUP_S, options.step, *flags)
        figures = {
            "step_s": options.step,
            "holds": found["holding_rate"],
            "peak": found["peak_writes_per_s"],
            "cpu_us": (found["peak"]["servers"] or {}).get("cpu_us_per_write"),
            "rss_mb": cluster.peak_rss_mb(),
        }
    errors = (kind for step in found["steps"] for kind in step["errors_by_kind"])
    if any("disk" in kind.lower() for kind in errors):
        figures["failed"] = "the disk filled up: use a shorter --step"
    return figures | verdict(found)


def verdict(report):
    wrong = report["wrong_answers"]
    return {"failed": f"{wrong} wrong answers"} if wrong else {}


def baseline(workload, shards, start, options):
    return search(workload, shards, start, options, binary=options.baseline)


def doubled_cores(workload, shards, start, options):
    return search(workload, shards, start, options, cores_per_node=2 * cores_per_node(options))


def bounded_memory(options):
    config = f'memory = "{options.memory_mib} MiB"'
    figures = search("chat", 40_000, 60_000, options, config=config)
    return figures | {"memory_mb": options.memory_mib * 2**20 / 1e6}


def holding_rate(options, case):
    """From the command line, or else the lowest that the case has on record."""
    if options.rate:
        return options.rate
    runs = map(json.loads, options.results.read_text().splitlines())
    rates = [run["holds"] for run in runs if run["case"] == case and run.get("holds")]
    if not rates:
        raise RuntimeError(f"give --rate, or run {case} first")
    return min(rates)


def steady_load(cluster, workload, rate, warmup_s, duration_s):
    before = cluster.written_bytes()
    report = cluster.bench(workload, rate, warmup_s, duration_s)
    after = cluster.written_bytes()
    user_bytes = report["writes_per_s"] * (warmup_s + duration_s) * USER_BYTES[workload]
    servers = report["servers"] or {}
    p99s = [max(window["write_p99_ms"], window["read_p99_ms"]) for window in report["windows"]]
    figures = {
        "rate": rate,
        "seconds": duration_s,
        "held": report["holds"],
        "p50_ms": report["write_p50_ms"],
        "p99_ms": report["write_p99_ms"],
        "p999_ms": report["write_p999_ms"],
        "worst_window_p99_ms": max(p99s),
        "errors": report["errors_by_kind"] or 0,
        "cpu_us": servers.get("cpu_us_per_write"),
        "frames_per_write": servers.get("frames_per_write"),
        "fsyncs_per_write": servers.get("fsyncs_per_write"),
        "disk_bytes_per_user_byte": after and (after - before) / NODES / max(user_bytes, 1),
        "rss_mb": cluster.peak_rss_mb(),
    }
    return figures | verdict(report)


def hold(workload, shards, share, options):
    rate = share * holding_rate(options, f"{workload}-{shards}")
    duration_s = options.duration or 60
    with Cluster(options, shards) as cluster:
        return steady_load(cluster, workload, rate, duration_s // 2, duration_s)


def lone_write(options):
    fsync_ms, round_trip_ms = hardware.fsync_ms(options.dir), hardware.round_trip_ms()
    with Cluster(options, 400) as cluster:
        rate = 1 / hardware.PAUSE_S
        report = cluster.bench("puts", rate, 1, options.duration or 10, "--probe-interval", "1h")
    return {
        "p50_ms": report["write_p50_ms"],
        "p99_ms": report["write_p99_ms"],
        "fsync_ms": fsync_ms,
        "round_trip_ms": round_trip_ms,
        "beyond_them_ms": report["write_p50_ms"] - fsync_ms - 2 * round_trip_ms,
    } | verdict(report)


# A search is given the workload or system, the shards, and a rate that is likely to hold.
COMPARISON = {
    "dragonboat-400": partial(search_peer, "dragonboat", 400, 20_000),
    "puts-400": partial(search, "puts", 400, 225_000),
    "dragonboat-4000": partial(search_peer, "dragonboat", 4_000, 4_000),
    "puts-4000": partial(search, "puts", 4_000, 225_000),
    "etcd": partial(search_peer, "etcd", 1, 8_000),
    "puts-40000": partial(search, "puts", 40_000, 150_000),
    "baseline-puts-400": partial(baseline, "puts", 400, 200_000),
    "chat-40000": partial(search, "chat", 40_000, 100_000),
    "baseline-chat-40000": partial(baseline, "chat", 40_000, 90_000),
}
STEADY = {
    "hold-puts": partial(hold, "puts", 400, 1),
    "hold-chat": partial(hold, "chat", 40_000, 1),
    "half-rate": partial(hold, "chat", 40_000, 0.5),
    "lone-write": lone_write,
}
VARIANTS = {
    "double-cores": partial(doubled_cores, "chat", 40_000, 150_000),
    "memory": bounded_memory,
    "3-reads": partial(search, "chat-3-reads", 40_000, 60_000),
    "7-reads": partial(search, "chat-7-reads", 40_000, 30_000),
    "flat": partial(search, "chat-flat", 40_000, 80_000),
    "4k-records": partial(search, "chat-4k-records", 40_000, 20_000),
    "1000-followers": partial(search, "chat-1000-followers", 40_000, 60_000),
    "unary": partial(search, "chat", 40_000, 15_000, flags=["--unary"]),
    "tls": partial(search, "chat", 40_000, 100_000, secure=True),
}
GROUPS = {"comparison": COMPARISON, "steady": STEADY, "variants": VARIANTS, "sustained": SUSTAINED, "ycsb": YCSB}
CASES = COMPARISON | STEADY | VARIANTS | SUSTAINED | YCSB
