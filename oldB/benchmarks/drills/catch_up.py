"""Moving data to a node while the cluster is in use."""

import shutil
import statistics
import time
from pathlib import Path

import harness
from harness import CHAT, MB, Cluster, detail, holding_rate, report, spread, wait_until

BIG_ROOM = '[rooms]\ncount = 1\n[[writes]]\nop = "append"\nsize = 10000\n'
# Chat's records and cursors, a dozen to a write.
FILL = f"""
rooms = {{ count = 100_000, keys = 16 }}
[[writes]]
op = "batch"
writes = [{'{ op = "append", size = 200 },' * 8} {'{ op = "overwrite", size = 32 },' * 4}]
"""
LARGE_VALUES = """
rooms = { count = 1000, keys = 4 }
[[writes]]
op = "overwrite"
size = 65536
"""
FEW_BYTES = 'rooms = { count = 100_000 }\n[[writes]]\nop = "append"\nsize = 24\n'
BUSY_SHARD = 'arrivals = "even"\n[rooms]\ncount = 100\n[[writes]]\nop = "{}"\nsize = 4000\n'
FILL_WRITES, FILL_RATE = 540_000, 12_000


def worst_window(p99s):
    """The worst 10 s, as the mean of its seconds' p99."""
    return max(statistics.mean(p99s[start:start + 10]) for start in range(max(1, len(p99s) - 9)))


def under_load(cluster, rate, is_done, workload=CHAT, limit=180):
    """Keeps the load up until `is_done`. Returns the seconds taken, each one's p99, and the errors."""
    start, load = time.time(), cluster.loads[-1]
    p99s, errors, end = [], 0, None
    while True:
        while load.is_running() and not end:
            end = is_done() and time.time()
            time.sleep(0.3)
        p99s += load.p99s(start, end or time.time())
        errors += load.errors()
        load.show()
        if end:
            return end - start, p99s, errors
        if time.time() > start + limit:
            raise TimeoutError(cluster.status())
        load = cluster.load(rate, 15, workload=workload, warmup=0)


def come_back(what, away, rate=None, workload=CHAT, shards=400, **config):
    rate = rate or holding_rate(3, shards) / 2
    with Cluster(3, shards, **config) as cluster:
        load, node = cluster.load(rate, 8 + away + 20, workload=workload), cluster.nodes[2]
        time.sleep(8)
        killed = time.time()
        node.kill()
        time.sleep(away)
        node.start()
        took, p99s, errors = under_load(cluster, rate, cluster.is_whole, workload, 180 + 2 * away)
        usual, worst = statistics.mean(load.p99s(0, killed - 1)), worst_window(p99s)
        snapshots = node.metric("snapshots_installed")
        targets = {"twice before": worst <= 2 * usual}
        targets |= {"25 ms": worst <= 25} if workload == CHAT else {}
        targets |= {} if "log_cap" in config else {"no snapshot": snapshots == 0}
        report(
            what,
            f"{node.metric('catch_up_received_bytes') / MB:.0f} MB and "
            f"{snapshots:.0f} snapshots in {took:.1f} s; p99 {usual:.1f} ms "
            f"before, {worst:.1f} in the worst 10 s, {spread(p99s, 1)} by second; {errors} errors",
            ", ".join(targets), all(targets.values()),
        )


def catch_up_log():
    """A node is away for 60 s."""
    come_back("catch-up-log", 60)


def catch_up_log_unlimited():
    """The same, with the budget off."""
    come_back("catch-up-log-unlimited", 60, catch_up_budget=False)


def catch_up_snapshots():
    """A node is away for longer than the log reaches back."""
    come_back("catch-up-snapshots", 25, log_cap="256 MiB")


def catch_up_snapshots_unlimited():
    """The same, with the budget off."""
    come_back("catch-up-snapshots-unlimited", 25, log_cap="256 MiB", catch_up_budget=False)


def catch_up_large_values():
    """A node is away for 20 s, while 64 KiB values are written at 50 MB/s."""
    come_back("catch-up-large-values", 20, rate=760, workload=LARGE_VALUES)


def catch_up_four_minutes():
    """A node is away for 4 minutes at 60% of the full rate. It needs about 40 GB of disk."""
    come_back("catch-up-four-minutes", 240, rate=0.6 * holding_rate(3, 40_000), shards=40_000)


