"""The one search for the highest rate that holds, whatever the system."""

# mypy: allow-untyped-calls

import json
import subprocess
import time
from collections.abc import Callable
from dataclasses import asdict, dataclass

from cluster import MB, peak_rss_kib
from fsyncs import check_fsyncs
from system import Figures, System

TARGET_P99_MS = 25
KEEPING_UP = 0.9  # Of the writes that were offered.
FACTOR, BISECTIONS, RETREATS = 1.5, 3, 5
STEP_WARMUP_S, WARMUP_STEP_S, IDLE_S = 1, 10, 1
MOST_WRITES = 10_000_000  # About 7 GB, in three copies.


@dataclass(frozen=True)
class Step:
    rate: int
    offered: float
    acked: float
    p99_ms: float  # Of the worst window.
    errors: int
    cpu_us: float | None = None
    generator_cores: float | None = None

    @property
    def kept_up(self) -> bool:
        return self.acked > KEEPING_UP * self.offered

    @property
    def held(self) -> bool:
        return self.kept_up and not self.errors and self.p99_ms <= TARGET_P99_MS


def step_of(rate: int, report: Figures) -> Step:
    p99_ms = max(max(window["write_p99_ms"], window.get("read_p99_ms", 0)) for window in report["windows"])
    return Step(rate, report["offered_writes_per_s"], report["writes_per_s"], p99_ms, report["errors"],
                (report["servers"] or {}).get("cpu_us_per_write"), report.get("generator_cores"))


def highest_held(steps: list[Step]) -> Step | None:
    return max((step for step in steps if step.held), key=lambda step: step.rate, default=None)


def find_rate(first_rate: int, try_rate: Callable[[int], Step]) -> list[Step]:
    """Climbs past steps that miss: one slow fsync can spoil any, and some systems do better under more load."""
    steps = [try_rate(first_rate)]
    while steps[-1].kept_up:
        steps.append(try_rate(round(steps[-1].rate * FACTOR)))
    for retreat in range(1, RETREATS + 1):
        if not highest_held(steps):
            steps.append(try_rate(max(1, round(first_rate / FACTOR**retreat))))
    if best := highest_held(steps):
        low, high = best.rate, round(best.rate * FACTOR)
        for _ in range(BISECTIONS):
            steps.append(middle := try_rate((low + high) // 2))
            low, high = (middle.rate, high) if middle.held else (low, middle.rate)
    return steps


class Stepper:
    """Empties the system before a step that a backlog, or too much data, would spoil."""

    def __init__(self, system: System) -> None:
        self.system, self.writes, self.behind = system, 0, False
        self.flush_disk()

    def flush_disk(self) -> None:
        subprocess.run(["sync", "--file-system", self.system.options.dir], check=True)

    def make_room(self, writes: int) -> None:
        if self.behind or (self.writes and self.writes + writes > MOST_WRITES):
            self.system.empty()
            self.flush_disk()
            self.writes, self.behind = 0, False
        self.writes += writes

    def step(self, rate: int, duration_s: int) -> Step:
        self.make_room(rate * (STEP_WARMUP_S + duration_s))
        report = self.system.load(rate, STEP_WARMUP_S, duration_s)
        step = step_of(rate, report)
        self.behind = not step.kept_up
        line = json.dumps(asdict(step) | {"read_back": report.get("read_back")})
        print(time.strftime("%T"), line, file=self.system.options.log, flush=True)
        return step


def search(system: System, first_rate: int) -> Figures:
    began, step_s, rss_kib = time.monotonic(), system.options.step, [0]

    def try_rate(rate: int) -> Step:
        step = stepper.step(rate, step_s)
        rss_kib.extend(map(peak_rss_kib, system.pids))
        return step

    with system.running():
        start_s, cpu_s = time.monotonic() - began, system.cpu_s()
        time.sleep(IDLE_S)
        idle_cores = (system.cpu_s() - cpu_s) / IDLE_S
        stepper = Stepper(system)
        for warmed_s in range(0, system.warmup_s, WARMUP_STEP_S):
            stepper.step(first_rate, min(WARMUP_STEP_S, system.warmup_s - warmed_s))
        steps = find_rate(first_rate, try_rate)
    held, peak = highest_held(steps), max(steps, key=lambda step: step.acked)
    return {
        "step_s": step_s,
        "holds": held and held.rate,
        "held_cpu_us": held and held.cpu_us,
        "peak": peak.acked,
        "cpu_us": peak.cpu_us,
        "generator_cores": peak.generator_cores,
        "least_p99_ms": min((step.p99_ms for step in steps if not step.errors), default=None),
        "rss_mb": max(rss_kib) * 1024 / MB,
        "start_s": start_s,
        "idle_cores": idle_cores,
        **check_fsyncs(system),
    }
