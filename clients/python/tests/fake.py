"""A scripted node on a real socket, which leads the only shard."""

import asyncio

import h2.config
import h2.connection
import h2.events
from flotilla.v1 import store_pb2 as pb


class FakeNode:
    def __init__(self, commit=0.0):
        self.commit, self.has_quorum, self.epoch = commit, True, 0
        self.replicas, self.others = [1, 0, 0], []
        self.accepted = 0  # Calls.
        self.asked_to_forward = asyncio.Event()  # It never does.
        self.sizes = []  # Of each.
        self.names_heard = set()
        self.gather_micros, self.is_down = 0, False
        self.messages, self.pings, self.asked_for_routes = 0, 0, 0

    async def __aenter__(self):
        loop = asyncio.get_running_loop()
        loop.set_debug(False)
        self.server = await loop.create_server(self.session, "127.0.0.1", 0)
        self.addr = "127.0.0.1:%d" % self.server.sockets[0].getsockname()[1]
        return self

    async def __aexit__(self, *_):
        self.server.close()

    def session(self):
        return Session(self)

    def routes(self):
        addrs, replicas = [node.addr for node in (self, *self.others)], self.replicas
        nodes = [pb.NodeAddress(id=id, addr=addr) for id, addr in enumerate(addrs, 1)]
        shards = {"shard_count": len(replicas) // 3, "equal_shards": len(replicas) // 3}
        return pb.RoutesReply(cluster_id=1, version=1, nodes=nodes, replicas=replicas, **shards)

    def answer(self, call):
        """Returns the reply, and how long it takes."""
        if not self.has_quorum:
            error = pb.Error(outcome=pb.Error.NOT_APPLIED, reason=pb.Error.NO_QUORUM)
            return pb.Reply(tag=call.tag, error=error), 0
        self.accepted += 1
        self.sizes.append(call.ByteSize())
        if call.HasField("read"):
            return pb.Reply(tag=call.tag, read=pb.ReadReply()), self.commit
        return pb.Reply(tag=call.tag, write=pb.WriteReply(version=call.tag)), self.commit


class Session(asyncio.Protocol):
    def __init__(self, node):
        self.node, self.headers, self.unparsed = node, {}, {}
        config = h2.config.H2Configuration(client_side=False, header_encoding="utf-8")
        self.h2 = h2.connection.H2Connection(config)

    def connection_made(self, transport):
        self.transport = transport
        self.h2.initiate_connection()

    def data_received(self, data):
        for event in self.h2.receive_data(data):
            if isinstance(event, h2.events.RequestReceived):
                self.headers[event.stream_id] = dict(event.headers)
                self.node.names_heard.add(dict(event.headers).get("flotilla-name"))
                self.unparsed[event.stream_id] = bytearray()
                self.h2.send_headers(event.stream_id, [(":status", "200")])
            elif isinstance(event, h2.events.DataReceived):
                self.h2.acknowledge_received_data(event.flow_controlled_length, event.stream_id)
                unparsed = self.unparsed[event.stream_id]
                unparsed += event.data
                while len(unparsed) >= (end := 5 + int.from_bytes(unparsed[1:5], "big")):
                    self.on_message(event.stream_id, bytes(unparsed[5:end]))
                    del unparsed[:end]
        self.transport.write(self.h2.data_to_send())

    def on_message(self, stream, message):
        if self.headers[stream][":path"].endswith("/Routes"):
            self.node.asked_for_routes += 1
            if self.node.is_down:
                return self.h2.reset_stream(stream)
            self.send(stream, self.node.routes())
            return self.h2.send_headers(stream, [("grpc-status", "0")], end_stream=True)
        if self.headers[stream][":path"].endswith("/Subscribe"):
            return self.h2.reset_stream(stream)
        if not self.headers[stream][":path"].endswith("/Stream"):
            return self.node.asked_to_forward.set()
        calls = pb.StreamRequest.FromString(message).calls
        self.node.messages += bool(calls)
        if not calls:
            self.node.pings += 1
            self.send(stream, pb.StreamReply())
        for reply, delay in map(self.node.answer, calls):
            replies = pb.StreamReply(replies=[reply])
            asyncio.get_running_loop().call_later(delay, self.send, stream, replies)

    def send(self, stream, message):
        if not self.transport.is_closing():
            if hasattr(message, "epoch"):
                message.epoch = self.node.epoch
            if hasattr(message, "gather_micros"):
                message.gather_micros = self.node.gather_micros
            encoded = message.SerializeToString()
            self.h2.send_data(stream, b"\0" + len(encoded).to_bytes(4, "big") + encoded)
            self.transport.write(self.h2.data_to_send())
