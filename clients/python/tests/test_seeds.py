"""What the client does with the name in its address, beside nodes that have another."""

import base64
import contextlib
import unittest

import flotilla
from fake import FakeNode, Session
from flotilla.v1 import feed_pb2, subscribe_pb2
from flotilla.v1 import store_pb2 as pb

RENAMED = pb.Error(outcome=pb.Error.NOT_APPLIED, reason=pb.Error.RENAMED, name="later")


class NamedNode(FakeNode):
    """It serves the history "first". Once it is renamed, it has a later epoch and refuses all calls."""

    name, is_down = "first", False

    def rename(self):
        self.name, self.epoch = "later", 1

    def session(self):
        return NamedSession(self)

    def routes(self):
        routes = FakeNode.routes(self.first)
        routes.name, routes.version = self.name, 1 + 1000 * self.epoch
        return routes

    def answer(self, call):
        return (pb.Reply(tag=call.tag, error=RENAMED), 0) if self.epoch else super().answer(call)


class NamedSession(Session):
    def on_message(self, stream, message):
        method = self.headers[stream][":path"].rpartition("/")[2]
        if self.node.is_down:
            self.h2.reset_stream(stream)
        elif method not in ("Subscribe", "Changes"):
            super().on_message(stream, message)
        elif self.node.epoch:
            error = base64.b64encode(RENAMED.SerializeToString()).decode()
            self.h2.send_headers(stream, [("grpc-status", "9"), ("flotilla-error-bin", error)], True)
        elif method == "Changes":
            self.send(stream, feed_pb2.ChangesReply())
        else:
            adds = subscribe_pb2.SubscribeRequest.FromString(message).add
            self.send(stream, subscribe_pb2.SubscribeReply(events=map(first_event, adds)))


def first_event(add):
    """The log has the records 10 and 20, of a history that left off before 15 and never came to 30."""
    if add.after.through == 30:
        return subscribe_pb2.Event(id=add.id, ended=pb.Error(reason=pb.Error.INVALID, resume_from=15))
    return subscribe_pb2.Event(id=add.id, record=pb.Record(position=20 if add.after.through == 14 else 10))


async def use(client):
    """What becomes of a write, a follow and a feed."""

    async def first_of(items):
        async with contextlib.aclosing(items):
            await anext(items)

    async def outcome(work):
        try:
            await work
        except flotilla.Error as error:
            return type(error), error.reason

    works = client.append("room", "log", ""), first_of(client.follow("room", "log")), first_of(client.changes())
    return [await outcome(work) for work in works]


class NamesTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        self.stack = contextlib.AsyncExitStack()
        self.addAsyncCleanup(self.stack.aclose)
        self.nodes = [await self.stack.enter_async_context(NamedNode()) for _ in range(3)]
        self.nodes[0].replicas, self.nodes[0].others = [1, 2, 3], self.nodes[1:]
        for node in self.nodes:
            node.first = self.nodes[0]

    async def connect(self, name="first@"):
        address = name + ",".join(node.addr for node in self.nodes)
        return await self.stack.enter_async_context(flotilla.AsyncClient(address, timeout=60))

    async def test_a_node_that_was_recovered_by_mistake_stops_no_client_with_the_name(self):
        running = await self.connect()
        self.assertEqual(await use(running), [None] * 3)
        self.nodes[0].rename()
        for client in running, await self.connect():
            self.assertEqual(await use(client), [None] * 3)
        self.assertEqual(set().union(*(node.names_heard for node in self.nodes)), {"first"})

    async def test_a_client_that_found_only_renamed_nodes_is_refused_until_those_of_its_name_are_back(self):
        self.nodes[0].rename()
        self.nodes[1].is_down = self.nodes[2].is_down = True
        client = await self.connect()
        self.assertEqual(await use(client), [(flotilla.Error, "RENAMED")] * 3)
        self.nodes[2].is_down = False
        self.assertEqual(await use(client), [None] * 3)

    async def test_a_client_with_no_name_refuses_addresses_that_have_two(self):
        self.nodes[2].rename()
        with self.assertRaisesRegex(flotilla.Error, "ADDRESSES_DISAGREE.*to first.*to later"):
            await self.connect(name="")

    async def test_a_node_that_ignores_names_is_not_taken_for_one_that_has_the_clients(self):
        for node in self.nodes:
            node.name = ""
        with self.assertRaisesRegex(flotilla.Error, "UNKNOWN_NAME"):
            await self.connect()

    async def test_a_follower_that_has_seen_lost_writes_is_told_and_goes_on_from_where_they_began(self):
        async with contextlib.aclosing((await self.connect()).follow("room", "log", 31)) as records:
            self.assertEqual([await anext(records), await anext(records)], [flotilla.Rewound(15), (20, b"")])

    async def test_a_mistyped_address_is_refused_at_once(self):
        for address in "", "x@", "@a:1", "Upper@a:1", "x@a:1,y@b:2", "x@a", "http://a:1":
            self.assertRaises(ValueError, flotilla.AsyncClient, address)
