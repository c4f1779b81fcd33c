"""Measures backups: their speed, an increment's size, and what they cost the `chat` workload meanwhile.

    python3 benchmarks/backups [--rate 50000] [--fill 60] [--seconds 12] [--cpus 0-5] [--other-cpus 8-23]

It needs `make build` first. Speeds are in MB of backup a second. The workload's bytes are random, so they hardly compress.
"""

import argparse
import json
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

TARGET = Path(__file__).resolve().parents[2] / "target"
FLOTILLA = str(TARGET / "release" / "flotilla")

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--rate", type=int, default=50_000, help="writes a second")
parser.add_argument("--fill", type=int, default=60, help="seconds of load, at twice the rate, before the base")
parser.add_argument("--seconds", type=int, default=12, help="of each measurement under load")
parser.add_argument("--cpus", default="0-5", help="for the three nodes")
parser.add_argument("--other-cpus", default="8-23", help="for the load and the backup")
options = parser.parse_args()


def start(*words: object) -> "subprocess.Popen[bytes]":
    command = ["taskset", "-c", options.other_cpus, FLOTILLA, *map(str, words), "--json", "--addr", "127.0.0.1:7460"]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE)


def result(process: "subprocess.Popen[bytes]") -> dict[str, Any]:
    out, errors = process.communicate()
    assert process.returncode == 0, (process.args, out, errors[-1000:])
    return dict(json.loads(out))


def timed(*words: object) -> tuple[float, float]:
    """Returns the MB that a backup or a restore reports, and its seconds."""
    began = time.perf_counter()
    return result(start(*words))["bytes"] / 1e6, time.perf_counter() - began


def show(name: str, *words: object) -> None:
    size, seconds = timed(*words, "--rate", "100GiB")
    print(f"{name}: {size:.1f} MB in {seconds:.1f} s, {size / seconds:.0f} MB/s", flush=True)


@contextmanager
def cluster(directory: Path) -> Iterator[None]:
    command = [FLOTILLA, "local", "--dir", str(directory), "--port", "7460", "--cpus", options.cpus]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as local:
        try:
            while not (directory / "cluster.json").exists():
                assert local.poll() is None
                time.sleep(0.1)
            yield
        finally:
            local.terminate()


def chat(seconds: int, rate: int, *more: object) -> "subprocess.Popen[bytes]":
    return start("bench", "--workload", "chat", "--rate", rate, "--duration", f"{seconds}s", *more)


def under_load(name: str, root: Path, *backup: object) -> None:
    """Takes one backup after another, if any is given, for as long as the load lasts."""
    load = chat(options.seconds, options.rate, "--warmup", "1s", "--save-sample", root / "sample")
    taken = []
    while backup and load.poll() is None:
        shutil.rmtree(root / "whole", ignore_errors=True)
        taken.append(timed("backup", *backup))
    report = result(load)
    assert report["errors"] == report["wrong_answers"] == 0, report
    speed = f", {sum(it[0] for it in taken) / sum(it[1] for it in taken):.0f} MB/s" if taken else ""
    print(f"{name}: p99 {report['write_p99_ms']:.1f} ms to write, {report['read_p99_ms']:.1f} to read{speed}", flush=True)


def measure(root: Path) -> None:
    chain = root / "chain"
    with cluster(root / "old"):
        result(chat(options.fill, 2 * options.rate))
        show("base", "backup", chain)
        writes = result(chat(options.seconds, options.rate))["writes_per_s"] * options.seconds
        new, _ = timed("backup", chain, "--incremental", "--rate", "100GiB")
        keys, _ = timed("backup", chain, "--incremental", "--rate", "100GiB")
        # Half of the workload's writes are records, of 200 bytes on average.
        records = writes / 2 * 200 / 1e6
        print(f"increment: {new:.1f} MB for {records:.1f} of records and {keys:.1f} of keys: {new / (records + keys):.2f}")
        under_load("no backup", root)
        under_load("whole", root, root / "whole")
        under_load("increments", root, chain, "--incremental")
        under_load("whole, at any rate", root, root / "whole", "--rate", "100GiB")
        under_load("no backup", root)
        show("last increment", "backup", chain, "--incremental")
    show("verifying", "restore", chain, "--verify-only")
    with cluster(root / "new"):
        show("restoring", "restore", chain)
        # A sample names the cluster that it may be read back from.
        sample = json.loads((root / "sample").read_text()) | {"cluster": int(result(start("status"))["cluster"], 16)}
        (root / "sample").write_text(json.dumps(sample))
        print(result(start("bench", "--verify", root / "sample")))


with tempfile.TemporaryDirectory(dir=TARGET) as temporary:
    measure(Path(temporary))
