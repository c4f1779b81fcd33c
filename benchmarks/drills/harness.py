"""Real node processes, load on them, and the means to harm them.

A drill runs in a network namespace of its own, where node N has the address 127.0.1.N. It uses
the cores that it is given: up to four for each node, and up to eight for the load.
"""

import contextlib
import functools
import json
import os
import shutil
import ssl
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "compare"))

from cluster import memory_cgroup

ROOT = Path(__file__).resolve().parents[2]
CHAT = (ROOT / "workloads/chat.toml").read_text()
FLEET = (ROOT / "workloads/fleet.toml").read_text()
CORES = sorted(os.sched_getaffinity(0))
MB = 1e6

# The command line's options. The entry point sets them.
options = None


def spawn(cores, *args, cgroup=None, **popen):
    pinned = ["taskset", "-c", ",".join(map(str, cores))]
    if cgroup:
        pinned += ["sh", "-c", 'echo $$ >"$0" && exec "$@"', cgroup / "cgroup.procs"]
    binary = options.generator if args[0] == "bench" and options.generator else options.binary
    return subprocess.Popen([*pinned, binary, *map(str, args)], **popen)


def wait_until(condition, limit=120, pause=0.05):
    """Returns the seconds that it took."""
    start = time.time()
    while not condition():
        if time.time() > start + limit:
            raise TimeoutError(f"still waiting after {limit} s")
        time.sleep(pause)
    return time.time() - start


def spread(values, digits=0):
    """As `median (least-most)`."""
    median, least, most = statistics.median(values), min(values), max(values)
    return f"{median:.{digits}f} ({least:.{digits}f}-{most:.{digits}f})"


def report(what, figures, target=None, met=None):
    verdict = f" | target {target}: {'met' if met else 'MISSED'}" if target else ""
    print(f"{what}: {figures}{verdict}", flush=True)


def detail(*what):
    if options.verbose:
        print("   ", *what, file=sys.stderr, flush=True)


