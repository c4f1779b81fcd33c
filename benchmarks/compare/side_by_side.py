"""Compares variants of Flotilla: builds, settings or rates. Several clusters run at once on separate cores, one of
them the control, and the variants change cores between rounds. Any other option goes to every run of versus.py.
See benchmarks/compare/README.md."""

import argparse
import contextlib
import itertools
import json
import os
import re
import shlex
import signal
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from dataclasses import asdict, dataclass
from pathlib import Path

VERSUS = Path(__file__).with_name("versus.py")
PORTS_PER_LANE = 100


@dataclass(frozen=True)
class Variant:
    name: str
    env: dict[str, str]
    arguments: list[str]


@dataclass(frozen=True)
class Run:
    """`figures` is empty if the run failed. Runs of one heat were made at the same time, or in turn if there is one lane."""

    variant: str
    heat: str
    figures: dict[str, float]


def variant(text: str) -> Variant:
    name, _, rest = text.partition(":")
    words = shlex.split(rest)
    settings = list(itertools.takewhile(re.compile(r"[A-Z_][A-Z0-9_]*=").match, words))
    if len(settings) == len(words):
        raise argparse.ArgumentTypeError(f"{text!r} names no binary")
    return Variant(name, dict(each.split("=", 1) for each in settings), words[len(settings):])


def parse_options() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser("side_by_side", description=__doc__, allow_abbrev=False)
    parser.add_argument("--variant", type=variant, action="append", required=True, metavar="'NAME: [VAR=VALUE]... BINARY [OPTION]...'",
                        help="give it once for each; the first is the control")
    parser.add_argument("--lanes", type=int, default=1, help="clusters at once, among which the cores are divided (default: 1)")
    parser.add_argument("--rounds", type=int, default=3, help="the runs of each variant (default: 3)")
    parser.add_argument("--no-control", action="store_true", help="the first variant runs once in a round, like the others")
    parser.add_argument("--port", type=int, default=7400, help=f"the first; each lane takes {PORTS_PER_LANE}")
    parser.add_argument("--results", type=Path, help="a file of runs to add to, and to summarize with the new ones")
    options, common = parser.parse_known_args()
    if not 1 <= options.lanes <= len(os.sched_getaffinity(0)):
        parser.error("--lanes is from 1 to the number of cores")
    return options, common


def heats(variants: list[Variant], lanes: int, has_control: bool) -> Iterator[list[Variant]]:
    controls = variants[:1] if has_control and lanes > 1 and len(variants) > 1 else []
    others = variants[len(controls):]
    size = lanes - len(controls) if lanes > 1 else len(others)
    for first in range(0, len(others), size):
        yield controls + others[first:first + size]


@contextlib.contextmanager
def started(variant: Variant, lane: int, options: argparse.Namespace, common: list[str]) -> Iterator[dict[str, float]]:
    """On exit it waits for the run, and fills in the figures."""
    cores = sorted(os.sched_getaffinity(0))
    share = len(cores) // options.lanes
    figures: dict[str, float] = {}
    with tempfile.NamedTemporaryFile("r") as results:
        command = [sys.executable, str(VERSUS), *common, *variant.arguments, "--rounds", "1", "--results", results.name]
        command += ["--cores", f"{cores[lane * share]}-{cores[(lane + 1) * share - 1]}"]
        command += ["--port", str(options.port + PORTS_PER_LANE * lane)]
        with subprocess.Popen(command, env=os.environ | variant.env, stdout=subprocess.PIPE, text=True) as process:
            try:
                yield figures
                output = process.communicate()[0]
            finally:
                process.terminate()
        if process.returncode == 0:
            figures.update(json.load(results))
        else:
            print(f"{variant.name} failed:\n{output}", file=sys.stderr)


def run_heat(heat: list[Variant], number: int, name: str, options: argparse.Namespace, common: list[str]) -> list[Run]:
    runs = []
    for first in range(0, len(heat), options.lanes):
        with contextlib.ExitStack() as stack:
            for place, each in enumerate(heat[first:first + options.lanes]):
                lane = (place + number) % options.lanes
                runs.append(Run(each.name, name, stack.enter_context(started(each, lane, options, common))))
    return runs


def spread(values: list[float], digits: int) -> str:
    median, least, most = (f"{pick:.{digits}f}" for pick in (statistics.median(values), min(values), max(values)))
    return f"{median} ({least}-{most})"


def summarize(runs: list[Run], control: str) -> None:
    controls = {run.heat: run.figures["cpu_us"] for run in runs if run.variant == control and run.figures}
    print("median (least-most); the ratio is of CPU to the control's in the same heat")
    for name in dict.fromkeys(run.variant for run in runs):
        made = [run for run in runs if run.variant == name]
        done = [run for run in made if run.figures]
        parts = [f"held {sum(run.figures['held'] for run in done):.0f}/{len(made)}"]
        ratios = [run.figures["cpu_us"] / controls[run.heat] for run in done if run.heat in controls]
        if ratios and name != control:
            parts.append(f"ratio {spread(ratios, 2)}")
        for label, key, digits in [("us", "cpu_us", 1), ("p50", "write_p50_ms", 1), ("p99", "write_p99_ms", 0),
                                   ("rate", "writes_per_s", 0), ("MB", "peak_rss_mb", 0)] if done else []:
            parts.append(f"{label} {spread([run.figures[key] for run in done], digits)}")
        print(f"{name}: {', '.join(parts)}, errors {sum(run.figures['errors'] for run in done):.0f}")


def main() -> None:
    options, common = parse_options()
    for ending in signal.SIGTERM, signal.SIGHUP:
        signal.signal(ending, lambda *_: sys.exit("stopped"))  # Unwinds, and so cleans up.
    kept = options.results.read_text().splitlines() if options.results and options.results.exists() else []
    runs = [Run(**json.loads(line)) for line in kept]
    rounds_before = len({run.heat.partition(".")[0] for run in runs})
    for number in range(rounds_before, rounds_before + options.rounds):
        for index, heat in enumerate(heats(options.variant, options.lanes, not options.no_control)):
            runs += run_heat(heat, number, f"{number}.{index}", options, common)
            if options.results:
                options.results.write_text("".join(json.dumps(asdict(run)) + "\n" for run in runs))
    summarize(runs, options.variant[0].name)
    sys.exit(not all(run.figures for run in runs))


if __name__ == "__main__":
    main()
