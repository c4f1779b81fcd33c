"""What one large call has seen of its connection."""

from .rpc import Connection

# It counts as flowing through a pause this long.
LONGEST_PAUSE = 0.9


class Flow:
    def __init__(self, connection: Connection):
        self.connection, self.received, self.pings = connection, connection.received, connection.pings
        self.since = float("-inf")  # Of that count of bytes.
        self.spare_looks = 0  # Those that found more bytes, less those spent in waiting.

    def is_flowing(self, now: float) -> bool:
        """Whether the node is taking in the call, as it shows by signs of life."""
        if self.connection.received != self.received:
            self.received, self.since = self.connection.received, now
            self.spare_looks += 1
        # A ping shows a longer pause, which its answer could hide between two looks.
        before, self.pings = self.pings, self.connection.pings
        return self.pings == before and now < self.since + LONGEST_PAUSE

    def wait_out_pause(self) -> bool:
        """Whether to keep what has been sent. That is worth as long a wait as it took."""
        has_spare, self.spare_looks = self.spare_looks > 0, max(self.spare_looks - 1, 0)
        return has_spare
