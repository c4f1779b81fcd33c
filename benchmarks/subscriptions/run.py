"""Follows a million rooms on three nodes, and kills one of them under load.

Usage: run.py FOLLOWER [--rooms N] [--shards N] [--rate R] [--start now|start]
FOLLOWER is a command: target/release/examples/followers, a build of clients/go/internal/followers,
or 'target/venv/bin/python benchmarks/subscriptions/followers.py'.
It needs 24 cores, and prints one line of JSON.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

FLOTILLA = "target/release/flotilla"
Node = dict[str, Any]


def resident_bytes(pid: int) -> int:
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def cores(pids: list[int], seconds: float) -> list[float]:
    before = [cpu_seconds(pid) for pid in pids]
    time.sleep(seconds)
    return [round((cpu_seconds(pid) - then) / seconds, 3) for pid, then in zip(pids, before)]


def metric(node: Node, name: str) -> int:
    with urllib.request.urlopen(f"http://{node['http']}/metrics") as page:
        found = re.search(rf"^{name} (\d+)", page.read().decode(), re.MULTILINE)
    assert found, name
    return int(found[1])


def seconds_until(holds: Callable[[], bool], limit: float = 60) -> float:
    began = time.monotonic()
    while not holds() and time.monotonic() < began + limit:
        time.sleep(0.01)
    return round(time.monotonic() - began, 2)


class Follower:
    def __init__(self, command: list[str]):
        self.process = subprocess.Popen(
            ["taskset", "-c", "12-15", *command], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        self.caught_up = self.acknowledged = self.heard = self.errors = -1
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self) -> None:
        assert self.process.stdout
        for line in self.process.stdout:
            self.caught_up, self.acknowledged, self.heard, self.errors = map(int, line.split())

    def go_on(self) -> None:
        assert self.process.stdin
        self.process.stdin.write(b"\n")
        self.process.stdin.flush()


def measure(nodes: list[Node], follower: Follower, rooms: int, load: list[str]) -> dict[str, Any]:
    pids, client = [node["pid"] for node in nodes], follower.process.pid
    result: dict[str, Any] = {"idle_cores": cores(pids, 4)}
    before, client_before = sum(map(resident_bytes, pids)), resident_bytes(client)
    follower.go_on()
    result["subscribed_s"] = seconds_until(lambda: follower.caught_up >= rooms)
    time.sleep(2)
    *result["quiet_cores"], result["client_cores"] = cores([*pids, client], 8)
    result["node_bytes_each"] = (sum(map(resident_bytes, pids)) - before) // rooms
    result["client_bytes_each"] = (resident_bytes(client) - client_before) // rooms

    bench = subprocess.Popen(load, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    follower.go_on()
    time.sleep(2)
    [result["busy_client_cores"]] = cores([client], 8)
    reads = "flotilla_subscription_reads_total"
    moved, caught_up = metric(nodes[0], "flotilla_subscriptions"), follower.caught_up
    reads_before = sum(metric(node, reads) for node in nodes[1:])
    os.kill(pids[0], signal.SIGKILL)
    result["resumed_s"] = seconds_until(lambda: follower.caught_up >= caught_up + moved, 20)
    result["moved"] = moved
    result["reads_to_resume"] = sum(metric(node, reads) for node in nodes[1:]) - reads_before
    report = json.loads(bench.communicate()[0])
    result |= {name: report[name] for name in ["write_p99_ms", "read_p99_ms", "longest_stall_ms"]}
    for period in "windows", "seconds":
        result[f"write_p99_ms_by_{period}"] = [round(it["write_p99_ms"]) for it in report[period]]
    follower.go_on()
    time.sleep(1)
    result["missed"] = follower.acknowledged - follower.heard
    return result | {"heard": follower.heard, "errors": follower.errors}


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("follower")
    parser.add_argument("--rooms", type=int, default=1_000_000)
    parser.add_argument("--shards", default="40000")
    parser.add_argument("--rate", default="60000")
    parser.add_argument("--start", default="now")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir="target") as folder:
        listing, workload = Path(folder, "cluster/cluster.json"), Path(folder, "chat.toml")
        # The load's own followers would be counted among those that move.
        chat = Path("workloads/chat.toml").read_text()
        workload.write_text(re.sub(r"^followed = .*", "followed = 0", chat, flags=re.MULTILINE))
        local = subprocess.Popen(
            [FLOTILLA, "local", "--dir", listing.parent, "--shards", options.shards, "--cpus", "0-11"],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        try:
            seconds_until(listing.exists, 120)
            nodes = json.loads(listing.read_text())["nodes"]
            addrs = ",".join(node["addr"] for node in nodes)
            follower = Follower([*options.follower.split(), addrs, str(options.rooms), options.start])
            load = ["taskset", "-c", "16-23", FLOTILLA, "bench", "--addr", addrs, "--json"]
            load += ["--workload", str(workload), "--rate", options.rate, "--duration", "16s"]
            try:
                time.sleep(3)
                print(json.dumps(measure(nodes, follower, options.rooms, load)))
            finally:
                follower.process.kill()
        finally:
            local.terminate()
            local.wait()


if __name__ == "__main__":
    main()
