"""Too much work: for one shard, for one disk, or for the cluster."""

import json
import signal
import statistics
import subprocess
import time

import harness
from harness import CHAT, Cluster, holding_rate, report, spread
from leadership import leader_changes

HOT_ROOM = '[rooms]\ncount = 1\n[[writes]]\nop = "append"\nsize = 200\n'
# A follower would take another generator's appends for wrong answers.
UNFOLLOWED_CHAT = CHAT.replace("followed = 1000", "followed = 0")


def hot_shard():
    """The most that a room can take, and what the other shards feel when it is offered more."""
    rate = holding_rate(9, 1200) / 2
    with Cluster(9, 1200) as cluster:
        def flood(appends, seconds):
            return cluster.load(appends, seconds, "--timeout", "1s", workload=HOT_ROOM, warmup=0)

        most = flood(400_000, 4).result()["writes_per_s"]
        hot = flood(1.2 * most, 16)
        others = cluster.load(rate, 10, workload=UNFOLLOWED_CHAT, warmup=4)
        others.show()
        p99 = others.result()["write_p99_ms"]
        report(
            "hot-shard",
            f"{most:.0f} appends/s alone, {hot.result()['writes_per_s']:.0f} among others; "
            f"their p99 is {p99:.1f} ms, with {others.errors()} errors",
            "25 ms", p99 <= 25,
        )


def slow_disk():
    """100 ms are added to every sync of one node."""
    rate = holding_rate(9, 1200) / 2
    with Cluster(9, 1200) as cluster:
        load, node = cluster.load(rate, 30), cluster.nodes[-1]
        node.delay_syncs(100)
        load.show()
        p99s = [window["write_p99_ms"] for window in load.result()["windows"]]
        report(
            "slow-disk",
            f"p99 of each 10 s {' '.join(f'{p99:.1f}' for p99 in p99s)} ms; it leads "
            f"{node.metric('leaders'):.0f} shards; {cluster.total('transfers'):.0f} handovers, {load.errors()} errors",
            "25 ms after the first", max(p99s[1:]) <= 25,
        )


def phases(*each):
    return "".join(f'[[phases]]\nduration = "{seconds}s"\nload = {load}\n' for seconds, load in each)


def seconds_to_recover(seconds, limit_ms=25):
    """Until the last of them whose p99 is over the limit."""
    return max((at for at, second in enumerate(seconds, 1) if second["write_p99_ms"] > limit_ms), default=0)


def overload():
    """Capacity is the most that any steady rate gets through. Then 10 s at twice that, and back to half of what holds."""
    holds = holding_rate(3, 400)

    def run(rate, after_s=0):
        """Returns the writes/s at `rate`, the seconds that followed, and the nodes' figures."""
        with Cluster(3, 400) as cluster:
            workload = CHAT + phases((1, 0.5), (10, rate / holds), (after_s + 1, 0.5))
            load = cluster.load(holds, 11 + after_s, "--threads", len(cluster.load_cores), workload=workload)
            served = statistics.mean(second["writes_per_s"] for second in load.seconds()[2:11])
            harness.detail(f"{served:.0f} of {rate:.0f}; the generator lagged", load.result()["generator_lag_ms"], "ms")
            load.show()
            return served, load.seconds()[11:], load.result()["servers"]

    # Each rate gets a fresh cluster, as the overload does, until two in a row have served no more.
    rate, served = holds, []
    while len(served) < 3 or max(served[-2:]) > max(served[:-2]):
        rate *= 1.2
        served.append(run(rate)[0])
    capacity = max(served)
    useful, after, servers = run(2 * capacity, after_s=8)
    recovery = seconds_to_recover(after)
    report(
        "overload",
        f"{useful / capacity:.0%} of {capacity:.0f} writes/s get through; p99 is back within {recovery} s; "
        f"{servers['elections']:.0f} elections, {servers['largest_rss_mb']:.0f} MB",
        "90%, 2 s", useful >= 0.9 * capacity and recovery <= 2,
    )


def rack_and_slow_node():
    """Of five nodes one is dead, and one runs for 10 ms in every 510. Shards that avoid that one are timed apart."""
    rate = harness.options.holds or 100_000
    with Cluster(5, 1000) as cluster:
        dead, slow = cluster.nodes[3:]
        slow_id = next(node["id"] for node in cluster.status()["nodes"] if node["addr"] == slow.addr)
        dead.kill()
        everyone = cluster.load(rate, 27, workload=UNFOLLOWED_CHAT)
        others = cluster.load(rate / 10, 22, "--avoid-node", slow_id, workload=UNFOLLOWED_CHAT)
        time.sleep(9)
        began = time.time()
        while time.time() < began + 12:
            slow.signal(signal.SIGSTOP)
            time.sleep(0.5)
            slow.signal(signal.SIGCONT)
            time.sleep(0.01)
        others.show()
        everyone.show("writes_per_s")
        before, during = (statistics.median(others.p99s(*period)) for period in [(0, began - 1), (began + 1, began + 11)])
        errors = sum(second["errors"] for second in others.seconds(began))
        report(
            "rack-and-slow-node",
            f"the other shards had {errors} errors; their median second's p99 went from {before:.1f} to {during:.1f} ms, "
            f"and the worst was {max(others.p99s(began, began + 12)):.1f}; all shards had {everyone.errors()} errors",
            "no error, twice the p99", errors == 0 and during <= 2 * before,
        )


