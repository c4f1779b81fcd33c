"""The cases that run for minutes, on nodes whose memory is capped, page cache included. They need root."""

import contextlib
import json
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import report
from cluster import MB, NODES, Cluster, memory_cgroup, stop
from sampler import stored_bytes

ROOT = Path(__file__).resolve().parents[2]
CHAT = (ROOT / "workloads/chat.toml").read_text()
WARMUP_S, TEN_MINUTES, HOUR = 30, 600, 3600
CAP_MIB = 2560
# Should the disk run out, the nodes refuse writes while the machine still has room.
CONFIG = 'disk_reserve = "3 GiB"\n'


@contextlib.contextmanager
def capped(options, shards=40_000, cap_mib=CAP_MIB, cores_per_node=2, size=NODES, secure=False):
    with contextlib.ExitStack() as stack:
        limit_bytes = (options.cap_mib or cap_mib) << 20
        cgroups = [stack.enter_context(memory_cgroup(node, limit_bytes)) for node in range(size)]
        config = CONFIG + "".join(f"{setting}\n" for setting in options.settings)
        cluster = stack.enter_context(Cluster(
            options, options.shards or shards, cores_per_node=options.cores_per_node or cores_per_node,
            config=config, size=size, secure=secure,
        ))
        cluster.restart_in(cgroups)
        yield cluster


def rate_of(cluster, per_core):
    return cluster.options.rate or per_core * cluster.cores_per_node * cluster.size


def workload_file(cluster, name, text):
    (file := cluster.dir / f"{name}.toml").write_text(text)
    return file


def measure(cluster, workload, rate, seconds, *flags, warmup_s=WARMUP_S):
    """Leaves each node's samples, and a table of the windows, beside the log."""
    kept = Path(cluster.options.log.name)
    files = [kept.with_suffix(f".node{node['id']}.jsonl") for node in cluster.nodes]
    with contextlib.ExitStack() as stack:
        for node, pid, file in zip(cluster.nodes, cluster.pids, files):
            sampler = ["taskset", "-c", cluster.load_cores, sys.executable, Path(__file__).with_name("sampler.py")]
            sampler += [str(pid), node["http"], node["data_dir"]]
            output = stack.enter_context(open(file, "w"))
            stack.callback(stop, subprocess.Popen(sampler, stdout=output, env=cluster.admin_env))
        result = cluster.bench(workload, rate, warmup_s, seconds, *flags)
    run = report.Run([result], list(map(report.Node, files)))
    with open(kept.with_suffix(".txt"), "a") as table:
        print(run.table(), file=table)
    wrong = {"failed": f"{result['wrong_answers']} wrong answers"} if result["wrong_answers"] else {}
    return run.figures() | wrong, run


def live_mb(cluster):
    """The size of a backup, which holds the live data and the remembered ids. None if there is no room for one."""
    backup, state_bytes = cluster.dir / "backup", stored_bytes(f"{cluster.nodes[0]['data_dir']}/state")
    if cluster.options.no_backup or shutil.disk_usage(cluster.dir).free < state_bytes + (6 << 30):
        return None
    cluster.admin("backup", backup, "--rate", "10GiB")
    return stored_bytes(backup) / MB


def hold(workload, per_core, seconds, options, **setup):
    with capped(options, **setup) as cluster:
        figures, _ = measure(cluster, workload, rate_of(cluster, per_core), options.duration or seconds)
        live = live_mb(cluster)
        return figures | {"live_mb": live, "state_per_live": live and figures["state_mb"] / live}


def append(cluster, rooms, size, total_bytes, mb_per_s):
    """Spreads records evenly over the first rooms, in runs of 20 s at most, until enough were acknowledged."""
    text = f'arrivals = "even"\n[rooms]\ncount = {rooms}\n[[writes]]\nop = "append"\nsize = {size}\n'
    file, rate = workload_file(cluster, "appends", text), mb_per_s * MB / size
    while total_bytes > 0:
        seconds = min(20, int(total_bytes / size / rate) + 1)
        done = cluster.bench(file, rate, 0, seconds, "--probe-interval", "1h")["writes_per_s"]
        if done < rate / 100:
            raise RuntimeError("the cluster takes no more")
        total_bytes -= done * seconds * size


def aged(options):
    """Every room has all its cursors, and some twenty records that arrived far apart."""
    cap_mib, record_bytes, room_bytes = options.cap_mib or 1024, 200, 20 * 200 + 16 * 32
    rooms = int(options.fill_gb * 1e9 if options.fill_gb else 10 * (cap_mib << 20)) // room_bytes
    # What the nodes need for their replicas would otherwise leave so low a cap no cache at all.
    with capped(options, shards=4000, cap_mib=cap_mib) as cluster:
        text = CHAT.replace("count = 10_000_000", f"count = {rooms}") + "\n[preload]\nsize = 32\n"
        chat = workload_file(cluster, "chat-aged", text)
        cluster.bench(chat, 0, 0, 1, limit_s=HOUR)
        append(cluster, rooms, record_bytes, rooms * 20 * record_bytes, 4 * cluster.cores_per_node * cluster.size)
        seconds = options.duration or TEN_MINUTES
        return measure(cluster, chat, rate_of(cluster, 17_500), seconds, "--skip-preload")[0] | {"rooms": rooms}


