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


class DeafLeader(FakeNode):
    """Answers only pings, as when the way to it has stalled while heartbeats still arrive."""

    def answer(self, call):
        return pb.Reply(tag=call.tag), 3600


class DetourTest(unittest.IsolatedAsyncioTestCase):
    async def test_a_read_goes_round_a_leader_that_answers_only_pings(self):
        async with DeafLeader() as leader, Balancer([]) as follower:
            leader.replicas, leader.others = [1, 2, 0], [follower]
            async with flotilla.AsyncClient(leader.addr, timeout=30) as client:
                await client.get("room", "key")
