"""What calls return."""

from dataclasses import dataclass
from datetime import datetime, timedelta, timezone
from typing import Literal, NamedTuple

from .v1 import store_pb2 as pb

EPOCH = datetime.fromtimestamp(0, timezone.utc)

Kind = Literal["data", "erased", "erasure", "replacement"]
KINDS: dict[int, Kind] = {
    pb.Record.ERASED: "erased", pb.Record.ERASURE: "erasure", pb.Record.REPLACEMENT: "replacement",
}


class Item(NamedTuple):
    key: bytes
    value: bytes
    version: int


class _Record(NamedTuple):
    position: int
    value: bytes  # Empty unless it is data.


class Record(_Record):
    """It unpacks and compares as `(position, value)`."""

    time_ms: int = 0  # When it was appended. An edit does not change it.
    kind: Kind = "data"  # Only a reader that asks for edits gets any other.
    target: int = 0  # Of an erasure or a replacement: the position of the record that was edited.

    @property
    def time(self) -> datetime:
        return EPOCH + timedelta(milliseconds=self.time_ms)


class _Page(NamedTuple):
    records: list[Record]  # Oldest first, whichever way the log was read.
    trimmed_before: int  # The log's trim mark, if the range reached below it.
    more: bool  # A limit ended the page, so the range may hold more.


class Page(_Page):
    """It unpacks and compares as `(records, trimmed_before, more)`."""

    # The position of the log's last record, which may be a marker, or 0 if it has none.
    # `read_log` always gives it, and `read` does with the latest records.
    end: int | None = None


def to_record(encoded: pb.Record) -> Record:
    record = Record(encoded.position, encoded.value)
    record.time_ms = encoded.time_ms
    if encoded.kind:  # One from a newer node is at least no data.
        record.kind, record.target = KINDS.get(encoded.kind, "erased"), encoded.target
    return record


def to_page(reply: pb.ReadReply) -> Page:
    page = Page([to_record(record) for record in reply.records], reply.trimmed_before, reply.more)
    if reply.HasField("end"):
        page.end = reply.end
    return page


class Trimmed(NamedTuple):
    """Any records between the last one followed and this position were trimmed unseen."""

    before: int


@dataclass(frozen=True)
class Rewound:
    """Records that were followed may have been lost in a recovery.

    Forget those from `resume_from` on. The log is followed again from there.
    """

    resume_from: int


@dataclass(frozen=True)
class Absent:
    """The key is deleted, dropped or expired, or never was."""

    key: bytes


@dataclass(frozen=True)
class AbsentPrefix:
    """Every key that starts with this has been dropped."""

    prefix: bytes


@dataclass(frozen=True)
class Reset:
    """Forget all of the watched prefix's keys, since its whole state follows."""


@dataclass(frozen=True)
class CaughtUp:
    """All that was acknowledged before the watch began, or last resumed, has come."""


Watched = Item | Absent | AbsentPrefix | Reset | CaughtUp
Event = Record | Trimmed | Rewound | Watched


class Effect(NamedTuple):
    version: int  # A key's new version, a record's or a marker's position, or a log's trim mark.
    counter: int  # After an increment.
