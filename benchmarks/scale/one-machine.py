#!/usr/bin/env python3
"""Runs a large cluster of real processes on this machine. See docs/operating/scale.md.

idle     times `flotilla local`, then measures what the cluster costs at rest, and when many clients start
load     runs `chat` at each of the given rates
restart  kills all nodes and starts them again, and times that until every replica knows its leader
faults   pauses, cuts off and kills a node, a rack and all nodes, judged by `faults observe`.
         It changes the firewall, so run it as root under `unshare --net`
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

RACKS = 10
CLIENTS = 1000
IDLE_S = 10
FAULT_S = 8
FAULT_GAP_S = 12
RESTARTS = 3


def metric(http, name):
    page = urllib.request.urlopen(f"http://{http}/metrics").read().decode()
    return next(float(line.split()[1]) for line in page.splitlines() if line.startswith(name + " "))


def cpu_seconds(pid):
    """From the scheduler's own clock: an idle node uses too little to count in ticks."""
    return time.clock_gettime(~pid << 3 | 2)


def field(path, name):
    return next(int(line.split()[1]) for line in open(path) if line.startswith(name))


def sockets(pid):
    return sum(fd.is_socket() for fd in Path(f"/proc/{pid}/fd").iterdir())


def idle():
    began = time.time()
    local = subprocess.Popen([args.binary, "local", f"--nodes={args.nodes}", f"--shards={args.shards}",
                              f"--racks={RACKS}", f"--dir={args.dir}", f"--port={args.port}"])
    try:
        while not (args.dir / "cluster.json").exists():
            assert local.poll() is None, "the cluster did not start"
            time.sleep(0.1)
        print(f"ready in {time.time() - began:.1f} s, at a load average of {os.getloadavg()[0]:.0f}")
        nodes = json.loads((args.dir / "cluster.json").read_text())["nodes"]
        measure_rest(nodes)
        start_clients(nodes)
    finally:
        local.terminate()
        local.wait()


def measure_rest(nodes):
    pids = [node["pid"] for node in nodes]
    startup = sorted(map(cpu_seconds, pids))
    print(f"CPU to start: {startup[len(pids) // 2]:.2f} s for the median node, {startup[-1]:.2f} s at most")
    time.sleep(args.settle)

    def frames():
        return [(metric(node["http"], "flotilla_frames_sent_total"), time.time()) for node in nodes]

    frames_before, cpu_before = frames(), list(map(cpu_seconds, pids))
    time.sleep(IDLE_S)
    cores = [(cpu_seconds(pid) - before) / IDLE_S for pid, before in zip(pids, cpu_before)]
    sent = [(count - count0) / (at - at0) for (count0, at0), (count, at) in zip(frames_before, frames())]
    for name, values in {
        "cores": cores,
        "frames/s": sent,
        "MB, shared pages split": [field(f"/proc/{pid}/smaps_rollup", "Pss:") / 1000 for pid in pids],
        "MB resident": [field(f"/proc/{pid}/status", "VmRSS:") / 1000 for pid in pids],
        "threads": [field(f"/proc/{pid}/status", "Threads:") for pid in pids],
        "sockets": list(map(sockets, pids)),
    }.items():
        print(f"{name}: {sum(values):.5g} in all, {sum(values) / len(values):.3g} a node, {max(values):.3g} at most")
    print(f"load average {os.getloadavg()[0]:.0f}", flush=True)
    subprocess.run(["du", "-sh", args.dir])


def start_clients(nodes):
    """They all ask the same three nodes for the routes."""
    seeds = ",".join(node["addr"] for node in nodes[:3])
    began, before = time.time(), [cpu_seconds(node["pid"]) for node in nodes]
    clients = [subprocess.Popen([args.binary, "put", f"--addr={seeds}", f"room-{number}", "key", "value"],
                                stdout=subprocess.DEVNULL) for number in range(CLIENTS)]
    failed = sum(client.wait() != 0 for client in clients)
    spent = sorted(cpu_seconds(node["pid"]) - then for node, then in zip(nodes, before))
    print(f"{CLIENTS} new clients wrote once in {time.time() - began:.1f} s, and {failed} failed.",
          "The busiest nodes' CPU:", ", ".join(f"{seconds:.2f} s" for seconds in spent[-4:]))


class Node:
    """Has a loopback address of its own, so that the firewall can tell it from the others. It is sized
    for two cores, which it shares, and gives way to the load generator."""

    def __init__(self, index):
        self.ip = f"127.1.{index // 250}.{index % 250 + 1}"
        self.addr, self.http = f"{self.ip}:{args.port}", f"{self.ip}:{args.port + 1}"
        self.rack = index % RACKS
        cpus = sorted(os.sched_getaffinity(0))
        self.cpus = ",".join(str(cpus[at % len(cpus)]) for at in (2 * index, 2 * index + 1))

    def start(self, seeds):
        with open(args.dir / f"{self.ip}.log", "a") as log:
            self.process = subprocess.Popen(
                ["nice", "taskset", "-c", self.cpus,
                 args.binary, "node", f"--data-dir={args.dir / self.ip}", f"--listen={self.addr}",
                 f"--http={self.http}", f"--join={seeds}", f"--rack={self.rack}"], stderr=log)


def send(nodes, what):
    for node in nodes:
        node.process.send_signal(what)


def kill(nodes):
    send(nodes, signal.SIGKILL)
    for node in nodes:
        node.process.wait()


