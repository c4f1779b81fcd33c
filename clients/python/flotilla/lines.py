"""Calls that a node has no room for wait their turn, oldest first.

A refusal opens a line for the calls that are likely to wait for the same thing. The line sends on a
little more than the node answers, so an overload is never multiplied. If calls have to wait for
long, the youngest are turned away, so the waits of the others stay short.
"""

import heapq
from dataclasses import dataclass, field
from time import monotonic
from typing import TYPE_CHECKING

from .call import REFUSED, Call
from .errors import FINAL
from .link import NEVER, Link
from .retry import backoff
from .v1 import store_pb2 as pb

if TYPE_CHECKING:
    from .pipeline import Pipeline

# More than one, so that a line finds out when the node has more room.
CALLS_PER_ANSWER = 1.25
# For a call that the node sends elsewhere. The rest probably belong there too.
CALLS_PER_REDIRECT = 8
# A call is late once it has spent one part in this many of its timeout.
LATE_PARTS = 8
# For how long a refusal, or a late call, says how the node is.
MEMORY = 1.0
# A client with no more calls than this turns none away, since it is not what overloads the node.
FEW_CALLS = 256
# The longest that a client keeps back its own refusal.
LONGEST_HOLD = 1.0
# The first in line has the lowest rank. A node can often answer a write in doubt from memory. A stale
# call has spent half of its timeout, and if such calls went first, all might be answered too late.
IN_DOUBT, USUAL, STALE = range(3)
NEVER_SENT = pb.Error(outcome=pb.Error.NOT_APPLIED, reason=pb.Error.OVERLOADED, limit=pb.Error.LIMIT_CLIENT)

# The writes, or the reads, that one node leads for one set of replicas.
LineId = tuple[str, frozenset[str], bool]


@dataclass
class Line:
    waiting: list[tuple[int, int, Call]] = field(default_factory=list)  # A heap, by rank and then by tag.
    credit: float = 0  # How many calls may go.
    # Until then new calls must join it too, or they would take the room that older ones wait for.
    holds_new_until: float = NEVER
    late_until: float = NEVER
    ends_at: float = NEVER

    def note_late(self, now: float) -> None:
        self.late_until = self.ends_at = now + MEMORY


class Lines:
    def __init__(self, pipeline: "Pipeline"):
        self.pipeline = pipeline
        self.by_id: dict[LineId, Line] = {}

    def id_of(self, addr: str, call: Call) -> LineId:
        return addr, frozenset(self.pipeline.nodes.routes.replicas(call.shard)), call.is_write

    def at_leader(self, call: Call) -> Line | None:
        return self.by_id.get(self.id_of(self.pipeline.nodes.leader(call.shard), call))

    def ahead_of(self, call: Call) -> Line | None:
        """The line that a new call must join."""
        line = self.at_leader(call)
        return line if line and call.began < line.holds_new_until else None

    def is_late(self, call: Call, now: float) -> bool:
        return now >= call.began + self.pipeline.timeout / LATE_PARTS

    def is_in_doubt(self, call: Call) -> bool:
        return call.in_doubt or (call.is_write and call.request.request_id in self.pipeline.doubts)

    def turns_away(self, call: Call, line: Line, now: float) -> bool:
        """Whether a call that would have to wait must fail, because it is young and others are late."""
        if now >= line.late_until or len(self.pipeline.calls) <= FEW_CALLS:
            return False
        if not call.future or self.is_late(call, now) or self.is_in_doubt(call):
            return False
        line.note_late(now)
        return True

    def keeps_refused(self, call: Call, link: Link, limit: int, now: float) -> bool:
        """The call pauses before it joins its line, so that one which is always refused holds up no others."""
        line = self.by_id.setdefault(self.id_of(link.addr, call), Line())
        call.place, line.credit, line.ends_at = REFUSED, 0, now + MEMORY
        # Any other limit leaves room for some of the line's calls, and only the node can tell which.
        if limit in (pb.Error.LIMIT_REQUESTS, pb.Error.LIMIT_COPYSET):
            line.holds_new_until = now + MEMORY
        if self.is_late(call, now):
            line.note_late(now)
        if self.turns_away(call, line, now):
            return False
        self.pipeline.loop.call_later(backoff(call.failures, 0.02, 0.5), self.end_pause, call)
        return True

    def end_pause(self, call: Call) -> None:
        if call.place != REFUSED:
            return
        if line := self.at_leader(call):
            self.join(call, line, monotonic())
        else:
            self.pipeline.route(call)

    def join_new(self, call: Call, line: Line) -> None:
        self.join(call, line, call.began)
        if call.place == REFUSED:
            call.failure = NEVER_SENT

    def join(self, call: Call, line: Line, now: float) -> None:
        call.place = REFUSED
        heapq.heappush(line.waiting, (IN_DOUBT if self.is_in_doubt(call) else USUAL, call.tag, call))
        self.advance(line, 0, now)

    def on_reply(self, call: Call, link: Link, reply: pb.Reply, now: float) -> None:
        """Call before it is acted on. Any reply but a refusal shows that the node has room."""
        reason = reply.error.reason if reply.HasField("error") else None
        if reason != pb.Error.OVERLOADED and (line := self.by_id.get(self.id_of(link.addr, call))):
            self.advance(line, CALLS_PER_ANSWER if reason is None or reason in FINAL else CALLS_PER_REDIRECT, now)

    def tend(self, now: float) -> None:
        """Each tick lets one call go, so that a line with none in flight goes on. A lost node's lines let all go."""
        for line_id, line in list(self.by_id.items()):
            link = self.pipeline.nodes.links.get(line_id[0])
            is_lost = not link or link.lost
            self.advance(line, len(line.waiting) if is_lost else 1, now)
            if not line.waiting and (is_lost or now >= line.ends_at):
                del self.by_id[line_id]

    def sweep(self) -> None:
        """Lets go of the calls whose shards have been found to have another leader, or none."""
        pipeline = self.pipeline
        for (addr, _, _), line in self.by_id.items():
            line.waiting.sort()
            for _, _, call in line.waiting:
                has_moved = pipeline.nodes.leader(call.shard) != addr or call.shard in pipeline.searches
                if call.place == REFUSED and has_moved:
                    pipeline.route(call)
            line.waiting = [it for it in line.waiting if it[2].place == REFUSED]

    def advance(self, line: Line, credit: float, now: float) -> None:
        """Adds to a line's credit, and spends that on its first calls."""
        line.credit += credit
        while line.waiting:
            rank, tag, call = line.waiting[0]
            if call.place != REFUSED:
                heapq.heappop(line.waiting)
            elif line.credit < 1:
                if now < line.holds_new_until:
                    line.holds_new_until = now + MEMORY
                if self.is_late(call, now):
                    line.note_late(now)
                return
            elif rank != STALE and now >= call.began + self.pipeline.timeout / 2:
                heapq.heapreplace(line.waiting, (STALE, tag, call))
            else:
                line.credit -= 1
                self.pipeline.route(heapq.heappop(line.waiting)[2])