def catch_up_after_restart():
    """A node misses a few small writes in each shard of 1 GB in all, and the others restart cleanly."""
    with Cluster(3, 400) as cluster:
        *others, node = cluster.nodes
        fill(cluster)
        cluster.settle()
        node.kill()
        cluster.load(1000, 3, workload=FEW_BYTES, warmup=0).result()
        for other in others:
            other.process.terminate()
            other.process.wait()
            other.start()
            wait_until(other.is_ready)
        node.start()
        wait_until(node.is_ready)
        cluster.settle()
        received = node.metric("catch_up_received_bytes") / MB
        figures = f"{received:.2f} MB and {node.metric('snapshots_installed'):.0f} snapshots"
        report("catch-up-after-restart", figures, "1 MB", received < 1)


def busy_shard():
    """A shard of 400 MB takes 2 MB/s while it is refilled, with a WAL of 64 MiB and 4 MiB/s allowed."""
    with Cluster(3, 1, memory="128 MiB", log_cap="64 MiB", catch_up_rate="4 MiB") as cluster:
        node, workload = cluster.nodes[2], BUSY_SHARD.format("overwrite")
        cluster.load(4000, 25, workload=BUSY_SHARD.format("insert"), warmup=0).result()
        node.kill()
        shutil.rmtree(node.dir)
        cluster.load(500, 15, workload=workload)
        node.start()
        took, p99s, errors = under_load(cluster, 500, cluster.is_whole, workload)
        # The directory is one more.
        snapshots = node.metric("snapshots_installed") - 1
        report(
            "busy-shard",
            f"{node.metric('catch_up_received_bytes') / MB:.0f} MB and {snapshots:.0f} snapshots in "
            f"{took:.1f} s; p99 {spread(p99s, 1)} ms by second; {errors} errors",
            "one snapshot", snapshots == 1,
        )


def big_shard():
    """The memory that it takes to send and to receive a shard of 1 GB."""
    with Cluster(3, 1, log_cap="512 MiB") as cluster:
        *senders, receiver = cluster.nodes
        empty = receiver.memory_mb()
        receiver.kill()
        cluster.load(7000, 15, workload=BIG_ROOM, warmup=0).result()
        time.sleep(2)
        before = [node.memory_mb() for node in senders]
        for node in senders:
            Path(f"/proc/{node.process.pid}/clear_refs").write_text("5")  # Resets the peak.
        receiver.start()
        took = wait_until(lambda: receiver.metric("snapshots_installed") > 0, pause=0.2)
        sending = max(node.memory_mb("VmHWM") - was for node, was in zip(senders, before))
        receiving = receiver.memory_mb("VmHWM") - empty
        report(
            "big-shard",
            f"{receiver.metric('catch_up_received_bytes') / MB:.0f} MB in {took:.1f} s; "
            f"{sending:.0f} MB more on the sender, {receiving:.0f} on the receiver",
            "128 MB", max(sending, receiving) <= 128,
        )


def fill(cluster):
    """With about 1 GB, whatever the cluster refuses on the way."""
    while (left := FILL_WRITES - cluster.total("writes")) > FILL_RATE:
        cluster.load(FILL_RATE, int(left / FILL_RATE), workload=FILL, warmup=0).result()


def refill_once(cluster, rate):
    """Empties the last node. Returns the MB/s from its first byte of snapshots until it has installed
    them all, and the CPU seconds for each GB meanwhile: of the senders, and of the receiver."""
    *senders, receiver = cluster.nodes
    receiver.kill()
    shutil.rmtree(receiver.dir)
    load = rate and cluster.load(rate, 25, warmup=3)
    time.sleep(5 if rate else 0)
    receiver.start()
    wait_until(lambda: receiver.metric("catch_up_received_bytes") > 0, pause=0.02)
    start, before = time.time(), [node.cpu_seconds() for node in cluster.nodes]
    # The directory is one more.
    took = wait_until(lambda: receiver.metric("snapshots_installed") > cluster.shards, 300, 0.1)
    *sending, receiving = (node.cpu_seconds() - was for node, was in zip(cluster.nodes, before))
    gb = receiver.metric("catch_up_received_bytes") / MB / 1000
    wait_until(cluster.is_whole, pause=0.2)
    detail(f"{gb:.2f} GB in {took:.1f} s, whole after {time.time() - start:.1f} s")
    figures = {"MB/s": 1000 * gb / took}
    if not load:
        return figures | {"CPU s/GB to send": sum(sending) / gb, "to receive": receiving / gb}
    load.show()
    return figures | {
        "ms p99 before": statistics.mean(load.p99s(0, start - 3)),
        "during": statistics.mean(load.p99s(start, start + took)),
        "errors": load.errors(),
    }


