"""What the calls of one `read_many` or `write_many` share, so that none fails for being one of many.

A shard is given up once two of its calls have timed out, one after the other, with no answer
between. Its other calls then fail at once. One timeout is too little, since a pause of this process
causes that.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from time import monotonic
from typing import Any, Generic, NamedTuple, TypeVar

from .batch import refusing_bad_arguments
from .errors import Error, Overloaded, is_about_the_name, may_pass
from .pipeline import Pipeline

CALLS_AT_ONCE = 1000
# Calls time out together, so no more are begun than a slow link can carry meanwhile.
BYTES_AT_ONCE = 32 << 20
# Those that found no room are repeated so many at once. A node holds as many full pages for a
# stream.
REPEATS_AT_ONCE, REPEAT_PAUSE = 8, 0.02
GIVEN_UP = "it was not sent, since other calls for its shard have timed out"

T = TypeVar("T")


class Part(NamedTuple):
    """One of the calls. `ask` makes it, and may be called again if it found no room."""

    partition: bytes
    size: int
    ask: Callable[[], Awaitable[Any]]


class Many(Generic[T]):
    def __init__(self, pipeline: Pipeline, prepare: Callable[[T], Part]):
        self.pipeline, self.prepare = pipeline, prepare
        self.turns = asyncio.Semaphore(REPEATS_AT_ONCE)
        self.bytes, self.has_room = 0, asyncio.Event()
        self.answered = monotonic()  # When the latest answer came.
        self.first_timeouts: dict[int, float] = {}  # By shard.
        self.given_up: dict[int, Error] = {}
        self.tries_again = 0.0  # When those shards are tried again, unless more calls time out.

    async def run(self, items: Sequence[T]) -> list[Any]:
        """Returns the answer or the `Error` of each. Nothing goes on once it has returned or raised."""
        answers: list[Any] = [None] * len(items)
        waiting, door = enumerate(items), asyncio.Lock()

        async def keep_calling() -> None:
            for index, item in waiting:
                if self.bytes >= BYTES_AT_ONCE:
                    async with door:
                        while self.bytes >= BYTES_AT_ONCE:
                            self.has_room.clear()
                            await self.has_room.wait()
                answers[index] = await self.call(item)

        callers = [asyncio.create_task(keep_calling()) for _ in items[:CALLS_AT_ONCE]]
        try:
            await asyncio.gather(*callers)
        finally:
            for caller in callers:
                caller.cancel()
        return answers

    async def call(self, item: T) -> Any:
        try:
            with refusing_bad_arguments():
                part = self.prepare(item)
        except Error as error:
            return error
        self.bytes += part.size
        if isinstance(answer := await self.attempt(part), Overloaded):
            async with self.turns:
                while monotonic() < self.answered + self.pipeline.timeout:
                    if not isinstance(answer := await self.attempt(part), Overloaded):
                        break
                    await asyncio.sleep(REPEAT_PAUSE)
        self.bytes -= part.size
        self.has_room.set()
        return answer

    async def attempt(self, part: Part) -> Any:
        began, shard = monotonic(), self.pipeline.nodes.routes.shard_of(part.partition)
        if shard in self.given_up and began < self.tries_again:
            return self.given_up[shard]
        try:
            answer = await part.ask()
        except Overloaded as error:
            return error
        except Error as error:
            answer, now = error, monotonic()
            if may_pass(error) or is_about_the_name(error):
                if now >= began + self.pipeline.timeout / 2:
                    self.tries_again = now + self.pipeline.timeout
                    if began >= self.first_timeouts.setdefault(shard, now):
                        self.given_up[shard] = Error(error.reason, GIVEN_UP)
                return error
        self.answered = monotonic()
        self.first_timeouts.pop(shard, None)
        self.given_up.pop(shard, None)
        return answer
