"""Each of many writes has an outcome of its own."""

import threading
import unittest

import flotilla
from fake import FakeNode
from flotilla import Batch
from flotilla.testing import LocalCluster
from flotilla.v1 import store_pb2 as pb

COUNT = Batch().increment("count")


class LaterNode(FakeNode):
    """It refuses the first call, for a reason that no client knows yet."""

    has_refused = False

    def answer(self, call):
        if self.has_refused:
            return super().answer(call)
        self.has_refused = True
        return pb.Reply(tag=call.tag, error=pb.Error(outcome=pb.Error.NOT_APPLIED, reason=99)), 0


class WriteManyTest(unittest.IsolatedAsyncioTestCase):
    async def test_one_that_cannot_be_sent_fails_by_itself(self):
        unsound = [(None, COUNT), ("\ud83d", COUNT), ("room", COUNT, "an id"), ("room", None), ()]
        async with FakeNode() as node, flotilla.AsyncClient(node.addr, timeout=60) as client:
            *errors, last = await client.write_many([*unsound, ("room", COUNT)])
            [unread] = await client.read_many([flotilla.Get("room", None)])
        self.assertEqual([it.reason for it in [*errors, unread]], ["INVALID"] * 6)
        self.assertEqual((len(last), node.accepted), (1, 1))

    async def test_one_that_the_client_turns_away_is_repeated(self):
        async with FakeNode() as node, flotilla.AsyncClient(node.addr, timeout=60) as client:
            call, refusals = client._pipeline.call, [flotilla.Overloaded("client")] * 20

            async def turning_away(*arguments, **options):
                if refusals:
                    raise refusals.pop()
                return await call(*arguments, **options)

            client._pipeline.call = turning_away
            outcomes = await client.write_many([("room", COUNT)] * 30)
        self.assertEqual(({type(it) for it in outcomes}, node.accepted), ({list}, 30))

    async def test_a_reason_from_a_later_release_is_tried_again(self):
        async with LaterNode() as node, flotilla.AsyncClient(node.addr, timeout=60) as client:
            await client.append("room", "log", "")
        self.assertEqual((node.has_refused, node.accepted), (True, 1))

    def test_a_generator_runs_on_its_callers_thread(self):
        cluster = LocalCluster("--nodes", "1")
        self.addCleanup(cluster.close)
        with flotilla.Client(cluster.addrs, timeout=60) as client:
            client.write_many((threading.current_thread().name, COUNT) for _ in range(1))
            self.assertEqual(list(client.partitions()), [threading.current_thread().name.encode()])
