"""A batch's parts can be handed to plain stubs."""

import unittest

from flotilla import Batch
from flotilla.v1 import store_pb2 as pb


class BatchTest(unittest.TestCase):
    def test_guards_on_versions_fit_a_plain_batch_request(self):
        batch = Batch().if_version("topic", 7).put("topic", "Boats")
        request = pb.BatchRequest(guards=batch.guards, mutations=batch.mutations)
        self.assertEqual(list(request.guards), [pb.Guard(key=b"topic", version=7)])
