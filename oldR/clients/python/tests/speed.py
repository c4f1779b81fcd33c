"""What a call costs the client: appends of 200 bytes and gets, in turn, over 131,072 rooms.

Usage: speed.py ADDR asyncio TASKS | threads THREADS | follow ROOMS
"""

import asyncio
import random
import sys
import threading
import time

import flotilla

SECONDS, VALUE = 5, bytes(200)
addr, mode, count = sys.argv[1], sys.argv[2], int(sys.argv[3])
calls, began, used = 0, time.monotonic(), time.process_time()


def rooms():
    global calls
    while time.monotonic() - began < SECONDS:
        calls += 2
        yield b"room-%d" % random.getrandbits(17)


def in_thread(client):
    for room in rooms():
        client.append(room, b"messages", VALUE)
        client.get(room, b"cursor")


async def in_task(client):
    for room in rooms():
        await client.append(room, b"messages", VALUE)
        await client.get(room, b"cursor")


async def follow(client, room):
    async for _ in client.follow(f"quiet-{room}", "messages"):
        pass


async def main():
    async with flotilla.AsyncClient(addr) as client:
        if mode == "asyncio":
            return await asyncio.gather(*(in_task(client) for _ in range(count)))
        followers = [asyncio.create_task(follow(client, room)) for room in range(count)]
        await asyncio.sleep(SECONDS)
        before = time.process_time()
        await asyncio.sleep(SECONDS)
        cores = (time.process_time() - before) / SECONDS
        alive = sum(not each.done() for each in followers)
        print(f"{alive} follows: {threading.active_count()} threads, {cores:.3f} cores")
        for each in followers:
            each.cancel()


if mode == "threads":
    with flotilla.Client(addr) as shared:
        threads = [threading.Thread(target=in_thread, args=[shared]) for _ in range(count)]
        for step in threading.Thread.start, threading.Thread.join:
            list(map(step, threads))
else:
    asyncio.run(main())
if calls:
    cost = 1e6 * (time.process_time() - used) / calls
    print(f"{mode} {count}: {calls / (time.monotonic() - began):.0f} calls/s, {cost:.1f} µs of CPU each")
