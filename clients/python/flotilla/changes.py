"""The change feed, through one node at a time. docs/using/changes.md says what it promises."""

from bisect import bisect_left
from collections.abc import AsyncGenerator, Iterable, Mapping
from contextlib import closing
from typing import NamedTuple

from google.protobuf.message import DecodeError

from .any_node import Attempts, Call
from .errors import Error
from .pipeline import Pipeline
from .rpc import Failure
from .v1 import feed_pb2 as wire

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
    "trimmed", "partition_dropped", "reset" or, for a group, "missed". For a log, `version` is a
    position. Only "keys_kept" and "reset" have a `scope`, and they name no partition.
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
        self.changes = to_changes(reply.changes)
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


def to_changes(changes: Iterable[wire.Change]) -> list[Change]:
    return [
        Change(
            KINDS[kind], it.partition, it.token, it.name, it.version, it.value, it.time_ms,
            to_scope(it.scope) if it.HasField("scope") else None,
        )
        for it in changes
        if (kind := it.kind) in KINDS
    ]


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
    given, attempts = request.cursor.shards.items(), Attempts(pipeline, request.slice)
    shards = {shard: it for shard, it in given if shard % max(request.slices, 1) == request.slice}
    # They add up to `shards`. None is ever changed, so each batch can keep those up to its own.
    steps = list(shards.items())
    while True:
        # A message keeps the memory of every value that it has had, so it is filled only now.
        request.cursor.shards.update(shards)
        try:
            with closing(Call(await attempts.dial(), "Feed", "Changes")) as call:
                call.rpc.send(request.SerializeToString(), is_last=True)
                while True:
                    reply = wire.ChangesReply.FromString(await call.receive())
                    attempts.hear(reply.routes_version, reply.epoch)
                    if not shards:
                        request.cursor.MergeFrom(reply.cursor)
                    shards.update(reply.cursor.shards)
                    steps.extend(reply.cursor.shards.items())
                    if len(steps) > 2 * len(shards):
                        steps = list(shards.items())
                    yield ChangeBatch(reply, steps)
                    # A node that reaches no leader sends heartbeats too, until it gives up.
                    if attempts.is_served or reply.cursor.shards or not reply.shards_behind:
                        attempts.note_served(in_full=not reply.shards_behind)
        except Failure as failure:
            await attempts.after(failure)
