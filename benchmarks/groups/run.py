"""Fans messages out to 500 members each through a consumer group, checks every index, and prints one line of JSON.

run.py [--rate DELIVERIES_PER_S] [--deliveries COUNT] [--faults]

With --faults a worker or a node is killed, paused or restarted every few seconds. Three nodes share --node-cpus, and
the workers --client-cpus. Build target/release/examples/fan_out first.

A new cluster has every index in its buffers until its first checkpoint, and then fills its caches all at once.
warm_p99_ms leaves out the first --warm-up seconds, which have that. The other figures are of the whole run.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import tempfile
import time
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

MEMBERS = 500
GOAL_MS = 100
# Longer than a worker may keep a batch.
PAUSE_S = 8


def cpu_seconds(pids: list[int]) -> float:
    fields = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(it[11]) + int(it[12]) for it in fields) / os.sysconf("SC_CLK_TCK")


def percentile(values: list[float], percent: int) -> float:
    return round(sorted(values)[min(len(values) * percent // 100, len(values) - 1)], 1)


class Run:
    def __init__(self, options: argparse.Namespace, stack: ExitStack):
        self.options, self.stack = options, stack
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.dir)))
        listing = self.folder / "cluster/cluster.json"
        flags = [f"--dir={listing.parent}", f"--shards={options.shards}", f"--cpus={options.node_cpus}", f"--port={options.port}"]
        self.start([options.flotilla, "local", *flags], signal.SIGTERM)
        deadline = time.monotonic() + 120
        while not listing.exists() and time.monotonic() < deadline:
            time.sleep(0.05)
        self.nodes = json.loads(listing.read_text())["nodes"]
        self.addrs = ",".join(node["addr"] for node in self.nodes)
        subprocess.run(self.program("join"), check=True)
        self.workers = [self.start_worker() for _ in range(options.workers)]

    def start(self, command: list[str], stop: int = signal.SIGKILL, output: str = "others") -> subprocess.Popen[bytes]:
        with open(self.folder / output, "ab") as file:
            process = subprocess.Popen(command, stdout=file, stderr=subprocess.DEVNULL)
        self.stack.callback(process.wait)
        self.stack.callback(process.send_signal, stop)
        return process

    def program(self, *words: str) -> list[str]:
        return ["taskset", "-c", self.options.client_cpus, self.options.program, self.addrs, *words]

    def start_worker(self) -> subprocess.Popen[bytes]:
        return self.start(self.program("work"), output="delays")

    def await_group(self, since: float) -> None:
        """Until all its members have slices, and it has acknowledged all from before then."""
        while time.monotonic() < since + 300:
            listed = subprocess.run([self.options.flotilla, "groups", "--json", f"--addr={self.addrs}"], capture_output=True, check=False)
            group = json.loads(listed.stdout or '{"members": []}')
            is_shared = sum(bool(it["slices"]) for it in group["members"]) == len(self.workers)
            if is_shared and time.monotonic() - group["lag_seconds"] > since + 2:
                return
            time.sleep(0.5)
        raise TimeoutError("the group has not caught up")

    def strike(self, turn: int) -> None:
        at, node = random.randrange(len(self.workers)), random.choice(self.nodes)
        if turn % 4 == 0:
            self.workers[at].kill()
            self.workers[at] = self.start_worker()
        elif turn % 4 == 1:
            cpus = ",".join(map(str, os.sched_getaffinity(node["pid"])))
            os.kill(node["pid"], signal.SIGKILL)
            time.sleep(2)
            node["pid"] = self.start(["taskset", "-c", cpus, *node["argv"]]).pid
        else:
            pid = self.workers[at].pid if turn % 4 == 2 else node["pid"]
            os.kill(pid, signal.SIGSTOP)
            time.sleep(PAUSE_S)
            os.kill(pid, signal.SIGCONT)

    def measure(self) -> dict[str, Any]:
        options, faults = self.options, 0
        self.await_group(time.monotonic())
        pids = [node["pid"] for node in self.nodes]
        cpu_before = cpu_seconds(pids)
        poster = self.start(self.program("post", str(options.deliveries // MEMBERS), str(options.rate // MEMBERS)))
        while poster.returncode is None:
            with suppress(subprocess.TimeoutExpired):
                poster.wait(3)
            if options.faults and poster.returncode is None:
                self.strike(faults)
                faults += 1
        self.await_group(time.monotonic())
        cpu_us = None if faults else round(1e6 * (cpu_seconds(pids) - cpu_before) / options.deliveries, 1)
        exact = int(subprocess.run(self.program("check"), stdout=subprocess.PIPE, check=True).stdout)
        times = [[int(it) / 1000 for it in line.split()] for line in (self.folder / "delays").read_text().splitlines()]
        delays = [done - posted for posted, _, done in times]
        first = min(posted for posted, _, _ in times)
        quantiles = {f"p{it}_ms": percentile(delays, it) for it in (50, 99, 100)} | {
            "warm_p99_ms": percentile([done - posted for posted, _, done in times if posted > first + 1000 * options.warm_up] or delays, 99),
            "feed_p50_p99_ms": [percentile([received - posted for posted, received, _ in times], it) for it in (50, 99)],
            "writes_p50_p99_ms": [percentile([done - received for _, received, done in times], it) for it in (50, 99)],
            "late_by_second": Counter(int(posted - first) // 1000 for posted, _, done in sorted(times) if done - posted > GOAL_MS and not faults),
        }
        repeats = len(delays) - exact // MEMBERS
        return {"rate": options.rate, "exact_deliveries": exact, "faults": faults, "repeats": repeats, "cpu_us_per_delivery": cpu_us} | quantiles


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    numbers = {"rate": 50_000, "deliveries": 1_000_000, "workers": 4, "shards": 390, "port": 7400, "warm-up": 12}
    texts = {"node-cpus": "0-5", "client-cpus": "6-11", "flotilla": "target/release/flotilla", "program": "target/release/examples/fan_out"}
    texts["dir"] = "target"
    for name, default in (numbers | texts).items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--faults", action="store_true")
    with ExitStack() as stack:
        print(json.dumps(Run(parser.parse_args(), stack).measure()))


if __name__ == "__main__":
    main()
