"""One node of three falls silent at 70% of the full rate, and returns a minute later."""

# The harness has no annotations.
# mypy: allow-untyped-calls

import shutil
import time
from typing import Any, NamedTuple

import harness
from harness import MB, Cluster, detail, holding_rate, report

SHARDS = 40_000
MEMORY_CAP = 2560 << 20
LOAD_SHARE = 0.7
WINDOW_S = 10
# Of the load. So the first window is of a healthy cluster, and the failure has the second to itself.
FAILS_AT_S = 12
SAMPLE_EVERY_S = 3
TARGET_P99_MS = 25
TARGET_STALL_MS = 1000
# What `--verbose` shows of each node: a heading, a metric, its unit, and whether it is a counter.
COLUMNS = [
    ("cpu%", "process_cpu_seconds", 0.01, True),
    ("loops", "loops", 1, False),
    ("leads", "leaders", 1, False),
    ("visits/k", "ordinary_path_visits", 1000, True),
    ("lookups/k", "lookups", 1000, True),
    ("pressure%", "storage_pressure", 0.01, False),
    ("catch-up/MB", "catch_up_received_bytes", MB, True),
    ("behind", "catch_up_shards", 1, False),
]


class Sample(NamedTuple):
    at: float
    metrics: list[dict[str, float]]
    status: dict[str, Any] | None

    def is_whole(self) -> bool:
        return self.status is not None and self.status["under_replicated"] + self.status["moving"] == 0

    def is_balanced(self) -> bool:
        return all(abs(node.get("leaders", 0) - SHARDS / 3) <= SHARDS / 30 for node in self.metrics)


def watch(cluster: Cluster, until: float, asks_status: bool = False) -> list[Sample]:
    samples = []
    while (now := time.time()) < until:
        metrics: list[dict[str, float]] = [it.metrics() if it.process.poll() is None else {} for it in cluster.nodes]
        samples.append(Sample(now, metrics, cluster.status() if asks_status else None))
        time.sleep(max(0, min(now + SAMPLE_EVERY_S, until) - time.time()))
    return samples


def worse_p99(period: dict[str, float]) -> float:
    return max(period["write_p99_ms"], period["read_p99_ms"])


def show(samples: list[Sample], result: dict[str, Any]) -> None:
    detail("second, p50, p99, errors |", " | ".join(column[0] for column in COLUMNS))
    for before, sample in zip(samples, samples[1:]):
        cells = []
        for _, name, unit, is_counter in COLUMNS:
            values = [node.get(name, 0) for node in sample.metrics]
            if is_counter:
                gains = (new - old.get(name, 0) for old, new in zip(before.metrics, values))
                values = [max(0, gain) / (sample.at - before.at) for gain in gains]
            cells.append(" ".join(f"{value / unit:.0f}" for value in values))
        first, end = (max(0, round(it.at - result["started_unix_ms"] / 1000)) for it in (before, sample))
        for second in result["seconds"][first:end]:
            figures = f"{second['start_s']:3} {second['write_p50_ms']:.0f} {worse_p99(second):.0f} {second['errors']}"
            detail(" | ".join([figures, *cells]))


def come_back(what: str, keeps_disk: bool) -> None:
    options: Any = harness.options
    rate = LOAD_SHARE * holding_rate(3, SHARDS)
    seconds = WINDOW_S + options.away + options.back
    cap = None if options.no_cgroups else MEMORY_CAP
    with Cluster(3, SHARDS, memory_cap=cap, memory=MEMORY_CAP * 7 // 8) as cluster:
        cluster.settle()
        load, node = cluster.load(rate, seconds, warmup=3), cluster.nodes[2]
        began = time.time()
        samples = watch(cluster, began + FAILS_AT_S)
        node.cut_off()
        node.kill()
        if not keeps_disk:
            shutil.rmtree(node.dir)
            shutil.rmtree(node.tmpfs, ignore_errors=True)
        samples += watch(cluster, began + FAILS_AT_S + options.away)
        node.reconnect()
        node.start()
        returned = time.time()
        since = watch(cluster, began + seconds, asks_status=True)
        result = load.result()
    show(samples + since, result)

    def time_until(moments: list[float]) -> str:
        return f"after {moments[0] - returned:.0f} s" if moments else "not yet"

    whole, balanced = [it.at for it in since if it.is_whole()], [it.at for it in since if it.is_balanced()]
    leaderless = max(it.status["leaderless"] for it in since if it.status)
    p99s = [worse_p99(window) for window in result["windows"]]
    failure = FAILS_AT_S // WINDOW_S
    stall = result["windows"][failure]["longest_stall_ms"]
    report(f"{what}, failure", f"longest stall {stall:.0f} ms", f"{TARGET_STALL_MS} ms", stall <= TARGET_STALL_MS)
    report(
        f"{what}, {rate:.0f} writes/s on {cluster.cores_each} cores a node",
        f"each window's p99 {' '.join(f'{p99:.0f}' for p99 in p99s)} ms; {result['errors']} errors; "
        f"whole {time_until(whole)}, balanced {time_until(balanced)}; at most {leaderless} called leaderless",
        f"{TARGET_P99_MS} ms in all windows but the second, no error, none leaderless",
        max(p99s[:failure] + p99s[failure + 1:]) <= TARGET_P99_MS
        and bool(whole and balanced) and result["errors"] + leaderless == 0,
    )
    detail(result["errors_by_kind"])


def return_with_disk() -> None:
    """A node with 40,000 replicas is away for a minute, at 70% of the full rate."""
    come_back("return-with-disk", keeps_disk=True)


def return_emptied() -> None:
    """The same, but it returns with an empty disk."""
    come_back("return-emptied", keeps_disk=False)


DRILLS = [return_with_disk, return_emptied]
