"""What is timed. A room has a log called `log`, and as many keys under `key/`. Its other names are fixed too.

A driver is given an order: an operation, a room, a size, and a position or time `at`. A read's result is how much
it found. A write's is its version, its count or its number of effects, or 1 if the call gives none.
"""

import operator
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

# The usual sizes. The second pass has ten times each.
ROOM = 2_000  # Records, and keys.
VALUE, PAGE, BATCH, SIDEBAR = 200, 50, 10, 100
IMPORT = 20_000

RECORD_BYTES, ITEM_BYTES, NAME_BYTES = 150, 43, 16
START_MS = 1_600_000_000_000  # The time of a room's first record. Each is a millisecond later than the last.
CALLS = 15


class Order(NamedTuple):
    operation: str
    room: str
    size: int
    at: int


@dataclass
class Room:
    """As it is when a call is about to be made."""

    name: str
    positions: list[int]  # Of the imported records.
    end: Callable[[], int]
    sidebar: str  # The prefix of many small rooms.


@dataclass(frozen=True)
class Feature:
    name: str
    size: int = 0
    bytes_each: int = 1  # Moved for each unit of the size.
    is_write: bool = False
    at: Callable[[Room, int], int] = lambda room, call: 0
    is_right: Callable[[int, int], bool] | None = None  # Given the result and the size. By default a read's is its size.
    calls: int = CALLS
    operation: str = ""  # If it is not the name.
    in_sidebar: bool = False

    def order(self, room: Room, scale: int, call: int) -> Order:
        return Order(self.operation or self.name, room.sidebar if self.in_sidebar else room.name, self.size * scale, self.at(room, call))

    def accepts(self, order: Order, result: int) -> bool:
        if self.is_right:
            return self.is_right(result, order.size)
        return result > 0 if self.is_write else result == order.size


def middle(room: Room, call: int) -> int:
    return room.positions[len(room.positions) // 2 + call]


# In order: the room is read whole before it is changed, and is dropped at the end.
FEATURES = [
    Feature("latest", PAGE, RECORD_BYTES),
    Feature("before", PAGE, RECORD_BYTES, at=middle),
    Feature("from", PAGE, RECORD_BYTES, at=middle),
    Feature("since", PAGE, RECORD_BYTES, at=lambda room, call: START_MS + len(room.positions) // 2 + call),
    Feature("scan", PAGE, ITEM_BYTES),
    Feature("scan-back", PAGE, ITEM_BYTES),
    Feature("logs", 1, 0, is_right=lambda found, _: found == 1),
    Feature("read-many", SIDEBAR, RECORD_BYTES, in_sidebar=True),
    Feature("partitions", SIDEBAR, NAME_BYTES, calls=5, in_sidebar=True),
    Feature("follow", ROOM, RECORD_BYTES, calls=5),
    Feature("watch", ROOM, ITEM_BYTES, calls=5),
    Feature("changes", 2 * ROOM, (RECORD_BYTES + ITEM_BYTES) // 2, calls=5, is_right=operator.ge),  # A feed may repeat a change.
    Feature("put", VALUE, is_write=True),
    Feature("get", VALUE),
    Feature("put-if", VALUE, is_write=True),
    Feature("put-ttl", VALUE, is_write=True),
    Feature("delete", is_write=True),
    Feature("increment", is_write=True),
    Feature("batch", BATCH, NAME_BYTES, is_write=True, is_right=operator.eq),
    Feature("append", VALUE, is_write=True),
    Feature("append-if", VALUE, is_write=True, at=lambda room, call: room.end()),
    Feature("deliver", VALUE, is_write=True, at=lambda room, call: room.end()),  # From an append until a follower has it.
    Feature("replace", VALUE, is_write=True, at=middle),
    Feature("erase", is_write=True, at=middle),
    Feature("trim", is_write=True, at=lambda room, call: room.positions[(call + 1) * len(room.positions) // 100]),
    Feature("max-age", is_write=True),
    Feature("drop-keys", is_write=True, calls=1),
    Feature("scan after it", 1, 0, is_right=lambda found, _: found == 0, calls=1, operation="scan"),
    Feature("drop-log", is_write=True, calls=1),
    Feature("read after it", 1, 0, is_right=lambda found, _: found == 0, calls=1, operation="latest"),
    Feature("drop", is_write=True, calls=1),
]
