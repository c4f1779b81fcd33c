"""Keeps each user's room list, badges and inbox up to date. docs/using/fan-out.md explains it.

inbox.py [ADDRESS]        runs one worker. Start as many as you need
"""

import asyncio
import json
import logging
import re
import sys
from collections import defaultdict
from typing import Any, NamedTuple

import flotilla
from flotilla import AsyncClient, AsyncMember, Batch, Change

GROUP = "inbox"
RENEW_EVERY_S = 2
RETRY_PAUSE_S = 0.2
# Each name is part of a key, which has up to 1,024 bytes.
LONGEST_NAME_BYTES = 1000


class Message(NamedTuple):
    room: str
    position: int
    time_ms: int
    sender: str
    mentions: list[str]

    @staticmethod
    def parse(room: str, position: int, time_ms: int, record: bytes) -> "Message":
        """A record that `post` did not make counts as a message from nobody, so that it stops no worker."""
        try:
            fields = json.loads(record)
            return Message(room, position, time_ms, str(fields["from"]), list(fields["mentions"]))
        except (ValueError, KeyError, TypeError, RecursionError):
            return Message(room, position, time_ms, "", [])


class Room(NamedTuple):
    name: str
    active_ms: int
    unread: int
    mentions: int


# What the chat's servers call.


async def join(store: AsyncClient, room: str, user: str) -> None:
    """The key's value tells a late worker which messages came before the user. A restore would change its version."""
    if max(len(room.encode()), len(user.encode())) > LONGEST_NAME_BYTES:
        raise ValueError(f"the name of a room or a user can have at most {LONGEST_NAME_BYTES} bytes")
    key, end = f"member/{user}", (await store.read_log(f"chat/{room}", "messages", limit=1)).end
    try:
        await store.write(f"chat/{room}", Batch().if_version(key, None).put(key, str(end)))
    except flotilla.GuardFailed:
        pass


async def post(store: AsyncClient, room: str, sender: str, text: str) -> int:
    """One write. Whatever then happens to this process, the workers do the rest."""
    mentions = [word[1:] for word in text.split() if word.startswith("@")]
    record = json.dumps({"from": sender, "text": text, "mentions": mentions})
    batch = Batch().if_exists(f"member/{sender}").append("messages", record)
    return (await store.write(f"chat/{room}", batch))[0].version


async def rooms(store: AsyncClient, user: str) -> list[Room]:
    """The latest to be active come first. It is one scan of the user's own partition."""
    fields = defaultdict[str, dict[str, int]](dict)
    async for item in store.scan(f"user/{user}", prefix="room/"):
        room, _, field = item.key.decode().removeprefix("room/").rpartition("/")
        fields[room][field] = int(item.value)
    found = [Room(name, it.get("active", 0), it.get("unread", 0), it.get("mentions", 0)) for name, it in fields.items()]
    return sorted(found, key=lambda it: -it.active_ms)


async def sync(store: AsyncClient, user: str, token: int) -> tuple[list[dict[str, Any]], int] | None:
    """What has happened in all the user's rooms since `token`, and the next token.

    A phone begins with 0, and loads its rooms once it has a token. It gets None if it has been away for too long,
    and must then begin again.
    """
    try:
        page = await store.read(f"user/{user}", "inbox", start=token)
    except flotilla.ForeignPosition:
        return None
    if token and page.trimmed_before:
        return None
    # Never 0, since that would not be told of the next trim.
    token = page.records[-1].position + 1 if page.records else token or page.trimmed_before or 1
    return [json.loads(it.value) for it in page.records], token


async def mark_read(store: AsyncClient, user: str, read: Message) -> None:
    """The user has seen the room up to this message, which may not have reached their index yet."""
    home, key = f"user/{user}", f"room/{read.room}/"
    while True:
        at = await store.get(home, key + "at")
        delivered = int(at.value) if at else 0
        later = [it for it in await messages(store, read.room, read.position + 1, delivered) if it.sender != user]
        batch = Batch().if_below(key + "read", read.position).if_version(key + "at", at.version if at else None)
        batch.put(key + "read", str(read.position)).put(key + "unread", str(len(later)))
        batch.put(key + "mentions", str(sum(user in it.mentions for it in later)))
        batch.append("inbox", json.dumps({"room": read.room, "read": read.position}))
        if read.position > delivered:
            # Deliveries of what has been read already will then do nothing.
            batch.put(key + "at", str(read.position)).put(key + "active", str(read.time_ms))
        try:
            await store.write(home, batch)
            return
        except flotilla.GuardFailed as failure:
            if failure.guard == 0:
                return


