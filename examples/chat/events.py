"""Server-sent events: all that one open tab is told, on one stream."""

import contextlib
import itertools
import json
import queue
import threading
import time
import uuid
from collections.abc import Generator

import flotilla
from rooms import Room, unread_counts

# A comment. Writing it finds out when the reader has left.
QUIET = ":\n\n"
RENEW_EVERY_SECONDS = 5

Events = Generator[str, None, None]


def event(name: str, data: object, position: int | None = None) -> str:
    """A browser that reconnects sends the last position back. JSON keeps line breaks out of `data`."""
    kind = "" if name == "message" else f"event: {name}\n"
    return kind + ("" if position is None else f"id: {position}\n") + f"data: {json.dumps(data)}\n\n"


def messages(room: Room, after: int, edits: bool) -> Events:
    while True:
        for change in room.live(after, edits):
            if change:
                position, message = change
                yield event("message" if message["position"] == position else "edit", message, position)
            else:
                yield QUIET
        # The reader may be showing lost messages, so it starts again from the latest page.
        page = room.page()
        after = int(page["end"])
        yield event("page", page, after)


def for_tab(room: Room, user: str, after: int | None) -> Events:
    tab = uuid.uuid4().hex

    def each_second() -> Events:
        shown = None
        try:
            for second in itertools.count():
                if second % RENEW_EVERY_SECONDS == 0:
                    room.stay_online(tab, user)
                counts = unread_counts(room.store, user)
                yield QUIET if counts == shown else event("unread", counts)
                shown = counts
                time.sleep(1)
        finally:
            with contextlib.suppress(flotilla.Error):  # The TTL will see to it.
                room.go_offline(tab)

    room.join(user)
    if after is None:
        page = room.page()
        after = int(page["end"])
        yield event("page", page, after)
    online = (QUIET if users is None else event("online", users) for users in room.online())
    yield from merged(messages(room, after, edits=True), online, each_second())


def merged(*sources: Events) -> Events:
    """Reads each on a thread of its own, until one fails or this is closed."""
    arrivals, has_ended = queue.Queue[str](maxsize=100), threading.Event()

    def pump(source: Events) -> None:
        with contextlib.suppress(flotilla.Error, queue.Full), contextlib.closing(source):
            try:
                while not has_ended.is_set():
                    arrivals.put(next(source), timeout=10)
            finally:
                has_ended.set()

    for source in sources:
        threading.Thread(target=pump, args=[source], daemon=True).start()
    try:
        while not has_ended.is_set():
            with contextlib.suppress(queue.Empty):
                yield arrivals.get(timeout=1)
    finally:
        has_ended.set()
