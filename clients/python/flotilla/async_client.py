"""The operations, for asyncio."""

import asyncio
import secrets
from collections.abc import AsyncGenerator, Iterable, Sequence
from contextlib import aclosing
from datetime import datetime, timedelta
from typing import Any
from uuid import UUID

from .batch import Batch, Data, copying, refusing_bad_arguments, to_bytes, to_condition, to_ms
from .call import (
    APPEND, BATCH, BATCH_IF, GET, LIST_LOGS, LIST_PARTITIONS, PUT, READ, READ_LOG, REVERSE_SCAN,
    SCAN, Method,
)
from .changes import ChangeBatch, feed
from .errors import CLOSED, Error, exception_for
from .follow import Hub
from .ids import new_id_bytes
from .many import Many, Part
from .groups import AsyncMember, Group, at_any_node, to_group
from .pipeline import Pipeline
from .queries import Answer, Get, Query, ReadLog
from .results import Effect, Event, Item, Page, Record, Rewound, Trimmed, Watched, to_page
from .routes import discover
from .rpc import Dialer, Failure, File
from .seeds import or_better, parse_address
from .v1 import feed_pb2, groups_pb2
from .v1 import store_pb2 as pb
from .v1 import subscribe_pb2 as wire


def to_call(partition: Data, batch: Batch, request_id: UUID | None = None) -> tuple[Method, Any, bool]:
    """The method and the request for a batch, and whether its id was made here."""
    fields: dict[str, Any] = {
        "partition": to_bytes(partition),
        "request_id": new_id_bytes() if request_id is None else request_id.bytes,
        "mutations": batch.mutations,
    }
    guards = [guard for guard in batch.guards if isinstance(guard, pb.Guard)]
    if len(guards) == len(batch.guards):
        return BATCH, pb.BatchRequest(guards=guards, **fields), request_id is None
    return BATCH_IF, pb.BatchIfRequest(conditions=map(to_condition, batch.guards), **fields), request_id is None


