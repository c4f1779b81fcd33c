import asyncio
import unittest

from fake import FakeNode
from flotilla import AsyncClient, Overloaded
from flotilla.v1 import store_pb2 as pb


class FullNode(FakeNode):
    def answer(self, call):
        self.accepted += 1
        full = {"reason": pb.Error.OVERLOADED, "limit": pb.Error.LIMIT_REQUESTS}
        return pb.Reply(tag=call.tag, error=pb.Error(outcome=pb.Error.NOT_APPLIED, **full)), 0


class CrowdedNode(FakeNode):
    """Refuses every call until it has room, and then numbers the writes in the order in which they come."""

    has_room, attempts = False, 0

    def answer(self, call):
        self.attempts += 1
        if not self.has_room:
            full = {"reason": pb.Error.OVERLOADED, "limit": pb.Error.LIMIT_REQUESTS}
            return pb.Reply(tag=call.tag, error=pb.Error(outcome=pb.Error.NOT_APPLIED, **full)), 0
        self.accepted += 1
        return pb.Reply(tag=call.tag, write=pb.WriteReply(version=self.accepted)), 0


class LineTest(unittest.IsolatedAsyncioTestCase):
    async def test_refused_calls_keep_their_timeout_and_go_before_a_new_one(self):
        async with CrowdedNode() as node, AsyncClient(node.addr, timeout=60) as client:
            old = asyncio.gather(*(client.put("room", "key", b"") for _ in range(1000)))
            await asyncio.sleep(1)
            asyncio.get_running_loop().call_later(0.1, setattr, node, "has_room", True)
            self.assertGreater(await client.put("room", "key", b""), 900)
            await old
            self.assertLess(node.attempts, 2500)

    async def test_once_calls_have_waited_for_long_new_ones_are_turned_away(self):
        async with CrowdedNode() as node, AsyncClient(node.addr, timeout=16) as client:
            old = asyncio.gather(*(client.put("room", "key", b"") for _ in range(1000)))
            await asyncio.sleep(3)
            with self.assertRaises(Overloaded) as refusal:
                await client.put("room", "key", b"")
            self.assertEqual(refusal.exception.limit, "client")
            node.has_room = True
            await old


class StormTest(unittest.IsolatedAsyncioTestCase):
    async def test_callers_who_retry_do_not_all_reach_a_node_that_is_refusing_them(self):
        async with FullNode() as node, AsyncClient(node.addr, timeout=0.4) as client:

            async def refusal():
                try:
                    await client.append("room", "messages", b"")
                except Overloaded as error:
                    return error.limit

            await asyncio.gather(*(refusal() for _ in range(200)))
            limits = await asyncio.gather(*(refusal() for _ in range(1000)))
            self.assertGreater(limits.count("client"), 500)
