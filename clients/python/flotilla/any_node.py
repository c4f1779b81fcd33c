"""What feeds and groups share: calls that any node serves, each on a connection of its own."""

import asyncio
import itertools
import time
from collections import deque
from collections.abc import Callable, Iterator

from .errors import ABOUT_THE_NAME, CLOSED, FINAL, Error, exception_for, unanswered
from .nodes import Nodes
from .pipeline import Pipeline
from .rpc import Connection, Failure
from .v1 import store_pb2 as pb

# A node sends a reply every second. One that sends no byte for so many is given up.
SILENT_SECONDS = 3
RETRY_PAUSE = 0.1


class Attempts:
    """Goes on to another node whenever one fails, from the address with the number `first`."""

    def __init__(self, pipeline: Pipeline, first: int):
        self.pipeline, self.nodes = pipeline, pipeline.nodes
        self.heard, self.to_connect = time.monotonic(), SILENT_SECONDS
        self.addrs, self.addr = addrs_to_ask(self.nodes, first, lambda: self.heard), ""
        self.is_served = False  # By that address.
        self.refused = 0.0  # When the client's name was first refused, since it was last served in full.

    async def dial(self) -> Connection:
        self.check_open()
        self.addr, self.is_served = next(self.addrs), False
        connection = await self.nodes.dialer.dial_within(self.addr, self.to_connect)
        if self.pipeline.is_closed:
            connection.close()
        self.check_open()
        self.pipeline.own_connections.add(connection)
        return connection

    def check_open(self) -> None:
        if self.pipeline.is_closed:
            raise Error(*CLOSED)

    def hear(self, routes_version: int, epoch: int) -> None:
        """Notes what a node says of itself in a reply. Raises `Failure` if it must not be believed."""
        self.check_open()
        if routes_version and not self.nodes.dialer.admit_epoch(epoch):
            raise Failure(unanswered("it is in an earlier epoch than this client has seen"))
        if routes_version > self.nodes.routes.version:
            self.pipeline.stale_routes.set()

    def note_served(self, in_full: bool) -> None:
        self.is_served, self.heard = True, time.monotonic()
        self.refused = 0.0 if in_full else self.refused

    async def after(self, failure: Failure) -> None:
        """Raises unless another node is worth asking."""
        self.check_open()
        error = failure.error
        is_final = error.reason in FINAL
        if error.reason in ABOUT_THE_NAME:
            self.refused = self.refused or time.monotonic()
            is_final = self.nodes.believes(error, self.refused)
        if is_final or time.monotonic() > self.heard + self.pipeline.timeout:
            raise exception_for(error, f"at {self.addr}") from None
        # That node may still serve some shards, which wait meanwhile.
        self.to_connect = 1 if self.is_served and error.reason == pb.Error.NO_QUORUM else SILENT_SECONDS
        await asyncio.sleep(RETRY_PAUSE)
        self.pipeline.stale_routes.set()


def addrs_to_ask(nodes: Nodes, first: int, served_at: Callable[[], float]) -> Iterator[str]:
    """Has no end. Many may be silent, so each that gives nothing is followed by the last that was of use."""
    turns, addr, useless = itertools.count(first), "", ""
    while True:
        if addr in ("", useless):
            addrs = [*nodes.seeds, *(link.addr for link in nodes.answering()), nodes.any_addr()]
            addr = addrs[next(turns) % len(addrs)]
        asked, before = addr, served_at()
        yield asked
        if served_at() > before:
            nodes.dialer.informant, addr, useless = asked, "", ""
        elif (addr := nodes.dialer.informant) == asked:
            useless = asked


class Call:
    """A streaming call. It reads its connection only while its caller waits."""

    def __init__(self, connection: Connection, service: str, method: str):
        self.connection, self.messages, self.has_news = connection, deque[bytes](), asyncio.Event()
        self.rpc = connection.start(method, self.on_message, service=service)
        self.rpc.ended.add_done_callback(lambda _: self.has_news.set())

    def on_message(self, message: bytes) -> None:
        self.messages.append(message)
        self.connection.transport.pause_reading()
        self.has_news.set()

    async def receive(self) -> bytes:
        """Raises `Failure` once the call has ended, or the node is silent."""
        silent_seconds, loop = 0, asyncio.get_running_loop()
        while not self.messages:
            if self.rpc.ended.done():
                raise Failure(self.rpc.ended.result() or unanswered("the node ended the call"))
            if silent_seconds >= SILENT_SECONDS:
                raise Failure(unanswered("no answer"))
            received, timer = self.connection.received, loop.call_later(1, self.has_news.set)
            self.has_news.clear()
            self.connection.transport.resume_reading()
            await self.has_news.wait()
            timer.cancel()
            silent_seconds = silent_seconds + 1 if self.connection.received == received else 0
        return self.messages.popleft()

    def close(self) -> None:
        self.connection.close()
