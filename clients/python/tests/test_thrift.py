"""What a client spares a node that has thousands of others: packets, pings and handshakes."""

import asyncio
import unittest
from time import monotonic

import flotilla
from fake import FakeNode


class Thrift(unittest.IsolatedAsyncioTestCase):
    async def test_calls_share_messages_if_the_node_asks(self):
        async with FakeNode(commit=0.3) as node, flotilla.AsyncClient(node.addr) as client:
            node.gather_micros = 10_000
            await client.append("room", "log", "text")
            calls, began = [], monotonic()
            for _ in range(60):
                calls.append(asyncio.create_task(client.append("room", "log", "text")))
                await asyncio.sleep(0.001)
            # One for each gathering or eight calls, with the first call's and the last.
            most = (monotonic() - began) / 0.01 + 60 / 8 + 3
            await asyncio.gather(*calls)
            self.assertLessEqual(node.messages, most)

    async def test_an_idle_link_is_pinged_ever_less_often(self):
        async with FakeNode() as node, flotilla.AsyncClient(node.addr) as client:
            await client.append("room", "log", "text")
            before = node.pings
            await asyncio.sleep(6.9)  # The pings come after 1, 2, 4 and 8 s.
            self.assertIn(node.pings - before, range(1, 5))

    async def test_an_address_that_refuses_is_asked_ever_less_often(self):
        async with FakeNode() as node:
            node.is_down = True
            with self.assertRaises(flotilla.Error):
                await flotilla.AsyncClient(node.addr, timeout=3).connect()
            # The shortest pauses are of 0.1, 0.2, 0.4 and then 0.5 s.
            self.assertIn(node.asked_for_routes, range(2, 9))
