"""Too much work: for one shard, for one disk, or for the cluster."""

import statistics

import harness
from harness import CHAT, Cluster, holding_rate, report, spread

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


def overload():
    """Capacity is the most that a ramp gets through. Then 10 s at twice that, and back to half of what holds."""
    holds = holding_rate(3, 400)

    def run(*phases):
        text = "".join(f'[[phases]]\nduration = "{seconds}s"\nload = {load}\n' for seconds, load in phases)
        with Cluster(3, 400) as cluster:
            length, threads = sum(seconds for seconds, _ in phases), len(cluster.load_cores)
            load = cluster.load(holds, length, "--threads", threads, workload=CHAT + text)
            harness.detail("the generator fell behind by", load.result()["generator_lag_ms"], "ms")
            load.show()
            load.show("writes_per_s")
            load.show("longest_stall_ms")
            return load.seconds(), load.result()["servers"]

    def throughput(seconds):
        return statistics.mean(second["writes_per_s"] for second in seconds)

    ramp, _ = run(*((2, 1.2**step) for step in range(8)))
    capacity = max(throughput(ramp[start:start + 4]) for start in range(len(ramp) - 3))
    seconds, servers = run((1, 0.5), (10, 2 * capacity / holds), (8, 0.5))
    useful = throughput(seconds[1:11]) / capacity
    slow = [at for at, second in enumerate(seconds[11:], 1) if second["write_p99_ms"] > 25]
    recovery = max(slow, default=0)
    report(
        "overload",
        f"{useful:.0%} of {capacity:.0f} writes/s get through; p99 is back within {recovery} s; "
        f"{servers['elections']:.0f} elections, {servers['largest_rss_mb']:.0f} MB",
        "90%, 2 s", useful >= 0.9 and recovery <= 2,
    )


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


DRILLS = [hot_shard, slow_disk, overload, full_load]
