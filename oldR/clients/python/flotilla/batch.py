"""Guards and writes in one partition, all or nothing."""

from datetime import timedelta
from typing import Any

from .errors import Error
from .v1 import store_pb2 as pb

ABSENT = 0
"""The version of a key that does not exist."""

MAX_OPERATIONS, MAX_BYTES = 4096, 4 << 20

Data = bytes | str


def to_bytes(data: Data) -> bytes:
    return data.encode() if isinstance(data, str) else data


class Batch:
    """For `Client.write`. The guards are checked first, and then the writes are applied in order.

    Each method returns the batch, and means the same as the client's method of that name. The one
    that takes it over 4,096 guards and writes, or 4 MiB of values, raises an `Error`.
    """

    def __init__(self) -> None:
        self.guards: list[pb.Guard] = []
        self.mutations: list[pb.Mutation] = []
        self._value_bytes = 0

    def if_version(self, key: Data, version: int | None) -> "Batch":
        """Requires the key to be at this version, which may be `ABSENT`. None requires nothing."""
        if version is not None:
            self.guards.append(pb.Guard(key=to_bytes(key), version=version))
        return self._checked()

    def put(self, key: Data, value: Data) -> "Batch":
        return self._add(key, put=to_bytes(value))

    def delete(self, key: Data) -> "Batch":
        return self._add(key, delete=True)

    def increment(self, key: Data, delta: int = 1) -> "Batch":
        return self._add(key, increment=delta)

    def append(self, log: Data, record: Data) -> "Batch":
        return self._add(log, append=to_bytes(record))

    def trim(self, log: Data, before: int) -> "Batch":
        return self._add(log, trim_before=before)

    def set_max_age(self, log: Data, age: timedelta) -> "Batch":
        return self._add(log, max_age_ms=-(-age // timedelta(milliseconds=1)))

    def _add(self, name: Data, **kind: Any) -> "Batch":
        self._value_bytes += len(kind.get("put") or kind.get("append") or b"")
        if self._value_bytes > MAX_BYTES:  # Before it is copied, which holds up the event loop.
            raise Error("INVALID", f"a batch has at most {MAX_BYTES} bytes")
        self.mutations.append(pb.Mutation(name=to_bytes(name), **kind))
        return self._checked()

    def _checked(self) -> "Batch":
        if len(self.guards) + len(self.mutations) > MAX_OPERATIONS:
            raise Error("INVALID", f"a batch has at most {MAX_OPERATIONS} guards and writes")
        return self
