import os
import signal
import time
import unittest
from datetime import datetime, timedelta, timezone

import flotilla
from flotilla import Batch, Get, ReadLog, Scan
from flotilla.testing import LocalCluster


class OperationsTest(unittest.TestCase):
    def setUp(self):
        self.cluster = LocalCluster()
        self.addCleanup(self.cluster.close)
        self.client = flotilla.Client(self.cluster.addrs, timeout=60)
        self.addCleanup(self.client.close)

    def refusal(self, call, *args, **options):
        with self.assertRaises(flotilla.Error) as caught:
            call(*args, **options)
        self.assertNotIsInstance(caught.exception, flotilla.OutcomeUnknown)
        return caught.exception.reason

    def test_a_guard_on_a_number_makes_a_repeat_do_nothing(self):
        def deliver(number):
            batch = Batch().if_below("at", number).put("at", str(number)).increment("unread")
            self.client.write("ann", batch)

        for number in -1, 0, 2**62 - 1, 2**62:
            deliver(number)
            self.assertEqual(self.refusal(deliver, number), "GUARD_FAILED")
        self.assertEqual(self.refusal(deliver, 2**63), "INVALID")
        self.client.put("ann", "at", "soon")
        self.assertEqual(self.refusal(deliver, 5), "NOT_A_COUNTER")
        self.assertEqual(self.client.increment("ann", "unread", 0), 4)

    def test_records_are_dated_edited_and_guarded_by_their_logs_end(self):
        client, monday = self.client, datetime(2024, 1, 1, 9, tzinfo=timezone(timedelta(hours=2)))
        first = client.append("room", "log", "helo", time=monday)
        second = client.append("room", "log", "secret", time=monday + timedelta(days=1))
        self.assertEqual(
            self.refusal(client.append, "room", "log", "", time=monday), "TIME_OUT_OF_ORDER"
        )
        later = client.read_log("room", "log", since=monday + timedelta(hours=1))
        self.assertEqual(later.records, [(second, b"secret")])

        client.replace("room", "log", first, "hello")
        marker = client.erase("room", "log", second)
        self.assertEqual(self.refusal(client.erase, "room", "log", second), "NO_SUCH_RECORD")
        page = client.read("room", "log", limit=2)
        self.assertEqual(page, ([(first, b"hello")], 0, False))
        self.assertEqual((page.end, page.records[0].time), (marker, monday))
        edits = client.read_log("room", "log", start=0, edits=True).records
        self.assertEqual(
            [(record.kind, record.target) for record in edits],
            [("data", 0), ("erased", 0), ("replacement", first), ("erasure", second)],
        )

        for guarded in Batch().if_exists("member"), Batch().if_log_ends_at("log", first):
            reason = self.refusal(client.write, "room", guarded.append("log", "hi"))
            self.assertEqual(reason, "GUARD_FAILED")
        version = client.put("room", "member", "")
        send = Batch().if_exists("member").if_log_ends_at("log", marker)
        # It is large, so that it goes as a unary call.
        client.write("room", send.if_version("member", version).append("log", bytes(200_000)))

        client.put("room", "online", "", ttl=timedelta(milliseconds=1))
        deadline = time.monotonic() + 60
        while client.get("room", "online"):
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.05)

    def test_rooms_are_listed_paged_read_together_and_dropped_though_a_node_dies(self):
        client, rooms = self.client, [b"room/%02d" % number for number in range(30)]
        for room in rooms:
            client.write(room, Batch().append("", "").append("log", room).put("topic", ""))
        pins, batch = [b"pin/%04d" % number for number in range(1500)], Batch()
        for pin in pins:
            batch.put(pin, "")
        client.write(rooms[0], batch)
        client.put("user/1", "name", "")
        os.kill(self.cluster.leader(rooms[0].decode())["pid"], signal.SIGKILL)
        self.assertEqual(sorted(client.partitions("room/")), rooms)
        self.assertEqual(sorted(client.logs(rooms[0])), [b"", b"log"])

        for reverse, limit in (False, 3), (True, 1200), (True, None), (True, 0):
            keys = [it.key for it in client.scan(rooms[0], "pin/", reverse=reverse, limit=limit)]
            self.assertEqual(keys, sorted(pins, reverse=reverse)[:limit])
        others = [Get("user/1", "age"), Get("user/1", "x" * 2000), Scan(rooms[0], limit=1)]
        *pages, absent, failed, items = client.read_many(
            [*(ReadLog(room, "log", limit=1) for room in rooms), *others]
        )
        self.assertEqual([page.records[0].value for page in pages], rooms)
        self.assertEqual((absent, failed.reason, items[0].key), (None, "INVALID", pins[0]))

        client.drop_log(rooms[0], "")
        client.drop_keys(rooms[0], "pin/")
        client.drop_partition(rooms.pop())
        self.assertEqual(list(client.logs(rooms[0])), [b"log"])
        self.assertEqual([item.key for item in client.scan(rooms[0])], [b"topic"])
        self.assertEqual(sorted(client.partitions("room/")), rooms)

    def test_none_is_no_name_or_value(self):
        client = self.client
        client.put("room", "topic", "Boats")
        for call, *args in (
            (client.drop_keys, "room", None),
            (client.drop_log, "room", None),
            (client.drop_partition, None),
            (client.put, "room", "topic", None),
            (client.get, "room", None),
        ):
            self.assertRaisesRegex(TypeError, "not NoneType", call, *args)
        self.assertEqual(client.get("room", "topic").value, b"Boats")

    def test_a_scan_among_many_reads_is_whole(self):
        keys, batch = [b"member/%04d" % number for number in range(1500)], Batch()
        for key in keys:
            batch.put(key, "")
        self.client.write("room", batch)
        (items,) = self.client.read_many([Scan("room", "member/")])
        self.assertEqual([item.key for item in items], keys)
