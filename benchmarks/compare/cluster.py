"""Flotilla nodes on cores of their own, and `flotilla bench` on others."""

import contextlib
import json
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

NODES = 3
USUAL_CORES = 4
START_LIMIT_S = 180
MB = 1e6


def split_cores(per_node, most_for_load, nodes=NODES):
    """The nodes' cores and the load generator's, as ranges for `taskset`."""
    cores, split = sorted(os.sched_getaffinity(0)), nodes * per_node
    cores = cores[: split + most_for_load]
    if len(cores) <= split or cores[-1] - cores[0] >= len(cores):
        raise RuntimeError(f"this needs over {split} consecutive cores: see --cores-per-node")
    return f"{cores[0]}-{cores[split - 1]}", f"{cores[split]}-{cores[-1]}"


def run_for_json(command, limit_s, **popen):
    """A command that printed its result has not failed, even if the result is bad."""
    process = subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, **popen)
    try:
        output, _ = process.communicate(timeout=limit_s)
    finally:
        stop(process)
    if not output:
        raise RuntimeError(f"no result, and exit status {process.returncode}")
    return json.loads(output)


def stop(process):
    """Gives it time to end its own children and delete their data."""
    process.terminate()
    try:
        process.wait(30)
    except subprocess.TimeoutExpired:
        process.kill()
        process.wait()


def peak_rss_kib(pid):
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0])


