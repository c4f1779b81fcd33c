"""Guards and writes in one partition, all or nothing."""

import functools
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from datetime import datetime, timedelta
from typing import Any, ParamSpec, TypeVar

from .errors import Error
from .results import EPOCH
from .v1 import store_pb2 as pb

ABSENT = 0
"""The version of a key that does not exist."""

MAX_OPERATIONS, MAX_BYTES = 4096, 4 << 20

Data = bytes | str
P = ParamSpec("P")
T = TypeVar("T")


def to_bytes(data: Data) -> bytes:
    if isinstance(data, str):
        return data.encode()
    if not isinstance(data, (bytes, bytearray, memoryview)):  # Protobuf would take None for b"".
        raise TypeError(f"a name or a value is str or bytes, not {type(data).__name__}")
    return bytes(data)


def copying(method: Callable[P, T]) -> Callable[P, T]:
    """For a generator, which reads its arguments late. The caller may have filled a buffer anew by then."""

    def copy(value: Any) -> Any:
        return bytes(value) if isinstance(value, (bytearray, memoryview)) else value

    @functools.wraps(method)
    def call(*args: P.args, **options: P.kwargs) -> T:
        return method(*map(copy, args), **{name: copy(it) for name, it in options.items()})

    return call


@contextmanager
def refusing_bad_arguments() -> Iterator[None]:
    """For one part of a call of many, which must fail by itself."""
    try:
        yield
    except (TypeError, ValueError, AttributeError, OverflowError) as cause:
        raise Error("INVALID", str(cause)) from cause


def to_ms(time: datetime) -> int:
    """A time with no zone is local, as elsewhere in Python."""
    return max((time.astimezone(EPOCH.tzinfo) - EPOCH) // timedelta(milliseconds=1), 0)


def span_ms(span: timedelta) -> int:
    """Rounds an age or a TTL up, so that nothing expires early."""
    if span < timedelta(0):
        raise Error("INVALID", "an age or a TTL cannot be negative")
    whole, rest = divmod(span, timedelta(milliseconds=1))
    return whole + bool(rest)


def to_condition(guard: pb.Guard | pb.Condition) -> pb.Condition:
    if isinstance(guard, pb.Guard):
        return pb.Condition(name=guard.key, version=guard.version)
    return guard


class Batch:
    """For `Client.write`. The guards are checked first, and then the writes are applied in order.

    Each method returns the batch, and means the same as the client's method of that name. The one
    that takes it over 4,096 guards and writes, or 4 MiB of values, raises an `Error`.
    """

    def __init__(self) -> None:
        self.guards: list[pb.Guard | pb.Condition] = []
        self.mutations: list[pb.Mutation] = []
        self._value_bytes = 0

    def if_version(self, key: Data, version: int | None) -> "Batch":
        """Requires the key to be at this version, which may be `ABSENT`. None requires nothing."""
        if version is not None:
            self.guards.append(pb.Guard(key=to_bytes(key), version=version))
        return self._checked()

    def if_exists(self, key: Data) -> "Batch":
        self.guards.append(pb.Condition(name=to_bytes(key), exists=True))
        return self._checked()

    def if_below(self, key: Data, bound: int) -> "Batch":
        """Requires the key to be absent, or to hold a number below `bound`.

        Numbers are decimal text, as `increment` stores them. Any other value is NOT_A_COUNTER.
        """
        if not -(1 << 63) <= bound < 1 << 63:
            raise Error("INVALID", "a bound must fit in a signed 64-bit integer")
        self.guards.append(pb.Condition(name=to_bytes(key), below=bound))
        return self._checked()

    def if_log_ends_at(self, log: Data, end: int | None) -> "Batch":
        """Requires the log's `Page.end` still to be this. 0 is a log with no record."""
        if end is None:
            raise ValueError("this page has no end; use read_log")
        self.guards.append(pb.Condition(name=to_bytes(log), log_ends_at=end))
        return self._checked()

    def put(self, key: Data, value: Data, *, ttl: timedelta | None = None) -> "Batch":
        value = self._counted(value)
        if ttl is None:
            return self._add(key, put=value)
        return self._add(key, put_with_ttl=pb.PutWithTtl(value=value, ttl_ms=span_ms(ttl)))

    def delete(self, key: Data) -> "Batch":
        return self._add(key, delete=True)

    def increment(self, key: Data, delta: int = 1) -> "Batch":
        return self._add(key, increment=delta)

    def append(self, log: Data, record: Data, *, time: datetime | None = None) -> "Batch":
        record = self._counted(record)
        if time is None:
            return self._add(log, append=record)
        return self._add(log, append_at=pb.AppendAt(record=record, time_ms=to_ms(time)))

    def erase(self, log: Data, position: int) -> "Batch":
        return self._add(log, erase=position)

    def replace(self, log: Data, position: int, record: Data) -> "Batch":
        return self._add(log, replace=pb.Replace(position=position, record=self._counted(record)))

    def drop_log(self, log: Data) -> "Batch":
        return self._add(log, drop_log=True)

    def drop_keys(self, prefix: Data) -> "Batch":
        return self._add(prefix, drop_keys=True)

    def drop_partition(self) -> "Batch":
        return self._add(b"", drop_partition=True)

    def trim(self, log: Data, before: int) -> "Batch":
        return self._add(log, trim_before=before)

    def set_max_age(self, log: Data, age: timedelta) -> "Batch":
        return self._add(log, max_age_ms=span_ms(age))

    def _counted(self, data: Data) -> bytes:
        value = to_bytes(data)
        self._value_bytes += len(value)
        if self._value_bytes > MAX_BYTES:  # Before it is copied, which holds up the event loop.
            raise Error("INVALID", f"a batch has at most {MAX_BYTES} bytes")
        return value

    def _add(self, name: Data, **kind: Any) -> "Batch":
        self.mutations.append(pb.Mutation(name=to_bytes(name), **kind))
        return self._checked()

    def _checked(self) -> "Batch":
        if len(self.guards) + len(self.mutations) > MAX_OPERATIONS:
            raise Error("INVALID", f"a batch has at most {MAX_OPERATIONS} guards and writes")
        return self
