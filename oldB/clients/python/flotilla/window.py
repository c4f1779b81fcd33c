"""Keeps a crowd of middling calls in the outbox, where small calls and pings can pass it.

A node answers each ping at once and in order, which shows that all before it has arrived. No more
is sent than arrives in a round trip and half a second, so the socket holds up a small call no
longer.
"""

from collections import deque

LEAST_BYTES = 32 << 10
LONGEST_QUEUE = 0.5
# A link that has been idle for longer may have narrowed.
GOOD_FOR = 1


class Window:
    """A ping that is wanted must be sent at once, so that a full window always has one in it."""

    def __init__(self) -> None:
        self.size = LEAST_BYTES
        # Sent and not known to have arrived, and the part of that which no ping follows.
        self.on_the_way = self.unmarked = 0
        # When each was sent, the bytes since the one before, and all that were on the way.
        self.pings: deque[tuple[float, int, int]] = deque()
        self.round_trip = self.measured = 0.0

    @property
    def has_room(self) -> bool:
        return self.on_the_way < self.size

    @property
    def wants_ping(self) -> bool:
        return self.unmarked >= LEAST_BYTES // 2

    def on_sent(self, size: int, now: float) -> None:
        if self.on_the_way == self.unmarked and now > self.measured + GOOD_FOR:
            self.size = LEAST_BYTES
        self.on_the_way += size
        self.unmarked += size

    def on_ping(self, now: float) -> None:
        self.pings.append((now, self.unmarked, self.on_the_way))
        self.unmarked = 0

    def on_answer(self, now: float) -> None:
        if not self.pings:
            return
        sent, marks, behind = self.pings.popleft()
        self.on_the_way -= marks
        took = max(now - sent, 1e-6)
        # Behind so little, a longer wait means a longer link.
        if took < self.round_trip or (behind < 2 * LEAST_BYTES and self.size == LEAST_BYTES):
            self.round_trip = took
        if marks >= LEAST_BYTES // 2:
            fits = int(behind * (self.round_trip + LONGEST_QUEUE) / took)
            fits += LEAST_BYTES // 2  # Room for what no ping follows yet.
            self.size, self.measured = min(max(fits, LEAST_BYTES), 2 * self.size), now
