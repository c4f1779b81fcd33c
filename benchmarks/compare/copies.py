"""The case that times bulk reads: the replay of one log from its start, the rebuild of an emptied node, and a restore. It needs root."""

# mypy: allow-untyped-calls

import shutil
import subprocess
import time
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor

from cluster import MB, Cluster
from sampler import scrape
from sustained import append, capped

ROOM_BYTES, LOG_BYTES, LIMIT_S = 4000, 40e6, 300
LOAD_RATE, LOAD_S = 15_000, 30


def replay_mb_per_s(cluster: Cluster, records: int, record_bytes: int, first: int) -> float:
    """The command prints once it has read them all, so it is timed to its first byte."""
    command = [cluster.binary, "read", "bench-0", "messages", "--from", str(first), "--limit", str(records)]
    began = time.monotonic()
    with subprocess.Popen([*command, "--addr", cluster.nodes[0]["addr"]], stdout=subprocess.PIPE) as reader:
        if not reader.stdout or not reader.stdout.read(1):
            raise RuntimeError("the log could not be read")
        seconds = time.monotonic() - began
        reader.kill()
    return float(records * record_bytes / MB / seconds)


def rebuild(cluster: Cluster) -> dict[str, float]:
    """Empties the last node, and times it from its start until no shard lacks a replica."""
    def total(name: str, nodes: slice, if_down: float = 0) -> float:
        return sum((scrape(node["http"]) or {}).get(name, if_down) for node in cluster.nodes[nodes])

    senders, receiver, everyone, cpu = slice(-1), slice(-1, None), slice(None), "process_cpu_seconds"
    cluster.processes[-1].kill()
    cluster.processes[-1].wait()
    shutil.rmtree(cluster.nodes[-1]["data_dir"])
    began, senders_cpu_s = time.monotonic(), total(cpu, senders)
    cluster.processes[-1] = cluster.start_in_cgroup(cluster.nodes[-1], cluster.cgroups[-1])
    samples = []
    while not total("catch_up_received_bytes", receiver) or total("under_replicated", everyone, 1):
        if time.monotonic() > began + LIMIT_S:
            raise RuntimeError("the rebuild did not end")
        time.sleep(0.1)
        samples.append((time.monotonic(), total("catch_up_received_bytes", receiver) / MB))
    seconds, mb = time.monotonic() - began, total("catch_up_received_bytes", receiver) / MB
    # A small store's whole time is much of it the node's start, and the changes of membership at the end.
    early, late = (next(it for it in samples if it[1] >= share * mb) for share in (0.1, 0.9))
    return {"mb": mb, "mb_per_s": mb / seconds, "middle_mb_per_s": (late[1] - early[1]) / max(late[0] - early[0], 0.1),
            "sending_cpu_s_per_gb": (total(cpu, senders) - senders_cpu_s) / mb * 1000,
            "receiving_cpu_s_per_gb": total(cpu, receiver) / mb * 1000}


def restore(cluster: Cluster, options: Namespace) -> float:
    """Backs the cluster up and ends it. Returns the seconds that a restore into a new one takes, its check of the backup included."""
    cluster.admin("backup", cluster.dir / "backup", "--rate", "10GiB")
    for node, process in zip(cluster.nodes, cluster.processes):
        process.kill()
        process.wait()
        shutil.rmtree(node["data_dir"])
    with Cluster(options, cluster.shards, cores_per_node=cluster.cores_per_node, config=cluster.config) as new:
        new.restart_in(cluster.cgroups)
        began = time.monotonic()
        new.admin("restore", cluster.dir / "backup", "--rate", "10GiB")
        return time.monotonic() - began


def copies(options: Namespace) -> dict[str, object]:
    total_bytes = (options.fill_gb or 8) * 1e9
    figures: dict[str, object] = {}
    with capped(options, shards=400, cores_per_node=4) as cluster, ThreadPoolExecutor(1) as pool:
        append(cluster, 1, 200, LOG_BYTES, 10)
        middle = cluster.admin("read", "bench-0", "messages", "--latest", 1)["records"][0]["position"]
        append(cluster, 1, 4000, LOG_BYTES, 20)
        append(cluster, int(total_bytes / ROOM_BYTES), 200, total_bytes, 2 * cluster.cores_per_node * cluster.size)
        figures["replay_200_mb_per_s"] = replay_mb_per_s(cluster, int(LOG_BYTES / 200), 200, 0)
        figures["replay_4000_mb_per_s"] = replay_mb_per_s(cluster, int(LOG_BYTES / 4000), 4000, middle + 1)
        figures["idle_rebuild"] = idle = rebuild(cluster)
        load = pool.submit(cluster.bench, "chat", options.rate or LOAD_RATE, 0, options.duration or LOAD_S)
        time.sleep(3)
        figures["loaded_rebuild"] = rebuild(cluster) | {"outlasted_the_load": load.done()}
        report = load.result()
        # What the load added is restored too, but not counted.
        figures["restore_mb_per_s"] = idle["mb"] / restore(cluster, options)
    wrong = {"failed": f"{report['wrong_answers']} wrong answers"} if report["wrong_answers"] else {}
    return figures | {key: report[key] for key in ("write_p99_ms", "errors")} | wrong
