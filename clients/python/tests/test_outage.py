"""A client recovers when the cluster does."""

import asyncio
import contextlib
import time
import unittest

import flotilla
from fake import FakeNode, Session
from flotilla.v1 import store_pb2 as pb


@contextlib.asynccontextmanager
async def steadily(call):
    """Starts `call` every 10 ms."""
    calls = []

    async def arrive():
        while True:
            calls.append(asyncio.create_task(call()))
            await asyncio.sleep(0.01)

    calls.append(asyncio.create_task(arrive()))
    try:
        yield
    finally:
        for each in calls:
            each.cancel()
        await asyncio.gather(*calls, return_exceptions=True)


class OutageTest(unittest.IsolatedAsyncioTestCase):
    async def test_a_follower_whose_streams_keep_breaking_gets_each_record_once_by_its_reads(self):
        def answer(call):
            start = getattr(call.read, "from")
            records = [pb.Record(position=start + it) for it in range(2) if start < 100]
            return pb.Reply(tag=call.tag, read=pb.ReadReply(records=records)), 0

        async with FakeNode() as node, flotilla.AsyncClient(node.addr) as client:
            node.answer = answer
            async with contextlib.aclosing(client.follow("room", "log", 1)) as records:
                positions = [(await anext(records)).position for _ in range(5)]
        self.assertEqual(positions, [1, 2, 3, 4, 5])

    async def test_an_old_call_is_forwarded_past_a_leader_that_is_heard_often_but_cannot_be_used(self):
        def hint(call):
            error = pb.Error(outcome=pb.Error.NOT_APPLIED, reason=pb.Error.NOT_LEADER, leader=2)
            return pb.Reply(tag=call.tag, error=error), 0

        async with FakeNode() as leader:
            pass  # Its port is closed from here on, so it is lost and is sent no call.

        async def glimpse():
            if link := client._pipeline.nodes.links.get(leader.addr):
                link.heard = time.monotonic()

        async with FakeNode() as follower:
            follower.answer, follower.others, follower.replicas = hint, [leader], [1, 2, 0]
            async with flotilla.AsyncClient(follower.addr) as client, steadily(glimpse):
                client._pipeline.nodes.usable(leader.addr).heard = time.monotonic()
                call = asyncio.create_task(client.append("room", "log", "text"))
                await asyncio.wait_for(follower.asked_to_forward.wait(), 8)
                call.cancel()

    async def test_every_call_that_times_out_names_vouch_though_a_node_said_so_only_once(self):
        told = iter([{"unconfirmed_node": 1, "absent_node": 2, "message": "see `flotilla vouch`"}])

        def refuse(call):
            error = pb.Error(outcome=pb.Error.NOT_APPLIED, reason=pb.Error.NO_QUORUM, **next(told, {}))
            return pb.Reply(tag=call.tag, error=error), 0

        async with FakeNode() as node, flotilla.AsyncClient(node.addr, timeout=2) as client:
            node.answer = refuse
            calls = [client.append("room", "log", "text") for _ in range(12)]
            for error in await asyncio.gather(*calls, return_exceptions=True):
                self.assertIn("flotilla vouch", str(error))

    async def test_steady_callers_resume_after_an_outage_that_outlasts_their_timeout(self):
        async def run(size):
            written = asyncio.Event()

            async def append():
                await client.append("room", "log", bytes(size))
                written.set()

            async with FakeNode(0.5) as node, flotilla.AsyncClient(node.addr, timeout=2) as client:
                node.has_quorum = False
                async with steadily(append):
                    await asyncio.sleep(3)
                    node.has_quorum = True
                    await asyncio.wait_for(written.wait(), 10)

        await asyncio.gather(run(5), run(3000))  # One may scout, and the other needs a probe.

    async def test_a_patient_caller_resumes_among_callers_that_cancel(self):
        async with FakeNode(0.6) as node, flotilla.AsyncClient(node.addr) as client:
            node.has_quorum = False
            async with steadily(lambda: asyncio.wait_for(client.append("room", "log", "hi"), 0.2)):
                await asyncio.sleep(1)
                node.has_quorum = True
                await client.append("room", "log", "hello")

    async def test_held_calls_go_to_a_leader_that_keeps_the_scout(self):
        async with FakeNode(3600) as node, flotilla.AsyncClient(node.addr) as client:
            node.has_quorum = False
            appends = (client.append("room", "log", "hello") for _ in range(50))
            calls = asyncio.gather(*appends, return_exceptions=True)
            await asyncio.sleep(1)
            node.has_quorum = True
            for _ in range(800):
                if node.accepted < 50:
                    await asyncio.sleep(0.01)
            self.assertGreaterEqual(node.accepted, 50)
        await calls

    async def test_a_node_in_an_earlier_epoch_than_the_client_has_seen_is_not_believed(self):
        async with FakeNode() as node, flotilla.AsyncClient(node.addr, timeout=3) as served:
            node.epoch = 1
            async with flotilla.AsyncClient(node.addr, timeout=3) as only_connected:
                await served.append("room", "log", "hello")
                node.epoch = 0
                with self.assertRaisesRegex(flotilla.Error, "in epoch 0") as caught:
                    await only_connected.append("room", "log", "hello")
                self.assertNotIsInstance(caught.exception, flotilla.OutcomeUnknown)
                with self.assertRaises(flotilla.Error):
                    await served.append("room", "log", "hello")

    async def test_a_shard_whose_routes_name_only_removed_nodes_is_reached(self):
        async with FakeNode() as node:
            node.replicas = [7, 8, 9]
            async with flotilla.AsyncClient(node.addr) as client:
                await client.append("room", "log", "hello")

    async def test_a_small_call_does_not_wait_behind_a_crowd_of_larger_ones(self):
        async with FakeNode() as node, flotilla.AsyncClient(node.addr) as client:
            sizes = [8000] * 100 + [5]
            await asyncio.gather(*(client.append("room", "log", bytes(size)) for size in sizes))
            self.assertLess(node.sizes.index(min(node.sizes)), 50)

    async def test_writes_to_many_shards_resume_as_soon_as_a_long_outage_ends(self):
        async with FakeNode() as node:
            node.replicas, node.has_quorum = [1, 0, 0] * 400, False
            async with flotilla.AsyncClient(node.addr) as client:
                writes = asyncio.gather(*(client.append(str(it), "log", "hi") for it in range(400)))
                await asyncio.sleep(3)
                node.has_quorum = True
                await asyncio.wait_for(writes, 0.7)

    async def test_a_node_that_has_been_down_for_a_while_is_dialled_seldom_though_a_call_waits(self):
        dials = []

        class Streamless(Session):
            def on_message(self, stream, message):
                if not self.headers[stream][":path"].endswith("/Stream"):
                    return super().on_message(stream, message)
                dials.append(time.monotonic())
                return self.h2.reset_stream(stream)

        node = FakeNode()
        node.session = lambda: Streamless(node)
        async with node, flotilla.AsyncClient(node.addr, timeout=4) as client:
            with self.assertRaises(flotilla.Error):
                await client.append("room", "log", "hi")
        self.assertLessEqual(sum(2 < it - dials[0] < 4 for it in dials), 10)

    async def test_a_write_leaves_a_node_that_answers_only_old_calls(self):
        class Starved(FakeNode):
            def answer(self, call):
                return super().answer(call)[0], self.accepted / 2

        async with Starved() as starved, FakeNode() as successor:
            starved.replicas, starved.others = [1, 2, 0], [successor]
            async with flotilla.AsyncClient(starved.addr) as client:
                writes = asyncio.gather(*(client.append("room", "log", "hi") for _ in range(40)))
                await asyncio.wait_for(writes, 5)

    async def test_a_write_waits_at_every_replica_while_an_election_is_slow(self):
        asked, together = {}, asyncio.Event()

        class Candidate(FakeNode):
            def answer(self, call):
                asked[self] = now = time.monotonic()
                if len(asked) == 2 and now < min(asked.values()) + 0.5:
                    together.set()
                error = pb.Error(outcome=pb.Error.NOT_APPLIED, reason=pb.Error.NOT_LEADER)
                return pb.Reply(tag=call.tag, error=error), 1

        async with Candidate() as first, Candidate() as second:
            first.replicas, first.others = [1, 2, 0], [second]
            async with flotilla.AsyncClient(first.addr) as client:
                appends = (client.append("room", "log", "hello") for _ in range(10))
                calls = asyncio.gather(*appends, return_exceptions=True)
                await asyncio.wait_for(together.wait(), 8)
        await calls

    async def test_a_write_that_a_slow_leader_keeps_holds_up_no_later_one(self):
        class Follower(FakeNode):
            def answer(self, call):
                error = pb.Error(outcome=pb.Error.NOT_APPLIED, reason=pb.Error.NOT_LEADER, leader=1)
                return pb.Reply(tag=call.tag, error=error), 0

        async with FakeNode(3600) as leader, Follower() as follower:
            leader.replicas, leader.others = [1, 2, 0], [follower]
            async with flotilla.AsyncClient(leader.addr) as client:
                first = asyncio.gather(client.append("room", "log", "hi"), return_exceptions=True)
                await asyncio.wait_for(follower.asked_to_forward.wait(), 10)
                leader.commit = 0
                await asyncio.wait_for(client.append("room", "log", "hi"), 1.5)
        await first
