"""The cases. Each takes the command line's options, and returns its figures."""

import json
from functools import partial
from pathlib import Path

import hardware
from aged import aged
from cluster import NODES, USUAL_CORES, Cluster
from report import USER_BYTES
from copies import copies
from following import following
from frozen import failover
from rivals import Kafka, Peer
from search import search
from sustained import SUSTAINED, YCSB
from system import Flotilla

ROOT = Path(__file__).resolve().parents[2]


def cores_per_node(options):
    return options.cores_per_node or USUAL_CORES


def first_rate(options, usual):
    return options.rate or usual * cores_per_node(options) // USUAL_CORES


def rival(system, shards, start, options, **setup):
    return search(system(options, shards, **setup), first_rate(options, start))


def flotilla(workload, shards, start, options, **setup):
    workload = ROOT / f"workloads/{workload}.toml" if workload not in USER_BYTES else workload
    return search(Flotilla(options, shards, workload, **setup), first_rate(options, start))


def frozen(system, shards, options, **setup):
    return failover(system(options, shards, **setup))


def followed(system, shards, options, **setup):
    return following(system(options, shards, **setup))


def etcd_watches(options):
    etcd = Etcd(options, 1, job="watches")
    with etcd.running():
        return etcd.greeting


def verdict(report):
    wrong = report["wrong_answers"]
    return {"failed": f"{wrong} wrong answers"} if wrong else {}


def baseline(workload, shards, start, options):
    return flotilla(workload, shards, start, options, binary=options.baseline)


def doubled_cores(workload, shards, start, options):
    return flotilla(workload, shards, start, options, cores_per_node=2 * cores_per_node(options))


def bounded_memory(options):
    config = f'memory = "{options.memory_mib} MiB"'
    figures = flotilla("chat", 40_000, 60_000, options, config=config)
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


Dragonboat, Etcd, JetStream = (partial(Peer, name) for name in ("dragonboat", "etcd", "jetstream"))

# A search is given the workload or system, the shards, and a rate that is likely to hold.
COMPARISON = {
    "kafka-12": partial(rival, Kafka, 12, 400_000),
    "kafka-nosync-12": partial(rival, Kafka, 12, 800_000, syncs=False),
    "puts-12": partial(flotilla, "puts", 12, 225_000),
    "jetstream-12": partial(rival, JetStream, 12, 15_000),
    "jetstream-nosync-12": partial(rival, JetStream, 12, 60_000, syncs=False),
    "kafka-400": partial(rival, Kafka, 400, 3_000),
    "kafka-nosync-400": partial(rival, Kafka, 400, 60_000, syncs=False),
    "dragonboat-400": partial(rival, Dragonboat, 400, 20_000),
    "puts-400": partial(flotilla, "puts", 400, 225_000),
    "jetstream-400": partial(rival, JetStream, 400, 6_000),
    "jetstream-nosync-400": partial(rival, JetStream, 400, 30_000, syncs=False),
    "kafka-4000": partial(rival, Kafka, 4_000, 2_000),
    "kafka-nosync-4000": partial(rival, Kafka, 4_000, 4_000, syncs=False),
    "dragonboat-4000": partial(rival, Dragonboat, 4_000, 4_000),
    "puts-4000": partial(flotilla, "puts", 4_000, 225_000),
    "jetstream-4000": partial(rival, JetStream, 4_000, 3_000),
    "jetstream-nosync-4000": partial(rival, JetStream, 4_000, 10_000, syncs=False),
    "etcd": partial(rival, Etcd, 1, 8_000),
    "puts-40000": partial(flotilla, "puts", 40_000, 150_000),
    "baseline-puts-400": partial(baseline, "puts", 400, 200_000),
    "chat-40000": partial(flotilla, "chat", 40_000, 100_000),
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
    "3-reads": partial(flotilla, "chat-3-reads", 40_000, 60_000),
    "7-reads": partial(flotilla, "chat-7-reads", 40_000, 30_000),
    "flat": partial(flotilla, "chat-flat", 40_000, 80_000),
    "4k-records": partial(flotilla, "chat-4k-records", 40_000, 20_000),
    "1000-followers": partial(flotilla, "chat-1000-followers", 40_000, 60_000),
    "unary": partial(flotilla, "chat", 40_000, 15_000, flags=["--unary"]),
    "tls": partial(flotilla, "chat", 40_000, 100_000, secure=True),
}
FAILOVER = {
    "puts-frozen": partial(frozen, Flotilla, 12),
    "kafka-frozen": partial(frozen, Kafka, 12, also=["failover"]),
    "jetstream-frozen": partial(frozen, JetStream, 12),
    "dragonboat-frozen": partial(frozen, Dragonboat, 12),
    "etcd-frozen": partial(frozen, Etcd, 1),
}
FOLLOWING = {
    "appends-followed": partial(followed, Flotilla, 12, workload=ROOT / "workloads/followed.toml"),
    "kafka-followed": partial(followed, Kafka, 12, rooms=10_000),
    "jetstream-followed": partial(followed, JetStream, 12, rooms=10_000),
    "etcd-followed": partial(followed, Etcd, 1, rooms=10_000),
}
GROUPS = {"comparison": COMPARISON, "failover": FAILOVER, "following": FOLLOWING, "steady": STEADY,
          "variants": VARIANTS, "sustained": SUSTAINED, "ycsb": YCSB}
CASES = COMPARISON | FAILOVER | FOLLOWING | STEADY | VARIANTS | SUSTAINED | YCSB
CASES |= {"aged": aged, "copies": copies, "etcd-watches": etcd_watches}
