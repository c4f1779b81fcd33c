"""A call that has not finished.

    start ──► QUEUED ──► SENT ──► FINISHED
               ▲ ▲ ▲     │ │ │
               │ │ └─────┘ │ │  redirected
               │ └── HELD ◄┘ │  no known leader
               └── REFUSED ◄─┘  overloaded: see lines.py
"""

import asyncio
from typing import TYPE_CHECKING, Any, NamedTuple

from google.protobuf.message import Message

from .errors import unanswered
from .flow import Flow
from .v1 import store_pb2 as pb

if TYPE_CHECKING:
    from .link import Link

# How long a node that answers pings may sit on a call before another is asked.
PATIENCE = 2.0
# How often a call that is overdue, or large, is looked at.
RECHECK = 0.5
# On a slow link, a larger call would hold up the stream and its pings.
LARGE_BYTES = 128 << 10
# A larger call is too dear to send round the replicas.
SCOUT_BYTES = 2 << 10

# Not an Enum, whose members are slow to look up. A QUEUED attempt cannot have reached the node.
HELD, QUEUED, SENT, REFUSED, FINISHED = range(5)


class Method(NamedTuple):
    name: str
    field: str  # Of `pb.Call`.
    result: str  # Of `pb.Reply`.
    reply: type[Message]


GET = Method("Get", "get", "get", pb.GetReply)
SCAN = Method("Scan", "scan", "scan", pb.ScanReply)
READ = Method("Read", "read", "read", pb.ReadReply)
REVERSE_SCAN = Method("ReverseScan", "reverse_scan", "scan", pb.ScanReply)
READ_LOG = Method("ReadLog", "read_log", "read", pb.ReadReply)
LIST_LOGS = Method("ListLogs", "list_logs", "list", pb.ListReply)
LIST_PARTITIONS = Method("ListPartitions", "list_partitions", "list", pb.ListReply)
PUT = Method("Put", "put", "write", pb.WriteReply)
APPEND = Method("Append", "append", "write", pb.WriteReply)
BATCH = Method("Batch", "batch", "write", pb.WriteReply)
BATCH_IF = Method("BatchIf", "batch_if", "write", pb.WriteReply)


class Call:
    """One without a `future` is a probe: a small read that finds the leader for another call."""

    # Most calls never change these.
    place = HELD
    failures = redirects = 0
    link: "Link"  # If queued or sent.
    due = 0.0  # Likewise: when it is next looked at.
    received = 0  # Its link's count of bytes, at the last look.
    unary: asyncio.Task[pb.Reply] | None = None  # An attempt that is not on a stream.
    flow: Flow | None = None  # Of a large one, while it has a connection.
    ignored_by: "Link | None" = None  # The last that left it unanswered.
    # For a probe that asks whether this node has been deposed. It is dropped if it fails.
    doubts: "Link | None" = None
    unanswered_on: object = None  # The stream that has been given it and has yet to answer.
    new_ids_left = 0  # Only a write whose id was made for it has any.
    in_doubt = False  # An attempt may have been applied. Only the write's outcome ends the doubt.
    failure, failed_at = pb.Error(reason=pb.Error.UNSPECIFIED), ""  # The last, and its address.

    def __init__(
        self,
        tag: int,
        method: Method,
        request: Any,
        shard: int,
        began: float,
        future: asyncio.Future[Any] | None,
    ):
        self.tag, self.method, self.request = tag, method, request
        self.size: int = request.ByteSize()
        self.shard, self.began, self.future = shard, began, future

    @property
    def is_write(self) -> bool:
        return self.method.reply is pb.WriteReply

    @property
    def is_large(self) -> bool:
        return self.size > LARGE_BYTES

    @property
    def is_middling(self) -> bool:
        """Enough such calls would crowd the stream."""
        return SCOUT_BYTES < self.size <= LARGE_BYTES

    def abandon_attempt(self) -> None:
        """Stops waiting for the present attempt. A small one may still succeed."""
        if self.place == SENT:
            self.in_doubt, self.ignored_by = self.in_doubt or self.is_write, self.link
            self.failure, self.failed_at = unanswered("no answer"), self.link.addr
        if self.is_large and self.unary:
            self.unary.cancel()

    def mark_sent(self, link: "Link", now: float) -> None:
        self.place, self.link = SENT, link
        if not self.future:  # A probe stands for a call that has waited already.
            self.due = now + PATIENCE / 2
        elif self.is_write:
            self.due = now + PATIENCE
        else:  # That look sends no read again, so its earlier waits count.
            self.due = max(self.began + PATIENCE, now + RECHECK)