def trim(options):
    """Nine tenths of a store are trimmed at once, while `chat` goes on."""
    rooms, total_bytes, trim_at_s = 1000, (options.fill_gb or 5) * 1e9, 20
    with capped(options, shards=4000) as cluster, ThreadPoolExecutor(8) as pool:
        def newest(room):
            return cluster.admin("read", f"bench-{room}", "messages", "--latest", 1)["records"][0]["position"]

        def trim_room(room, position):
            cluster.admin("trim", f"bench-{room}", "messages", "--before", position)

        append(cluster, rooms, 4000, 0.9 * total_bytes, 50)
        positions = list(pool.map(newest, range(rooms)))
        append(cluster, rooms, 4000, 0.1 * total_bytes, 50)
        # `chat` would trim the busiest of these rooms by itself.
        chat = workload_file(cluster, "chat", CHAT.replace('older_than = "1m"', 'older_than = "1day"'))
        rate = rate_of(cluster, 5000)
        load = pool.submit(measure, cluster, chat, rate, options.duration or 200, warmup_s=0)
        time.sleep(trim_at_s)
        began = time.time()
        list(pool.map(trim_room, range(rooms), positions))
        trimming_s, (figures, run) = time.time() - began, load.result()

    def seconds_until_back(node):
        """Until nine tenths of what was trimmed are gone. The values written since are allowed for."""
        before = node.most(began - 2, began, lambda it: it["state_bytes"])
        for sample in node.samples:
            since = sample["time"] - began
            if since > 0 and sample["state_bytes"] - since * rate * report.USER_BYTES["chat"] < before - 0.81 * total_bytes:
                return since
        return float("inf")

    back_s = max(map(seconds_until_back, run.nodes))
    return figures | {"trimming_s": trimming_s, "space_back_s": back_s if back_s < float("inf") else None}


def fill(options):
    """One node is filled in four steps. After each it serves `chat`, and is killed and started again."""
    step_bytes, steps = (options.fill_gb or 40) * 1e9 / 4, []
    with capped(options, shards=400, cap_mib=1907, cores_per_node=4, size=1) as cluster:
        for _ in range(4):
            began, written = time.time(), cluster.own_written_bytes()
            append(cluster, 10_000_000, 1500, step_bytes, 100)
            step = {"fill_mb_per_s": step_bytes / MB / (time.time() - began)}
            step["fill_disk_bytes_per_user_byte"] = (cluster.own_written_bytes() - written) / step_bytes
            figures, _ = measure(cluster, "chat", options.rate or 20_000, options.duration or 30, warmup_s=5)
            kept = "state_mb", "rss_mb", "worst_window_p99_ms", "errors", "cpu_us", "disk_bytes_read_per_write", "failed"
            step |= {key: figures[key] for key in kept if key in figures}
            steps.append(report.rounded(step | {"restart_s": cluster.crash_and_restart()}))
            print(json.dumps(steps[-1]), file=options.log, flush=True)
    return {"steps": steps} | next(({"failed": step["failed"]} for step in steps if "failed" in step), {})


def ycsb(mix, per_core, options):
    """`--fill-gb` scales the preload."""
    size = ["--preload", f"{options.fill_gb}GB"] if options.fill_gb else []
    with capped(options) as cluster:
        cluster.bench(mix, 0, 0, 1, *size, limit_s=HOUR)
        return measure(cluster, mix, rate_of(cluster, per_core), options.duration or 120, "--skip-preload", *size)[0]


# Each is given the writes/s for each core that it tries unless there is a `--rate`.
SUSTAINED = {
    "sustained-chat": partial(hold, "chat", 35_000, TEN_MINUTES),
    "sustained-chat-4": partial(hold, "chat", 35_000, TEN_MINUTES, cores_per_node=4),
    "sustained-tls": partial(hold, "chat", 30_000, TEN_MINUTES, secure=True),
    "sustained-steady": partial(hold, "chat-steady", 35_000, TEN_MINUTES),
    "steady-hour": partial(hold, "chat-steady", 25_000, HOUR),
    "aged": aged,
    "trim": trim,
    "fill": fill,
}
YCSB = {
    "ycsb-a": partial(ycsb, "ycsb-a", 4000),
    "ycsb-b": partial(ycsb, "ycsb-b", 500),
    "ycsb-e": partial(ycsb, "ycsb-e", 50),
    "ycsb-f": partial(ycsb, "ycsb-f", 3000),
}
