"""Starting, idling and starting again."""

import random
import time

import harness
from harness import MB, Cluster, holding_rate, report, spread, wait_until


def idle():
    """Time until ready, and the cost of doing nothing, at 400 shards and at 40,000."""
    for shards in (400, 40_000):
        with Cluster(3, shards) as cluster:
            time.sleep(5)
            counters, seconds = ("process_cpu_seconds", "frames_sent", "fsyncs"), 10
            read = lambda: [[node.metric(name) for node in cluster.nodes] for name in counters]
            before = read()
            time.sleep(seconds)
            cores, frames, fsyncs = (
                max(new - old for old, new in zip(*pair)) / seconds for pair in zip(before, read())
            )
            memory = max(node.memory_mb() for node in cluster.nodes)
            report(
                f"idle, {shards} shards",
                f"ready in {cluster.ready_s:.1f} s; the worst node takes {cores:.3f} core, "
                f"{memory:.0f} MB, {frames:.1f} frames/s, {fsyncs:.1f} fsyncs/s",
                "15 s, 0.05 core, 400 MB", cluster.ready_s <= 15 and cores <= 0.05 and memory <= 400,
            )


def time_restart(node):
    node.kill()
    node.start()
    return wait_until(node.is_ready, pause=0.01)


def restart():
    """One node is killed under load, and started again."""
    rate, runs = holding_rate(3, 400) / 2, harness.options.runs
    with Cluster(3, 400) as cluster:
        load, times = cluster.load(rate, 4 * runs), []
        for run in range(runs):
            time.sleep(random.uniform(2, 3))
            times.append(time_restart(cluster.nodes[run % 3]))
        load.show()
        figures = f"ready after {spread(times, 2)} s, {runs} runs, {load.errors()} errors"
        report("restart", figures, "2 s", max(times) <= 2)


def restart_all():
    """Every node is killed at once. The longest stall covers the kill, the start and the elections."""
    rate, runs = holding_rate(3, 400) / 2, harness.options.runs
    for shards in (400, 4000):
        with Cluster(3, shards) as cluster:
            stalls, errors = [], 0
            for _ in range(runs):
                load = cluster.load(rate, 5, "--probe-interval", "250ms")
                time.sleep(random.uniform(1, 2))
                killed = time.time()
                for node in cluster.nodes:
                    node.process.kill()
                for node in cluster.nodes:
                    node.process.wait()
                    node.start()
                load.check_covers(killed)
                stalls.append(load.worst("longest_stall_ms") / 1000)
                errors += load.errors()
                load.show()
            figures = f"longest stall {spread(stalls, 2)} s, {runs} runs, {errors} errors"
            report(f"restart-all, {shards} replicas a node", figures, "5 s", max(stalls) <= 5)


def checkpoints():
    """What the size of a checkpoint costs in CPU, and in a restart just before the next one."""
    rate = holding_rate(3, 400) / 2
    for mebibytes in (16, 64, 256):
        size = mebibytes << 20
        with Cluster(3, 400, checkpoint_bytes=size) as cluster:
            steady = cluster.load(rate, 20).result()
            cluster.load(rate, 60, warmup=0)
            node = cluster.nodes[0]
            memory = node.memory_mb("VmHWM")
            wait_until(lambda: 0.85 * size < node.metric("unflushed_bytes") < size, pause=0.01)
            report(
                f"checkpoints of {mebibytes} MiB",
                f"{steady['servers']['cpu_us_per_write']:.1f} us of CPU a write, p99 "
                f"{steady['write_p99_ms']:.1f} ms, {memory:.0f} MB, restart {time_restart(node):.2f} s",
            )


def bounded_log():
    """Two nodes of five are dead: some shards are idle, some lack a follower, some a majority."""
    rate, seconds, cap = holding_rate(3, 400) / 2, harness.options.soak, 512 << 20
    with Cluster(5, 667, room_for=3, log_cap=cap, dead_after="1day") as cluster:
        # Writes that can never commit are left in the shards that lose their majority.
        cluster.load(1000, 3, "--timeout", "1s", warmup=1)
        for node in cluster.nodes[3:]:
            node.kill()
        cluster.loads[-1].process.wait()
        load, alive = cluster.load(rate, seconds, "--avoid-node", 4), cluster.nodes[:3]
        log, memory = 0, []
        while load.is_running():
            log = max(log, *(node.metric("log_bytes") for node in alive))
            memory.append(max(node.memory_mb() for node in alive))
            time.sleep(1)
        tenth = len(memory) // 10
        peaks = [max(memory[tenth * part:][:tenth]) for part in range(10)]
        written = max(node.metric("log_written_bytes") for node in alive)
        report(
            f"bounded-log, {seconds} s at {rate:.0f}/s, {cluster.status()['leaderless']} shards leaderless",
            f"log at most {log / MB:.0f} MB of {written / MB:.0f} written, {load.errors()} errors; "
            f"peak MB in each tenth: {' '.join(f'{peak:.0f}' for peak in peaks)}",
            f"{cap / MB:.0f} MB, second half within 10%", log <= cap and max(peaks[5:]) <= 1.1 * peaks[4],
        )


DRILLS = [idle, restart, restart_all, checkpoints, bounded_log]