class Cluster(contextlib.ExitStack):
    """Starts on entry. On exit, nothing is left running and the data is gone."""

    def __init__(self, options, shards, binary=None, cores_per_node=None, secure=False, config="",
                 size=NODES, generator=None, mutual_tls=False):
        super().__init__()
        self.options, self.shards, self.secure, self.config = options, shards, secure, config
        self.binary, self.size = binary or options.binary, size
        self.generator, self.mutual_tls = generator or self.binary, mutual_tls
        self.cores_per_node = cores_per_node or options.cores_per_node or USUAL_CORES
        self.node_cores, self.load_cores = split_cores(self.cores_per_node, options.load_cores, size)
        self.admin_env = self.client_env = os.environ

    def __enter__(self):
        try:
            self.start()
        except BaseException:
            self.close()
            raise
        return self

    def start(self):
        self.dir = Path(tempfile.mkdtemp(prefix="flotilla-", dir=self.options.dir))
        self.callback(shutil.rmtree, self.dir, ignore_errors=True)
        self.manifest = self.dir / "cluster.json"
        (self.dir / "node.toml").write_text(self.config)
        command = [self.binary, "local", "--dir", self.dir, "--shards", self.shards]
        command += ["--port", self.options.port, "--cpus", self.node_cores, "--nodes", self.size]
        command += ["--config", self.dir / "node.toml"] + ["--secure"] * self.secure
        self.local = subprocess.Popen(list(map(str, command)), stderr=self.options.log)
        self.callback(stop, self.local)
        deadline = time.monotonic() + START_LIMIT_S
        while not self.manifest.exists():
            if self.local.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError("the cluster did not start")
            time.sleep(0.1)
        self.nodes = json.loads(self.manifest.read_text())["nodes"]
        self.pids = [node["pid"] for node in self.nodes]
        if self.secure:
            self.add_users()
        self.settle()

    def add_users(self):
        """The load comes from a user who may touch only its own partitions, so that the rules are at work."""
        def user(*rights):
            token = subprocess.check_output([self.binary, "cert", "token", "--dir", certs, *rights], text=True)
            return os.environ | {"FLOTILLA_TLS_CA": str(certs / "ca.crt"), "FLOTILLA_TOKEN": token.strip()}

        certs = self.dir / "certs"
        self.admin_env = user("operator", "--role", "admin", "--prefix", "")
        self.client_env = user("load", "--role", "write", "--prefix", "bench-")
        if self.mutual_tls:
            subprocess.run([self.binary, "cert", "client", "--dir", certs, "service", "--role", "write", "--prefix", "bench-"],
                           check=True, stdout=self.options.log, stderr=self.options.log)
            files = {"CA": "ca.crt", "CERT": "client.service.crt", "KEY": "client.service.key"}
            self.client_env = os.environ | {f"FLOTILLA_TLS_{name}": str(certs / file) for name, file in files.items()}
        time.sleep(2)  # Nodes look for changes once a second.

    def settle(self):
        """Shards that elected a leader in a hurry hand over to the preferred one."""
        time.sleep(1 + self.shards / 20_000)

    def restart_in(self, cgroups):
        """A cgroup is not charged for what a process had before it joined."""
        stop(self.local)
        self.cgroups = cgroups
        self.start_in_cgroups()
        self.settle()

    def crash_and_restart(self):
        """Returns the seconds from the start until every shard had a leader. Only after `restart_in`."""
        for process in self.processes:
            process.kill()
            process.wait()
        began = time.monotonic()
        self.start_in_cgroups()
        return time.monotonic() - began

    def start_in_cgroup(self, node, cgroup):
        join = ["sh", "-c", 'echo $$ >"$0" && exec "$@"', cgroup / "cgroup.procs"]
        process = subprocess.Popen(join + node["argv"], stderr=self.options.log)
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def start_in_cgroups(self):
        self.processes = list(map(self.start_in_cgroup, self.nodes, self.cgroups))
        self.pids = [process.pid for process in self.processes]
        deadline = time.monotonic() + START_LIMIT_S
        while not self.is_ready():
            if time.monotonic() > deadline:
                raise RuntimeError("the cluster did not restart")
            time.sleep(0.05 + self.shards / 100_000)

    def admin(self, *args, check=True):
        addrs = ",".join(node["addr"] for node in self.nodes)
        command = ["taskset", "-c", self.load_cores, self.binary, *map(str, args), "--json", "--addr", addrs]
        return json.loads(subprocess.run(command, capture_output=True, check=check, env=self.admin_env).stdout or "{}")

    def status(self):
        """Empty if no node answers."""
        return self.admin("status", check=False)

    def is_ready(self):
        status = self.status()
        return status.get("leaderless") == 0 and all(node["up"] for node in status["nodes"])

    def bench(self, workload, rate, warmup_s, duration_s, *flags, limit_s=0, as_admin=False):
        """Leaves the whole result, and a page of charts, beside the log."""
        kept = Path(self.options.log.name)
        command = ["taskset", "-c", self.load_cores, self.generator, "bench", "--json", *flags]
        command += ["--cluster", self.manifest, "--workload", workload, "--rate", round(rate)]
        command += ["--warmup", f"{warmup_s}s", "--duration", f"{duration_s}s"]
        command += ["--report", kept.with_suffix(".html")]
        limit_s += warmup_s + duration_s + 135
        report = run_for_json(command, limit_s, stderr=self.options.log, env=self.admin_env if as_admin else self.client_env)
        kept.with_suffix(".json").write_text(json.dumps(report))
        return report

    def peak_rss_mb(self):
        """Of the largest node. None if one has died."""
        with contextlib.suppress(OSError, IndexError):
            return max(map(peak_rss_kib, self.pids)) * 1024 / MB

    def written_bytes(self):
        """By anyone, to the nodes' disk. None if that is not a plain block device. A process's own
        count will not do: it is charged a whole large folio for each page that it touches."""
        device = self.dir.stat().st_dev
        with contextlib.suppress(OSError):
            stat = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text()
            return int(stat.split()[6]) * 512

    def own_written_bytes(self):
        """What the first node has handed to the kernel, its replies included."""
        return int(Path(f"/proc/{self.pids[0]}/io").read_text().split("wchar:")[1].split()[0])


@contextlib.contextmanager
def memory_cgroup(name, limit_bytes):
    """Caps memory, page cache included. Needs root, or a delegated cgroup."""
    lines = (line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines())
    own = {controllers: path.lstrip("/") for _, controllers, path in lines}
    if "memory" in own:
        parent, limit = Path("/sys/fs/cgroup/memory", own["memory"]), "memory.limit_in_bytes"
        parent = parent if parent.exists() else Path("/sys/fs/cgroup/memory")  # In a container.
    else:
        # In version 2, a cgroup that has processes cannot share out memory, so we make a sibling.
        parent, limit = Path("/sys/fs/cgroup", own[""]), "memory.max"
        parent = parent.parent if own[""] else parent
    cgroup = parent / f"flotilla-{os.getpid()}-{name}"
    cgroup.mkdir()
    try:
        (cgroup / limit).write_text(str(limit_bytes))
        yield cgroup
    finally:
        cgroup.rmdir()
