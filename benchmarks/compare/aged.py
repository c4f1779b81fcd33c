"""The case of a store that is ten times larger than memory, where nearly every read finds data. It needs root."""

# mypy: allow-untyped-calls

import json
import os
import time
from argparse import Namespace
from collections.abc import Callable
from pathlib import Path
from typing import Any

from cluster import NODES, Cluster
from sustained import CHAT, HOUR, append, capped, measure, rate_of, workload_file

CAP_MIB, CORES_PER_NODE, MOST_CORES_FOR_FILL = 1024, 2, 8
RECORDS, RECORD_BYTES, CURSORS, CURSOR_BYTES = 20, 200, 16, 32
FIRST_RATE_PER_CORE, RATE_STEP, MOST_STEPS = 10_000, 1.25, 10
Figures = dict[str, Any]


def fill(cluster: Cluster, rooms: int) -> Path:
    """Gives every room all its cursors, and some twenty records that arrive far apart. Returns `chat` for those rooms."""
    # Trims that removed anything would soon make the busier rooms young again.
    text = CHAT.replace("count = 10_000_000", f"count = {rooms}").replace('older_than = "1m"', 'older_than = "1day"')
    chat: Path = workload_file(cluster, "chat-aged", f"{text}\n[preload]\nsize = {CURSOR_BYTES}\n")
    cluster.bench(chat, 0, 0, 1, limit_s=HOUR)
    append(cluster, rooms, RECORD_BYTES, rooms * RECORDS * RECORD_BYTES, 4 * cluster.cores_per_node * cluster.size)
    return chat


def restart_on(cluster: Cluster, cores_per_node: int) -> float:
    """Kills the nodes, and starts each on the first few of its cores. Returns the seconds until all shards had leaders."""
    for node, pid in zip(cluster.nodes, cluster.pids):
        node["argv"][2] = ",".join(map(str, sorted(os.sched_getaffinity(pid))[:cores_per_node]))
    cluster.cores_per_node = cores_per_node
    return float(cluster.crash_and_restart())


def step(cluster: Cluster, chat: Path, rate: int) -> Figures:
    figures, run = measure(cluster, chat, rate, cluster.options.duration or 60, "--skip-preload", warmup_s=10)
    kept = ("rate", "held", "median_window_p99_ms", "worst_window_p99_ms", "errors", "reads_found", "cpu_us",
            "disk_bytes_per_user_byte", "state_mb", "rss_mb", "failed")
    result = {key: figures[key] for key in kept if key in figures}
    result["disk_reads_per_lookup"] = round(run.count("lookup_disk_reads") / max(1, run.count("lookups")), 2)
    print(json.dumps(result), file=cluster.options.log, flush=True)
    return result


def climb(first_rate: int, try_rate: Callable[[int], Figures]) -> list[Figures]:
    """Raises the rate until two steps in a row miss. The first finds every cache empty, and its miss does not count."""
    steps = [try_rate(first_rate)]
    while len(steps) < MOST_STEPS and (len(steps) < 3 or steps[-1]["held"] or steps[-2]["held"]):
        steps.append(try_rate(round(first_rate * RATE_STEP ** (len(steps) - 1))))
    return steps


def aged(options: Namespace) -> Figures:
    cap_mib, cores_per_node = options.cap_mib or CAP_MIB, options.cores_per_node or CORES_PER_NODE
    total_bytes = options.fill_gb * 1e9 if options.fill_gb else 10 * (cap_mib << 20)
    rooms = int(total_bytes) // (RECORDS * RECORD_BYTES + CURSORS * CURSOR_BYTES)
    # The fill is not measured, so it takes what cores there are.
    spare_cores = (len(os.sched_getaffinity(0)) - options.load_cores) // NODES
    filling = Namespace(**vars(options) | {"cores_per_node": max(cores_per_node, min(MOST_CORES_FOR_FILL, spare_cores))})
    # What the nodes need for more replicas would leave so low a cap no cache at all.
    with capped(filling, shards=4000, cap_mib=cap_mib) as cluster:
        began = time.monotonic()
        chat = fill(cluster, rooms)
        figures = {"rooms": rooms, "fill_s": time.monotonic() - began}
        figures["fill_disk_bytes_per_user_byte"] = cluster.own_written_bytes() / total_bytes
        figures["restart_s"] = restart_on(cluster, cores_per_node)
        print(json.dumps(figures), file=options.log, flush=True)
        steps = climb(rate_of(cluster, FIRST_RATE_PER_CORE), lambda rate: step(cluster, chat, rate))
    held = max((it["rate"] for it in steps if it["held"]), default=0)
    failed = next(({"failed": it["failed"]} for it in steps if "failed" in it), {})
    return {**figures, "holding_rate": held, "steps": steps, **failed}
