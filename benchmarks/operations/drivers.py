"""The interfaces. Each makes one order, and returns the seconds that it took and its result."""

import asyncio
import contextlib
import http.client
import inspect
import json
import subprocess
import tempfile
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from datetime import datetime, timedelta, timezone
from typing import Any
from urllib.parse import quote

import flotilla
from flotilla import Batch
from flotilla.testing import LocalCluster

from features import RECORD_BYTES, Order

HOUR = timedelta(hours=1)


class Driver(ABC):
    lacks: Sequence[str] = ()  # Operations.
    round_trips = 0  # That it needs beyond a client's.
    starts_a_process = False
    began = 0.0  # An operation that has something to prepare sets it again.

    def time(self, order: Order) -> tuple[float, int]:
        self.began = time.perf_counter()
        result = self.perform(order)
        return time.perf_counter() - self.began, result

    @abstractmethod
    def perform(self, order: Order) -> int: ...


class Program(Driver):
    """A driver in another language, which times its own calls."""

    def __init__(self, stack: contextlib.ExitStack, *command: object, lacks: Sequence[str] = ()) -> None:
        self.lacks, self.seconds = lacks, 0.0
        self.process = stack.enter_context(
            subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))

    def time(self, order: Order) -> tuple[float, int]:
        result = self.perform(order)
        return self.seconds, result

    def perform(self, order: Order) -> int:
        assert self.process.stdin and self.process.stdout
        print(*order, file=self.process.stdin, flush=True)
        if not (line := self.process.stdout.readline()):
            raise RuntimeError(f"the driver ended at {order}")
        self.seconds = float(line.split()[0])
        return int(line.split()[1])


class Python(Driver):
    """Either client. Their methods have the same names, so only the waiting differs."""

    def __init__(self, stack: contextlib.ExitStack, addrs: Sequence[str], is_async: bool) -> None:
        self.loop = stack.enter_context(contextlib.closing(asyncio.new_event_loop()))
        self.client: Any = self.wait(flotilla.AsyncClient(addrs).connect()) if is_async else flotilla.Client(addrs)
        stack.callback(lambda: self.wait(self.client.close()))

    def wait(self, result: Any) -> Any:
        return self.loop.run_until_complete(result) if inspect.isawaitable(result) else result

    def count(self, items: Any, most: int, weigh: Callable[[Any], int] = lambda item: 1) -> int:
        """Adds up what the items of either kind of generator weigh, until they end or reach `most`."""
        total = 0

        async def count_async() -> None:
            nonlocal total
            async with contextlib.aclosing(items):
                async for item in items:
                    weight: Any = weigh(item)
                    if (total := total + (await weight if inspect.isawaitable(weight) else weight)) >= most:
                        return

        if inspect.isasyncgen(items):
            self.wait(count_async())
            return total
        with contextlib.closing(items):
            for item in items:
                if (total := total + weigh(item)) >= most:
                    break
        return total

    def perform(self, order: Order) -> int:
        client, (operation, room, size, at) = self.client, order

        def page(**where: object) -> int:
            return len(self.wait(client.read_log(room, "log", limit=size, **where)).records)

        def append_after_first(record: flotilla.Record) -> Any:
            if record.position > at:
                return 1 << 62  # More than any position, which the append returns.
            self.began = time.perf_counter()
            return client.append(room, "log", b"x" * size)

        sidebar = (flotilla.ReadLog(f"{room}{rank}", "log", limit=1) for rank in range(size))
        reads: dict[str, Callable[[], int]] = {
            "get": lambda: len(self.wait(client.get(room, "value")).value),
            "latest": page,
            "before": lambda: page(before=at),
            "from": lambda: page(start=at),
            "since": lambda: page(since=datetime.fromtimestamp(0, timezone.utc) + timedelta(milliseconds=at)),
            "scan": lambda: self.count(client.scan(room, limit=size), size + 1),
            "scan-back": lambda: self.count(client.scan(room, reverse=True, limit=size), size + 1),
            "logs": lambda: self.count(client.logs(room), size + 1),
            "partitions": lambda: self.count(client.partitions(room), size + 1),
            "read-many": lambda: sum(len(it.records) for it in self.wait(client.read_many(sidebar))),
            "follow": lambda: self.count(client.follow(room, "log", at), size),
            "deliver": lambda: self.count(client.follow(room, "log", at), 1 << 62, append_after_first),
            "watch": lambda: self.count(client.watch(room, "key/", prefix=True), size, lambda it: isinstance(it, flotilla.Item)),
            "changes": lambda: self.count(client.changes(prefix=room), size, lambda it: sum(c.kind in ("put", "record") for c in it.changes)),
        }
        if operation in reads:
            return reads[operation]()
        effects = self.wait(client.write(room, batch_for(order)))
        return len(effects) if operation == "batch" else int(effects[0].version)


