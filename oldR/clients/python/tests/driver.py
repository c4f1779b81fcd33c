"""Lets the suite in faults/shipped, which defines its input and output, drive the Python clients.

Usage: driver.py blocking|asyncio ADDR,...
"""

import asyncio
import contextlib
import os
import sys
import threading

import flotilla

NO_RECORD = flotilla.Record(0, b"-")


def say(*words):
    os.write(1, " ".join(map(str, words)).encode() + b"\n")


def answer(tag, position, value):
    say(tag, "ok", position, value.rstrip(b".").decode())


@contextlib.contextmanager
def reporting(tag):
    try:
        yield
    except flotilla.Error as error:
        say(tag, "unknown" if isinstance(error, flotilla.OutcomeUnknown) else "failed", error)


def batch_of(label, size, puts):
    value = label.encode().ljust(int(size), b".")
    batch = flotilla.Batch().append("log", value)
    for key in range(int(puts)):
        batch.put(str(key), value)
    return batch


def serve(client, tag, verb, room, *details):
    with reporting(tag):
        if verb == "append":
            answer(tag, client.write(room, batch_of(*details))[0].version, b"-")
        elif verb == "latest":
            answer(tag, *[*client.read(room, "log", limit=1).records, NO_RECORD][0])
        else:
            for record in client.follow(room, "log"):
                answer(tag, *record)


async def serve_async(client, tag, verb, room, *details):
    with reporting(tag):
        if verb == "append":
            answer(tag, (await client.write(room, batch_of(*details)))[0].version, b"-")
        elif verb == "latest":
            answer(tag, *[*(await client.read(room, "log", limit=1)).records, NO_RECORD][0])
        else:
            async for record in client.follow(room, "log"):
                answer(tag, *record)


def run(addrs):
    with flotilla.Client(addrs) as client:
        for line in sys.stdin:
            threading.Thread(target=serve, args=(client, *line.split()), daemon=True).start()


async def run_async(addrs):
    async with flotilla.AsyncClient(addrs) as client:
        lines, tasks = asyncio.StreamReader(), []
        protocol = asyncio.StreamReaderProtocol(lines)
        await asyncio.get_running_loop().connect_read_pipe(lambda: protocol, sys.stdin)
        async for line in lines:
            tasks.append(asyncio.create_task(serve_async(client, *line.decode().split())))


say()
if sys.argv[1] == "asyncio":
    asyncio.run(run_async(sys.argv[2]))
else:
    run(sys.argv[2])
