import asyncio
import random
import signal
import subprocess
import sys
import time
import unittest

import flotilla
import inbox
from flotilla.testing import LocalCluster

USERS = [f"u{it}" for it in range(20)]


class InboxTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        self.cluster = LocalCluster()
        self.addCleanup(self.cluster.close)
        self.store = await self.enterAsyncContext(flotilla.AsyncClient(self.cluster.addrs, timeout=60))

    def start_worker(self):
        worker = subprocess.Popen([sys.executable, "-B", inbox.__file__, ",".join(self.cluster.addrs)])
        self.addCleanup(worker.wait)
        self.addCleanup(worker.kill)
        return worker

    async def await_events(self, user, count):
        deadline, events, token = time.monotonic() + 90, [], 0
        while len(events) < count:
            self.assertLess(time.monotonic(), deadline, events)
            more, token = await inbox.sync(self.store, user, token)
            events += more
            await asyncio.sleep(0 if more else 0.02)
        return events

    async def badges(self, user):
        return {it.name: (it.unread, it.mentions) for it in await inbox.rooms(self.store, user)}

    async def test_badges_and_inboxes_are_exact_though_workers_are_killed_and_paused(self):
        dice, rooms, posted = random.Random(1), [f"r{it}" for it in range(6)], []
        await asyncio.gather(*(inbox.join(self.store, room, user) for room in rooms for user in USERS))
        workers = [self.start_worker() for _ in range(2)]
        for turn in range(3):
            for _ in range(40):
                room, sender, mentioned = dice.choice(rooms), dice.choice(USERS), dice.choice(USERS)
                posted.append((room, await inbox.post(self.store, room, sender, f"hi @{mentioned}"), sender, mentioned))
            await self.await_events(USERS[0], 40 * turn + 5)
            workers[turn].send_signal(signal.SIGSTOP if turn == 1 else signal.SIGKILL)
            workers.append(self.start_worker())
        await self.await_events(USERS[0], len(posted))
        workers[1].send_signal(signal.SIGCONT)
        await asyncio.sleep(0.02)
        posted.append(("r3", await inbox.post(self.store, "r3", "u0", "bye"), "u0", None))

        for user in USERS:
            events = await self.await_events(user, len(posted))
            for room in rooms:
                own = [it for it in posted if it[0] == room]
                self.assertEqual([it["message"] for it in events if it["room"] == room], [it[1] for it in own])
                unread = [it for it in own if it[2] != user]
                self.assertEqual((await self.badges(user))[room], (len(unread), sum(it[3] == user for it in unread)))
            self.assertEqual((await inbox.rooms(self.store, user))[0].name, "r3")

    async def test_a_message_waits_until_the_one_before_has_reached_everybody(self):
        store, write_many, failed = self.store, self.store.write_many, []

        async def fail_once_for_bob(writes):
            writes = list(writes)
            if failed:
                return await write_many(writes)
            failed.append(flotilla.Overloaded("requests"))
            return [*await write_many(writes[:1]), failed[0]]

        for user in ["ann", "bob"]:
            await inbox.join(store, "lobby", user)
        positions = [await inbox.post(store, "lobby", "ann", text) for text in ["one", "two"]]
        store.write_many = fail_once_for_bob
        with self.assertLogs(level="WARNING"):
            await inbox.deliver(store, "lobby", await inbox.messages(store, "lobby", 0, positions[-1]))
        self.assertEqual([it["message"] for it in await self.await_events("bob", 2)], positions)

    async def test_reading_leaves_exact_badges_whether_it_is_ahead_of_the_deliveries_or_behind(self):
        store = self.store
        for user in ["ann", "early", "late"]:
            await inbox.join(store, "lobby", user)
        for text in ["@early @late", "two", "@early @late", "four"]:
            last = await inbox.post(store, "lobby", "ann", text)
        await inbox.join(store, "lobby", "new")
        queue = await inbox.messages(store, "lobby", 0, last)
        await inbox.mark_read(store, "early", queue[1])
        for _ in range(2):
            await inbox.deliver(store, "lobby", queue)
        for message in [queue[1], queue[0]]:
            await inbox.mark_read(store, "late", message)
        badges = [await self.badges(user) for user in ["ann", "early", "late", "new"]]
        self.assertEqual(badges, [{"lobby": (0, 0)}, {"lobby": (2, 1)}, {"lobby": (2, 1)}, {}])

        _, token = await inbox.sync(store, "late", 0)
        await inbox.mark_read(store, "late", queue[3])
        await store.trim("user/late", "inbox", 1 << 62)
        self.assertIsNone(await inbox.sync(store, "late", token))

    async def test_a_phone_whose_inbox_was_empty_is_told_of_the_next_trim(self):
        for _ in range(2):
            events, token = await inbox.sync(self.store, "bob", 0)
            self.assertEqual((events, await inbox.sync(self.store, "bob", token)), ([], ([], token)))
            position = await self.store.append("user/bob", "inbox", "{}")
            await self.store.trim("user/bob", "inbox", position + 1)
            self.assertIsNone(await inbox.sync(self.store, "bob", token))

    async def test_messages_reach_members_whose_keys_a_restore_brings_back_after_them(self):
        store = self.store
        await inbox.join(store, "lobby", "bob")
        position = await inbox.post(store, "lobby", "bob", "hi")
        key = await store.get("chat/lobby", "member/bob")
        await store.write("chat/lobby", flotilla.Batch().delete(key.key).put("flotilla/restore", ""))
        delivery = asyncio.create_task(inbox.deliver(store, "lobby", await inbox.messages(store, "lobby", 0, position)))
        await asyncio.wait([delivery], timeout=0.3)
        await store.write("chat/lobby", flotilla.Batch().put(key.key, key.value).delete("flotilla/restore"))
        await delivery
        self.assertEqual(await self.badges("bob"), {"lobby": (0, 0)})

    async def test_impossible_names_and_records_stop_no_worker(self):
        store, long = self.store, b"chat/" + b"x" * 1015
        with self.assertRaises(ValueError):
            await inbox.join(store, "x" * 1015, "bob")
        for room in [long, b"chat/" + b"\xff" * 1000, b"chat/nested"]:
            batch = flotilla.Batch().put("member/bob", "").put(b"member/\xff", "")
            await store.write(room, batch.append("messages", "[" * 200_000))
        self.start_worker()
        await self.await_events("bob", 1)
        since = time.monotonic()
        while (await store.groups())[0].lag.total_seconds() > time.monotonic() - since:
            self.assertLess(time.monotonic(), since + 60, "the group has stopped")
            await asyncio.sleep(0.1)
