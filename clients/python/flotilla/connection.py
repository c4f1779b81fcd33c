"""Channels to the nodes, and the rules for trying again.

Calls go to one node, which forwards them to their leaders. When it fails us, the next takes over.
"""

import itertools
import os
import random
import threading
import time
from pathlib import Path
from uuid import UUID

import grpc

from .errors import RECORDED, RETRYABLE, Error, OutcomeUnknown, exception_for, failure_of
from .v1 import store_pb2 as pb

ATTEMPT_LIMIT_S = 2
# A leader sends its followers a sign of life every second.
FOLLOW_SILENCE_S = 2.5
MAX_MESSAGE_BYTES = 16 << 20
CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", MAX_MESSAGE_BYTES),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
]
# Every node's certificate has this name, and no client's does.
NODE_NAME = ("grpc.ssl_target_name_override", "node.flotilla.internal")


def new_request_id() -> UUID:
    """A UUIDv7: the time in milliseconds, and random bits."""
    bits = bytearray((time.time_ns() // 10**6).to_bytes(6, "big") + os.urandom(10))
    bits[6], bits[8] = 0x70 | bits[6] & 0x0F, 0x80 | bits[8] & 0x3F
    return UUID(bytes=bytes(bits))


def backoff_s(retries):
    """Random, so that calls that failed together do not return together."""
    return min(0.01 * 2 ** min(retries, 10), 0.25) * random.uniform(0.5, 1)


class Connection:
    def __init__(self, addrs, timeout, tls_files, token):
        if not addrs:
            raise ValueError("no address given")
        if (token or any(tls_files)) and not tls_files[0]:
            raise ValueError("a token or certificate needs tls_ca")
        pems = [file and Path(file).read_bytes() for file in tls_files]
        self.credentials = grpc.ssl_channel_credentials(*pems) if pems[0] else None
        self.metadata = [("authorization", f"Bearer {token}")] if token else []
        self.addrs, self.addr, self.timeout = list(addrs), random.choice(addrs), timeout
        self.lock, self.channels, self.closed = threading.Lock(), {}, False
        try:
            routes = self.call("Routes", pb.RoutesRequest(), pb.RoutesReply)
        except BaseException:
            self.close()
            raise
        # From now on, a node of another cluster at a reused address refuses us.
        self.metadata.append(("flotilla-cluster-id", f"{routes.cluster_id:016x}"))
        self.addrs = list(dict.fromkeys(self.addrs + [node.addr for node in routes.nodes]))

    def close(self):
        with self.lock:
            self.closed = True
            for channel in self.channels.values():
                channel.close()

    def check_open(self):
        if self.closed:
            raise Error("CLOSED", "the client is closed")

    def channel(self, addr):
        with self.lock:
            self.check_open()
            if addr not in self.channels:
                self.channels[addr] = (
                    grpc.secure_channel(addr, self.credentials, [*CHANNEL_OPTIONS, NODE_NAME])
                    if self.credentials
                    else grpc.insecure_channel(addr, CHANNEL_OPTIONS)
                )
            return self.channels[addr]

    def start(self, addr, kind, method, encoded, **options):
        """Makes a gRPC call. If it raises our own `Error`, the client is closed and nothing was sent."""
        try:
            stub = getattr(self.channel(addr), kind)(f"/flotilla.v1.Store/{method}")
            return stub(encoded, metadata=self.metadata, **options)
        except ValueError:
            self.check_open()  # Another thread may have closed the channel since we got it.
            raise

    def leave(self, addr):
        """Moves on by one node, however many threads the last one failed."""
        with self.lock:
            if self.addr == addr:
                self.addr = self.addrs[(self.addrs.index(addr) + 1) % len(self.addrs)]

    def call(self, method, request, reply_type):
        """Every attempt sends the same bytes, and so the same request id."""
        encoded, request_id = request.SerializeToString(), getattr(request, "request_id", None)
        if len(encoded) > MAX_MESSAGE_BYTES:
            raise Error("INVALID", "too large")
        deadline, unknown = time.monotonic() + self.timeout, False
        for retries in itertools.count():
            addr, limit = self.addr, min(ATTEMPT_LIMIT_S, deadline - time.monotonic())
            try:
                reply = self.start(addr, "unary_unary", method, encoded, timeout=limit)
                return reply_type.FromString(reply)
            except grpc.RpcError as error:
                failure = failure_of(error)
            except Error as closed:
                if unknown and request_id:
                    raise OutcomeUnknown(closed.reason, UUID(bytes=request_id)) from closed
                raise
            # "Not applied" speaks for one attempt. An earlier one may still take effect.
            unknown |= failure.outcome != pb.Error.NOT_APPLIED
            unknown &= failure.reason not in RECORDED
            if failure.reason in RETRYABLE:
                if failure.reason != pb.Error.OVERLOADED:
                    self.leave(addr)
                time.sleep(backoff_s(retries))
            if failure.reason not in RETRYABLE or time.monotonic() >= deadline or self.closed:
                raise exception_for(failure, request_id if unknown else None)

    def follow(self, request):
        """Yields replies from one stream after another. The caller advances `request.from`."""
        retries, deadline = 0, time.monotonic() + self.timeout
        while True:
            addr = self.addr
            stream = self.start(addr, "unary_stream", "Follow", request.SerializeToString())
            failure = pb.Error(message="the stream ended")
            try:
                while (reply := next_or_cancel(stream)) is not None:
                    yield pb.FollowReply.FromString(reply)
                    retries, deadline = 0, time.monotonic() + self.timeout
            except grpc.RpcError as error:
                failure = failure_of(error)
            finally:
                stream.cancel()
            if failure.reason not in RETRYABLE or time.monotonic() >= deadline:
                raise exception_for(failure)
            self.leave(addr)
            time.sleep(backoff_s(retries))
            retries += 1


def next_or_cancel(stream):
    silence = threading.Timer(FOLLOW_SILENCE_S, stream.cancel)
    silence.daemon = True
    silence.start()
    try:
        return next(stream, None)
    finally:
        silence.cancel()