class Node:
    def __init__(self, cluster, number, cores):
        self.cluster, self.id, self.cores = cluster, number, cores
        self.rack = cluster.racks and f"rack-{(number - 1) * cluster.racks // cluster.size}"
        self.ip = f"127.0.1.{number}"
        self.addr, self.http = f"{self.ip}:7400", f"{self.ip}:7401"
        self.dir = cluster.dir / f"node-{number}"
        self.tmpfs = cluster.tmpfs / f"node-{number}"
        if cluster.disk_mb:
            self.dir.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={cluster.disk_mb}000000", "disk", self.dir], check=True)
        self.cgroup = cluster.memory_cap and cluster.cgroups.enter_context(
            memory_cgroup(f"{cluster.dir.name}-{number}", cluster.memory_cap))
        self.delay_syncs(0)
        self.start()

    def start(self):
        shim = {"LD_PRELOAD": str(self.cluster.shim), "SYNC_DELAY_FILE": f"{self.dir}.delay"}
        with open(f"{self.dir}.log", "a") as log:
            self.process = spawn(
                self.cores, "node", "--data-dir", self.dir, "--listen", self.addr, "--http", self.http,
                "--join", self.cluster.seeds, "--config", self.cluster.dir / "node.toml",
                *(["--rack", self.rack] if self.rack else []),
                *(["--certs", self.cluster.certs] if self.cluster.is_secured else []),
                cgroup=self.cgroup, stderr=log, env=os.environ | shim | {"RUNTIME_DIRECTORY": str(self.tmpfs)},
            )

    def signal(self, number):
        self.process.send_signal(number)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def delay_syncs(self, milliseconds):
        """Takes effect at once, also on a sync that is already waiting."""
        file = os.open(f"{self.dir}.delay", os.O_WRONLY | os.O_CREAT)
        os.write(file, milliseconds.to_bytes(4, sys.byteorder))
        os.close(file)

    def cut_off(self):
        rules = f"ip saddr {self.ip} drop; ip daddr {self.ip} drop;"
        table = f"table ip cut {{ chain cut {{ type filter hook input priority 0; {rules} }}; }}"
        subprocess.run(["nft", table], check=True)

    def cut_off_from_peers(self):
        """Clients still reach it."""
        peers = "{ %s }" % ", ".join(node.ip for node in self.cluster.nodes if node is not self)
        rules = f"ip saddr {self.ip} ip daddr {peers} drop; ip daddr {self.ip} ip saddr {peers} drop;"
        subprocess.run(["nft", f"table ip cut {{ chain cut {{ type filter hook input priority 0; {rules} }}; }}"], check=True)

    def reconnect(self):
        subprocess.run(["nft", "delete table ip cut"], check=True)

    def get(self, path):
        tls = self.cluster.tls
        try:
            with urllib.request.urlopen(f"{'https' if tls else 'http'}://{self.http}{path}", timeout=2, context=tls) as reply:
                return reply.read().decode()
        except OSError:
            return None

    def is_ready(self):
        return self.get("/readyz") is not None

    def metrics(self):
        """Empty if the node does not answer."""
        lines = (line.rpartition(" ") for line in (self.get("/metrics") or "").splitlines() if line[:1].isalpha())
        return {key.removeprefix("flotilla_").removesuffix("_total"): float(value) for key, _, value in lines}

    def metric(self, name):
        return self.metrics().get(name, 0)

    def cpu_seconds(self):
        fields = Path(f"/proc/{self.process.pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def memory_mb(self, field="VmRSS"):
        status = Path(f"/proc/{self.process.pid}/status").read_text()
        return int(status.split(f"{field}:")[1].split()[0]) * 1024 / MB


class Cluster:
    """`config` is the nodes' TOML. The cores are divided by `room_for`, which defaults to `nodes`.
    With `disk_mb`, each node has a disk of that size to itself, in memory.
    With `memory_cap`, each has a cgroup of that many bytes. With `racks`, the nodes are divided among so many.
    If it `is_secured`, every connection has mutual TLS."""

    def __init__(self, nodes, shards, room_for=None, disk_mb=None, memory_cap=None, racks=None, cores_each=None,
                 is_secured=False, **config):
        self.is_secured, self.tls, self.env = is_secured, None, os.environ
        self.size, self.shards, self.disk_mb, self.config = nodes, shards, disk_mb, config
        self.memory_cap, self.racks, self.cgroups = memory_cap, racks, contextlib.ExitStack()
        room_for, spare = room_for or nodes, len(CORES) - max(1, min(4, len(CORES) // 4))
        self.cores_each = options.cores_per_node or cores_each or max(1, min(4, spare // room_for))
        self.node_cores = CORES[:min(spare, room_for * self.cores_each)]
        self.load_cores = CORES[len(self.node_cores):][:8]
        self.seeds = ",".join(f"127.0.1.{number}:7400" for number in (1, 2, 3))
        self.nodes, self.loads = [], []

    def __enter__(self):
        options.dir.mkdir(parents=True, exist_ok=True)
        self.dir = Path(tempfile.mkdtemp(dir=options.dir))
        self.tmpfs = Path(tempfile.mkdtemp(dir="/dev/shm"))
        self.shim = self.dir / "slow_sync.so"
        source = Path(__file__).with_name("slow_sync.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-o", self.shim, source], check=True)
        settings = (f"{key} = {json.dumps(value)}\n" for key, value in self.config.items())
        (self.dir / "node.toml").write_text("".join(settings))
        if self.is_secured:
            self.make_certificates()
        start = time.time()
        for _ in range(self.size):
            self.add_node()
        self.admin("init", "--shards", self.shards, "--nodes", self.size)
        wait_until(lambda: self.total("leaders") >= self.shards and all(map(Node.is_ready, self.nodes)))
        self.ready_s = time.time() - start
        return self

    def __exit__(self, failure, *_):
        for running in self.loads + self.nodes:
            running.process.kill()
            running.process.wait()
        if failure:
            for node in self.nodes:
                detail(node.id, Path(f"{node.dir}.log").read_text()[-300:])
        for node in self.nodes if self.disk_mb else ():
            subprocess.run(["umount", node.dir], check=True)
        shutil.rmtree(self.dir)
        shutil.rmtree(self.tmpfs)
        self.cgroups.close()

    def make_certificates(self):
        """All nodes share one, and so do all callers."""
        self.certs, hosts = self.dir / "certs", ",".join(f"127.0.1.{number + 1}" for number in range(self.size))
        for args in ["ca"], ["node", "--host", hosts], ["client", "drill", "--role", "admin", "--prefix", ""]:
            subprocess.run([options.binary, "cert", *args, "--dir", self.certs], check=True, capture_output=True)
        ca, cert, key = (str(self.certs / name) for name in ("ca.crt", "client.drill.crt", "client.drill.key"))
        self.env = os.environ | {"FLOTILLA_TLS_CA": ca, "FLOTILLA_TLS_CERT": cert, "FLOTILLA_TLS_KEY": key}
        self.tls = ssl.create_default_context(cafile=ca)
        self.tls.load_cert_chain(cert, key)

    def add_node(self):
        first = len(self.nodes) * self.cores_each % len(self.node_cores)
        cores = self.node_cores[first:first + self.cores_each]
        self.nodes.append(Node(self, len(self.nodes) + 1, cores))

    def admin(self, *args):
        command = [options.binary, *map(str, args), "--addr", self.seeds, "--json"]
        return subprocess.run(command, check=True, capture_output=True, text=True, env=self.env).stdout

    def status(self):
        return json.loads(self.admin("status"))

    def total(self, metric):
        return sum(node.metric(metric) for node in self.nodes)

    def is_whole(self):
        status = self.status()
        trouble = status["leaderless"] + status["under_replicated"] + status["moving"]
        return trouble == 0

    def is_balanced(self):
        mean = self.shards / len(self.nodes)
        return all(abs(node.metric("leaders") - mean) <= mean / 10 for node in self.nodes)

    def settle(self):
        return wait_until(lambda: self.is_balanced() and self.is_whole(), pause=0.2)

    def load(self, rate, seconds, *flags, workload=CHAT, warmup=2):
        """Returns at the end of the warm-up."""
        writes = self.total("writes")
        self.loads.append(Load(self, workload, "--rate", int(rate), "--duration", f"{seconds}s",
                               "--warmup", f"{warmup}s", *flags))
        if warmup:
            wait_until(lambda: self.total("writes") > writes + 20)
            time.sleep(warmup)
        return self.loads[-1]

    def find_rate(self, start, *flags, workload=CHAT):
        self.loads.append(Load(self, workload, "--find-rate", "--rate", start, "--duration", "3s", "--warmup", "1s", *flags))
        search = self.loads[-1].result()
        for step in search["steps"]:
            detail(*(f"{step[key]:.0f}" for key in ("rate", "writes_per_s", "write_p99_ms", "errors")))
        return search["holding_rate"], search["peak_writes_per_s"]


class Load:
    """A run of `flotilla bench`."""

    def __init__(self, cluster, workload, *flags):
        file = cluster.dir / f"load-{len(cluster.loads)}.toml"
        file.write_text(workload)
        self.output = file.with_suffix(".json")
        metrics = ",".join(node.http for node in cluster.nodes)
        with open(self.output, "w") as output:
            self.process = spawn(cluster.load_cores, "bench", "--addr", cluster.seeds, "--metrics", metrics,
                                 "--workload", file, "--json", *flags, stdout=output, env=cluster.env)

    def is_running(self):
        return self.process.poll() is None

    def result(self):
        """A wrong answer ends the drill."""
        self.process.wait()
        result = json.loads(self.output.read_text())
        assert self.process.returncode == 0, result["wrong_answers_by_kind"]
        return result

    def seconds(self, start=0, end=float("inf")):
        """The figures of each second that overlaps the wall-clock times from `start` to `end`."""
        result = self.result()
        begun = result["started_unix_ms"] / 1000
        return [each for each in result["seconds"] if start - 1 < begun + each["start_s"] < end]

    def check_covers(self, moment):
        assert self.result()["started_unix_ms"] / 1000 <= moment, "the fault fell in the warm-up"

    def worst(self, figure, *period):
        return max(second[figure] for second in self.seconds(*period))

    def p99s(self, *period):
        return [second["write_p99_ms"] for second in self.seconds(*period)]

    def errors(self):
        return self.result()["errors"]

    def show(self, figure="write_p99_ms"):
        detail(figure, *(f"{second[figure]:.0f}" for second in self.seconds()),
               self.result()["errors_by_kind"] or "")


@functools.cache
def holding_rate(nodes, shards):
    """Of `chat`: from the command line, or else from a short search on a cluster of its own."""
    if options.holds:
        return options.holds
    with Cluster(nodes, shards) as cluster:
        holds, peak = cluster.find_rate(7000 * nodes * cluster.cores_each)
        shape = f"{nodes} nodes of {cluster.cores_each} cores, {shards} shards"
    report(f"capacity, {shape}", f"{holds:.0f} writes/s hold, the peak is {peak:.0f}")
    return holds
