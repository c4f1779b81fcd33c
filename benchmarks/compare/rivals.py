"""Starts the other systems' nodes and load generators. benchmarks/peers/README.md explains their settings."""

# mypy: allow-untyped-calls

import configparser
import json
import os
import resource
import select
import shutil
import subprocess
import tempfile
import time
from abc import abstractmethod
from argparse import Namespace
from collections.abc import Sequence
from pathlib import Path

from cluster import NODES, USUAL_CORES, split_cores
from system import Figures, System

ANSWER_LIMIT_S, DELIVERY_LIMIT_S = 300, 2
ROOMS = 1_000_000
Command = Sequence[object]
Process = subprocess.Popen[bytes]


def answer(process: Process, limit_s: float = ANSWER_LIMIT_S) -> Figures:
    assert process.stdout
    if not select.select([process.stdout], [], [], limit_s)[0]:
        raise RuntimeError(f"a node or generator did not answer in {limit_s} s")
    if not (line := process.stdout.readline()):
        raise RuntimeError(f"a node or generator ended with status {process.wait()}")
    return dict(json.loads(line))


class Rival(System):
    """Its generator stays up, and answers each order with a line of JSON."""

    greeting_limit_s = ANSWER_LIMIT_S

    def __init__(self, options: Namespace, shards: int, syncs: bool = True, rooms: int = ROOMS) -> None:
        super().__init__(options, shards)
        self.syncs, self.rooms, self.is_followed = syncs, rooms, False
        self.client_addrs = [f"127.0.0.1:{options.port + 2 * node}" for node in range(NODES)]
        self.raft_addrs = [f"127.0.0.1:{options.port + 2 * node + 1}" for node in range(NODES)]
        self.cores_per_node = options.cores_per_node or USUAL_CORES
        _, self.load_cores = split_cores(self.cores_per_node, options.load_cores)

    @abstractmethod
    def prepare_command(self, node: int) -> Command: ...

    @abstractmethod
    def node_command(self, node: int) -> Command: ...

    @abstractmethod
    def start_generator(self, nodes: list[Process]) -> Process: ...

    def spawn(self, command: Command, node: int | None = None) -> Process:
        """On a node's cores and in its directory, or else on the generator's."""
        cores, directory = self.load_cores, self.dir
        if node is not None:
            own = sorted(os.sched_getaffinity(0))[node * self.cores_per_node:][:self.cores_per_node]
            cores, directory = ",".join(map(str, own)), self.dir / str(node)
        directory.mkdir(exist_ok=True)
        process = self.stack.enter_context(subprocess.Popen(
            ["taskset", "-c", cores, *map(str, command)], cwd=directory, bufsize=0,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=self.options.log))
        self.stack.callback(process.kill)
        return process

    def start(self) -> None:
        _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        self.dir = Path(tempfile.mkdtemp(prefix="rival-", dir=self.options.dir))
        self.stack.callback(shutil.rmtree, self.dir, ignore_errors=True)
        for preparing in [self.spawn(self.prepare_command(node), node) for node in range(NODES)]:
            if preparing.wait(ANSWER_LIMIT_S):
                raise RuntimeError("a node's directory could not be prepared")
        nodes = [self.spawn(self.node_command(node), node) for node in range(NODES)]
        self.pids = [process.pid for process in nodes]
        self.generator = self.start_generator(nodes)
        self.greeting = answer(self.generator, self.greeting_limit_s)

    def order(self, words: str, takes_s: int = 0) -> Figures:
        assert self.generator.stdin
        self.generator.stdin.write(f"{words}\n".encode())
        return answer(self.generator, takes_s + ANSWER_LIMIT_S)

    def load(self, rate: int, warmup_s: int, duration_s: int) -> Figures:
        report = self.order(f"load {rate} {warmup_s} {duration_s}", warmup_s + duration_s)
        sampled, intact = report["read_back"]["sampled"], report["read_back"]["intact"]
        if intact < sampled or not (sampled or report["errors"]):
            raise RuntimeError(f"at {rate} writes/s, {intact} of {sampled} acknowledged writes had three copies")
        return report

    def followed_load(self, rate: int, duration_s: int) -> Figures:
        if not self.is_followed:
            self.order("follow")
            self.is_followed = True
        report = self.load(rate, 0, duration_s)
        time.sleep(DELIVERY_LIMIT_S)
        return report | self.order("followed")

    def choose_victim(self) -> int:
        return self.pids[int(self.greeting["leader"])]


