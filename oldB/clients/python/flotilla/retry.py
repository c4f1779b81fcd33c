"""How soon, and how often, calls are tried again."""

import math
import random

# The longest that a client keeps back its own refusal of a write.
LONGEST_HOLD = 1.0


def backoff(retries: int, base: float, most: float) -> float:
    """Nothing, then `base`, doubling up to `most`.

    Each is cut by up to half at random, so that calls that failed together do not return together.
    """
    if retries <= 0:
        return 0
    return min(base * (1 << min(retries - 1, 20)), most) * random.uniform(0.5, 1)


class Budget:
    """Limits the retries of calls that a node has refused as overloaded, or is slow to answer.

    Retrying everything would keep a cluster buried long after its load had dropped.
    """

    PER_SUCCESS = 0.1
    PER_SECOND = 100  # So that a light user can always retry until its timeout.
    MOST = 50_000  # Enough for the burst that follows a failover.

    def __init__(self) -> None:
        self.retries: float = self.PER_SECOND

    def on_time_passed(self, seconds: float) -> None:
        self.retries = min(self.retries + self.PER_SECOND * seconds, self.MOST)

    def spend(self) -> bool:
        if allowed := self.retries >= 1:
            self.retries -= 1
        return allowed


class Allowance:
    """Limits the writes sent to a node that is refusing them, to a multiple of those it answers.

    A caller's own retries look like new writes, so the budget would not stop them, and even a
    refusal takes time that the node could spend on a write.
    """

    PER_ANSWER, FIRST, MOST = 3, 100, 50_000
    OVERDRAFT = 1000  # For writes in doubt, which so go before new ones.
    REFUSAL_LIFETIME = 1.0  # A node is taken to be overloaded for this long after a refusal.

    def __init__(self) -> None:
        self.writes, self.refusing_until = 0, -math.inf

    def on_refusal(self, now: float) -> None:
        if now >= self.refusing_until:
            self.writes = self.FIRST
        self.refusing_until = now + self.REFUSAL_LIFETIME

    def on_answers(self, count: int) -> None:
        """For any other replies to writes whose callers still wait."""
        self.writes = min(self.writes + count * self.PER_ANSWER, self.MOST)

    def spend(self, in_doubt: bool, now: float) -> bool:
        if now >= self.refusing_until:
            return True
        if allowed := self.writes > (-self.OVERDRAFT if in_doubt else 0):
            self.writes -= 1
        return allowed


class Doubts:
    """The ids of the last writes that ended with an unknown outcome.

    A caller's retry of one is in doubt too, and a node can probably answer it from memory.
    """

    MOST = 8192

    def __init__(self) -> None:
        self.newer: set[bytes] = set()
        self.older: set[bytes] = set()

    def add(self, request_id: bytes) -> None:
        if len(self.newer) >= self.MOST:
            self.newer, self.older = set(), self.newer
        self.newer.add(request_id)

    def __contains__(self, request_id: bytes) -> bool:
        return request_id in self.newer or request_id in self.older
