"""Times every feature through every client, the command and the gateway, at the usual size and at ten times it,
and sets each against its floor. `make bench-operations` builds what it needs, and runs it. See README.md."""

import argparse
import contextlib
import json
import os
import socket
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

import flotilla
from flotilla.testing import LocalCluster

from drivers import Command, Driver, Gateway, Program, Python
from features import FEATURES, IMPORT, RECORD_BYTES, ROOM, SIDEBAR, START_MS, Feature, Room
from floors import Floors

SCALES = 1, 10
PROGRAMS = Path(__file__).resolve().parents[2] / "target/release"
Line = dict[str, object]


class Timing(NamedTuple):
    feature: str
    interface: str
    scale: int
    seconds: float
    floor_s: float

    @property
    def ratio(self) -> float:
        return self.seconds / self.floor_s


def record(room: str, number: int) -> Line:
    return {"partition": room, "log": "log", "time_ms": START_MS + number, "value": os.urandom(RECORD_BYTES // 2).hex()}


def room_of(name: str, size: int) -> Iterator[Line]:
    for number in range(size):
        yield record(name, number)
        yield {"partition": name, "key": f"key/{number:07}", "value": "x" * 32}


def load(cluster: LocalCluster, lines: Iterable[Line], fields: Iterable[str] = ("imported",)) -> list[float]:
    """Imports the lines once for each field, which must count them all. Returns the seconds of each import."""
    with tempfile.NamedTemporaryFile("w") as file:
        count, seconds = sum(bool(file.write(json.dumps(line) + "\n")) for line in lines), []
        file.flush()
        for field in fields:
            began = time.perf_counter()
            result = json.loads(cluster.run("import", file.name, "--json", "--timeout", "60s"))
            seconds.append(time.perf_counter() - began)
            if result[field] != count:
                raise RuntimeError(f"an import of {count} lines said {result}")
    return seconds


def start_gateway(stack: contextlib.ExitStack, cluster: LocalCluster) -> str:
    with socket.create_server(("127.0.0.1", 0)) as unused:
        port = unused.getsockname()[1]
    command = [cluster.binary, "gateway", "--listen", f"127.0.0.1:{port}", "--addr", cluster.addrs[0]]
    gateway = stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
    stack.callback(gateway.kill)
    while gateway.poll() is None:
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)):
            return f"127.0.0.1:{port}"
        time.sleep(0.05)
    raise RuntimeError("the gateway did not start")


def start_drivers(stack: contextlib.ExitStack, cluster: LocalCluster) -> dict[str, Driver]:
    return {
        "rust": Program(stack, PROGRAMS / "examples/timing", cluster.addrs[0]),
        "go": Program(stack, PROGRAMS / "go-timing", "client", cluster.addrs[0]),
        "python": Python(stack, cluster.addrs, is_async=False),
        "asyncio": Python(stack, cluster.addrs, is_async=True),
        "stub": Program(stack, PROGRAMS / "go-timing", "stub", cluster.addrs[0], lacks=("watch", "changes")),
        "command": Command(cluster),
        "gateway": Gateway(stack, start_gateway(stack, cluster)),
    }


def median_s(feature: Feature, driver: Driver, room: Room, scale: int) -> float:
    times = []
    for call in range(feature.calls):
        order = feature.order(room, scale, call)
        seconds, result = driver.time(order)
        if not feature.accepts(order, result):
            raise RuntimeError(f"{order} gave {result}")
        times.append(seconds)
    return statistics.median(times)


def find_room(client: flotilla.Client, name: str, sidebar: str) -> Room:
    positions: list[int] = []
    while records := client.read(name, "log", start=positions[-1] + 1 if positions else 0).records:
        positions += [it.position for it in records]
    return Room(name, positions, lambda: client.read_log(name, "log", limit=1).end or 0, sidebar)


def measure(cluster: LocalCluster, rest_s: float) -> Iterator[Timing]:
    floors = Floors(cluster.dir, cluster.binary)
    print(floors, end="\n\n")
    with contextlib.ExitStack() as stack:
        drivers, client = start_drivers(stack, cluster), stack.enter_context(flotilla.Client(cluster.addrs))
        for scale in SCALES:
            lines = (record(f"sidebar/{scale}/{n % (SIDEBAR * scale)}", n) for n in range(IMPORT * scale))
            first_s, again_s = load(cluster, lines, ("imported", "skipped"))
            for name, is_write, seconds in ("import", True, first_s), ("import again", False, again_s):
                yield Timing(name, "command", scale, seconds, floors.seconds(drivers["command"], is_write, IMPORT * scale * RECORD_BYTES))
            load(cluster, (line for interface in drivers for line in room_of(f"{interface}/{scale}/", ROOM * scale)))
        time.sleep(rest_s)
        for scale in SCALES:
            for interface, driver in drivers.items():
                room = find_room(client, f"{interface}/{scale}/", f"sidebar/{scale}/")
                for feature in FEATURES:
                    if (feature.operation or feature.name) not in driver.lacks:
                        floor_s = floors.seconds(driver, feature.is_write, feature.size * scale * feature.bytes_each)
                        yield Timing(feature.name, interface, scale, median_s(feature, driver, room, scale), floor_s)


def print_table(timings: list[Timing]) -> None:
    features, interfaces = dict.fromkeys(it.feature for it in timings), dict.fromkeys(it.interface for it in timings)
    print("Median ms, and times the floor: at the usual size, and then at ten times it.\n")
    print("| |", " | ".join(interfaces), "|\n|" + "---|" * (1 + len(interfaces)))
    for feature in features:
        cells = ([it for it in timings if (it.feature, it.interface) == (feature, interface)] for interface in interfaces)
        print(f"| {feature} |", " | ".join("; ".join(f"{1e3 * it.seconds:.2f} ({it.ratio:.0f})" for it in cell) for cell in cells), "|")


def print_worst(timings: list[Timing], count: int) -> None:
    """Each feature once, with the quickest interface beside it: what they share is the nodes' doing."""
    worst = {it.feature: it for it in sorted(timings, key=lambda it: it.ratio)}
    print("\nFurthest from their floors:\n")
    for it in sorted(worst.values(), key=lambda it: -it.ratio)[:count]:
        best = min((other for other in timings if (other.feature, other.scale) == (it.feature, it.scale)), key=lambda other: other.seconds)
        print(f"- {it.feature} x{it.scale}: {it.interface} {1e3 * it.seconds:.2f} ms, {it.ratio:.0f} floors; "
              f"{best.interface} {1e3 * best.seconds:.2f} ms, {best.ratio:.0f}")


def main() -> None:
    parser = argparse.ArgumentParser("operations", description=__doc__)
    parser.add_argument("--cpus", default="0-5", help="shared among the three nodes (default: 0-5)")
    parser.add_argument("--shards", type=int, default=64)
    parser.add_argument("--rest", type=float, default=35, help="seconds for the rooms to reach the engine (default: 35)")
    parser.add_argument("--worst", type=int, default=12, help="how many features to list at the end (default: 12)")
    options = parser.parse_args()
    os.environ.setdefault("FLOTILLA_BIN", str(PROGRAMS / "flotilla"))
    with contextlib.closing(LocalCluster("--cpus", options.cpus, shards=options.shards)) as cluster:
        timings = list(measure(cluster, options.rest))
    print_table(timings)
    print_worst(timings, options.worst)


main()
