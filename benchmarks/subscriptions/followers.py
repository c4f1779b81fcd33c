"""The twin of the Rust client's example `followers`, with a task for each room: see run.py."""

import asyncio
import random
import sys
from collections import Counter

import flotilla
from flotilla.v1.subscribe_pb2 import Subscription

APPENDS_PER_TICK = 200
counts = Counter[str]()
tasks: set[asyncio.Task[None]] = set()


def room(number: int) -> str:
    """With the log's name, 30 bytes."""
    return f"followed-room-{number:08}"


def keep(task: asyncio.Task[None]) -> None:
    tasks.add(task)
    task.add_done_callback(on_done)


def on_done(task: asyncio.Task[None]) -> None:
    tasks.remove(task)
    counts["errors"] += not task.cancelled() and task.exception() is not None


async def follow(client: flotilla.AsyncClient, number: int) -> None:
    last_position = 0
    wanted = Subscription(partition=room(number).encode(), log=b"messages")
    # This is what `follow` reads, and it also says when a room has caught up.
    async for batch in client._subscribe(wanted, heartbeats=False):
        for event in batch:
            if isinstance(event, flotilla.Record):
                assert event.position > last_position
                last_position = event.position
            counts["heard" if isinstance(event, flotilla.Record) else "caught_up"] += 1


async def post(client: flotilla.AsyncClient, number: int) -> None:
    await client.append(room(number), "messages", "Ahoy")
    counts["acknowledged"] += 1


async def tick(client: flotilla.AsyncClient, rooms: int, writes: asyncio.Event) -> None:
    while True:
        print(*(counts[name] for name in ["caught_up", "acknowledged", "heard", "errors"]), flush=True)
        for _ in range(APPENDS_PER_TICK * writes.is_set()):
            keep(asyncio.create_task(post(client, random.randrange(rooms))))
        await asyncio.sleep(0.1 - asyncio.get_running_loop().time() % 0.1)


async def main(addrs: str, rooms: int) -> None:
    async with flotilla.AsyncClient(addrs.split(",")) as client:
        writes = asyncio.Event()
        keep(asyncio.create_task(tick(client, rooms, writes)))
        await asyncio.to_thread(input)
        for number in range(rooms):
            keep(asyncio.create_task(follow(client, number)))
        for obey in [writes.set, writes.clear, writes.clear]:
            await asyncio.to_thread(input)
            obey()


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1], int(sys.argv[2])))
