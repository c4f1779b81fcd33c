"""Times the change feed on three nodes, and prints one line of JSON.

run.py live [CONSUMER]        `chat` on 40,000 shards and nodes of two cores, with a live feed or with none
run.py behind CONSUMER...     each in turn copies a store that `chat` has filled, on nodes of four cores

A CONSUMER is a command: target/release/examples/feed, a build of clients/go/internal/feed, or
'target/venv/bin/python benchmarks/changes/feed.py'. With `3*` before it, three share the feed. It needs 28 cores.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import IO, Any

FLOTILLA = "target/release/flotilla"
# A consumer that has not caught up by then is judged by how far it has got.
LONGEST_COPY_S = 4


@contextmanager
def running(command: list[str]) -> Iterator[IO[bytes]]:
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        assert process.stdout
        try:
            yield process.stdout
        finally:
            process.terminate()


@contextmanager
def cluster(shards: int, cpus: str) -> Iterator[tuple[Path, str]]:
    with tempfile.TemporaryDirectory(dir="target") as folder:
        listing = Path(folder, "cluster/cluster.json")
        with running([FLOTILLA, "local", f"--dir={listing.parent}", f"--shards={shards}", f"--cpus={cpus}"]):
            deadline = time.monotonic() + 120
            while not listing.exists() and time.monotonic() < deadline:
                time.sleep(0.05)
            yield listing, ",".join(node["addr"] for node in json.loads(listing.read_text())["nodes"])


def load(listing: Path, *flags: str) -> Any:
    command = ["taskset", "-c", "12-19", FLOTILLA, "bench", f"--cluster={listing}", "--json", *flags]
    return json.loads(subprocess.run(command, capture_output=True, check=False).stdout)


def consumer(command: str, *arguments: str) -> list[str]:
    return ["taskset", "-c", "20-27", *command.split(), *arguments]


def live(consumers: list[str], rate: int, seconds: int) -> dict[str, Any]:
    with cluster(40_000, "0-5") as (listing, addrs), ExitStack() as stack:
        began, result = time.monotonic(), dict[str, Any]()
        outputs = [stack.enter_context(running(consumer(it, addrs))) for it in consumers]
        for output in outputs:
            next(line for line in output if line.endswith(b" 0\n"))
            result["live_after_s"] = round(time.monotonic() - began, 2)
        report = load(listing, "--workload=chat", f"--rate={rate}", "--warmup=3s", f"--duration={seconds}s")
        for output in outputs:
            *_, last = os.read(output.fileno(), 1 << 16).splitlines()
            result["changes"], _, result["shards_behind"] = map(int, last.split())
    figures = ["writes_per_s", "cpu_us_per_write", "write_p99_ms", "read_p99_ms", "errors"]
    return result | {name: round((report | report["servers"])[name], 1) for name in figures}


def behind(consumers: list[str], rate: int, seconds: int) -> dict[str, Any]:
    result = {}
    with cluster(64, "0-11") as (listing, addrs):
        workload, chat = listing.parent.with_name("writes.toml"), Path("workloads/chat.toml").read_text()
        workload.write_text(re.sub(r"(followed|reads_per_write) = .*", r"\1 = 0", chat.split("[[reads]]")[0]))
        load(listing, f"--workload={workload}", f"--rate={rate}", f"--duration={seconds}s")
        for named in consumers:
            count, _, command = named.rpartition("*")
            slices, began, changes, size = int(count or 1), time.monotonic(), 0, 0
            with ExitStack() as stack:
                commands = [consumer(command, addrs, f"{it}/{slices}") for it in range(slices)]
                for output in [stack.enter_context(running(it)) for it in commands]:
                    lines = ([int(it) for it in line.split()] for line in output)
                    last = next(it for it in lines if not it[2] or time.monotonic() > began + LONGEST_COPY_S)
                    changes, size = changes + last[0], size + last[1]
                took = time.monotonic() - began
            result[named] = {"MB": size // 10**6, "MB/s": size // took // 1e6, "changes/s": changes // took}
    return result


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("case", choices=["live", "behind"])
    parser.add_argument("consumers", nargs="*")
    parser.add_argument("--rate", type=int, default=110_000)
    parser.add_argument("--seconds", type=int, default=15)
    options = parser.parse_args()
    case = live if options.case == "live" else behind
    print(json.dumps(case(options.consumers, options.rate, options.seconds)))


if __name__ == "__main__":
    main()
