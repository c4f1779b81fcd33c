"""What the client makes of each reason that a node may give."""

import json
import unittest
from pathlib import Path

from flotilla.errors import FINAL, RECORDED, exception_for, may_pass
from flotilla.v1 import store_pb2 as pb


class ReasonsTest(unittest.TestCase):
    def test_each_reason_means_what_it_does_to_every_other_client(self):
        for case in json.loads((Path(__file__).parents[2] / "reasons.json").read_text())["cases"]:
            reason = dict(pb.Error.Reason.items()).get(case["reason"], 99)
            found = reason not in FINAL, may_pass(exception_for(pb.Error(reason=reason), "")), reason in RECORDED
            self.assertEqual(found, (case["retried"], case["retried"], case["ends_doubt"]), case)
