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