async def messages(store: AsyncClient, room: str, first: int, last: int) -> list[Message]:
    found: list[Message] = []
    while first <= last and (records := (await store.read(f"chat/{room}", "messages", start=first)).records):
        found += [Message.parse(room, it.position, it.time_ms, it.value) for it in records if it.position <= last]
        first = records[-1].position + 1
    return found


# The worker.


def delivery(message: Message, user: str) -> tuple[str, Batch]:
    """The guard makes a repeat do nothing. The inbox gets no text, so erasing the message erases all of it."""
    key = f"room/{message.room}/"
    batch = Batch().if_below(key + "at", message.position).put(key + "at", str(message.position))
    batch.put(key + "active", str(message.time_ms))
    batch.append("inbox", json.dumps({"room": message.room, "message": message.position}))
    if user != message.sender:
        batch.increment(key + "unread")
        if user in message.mentions:
            batch.increment(key + "mentions")
    return f"user/{user}", batch


def text(name: bytes) -> str | None:
    """None for a name that `join` cannot have made."""
    try:
        return name.decode()
    except UnicodeDecodeError:
        logging.warning("%r is left out, since it is not UTF-8", name)
        return None


async def members(store: AsyncClient, room: str) -> dict[str, int]:
    """Each with the position after which it joined, or 0 if its key does not say."""
    # A restore brings a room's messages back before its members, and removes this key last.
    while await store.get(f"chat/{room}", "flotilla/restore"):
        logging.warning("waiting until the restore of %r has been finished", room)
        await asyncio.sleep(1)
    return {
        user: int(it.value) if re.fullmatch(rb"\d{1,20}", it.value) else 0
        async for it in store.scan(f"chat/{room}", prefix="member/")
        if (user := text(it.key.removeprefix(b"member/"))) is not None
    }


async def deliver(store: AsyncClient, room: str, queue: list[Message]) -> None:
    """Nobody gets a message before everybody has the last. Otherwise the guard would drop the one that was late."""
    joined_after = await members(store, room)
    for message in queue:
        users = [user for user, position in joined_after.items() if position < message.position]
        while users:
            outcomes = await store.write_many(delivery(message, user) for user in users)
            users = [user for user, outcome in zip(users, outcomes, strict=True) if must_repeat(user, outcome)]
            await asyncio.sleep(RETRY_PAUSE_S if users else 0)


def must_repeat(user: str, outcome: object) -> bool:
    if not isinstance(outcome, flotilla.Error) or isinstance(outcome, flotilla.GuardFailed):
        return False
    logging.warning("a delivery to %r failed: %s", user, outcome)
    # These would fail again for ever, and one spoilt index or impossible name must not stop the others'.
    return outcome.step is None and outcome.reason != "INVALID"


async def work_on(store: AsyncClient, member: AsyncMember, changes: list[Change]) -> None:
    queues = defaultdict[str, list[Message]](list)
    for change in changes:
        room = text(change.partition.removeprefix(b"chat/"))
        if change.kind == "record" and room is not None:
            queues[room].append(Message.parse(room, change.version, change.time_ms, change.value))
        elif change.kind == "missed":
            logging.warning("messages of %r before %d went before they were delivered", room, change.version)
    deliveries = [asyncio.create_task(deliver(store, *it)) for it in queues.items()]
    try:
        while deliveries and (await asyncio.wait(deliveries, timeout=RENEW_EVERY_S))[1]:
            if not await member.renew():
                return
        await asyncio.gather(*deliveries)
        await member.acknowledge()
    finally:
        for task in deliveries:
            task.cancel()


async def work(store: AsyncClient) -> None:
    async with store.group(GROUP, prefix="chat/", log="messages", batch_bytes=4096) as member:
        while True:
            try:
                await work_on(store, member, await anext(member))
            except flotilla.Error as error:
                # A batch that was not acknowledged comes again.
                logging.warning("%s", error)
                await asyncio.sleep(1)


async def main(address: str = "127.0.0.1:7400") -> None:
    async with AsyncClient(address) as store:
        await work(store)


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
