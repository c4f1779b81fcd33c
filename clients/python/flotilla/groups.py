"""Consumer groups. A node does all the work, so a member only keeps a call to one of them."""

import random
import time
from collections.abc import Callable
from contextlib import closing, suppress
from datetime import timedelta
from typing import NamedTuple

from google.protobuf.message import Message

from .any_node import SILENT_SECONDS, Attempts, Call
from .changes import Change, to_changes
from .errors import Error
from .pipeline import Pipeline
from .rpc import Failure
from .v1 import groups_pb2 as wire
from .v1 import store_pb2 as pb

# A batch that may have waited for longer is renewed before it is given, so that the worker has all of its time.
FRESH_SECONDS = 0.1


class GroupMember(NamedTuple):
    """`node` serves it. It is `busy` if it has been working on one batch for over a second."""

    name: str
    node: int
    slices: list[int]
    busy: bool


class Group(NamedTuple):
    """It has acknowledged every change that is older than about `lag`."""

    name: str
    prefix: bytes
    log: bytes | None
    members: list[GroupMember]
    lag: timedelta


class AsyncMember:
    """One worker's share of a group's changes. docs/using/groups.md says what it promises.

    Use it in `async with`, from one task at a time. `async for` gives its batches.
    """

    def __init__(self, pipeline: Pipeline, join: wire.JoinGroup):
        self._attempts, self._join = Attempts(pipeline, random.randrange(1 << 16)), join
        self._call: Call | None = None
        self._held: wire.ConsumeReply | None = None
        self._asked_at = 0.0

    async def __aenter__(self) -> "AsyncMember":
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.leave()

    def __aiter__(self) -> "AsyncMember":
        return self

    async def __anext__(self) -> list[Change]:
        """A batch, if only an empty one, comes about every second. It raises as a feed does.

        If the last had changes and was not acknowledged, they come again.
        """
        await (self.leave() if self._held and self._held.changes else self.acknowledge())
        self._attempts.note_served(in_full=True)
        while True:
            try:
                if not self._call:
                    self._call = Call(await self._attempts.dial(), "Groups", "Consume")
                    self._ask(self._call, wire.ConsumeRequest(join=self._join))
                self._held = held = await self._await(self._call, lambda reply: reply.batch > 0)
                if time.monotonic() < self._asked_at + FRESH_SECONDS or await self.renew():
                    return to_changes(held.changes)
            except Failure as failure:
                await self._attempts.after(failure)

    async def acknowledge(self) -> bool:
        """Says that the last batch's work is done.

        False if the member has lost its lease, or its node, so that the batch may come again, here or
        elsewhere. Go on to the next batch in either case.
        """
        held, self._held = self._held, None
        return held is not None and await self._confirm(wire.ConsumeRequest(acknowledge=held.batch))

    async def renew(self) -> bool:
        """A batch that is kept for 6 s is taken away. This gives it 6 s more, unless that has happened."""
        return self._held is not None and await self._confirm(wire.ConsumeRequest(renew=self._held.batch))

    async def leave(self) -> None:
        """Waits until its slices have been handed on."""
        if self._call and self._attempts.pipeline.is_closed:
            self._hang_up(self._call)
        elif self._call:
            self._call.rpc.end_requests()
            with suppress(Failure):
                await self._await(self._call, lambda _: False)

    def _ask(self, call: Call, request: wire.ConsumeRequest) -> None:
        self._asked_at = time.monotonic()
        call.rpc.send(request.SerializeToString(), False)

    async def _confirm(self, request: wire.ConsumeRequest) -> bool:
        if self._call:
            self._ask(self._call, request)
            with suppress(Failure):
                await self._await(self._call, lambda reply: reply.confirmed)
        return self._call is not None

    async def _await(self, call: Call, is_wanted: Callable[[wire.ConsumeReply], bool]) -> wire.ConsumeReply:
        """If it fails or is cancelled, the member has left."""
        try:
            while True:
                reply = wire.ConsumeReply.FromString(await call.receive())
                self._attempts.hear(reply.routes_version, reply.epoch)
                if is_wanted(reply):
                    return reply
        except BaseException:
            self._hang_up(call)
            raise

    def _hang_up(self, call: Call) -> None:
        self._call = self._held = None
        call.close()


async def at_any_node(pipeline: Pipeline, method: str, request: Message, only_reads: bool = False) -> bytes:
    """It owns the doubt of every call that is no write. However such a call ends, that is looked at."""
    attempts, patience, is_in_doubt = Attempts(pipeline, 0), SILENT_SECONDS, False
    try:
        while True:
            was_in_doubt = is_in_doubt
            try:
                with closing(await attempts.dial()) as connection:
                    is_in_doubt = not only_reads
                    return await connection.unary(method, request.SerializeToString(), patience, "Groups")
            except Failure as failure:
                if failure.error.outcome == pb.Error.NOT_APPLIED:
                    is_in_doubt = was_in_doubt
                patience *= 2  # A reset from now visits every shard.
                await attempts.after(failure)
    except Error as error:
        # The group keeps an INVALID, which so holds for every attempt.
        if is_in_doubt and error.reason != "INVALID":
            raise error.in_doubt(getattr(request, "change_id", 0).to_bytes(16, "big")) from None
        raise


def to_group(it: wire.Group) -> Group:
    members = [GroupMember(each.name, each.node, list(each.slices), each.busy) for each in it.members]
    log = it.definition.log if it.definition.HasField("log") else None
    return Group(it.name, it.definition.prefix, log, members, timedelta(milliseconds=it.lag_ms))
