"""A slow or silent name server delays only what needs that name."""

import asyncio
import queue
import socket
import unittest
from unittest import mock

import flotilla
from fake import FakeNode


def answer(*ips):
    return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (ip, 0)) for ip in ips]


async def connect(addr, timeout=10):
    await (await flotilla.AsyncClient(addr, timeout=timeout).connect()).close()


class NamesTest(unittest.IsolatedAsyncioTestCase):
    async def test_a_late_answer_serves_while_later_lookups_hang(self):
        answers = queue.Queue()
        hanging = mock.patch("socket.getaddrinfo", side_effect=lambda *_, **__: answers.get())
        async with FakeNode() as node:
            addr = node.addr.replace("127.0.0.1", "late.test")
            with hanging as lookups:
                self.addCleanup(lambda: [answers.put([]) for _ in range(100)])
                for _ in range(50):  # More than the event loop has threads.
                    with self.assertRaises(flotilla.Error) as caught:
                        await connect(addr, timeout=0.02)
                await asyncio.wait_for(asyncio.to_thread(int), 10)
                self.assertIn("name server has not answered for late.test", str(caught.exception))
                answers.put(answer("127.0.0.1"))
                for _ in range(5):
                    await connect(addr)
                self.assertEqual(lookups.call_count, 2)

    async def test_the_one_address_of_a_name_that_answers_is_reached(self):
        async with FakeNode() as node:
            port, ips = int(node.addr.split(":")[1]), [f"127.0.4.{n}" for n in range(1, 9)]
            for ip in ips:  # Like frozen processes, these accept connections and say nothing.
                self.addCleanup(socket.create_server((ip, port)).close)
            with mock.patch("socket.getaddrinfo", return_value=answer(*ips, "127.0.0.1")):
                await connect(f"all.test:{port}")

    async def test_a_name_that_leads_to_two_clusters_is_refused(self):
        async with FakeNode() as ours:
            port, theirs = int(ours.addr.split(":")[1]), FakeNode()
            routes = ours.routes()
            routes.cluster_id, theirs.routes = 2, lambda: routes
            server = await asyncio.get_running_loop().create_server(theirs.session, "127.0.5.1", port)
            self.addCleanup(server.close)
            with mock.patch("socket.getaddrinfo", return_value=answer("127.0.5.1", "127.0.0.1")):
                with self.assertRaisesRegex(flotilla.Error, "ADDRESSES_DISAGREE"):
                    for _ in range(20):  # On a busy machine the other may answer too late.
                        await connect(f"both.test:{port}")
