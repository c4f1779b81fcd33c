"""Where the time goes on separate machines, and which of them are the slowest. See ../scale/machine.sh.

    time_on_machines.py watch PID DATA_DIR >time.jsonl     on a node's machine, until the node ends
    time_on_machines.py table load.json FOLDER...          for the run of that generator

Each FOLDER has one node's time.jsonl, and its node.jsonl from sampler.py.
"""

import argparse
import json
import math
import time
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

from system import Figures
from time_spent import Counts, shares, watching

COLUMNS = "writes_per_s in_leader_ms sync_ms computing sending on_disk stolen others idle queued front loop log engine".split()


def watch(pid: int, directory: Path) -> None:
    with watching([pid], directory) as seconds:
        while Path(f"/proc/{pid}").exists():
            time.sleep(1)
            while seconds:
                began, counts = seconds.pop(0)
                print(json.dumps({"time": began, **counts}), flush=True)


def lines_within(file: Path, began: float, ended: float) -> list[Figures]:
    """A line is cut short if its machine lost power."""
    lines = (json.loads(line) for line in file.read_text().splitlines() if line.count("{") == line.count("}") > 0)
    return [line for line in lines if began <= line["time"] <= ended]


def machine(folder: Path, began: float, ended: float) -> Figures | None:
    """None unless its node served throughout. `others` is what the machine did for neither the node nor its host."""
    samples = [line for line in lines_within(folder / "node.jsonl", began, ended) if line["metrics"]]
    writes = [sample["metrics"].get("writes", 0) for sample in samples]
    if len(set(writes)) < 2 or writes != sorted(writes):
        return None
    first, last = samples[0], samples[-1]
    elapsed = last["time"] - first["time"]

    def gained(name: str) -> float:
        return float(last["metrics"][name] - first["metrics"][name])

    seconds: list[Counts] = [defaultdict(float, line) for line in lines_within(folder / "time.jsonl", first["time"], last["time"])]
    figures = shares(seconds)
    busy = 100 * (last["cores_busy_s"] - first["cores_busy_s"]) / elapsed / last["cores"]
    others = max(0.0, figures["idle"] - (100 - busy))
    return figures | {
        "name": folder,
        "others": others,
        "idle": figures["idle"] - others,
        "writes_per_s": gained("writes") / elapsed,
        "in_leader_ms": 1e3 * gained("write_seconds_sum") / gained("write_seconds_count"),
        "sync_ms": 1e3 * gained("fsync_seconds_sum") / gained("fsyncs"),
    }


def table(report: Figures, folders: Sequence[Path]) -> None:
    began = report["started_unix_ms"] / 1e3
    found = (machine(folder, began, began + len(report["seconds"])) for folder in folders)
    machines = sorted((figures for figures in found if figures), key=lambda figures: float(figures["in_leader_ms"]))
    most = math.ceil(0.9 * len(machines))

    def row(name: str, group: Sequence[Figures]) -> None:
        print(f"| {name} |", " | ".join(f"{sum(it[column] for it in group) / len(group):,.1f}" for column in COLUMNS), "|")

    print(f"| Of {len(machines)} machines, by a write's mean time in them |", " | ".join(COLUMNS), "|")
    print("|---" * (len(COLUMNS) + 1) + "|")
    row("The median one", [machines[(len(machines) - 1) // 2]])
    row("The one at 90%", [machines[most - 1]])
    row(f"The last, {machines[-1]['name']}", machines[-1:])
    row("The mean of the first 90%", machines[:most])
    row("The mean of the rest", machines[most:] or machines[-1:])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    watcher, tabulator = commands.add_parser("watch"), commands.add_parser("table")
    watcher.add_argument("pid", type=int)
    watcher.add_argument("data_dir", type=Path)
    tabulator.add_argument("generator", type=Path)
    tabulator.add_argument("folders", type=Path, nargs="+")
    options = parser.parse_args()
    if options.command == "watch":
        watch(options.pid, options.data_dir)
    else:
        table(json.loads(options.generator.read_text()), options.folders)


if __name__ == "__main__":
    main()