def batch_for(order: Order) -> Batch:
    batch, value, at = Batch(), b"x" * order.size, order.at
    steps: dict[str, Callable[[], object]] = {
        "put": lambda: batch.put("value", value),
        "put-if": lambda: batch.if_exists("value").put("value", value),
        "put-ttl": lambda: batch.put("online", value, ttl=HOUR),
        "delete": lambda: batch.delete("online"),
        "increment": lambda: batch.increment("count"),
        "batch": lambda: [batch.put(f"batch/{n}", "x") for n in range(order.size)],
        "append": lambda: batch.append("log", value),
        "append-if": lambda: batch.if_log_ends_at("log", at).append("log", value),
        "replace": lambda: batch.replace("log", at, value),
        "erase": lambda: batch.erase("log", at),
        "trim": lambda: batch.trim("log", at),
        "max-age": lambda: batch.set_max_age("log", HOUR),
        "drop-keys": lambda: batch.drop_keys(""),
        "drop-log": lambda: batch.drop_log("log"),
        "drop": batch.drop_partition,
    }
    steps[order.operation]()
    return batch


class Command(Driver):
    lacks, round_trips, starts_a_process = ("deliver",), 3, True  # It connects, asks for the routes, and connects again.

    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster = cluster

    def perform(self, order: Order) -> int:
        (operation, room, size, at), value = order, "x" * order.size

        def run(*words: object) -> str:
            return self.cluster.run(*map(str, words))

        if operation == "get":
            return len(run("get", room, "value"))
        if operation == "read-many":
            with tempfile.NamedTemporaryFile("w") as file:
                print(*(f"{room}{rank}\tlog" for rank in range(size)), sep="\n", file=file, flush=True)
                self.began = time.perf_counter()
                return len(run("read", "--many", file.name, "--latest", 1).splitlines())
        if operation == "changes":
            return sum('"value"' in line for line in run("changes", "--prefix", room, "--once", "--json").splitlines())
        reads: dict[str, list[object]] = {
            "latest": ["read", room, "log", "--latest", size],
            **{name: ["read", room, "log", f"--{name}", at, "--limit", size] for name in ("before", "from", "since")},
            "scan": ["scan", room, "--limit", size],
            "scan-back": ["scan", room, "--reverse", "--limit", size],
            "logs": ["list", room],
            "partitions": ["list", "--prefix", room],
            "follow": ["follow", room, "log", "--limit", size],
            "watch": ["watch", room, "--prefix", "key/", "--limit", size],
        }
        if operation in reads:
            return len(run(*reads[operation]).splitlines())
        writes: dict[str, list[object]] = {
            "put": ["put", room, "value", value],
            "put-if": ["put", room, "value", value, "--if-exists"],
            "put-ttl": ["put", room, "online", value, "--ttl", "1h"],
            "delete": ["delete", room, "online"],
            "increment": ["increment", room, "count"],
            "batch": ["batch", room, *(word for n in range(size) for word in ("put", f"batch/{n}", "x"))],
            "append": ["append", room, "log", value],
            "append-if": ["append", room, "log", value, "--if-ends-at", at],
            "replace": ["replace", room, "log", at, value],
            "erase": ["erase", room, "log", at],
            "trim": ["trim", room, "log", at],
            "max-age": ["max-age", room, "log", "1h"],
            "drop-keys": ["drop", room, "--prefix", ""],
            "drop-log": ["drop", room, "--log", "log"],
            "drop": ["drop", room],
        }
        printed = json.loads(run(*writes[operation], "--json"))
        return len(printed["effects"]) if operation == "batch" else 1


