"""The search of the shapes, and their tables. Nothing here starts a store."""

import unittest
from collections import defaultdict

from ladder import find_holding_rate
from search import Step
from shape_tables import rates_table
from time_spent import summarize


def store(holds, serves, spoiled=()):
    """Returns how to try a rate, and the rates that were tried."""
    tried = []

    def try_rate(rate):
        tried.append(rate)
        return Step(rate, rate, min(rate, serves), 10 if rate <= holds and rate not in spoiled else 100, 0)

    return try_rate, tried


class Ladder(unittest.TestCase):
    def test_it_climbs_past_one_spoiled_step_and_whole_runs_come_down_until_one_holds(self):
        (step, steps), (whole, runs) = store(2000, 9000, spoiled=[1250]), store(1300, 9000)
        find_holding_rate(1000, step, whole, most_runs=5)
        self.assertEqual(steps, [1000, 1250, 1560, 1950, 2440, 3050])
        self.assertEqual(runs, [1950, 1560, 1250])

    def test_it_stops_climbing_when_the_store_falls_behind_and_goes_down_if_nothing_held(self):
        (step, steps), (whole, runs) = store(700, 800), store(0, 800)
        find_holding_rate(1000, step, whole, most_runs=2)
        self.assertEqual((steps, runs), ([1000, 800, 640], [640, 512]))


class Tables(unittest.TestCase):
    def test_only_a_whole_run_that_held_is_shown_as_holding(self):
        def result(*runs):
            figures = [{"rate": rate, "held": held, "windows_missed": 2, "windows": 6, "errors": 0} for rate, held in runs]
            return {"shape": "crowd", "system": "new", "preload_s": 0, "steps": [{"rate": 9000, "held": True}], "runs": figures}

        row = rates_table([result((5000, False), (4000, True)), result((5000, False)), result()]).splitlines()[2]
        self.assertIn("| 4,000; none; failed | 5,000 in 2 of 6; 5,000 in 2 of 6; failed |", row)

    def test_the_slow_seconds_are_set_beside_what_the_nodes_did_in_them(self):
        seconds = [(100.0 + n, defaultdict(float, {"seconds": 1, "cores": 6, "engine user": 3 * (n == 12)})) for n in range(30)]
        periods = [{"start_s": n, "writes_by_ms": {"2": 1000, "40": 200 * (n == 7)}} for n in range(20)]
        spent = summarize(seconds, {"started_unix_ms": 105_000, "write_p99_ms": 30, "seconds": periods})
        self.assertEqual((spent["tail_in_slow"], spent["slow"]["engine"], spent["whole"]["engine"]), (100, 50, 2.5))
