"""How long clients wait when a node fails."""

import random
import time
from collections import namedtuple
from signal import SIGCONT, SIGSTOP, SIGTERM

import harness
from harness import ROOT, Cluster, Node, holding_rate, report, spread, wait_until

# It lasts for `seconds`, which is longer than the stall that is allowed.
Fault = namedtuple("Fault", "name strike mend seconds target_ms")
PUTS = (ROOT / "workloads/puts.toml").read_text()


def start_again(node):
    node.process.wait()
    node.start()


KILL = Fault("kill", Node.kill, Node.start, 1, 500)
PAUSE = Fault("pause", lambda node: node.signal(SIGSTOP), lambda node: node.signal(SIGCONT), 2, 1500)
CUT = Fault("cut", Node.cut_off, Node.reconnect, 2, 1500)
HANG = Fault("hang", lambda node: node.delay_syncs(10**9), lambda node: node.delay_syncs(0), 3.5, 3000)
TERMINATE = Fault("terminate", lambda node: node.signal(SIGTERM), start_again, 1, 50)
NO_FAULT = Fault("no-fault", lambda node: None, lambda node: None, 1, 50)


def strike(cluster, rate, fault, node):
    """One run, from before the fault until the node is back. Returns the load and the bystanders.

    The bystanders are a second load, on the shards that have no replica on the node.
    """
    cluster.settle()
    seconds, bystanders = int(fault.seconds + 2.5), None
    load = cluster.load(rate, seconds, warmup=1)
    if len(cluster.nodes) > 3:
        bystanders = cluster.load(2000, seconds, "--avoid-node", node.id, workload=PUTS, warmup=0)
    time.sleep(random.uniform(0.3, 0.6))
    struck = time.time()
    fault.strike(node)
    time.sleep(fault.seconds)
    fault.mend(node)
    load.check_covers(struck)
    load.show("longest_stall_ms")
    return load.result(), bystanders and bystanders.result()


def repeat(what, cluster, rate, fault):
    victims = (cluster.nodes[run % len(cluster.nodes)] for run in range(harness.options.runs))
    loads, bystanders = zip(*(strike(cluster, rate, fault, node) for node in victims))
    stalls, errors = [load["longest_stall_ms"] for load in loads], sum(load["errors"] for load in loads)
    figures = f"longest stall {spread(stalls)} ms, {len(stalls)} runs, {errors} errors"
    report(what, figures, f"{fault.target_ms} ms", max(stalls) <= fault.target_ms and not errors)
    if all(bystanders):
        p99s = [load["write_p99_ms"] for load in bystanders]
        report(f"{what}, other shards", f"p99 {spread(p99s, 1)} ms", "25 ms", max(p99s) <= 25)


def stalls(fault):
    def drill():
        rate = holding_rate(9, 1200) / 2
        with Cluster(9, 1200) as cluster:
            repeat(fault.name, cluster, rate, fault)

    drill.__name__, drill.__doc__ = fault.name, "The longest stall, with 9 nodes and 1,200 shards."
    return drill


def mass_failover():
    """13,333 leaders fail at once."""
    rate = holding_rate(3, 40_000) / 2
    with Cluster(3, 40_000) as cluster:
        for fault in (KILL, PAUSE, TERMINATE):
            repeat(f"mass-failover, {fault.name}", cluster, rate, fault._replace(seconds=3.5, target_ms=3000))


def all_disks():
    """Every disk stalls at once, as when they are one device."""
    with Cluster(3, 400) as cluster:
        cluster.load(3000, 30, warmup=1)
        elections, transfers = cluster.total("elections"), cluster.total("transfers")
        for seconds in (1.1, 1.3, 2, 3):
            for node in cluster.nodes:
                HANG.strike(node)
                time.sleep(random.uniform(0, 0.03))
            time.sleep(seconds)
            for node in cluster.nodes:
                HANG.mend(node)
            time.sleep(2)
        elections, transfers = cluster.total("elections") - elections, cluster.total("transfers") - transfers
        figures = f"4 stalls cause {elections:.0f} elections and {transfers:.0f} handovers"
        report("all-disks", figures, "no election", elections == 0)


def balance():
    """Where leadership goes when a node fails, and how soon it returns."""
    rate = holding_rate(9, 1200) / 2
    with Cluster(9, 1200) as cluster:
        cluster.load(rate, 180)
        *survivors, node = cluster.nodes
        node.kill()
        time.sleep(10)
        most = max(each.metric("leaders") for each in survivors) / (cluster.shards / len(survivors))
        node.start()
        caught_up = wait_until(cluster.is_whole, pause=0.2)
        balanced = wait_until(cluster.is_balanced, pause=0.2)
        report(
            "balance",
            f"the busiest survivor leads {most:.2f} times the mean; caught up in {caught_up:.1f} s, "
            f"and within 10% {balanced:.1f} s later",
            "1.25 times, 30 s", most <= 1.25 and balanced <= 30,
        )


def detection():
    """What `suspect_after` buys in a pause, and costs in false alarms at three times the load that holds."""
    holds = holding_rate(3, 400)
    for milliseconds in (100, 250, 500, 750, 1500):
        with Cluster(3, 400, suspect_after=f"{milliseconds}ms") as cluster:
            load, _ = strike(cluster, holds / 2, PAUSE, cluster.nodes[2])
            cluster.settle()
            elections = cluster.total("elections")
            cluster.load(3 * holds, 10, "--timeout", "2s", warmup=0).result()
            report(
                f"detection after {milliseconds} ms",
                f"a pause stalls {load['longest_stall_ms']:.0f} ms; "
                f"10 s of overload cause {cluster.total('elections') - elections:.0f} elections",
            )


DRILLS = [stalls(fault) for fault in (KILL, PAUSE, CUT, HANG, TERMINATE, NO_FAULT)]
DRILLS += [mass_failover, all_disks, balance, detection]
