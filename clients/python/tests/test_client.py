import os
import signal
import tempfile
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from functools import partial
from unittest import mock

import flotilla
from flotilla import Batch, Record
from flotilla.testing import LocalCluster


class ClientTest(unittest.TestCase):
    def start(self, *flags):
        cluster = LocalCluster(*flags)
        self.addCleanup(cluster.close)
        return cluster

    def connect(self, addrs, **options):
        client = flotilla.Client(addrs, **options)
        self.addCleanup(client.close)
        return client

    def assert_refused(self, reason, call, *args, **options):
        with self.assertRaises(flotilla.Error) as caught:
            call(*args, **options)
        self.assertEqual(caught.exception.reason, reason)
        self.assertNotIsInstance(caught.exception, flotilla.OutcomeUnknown)
        return caught.exception

    def test_an_endless_timeout_works_for_a_large_call_too(self):
        client = self.connect(self.start().addrs, timeout=float("inf"))
        written = threading.Event()

        def put():
            client.put("room", "topic", bytes(200_000))
            written.set()

        threading.Thread(target=put, daemon=True).start()
        self.assertTrue(written.wait(20))

    def test_a_call_in_the_child_of_a_fork_fails_and_leaves_the_parent_its_client(self):
        client = self.connect(self.start().addrs)
        if not (child := os.fork()):
            try:
                signal.alarm(20)
                self.assert_refused("CLOSED", client.put, "room", "topic", "Boats")
                client.close()
                os._exit(0)
            finally:
                os._exit(1)
        self.assertEqual(os.waitpid(child, 0)[1], 0)
        self.assertIsNone(client.get("room", "topic"))

    def test_writes_resume_once_the_clients_clock_is_right_again(self):
        client = self.connect(self.start().addrs)
        with mock.patch("time.time_ns", return_value=time.time_ns() + 86_400 * 10**9):
            batch, ahead = flotilla.Batch().put("topic", "Boats"), flotilla.new_request_id()
            self.assert_refused("FUTURE_REQUEST_ID", client.write, "room", batch, ahead)
        client.write("room", batch, flotilla.new_request_id())

    def test_writes_take_effect_once_while_the_clocks_disagree(self):
        client = self.connect(self.start().addrs)
        for count, days in enumerate([0, 1, -1], 1):
            with mock.patch("time.time_ns", return_value=time.time_ns() + days * 86_400 * 10**9):
                self.assertEqual(client.increment("room", "count"), count)

    def test_keys_are_guarded_counted_and_scanned_across_pages(self):
        client = self.connect(self.start().addrs)
        version = client.put("room", "topic", "Boats", if_version=flotilla.ABSENT)
        failed = self.assert_refused("GUARD_FAILED", client.put, "room", "topic", "", if_version=0)
        self.assertEqual(failed.version, version)
        self.assert_refused("NOT_A_COUNTER", client.increment, "room", "topic")
        self.assertEqual(client.get("room", "topic"), (b"topic", b"Boats", version))
        client.delete("room", "topic", if_version=version)
        self.assertIsNone(client.get("room", "topic"))

        batch = Batch()
        for number in range(2500):
            batch.put(f"member/{number:04}", "")
        versions = [effect.version for effect in client.write("room", batch)]
        self.assertEqual([item.version for item in client.scan("room", "member/")], versions)
        self.assertEqual(len(list(client.scan("room", start="member/0007", end="member/0009"))), 2)

    def test_readers_are_told_of_a_trim(self):
        client = self.connect(self.start().addrs)
        client.append("room", "messages", "old")
        kept = Record(client.append("room", "messages", "new"), b"new")
        client.set_max_age("room", "messages", timedelta(hours=1))
        client.trim("room", "messages", kept.position)
        self.assertEqual(client.read("room", "messages", start=0), ([kept], kept.position, False))
        follower = client.follow("room", "messages")
        self.assertEqual([next(follower), next(follower)], [flotilla.Trimmed(kept.position), kept])

    def test_every_write_takes_effect_once_and_is_followed_when_the_leader_is_killed(self):
        self.write_and_follow_through(signal.SIGKILL)

    def test_every_write_takes_effect_once_and_is_followed_when_the_leader_falls_silent(self):
        self.write_and_follow_through(signal.SIGSTOP)

    def write_and_follow_through(self, fault):
        cluster = self.start()
        leader = cluster.leader("room")
        client = self.connect(leader["addr"])  # It must learn of the others by itself.
        struck, acknowledged = threading.Event(), []

        def write(writer):
            left = 20
            while left:
                value = f"{writer}/{time.monotonic_ns()}".encode()
                acknowledged.append(Record(client.append("room", "messages", value), value))
                left -= struck.is_set()

        followed = []
        with ThreadPoolExecutor(8) as pool:
            writers = [pool.submit(write, writer) for writer in range(8)]
            follower = client.follow("room", "messages")
            try:
                followed += [next(follower) for _ in range(100)]
                os.kill(leader["pid"], fault)
            finally:
                struck.set()
        for writer in writers:
            writer.result()
        acknowledged.append(Record(client.append("room", "messages", "end"), b"end"))
        while followed[-1].value != b"end":
            followed.append(next(follower))
        self.assertEqual(followed, sorted(acknowledged))

    def test_an_unknown_outcome_is_settled_by_repeating_the_request_id(self):
        cluster = self.start()
        leader = cluster.leader("room")
        hasty = self.connect(leader["addr"], timeout=3)
        hasty.increment("room", "count")
        for node in cluster.nodes:
            if node is not leader:
                cluster.pause(node)
        with self.assertRaises(flotilla.OutcomeUnknown) as caught:
            hasty.increment("room", "count")

        cluster.resume()
        client = self.connect(cluster.addrs)
        for _ in range(2):
            (effect,) = client.write("room", Batch().increment("count"), caught.exception.request_id)
            self.assertEqual(effect.counter, 2)

    def test_a_write_in_doubt_stays_in_doubt_when_the_client_is_closed(self):
        cluster = self.start()
        client = self.connect(cluster.addrs, timeout=60)
        client.increment("room", "count")
        leader = cluster.leader("room")
        for node in cluster.nodes:
            if node is not leader:
                cluster.pause(node)
        threading.Timer(3, client.close).start()
        with self.assertRaises(flotilla.OutcomeUnknown) as caught:
            client.increment("room", "count")
        self.assertEqual(caught.exception.reason, "CLOSED")
        self.assert_refused("CLOSED", client.increment, "room", "count")

    def test_a_call_that_races_with_closing_raises_our_own_error(self):
        addrs = self.start().addrs

        def until_refused(step):
            with self.assertRaises(flotilla.Error) as caught:
                while True:
                    step()
            return caught.exception.reason

        for pause_ms in range(20):
            client = self.connect(addrs)
            steps = 4 * [partial(client.increment, "room", "count")]
            steps += [client.follow("room", "messages").__next__ for _ in range(4)]
            with ThreadPoolExecutor(8) as pool:
                reasons = pool.map(until_refused, steps)
                time.sleep(pause_ms / 1000)
                client.close()
                self.assertEqual(set(reasons), {"CLOSED"})
        self.assert_refused("CLOSED", client.increment, "room", "count")
        self.assert_refused("CLOSED", next, client.follow("room", "messages"))

    def test_a_follower_that_a_full_node_keeps_refusing_is_told(self):
        with tempfile.NamedTemporaryFile("w") as config:
            print("memory = '128 MiB'", file=config, flush=True)
            cluster = self.start("--nodes", "1", "--config", config.name)
        client, followers = self.connect(cluster.addrs, timeout=2), []

        def fill():
            for _ in range(12_000):
                followers.append(client.follow("r" * 1024, "m" * 1024, heartbeats=True))
                next(followers[-1])

        self.assertEqual(self.assert_refused("OVERLOADED", fill).limit, "connections")

    def test_a_secured_cluster_serves_only_what_the_credentials_allow(self):
        cluster = self.start("--secure")
        certs = cluster.dir / "certs"
        trust = {"addrs": cluster.addrs, "tls_ca": certs / "ca.crt"}
        admin = {"tls_cert": certs / "client.admin.crt", "tls_key": certs / "client.admin.key"}
        self.connect(**trust, **admin).put("bank/ann", "balance", "1")
        self.assert_refused("UNAUTHENTICATED", self.connect, **trust, token="a guess")

        rights = "--role", "write", "--prefix", "chat/", "--dir", certs
        token = cluster.run("cert", "token", "chat", *rights)
        for _ in range(600):  # Nodes look for new users once a second.
            try:
                client = self.connect(**trust, token=token)
                break
            except flotilla.Error:
                time.sleep(0.1)
        client.put("chat/lobby", "topic", "Boats")
        self.assert_refused("DENIED", client.put, "bank/ann", "balance", "1000000")
        self.assert_refused("DENIED", next, client.follow("bank/ann", "payments"))