class Gateway(Driver):
    """Over HTTP/1.1, on connections that are already open. A stream can only be read forwards."""

    lacks = "latest", "before", "from", "since", "scan-back", "logs", "partitions", "read-many", "watch", "changes"
    round_trips = 1

    def __init__(self, stack: contextlib.ExitStack, addr: str) -> None:
        self.calls, self.polls = (stack.enter_context(contextlib.closing(http.client.HTTPConnection(addr))) for _ in range(2))

    def call(self, method: str, path: str, body: object = None) -> tuple[http.client.HTTPMessage, bytes]:
        """A body that is not bytes goes as JSON."""
        kind = "application/octet-stream" if isinstance(body, bytes) else "application/json"
        data = body if isinstance(body, bytes) else None if body is None else json.dumps(body).encode()
        self.calls.request(method, f"/v1/{path}", data, {"Content-Type": kind})
        reply = self.calls.getresponse()
        content = reply.read()
        if reply.status >= 300:
            raise RuntimeError(f"{method} {path}: {reply.status} {content!r}")
        return reply.headers, content

    def follow(self, stream: str) -> int:
        offset, size = "-1", 0
        while True:
            headers, content = self.call("GET", f"{stream}?offset={quote(offset)}")
            offset, size = headers["Stream-Next-Offset"], size + len(content)
            if headers["Stream-Up-To-Date"]:
                return size // RECORD_BYTES

    def deliver(self, stream: str, value: bytes) -> int:
        offset = self.call("HEAD", stream)[0]["Stream-Next-Offset"]
        self.polls.request("GET", f"/v1/{stream}?offset={quote(offset)}&live=long-poll")
        time.sleep(0.02)  # So that the poll is waiting.
        self.began = time.perf_counter()
        self.call("POST", stream, value)
        return int(self.polls.getresponse().read() == value)

    def perform(self, order: Order) -> int:
        (operation, room, size, at), value = order, "x" * order.size
        room = quote(room, safe="")
        stream = f"stream/{room}/log"
        for connection in self.calls, self.polls:  # The gateway closes one that has long been idle.
            connection.close()
            connection.connect()
        self.call("GET", f"keys/{room}?prefix=none")
        self.began = time.perf_counter()

        def field(name: str, method: str, path: str, body: object = None) -> Any:
            return json.loads(self.call(method, path, body)[1])[name]

        own_routes: dict[str, Callable[[], int]] = {
            "get": lambda: len(field("value", "GET", f"key/{room}/value")),
            "scan": lambda: len(field("items", "GET", f"keys/{room}?limit={size}")),
            "follow": lambda: self.follow(stream),
            "deliver": lambda: self.deliver(stream, value.encode()),
            "append": lambda: len(self.call("POST", stream, value.encode())[0]["Stream-Next-Offset"]),
            "put": lambda: field("version", "PUT", f"key/{room}/value", {"value": value}),
            "put-if": lambda: field("version", "PUT", f"key/{room}/value?if_exists", {"value": value}),
            "put-ttl": lambda: field("version", "PUT", f"key/{room}/online?ttl=1h", {"value": value}),
            "delete": lambda: field("version", "DELETE", f"key/{room}/online"),
        }
        if operation in own_routes:
            return own_routes[operation]()
        log: dict[str, object] = {"op": operation, "log": "log"}
        steps: dict[str, Sequence[object]] = {
            "increment": [{"op": "increment", "key": "count", "delta": 1}],
            "batch": [{"op": "put", "key": f"batch/{n}", "value": "x"} for n in range(size)] if operation == "batch" else [],
            "append-if": [log | {"op": "if-ends-at", "position": at}, log | {"op": "append", "value": value}],
            "replace": [log | {"position": at, "value": value}],
            "erase": [log | {"position": at}],
            "trim": [log | {"position": at}],
            "max-age": [log | {"age": "1h"}],
            "drop-keys": [{"op": "drop-prefix", "prefix": ""}],
            "drop-log": [log],
            "drop": [{"op": "drop-partition"}],
        }
        return len(field("effects", "POST", f"batch/{room}", steps[operation]))
