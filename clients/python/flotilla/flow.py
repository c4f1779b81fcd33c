"""What one large call has seen of its connection."""

from .rpc import Connection

# It counts as flowing through a pause this long.
LONGEST_PAUSE = 0.9


class Flow:
    def __init__(self, connection: Connection):
        self.connection, self.received, self.pings = connection, connection.received, connection.pings
        self.since = float("-inf")  # Of that count of bytes.

    def is_flowing(self, now: float) -> bool:
        """Whether the node is taking in the call, as it shows by signs of life."""
        if self.connection.received != self.received:
            self.received, self.since = self.connection.received, now
        # A ping shows a longer pause, which its answer could hide between two looks.
        before, self.pings = self.pings, self.connection.pings
        return self.pings == before and now < self.since + LONGEST_PAUSE
