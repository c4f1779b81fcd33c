"""Every method that changes anything says that its outcome is unknown if its reply is lost."""

import asyncio
import contextlib
import unittest
from datetime import timedelta

import flotilla
from flotilla.testing import LocalCluster

MARK, BATCH = "doubtful", flotilla.Batch().delete("k")
CHANGES = {
    "write": [BATCH], "put": ["k", ""], "delete": ["k"], "increment": ["k"], "append": ["m", ""],
    "erase": ["m", 1], "replace": ["m", 1, ""], "drop_log": ["m"], "drop_keys": [""], "drop_partition": [],
    "trim": ["m", 1], "set_max_age": ["m", timedelta(1)], "reset_group": [], "delete_group": [], "write_many": [],
}
OTHERS = "connect close get scan read read_log read_many logs partitions follow watch changes group groups"


@contextlib.asynccontextmanager
async def relay_to(node):
    """Stands in for the node. Once a connection has carried the mark, its replies are dropped."""
    marked = asyncio.Event()

    async def serve(requests, to_client):
        replies, to_node = await asyncio.open_connection(*node.split(":"))

        async def copy(source, sink, edit):
            with contextlib.closing(sink), contextlib.suppress(OSError):
                while data := await source.read(1 << 16):
                    if MARK.encode() in data:
                        marked.set()
                    sink.write(edit(data))

        def edit(reply):
            return b"" if marked.is_set() else reply.replace(node.encode(), addr.encode())

        await asyncio.gather(copy(requests, to_node, bytes), copy(replies, to_client, edit))

    with contextlib.closing(await asyncio.start_server(serve, "127.0.0.1")) as server:
        addr = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        yield addr, marked


class LostRepliesTest(unittest.IsolatedAsyncioTestCase):
    def test_the_table_of_changes_lacks_no_method(self):
        for client in flotilla.AsyncClient, flotilla.Client:
            methods = {name for name in dir(client) if not name.startswith("_")}
            self.assertEqual(methods.difference(OTHERS.split()), set(CHANGES))

    async def test_a_change_is_in_doubt_once_it_has_been_sent(self):
        cluster = LocalCluster("--nodes", "1")
        self.addCleanup(cluster.close)
        for method, rest in CHANGES.items():
            async with relay_to(cluster.addrs[0]) as (addr, marked):
                async with flotilla.AsyncClient(addr, timeout=60) as client:
                    first = [(MARK, BATCH)] if method == "write_many" else MARK
                    call = asyncio.create_task(getattr(client, method)(first, *rest))
                    await marked.wait()
                await asyncio.wait([call])
            error = call.exception() or call.result()[0]
            self.assertEqual((method, type(error), error.reason), (method, flotilla.OutcomeUnknown, "CLOSED"))
