"""One subscription, and one `Subscribe` call that carries many."""

import asyncio
import enum
from collections import deque
from typing import TYPE_CHECKING

from .errors import Error, ForeignPosition, exception_for, unanswered
from .link import Link
from .results import Absent, AbsentPrefix, CaughtUp, Event, Item, Reset, Rewound, Trimmed, to_record
from .rpc import Connection
from .v1 import store_pb2 as pb
from .v1 import subscribe_pb2 as wire

if TYPE_CHECKING:
    from .follow import Hub

# Ends a stream. A node sends a heartbeat every second.
SILENCE_LIMIT = 2.5
# A subscription that has this much unread is paused, so that it holds up no other.
UNREAD_BYTES = 4 << 20
# Of the adds that have had no event yet. More would fill the connection's window, which calls share.
MOST_UNHEARD_BYTES = 256 << 10
MOST_CANCELS = 16 << 10
MAX_NAME_BYTES = 1 << 10
# Any position from the first on means the end of a log, and so does the largest whole number that JavaScript holds.
END_OF_LOG, LARGEST_SAFE_NUMBER = 1 << 62, (1 << 53) - 1

Stage = enum.Enum("Stage", "PAUSED WAITING UNSENT UNHEARD CATCHING_UP LIVE ENDED")


class Subscription:
    def __init__(self, wanted: wire.Subscription):
        # A node would end the stream, which others share, for a far longer one.
        if max(map(len, (wanted.partition, wanted.log, wanted.key, wanted.prefix))) > MAX_NAME_BYTES:
            raise Error("INVALID", f"a name may have {MAX_NAME_BYTES} bytes")
        self.wanted, self.stage, self.shard, self.id = wanted, Stage.PAUSED, -1, 0
        if (start := getattr(wanted, "from")) >= END_OF_LOG or start == LARGEST_SAFE_NUMBER:
            wanted.from_now = True
        # One past everything that has been queued, and its history. A watch with 0 has no cursor.
        self.next_position: int = getattr(wanted, "from")
        self.epoch_start = 0
        # Of a log: one past its last record, or where it started. A restore may yet fill the positions from here on.
        self.first_wanted = self.next_position if wanted.from_now else max(self.next_position, 1)
        self.stream: Stream | None = None
        self.unread: list[Event] = []
        self.unread_bytes = 0
        # A prefix's state is taken whole, since after a pause it would begin again.
        self.takes_state = False
        self.cut_short: float | None = None  # When it first failed amid that, until it has caught up.
        self.waiter: asyncio.Future[bool] | None = None
        # These three are since its last event.
        self.failures = 0
        self.unserved: float | None = None
        self.last_error: Error | None = None
        self.error: Error | None = None

    def can_be_read(self) -> bool:
        """Whether a plain read gives what it is owed."""
        has_position = self.next_position > 0 or not self.wanted.from_now
        return self.wanted.HasField("log") and not self.wanted.edits and has_position

    def add_bytes(self) -> int:
        return 32 + self.wanted.ByteSize()

    def take(self) -> list[Event]:
        batch, self.unread, self.unread_bytes = self.unread, [], 0
        return batch

    async def wait(self, seconds: float | None) -> bool:
        """Says whether it was woken in time."""
        loop = asyncio.get_running_loop()
        self.waiter = loop.create_future()
        timer = loop.call_later(seconds, self.wake, False) if seconds else None
        try:
            return await self.waiter
        finally:
            if timer:
                timer.cancel()

    def wake(self, has_news: bool = True) -> None:
        if self.waiter and not self.waiter.done():
            self.waiter.set_result(has_news)

    def end(self, error: Error) -> None:
        """Ends it, unless the error names a place to go on from. Its reader then resumes it."""
        if isinstance(error, ForeignPosition) and error.resume_from != self.next_position:
            self.unread.append(Rewound(error.resume_from))
            self.next_position = min(error.resume_from, self.first_wanted)
            self.stage, self.first_wanted, self.epoch_start = Stage.PAUSED, max(self.next_position, 1), 0
            self.wanted.ClearField("start")
        else:
            self.stage, self.error = Stage.ENDED, error
        self.wake()

    def forget_cursor_of_watch(self) -> bool:
        had_one = not self.wanted.HasField("log") and self.next_position > 0
        if had_one:
            self.next_position = 0
        return had_one

    def advance(self, through: int, epoch_start: int) -> None:
        self.first_wanted = self.first_wanted or through + 1
        if through >= self.next_position:
            self.next_position, self.epoch_start = through + 1, epoch_start

    def detach(self) -> None:
        """Takes it off its stream, moves its cursor as far as that has said, and pauses it."""
        if self.stream:
            self.stream.remove(self)
        self.stage, self.stream, self.takes_state = Stage.PAUSED, None, False

    def take_page(self, page: pb.ReadReply) -> None:
        events = [wire.Event(record=record) for record in page.records]
        if page.trimmed_before:
            events.insert(0, wire.Event(trimmed_before=page.trimmed_before))
        for event in events:
            if self.stage is Stage.WAITING:
                self.on_event(event, 0)

    def on_event(self, event: wire.Event, epoch_start: int) -> None:
        if self.unread_bytes >= UNREAD_BYTES and not self.takes_state:
            return self.detach()
        match event.WhichOneof("kind"):
            case "record":
                self.unread.append(to_record(event.record))
                self.advance(event.record.position, epoch_start)
                self.first_wanted = event.record.position + 1
            case "trimmed_before":
                self.unread.append(Trimmed(event.trimmed_before))
                self.advance(event.trimmed_before - 1, epoch_start)
            case "item":
                self.unread.append(Item(event.item.key, event.item.value, event.item.version))
            case "absent":
                self.unread.append(Absent(event.absent))
            case "absent_prefix":
                self.unread.append(AbsentPrefix(event.absent_prefix))
            case "reset":
                self.unread.append(Reset())
                self.stage, self.next_position, self.takes_state = Stage.CATCHING_UP, 0, True
            case "caught_up":
                self.unread.append(CaughtUp())
                self.cut_short = None
                self.stage, self.shard, self.takes_state = Stage.LIVE, event.caught_up.shard, False
                self.advance(event.caught_up.through, epoch_start)
        self.unread_bytes += 200 + event.ByteSize()
        if not event.reset:  # A node sends that before it has read anything.
            self.failures, self.unserved, self.last_error = 0, None, None
        self.wake()


