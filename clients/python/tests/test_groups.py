import time
import unittest

import flotilla
from flotilla.testing import LocalCluster


def next_values(member):
    return next([it.value for it in changes] for changes in member if changes)


class GroupsTest(unittest.TestCase):
    def test_a_member_is_given_what_it_has_not_acknowledged_and_outlives_its_node(self):
        cluster = LocalCluster()
        self.addCleanup(cluster.close)
        store = flotilla.Client(cluster.addrs, timeout=60)
        self.addCleanup(store.close)
        store.append("chat/a", "messages", "old")
        with store.group("push", prefix="chat/", log="messages", from_now=True, member="ada") as member:
            self.assertEqual(next(member), [])
            store.append("chat/a", "messages", "new")
            self.assertEqual([next_values(member), next_values(member)], [[b"new"], [b"new"]])
            self.assertEqual([member.renew(), member.acknowledge(), member.acknowledge()], [True, True, False])
            [group] = store.groups()
            self.assertEqual((group[:3], group.members[0].name), (("push", b"chat/", b"messages"), "ada"))
            with self.assertRaisesRegex(flotilla.Error, "has members"):
                store.delete_group("push")
            with self.assertRaisesRegex(flotilla.Error, "was made for the prefix"):
                next(store.group("push"))

            store.reset_group("push", from_now=True)
            cluster.pause(next(it for it in cluster.nodes if it["id"] == group.members[0].node))
            store.append("chat/a", "messages", "later")
            self.assertEqual(next_values(member), [b"later"])
            cluster.resume()
        # The node that was paused may still take a join that had been given up.
        deadline = time.monotonic() + 60
        while True:
            try:
                self.assertTrue(store.delete_group("push"))
                break
            except flotilla.Error:
                self.assertLess(time.monotonic(), deadline)
                time.sleep(0.1)
        self.assertFalse(store.delete_group("other"))

    def test_a_worker_that_comes_back_late_gets_a_batch_that_it_can_acknowledge(self):
        cluster = LocalCluster()
        self.addCleanup(cluster.close)
        with flotilla.Client(cluster.addrs, timeout=60) as store, store.group("push", from_now=True) as member:
            next(member)
            member.acknowledge()
            store.append("chat/a", "messages", "new")
            deadline = time.monotonic() + 60
            while any(it.members for it in store.groups()):
                self.assertLess(time.monotonic(), deadline)
                time.sleep(0.1)
            next(member)
            self.assertTrue(member.acknowledge())

    def test_one_of_many_batches_fails_by_itself_and_names_its_step(self):
        cluster = LocalCluster()
        self.addCleanup(cluster.close)
        with flotilla.Client(cluster.addrs, timeout=60) as store:
            store.put("user/7", "unread", "no number")
            batches = [flotilla.Batch().if_below("at", 1).increment("own", it).increment("unread") for it in range(1500)]
            outcomes = store.write_many((f"user/{at}", it) for at, it in enumerate(batches))
        failure = outcomes.pop(7)
        self.assertEqual((failure.reason, failure.step), ("NOT_A_COUNTER", 2))
        self.assertEqual([it[0].counter for it in outcomes], [it for it in range(1500) if it != 7])
