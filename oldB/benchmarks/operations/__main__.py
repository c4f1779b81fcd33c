"""Times edits, drops, listings, pages and imports, through each interface, on small and large rooms.

    python benchmarks/operations [--large 1000000] [--cpus 0-5]

It needs the Python client, Go, and `flotilla` on the PATH or as $FLOTILLA_BIN. Each figure is a median
in milliseconds, of calls that are made one at a time. Every answer is checked.
"""

import argparse
import json
import random
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable
from datetime import datetime, timedelta, timezone
from pathlib import Path
from typing import Any

import flotilla
from flotilla.testing import LocalCluster

START_MS = 1_600_000_000_000
SMALL = 200
GO_CLIENT = Path(__file__).parents[2] / "clients" / "go"


def record(room: str, number: int) -> dict[str, Any]:
    value = random.randbytes(75).hex()
    return {"partition": room, "log": "log", "time_ms": START_MS + number, "value": value}


def room_of(name: str, size: int) -> Iterable[dict[str, Any]]:
    for number in range(size):
        yield record(name, number)
        yield {"partition": name, "key": f"key/{number:07}", "value": "x" * 32}


def load(cluster: LocalCluster, lines: Iterable[dict[str, Any]]) -> tuple[float, float]:
    """Returns the lines a second of an import, and of its rerun."""
    with tempfile.NamedTemporaryFile("w") as file:
        count = sum(bool(file.write(json.dumps(line) + "\n")) for line in lines)
        file.flush()
        rates = []
        for field in "imported", "skipped":
            began = time.perf_counter()
            result = json.loads(cluster.run("import", file.name, "--json", "--timeout", "60s"))
            rates.append(count / (time.perf_counter() - began))
            assert result[field] == count, result
    return rates[0], rates[1]


def median_ms(call: Callable[[int], object], count: int) -> str:
    """Each call must return something true."""
    times = []
    for number in range(count):
        began = time.perf_counter()
        assert call(number)
        times.append(time.perf_counter() - began)
    return f"{statistics.median(times) * 1000:.2f}"


def time_room(cluster: LocalCluster, client: flotilla.Client, room: str, size: int) -> None:
    def some_ms() -> int:
        return START_MS + random.randrange(size - 100)

    def since(_: int) -> bool:
        ms = some_ms()
        date = datetime.fromtimestamp(0, timezone.utc) + timedelta(milliseconds=ms)
        return client.read_log(room, "log", since=date, limit=50).records[0].time_ms == ms

    def run(*words: object) -> str:
        return cluster.run(str(words[0]), room, *map(str, words[1:]))

    at = [it.position for it in client.read(room, "log", start=0, limit=60).records]
    calls: dict[str, Callable[[int], object]] = {
        "since": since,
        "back": lambda _: len(list(client.scan(room, "key/", reverse=True, limit=50))) == 50,
        "logs": lambda _: list(client.logs(room)) == [b"log"],
        "ttl": lambda _: client.put(room, "online", "", ttl=timedelta(hours=1)),
        "replace": lambda n: client.replace(room, "log", at[n], "new"),
        "erase": lambda n: client.erase(room, "log", at[n]),
    }
    print("python", room, *(f"{name}={median_ms(call, 40)}" for name, call in calls.items()))
    calls = {
        "since": lambda _: run("read", "log", "--since", some_ms(), "--limit", 50),
        "back": lambda _: run("scan", "--reverse", "--limit", 50),
        "logs": lambda _: run("list"),
        "replace": lambda n: run("replace", "log", at[40 + n], "new"),
        "erase": lambda n: run("erase", "log", at[40 + n]),
    }
    print("command", room, *(f"{name}={median_ms(call, 15)}" for name, call in calls.items()))


def time_drops(client: flotilla.Client, rooms: list[str]) -> None:
    """What is timed is the first drop of all that a room holds, so each room gives one sample."""
    keys = median_ms(lambda n: client.write(rooms[n], flotilla.Batch().drop_keys("")), len(rooms))
    scan = median_ms(lambda n: not list(client.scan(rooms[n], limit=1)), len(rooms))
    rest = median_ms(lambda n: client.write(rooms[n], flotilla.Batch().drop_partition()), len(rooms))
    read = median_ms(lambda n: not client.read(rooms[n], "log").records, len(rooms))
    print(f"drop {rooms[0]} keys={keys} then-scan={scan} partition={rest} then-read={read}")


def measure(cluster: LocalCluster, client: flotilla.Client, large: int) -> None:
    for rooms in 1_000, 100_000:
        names = [f"room/{rooms}/{rank}" for rank in range(rooms)]
        chosen = random.choices(names, [1 / (rank + 40) for rank in range(rooms)], k=2 * large)
        first, again = load(cluster, (record(room, n) for n, room in enumerate(chosen)))
        print(f"import into {rooms} rooms: {first:.0f} records/s, rerun {again:.0f}")
    sizes = {"small": SMALL, "large": large // 4}
    for name, size in sizes.items():
        load(cluster, (it for copy in range(3) for it in room_of(f"{name}{copy}", size)))
    for name, size in sizes.items():
        time_room(cluster, client, f"{name}0", size)
    sidebar = [flotilla.ReadLog(f"room/1000/{rank}", "log", limit=1) for rank in range(200)]

    def read_sidebar(_: int) -> bool:
        return all(isinstance(it, flotilla.Page) and it.records for it in client.read_many(sidebar))

    listing = median_ms(lambda _: len(list(client.partitions("room/1000/"))) == 1000, 3)
    print(f"python sidebar={median_ms(read_sidebar, 50)} list-1000-of-100000={listing}", flush=True)
    timer = ["go", "run", "./internal/timing", cluster.addrs[0], "small1", "large1"]
    subprocess.run(timer, cwd=GO_CLIENT, check=True)
    for name in sizes:
        time_drops(client, [f"{name}{copy}" for copy in range(3)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--large", type=int, default=1_000_000, help="half the records of an import")
    parser.add_argument("--cpus", default="0-5", help="shared among the three nodes")
    arguments = parser.parse_args()
    cluster = LocalCluster("--cpus", arguments.cpus, shards=64)
    try:
        with flotilla.Client(cluster.addrs) as client:
            measure(cluster, client, arguments.large)
    finally:
        cluster.close()


main()
