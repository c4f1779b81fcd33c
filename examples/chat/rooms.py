"""How the chat is kept in Flotilla. docs/using/modelling-a-chat.md says why.

    chat/ROOM    messages       a log of {"user", "text"}
                 cursor/USER    the position that the user has read up to
                 online/TAB     the user of an open tab, with a TTL
    user/USER    room/ROOM      one for each room in the user's sidebar
"""

import contextlib
import json
from collections.abc import Generator
from datetime import datetime, timedelta
from typing import Any

import flotilla

LOG = "messages"
PAGE = 50
MOST_UNREAD = 100
PRESENCE_TTL = timedelta(seconds=15)

Json = dict[str, Any]


def message(record: flotilla.Record) -> Json:
    return {"position": record.position, "time_ms": record.time_ms, **json.loads(record.value)}


class Room:
    def __init__(self, store: flotilla.Client, name: str):
        self.store, self.name, self.partition = store, name, f"chat/{name}"

    def join(self, user: str) -> None:
        self.store.put(f"user/{user}", f"room/{self.name}", "")

    def post(self, user: str, text: str) -> int:
        return self.store.append(self.partition, LOG, json.dumps({"user": user, "text": text}))

    def edit(self, user: str, position: int, text: str) -> None:
        self.check_author(user, position)
        record = json.dumps({"user": user, "text": text, "edited": True})
        self.store.replace(self.partition, LOG, position, record)

    def delete(self, user: str, position: int) -> None:
        self.check_author(user, position)
        self.store.erase(self.partition, LOG, position)

    def check_author(self, user: str, position: int) -> None:
        """It needs no guard: an author never changes, and an erased record cannot be replaced."""
        if (found := self.find(position)) and found["user"] != user:
            raise PermissionError("Only its author may change a message.")
        if not found:
            raise flotilla.Error("NO_SUCH_RECORD", "There is no such message.")

    def find(self, position: int) -> Json | None:
        records = self.store.read(self.partition, LOG, start=position, limit=1).records
        return message(records[0]) if records and records[0].position == position else None

    def page(
        self, start: int | None = None, before: int | None = None, since: datetime | None = None
    ) -> Json:
        """With no bound, the latest messages."""
        page = self.store.read_log(
            self.partition, LOG, start=start, before=before, since=since, limit=PAGE
        )
        return {"messages": [*map(message, page.records)], "more": page.more, "end": page.end}

    def cursor(self, user: str) -> tuple[int, int]:
        """The position that the user has read up to, and the version of that fact."""
        item = self.store.get(self.partition, f"cursor/{user}")
        return (int(item.value), item.version) if item else (0, flotilla.ABSENT)

    def mark_read(self, user: str, position: int) -> int:
        """The guard keeps a cursor from moving back when two of the user's devices race."""
        while True:
            read_to, version = self.cursor(user)
            if read_to >= position:
                return read_to
            with contextlib.suppress(flotilla.GuardFailed):
                self.store.put(self.partition, f"cursor/{user}", str(position), if_version=version)

    def live(self, after: int, edits: bool) -> Generator[tuple[int, Json] | None, None, None]:
        """Yields each later position with the message that it adds or changes, and None while quiet.

        It ends if a recovery may have lost messages that the reader has.
        """
        for record in self.store.follow(self.partition, LOG, after + 1, heartbeats=True, edits=edits):
            if isinstance(record, flotilla.Rewound):
                return
            if not isinstance(record, flotilla.Record) or record.kind == "erased":
                yield None
            elif record.kind == "data":
                yield record.position, message(record)
            else:  # A marker holds no text, so that deleting a message leaves none behind.
                found = self.find(record.target) if record.kind == "replacement" else None
                yield record.position, found or {"position": record.target, "deleted": True}

    def stay_online(self, tab: str, user: str) -> None:
        self.store.put(self.partition, f"online/{tab}", user, ttl=PRESENCE_TTL)

    def go_offline(self, tab: str) -> None:
        self.store.delete(self.partition, f"online/{tab}")

    def online(self) -> Generator[list[str] | None, None, None]:
        """Yields who is here whenever that changes, and None in between."""
        tabs: dict[bytes, str] = {}
        is_whole, shown = False, None
        for event in self.store.watch(self.partition, "online/", prefix=True, heartbeats=True):
            match event:
                case flotilla.Reset():
                    tabs, is_whole = {}, False
                case flotilla.CaughtUp():
                    is_whole = True
                case flotilla.Item(key, value):
                    tabs[key] = value.decode()
                case flotilla.Absent(key):
                    tabs.pop(key, None)
                case flotilla.AbsentPrefix(prefix):
                    tabs = {key: user for key, user in tabs.items() if not key.startswith(prefix)}
            if is_whole and (users := sorted(set(tabs.values()))) != shown:
                shown = users
                yield users
            else:
                yield None


def unread_counts(store: flotilla.Client, user: str) -> dict[str, int]:
    """Others' messages past the user's cursor, by room. It takes three round trips for any number."""
    names = [item.key.decode().removeprefix("room/") for item in store.scan(f"user/{user}", "room/")]
    cursors = store.read_many(flotilla.Get(f"chat/{name}", f"cursor/{user}") for name in names)
    starts = [int(it.value) + 1 if isinstance(it, flotilla.Item) else 0 for it in cursors]
    pages = store.read_many(
        flotilla.ReadLog(f"chat/{name}", LOG, start, limit=MOST_UNREAD)
        for name, start in zip(names, starts)
    )
    return {
        name: sum(message(record)["user"] != user for record in page.records)
        # Each read fails by itself, and one room that is away should not cost the whole sidebar.
        if isinstance(page, flotilla.Page) and not isinstance(cursor, flotilla.Error) else 0
        for name, cursor, page in zip(names, cursors, pages)
    }
