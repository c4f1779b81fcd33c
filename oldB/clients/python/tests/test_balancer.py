"""Behind a balancer, the answer to a ping says nothing of the node that was given a call."""

import asyncio
import unittest

import flotilla
from fake import FakeNode, Session
from flotilla.v1 import store_pb2 as pb

REPLIES = {"Put": pb.WriteReply(), "Get": pb.GetReply(), "Read": pb.ReadReply()}


class Balancer(FakeNode):
    """Stands for a node that cannot be reached directly, and loses one call of each of `loses`."""

    def __init__(self, loses):
        super().__init__()
        self.loses = set(loses)

    def session(self):
        return BalancedSession(self)

    def routes(self):
        routes = super().routes()
        routes.nodes[0].addr = "127.0.0.1:1"
        return routes

    def answer(self, call):
        error = pb.Error(outcome=pb.Error.NOT_APPLIED, reason=pb.Error.NOT_LEADER, leader=1)
        return pb.Reply(tag=call.tag, error=error), 0


class BalancedSession(Session):
    def on_message(self, stream, message):
        if (method := self.headers[stream][":path"].rpartition("/")[2]) not in REPLIES:
            return super().on_message(stream, message)
        if method in self.node.loses:
            return self.node.loses.remove(method)
        encoded = REPLIES[method].SerializeToString()
        self.h2.send_data(stream, b"\0" + len(encoded).to_bytes(4, "big") + encoded)
        self.h2.send_headers(stream, [("grpc-status", "0")], end_stream=True)


class BalancerTest(unittest.IsolatedAsyncioTestCase):
    async def test_calls_that_a_balancer_gives_to_a_frozen_node_are_sent_again(self):
        async with Balancer(["Put", "Get"]) as balancer:
            async with flotilla.AsyncClient(balancer.addr) as client:
                large = client.put("room", "key", bytes(200_000))
                await asyncio.gather(large, client.get("room", "key"))
            self.assertFalse(balancer.loses)
