import itertools
import tempfile
import unittest

import flotilla
from flotilla.testing import LocalCluster


class FollowTest(unittest.TestCase):
    def test_a_follow_from_the_end_of_a_log_gives_just_what_is_new(self):
        cluster = LocalCluster()
        self.addCleanup(cluster.close)
        with flotilla.Client(cluster.addrs, timeout=60) as store:
            store.append("room", "log", "old")
            follow = store.follow("room", "log", 1 << 62, heartbeats=True)
            self.assertIsNone(next(follow))
            store.append("room", "log", "new")
            values = (it.value for it in itertools.islice(follow, 60) if it)
            self.assertEqual(next(values, None), b"new")

    def test_a_follower_of_a_dropped_room_gets_the_restored_records_that_it_lacks(self):
        cluster, place = LocalCluster(), tempfile.TemporaryDirectory()
        self.addCleanup(cluster.close)
        self.addCleanup(place.cleanup)
        with flotilla.Client(cluster.addrs, timeout=60) as store:
            positions = [store.append("room", "log", "old") for _ in range(3)]
            cluster.run("backup", place.name)
            store.drop_partition("room")
            follow = store.follow("room", "log", positions[1], heartbeats=True)
            self.assertIsInstance(next(follow), flotilla.Trimmed)
            self.assertIsNone(next(follow))
            cluster.run("restore", place.name, "--partition", "room")
            positions.append(store.append("room", "log", "new"))
            records = (it.position for it in itertools.islice(follow, 60) if it)
            self.assertEqual(list(itertools.islice(records, 3)), positions[1:])

    def test_a_follow_keeps_to_its_names_and_takes_javascripts_largest_number_for_the_end(self):
        cluster = LocalCluster("--nodes", "1")
        self.addCleanup(cluster.close)
        with flotilla.Client(cluster.addrs, timeout=60) as store:
            name = bytearray(b"first")
            follow = store.follow(name, "log", 2**53 - 1, heartbeats=True)
            name[:] = b"other"
            self.assertIsNone(next(follow))
            with self.assertRaisesRegex(flotilla.Error, "a name may have"):
                next(store.follow("room", bytes(17 << 20)))
            for room in "other", "first":
                store.append(room, "log", room)
            self.assertEqual(next((it.value for it in itertools.islice(follow, 30) if it), None), b"first")
