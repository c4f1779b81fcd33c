"""Runs the main job in each of its shapes, on one or two builds and on any peers, and prints one table.
See benchmarks/compare/README.md."""

import argparse
import dataclasses
import json
import os
import signal
import subprocess
import sys
import time
import traceback
from collections.abc import Callable
from functools import partial
from pathlib import Path

sys.dont_write_bytecode = True

import time_spent
from builds import ROOT, WORK, build_commit, build_go, build_java
from ladder import find_holding_rate
from search import TARGET_P99_MS, Step, step_of
from shape import SHAPES, Shape, ShapedFlotilla
from shape_tables import rates_table, time_table
from shaped_peers import Cassandra, JetStream
from system import Figures, System

STEP_WARMUP_S = 2
USUAL_CORES = 2
PEERS = {"cassandra": Cassandra, "jetstream": JetStream}
PEERS_SHAPES = "fleet", "crowd"

Contender = Callable[[argparse.Namespace, Shape], System]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("shapes", description=__doc__)

    def option(name: str, kind: Callable[[str], object], default: object, meaning: str) -> None:
        parser.add_argument(name, type=kind, default=default, help=meaning + f" (default: {default})" * bool(default))

    def path(text: str) -> Path:
        return Path(text).resolve()

    def words(text: str) -> list[str]:
        return text.split(",")

    parser.add_argument("shapes", nargs="*", metavar="SHAPE", help=f"default: {' '.join(SHAPES)}")
    option("--systems", words, "flotilla", "which take turns: `flotilla` for this tree's build, a commit, a binary's path, "
           "`cassandra` or `jetstream`")
    option("--rounds", int, 3, "with 0, only print the table of --results")
    option("--rates", lambda text: list(map(int, words(text))), None, "make a whole run at each of these, with no search")
    option("--first-rate", int, None, "where a search starts")
    option("--step", int, 10, "the seconds of each step of a search")
    option("--runs", int, 3, "the most whole runs after a search, each a fifth slower than the last")
    option("--warmup", int, None, "seconds, in place of the shape's")
    option("--duration", int, None, "likewise")
    option("--preload", str, None, "a size such as 500MB, in place of the 4.4 GB of `fleet`")
    option("--bench-flags", str, "", "more for `flotilla bench`, as in --bench-flags='--values json'")
    option("--jvm-warmup", int, 120, "the seconds of load that Cassandra first gets")
    parser.add_argument("--set", dest="settings", action="append", default=[], metavar="KEY=VALUE", help="a peer's setting")
    option("--cores-per-node", int, USUAL_CORES, "the nodes get the first cores")
    option("--load-cores", int, 16, "and the load generator at most this many more")
    option("--port", int, 7400, "the first of the nodes' six")
    option("--dir", path, WORK / "data", "on the disk to be measured")
    option("--results", path, None, "a file of earlier results to add to, and to print with the new ones")
    option("--binary", path, ROOT / "target/release/flotilla", "this tree's build, which is also the generator")
    parser.add_argument("--time", action="store_true", help="also print a table of where the time went")
    options = parser.parse_intermixed_args()
    if unknown := set(options.shapes) - set(SHAPES):
        parser.error(f"no such shape: {', '.join(unknown)}")
    return options


def contender(name: str, options: argparse.Namespace) -> Contender:
    """Builds it, if need be."""
    if name in PEERS:
        options.peers = build_go("peers")
        options.cassandra = build_java("cassandra") if "cassandra" in options.systems else None
        return PEERS[name]
    binary = options.binary if name == "flotilla" else Path(name).resolve() if Path(name).is_file() else build_commit(name)
    return partial(ShapedFlotilla, binary=binary)


def figures_of(step: Step, report: Figures) -> Figures:
    windows = [max(window["write_p99_ms"], window["read_p99_ms"]) for window in report["windows"]]
    servers = report["servers"] or {}
    kept = "write_p50_ms", "write_p99_ms", "read_p50_ms", "read_p99_ms", "errors_by_kind", "generator_cores", "generator_lag_p99_ms"
    return {name: report.get(name) for name in kept} | {
        "rate": step.rate,
        "held": step.held,
        "acked": step.acked,
        "errors": step.errors,
        "worst_window_ms": step.p99_ms,
        "windows": len(windows),
        "windows_missed": sum(ms > TARGET_P99_MS for ms in windows),
        "cpu_us": 1e6 * servers["cores"] / max(step.acked, 1) if servers else None,  # So the probes are charged too.
        "connect_s": report["connect_last_ms"] / 1e3,
        "servers": servers,
    }


