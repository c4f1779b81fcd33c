"""What the comparison needs of a system, and Flotilla as one."""

# mypy: allow-untyped-calls

import contextlib
import os
from abc import ABC, abstractmethod
from argparse import Namespace
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from cluster import NODES, Cluster

Figures = dict[str, Any]


class System(ABC):
    """Three nodes on cores of their own, and a load generator on others."""

    syncs = True  # Whether it claims to sync a write before it acknowledges it.
    warmup_s = 0  # Load that it needs once, before any step.
    usual_share = 1.0  # Of the rate at which a search of Flotilla starts in a shape.
    preload_s = 0.0  # What its last start spent on loading data.

    def __init__(self, options: Namespace, shards: int) -> None:
        self.options, self.shards = options, shards
        self.pids: list[int] = []
        self.stack = contextlib.ExitStack()

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        """Afterwards, nothing is left running and the data is gone."""
        with self.stack:
            self.start()
            yield

    @abstractmethod
    def start(self) -> None:
        """Sets `pids`, and leaves its cleaning up on `stack`."""

    @abstractmethod
    def load(self, rate: int, warmup_s: int, duration_s: int) -> Figures:
        """Returns a report with the names of `flotilla bench --json`."""

    @abstractmethod
    def choose_victim(self) -> int:
        """The pid of a node that leads, which is about to fail."""

    def followed_load(self, rate: int, duration_s: int) -> Figures:
        """A load whose every write is also delivered to a follower. With Flotilla, the workload says so."""
        return self.load(rate, 0, duration_s)

    def empty(self) -> None:
        self.stack.close()
        self.start()

    def cpu_s(self) -> float:
        stats = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in self.pids)
        return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


class Flotilla(System):
    def __init__(self, options: Namespace, shards: int, workload: str | Path = "puts",
                 flags: Sequence[str] = (), **setup: Any) -> None:
        super().__init__(options, shards)
        self.workload, self.flags, self.setup = workload, flags, setup

    def start(self) -> None:
        self.cluster = self.stack.enter_context(Cluster(self.options, self.shards, **self.setup))
        self.pids = self.cluster.pids
        replicas = [node["replicas"] for node in self.cluster.status()["nodes"]]
        if replicas != [self.shards] * NODES:
            raise RuntimeError(f"the nodes have {replicas} replicas of {self.shards} shards")

    def load(self, rate: int, warmup_s: int, duration_s: int) -> Figures:
        # By default every shard is probed within each run. In a short or light step that is a load of its own.
        probes_per_s = min(2000, rate / 100)
        probing = "--probe-interval", f"{max(250, round(1000 * self.shards / probes_per_s))}ms"
        report: Figures = self.cluster.bench(self.workload, rate, warmup_s, duration_s, *probing, *self.flags)
        page = Path(self.options.log.name).with_suffix(".html")
        page.rename(page.with_stem(f"{page.stem}-at-{rate}"))
        if any("disk" in kind.lower() for kind in report["errors_by_kind"]):
            raise RuntimeError("the disk filled up: use a shorter --step")
        if report["wrong_answers"]:  # They include acknowledged writes that could not be read back.
            raise RuntimeError(f"{report['wrong_answers']} wrong answers")
        return report

    def choose_victim(self) -> int:
        busiest = max(self.cluster.status()["nodes"], key=lambda node: node["leaders"])
        return next(int(node["pid"]) for node in self.cluster.nodes if node["addr"] == busiest["addr"])