def flood_with_reads(cluster, *flags):
    """Returns how its reads ended, or None if it only filled."""
    addrs = ",".join(node.addr for node in cluster.nodes)
    pinned = ["taskset", "-c", ",".join(map(str, cluster.load_cores))]
    command = [*pinned, harness.options.faults, "flood", "-addr", addrs, *flags]
    return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout or "null")


def read_flood():
    """20 s of reads of 1 MiB values on disk, 8,000 at a time for each node, each retried at once."""
    rate = holding_rate(3, 400) / 4
    with Cluster(3, 400, checkpoint_interval="2s") as cluster:
        flood_with_reads(cluster, "-fill", "-duration", "2m")
        cluster.settle()
        load = cluster.load(rate, 36, workload=UNFOLLOWED_CHAT)
        time.sleep(6)
        began, moves = time.time(), cluster.total("transfers") + cluster.total("elections")
        changes = leader_changes(cluster)
        reads = flood_with_reads(cluster, "-duration", "20s")
        harness.detail(dict(leader_changes(cluster) - changes))
        ended, moves = time.time(), cluster.total("transfers") + cluster.total("elections") - moves
        load.show()
        during = load.seconds(began + 1, ended - 1)
        succeeded = statistics.mean(second["writes_per_s"] for second in during) / rate
        limit_ms = max(25, 2 * statistics.median(load.p99s(0, began - 1)))
        recovery = seconds_to_recover(load.seconds(ended + 1), limit_ms)
        report(
            "read-flood",
            f"{succeeded:.1%} of writes succeeded, with {load.errors()} errors and a p99 of {spread(load.p99s(began + 1, ended - 1))} ms; "
            f"{moves:.0f} leaders moved; p99 is back within {recovery} s; the flood's reads were {reads}",
            "99%, no move, 3 s", succeeded >= 0.99 and moves == 0 and recovery <= 3,
        )


def small_node_floods():
    """Nodes with the `memory` that a limit of 200 MiB gives them, under floods of `chat`, large writes and large reads."""
    large = '[rooms]\ncount = 200\n[[writes]]\nop = "overwrite"\nsize = 500000\n'
    floods = {
        "chat": lambda cluster: cluster.load(400_000, 20, "--connections", 16, warmup=0).result(),
        "large writes": lambda cluster: cluster.load(2000, 20, "--connections", 16, workload=large, warmup=0).result(),
        "large reads": lambda cluster: [flood_with_reads(cluster, "-values", "100", *flags) for flags in [["-fill", "-duration", "2m"], []]],
    }
    for name, flood in floods.items():
        with Cluster(3, 400, memory="175 MiB") as cluster:
            flood(cluster)
            peak_mib = max(node.memory_mb("VmHWM") for node in cluster.nodes) * harness.MB / 2**20
            report(f"small-node-floods, {name}", f"the largest node peaked at {peak_mib:.0f} MiB", "200 MiB", peak_mib <= 200)


def cut_off():
    """The CPU of a node that clients reach and its peers do not: with a majority elsewhere, and with none."""
    rate = holding_rate(3, 400) / 2
    for has_majority in True, False:
        with Cluster(3, 400) as cluster:
            load, (*others, node) = cluster.load(rate, 14), cluster.nodes
            node.cut_off_from_peers()
            for other in () if has_majority else others:
                other.signal(signal.SIGSTOP)
            time.sleep(3)
            before = node.cpu_seconds()
            time.sleep(10)
            cores = (node.cpu_seconds() - before) / 10
            node.reconnect()
            for other in others:
                other.signal(signal.SIGCONT)
            load.show("writes_per_s")
            what = "the others serve" if has_majority else "nobody serves"
            report(f"cut-off, {what}", f"{cores:.2f} cores at {rate:.0f} writes/s", "0.1", cores <= 0.1)


def full_load():
    """A long run at the rate that holds, with no fault."""
    rate, seconds = holding_rate(3, 400), harness.options.soak
    with Cluster(3, 400) as cluster:
        result = cluster.load(rate, seconds).result()
        p99s, elections = [each["write_p99_ms"] for each in result["windows"]], result["servers"]["elections"]
        harness.detail(*map(round, p99s), result["errors_by_kind"], result["servers"])
        report(
            f"full-load, {seconds} s at {rate:.0f}/s",
            f"{elections:.0f} elections, {cluster.total('transfers'):.0f} handovers; p99 of each 10 s {spread(p99s, 1)} ms; {result['errors']} errors",
            "no election", elections == 0,
        )


DRILLS = [hot_shard, slow_disk, overload, rack_and_slow_node, read_flood, small_node_floods, cut_off, full_load]