class Trial:
    """One round of one system in one shape."""

    def __init__(self, system: System, shape: Shape) -> None:
        self.system, self.shape, self.options = system, shape, system.options
        self.steps: list[Figures] = []
        self.runs: list[Figures] = []

    def make(self) -> None:
        usual_rate = self.shape.first_rate * self.system.usual_share * self.options.cores_per_node / USUAL_CORES
        first_rate = self.options.first_rate or round(usual_rate)
        with self.system.running():
            if self.system.warmup_s:
                self.system.load((self.options.rates or [first_rate])[0], 0, self.system.warmup_s)
            if not self.options.rates:
                return find_holding_rate(first_rate, self.short_step, self.whole_run, self.options.runs)
            for rate in self.options.rates:
                self.whole_run(rate)

    def short_step(self, rate: int) -> Step:
        return self.load(rate, STEP_WARMUP_S, self.options.step, self.steps)

    def whole_run(self, rate: int) -> Step:
        if (self.steps or self.runs) and not self.shape.is_preloaded:
            self.system.empty()
        subprocess.run(["sync", "--file-system", self.options.dir], check=True)
        return self.load(rate, self.shape.warmup_s, self.shape.duration_s, self.runs)

    def load(self, rate: int, warmup_s: int, duration_s: int, record: list[Figures]) -> Step:
        with time_spent.watching(self.system.pids, self.options.dir) as seconds:
            report = self.system.load(rate, warmup_s, duration_s)
        if report["wrong_answers"]:
            raise RuntimeError(f"wrong answers at {rate} writes/s: {report['wrong_answers_by_kind']}")
        step = step_of(rate, report)
        figures = figures_of(step, report)
        if "seconds" in report and figures["servers"]:
            figures["spent"] = time_spent.summarize(seconds, report)
        record.append(figures)
        print(f"  {rate}/s for {duration_s} s: {step.acked:.0f} served, worst window {step.p99_ms:.0f} ms, {step.errors} errors",
              file=sys.stderr)
        return step


def run(shape_name: str, name: str, make: Contender, options: argparse.Namespace) -> Figures:
    """A failure is recorded like any result, and the next trial still runs."""
    changes = {"warmup_s": options.warmup, "duration_s": options.duration}
    shape = dataclasses.replace(SHAPES[shape_name], **{key: value for key, value in changes.items() if value is not None})
    result: Figures = {"shape": shape_name, "system": name}
    log = WORK / "runs" / f"{time.strftime('%Y%m%d-%H%M%S')}-{os.getpid()}-{shape_name}.log"
    print(f"{shape_name} on {name}", file=sys.stderr)
    with open(log, "a") as options.log:
        trial = Trial(make(options, shape), shape)
        try:
            trial.make()
        except Exception as error:
            traceback.print_exc(file=options.log)
            result["failed"] = str(error)[:300]
            print(f"  failed: {result['failed']}. See {log}", file=sys.stderr)
    return result | {"preload_s": trial.system.preload_s, "steps": trial.steps, "runs": trial.runs}


def main() -> None:
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))  # Unwinds, and so cleans up.
    kept = options.results or WORK / "runs" / f"{time.strftime('%Y%m%d-%H%M%S')}-{os.getpid()}-shapes.jsonl"
    for directory in WORK / "runs", options.dir, kept.parent:
        directory.mkdir(parents=True, exist_ok=True)
    kept.touch()
    # Everything is built first, so that no compiler runs between the measurements.
    contenders = {name: contender(name, options) for name in options.systems} if options.rounds else {}
    for _ in range(options.rounds):
        for shape in options.shapes or SHAPES:
            for name, make in contenders.items():
                if name in PEERS and shape not in PEERS_SHAPES:
                    continue
                result = run(shape, name, make, options)
                with open(kept, "a") as file:
                    file.write(json.dumps(result) + "\n")
    results = list(map(json.loads, kept.read_text().splitlines()))
    print(rates_table(results) + f"\n\n{time_table(results)}" * options.time)
    failures = [f"{it['shape']} failed on {it['system']}: {it['failed']}" for it in results if "failed" in it]
    sys.exit("\n".join(failures) or None)


if __name__ == "__main__":
    main()
