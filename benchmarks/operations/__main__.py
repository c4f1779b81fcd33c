"""Times edits, drops, listings, pages and imports, through each interface, on small and large rooms.

    python benchmarks/operations [--large 1000000] [--cpus 0-5] [--shards 64] [--rest 0]

It needs the Python client, Go, a build of the Rust client's examples, and `flotilla` on the PATH or as
$FLOTILLA_BIN. Each figure is a median in milliseconds, of calls that are made one at a time. Drops, the
reads after them and listings of partitions are timed once. Every answer is checked.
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
from flotilla import Batch
from flotilla.testing import LocalCluster

START_MS = 1_600_000_000_000
SMALL = 200
PAGE = 50
INTERFACES = ["command", "stub", "rust", "go", "python"]
ROOT = Path(__file__).resolve().parents[2]
Calls = dict[str, Callable[[int], object]]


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


def report(title: str, count: int, repeated: Calls, once: Calls) -> None:
    timed = [(it, count) for it in repeated.items()] + [(it, 1) for it in once.items()]
    print(title, *(f"{name}={median_ms(call, count)}" for (name, call), count in timed), flush=True)


def time_python(client: flotilla.Client, room: str) -> None:
    first = client.read_log(room, "log", start=0, limit=PAGE)
    at, ends = [it.position for it in first.records], [first.end]

    def since(n: int) -> bool:
        date = datetime.fromtimestamp(0, timezone.utc) + timedelta(milliseconds=START_MS + n)
        return client.read_log(room, "log", since=date, limit=PAGE).records[0].position == at[n]

    def append_at_end(_: int) -> bool:
        [effect] = client.write(room, Batch().if_log_ends_at("log", ends[-1]).append("log", "new"))
        ends.append(effect.version)
        return True

    repeated: Calls = {
        "back": lambda _: len(list(client.scan(room, reverse=True, limit=PAGE))) == PAGE,
        "since": since,
        "logs": lambda _: list(client.logs(room)) == [b"log"],
        "ttl": lambda _: client.put(room, "online", "", ttl=timedelta(hours=1)),
        "exists": lambda _: client.write(room, Batch().if_exists("online").put("online", "")),
        "ends": append_at_end,
        "replace": lambda n: client.replace(room, "log", at[n], "new"),
        "erase": lambda n: client.erase(room, "log", at[n]),
    }
    once: Calls = {
        "drop-keys": lambda _: client.write(room, Batch().drop_keys("")),
        "then-scan": lambda _: not list(client.scan(room, limit=1)),
        "drop-log": lambda _: client.write(room, Batch().drop_log("log")),
        "then-read": lambda _: not client.read(room, "log").records,
        "drop": lambda _: client.write(room, Batch().drop_partition()),
    }
    report(room, 40, repeated, once)


def time_command(cluster: LocalCluster, room: str) -> None:
    def run(*words: object) -> Any:
        return json.loads(cluster.run(str(words[0]), room, *map(str, words[1:]), "--json"))

    first = run("read", "log", "--from", 0, "--limit", PAGE)
    at, ends = [it["position"] for it in first["records"]], [first["end"]]

    def since(n: int) -> object:
        return run("read", "log", "--since", START_MS + n, "--limit", PAGE)["records"][0]["position"] == at[n]

    def append_at_end(_: int) -> bool:
        ends.append(run("append", "log", "new", "--if-ends-at", ends[-1])["position"])
        return True

    repeated: Calls = {
        "back": lambda _: len(run("scan", "--reverse", "--limit", PAGE)["items"]) == PAGE,
        "since": since,
        "logs": lambda _: run("list")["logs"] == ["log"],
        "ttl": lambda _: run("put", "online", "", "--ttl", "1h"),
        "exists": lambda _: run("put", "online", "", "--if-exists"),
        "ends": append_at_end,
        "replace": lambda n: run("replace", "log", at[n], "new"),
        "erase": lambda n: run("erase", "log", at[n]),
    }
    once: Calls = {
        "drop-keys": lambda _: run("drop", "--prefix", ""),
        "then-scan": lambda _: not run("scan", "--limit", 1)["items"],
        "drop-log": lambda _: run("drop", "--log", "log"),
        "then-read": lambda _: not run("read", "log")["records"],
        "drop": lambda _: run("drop"),
    }
    report(room, 15, repeated, once)


def time_many_rooms(cluster: LocalCluster, client: flotilla.Client) -> None:
    prefix = "room/1000/"
    rooms = [f"{prefix}{rank}" for rank in range(200)]
    queries = [flotilla.ReadLog(room, "log", limit=1) for room in rooms]

    def sidebar(_: int) -> bool:
        return all(isinstance(it, flotilla.Page) and it.records for it in client.read_many(queries))

    def lines(*words: str) -> int:
        return len(cluster.run(*words).splitlines())

    listing: Calls = {"partitions": lambda _: len(list(client.partitions(prefix))) == 1000}
    report("python", 40, {"sidebar": sidebar}, listing)
    with tempfile.NamedTemporaryFile("w") as file:
        print(*(f"{room}\tlog" for room in rooms), sep="\n", file=file, flush=True)
        many: Calls = {"sidebar": lambda _: lines("read", "--many", file.name, "--latest", "1") == len(rooms)}
        report("command", 15, many, {"partitions": lambda _: lines("list", "--prefix", prefix) == 1000})


def measure(cluster: LocalCluster, client: flotilla.Client, large: int, rest_s: float) -> None:
    for rooms in 1_000, 100_000:
        names = [f"room/{rooms}/{rank}" for rank in range(rooms)]
        chosen = random.choices(names, [1 / (rank + 40) for rank in range(rooms)], k=2 * large)
        first, again = load(cluster, (record(room, n) for n, room in enumerate(chosen)))
        print(f"import into {rooms} rooms: {first:.0f} records/s, rerun {again:.0f}")
    sizes = {"small": SMALL, "large": large // 4}
    for name, size in sizes.items():
        load(cluster, (it for interface in INTERFACES for it in room_of(f"{interface}-{name}", size)))
    time.sleep(rest_s)
    for name in sizes:
        time_python(client, f"python-{name}")
        time_command(cluster, f"command-{name}")
    time_many_rooms(cluster, client)
    addr = cluster.addrs[0]
    subprocess.run(["go", "run", "./internal/timing", addr, *sizes], cwd=ROOT / "clients/go", check=True)
    subprocess.run([ROOT / "target/release/examples/timing", addr, "rust-small", "rust-large"], check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--large", type=int, default=1_000_000, help="half the records of an import")
    parser.add_argument("--cpus", default="0-5", help="shared among the three nodes")
    parser.add_argument("--shards", type=int, default=64)
    parser.add_argument("--rest", type=float, default=0, help="seconds; 35 let the rooms reach the engine")
    arguments = parser.parse_args()
    cluster = LocalCluster("--cpus", arguments.cpus, shards=arguments.shards)
    try:
        with flotilla.Client(cluster.addrs) as client:
            measure(cluster, client, arguments.large, arguments.rest)
    finally:
        cluster.close()


main()