class Stream:
    def __init__(self, hub: "Hub", link: Link, connection: Connection, forwards: bool):
        self.hub, self.link, self.loop = hub, link, hub.pipeline.loop
        self.queued: deque[Subscription] = deque()  # Any may since have gone elsewhere.
        self.by_id: dict[int, Subscription] = {}
        self.cancels: list[int] = []
        self.last_id = self.unheard_bytes = self.replies = 0
        self.progress: dict[int, tuple[int, int]] = {}  # By shard, each with its history.
        self.heard, self.will_flush = hub.pipeline.own_time(), False
        headers = [] if forwards else [("flotilla-no-forward", "1")]
        self.rpc = connection.start("Subscribe", self.on_reply, headers, service="Subscriptions")
        self.rpc.on_drained = self.flush_soon
        self.rpc.ended.add_done_callback(lambda _: self.on_ended())
        self.silence = self.loop.call_later(hub.patience, self.on_silence)
        link.followers.add(self.rpc)

    def enqueue(self, subscription: Subscription) -> None:
        subscription.stage, subscription.stream = Stage.UNSENT, self
        self.queued.append(subscription)
        self.flush_soon()

    def remove(self, subscription: Subscription) -> None:
        if subscription.stage is Stage.UNSENT:
            return
        if self.by_id.pop(subscription.id, None):
            self.cancels.append(subscription.id)
        if subscription.stage is Stage.UNHEARD:
            self.unheard_bytes -= subscription.add_bytes()
        elif subscription.stage is Stage.LIVE and subscription.shard in self.progress:
            subscription.advance(*self.progress[subscription.shard])
        self.flush_soon()

    def flush_soon(self) -> None:
        if not self.will_flush and not self.rpc.ended.done():
            self.will_flush = True
            self.loop.call_soon(self.flush)

    def flush(self) -> None:
        self.will_flush = False
        if self.rpc.unsent or self.rpc.ended.done():
            return
        request = wire.SubscribeRequest(cancel=self.cancels[:MOST_CANCELS], shares_events=True)
        del self.cancels[:MOST_CANCELS]
        while self.queued and self.unheard_bytes < MOST_UNHEARD_BYTES:
            each = self.queued.popleft()
            if each.stream is self and each.stage is Stage.UNSENT:
                self.last_id += 1
                each.stage, each.id, self.by_id[self.last_id] = Stage.UNHEARD, self.last_id, each
                self.unheard_bytes += each.add_bytes()
                add = request.add.add()
                add.CopyFrom(each.wanted)
                add.id = each.id
                if each.next_position:
                    add.after.through, add.after.epoch_start = each.next_position - 1, each.epoch_start
                    setattr(add.after, "from", each.first_wanted)
        if request.add or request.cancel:
            self.rpc.send(request.SerializeToString(), is_last=False)
            self.flush_soon()

    def on_reply(self, message: bytes) -> None:
        reply = wire.SubscribeReply.FromString(message)
        self.heard, self.replies = self.hub.pipeline.own_time(), self.replies + 1
        for event in reply.events:
            for id in (event.id, *event.also):
                self.deliver(id, event, reply.epoch_start)
        self.progress |= {it.shard: (it.through, reply.epoch_start) for it in reply.progress}
        if not reply.events and self.replies > 1:
            self.hub.patience = SILENCE_LIMIT
            if not self.by_id and not self.queued:
                self.loop.call_soon(self.rpc.cancel)
        self.silence.cancel()
        self.silence = self.loop.call_later(self.hub.patience, self.on_silence)
        if self.queued:
            self.flush_soon()

    def deliver(self, id: int, event: wire.Event, epoch_start: int) -> None:
        if not (subscription := self.by_id.get(id)):
            return
        if event.HasField("ended"):
            del self.by_id[id]
            # If it was only read too slowly, the node is the right one.
            failed_on = None if event.ended.limit == pb.Error.LIMIT_BUFFERS else self
            error = exception_for(event.ended, f"at {self.link.addr}")
            self.hub.fail(subscription, failed_on, error, self.heard)
            return
        if subscription.stage is Stage.UNHEARD:
            self.unheard_bytes -= subscription.add_bytes()
            subscription.stage = Stage.CATCHING_UP
        subscription.on_event(event, epoch_start)

    def on_silence(self) -> None:
        self.hub.patience = max(min(2 * self.hub.patience, self.hub.pipeline.timeout), SILENCE_LIMIT)
        self.rpc.cancel("no answer")

    def on_ended(self) -> None:
        self.silence.cancel()
        self.link.followers.discard(self.rpc)
        self.hub.on_closed(self)
        failure = self.rpc.ended.result() or unanswered("the stream ended")
        for each in [*self.by_id.values(), *self.queued]:
            if each.stream is self:
                self.hub.fail(each, self, exception_for(failure, f"at {self.link.addr}"), self.heard)