def report_refills(what, cluster, rate=0):
    runs = [refill_once(cluster, rate) for _ in range(min(3, harness.options.runs))]
    figures = ", ".join(f"{spread([run[name] for run in runs], 1)} {name}" for name in runs[0])
    met = statistics.median(run["MB/s"] for run in runs) >= 300
    report(what, figures, None if rate else "300 MB/s", met)


def refill_small():
    """An emptied node is refilled with 10,000 shards of 100 KB: idle, and then at half capacity."""
    rate = holding_rate(3, 10_000) / 2
    with Cluster(3, 10_000) as cluster:
        fill(cluster)
        report_refills("refill-small", cluster)
        report_refills("refill-small, under load", cluster, rate)


def refill_large():
    """An emptied node is refilled with one shard of 1 GB."""
    with Cluster(3, 1) as cluster:
        fill(cluster)
        report_refills("refill-large", cluster)


def refill_spread():
    """One node of 9 is emptied, and then one dies. Each may receive 8 MiB/s, as if it held far more."""
    with Cluster(9, 1200, catch_up_rate="8 MiB", dead_after="5s") as cluster:
        def seconds_until_restored():
            wait_until(lambda: cluster.status()["under_replicated"] > 0)
            return wait_until(lambda: cluster.status()["under_replicated"] == 0, pause=0.2)

        fill(cluster)
        node = cluster.nodes[-1]
        node.kill()
        shutil.rmtree(node.dir)
        node.start()
        emptied = seconds_until_restored()
        wait_until(lambda: node.metric("replicas") > 300 and cluster.is_whole(), pause=0.5)
        node.kill()
        dead = seconds_until_restored() - 5
        figures = f"three copies after {emptied:.1f} s; for a dead node {dead:.1f} s after `dead_after`"
        report("refill-spread", figures, "as fast as for a dead node", emptied <= 1.25 * dead)


def report_move(what, cluster, took, p99s, errors):
    nodes = [node for node in cluster.status()["nodes"] if node["up"]]
    replicas = [node["replicas"] for node in nodes]
    mean, worst = 3 * cluster.shards / len(nodes), worst_window(p99s)
    report(
        what,
        f"{took:.1f} s; p99 {worst:.1f} ms in the worst 10 s, {spread(p99s, 1)} by second; "
        f"{errors} errors; {min(replicas)}-{max(replicas)} replicas a node",
        "25 ms, within 10%", worst <= 25 and all(abs(count - mean) <= mean / 10 for count in replicas),
    )


def resize():
    """From 3 nodes to 12 and back to 6, at half the rate that 3 hold."""
    rate = holding_rate(3, 400) / 2
    with Cluster(3, 400, room_for=12) as cluster:
        def has_settled_on(count):
            status = cluster.status()
            nodes = status["nodes"]
            in_place = all(0 < node["replicas"] == node["target_replicas"] for node in nodes)
            return len(nodes) == count and in_place and not status["moving"]

        cluster.load(rate, 20, warmup=10)
        for _ in range(9):
            cluster.add_node()
        report_move("grow", cluster, *under_load(cluster, rate, lambda: has_settled_on(12)))
        cluster.load(rate, 15)
        cluster.admin("decommission", "--no-wait", *(node.addr for node in cluster.nodes[6:]))
        report_move("shrink", cluster, *under_load(cluster, rate, lambda: has_settled_on(6)))


def rebuild():
    """A node dies for good after 20 s of load. The time includes the 5 s of `dead_after`."""
    rate = holding_rate(9, 1200) / 2
    with Cluster(9, 1200, dead_after="5s") as cluster:
        cluster.load(rate, 25, warmup=20)
        cluster.nodes[-1].kill()
        time.sleep(1)
        took, p99s, errors = under_load(cluster, rate, cluster.is_whole)
        moved = cluster.total("catch_up_received_bytes") / MB
        report_move(f"rebuild, {moved:.0f} MB", cluster, took + 1, p99s, errors)


DRILLS = [
    catch_up_log, catch_up_log_unlimited, catch_up_snapshots, catch_up_snapshots_unlimited,
    catch_up_large_values, catch_up_four_minutes, catch_up_after_restart, busy_shard,
    big_shard, refill_small, refill_large, refill_spread, resize, rebuild,
]
