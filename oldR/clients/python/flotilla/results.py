"""What calls return."""

from typing import NamedTuple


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
