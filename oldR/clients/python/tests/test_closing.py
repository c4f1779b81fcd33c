"""`close()` and `connect()` end, whatever the client was doing."""

import asyncio
import unittest

import flotilla
from flotilla.testing import LocalCluster


class ClosingTest(unittest.IsolatedAsyncioTestCase):
    @classmethod
    def setUpClass(cls):
        cls.cluster = LocalCluster()
        cls.addClassCleanup(cls.cluster.close)

    async def steps_at_which_closing_hangs(self, begin):
        asyncio.get_running_loop().set_debug(False)
        hangs = []
        for steps in range(30):
            before = asyncio.all_tasks()
            client = await flotilla.AsyncClient(self.cluster.addrs).connect()
            begin(client)
            for _ in range(steps):
                await asyncio.sleep(0)
            _, unfinished = await asyncio.wait([asyncio.create_task(client.close())], timeout=5)
            if unfinished:
                hangs.append(steps)
            left = asyncio.all_tasks() - before
            for task in left:
                task.cancel()
            await asyncio.gather(*left, return_exceptions=True)
        return hangs

    async def test_closing_ends_at_any_step_of_a_dial(self):
        def begin(client):
            call = asyncio.create_task(client.get("room", "key"))
            call.add_done_callback(lambda call: call.cancelled() or call.exception())

        self.assertEqual(await self.steps_at_which_closing_hangs(begin), [])

    async def test_closing_ends_at_any_step_of_a_refresh_of_the_routes(self):
        def begin(client):
            client._pipeline.stale_routes.set()

        self.assertEqual(await self.steps_at_which_closing_hangs(begin), [])

    async def test_connecting_ends_at_any_step_of_a_dial_that_is_refused(self):
        """Its tasks are cancelled in the same way when it times out, or another seed answers."""
        asyncio.get_running_loop().set_debug(False)
        hangs = []
        for steps in range(30):
            before = asyncio.all_tasks()
            connecting = asyncio.create_task(flotilla.AsyncClient("127.0.0.1:1").connect())
            for _ in range(steps):
                await asyncio.sleep(0)
            connecting.cancel()
            if (await asyncio.wait([connecting], timeout=5))[1]:
                hangs.append(steps)
            left = asyncio.all_tasks() - before
            for task in left:
                task.cancel()
            await asyncio.gather(*left, return_exceptions=True)
        self.assertEqual(hangs, [])
