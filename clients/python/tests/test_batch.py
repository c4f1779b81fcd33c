"""What a batch sends. Its parts can be handed to plain stubs."""

import json
import unittest
from datetime import datetime, timedelta, timezone
from pathlib import Path

from flotilla import Batch, Error
from flotilla.v1 import store_pb2 as pb


class BatchTest(unittest.TestCase):
    def test_guards_on_versions_fit_a_plain_batch_request(self):
        batch = Batch().if_version("topic", 7).put("topic", "Boats")
        request = pb.BatchRequest(guards=batch.guards, mutations=batch.mutations)
        self.assertEqual(list(request.guards), [pb.Guard(key=b"topic", version=7)])

    def test_ages_and_ttls_are_sent_as_by_every_other_client(self):
        cases = json.loads((Path(__file__).parents[2] / "durations.json").read_text())["cases"]
        longest = {"micros": timedelta.max // timedelta.resolution, "age_ms": 864 * 10**14, "ttl_ms": 864 * 10**14}
        sent = {
            "age_ms": lambda span: Batch().set_max_age("log", span).mutations[0].max_age_ms,
            # A node refuses 0.
            "ttl_ms": lambda span: Batch().put("key", "", ttl=span).mutations[0].put_with_ttl.ttl_ms or None,
        }
        for case in [*cases, longest]:
            for field, send in sent.items():
                with self.subTest(case=case, field=field):
                    try:
                        self.assertEqual(send(timedelta(microseconds=case["micros"])), case[field])
                    except Error as error:
                        self.assertEqual((error.reason, None), ("INVALID", case[field]))

    def test_times_are_sent_as_by_every_other_client(self):
        for case in json.loads((Path(__file__).parents[2] / "durations.json").read_text())["times"]:
            time = datetime.fromtimestamp(0, timezone.utc) + timedelta(microseconds=case["micros"])
            self.assertEqual(Batch().append("log", "", time=time).mutations[0].append_at.time_ms, case["time_ms"])
