"""More writes than the disks have room or time for."""

import contextlib
import os
import re
import statistics
import subprocess
import time
from pathlib import Path

import harness
from harness import MB, Cluster, report

VALUE_BYTES = 16_000
SMALL_NODE = {"memory": "1 GiB", "log_cap": "256 MiB"}
SECONDS = 180
TRACED = re.compile(r"^flotilla_(\w+_pressure|disk_free|engine|background|writes|leaders)(?:_bytes\w*|_total|_budget\w+)? (.+)", re.MULTILINE)


def overwrites(live_mb):
    rooms = int(live_mb * MB / VALUE_BYTES / 16)
    return f'arrivals = "even"\n[rooms]\ncount = {rooms}\nkeys = 16\n[[writes]]\nop = "overwrite"\nsize = {VALUE_BYTES}\n'


def flood(name, cluster, workload, mb_per_s):
    """A stall is a time in which the cluster acknowledged no write at all."""
    load = cluster.load(mb_per_s * MB / VALUE_BYTES, SECONDS, workload=workload, warmup=0)
    end, stall, most_pressure = time.time() + SECONDS, 0, 0
    writes, changed, shown = cluster.total("writes"), None, 0
    while (now := time.time()) < end:
        before, writes = writes, cluster.total("writes")
        stall = max(stall, now - (changed or now))
        changed = now if writes > before else changed
        most_pressure = max(most_pressure, cluster.nodes[0].metric("storage_pressure"))
        if harness.options.verbose and now > shown + 2:
            shown, page = now, cluster.nodes[0].get("/metrics") or ""
            harness.detail(*(f"{name} {float(value):.3g}" for name, value in TRACED.findall(page)))
        time.sleep(0.05)
    crashed = [node for node in cluster.nodes if node.process.poll() is not None]
    for node in crashed:
        harness.detail(node.id, Path(f"{node.dir}.log").read_text()[-300:])
    load.show("writes_per_s")
    rates = [second["writes_per_s"] * VALUE_BYTES / MB for second in load.seconds()[SECONDS // 2:]]
    report(
        name,
        f"of {mb_per_s} MB/s offered, the second half took {statistics.mean(rates):.1f}, and its slowest second "
        f"{min(rates):.1f}; longest stall {stall:.1f} s; pressure up to {most_pressure:.2f}; {len(crashed)} nodes crashed",
        "1 s, no crash", stall <= 1 and not crashed,
    )


def nearly_full():
    """Live data, the log and the reserve take four fifths of each disk, and the data is overwritten."""
    with Cluster(3, 64, disk_mb=5000, **SMALL_NODE) as cluster:
        flood("nearly-full", cluster, overwrites(live_mb=2650), mb_per_s=80)


def small_reserve():
    """The same, with the least `disk_reserve` that a node accepts."""
    def is_accepted(mib):
        settings = SMALL_NODE | {"disk_reserve": f"{mib} MiB"}
        command = [harness.options.binary, "node", "--data-dir", "/dev/null/none", "--listen", "127.0.0.1:1",
                   "--join", "127.0.0.1:1", "--config", "/dev/stdin"]
        text = "".join(f'{key} = "{value}"\n' for key, value in settings.items())
        return "disk_reserve" not in subprocess.run(command, input=text, capture_output=True, text=True).stderr

    least = next(filter(is_accepted, range(64, 4096, 64)))
    with Cluster(3, 64, disk_mb=3650 + least, disk_reserve=f"{least} MiB", **SMALL_NODE) as cluster:
        flood(f"small-reserve, {least} MiB", cluster, overwrites(live_mb=2650), mb_per_s=80)


@contextlib.contextmanager
def slow_disk(node, mb_per_s):
    """Caps what a node writes, as a cloud volume does. It needs root."""
    device = node.dir.stat().st_dev
    device, limit = f"{os.major(device)}:{os.minor(device)}", int(mb_per_s * MB)
    if (root := Path("/sys/fs/cgroup/blkio")).exists():
        setting, value = "blkio.throttle.write_bps_device", f"{device} {limit}"
    else:
        root, setting, value = root.parent, "io.max", f"{device} wbps={limit}"
    cgroup = root / f"flotilla-{node.cluster.dir.name}-{node.id}"
    cgroup.mkdir()
    try:
        (cgroup / setting).write_text(value)
        (cgroup / "cgroup.procs").write_text(str(node.process.pid))
        yield
    finally:
        node.kill()
        cgroup.rmdir()


def fast_fill():
    """New records come faster than disks of 60 MB/s can log, checkpoint and compact them."""
    appends = f'arrivals = "even"\n[rooms]\ncount = 100000\n[[writes]]\nop = "append"\nsize = {VALUE_BYTES}\n'
    with Cluster(3, 64, checkpoint_bytes="16 MiB", **SMALL_NODE) as cluster, contextlib.ExitStack() as stack:
        for node in cluster.nodes:
            stack.enter_context(slow_disk(node, mb_per_s=60))
        flood("fast-fill", cluster, appends, mb_per_s=40)


DRILLS = [nearly_full, small_reserve, fast_fill]