class AsyncClient:
    """Use it with `async with`, or await `connect`, and then only on that event loop.

    It is faster the more tasks share it. Strings are sent as UTF-8, and what comes back is bytes.
    Cancelling a write leaves its outcome unknown.

    `addrs` is the cluster's address, NAME@HOST:PORT[,HOST:PORT...], as one string or in parts. Every
    call carries the name, and nothing changes it. Without NAME@ the client trusts whichever cluster
    answers, and fails to connect if the addresses lead to two.

    Each call is retried for `timeout` seconds.
    `tls_ca` turns TLS on, and then either `token` or `tls_cert` with `tls_key` names the user.
    """

    def __init__(
        self,
        addrs: str | Sequence[str] = "127.0.0.1:7400",
        *,
        timeout: float = 10,
        tls_ca: File = None,
        tls_cert: File = None,
        tls_key: File = None,
        token: str | None = None,
    ):
        name, self._seeds = parse_address(addrs)
        if timeout is None or not timeout > 0:
            raise ValueError("the timeout must be a number of seconds above 0")
        self._timeout, self._dialer = timeout, Dialer(tls_ca, tls_cert, tls_key, token, name)
        self._connected: Pipeline | None = None

    async def connect(self) -> "AsyncClient":
        """Learns the cluster's layout from any one of the addresses."""
        if not self._connected:
            routes = await discover(self._dialer, self._seeds, self._timeout)
            try:
                routes = await or_better(self._dialer, routes, self._seeds, self._timeout)
            except Failure as failure:
                raise exception_for(failure.error, "while connecting") from None
            if not self._connected:  # Another task may have been quicker.
                # From now on, a node of another cluster at a reused address refuses us.
                self._dialer.headers.append(("flotilla-cluster-id", f"{routes.cluster_id:016x}"))
                self._dialer.admit_epoch(routes.epoch, routes.name)
                self._connected = Pipeline(routes, self._seeds, self._dialer, self._timeout)
                self._hub = Hub(self._connected)
                # `asyncio.run` cancels every task as it ends. No call would then be sent or time out.
                for task in self._connected.tasks:
                    task.add_done_callback(lambda _: self._stop())
        return self

    def _stop(self) -> None:
        self._pipeline.stop()
        self._hub.stop()

    async def close(self) -> None:
        """Calls in progress, and later ones, raise an `Error` whose reason is "CLOSED"."""
        if self._connected:
            self._stop()
            await asyncio.wait([*self._connected.all_tasks(), *self._hub.searches])

    async def __aenter__(self) -> "AsyncClient":
        return await self.connect()

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    @property
    def _pipeline(self) -> Pipeline:
        if not self._connected:
            raise Error(CLOSED[0], "the client has not been connected")
        return self._connected

    async def write(
        self, partition: Data, batch: Batch, request_id: UUID | None = None
    ) -> list[Effect]:
        """Applies a batch, and returns the effect of each of its writes.

        Batches with the same `request_id` take effect at most once, and get the same answer, for
        10 minutes by default. If you repeat a write whose outcome was unknown, it stays unknown
        until you get success, GUARD_FAILED, NOT_A_COUNTER, COUNTER_OVERFLOW, NO_SUCH_RECORD or
        TIME_OUT_OF_ORDER.
        """
        return await self._write(*to_call(partition, batch, request_id))

    async def _write(self, method: Method, request: Any, is_own_id: bool) -> list[Effect]:
        reply = await self._pipeline.call(method, request, is_own_id)
        return [Effect(each.version, each.counter) for each in reply.effects or [reply]]

    async def put(
        self,
        partition: Data,
        key: Data,
        value: Data,
        *,
        if_version: int | None = None,
        ttl: timedelta | None = None,
    ) -> int:
        """Sets a key, and returns its new version. `if_version` may be `ABSENT`.

        With a `ttl` the key is absent some time after that has passed, and never before.
        """
        if ttl is not None:
            batch = Batch().if_version(key, if_version).put(key, value, ttl=ttl)
            return (await self.write(partition, batch))[0].version
        request = pb.PutRequest(
            partition=to_bytes(partition),
            request_id=new_id_bytes(),
            key=to_bytes(key),
            value=to_bytes(value),
            if_version=if_version,
        )
        reply: pb.WriteReply = await self._pipeline.call(PUT, request, is_own_id=True)
        return reply.version

    async def delete(self, partition: Data, key: Data, *, if_version: int | None = None) -> None:
        """Removes a key. It succeeds if the key is absent."""
        await self.write(partition, Batch().if_version(key, if_version).delete(key))

    async def increment(self, partition: Data, key: Data, delta: int = 1) -> int:
        """Adds to a counter, which is kept as decimal text and starts at 0, and returns the sum."""
        return (await self.write(partition, Batch().increment(key, delta)))[0].counter

    async def append(
        self, partition: Data, log: Data, record: Data, *, time: datetime | None = None
    ) -> int:
        """Adds a record to a log, and returns its position. Positions rise, but not one by one.

        `time` is its original time, for an import. The write fails as TIME_OUT_OF_ORDER if that
        is before the time of the log's last record, or in the future.
        """
        if time is not None:
            return (await self.write(partition, Batch().append(log, record, time=time)))[0].version
        request = pb.AppendRequest(
            partition=to_bytes(partition),
            request_id=new_id_bytes(),
            log=to_bytes(log),
            record=to_bytes(record),
        )
        reply: pb.WriteReply = await self._pipeline.call(APPEND, request, is_own_id=True)
        return reply.version

    async def erase(self, partition: Data, log: Data, position: int) -> int:
        """Removes a record's bytes from later reads, and returns the position of the marker.

        It fails as NO_SUCH_RECORD unless the log has data at just that position.
        """
        return (await self.write(partition, Batch().erase(log, position)))[0].version

    async def replace(self, partition: Data, log: Data, position: int, record: Data) -> int:
        """Gives a record other bytes, at the same position and time. Otherwise as `erase`."""
        return (await self.write(partition, Batch().replace(log, position, record)))[0].version

    async def drop_log(self, partition: Data, log: Data) -> None:
        """Trims all of a log's records, and forgets its own maximum age."""
        await self.write(partition, Batch().drop_log(log))

    async def drop_keys(self, partition: Data, prefix: Data) -> None:
        """Deletes every key that starts with `prefix`."""
        await self.write(partition, Batch().drop_keys(prefix))

    async def drop_partition(self, partition: Data) -> None:
        """Drops every key and every log."""
        await self.write(partition, Batch().drop_partition())

    async def trim(self, partition: Data, log: Data, before: int) -> None:
        """Drops a log's records before a position."""
        await self.write(partition, Batch().trim(log, before))

    async def set_max_age(self, partition: Data, log: Data, age: timedelta) -> None:
        """Has a log's records expire at an age. With zero it falls back on the cluster's rules."""
        await self.write(partition, Batch().set_max_age(log, age))

    async def get(self, partition: Data, key: Data) -> Item | None:
        """A key's value and version, or None if it is absent."""
        request = pb.GetRequest(partition=to_bytes(partition), key=to_bytes(key))
        reply = await self._pipeline.call(GET, request)
        return Item(request.key, reply.value, reply.version) if reply.found else None

    @copying
    async def scan(
        self,
        partition: Data,
        prefix: Data = b"",
        *,
        start: Data = b"",
        end: Data | None = None,
        reverse: bool = False,
        limit: int | None = None,
    ) -> AsyncGenerator[Item, None]:
        """The keys in order, or in reverse, and at most `limit` of them.

        They are fetched in pages, each of which comes from one moment.
        """
        async for page in self._pages(partition, prefix, start, end, reverse, limit):
            for item in page:
                yield item

    async def _pages(
        self,
        partition: Data,
        prefix: Data,
        start: Data,
        end: Data | None,
        reverse: bool,
        limit: int | None,
    ) -> AsyncGenerator[list[Item], None]:
        while limit is None or limit > 0:
            request = pb.ScanRequest(
                partition=to_bytes(partition),
                prefix=to_bytes(prefix),
                start=to_bytes(start),
                end=None if end is None else to_bytes(end),
                limit=min(limit or 0, 1000),
            )
            reply = await self._pipeline.call(REVERSE_SCAN if reverse else SCAN, request)
            yield [Item(item.key, item.value, item.version) for item in reply.items]
            if not reply.HasField("next"):
                return
            start, end = (start, reply.next) if reverse else (reply.next, end)
            limit = limit and limit - len(reply.items)

    async def read(
        self,
        partition: Data,
        log: Data,
        *,
        start: int | None = None,
        before: int | None = None,
        limit: int = 1000,
    ) -> Page:
        """The oldest records from `start` on, the newest before `before`, or else the latest."""
        if start is not None and before is not None:
            raise ValueError("give start or before, not both")
        request = pb.ReadRequest(
            partition=to_bytes(partition), log=to_bytes(log), before=before, limit=limit
        )
        if start is not None:
            setattr(request, "from", start)
        return to_page(await self._pipeline.call(READ, request))

    async def read_log(
        self,
        partition: Data,
        log: Data,
        *,
        start: int | None = None,
        before: int | None = None,
        since: datetime | None = None,
        limit: int = 1000,
        edits: bool = False,
    ) -> Page:
        """As `read`, but it can begin at a time, and the page always has the log's `end`.

        With `edits` it also has erased records and markers.
        """
        bounds = {"from": start, "before": before, "since_ms": since and to_ms(since)}
        bound: dict[str, Any] = {name: it for name, it in bounds.items() if it is not None}
        if len(bound) > 1:
            raise ValueError("give only one of start, before and since")
        request = pb.ReadLogRequest(
            partition=to_bytes(partition), log=to_bytes(log), limit=limit, edits=edits, **bound
        )
        return to_page(await self._pipeline.call(READ_LOG, request))

    async def write_many(
        self, writes: Iterable[tuple[Data, Batch] | tuple[Data, Batch, UUID]]
    ) -> list[list[Effect] | Error]:
        """Applies batches of any partitions, each with the arguments of `write`, and returns their outcomes in order.

        Each fails by itself: its `Error` is returned in place of its effects. They are concurrent, so even two of
        one partition may take effect in either order.
        """

        def prepare(arguments: Any) -> Part:
            method, request, is_own_id = to_call(*arguments)
            return Part(request.partition, request.ByteSize(), lambda: self._write(method, request, is_own_id))

        return await Many(self._pipeline, prepare).run(list(writes))

    async def read_many(self, queries: Iterable[Query]) -> list[Answer]:
        """Answers a `Get`, `Scan` or `ReadLog` of any partition for each query, in order.

        Each is linearizable, and fails, by itself: its `Error` is returned in place of its answer.
        """

        async def answer(query: Query) -> Answer:
            with refusing_bad_arguments():
                return await self._answer(query)

        def prepare(query: Query) -> Part:
            return Part(to_bytes(query.partition), 0, lambda: answer(query))

        return await Many(self._pipeline, prepare).run(list(queries))

    async def _answer(self, query: Query) -> Answer:
        if isinstance(query, Get):
            return await self.get(*query)
        if isinstance(query, ReadLog):
            return await self.read_log(**query._asdict())
        return [item async for page in self._pages(*query) for item in page]

    @copying
    async def logs(self, partition: Data) -> AsyncGenerator[bytes, None]:
        """The names of a partition's logs that have a record, in no promised order."""
        async for page in self._log_names(partition):
            for name in page:
                yield name

    @copying
    async def partitions(self, prefix: Data = b"") -> AsyncGenerator[bytes, None]:
        """Those that start with `prefix`, lie within the caller's own prefixes, and hold anything.

        No order is promised. It visits every shard.
        """
        async for page in self._partition_names(prefix):
            for name in page:
                yield name

    def _log_names(self, partition: Data) -> AsyncGenerator[list[bytes], None]:
        return self._names(LIST_LOGS, pb.ListLogsRequest(partition=to_bytes(partition)))

    def _partition_names(self, prefix: Data) -> AsyncGenerator[list[bytes], None]:
        return self._names(LIST_PARTITIONS, pb.ListPartitionsRequest(prefix=to_bytes(prefix)))

    async def _names(
        self, method: Method, request: pb.ListLogsRequest | pb.ListPartitionsRequest
    ) -> AsyncGenerator[list[bytes], None]:
        while True:
            reply = await self._pipeline.call(method, request)
            yield list(reply.names)
            if not reply.HasField("next"):
                return
            request.cursor = reply.next

    @copying
    async def follow(
        self, partition: Data, log: Data, start: int = 0, *, heartbeats: bool = False,
        edits: bool = False,
    ) -> AsyncGenerator[Record | Trimmed | Rewound | None, None]:
        """A log's records from `start` on, with no gap or repeat, for ever.

        It carries on by itself after a failover, and raises only if it is refused for good, or if
        no node has served it for the client's timeout. With `heartbeats`, it yields None once it
        has begun and after each second of quiet, which gives the caller a chance to stop.
        With `edits`, it also yields erased records and markers. If a recovery has lost records
        that it has given, it yields a `Rewound`, and goes on from the position in that.
        """
        async with aclosing(self._batches(partition, log, start, heartbeats, edits)) as batches:
            async for batch in batches:
                for event in batch:
                    yield event
                if heartbeats and not batch:
                    yield None

    @copying
    async def watch(
        self, partition: Data, key: Data, *, prefix: bool = False, heartbeats: bool = False
    ) -> AsyncGenerator[Watched | None, None]:
        """A key's state and then its changes, for ever. It raises as `follow` does.

        With `prefix`, those of every key that starts with `key`. With `heartbeats`, it yields
        None after each second of quiet.
        """
        async with aclosing(self._watched(partition, key, prefix, heartbeats)) as batches:
            async for batch in batches:
                for event in batch:
                    yield event
                if not batch:
                    yield None

    @copying
    def changes(
        self, cursor: bytes = b"", *, prefix: Data = b"", slice: int = 0, slices: int = 1,
        awaits_expiry: bool = False,
    ) -> AsyncGenerator[ChangeBatch, None]:
        """All that the partitions with `prefix` hold, and then each change. It raises as `follow` does.

        A batch, if only an empty one, comes about every second. With no `cursor`, begin with an
        empty copy. This consumer is number `slice`, from 0, of the `slices` that share the shards.
        With `awaits_expiry`, a shard is behind until what had expired has been announced too.
        """
        request = feed_pb2.ChangesRequest(
            prefix=to_bytes(prefix), slice=slice, slices=slices, awaits_expiry=awaits_expiry
        )
        return feed(self._pipeline, request, cursor)

    def group(
        self, name: str, *, prefix: Data = b"", log: Data | None = None, from_now: bool = False,
        batch_bytes: int = 0, member: str = "",
    ) -> AsyncMember:
        """A member of a consumer group. It joins when it is first asked for a batch.

        The first member makes the group, and later ones must give the same `prefix` and `log`. With a
        `log` it gets only the logs of that name, and no keys. `from_now` leaves out what exists before
        the first batch, if the group is new. `batch_bytes` is about how large a batch may be, from 4 KiB
        to 512 KiB, and 0 means 64 KiB. `member` is what `groups` calls this one.
        """
        return AsyncMember(self._pipeline, groups_pb2.JoinGroup(
            group=name, prefix=to_bytes(prefix), log=None if log is None else to_bytes(log),
            from_now=from_now, batch_bytes=batch_bytes, member=member,
        ))

    async def groups(self) -> list[Group]:
        """The consumer groups that the user may see, in order of name."""
        reply = await at_any_node(self._pipeline, "ListGroups", groups_pb2.ListGroupsRequest(), only_reads=True)
        return [to_group(it) for it in groups_pb2.ListGroupsReply.FromString(reply).groups]

    async def reset_group(self, name: str, *, from_now: bool = False) -> None:
        """Has it start again, from the beginning or from now. Its members join again by themselves."""
        request = groups_pb2.ResetGroupRequest(group=name, from_now=from_now, change_id=secrets.randbits(64))
        await at_any_node(self._pipeline, "ResetGroup", request)

    async def delete_group(self, name: str) -> bool:
        """Returns whether it existed. It fails as INVALID while the group has members."""
        request = groups_pb2.DeleteGroupRequest(group=name, change_id=secrets.randbits(64))
        reply = await at_any_node(self._pipeline, "DeleteGroup", request)
        return groups_pb2.DeleteGroupReply.FromString(reply).existed

    async def _batches(
        self, partition: Data, log: Data, start: int, heartbeats: bool, edits: bool
    ) -> AsyncGenerator[list[Record | Trimmed | Rewound], None]:
        wanted = wire.Subscription(partition=to_bytes(partition), log=to_bytes(log), edits=edits)
        setattr(wanted, "from", start)
        async with aclosing(self._subscribe(wanted, heartbeats)) as batches:
            async for batch in batches:
                yield [event for event in batch if isinstance(event, (Record, Trimmed, Rewound))]

    async def _watched(
        self, partition: Data, key: Data, prefix: bool, heartbeats: bool
    ) -> AsyncGenerator[list[Watched], None]:
        wanted = wire.Subscription(partition=to_bytes(partition))
        setattr(wanted, "prefix" if prefix else "key", to_bytes(key))
        async with aclosing(self._subscribe(wanted, heartbeats)) as batches:
            async for batch in batches:
                yield [event for event in batch if not isinstance(event, (Record, Trimmed, Rewound))]

    def _subscribe(
        self, wanted: wire.Subscription, heartbeats: bool
    ) -> AsyncGenerator[list[Event], None]:
        if self._pipeline.is_closed:
            raise Error(*CLOSED)
        return self._hub.batches(wanted, heartbeats)