def await_leaders(seeds):
    status = [args.binary, "status", "--json", f"--addr={seeds}", "--timeout=5m"]
    while json.loads(subprocess.check_output(status))["leaderless"]:
        time.sleep(0.5)


@contextmanager
def cluster():
    nodes = [Node(index) for index in range(args.nodes)]
    seeds = ",".join(node.addr for node in nodes[:3])
    for node in nodes:
        node.start(seeds)
    try:
        subprocess.run([args.binary, "init", f"--addr={seeds}", f"--nodes={args.nodes}", "--timeout=5m",
                        f"--shards={args.shards}", f"--neighbours={args.neighbours}"], check=True)
        await_leaders(seeds)
        time.sleep(args.settle)
        yield nodes, seeds
    finally:
        kill(nodes)


def load():
    with cluster() as (nodes, seeds):
        for rate in args.rates:
            subprocess.run([args.binary, "bench", f"--addr={seeds}", "--workload=chat", f"--rate={rate}",
                            "--warmup=5s", "--metrics=" + ",".join(node.http for node in nodes)], check=True)
            print(f"load average {os.getloadavg()[0]:.0f}", flush=True)


def await_own_leaders(node):
    """`status` would not do: a cluster of 1,000 nodes is surveyed only every 4 s."""
    while True:
        with suppress(OSError):
            urllib.request.urlopen(f"http://{node.http}/readyz").close()
            if metric(node.http, "flotilla_leaderless") == 0:
                return
        time.sleep(0.1)


def restart():
    with cluster() as (nodes, seeds), ThreadPoolExecutor(16) as threads:
        for _ in range(RESTARTS):
            kill(nodes)
            began = time.time()
            list(threads.map(lambda node: node.start(seeds), nodes))
            started = time.time()
            list(threads.map(await_own_leaders, nodes))
            led, cpu_s = time.time(), sum(cpu_seconds(node.process.pid) for node in nodes)
            print(f"{len(nodes)} nodes were all started after {started - began:.1f} s, and all led after {led - began:.1f} s,",
                  f"with {1e3 * cpu_s / len(nodes):.0f} ms of CPU each", flush=True)
            time.sleep(args.settle)


def cut_off(nodes):
    ips = "{" + ",".join(node.ip for node in nodes) + "}"
    rules = f"ip saddr {ips} ip daddr != {ips} drop; ip daddr {ips} ip saddr != {ips} drop;"
    subprocess.run(["nft", f"table ip cut {{ chain input {{ type filter hook input priority 0; {rules} }}; }}"], check=True)


def faults():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    args.out.mkdir(parents=True, exist_ok=True)
    with cluster() as (nodes, seeds):
        pause = (lambda some: send(some, signal.SIGSTOP)), (lambda some: send(some, signal.SIGCONT))
        partition = cut_off, (lambda _: subprocess.run(["nft", "delete table ip cut"], check=True))
        crash = kill, (lambda some: [node.start(seeds) for node in some])
        one, rack = nodes[-1:], [node for node in nodes if node.rack == 0]
        plan = [("pause a node", pause, one), ("cut off a node", partition, one), ("kill a node", crash, one),
                ("pause a rack", pause, rack), ("cut off a rack", partition, rack), ("kill a rack", crash, rack),
                ("kill all", crash, nodes)]

        duration = (len(plan) + 1) * (FAULT_S + FAULT_GAP_S)
        # The judge repeats an unanswered probe every 150 ms and keeps them all, which for 40,000
        # shards in an outage is more than a machine can hold. So stalls are timed by `bench`.
        judge = subprocess.Popen([args.judge, "observe", f"-addr={seeds}", f"-duration={duration}s",
                                  "-rate=2000", "-probe-rate=50", f"-out={args.out}"])
        bench = subprocess.Popen([args.binary, "bench", f"--addr={seeds}", "--workload=chat", "--json",
                                  f"--rate={args.rates[0]}", f"--duration={duration}s", "--timeout=60s"],
                                 stdout=open(args.out / "bench.json", "w"))
        began = time.time()
        for name, (strike, mend), victims in plan:
            time.sleep(FAULT_GAP_S)
            print(f"{time.time() - began:.0f} s: {name}, at a load average of {os.getloadavg()[0]:.0f}", flush=True)
            strike(victims)
            time.sleep(FAULT_S)
            mend(victims)
        restarted = time.time()
        await_leaders(seeds)
        print(f"every shard had a leader {time.time() - restarted:.1f} s after the last node started", flush=True)
        assert judge.wait() == bench.wait() == 0, "the check did not pass"


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("run", choices=["idle", "load", "restart", "faults"])
parser.add_argument("dir", type=Path, help="a new directory for the nodes' data, deleted after a run that succeeds")
parser.add_argument("--binary", default="target/release/flotilla")
parser.add_argument("--judge", default="target/release/faults")
parser.add_argument("--out", type=Path, default="target/faults/scale", help="where faults leaves its reports")
parser.add_argument("--port", type=int, default=7400)
parser.add_argument("--nodes", type=int, default=300)
parser.add_argument("--shards", type=int, default=40_000)
parser.add_argument("--neighbours", type=int, default=16, help="not for idle")
parser.add_argument("--settle", type=float, default=10, help="seconds to wait once the cluster is ready")
parser.add_argument("--rates", type=int, nargs="+", default=[2000])
args = parser.parse_args()

args.dir.mkdir(parents=True)
{"idle": idle, "load": load, "restart": restart, "faults": faults}[args.run]()
shutil.rmtree(args.dir)
