"""A client's subscriptions, on one stream for each node, across failovers.

The only state that matters is each one's cursor. Whenever a subscription or its stream ends, it is
added again from there, so nothing is missed or repeated. Those of one shard share one search for
its leader.
"""

import asyncio
import random
from collections.abc import AsyncGenerator
from time import monotonic

from .call import READ
from .errors import CLOSED, Error, exception_for, is_about_the_name, may_pass, unanswered
from .link import Link
from .pipeline import Pipeline, probe_request
from .results import Event
from .retry import backoff
from .subscription import SILENCE_LIMIT, Stage, Stream, Subscription
from .v1 import subscribe_pb2 as wire

# After this many, the leader is taken to be out of our reach, and another node may forward.
DIRECT_ATTEMPTS = 8
# The most that the read which finds the leader brings along.
OWED_RECORDS = 100


class Hub:
    def __init__(self, pipeline: Pipeline):
        self.pipeline = pipeline
        self.all: set[Subscription] = set()
        self.streams: dict[tuple[Link, bool], Stream] = {}
        self.routes: dict[int, Stream] = {}  # Where each shard's subscriptions last went.
        self.waiting: dict[int, set[Subscription]] = {}  # By shard, each with a search.
        self.searches: set[asyncio.Task[None]] = set()
        # Doubles whenever it runs out, since a large reply on a slow link looks like silence.
        self.patience = SILENCE_LIMIT

    async def batches(
        self, wanted: wire.Subscription, heartbeats: bool = False
    ) -> AsyncGenerator[list[Event], None]:
        """With `heartbeats`, an empty one follows each second of quiet while it is served."""
        subscription = Subscription(wanted)
        self.all.add(subscription)
        try:
            while True:
                if batch := subscription.take():
                    yield batch
                elif self.pipeline.is_closed:
                    raise Error(*CLOSED)
                elif subscription.error:
                    raise subscription.error
                else:
                    if subscription.stage is Stage.PAUSED:
                        subscription.failures, subscription.unserved = 0, self.pipeline.own_time()
                        self.route(subscription, None)
                    has_news = await subscription.wait(1 if heartbeats else None)
                    if not has_news and subscription.stage is Stage.LIVE:
                        yield []
        finally:
            self.all.discard(subscription)
            subscription.detach()

    def stop(self) -> None:
        for subscription in self.all:
            subscription.wake()
        for search in self.searches:
            search.cancel()

    def route(self, subscription: Subscription, failed_on: Stream | None) -> None:
        """Sends it where its shard's others went, unless it has just failed there."""
        shard = subscription.shard = self.shard_of(subscription)
        stream = self.routes.get(shard)
        if stream and stream is not failed_on and subscription.failures <= 1:
            return stream.enqueue(subscription)
        self.routes.pop(shard, None)
        if shard not in self.waiting:
            self.waiting[shard] = set()
            search = asyncio.create_task(self.search(shard))
            self.searches.add(search)
            search.add_done_callback(self.searches.discard)
        subscription.stage = Stage.WAITING
        self.waiting[shard].add(subscription)

    def shard_of(self, subscription: Subscription) -> int:
        return self.pipeline.nodes.routes.shard_of(subscription.wanted.partition)

    def fail(
        self, subscription: Subscription, failed_on: Stream | None, error: Error, served_at: float
    ) -> None:
        # One that was being served gets another attempt, however long its stream was silent.
        is_patient = subscription.unserved is None or not self.is_overdue(subscription)
        if subscription.takes_state:  # Part of that is no progress, since it begins again.
            subscription.cut_short = subscription.cut_short or self.pipeline.own_time()
            is_patient &= self.pipeline.own_time() < subscription.cut_short + self.pipeline.timeout
        subscription.detach()
        subscription.unserved = subscription.unserved or served_at
        subscription.failures, subscription.last_error = subscription.failures + 1, error
        # A watch loses nothing by starting afresh, as it must in another history.
        starts_afresh = error.reason == "INVALID" and subscription.forget_cursor_of_watch()
        # The scout's read finds out whether a refusal of the name is final.
        is_retried = is_patient and (may_pass(error) or is_about_the_name(error))
        if not self.pipeline.is_closed and (starts_afresh or is_retried):
            self.route(subscription, failed_on)
        else:
            subscription.end(error)

    def is_overdue(self, subscription: Subscription) -> bool:
        return self.pipeline.own_time() >= (subscription.unserved or 0) + self.pipeline.timeout

    def on_closed(self, stream: Stream) -> None:
        self.streams = {key: it for key, it in self.streams.items() if it is not stream}
        self.routes = {shard: it for shard, it in self.routes.items() if it is not stream}

    async def search(self, shard: int) -> None:
        """Runs while any of a shard's subscriptions wait."""

        def waiters() -> list[Subscription]:
            return [it for it in self.waiting[shard] if (it.stage, it.shard) == (Stage.WAITING, shard)]

        try:
            while candidates := waiters():
                scout = random.choice(candidates)  # Each has its turn, since it may read for itself.
                try:
                    stream = await self.find_leader(scout)
                except Error as error:
                    scout.failures += 1
                    for each in waiters():
                        # A refusal of the name holds for the whole shard.
                        is_refused = is_about_the_name(error) or (each is scout and not may_pass(error))
                        if is_refused or (may_pass(error) and self.is_overdue(each)):
                            each.end(error)
                    continue
                self.routes[self.shard_of(scout)] = stream
                for each in waiters():
                    if self.shard_of(each) == self.shard_of(scout):
                        each.shard = self.shard_of(each)
                        stream.enqueue(each)
                    else:
                        self.route(each, None)
        finally:
            del self.waiting[shard]

    async def find_leader(self, scout: Subscription) -> Stream:
        await asyncio.sleep(backoff(max(scout.failures - 1, 0), 0.005, 0.25))
        # A read that succeeds has found the leader, with all the care that any call takes.
        read = probe_request(scout.wanted.partition)
        # Streams that were not refused for lack of room may go on failing, where reads get through.
        was_refused = scout.last_error is not None and scout.last_error.reason == "OVERLOADED"
        reads_owed = scout.failures > 1 and not was_refused and scout.can_be_read()
        if reads_owed:
            read.log, read.limit = scout.wanted.log, OWED_RECORDS
            setattr(read, "from", scout.first_wanted)
        page = await self.pipeline.call(READ, read)
        if reads_owed and page.records and scout.stage is Stage.WAITING:
            scout.take_page(page)
            scout.unserved = self.pipeline.own_time()
        nodes, shard = self.pipeline.nodes, self.shard_of(scout)
        link = nodes.links.get(nodes.leader(shard))
        if not (link and link.is_answering and link.connection):
            raise exception_for(unanswered("no leader"), nodes.describe_lost(shard))
        # Through another node, we would be watching the wrong one for silence.
        forwards = scout.failures > DIRECT_ATTEMPTS
        key = link, forwards or nodes.has_replica_out_of_reach(shard, monotonic())
        if key not in self.streams:
            self.streams[key] = Stream(self, link, link.connection, forwards=key[1])
        return self.streams[key]
