"""The shapes of the main job, and Flotilla in one of them."""

# mypy: allow-untyped-calls

from argparse import Namespace
from dataclasses import dataclass
from pathlib import Path

from system import Figures, Flotilla

PRELOAD_LIMIT_S = 3600


@dataclass(frozen=True)
class Shape:
    """Its workload says who calls, and what is preloaded."""

    workload: str
    shards: int
    first_rate: int  # Of a search on nodes of two cores.
    warmup_s: int = 10
    duration_s: int = 60
    flags: tuple[str, ...] = ()
    has_tls: bool = True
    memory_mib: int | None = None
    is_preloaded: bool = False


SHAPES = {
    "chat": Shape("chat", 40_000, 136_000, has_tls=False),
    "fleet": Shape("fleet", 400, 12_500, warmup_s=120, duration_s=300, memory_mib=1024, is_preloaded=True),
    "crowd": Shape("crowd", 40_000, 12_500),
    "crowd-unary": Shape("crowd", 40_000, 8_000, flags=("--unary",)),
    "crowd-any-node": Shape("crowd", 40_000, 4_000, flags=("--any-node",)),
}


class ShapedFlotilla(Flotilla):
    """Whatever the server's build, the load comes from this tree's generator."""

    def __init__(self, options: Namespace, shape: Shape, binary: Path) -> None:
        config = f'memory = "{shape.memory_mib} MiB"' if shape.memory_mib else ""
        flags = [*shape.flags, *options.bench_flags.split()]
        flags += ["--preload", options.preload] if shape.is_preloaded and options.preload else []
        super().__init__(options, shape.shards, shape.workload, flags, binary=binary, generator=options.binary,
                         secure=shape.has_tls, mutual_tls=True, config=config)
        self.shape = shape

    def start(self) -> None:
        super().start()
        if self.shape.is_preloaded:
            # Only an admin may set the maximum age.
            report = self.cluster.bench(self.workload, 0, 0, 1, *self.flags, limit_s=PRELOAD_LIMIT_S, as_admin=True)
            self.preload_s = report["preload_s"]

    def load(self, rate: int, warmup_s: int, duration_s: int) -> Figures:
        return dict(self.cluster.bench(self.workload, rate, warmup_s, duration_s, *self.flags, "--skip-preload"))
