"""Where the nodes' time goes during a run, from what Linux counts for each thread, core and disk.

It reads only /proc and /sys, once a second, so it asks nothing of the nodes.
"""

import contextlib
import os
import threading
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path

from system import Figures

TICKS_PER_S = os.sysconf("SC_CLK_TCK")
# Flotilla's threads. The first two use the sockets, and all others belong to the log or the engine.
FRONT, LOOP, LOG, ENGINE = "front", "loop", "log", "engine"
KINDS = {"front": FRONT, "host": LOOP, "loop": LOOP, "log": LOG}
SLOW_SHARE = 0.05  # Of the seconds.

Counts = defaultdict[str, float]
Second = tuple[float, Counts]  # When it began, and what was counted in it.


def kind_of(thread: str) -> str:
    return KINDS.get(thread.rstrip("-0123456789"), ENGINE)


def read_counters(pids: Sequence[int], cores: set[int], directory: Path) -> dict[tuple[object, str], float]:
    """Running totals, in seconds or bytes, by their owner and the name under which they are summed."""
    counters: dict[tuple[object, str], float] = {}
    for task in (task for pid in pids for task in Path(f"/proc/{pid}/task").glob("*")):
        with contextlib.suppress(OSError):  # A thread may end.
            name, _, rest = (task / "stat").read_text().partition("(")[2].rpartition(")")
            kind, (user, kernel) = kind_of(name), rest.split()[11:13]
            counters[task, f"{kind} user"] = int(user) / TICKS_PER_S
            counters[task, f"{kind} kernel"] = int(kernel) / TICKS_PER_S
            counters[task, f"{kind} queued"] = int((task / "schedstat").read_text().split()[1]) / 1e9
    for line in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if line[0] in {f"cpu{core}" for core in cores}:
            counters[line[0], "stolen"] = int(line[8]) / TICKS_PER_S
    device = directory.stat().st_dev
    with contextlib.suppress(OSError):  # It may not be a plain block device.
        disk = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
        counters[device, "disk writes"], counters[device, "disk bytes"] = int(disk[4]), int(disk[6]) * 512
        counters[device, "disk wait"] = int(disk[7]) / 1e3
    return counters


@contextlib.contextmanager
def watching(pids: Sequence[int], directory: Path) -> Iterator[list[Second]]:
    """Fills the list for as long as it is open."""
    seconds: list[Second] = []
    done, cores = threading.Event(), set().union(*map(os.sched_getaffinity, pids))

    def watch() -> None:
        os.sched_setaffinity(0, os.sched_getaffinity(0) - cores or cores)  # Of this thread alone.
        began, before = time.time(), read_counters(pids, cores, directory)
        while not done.wait(1 - time.time() % 1):
            now, after = time.time(), read_counters(pids, cores, directory)
            counts: Counts = defaultdict(float, {"seconds": now - began, "cores": len(cores) * (now - began)})
            for key, total in after.items():
                counts[key[1]] += total - before.get(key, 0)
            seconds.append((began, counts))
            began, before = now, after

    thread = threading.Thread(target=watch)
    thread.start()
    try:
        yield seconds
    finally:
        done.set()
        thread.join()


def shares(seconds: Sequence[Counts]) -> Figures:
    """In percent of the nodes' cores, but for the disk's figures. A thread is queued while it waits for a core."""
    def total(*names: str) -> float:
        return sum(counts[name] for counts in seconds for name in names)

    def percent(*names: str) -> float:
        return 100 * total(*names) / max(total("cores"), 1e-9)

    figures = {
        "computing": percent(*(f"{kind} user" for kind in (FRONT, LOOP, LOG, ENGINE))),
        "sending": percent(f"{FRONT} kernel", f"{LOOP} kernel"),
        "on_disk": percent(f"{LOG} kernel", f"{ENGINE} kernel"),
        "stolen": percent("stolen"),
    }
    figures["idle"] = max(0.0, 100 - sum(figures.values()))
    figures |= {kind: percent(f"{kind} user", f"{kind} kernel") for kind in (FRONT, LOOP, LOG, ENGINE)}
    figures["queued"] = percent(f"{FRONT} queued", f"{LOOP} queued", f"{LOG} queued")
    figures["disk_mb_per_s"] = total("disk bytes") / 1e6 / max(total("seconds"), 1e-9)
    return figures | {"disk_write_ms": 1e3 * total("disk wait") / max(total("disk writes"), 1)}


def summarize(seconds: Sequence[Second], report: Figures) -> Figures:
    """The whole run, and the few seconds that have the most of its slowest 1% of writes."""
    start_s = report["started_unix_ms"] / 1e3

    def counted_during(period: Figures) -> Counts:
        return min(seconds, key=lambda second: abs(second[0] - start_s - period["start_s"]))[1]

    def slowest_in(period: Figures) -> int:
        return sum(count for ms, count in period["writes_by_ms"].items() if int(ms) >= report["write_p99_ms"])

    periods = sorted(report["seconds"], key=slowest_in, reverse=True)
    slow = periods[: max(1, round(SLOW_SHARE * len(periods)))]
    return {
        "whole": shares(list(map(counted_during, periods))),
        "slow": shares(list(map(counted_during, slow))),
        "tail_in_slow": 100 * sum(map(slowest_in, slow)) / max(1, sum(map(slowest_in, periods))),
    }
