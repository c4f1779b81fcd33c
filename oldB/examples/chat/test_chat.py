import json
import os
import signal
import threading
import unittest
from urllib.request import Request, urlopen

import chat
import flotilla
from flotilla.testing import LocalCluster


class ChatTest(unittest.TestCase):
    def setUp(self):
        self.cluster = LocalCluster()
        self.addCleanup(self.cluster.close)
        store = flotilla.Client(self.cluster.addrs)
        self.addCleanup(store.close)
        self.server = chat.make_server(store, 0)
        self.addCleanup(self.server.server_close)
        threading.Thread(target=self.server.serve_forever).start()
        self.addCleanup(self.server.shutdown)

    def open(self, method, path, body=""):
        url = f"http://127.0.0.1:{self.server.server_port}/rooms/{path}"
        return urlopen(Request(url, str(body).encode(), method=method), timeout=60)

    def call(self, *request):
        with self.open(*request) as response:
            return json.load(response)

    def say(self, text, room="lobby"):
        return self.call("POST", f"{room}/messages?user=ann", text)["position"]

    def texts(self, path):
        return [message["text"] for message in self.call("GET", path)]

    def test_a_member_catches_up_and_stays_live_across_a_failover(self):
        first, second = self.say("one"), self.say("two")
        self.say("elsewhere", room="galley")
        self.say("three")
        self.assertEqual(self.texts("lobby/messages"), ["one", "two", "three"])
        self.assertEqual(self.texts(f"lobby/messages?before={second}"), ["one"])

        for position in second, first:  # A cursor never moves back.
            self.assertEqual(self.call("PUT", "lobby/cursor?user=bob", position)["position"], second)
        self.assertEqual(self.texts("lobby/unread?user=bob"), ["three"])

        with self.open("GET", "lobby/live?user=bob") as events:
            live = (json.loads(line[5:])["text"] for line in events if line.startswith(b"data:"))
            self.assertEqual(next(live), "three")
            os.kill(self.cluster.leader("chat/lobby")["pid"], signal.SIGKILL)
            self.say("four")
            self.assertEqual(next(live), "four")
