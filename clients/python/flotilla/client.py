"""The operations, as plain methods."""

from collections.abc import Iterator, Sequence
from contextlib import closing
from datetime import timedelta
from os import PathLike
from typing import NamedTuple
from uuid import UUID

from .batch import Batch, Data, to_bytes
from .connection import Connection, new_request_id
from .v1 import store_pb2 as pb


class Item(NamedTuple):
    key: bytes
    value: bytes
    version: int


class Record(NamedTuple):
    position: int
    value: bytes


class Page(NamedTuple):
    records: list[Record]  # Oldest first, whichever way the log was read.
    trimmed_before: int  # The log's trim mark, if the range reached below it.
    more: bool  # A limit ended the page, so the range may hold more.


class Trimmed(NamedTuple):
    """Any records between the last one followed and this position were trimmed unseen."""

    before: int


class Effect(NamedTuple):
    version: int  # A key's new version, a record's position, or a log's trim mark.
    counter: int  # After an increment.


class Client:
    """Safe to share among threads. Strings are sent as UTF-8, and what comes back is bytes.

    `addrs` are any nodes of the cluster, as HOST:PORT. Each call is retried for `timeout` seconds.
    `tls_ca` turns TLS on, and then either `token` or `tls_cert` with `tls_key` names the user.
    """

    def __init__(
        self,
        addrs: str | Sequence[str] = "127.0.0.1:7400",
        *,
        timeout: float = 10,
        tls_ca: str | PathLike | None = None,
        tls_cert: str | PathLike | None = None,
        tls_key: str | PathLike | None = None,
        token: str | None = None,
    ):
        addrs = addrs.split(",") if isinstance(addrs, str) else addrs
        self._connection = Connection(addrs, timeout, (tls_ca, tls_key, tls_cert), token)

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_):
        self.close()

    def close(self):
        self._connection.close()

    def write(self, partition: Data, batch: Batch, request_id: UUID | None = None) -> list[Effect]:
        """Applies a batch, and returns the effect of each of its writes.

        Batches with the same `request_id` take effect at most once, and get the same answer, for
        10 minutes by default. If you repeat a write whose outcome was unknown, it stays unknown
        until you get success, GUARD_FAILED, NOT_A_COUNTER or COUNTER_OVERFLOW.
        """
        request = pb.BatchRequest(
            partition=to_bytes(partition),
            request_id=(request_id or new_request_id()).bytes,
            guards=batch.guards,
            mutations=batch.mutations,
        )
        reply = self._connection.call("Batch", request, pb.WriteReply)
        return [Effect(each.version, each.counter) for each in reply.effects or [reply]]

    def put(self, partition: Data, key: Data, value: Data, *, if_version: int | None = None) -> int:
        """Sets a key, and returns its new version. `if_version` may be `ABSENT`."""
        return self.write(partition, Batch().if_version(key, if_version).put(key, value))[0].version

    def delete(self, partition: Data, key: Data, *, if_version: int | None = None):
        """Removes a key. It succeeds if the key is absent."""
        self.write(partition, Batch().if_version(key, if_version).delete(key))

    def increment(self, partition: Data, key: Data, delta: int = 1) -> int:
        """Adds to a counter, which is kept as decimal text and starts at 0, and returns the sum."""
        return self.write(partition, Batch().increment(key, delta))[0].counter

    def append(self, partition: Data, log: Data, record: Data) -> int:
        """Adds a record to a log, and returns its position. Positions rise, but not one by one."""
        return self.write(partition, Batch().append(log, record))[0].version

    def trim(self, partition: Data, log: Data, before: int):
        """Drops a log's records before a position."""
        self.write(partition, Batch().trim(log, before))

    def set_max_age(self, partition: Data, log: Data, age: timedelta):
        """Has a log's records expire at an age. With zero the log falls back on the cluster's rules."""
        self.write(partition, Batch().set_max_age(log, age))

    def get(self, partition: Data, key: Data) -> Item | None:
        """A key's value and version, or None if it is absent."""
        request = pb.GetRequest(partition=to_bytes(partition), key=to_bytes(key))
        reply = self._connection.call("Get", request, pb.GetReply)
        return Item(request.key, reply.value, reply.version) if reply.found else None

    def scan(
        self, partition: Data, prefix: Data = b"", *, start: Data = b"", end: Data | None = None
    ) -> Iterator[Item]:
        """The keys in order. They are fetched in pages, each of which comes from one moment."""
        bounds = {"prefix": to_bytes(prefix), "start": to_bytes(start), "end": to_bytes(end)}
        request = pb.ScanRequest(partition=to_bytes(partition), **bounds)
        while True:
            reply = self._connection.call("Scan", request, pb.ScanReply)
            yield from (Item(item.key, item.value, item.version) for item in reply.items)
            if not reply.HasField("next"):
                return
            request.start = reply.next

    def read(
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
        bounds = {"from": start, "before": before, "limit": limit}
        request = pb.ReadRequest(partition=to_bytes(partition), log=to_bytes(log), **bounds)
        reply = self._connection.call("Read", request, pb.ReadReply)
        records = [Record(record.position, record.value) for record in reply.records]
        return Page(records, reply.trimmed_before, reply.more)

    def follow(
        self, partition: Data, log: Data, start: int = 0, *, heartbeats: bool = False
    ) -> Iterator[Record | Trimmed | None]:
        """A log's records from `start` on, with no gap or repeat, for ever.

        It carries on by itself after a failover, and raises only if it is refused for good, or if
        no node has served it for the client's timeout. With `heartbeats`, it yields None once it has
        begun and after each second of quiet, which gives the caller a chance to stop.
        """
        request = pb.FollowRequest(partition=to_bytes(partition), log=to_bytes(log))
        setattr(request, "from", start)
        with closing(self._connection.follow(request)) as replies:
            for reply in replies:
                if reply.trimmed_before > start:
                    start = reply.trimmed_before
                    yield Trimmed(start)
                for record in reply.records:
                    start = record.position + 1
                    yield Record(record.position, record.value)
                setattr(request, "from", start)
                if heartbeats and not reply.records:
                    yield None