class Peer(Rival):
    """Dragonboat, etcd or JetStream, which are all in one Go program."""

    def __init__(self, name: str, options: Namespace, shards: int, syncs: bool = True, rooms: int = ROOMS,
                 job: str = "load") -> None:
        super().__init__(options, shards, syncs, rooms)
        self.job = job
        self.flags = [f"--system={name}", f"--shards={shards}", f"--rooms={rooms}", f"--no-fsync={not syncs}"]
        self.flags += [f"--client-addr={addr}" for addr in self.client_addrs]
        self.flags += [f"--raft-addr={addr}" for addr in self.raft_addrs]
        self.flags += [f"--{setting}" for setting in options.settings]

    def prepare_command(self, node: int) -> Command:
        return [self.options.peers, "prepare", *self.flags]

    def node_command(self, node: int) -> Command:
        # Each collection shows in the tail. But garbage would count as the watches' memory.
        tuning = {"GOGC": "off", "GOMEMLIMIT": f"{2048 + self.shards // 4}MiB"} if self.job == "load" else {}
        variables = (f"{name}={os.environ.get(name, value)}" for name, value in tuning.items())
        return ["env", *variables, self.options.peers, "node", f"--index={node}", *self.flags]

    def start_generator(self, nodes: list[Process]) -> Process:
        for node in nodes:
            answer(node)
        return self.spawn([self.options.peers, self.job, *self.flags, *(f"--pid={pid}" for pid in self.pids)])

    def choose_victim(self) -> int:
        self.order(f"avoid {self.greeting['leader']}")
        return super().choose_victim()


class Kafka(Rival):
    SETTINGS = Path(__file__).resolve().parents[1] / "peers/kafka/settings.ini"
    CLUSTER_ID = "ZmxvdGlsbGEtY29tcGFyZQ"

    def __init__(self, options: Namespace, shards: int, syncs: bool = True, rooms: int = ROOMS,
                 also: Sequence[str] = ()) -> None:
        super().__init__(options, shards, syncs, rooms)
        self.warmup_s = options.jvm_warmup
        file = configparser.ConfigParser()
        file.read(self.SETTINGS)
        tuned_for = min(12, 400, 4000, key=lambda partitions: abs(partitions - shards))
        sections = "all", f"{tuned_for} {'with' if syncs else 'without'} fsync", *also
        self.settings = {key: value for section in sections for key, value in file[section].items()}
        self.settings |= dict(setting.split("=", 1) for setting in options.settings)

    def java(self, *words: object) -> Command:
        path = f"{self.options.kafka}/libs/*:{self.options.kafka}/classes"
        quiet = "-Dorg.slf4j.simpleLogger.defaultLogLevel=error", "-Xlog:disable", "-Xlog:all=warning:stderr"
        return ["java", "-cp", path, *quiet, *words]

    def tuned_java(self, role: str, *words: object) -> Command:
        return self.java(*self.settings["jvm.all"].split(), *self.settings[f"jvm.{role}"].split(), *words)

    def prepare_command(self, node: int) -> Command:
        lines = [f"{key.removeprefix('broker.')}={value}" for key, value in self.settings.items() if key.startswith("broker.")]
        lines += [f"node.id={node}", f"log.dirs={self.dir}/{node}/log"]
        lines += ["controller.quorum.voters=" + ",".join(f"{voter}@{addr}" for voter, addr in enumerate(self.raft_addrs))]
        lines += [f"listeners=PLAINTEXT://{self.client_addrs[node]},CONTROLLER://{self.raft_addrs[node]}"]
        properties = self.dir / f"{node}.properties"
        properties.write_text("\n".join(lines))
        return self.java("kafka.tools.StorageTool", "format", "-t", self.CLUSTER_ID, "-c", properties)

    def node_command(self, node: int) -> Command:
        return self.tuned_java("broker", "kafka.Kafka", self.dir / f"{node}.properties")

    def start_generator(self, nodes: list[Process]) -> Process:
        arguments = self.settings | {"servers": ",".join(self.client_addrs), "pids": ",".join(map(str, self.pids))}
        arguments |= {"partitions": str(self.shards), "rooms": str(self.rooms)}
        return self.spawn(self.tuned_java("generator", "Generator", *map("=".join, arguments.items())))

    def empty(self) -> None:
        """A new topic on the same brokers, which stay warm. They delete the old one's files in the background."""
        self.order("empty")
        deadline = time.monotonic() + ANSWER_LIMIT_S
        while any(self.dir.glob("*/log/*-delete")):
            if time.monotonic() > deadline:
                raise RuntimeError("the old topic was not deleted")
            time.sleep(0.2)
