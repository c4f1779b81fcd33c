"""The only other live replica is far behind, or a block of one is damaged: see docs/log-only-voters.md."""

import mmap
import secrets
import time
from signal import SIGCONT, SIGSTOP

import harness
from harness import MB, Cluster, report, wait_until

BULK = '[rooms]\ncount = 20_000\n[[writes]]\nop = "append"\nsize = 10000\n'
BULK_RATE, RATE = 8000, 10_000


def fill(cluster, gb):
    goal = cluster.total("writes") + gb * 100_000
    while (left := goal - cluster.total("writes")) > BULK_RATE / 2:
        cluster.load(BULK_RATE, max(1, int(left / BULK_RATE)), workload=BULK, warmup=0).result()


def stall_without(cluster, what, gone, behind, catches_up_for):
    """`gone` falls silent once `behind` has been back for that many seconds."""
    load = cluster.load(RATE, 14, warmup=1)
    behind.start()
    wait_until(lambda: behind.metric("replicas") > 0)
    time.sleep(catches_up_for)
    struck = time.time()
    gone.signal(SIGSTOP)
    most = 0
    while load.is_running():
        most = max(most, behind.metric("log_only_replicas"))
        time.sleep(0.2)
    load.show("longest_stall_ms")
    load.show()
    stall = load.worst("longest_stall_ms", struck)
    figures = f"longest stall {stall:.0f} ms, {load.errors()} errors; {most:.0f} replicas were log-only"
    report(what, figures, "2000 ms", stall <= 2000)
    return struck


def far_behind_by(gb, catches_up_for):
    what = f"far-behind, {gb} GB, back for {catches_up_for} s"
    with Cluster(3, 400) as cluster:
        gone, _, behind = cluster.nodes
        behind.kill()
        fill(cluster, gb)
        struck = stall_without(cluster, what, gone, behind, catches_up_for)
        stalls = [0]
        while behind.metric("log_only_replicas") and time.time() < struck + 20 * gb + 60:
            stalls.append(cluster.load(RATE, 10, warmup=0).worst("longest_stall_ms", time.time() + 3))
        report(
            f"{what}, refill",
            f"{behind.metric('catch_up_received_bytes') / MB:.0f} MB within {time.time() - struck:.0f} s, "
            f"{behind.metric('log_only_replicas'):.0f} still log-only; later stalls up to {max(stalls):.0f} ms; "
            f"{behind.memory_mb('VmHWM'):.0f} MB of memory at most",
        )
        gone.signal(SIGCONT)


def far_behind():
    """A node falls silent while another lacks 1 GB: as that returns, and once it is catching up."""
    for catches_up_for in (0, 1.5) * min(2, harness.options.runs):
        far_behind_by(1, catches_up_for)


def far_behind_10_gb():
    """The same with 10 GB, in the middle of catching up. It takes 35 GB of disk."""
    far_behind_by(10, 3)


def flip_every_copy(node, marker):
    """Returns how many there were."""
    count = 0
    for path in (node.dir / "state").glob("*.heap"):
        with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as data:
            while (at := data.find(marker)) >= 0:
                data[at] ^= 1
                count += 1
            data.flush()
    return count


def bad_block():
    """One block on a node with 1 GB is damaged, of items and then of records. The scrub comes across it."""
    for write in "put", "append":
        damage_what_was_written_by(write)


def damage_what_was_written_by(write):
    with Cluster(3, 400, scrub_interval="20s") as cluster:
        node, marker = cluster.nodes[2], secrets.token_urlsafe(48).replace("-", "_")
        cluster.admin(write, "lobby", "marker", marker)
        fill(cluster, 1)
        wait_until(lambda: flip_every_copy(node, marker.encode()), pause=1)
        received, checkpoints = node.metric("catch_up_received_bytes"), node.metric("checkpoints")
        installed, load = node.metric("snapshots_installed"), cluster.load(RATE, 40)
        wait_until(lambda: node.metric("snapshots_installed") > installed or node.metric("checkpoints") < checkpoints)
        stall = load.result()["longest_stall_ms"]
        wait_until(cluster.is_whole, pause=0.2)
        shards, restarted = node.metric("snapshots_installed") - installed, "cannot be trusted" in open(f"{node.dir}.log").read()
        report(
            f"bad-block, {write}",
            f"{shards:.0f} shards and {(node.metric('catch_up_received_bytes') - received) / MB:.0f} MB refilled, "
            f"{'after a' if restarted else 'no'} restart; longest stall {stall:.0f} ms, {load.errors()} errors",
            "only that block's shards", shards <= 4 and not restarted,
        )


DRILLS = [far_behind, far_behind_10_gb, bad_block]
