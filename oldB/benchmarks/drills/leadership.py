"""Whether leadership leaves a node that is half alive, and otherwise stays put."""

import contextlib
import re
import subprocess
import time
from collections import Counter
from signal import SIGTERM

from harness import Cluster, detail, holding_rate, report, wait_until


def run(*commands):
    for command in commands:
        subprocess.run(command.split(), check=True)


@contextlib.contextmanager
def small_packets():
    """Loopback's own are 64 KB, which is half a second at 1 Mbit/s."""
    run("ip link set lo mtu 9000 gso_max_size 9000")
    yield
    run("ip link set lo mtu 65536 gso_max_size 65536")


@contextlib.contextmanager
def crawling(node, mbit):
    """Limits what the node sends to other nodes."""
    run("tc qdisc add dev lo root handle 1: htb",
        f"tc class add dev lo parent 1: classid 1:1 htb rate {mbit}mbit quantum 9000",
        f"tc filter add dev lo parent 1: protocol ip u32 match ip src {node.ip} match ip dst 127.0.1.0/24 flowid 1:1")
    yield
    run("tc qdisc del dev lo root")


@contextlib.contextmanager
def lossy(node, percent):
    """Drops packets between the node and other nodes, both ways."""
    rules = "".join(f"ip {own} {node.ip} ip {other} 127.0.1.0/24 numgen random mod 100 < {percent} drop;"
                    for own, other in (("saddr", "daddr"), ("daddr", "saddr")))
    subprocess.run(["nft", f"table ip loss {{ chain loss {{ type filter hook input priority 0; {rules} }}; }}"], check=True)
    yield
    run("nft delete table ip loss")


def leader_changes(cluster):
    pages = "".join(node.get("/metrics") or "" for node in cluster.nodes)
    changes = Counter()
    for reason, count in re.findall(r'leader_changes_total\{reason="(\w+)"\} (\d+)', pages):
        changes[reason] += int(count)
    return changes


def moves(cluster):
    return cluster.total("elections") + cluster.total("transfers")


def poor_link(what, rate, harm):
    with small_packets(), Cluster(3, 400) as cluster:
        node, leaders = cluster.nodes[0], []
        load = cluster.load(rate, 62, "--timeout", "40s")
        moved, changes = moves(cluster), leader_changes(cluster)
        with harm(node):
            for _ in range(60):
                time.sleep(1)
                leaders.append(int(node.metric("leaders")))
            moved, changes = moves(cluster) - moved, leader_changes(cluster) - changes
        detail("leads", *leaders, dict(changes))
        load.show("longest_stall_ms")
        stall = load.result()["longest_stall_ms"]
        report(f"{what}, {rate} writes/s",
               f"longest stall {stall:.0f} ms, {load.errors()} errors; its 133 shards moved {moved:.0f} times in 60 s",
               "3 s, and two moves a shard", stall <= 3000 and moved <= 2 * 133)


def link_1_mbit():
    """A leader sends at 1 Mbit/s."""
    for rate in (200, 2000, 40_000):
        poor_link("link-1-mbit", rate, lambda node: crawling(node, 1))


def link_10_mbit():
    """A leader sends at 10 Mbit/s."""
    for rate in (10_000, 40_000):
        poor_link("link-10-mbit", rate, lambda node: crawling(node, 10))


def link_loss():
    """A leader's links lose 15% of their packets."""
    for rate in (60, 40_000):
        poor_link("link-loss", rate, lambda node: lossy(node, 15))


def slow_voter():
    """One node is dead, and another takes 1.2 s to sync."""
    for victim in (0, 1):
        with Cluster(3, 400) as cluster:
            load = cluster.load(500, 25, "--timeout", "20s")
            slow = cluster.nodes[2]
            slow.delay_syncs(1200)
            time.sleep(5)
            cluster.nodes[victim].kill()
            syncs = lambda: [slow.metric(f"fsync_seconds_{part}") for part in ("sum", "count")]
            before, stall = syncs(), load.result()["longest_stall_ms"]
            seconds, count = (new - old for new, old in zip(syncs(), before))
            load.show("longest_stall_ms")
            report("slow-voter", f"longest stall {stall:.0f} ms, with syncs of {seconds / count:.2f} s; {load.errors()} errors",
                   "five syncs", stall <= 5000 * seconds / count)


def rolling_restart():
    """Each node in turn gets SIGTERM once its /stoppable agrees, and is away for 5 s."""
    for shards in (400, 40_000):
        rate = holding_rate(3, shards) * 0.6
        with Cluster(3, shards) as cluster:
            load = cluster.load(rate, 80, warmup=5)
            for node in cluster.nodes:
                wait_until(lambda: node.get("/stoppable") is not None)
                node.signal(SIGTERM)
                node.process.wait()
                time.sleep(5)
                node.start()
                wait_until(node.is_ready)
            wait_until(cluster.is_whole)
            assert load.is_running(), "the load ended before the restart did"
            load.show("longest_stall_ms")
            load.show()
            stall = load.result()["longest_stall_ms"]
            report(f"rolling-restart, {shards} shards", f"longest stall {stall:.0f} ms, {load.errors()} errors",
                   "200 ms", stall <= 200 and not load.errors())


def saturation():
    """With no fault, the load rises past what the nodes can carry."""
    holds = holding_rate(3, 40_000)
    with Cluster(3, 40_000) as cluster:
        for times in (1, 1.3, 1.6, 2):
            moved, changes = moves(cluster), leader_changes(cluster)
            result = cluster.load(holds * times, 15, "--timeout", "1s", warmup=0).result()
            moved = moves(cluster) - moved
            detail(dict(leader_changes(cluster) - changes), result["errors_by_kind"])
            report(f"saturation, {times} times", f"{result['writes_per_s']:.0f} writes/s, p99 {result['write_p99_ms']:.0f} ms, "
                   f"{result['errors']} errors; {moved:.0f} leaders moved", "a tenth of the shards", moved <= 4000)


DRILLS = [link_1_mbit, link_10_mbit, link_loss, slow_voter, rolling_restart, saturation]
