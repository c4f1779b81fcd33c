"""How soon, and how often, calls are tried again."""

import random


def backoff(retries: int, base: float, most: float) -> float:
    """Nothing, then `base`, doubling up to `most`.

    Each is cut by up to half at random, so that calls that failed together do not return together.
    """
    if retries <= 0:
        return 0
    return min(base * (1 << min(retries - 1, 20)), most) * random.uniform(0.5, 1)


class Budget:
    """Limits the retries of calls that a node is slow to answer.

    Retrying everything would keep a cluster buried long after its load had dropped. A call that finds
    none left goes on waiting.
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
