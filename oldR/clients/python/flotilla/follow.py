"""Following a log across failovers.

The only state that matters is the next position wanted. Whenever a stream ends, for any reason, a
new one starts from there, so nothing is missed or repeated.
"""

import asyncio
import itertools
from collections.abc import AsyncGenerator
from contextlib import aclosing
from time import monotonic

from .call import READ
from .errors import RETRYABLE, Error, exception_for, unanswered
from .pipeline import Pipeline, probe_request
from .results import Record, Trimmed
from .retry import backoff
from .v1 import store_pb2 as pb

# Ends a stream. A leader sends a sign of life every second.
SILENCE_LIMIT = 3.0
# After this many, the leader is taken to be out of our reach, and another replica may relay.
DIRECT_ATTEMPTS = 8
# The most that the read which finds the leader brings along.
OWED_RECORDS = 100


class Follower:
    def __init__(self, pipeline: Pipeline, partition: bytes, log: bytes, start: int):
        self.pipeline, self.partition, self.log, self.start = pipeline, partition, log, start
        self.attempts = 0  # Since a stream last said anything.
        # Doubles whenever it runs out, since a large reply on a slow link looks like silence.
        self.patience = SILENCE_LIMIT
        # The last stream was not refused for lack of room. The next may fail as it did, where reads
        # get through.
        self.reads_owed = False

    async def batches(self) -> AsyncGenerator[list[Record | Trimmed], None]:
        """Yields what each reply brings, which may be nothing."""
        give_up_at = monotonic() + self.pipeline.timeout
        while True:
            await asyncio.sleep(backoff(self.attempts, 0.005, 0.25))
            self.attempts, was_served = self.attempts + 1, False
            try:
                async with aclosing(self.attempt()) as replies:
                    async for reply in replies:
                        yield self.accept(reply)
                        was_served = True
            except Error as error:
                if was_served:
                    give_up_at = monotonic() + self.pipeline.timeout
                self.reads_owed = error.reason != "OVERLOADED"
                may_pass = error.reason in map(pb.Error.Reason.Name, RETRYABLE)
                if not may_pass or monotonic() >= give_up_at:
                    raise

    def accept(self, reply: pb.FollowReply) -> list[Record | Trimmed]:
        batch: list[Record | Trimmed] = []
        if reply.trimmed_before > self.start:
            self.start = reply.trimmed_before
            batch.append(Trimmed(self.start))
        for record in reply.records:
            self.start = record.position + 1
            batch.append(Record(record.position, record.value))
        return batch

    async def attempt(self) -> AsyncGenerator[pb.FollowReply, None]:
        """Follows one leader for as long as that works, and raises why it no longer does."""
        # A read that succeeds has found the leader, with all the care that any call takes.
        read = probe_request(self.partition)
        if self.reads_owed:
            read.log, read.limit = self.log, OWED_RECORDS
            setattr(read, "from", self.start)
        page = await self.pipeline.call(READ, read)
        if self.reads_owed and page.records:
            yield pb.FollowReply(records=page.records, trimmed_before=page.trimmed_before)
        nodes = self.pipeline.nodes
        shard = nodes.routes.shard_of(self.partition)
        link = nodes.links.get(nodes.leader(shard))
        if not (link and link.is_answering and link.connection):
            raise exception_for(unanswered("no leader"), nodes.describe_lost(shard))
        # Through a relay, we would be watching the wrong node for silence.
        needs_relay = nodes.has_replica_out_of_reach(shard, monotonic())
        is_direct = self.attempts <= DIRECT_ATTEMPTS and not needs_relay
        headers = [("flotilla-no-forward", "1")] if is_direct else []

        inbox: asyncio.Queue[bytes | None] = asyncio.Queue()
        rpc = link.connection.start("Follow", inbox.put_nowait, headers)
        rpc.ended.add_done_callback(lambda _: inbox.put_nowait(None))
        request = pb.FollowRequest(partition=self.partition, log=self.log)
        setattr(request, "from", self.start)
        rpc.send(request.SerializeToString(), is_last=True)

        def on_silence() -> None:
            self.patience = max(min(2 * self.patience, self.pipeline.timeout), SILENCE_LIMIT)
            rpc.cancel("no answer")

        link.followers.add(rpc)
        try:
            for count in itertools.count():
                rpc.set_reading(inbox.empty())
                silence = self.pipeline.loop.call_later(self.patience, on_silence)
                try:
                    message = await inbox.get()
                finally:
                    silence.cancel()  # The consumer's time is not the leader's.
                rpc.set_reading(False)
                if message is None:
                    failure = rpc.ended.result() or unanswered("the stream ended")
                    raise exception_for(failure, f"at {link.addr}")
                self.attempts = 0
                if count and not message:
                    self.patience = SILENCE_LIMIT
                yield pb.FollowReply.FromString(message)
        finally:
            link.followers.discard(rpc)
            rpc.cancel()
