"""Cassandra and JetStream in the shapes that have callers of their own. benchmarks/peers/README.md explains their settings."""

import configparser
import json
import re
from argparse import Namespace
from pathlib import Path

from builds import ROOT
from cluster import NODES
from rivals import Command, Process, Rival, answer
from shape import PRELOAD_LIMIT_S, Shape
from system import Figures

UNITS = {"": 1, "K": 1e3, "M": 1e6, "G": 1e9, "Ki": 2**10, "Mi": 2**20, "Gi": 2**30}


def size_in_bytes(text: str) -> float:
    if not (match := re.fullmatch(r"([0-9.]+) ?([KMG]i?|)B?", text)):
        raise ValueError(f"{text!r} is not a size such as 500MB")
    return float(match[1]) * UNITS[match[2]]


class ShapedPeer(Rival):
    """One Go program makes the certificates, preloads and generates the load, from Flotilla's own workload file."""

    name = ""
    greeting_limit_s = PRELOAD_LIMIT_S

    def __init__(self, options: Namespace, shape: Shape, shards: int = 1) -> None:
        super().__init__(options, shards)
        self.shape = shape

    def peers(self, command: str, *more: str) -> Command:
        flags = [f"--system={self.name}", f"--shards={self.shards}", f"--certs={self.dir}"]
        flags += [f"--workload={ROOT}/workloads/{self.shape.workload}.toml"]
        flags += [f"--preload-bytes={size_in_bytes(self.options.preload)}"] if self.options.preload else []
        flags += [f"--client-addr={addr}" for addr in self.client_addrs] + [f"--raft-addr={addr}" for addr in self.raft_addrs]
        return [self.options.peers, command, *flags, *more]

    def prepare_command(self, node: int) -> Command:
        return self.peers("certs" if node == 0 else "prepare")

    def start_generator(self, nodes: list[Process]) -> Process:
        return self.spawn(self.peers("shape", *(f"--pid={pid}" for pid in self.pids)))

    def start(self) -> None:
        super().start()
        self.preload_s = self.greeting["preload_s"] if self.shape.is_preloaded else 0

    def load(self, rate: int, warmup_s: int, duration_s: int) -> Figures:
        return self.order(f"load {rate} {warmup_s} {duration_s}", warmup_s + duration_s) | self.greeting

    def empty(self) -> None:
        """A search writes little at their rates, and new nodes would be cold."""


class JetStream(ShapedPeer):
    name, usual_share, warmup_s = "jetstream", 0.16, 10
    SHARDS = 12  # Every stream syncs by itself, so hundreds are far slower.

    def __init__(self, options: Namespace, shape: Shape) -> None:
        super().__init__(options, shape, self.SHARDS)

    def peers(self, command: str, *more: str) -> Command:
        return super().peers(command, *more, *(f"--{setting}" for setting in self.options.settings))

    def node_command(self, node: int) -> Command:
        # Each collection shows in the tail. Its index of subjects must fit, whatever memory the shape gives.
        return ["env", "GOGC=400", *self.peers("node", f"--index={node}")]

    def start_generator(self, nodes: list[Process]) -> Process:
        for node in nodes:
            answer(node)
        return super().start_generator(nodes)


class Cassandra(ShapedPeer):
    name, usual_share = "cassandra", 0.1
    FOLDER = ROOT / "benchmarks/peers/cassandra"

    def __init__(self, options: Namespace, shape: Shape) -> None:
        super().__init__(options, shape)
        self.warmup_s = options.jvm_warmup
        # Its nodes all have the same ports, so each needs an address of its own.
        self.hosts = [f"127.0.0.{node + 1}" for node in range(NODES)]
        self.client_addrs, self.raft_addrs = ([f"{host}:{options.port + offset}" for host in self.hosts] for offset in (0, 1))
        file = configparser.ConfigParser()
        file.read(self.FOLDER / "settings.ini")
        self.settings = dict(file["all"]) | ({"heap_mib": str(shape.memory_mib)} if shape.memory_mib else {})
        self.settings |= dict(setting.split("=", 1) for setting in options.settings)

    def write_yaml(self, node: int) -> Path:
        tls = {"require_client_auth": True, "keystore": str(self.dir / "identity.pem"), "truststore": str(self.dir / "ca.pem"),
               "ssl_context_factory": {"class_name": "org.apache.cassandra.security.PEMBasedSslContextFactory"}}
        own = {
            "listen_address": self.hosts[node], "rpc_address": self.hosts[node],
            "native_transport_port": self.options.port, "storage_port": self.options.port + 1,
            "initial_token": str(2**64 * node // NODES - 2**63 + 1),
            "seed_provider": [{"class_name": "org.apache.cassandra.locator.SimpleSeedProvider",
                               "parameters": [{"seeds": ",".join(self.raft_addrs)}]}],
            "client_encryption_options": tls | {"enabled": True, "optional": False},
            "server_encryption_options": tls | {"internode_encryption": "all", "optional": False},
        }
        lines = [f"{key}: {json.dumps(value)}" for key, value in own.items()]
        lines += [f"{key.removeprefix('yaml.')}: {value}" for key, value in self.settings.items() if key.startswith("yaml.") and value]
        path = self.dir / f"{node}.yaml"
        path.write_text("\n".join(lines))
        return path

    def node_command(self, node: int) -> Command:
        libs, heap = self.options.cassandra / "libs", self.settings["heap_mib"]
        words = [word for key, value in self.settings.items() if key.startswith("jvm.") for word in value.split()]
        words += [f"--add-opens={package}=ALL-UNNAMED" for package in self.settings["opened"].split()]
        words += [f"-Xms{heap}m", f"-Xmx{heap}m", f"-javaagent:{next(libs.glob('jamm-*.jar'))}", "-Xlog:disable"]
        words += [f"-Dcassandra.config={self.write_yaml(node).as_uri()}", f"-Dcassandra.storagedir={self.dir / str(node)}"]
        words += [f"-Dlogback.configurationFile={self.FOLDER}/logback.xml"]
        return ["java", "-cp", f"{libs}/*", *words, "org.apache.cassandra.service.CassandraDaemon"]
