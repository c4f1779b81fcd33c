import subprocess
import sys
import time
import unittest
from datetime import timedelta

import flotilla
import search
from flotilla.testing import LocalCluster


class SearchTest(unittest.TestCase):
    def setUp(self):
        self.cluster = LocalCluster()
        self.addCleanup(self.cluster.close)
        self.store = flotilla.Client(self.cluster.addrs, timeout=60)
        self.addCleanup(self.store.close)
        self.path = str(self.cluster.dir / "index.db")
        self.index = search.open_index(self.path)
        self.addCleanup(self.index.close)

    def found(self, *words):
        return sorted(text for *_, text in search.find(self.index, words))

    def await_found(self, word, count):
        deadline = time.monotonic() + 60
        while len(self.found(word)) != count:
            self.assertLess(time.monotonic(), deadline, self.found(word))
            time.sleep(0.05)

    def write(self, word):
        """Writes ten texts with the word, and returns what removes all but two, each in another way."""
        store, room = self.store, f"room of {word}"
        for key in ["deleted", "dropped/1", "log"]:
            store.put(room, key, f"{word} key {key}")
        _, erased, replaced, _ = (store.append(room, "log", f"{word} record {it}") for it in range(4))
        for partition, log in [(room, "dropped"), (room, "aged"), (f"hall of {word}", "log")]:
            store.append(partition, log, word)

        def remove():
            store.delete(room, "deleted")
            store.drop_keys(room, "dropped/")
            store.trim(room, "log", erased)
            store.erase(room, "log", erased)
            store.replace(room, "log", replaced, "corrected")
            store.drop_log(room, "dropped")
            store.drop_partition(f"hall of {word}")
            store.set_max_age(room, "aged", timedelta(milliseconds=1))

        return remove

    def test_the_index_forgets_what_is_removed_while_it_runs_and_while_it_is_dead(self):
        remove_pears = self.write("pear")
        command = [sys.executable, "-B", search.__file__, self.path, "--addr", self.cluster.addrs[0]]
        with subprocess.Popen(command) as indexer:
            try:
                self.await_found("pear", 10)
                remove_plums = self.write("plum")
                self.await_found("plum", 10)
                remove_plums()
                self.await_found("plum", 2)
            finally:
                indexer.kill()
        remove_pears()
        subprocess.run([*command, "--once"], check=True)

        self.assertEqual(self.found("pear"), ["pear key log", "pear record 3"])
        self.assertEqual(self.found("plum"), ["plum key log", "plum record 3"])
        self.assertEqual(self.found("corrected"), ["corrected"] * 2)
        self.assertEqual(self.found('pear"', "KEY"), ["pear key log"])
        self.index.execute("INSERT INTO words (words, rank) VALUES ('integrity-check', 1)")
