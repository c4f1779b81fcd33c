"""The change feed, through one node at a time. docs/using/changes.md says what it promises."""

import asyncio
import itertools
import time
from bisect import bisect_left
from collections import deque
from collections.abc import AsyncGenerator, Callable, Iterator, Mapping
from contextlib import aclosing
from typing import NamedTuple

from google.protobuf.message import DecodeError

from .errors import ABOUT_THE_NAME, CLOSED, RETRYABLE, Error, exception_for, unanswered
from .nodes import Nodes
from .pipeline import Pipeline
from .rpc import Connection, Failure
from .v1 import feed_pb2 as wire
from .v1 import store_pb2 as pb

# A node sends a reply every second. One that sends no byte for so many is given up.
SILENT_SECONDS = 3
RETRY_PAUSE = 0.1
KINDS = {number: name.removeprefix("KIND_").lower() for name, number in wire.Change.Kind.items()}


class Scope(NamedTuple):
    """A range of tokens, both ends included, and within those a range of keys.

    `end_key` is not included, and is empty if there is none. `versions` rise.
    """

    first_token: int
    last_token: int
    start_key: bytes
    end_key: bytes
    versions: list[int]

    def removes(self, token: int, key: bytes, version: int) -> bool:
        """Whether a key that you have is gone."""
        at = bisect_left(self.versions, version)
        return (
            self.first_token <= token <= self.last_token
            and self.start_key <= key
            and (not self.end_key or key < self.end_key)
            and self.versions[at : at + 1] != [version]
        )


class Change(NamedTuple):
    """What was so at one moment, so applying it twice does no harm.

    `kind` is "put", "deleted", "keys_dropped", "keys_kept", "record", "replaced", "erased",
    "trimmed", "partition_dropped" or "reset". For a log, `version` is a position. Only "keys_kept"
    and "reset" have a `scope`, and they name no partition.
    """

    kind: str
    partition: bytes
    token: int
    name: bytes
    version: int
    value: bytes
    time_ms: int
    scope: Scope | None


class ChangeBatch:
    """Apply `changes` in order, and then save a cursor.

    `shards_behind` is 0 once the feed has given every change acknowledged before it was opened.
    """

    def __init__(self, reply: wire.ChangesReply, steps: list[tuple[int, bytes]]):
        self.changes = [
            Change(
                KINDS[kind], it.partition, it.token, it.name, it.version, it.value, it.time_ms,
                to_scope(it.scope) if it.HasField("scope") else None,
            )
            for it in reply.changes
            if (kind := it.kind) in KINDS
        ]
        self.shards_behind = reply.shards_behind
        self._steps, self._own_steps, self._moved = steps, len(steps), reply.cursor

    def cursor(self) -> bytes:
        """Covers this batch and those before. It takes time for each shard, so ask only to save it."""
        return self._encode(dict(self._steps[: self._own_steps]))

    def moved(self) -> dict[int, bytes]:
        """A cursor for each shard that has moved. Keep each shard's latest, and join them to resume."""
        return {shard: self._encode({shard: it}) for shard, it in self._moved.shards.items()}

    def _encode(self, shards: Mapping[int, bytes]) -> bytes:
        cluster_id, prefix = self._moved.cluster_id, self._moved.prefix
        return wire.FeedCursor(cluster_id=cluster_id, prefix=prefix, shards=shards).SerializeToString()


def to_scope(it: wire.ChangeScope) -> Scope:
    return Scope(it.first_token, it.last_token, it.start_key, it.end_key, list(it.versions))


async def feed(
    pipeline: Pipeline, request: wire.ChangesRequest, cursor: bytes
) -> AsyncGenerator[ChangeBatch, None]:
    try:
        request.cursor.MergeFromString(cursor)
        if cursor and not request.cursor.cluster_id:
            raise DecodeError
    except DecodeError:
        raise Error("INVALID", "the cursor is not one that a feed returned") from None
    # Those of other slices would undo their progress, when the cursors are next joined.
    given, nodes, heard = request.cursor.shards.items(), pipeline.nodes, time.monotonic()
    shards = {shard: it for shard, it in given if shard % max(request.slices, 1) == request.slice}
    # They add up to `shards`. None is ever changed, so each batch can keep those up to its own.
    steps, to_connect = list(shards.items()), SILENT_SECONDS
    refused = 0.0  # When the client's name was first refused, since the feed last caught up.
    for addr in addrs_to_ask(nodes, request.slice, lambda: heard):
        if pipeline.is_closed:
            raise Error(*CLOSED)
        # A message keeps the memory of every value that it has had, so it is filled only now.
        request.cursor.shards.update(shards)
        is_served = False
        try:
            connection = await nodes.dialer.dial_within(addr, to_connect)
            async with aclosing(replies(connection, request)) as source:
                async for reply in source:
                    if pipeline.is_closed:
                        break
                    if reply.routes_version and not nodes.dialer.admit_epoch(reply.epoch):
                        raise Failure(unanswered("it is in an earlier epoch than this client has seen"))
                    if reply.routes_version > nodes.routes.version:
                        pipeline.stale_routes.set()
                    if not shards:
                        request.cursor.MergeFrom(reply.cursor)
                    shards.update(reply.cursor.shards)
                    steps.extend(reply.cursor.shards.items())
                    if len(steps) > 2 * len(shards):
                        steps = list(shards.items())
                    yield ChangeBatch(reply, steps)
                    refused = refused if reply.shards_behind else 0.0
                    # A node that reaches no leader sends heartbeats too, until it gives up.
                    if is_served or reply.cursor.shards or not reply.shards_behind:
                        is_served, heard = True, time.monotonic()
        except Failure as failure:
            is_final = failure.error.reason not in RETRYABLE
            if failure.error.reason in ABOUT_THE_NAME:
                refused = refused or time.monotonic()
                is_final = nodes.believes(failure.error, refused)
            if is_final or time.monotonic() > heard + pipeline.timeout:
                raise exception_for(failure.error, f"at {addr}") from None
            # That node may still serve some shards, which wait meanwhile.
            to_connect = 1 if is_served and failure.error.reason == pb.Error.NO_QUORUM else SILENT_SECONDS
            await asyncio.sleep(RETRY_PAUSE)
            pipeline.stale_routes.set()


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


async def replies(
    connection: Connection, request: wire.ChangesRequest
) -> AsyncGenerator[wire.ChangesReply, None]:
    """Ends by raising `Failure`. It reads the connection only while its caller waits, and closes it."""
    messages, has_news = deque[bytes](), asyncio.Event()

    def on_message(message: bytes) -> None:
        messages.append(message)
        connection.transport.pause_reading()
        has_news.set()

    try:
        rpc = connection.start("Changes", on_message, service="Feed")
        rpc.ended.add_done_callback(lambda _: has_news.set())
        rpc.send(request.SerializeToString(), is_last=True)
        silent_seconds = 0
        while silent_seconds < SILENT_SECONDS:
            while messages:
                yield wire.ChangesReply.FromString(messages.popleft())
            if rpc.ended.done():
                raise Failure(rpc.ended.result() or unanswered("the node ended the call"))
            received, timer = connection.received, asyncio.get_running_loop().call_later(1, has_news.set)
            has_news.clear()
            connection.transport.resume_reading()
            await has_news.wait()
            timer.cancel()
            silent_seconds = silent_seconds + 1 if connection.received == received else 0
        raise Failure(unanswered("no answer"))
    finally:
        connection.close()
