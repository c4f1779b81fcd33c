"""The operations, for asyncio."""

from collections.abc import AsyncGenerator, Sequence
from contextlib import aclosing
from datetime import timedelta
from uuid import UUID

from .batch import Batch, Data, to_bytes
from .call import APPEND, BATCH, GET, PUT, READ, SCAN
from .errors import CLOSED, Error
from .follow import Follower
from .ids import new_id_bytes
from .pipeline import Pipeline
from .results import Effect, Item, Page, Record, Trimmed
from .routes import discover
from .rpc import Dialer, File
from .v1 import store_pb2 as pb


class AsyncClient:
    """Use it with `async with`, or await `connect`, and then only on that event loop.

    It is faster the more tasks share it. Strings are sent as UTF-8, and what comes back is bytes.
    Cancelling a write leaves its outcome unknown.

    `addrs` are any nodes of the cluster, as HOST:PORT. Each call is retried for `timeout` seconds.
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
        self._seeds = addrs.split(",") if isinstance(addrs, str) else list(addrs)
        if not self._seeds:
            raise ValueError("no address given")
        self._timeout, self._dialer = timeout, Dialer(tls_ca, tls_cert, tls_key, token)
        self._connected: Pipeline | None = None

    async def connect(self) -> "AsyncClient":
        """Learns the cluster's layout from any one of the addresses."""
        if not self._connected:
            routes = await discover(self._dialer, self._seeds, self._timeout)
            if not self._connected:  # Another task may have been quicker.
                # From now on, a node of another cluster at a reused address refuses us.
                self._dialer.headers.append(("flotilla-cluster-id", f"{routes.cluster_id:016x}"))
                self._dialer.admit_epoch(routes.epoch)
                self._connected = Pipeline(routes, self._seeds, self._dialer, self._timeout)
        return self

    async def close(self) -> None:
        """Calls in progress, and later ones, raise an `Error` whose reason is "CLOSED"."""
        if self._connected:
            await self._connected.close()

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
        until you get success, GUARD_FAILED, NOT_A_COUNTER or COUNTER_OVERFLOW.
        """
        request = pb.BatchRequest(
            partition=to_bytes(partition),
            request_id=request_id.bytes if request_id else new_id_bytes(),
            guards=batch.guards,
            mutations=batch.mutations,
        )
        reply = await self._pipeline.call(BATCH, request)
        return [Effect(each.version, each.counter) for each in reply.effects or [reply]]

    async def put(
        self, partition: Data, key: Data, value: Data, *, if_version: int | None = None
    ) -> int:
        """Sets a key, and returns its new version. `if_version` may be `ABSENT`."""
        request = pb.PutRequest(
            partition=to_bytes(partition),
            request_id=new_id_bytes(),
            key=to_bytes(key),
            value=to_bytes(value),
            if_version=if_version,
        )
        reply: pb.WriteReply = await self._pipeline.call(PUT, request)
        return reply.version

    async def delete(self, partition: Data, key: Data, *, if_version: int | None = None) -> None:
        """Removes a key. It succeeds if the key is absent."""
        await self.write(partition, Batch().if_version(key, if_version).delete(key))

    async def increment(self, partition: Data, key: Data, delta: int = 1) -> int:
        """Adds to a counter, which is kept as decimal text and starts at 0, and returns the sum."""
        return (await self.write(partition, Batch().increment(key, delta)))[0].counter

    async def append(self, partition: Data, log: Data, record: Data) -> int:
        """Adds a record to a log, and returns its position. Positions rise, but not one by one."""
        request = pb.AppendRequest(
            partition=to_bytes(partition),
            request_id=new_id_bytes(),
            log=to_bytes(log),
            record=to_bytes(record),
        )
        reply: pb.WriteReply = await self._pipeline.call(APPEND, request)
        return reply.version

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

    async def scan(
        self, partition: Data, prefix: Data = b"", *, start: Data = b"", end: Data | None = None
    ) -> AsyncGenerator[Item, None]:
        """The keys in order. They are fetched in pages, each of which comes from one moment."""
        async for page in self._pages(partition, prefix, start, end):
            for item in page:
                yield item

    async def _pages(
        self, partition: Data, prefix: Data, start: Data, end: Data | None
    ) -> AsyncGenerator[list[Item], None]:
        while True:
            request = pb.ScanRequest(
                partition=to_bytes(partition),
                prefix=to_bytes(prefix),
                start=to_bytes(start),
                end=None if end is None else to_bytes(end),
            )
            reply = await self._pipeline.call(SCAN, request)
            yield [Item(item.key, item.value, item.version) for item in reply.items]
            if not reply.HasField("next"):
                return
            start = reply.next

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
        reply = await self._pipeline.call(READ, request)
        records = [Record(record.position, record.value) for record in reply.records]
        return Page(records, reply.trimmed_before, reply.more)

    async def follow(
        self, partition: Data, log: Data, start: int = 0, *, heartbeats: bool = False
    ) -> AsyncGenerator[Record | Trimmed | None, None]:
        """A log's records from `start` on, with no gap or repeat, for ever.

        It carries on by itself after a failover, and raises only if it is refused for good, or if
        no node has served it for the client's timeout. With `heartbeats`, it yields None once it
        has begun and after each second of quiet, which gives the caller a chance to stop.
        """
        async with aclosing(self._batches(partition, log, start)) as batches:
            async for batch in batches:
                for event in batch:
                    yield event
                if heartbeats and not batch:
                    yield None

    def _batches(
        self, partition: Data, log: Data, start: int
    ) -> AsyncGenerator[list[Record | Trimmed], None]:
        return Follower(self._pipeline, to_bytes(partition), to_bytes(log), start).batches()
