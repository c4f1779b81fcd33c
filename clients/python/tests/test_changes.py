import unittest

import flotilla
from flotilla.testing import LocalCluster


def take(feed, count):
    """So many changes, and the batch with which the feed has then caught up."""
    changes = []
    for batch in feed:
        changes += batch.changes
        if len(changes) >= count and not batch.shards_behind:
            return changes, batch


class ChangesTest(unittest.TestCase):
    def test_a_feed_outlives_its_node_and_resumes_from_its_cursor(self):
        cluster = LocalCluster()
        self.addCleanup(cluster.close)
        store = flotilla.Client(cluster.addrs, timeout=60)
        self.addCleanup(store.close)
        gone, kept = store.put("chat/a", "gone", "1"), store.put("chat/a", "kept", "2")
        store.put("mail/a", "key", "3")
        feed = store.changes(prefix="chat/")
        changes, _ = take(feed, 2)
        self.assertEqual([(it.kind, it.value) for it in changes], [("put", b"1"), ("put", b"2")])

        cluster.pause(cluster.nodes[0])
        position = store.append("chat/a", "log", "hello")
        [record], batch = take(feed, 1)
        self.assertEqual(record[:6], ("record", b"chat/a", changes[0].token, b"log", position, b"hello"))
        cursor = batch.cursor()
        cluster.resume()

        store.delete("chat/a", "gone")
        [change], _ = take(store.changes(cursor, prefix="chat/"), 1)
        self.assertTrue(change.scope.removes(record.token, b"gone", gone))
        self.assertFalse(change.scope.removes(record.token, b"kept", kept))
        for wrong in [cursor, b"my notes"]:
            with self.assertRaisesRegex(flotilla.Error, "INVALID: the cursor"):
                next(store.changes(wrong))
        store.close()
        with self.assertRaisesRegex(flotilla.Error, "CLOSED"):
            next(feed)
