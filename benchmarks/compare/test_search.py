import subprocess
import sys
import tempfile
import unittest
from argparse import Namespace

from fsyncs import check_fsyncs
from search import MOST_WRITES, Step, Stepper, find_rate, highest_held, step_of
from system import System

NODE = """
import os, sys, tempfile
with tempfile.TemporaryFile() as file:
    print(flush=True)
    for count in sys.stdin:
        for _ in range(int(count)):
            os.fdatasync(file.fileno())
        print(flush=True)
"""


def report(rate, acked, *p99s):
    return {"offered_writes_per_s": rate, "writes_per_s": acked, "errors": 0, "servers": None,
            "windows": [{"write_p99_ms": p99} for p99 in p99s]}


def found(first_rate, peak, is_fast):
    best = highest_held(find_rate(first_rate, lambda rate: Step(rate, rate, min(rate, peak), 5 if is_fast(rate) else 50, 0)))
    return best and best.rate


class Fake(System):
    """Takes 1,000 writes/s at most. Each of its nodes syncs every write."""

    def __init__(self, options=None, syncing_nodes=0):
        super().__init__(options, 1)
        self.syncing_nodes, self.starts, self.nodes = syncing_nodes, 0, []

    def start(self):
        self.starts += 1
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        self.nodes = [self.stack.enter_context(subprocess.Popen([sys.executable, "-c", NODE], **pipes))
                      for _ in range(self.syncing_nodes)]
        self.pids = [node.pid for node in self.nodes if node.stdout.readline()]

    def load(self, rate, warmup_s, duration_s):
        for node in self.nodes:
            print(rate * duration_s, file=node.stdin, flush=True)
            node.stdout.readline()
        return report(rate, min(rate, 1000), 1)

    def choose_victim(self):
        return self.pids[0]


class SearchTest(unittest.TestCase):
    def test_the_search_ends_within_a_sixteenth_of_the_limit_from_above_or_below(self):
        for first_rate in 1_000, 49_000, 200_000:
            self.assertAlmostEqual(found(first_rate, 80_000, lambda rate: rate <= 50_000), 48_500, delta=1_500)

    def test_the_search_climbs_past_rates_that_miss(self):
        self.assertGreater(found(1_000, 80_000, lambda rate: 20_000 < rate <= 50_000), 47_000)

    def test_the_search_finds_nothing_if_no_rate_holds(self):
        self.assertIsNone(found(1_000, 80_000, lambda rate: False))

    def test_one_slow_window_or_one_error_spoils_a_step(self):
        self.assertTrue(step_of(100, report(100, 100, 3, 25)).held)
        self.assertFalse(step_of(100, report(100, 100, 3, 26, 3)).held)
        self.assertFalse(step_of(100, report(100, 100, 3) | {"errors": 1}).held)

    def test_a_system_is_emptied_after_an_overload_and_before_it_grows_too_large(self):
        with tempfile.TemporaryFile("w") as log:
            system = Fake(Namespace(dir="/proc", log=log))
            stepper, emptied = Stepper(system), []
            for rate, duration_s in (1000, 1), (2000, 1), (1000, 1), (1000, 1), (1000, MOST_WRITES // 1000):
                stepper.step(rate, duration_s)
                emptied.append(system.starts)
        self.assertEqual(emptied, [0, 0, 1, 1, 2])

    def test_a_claim_to_sync_passes_only_if_two_nodes_sync_each_write(self):
        for nodes in 1, 2:
            figures = check_fsyncs(Fake(syncing_nodes=nodes))
            if "Operation not permitted" in figures.get("failed", ""):
                self.skipTest(figures["failed"])
            self.assertEqual((figures["fsyncs_per_lone_write"], "failed" in figures), (nodes, nodes < 2))
