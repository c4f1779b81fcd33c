"""Lets the suite in faults/shipped, which defines its input and output, drive the Python clients.

Usage: driver.py blocking|asyncio ADDR,...
"""

import asyncio
import contextlib
import inspect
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


def begin_step(client, room, kind, last):
    """Gives a result, a coroutine or a generator, by the client and the kind."""
    return {
        "put": lambda: client.put(room, "key", b""),
        "get": lambda: client.get(room, "key"),
        "put-if": lambda: client.put(room, "key", b"", if_version=int(last)),
        "scan": lambda: client.scan(room),
        "scan-back": lambda: client.scan(room, reverse=True),
        "get-many": lambda: client.read_many([flotilla.Get(room, "key")]),
        "count-if": lambda: client.write(room, flotilla.Batch().if_exists("key").increment("count")),
        "add": lambda: client.append(room, "notes", b""),
        "read-log": lambda: client.read_log(room, "notes", limit=1),
        "logs": lambda: client.logs(room),
        "partitions": lambda: client.partitions(room),
        "erase": lambda: client.erase(room, "notes", int(last)),
        "drop": lambda: client.drop_partition(room),
    }[kind]()


def number_of(kind, result):
    if kind in ("logs", "partitions"):
        return len(result)
    if kind == "read-log":
        return [*result.records, NO_RECORD][0].position
    first = [*result, None][0] if isinstance(result, list) else result
    if isinstance(first, flotilla.Error):
        raise first
    return getattr(first, "counter" if kind == "count-if" else "version", first) or 0


def serve(client, tag, verb, room, *details):
    with reporting(tag):
        if verb == "append":
            answer(tag, client.write(room, batch_of(*details))[0].version, b"-")
        elif verb == "latest":
            answer(tag, *[*client.read(room, "log", limit=1).records, NO_RECORD][0])
        elif verb == "step":
            result = begin_step(client, room, *details)
            result = list(result) if inspect.isgenerator(result) else result
            answer(tag, number_of(details[0], result), b"-")
        else:
            for record in client.follow(room, "log"):
                answer(tag, *record)


async def serve_async(client, tag, verb, room, *details):
    with reporting(tag):
        if verb == "append":
            answer(tag, (await client.write(room, batch_of(*details)))[0].version, b"-")
        elif verb == "latest":
            answer(tag, *[*(await client.read(room, "log", limit=1)).records, NO_RECORD][0])
        elif verb == "step":
            result = begin_step(client, room, *details)
            result = [it async for it in result] if inspect.isasyncgen(result) else await result
            answer(tag, number_of(details[0], result), b"-")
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
