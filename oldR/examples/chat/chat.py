"""A chat service on Flotilla. It keeps no state, so any number of copies can run side by side.

A room is the partition `chat/ROOM`. Its messages are a log, and each member's read cursor is a key
that holds the position of the last message that they have read.
"""

import contextlib
import json
import os
import re
import sys
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit

import flotilla

LOG = "messages"
PAGE = 50


class Room:
    def __init__(self, store, name):
        self.store, self.partition = store, f"chat/{name}"

    def post(self, user, text):
        return self.store.append(self.partition, LOG, json.dumps({"user": user, "text": text}))

    def history(self, before=None):
        page = self.store.read(self.partition, LOG, before=before, limit=PAGE)
        return [message(record) for record in page.records]

    def cursor(self, user):
        """The position that the user has read up to, and the version of that fact."""
        item = self.store.get(self.partition, f"cursor/{user}")
        return (int(item.value), item.version) if item else (0, flotilla.ABSENT)

    def mark_read(self, user, position):
        """The guard keeps a cursor from moving back when two of the user's devices race."""
        while True:
            read_to, version = self.cursor(user)
            if read_to >= position:
                return read_to
            with contextlib.suppress(flotilla.GuardFailed):
                self.store.put(self.partition, f"cursor/{user}", str(position), if_version=version)

    def unread(self, user):
        page = self.store.read(self.partition, LOG, start=self.cursor(user)[0] + 1, limit=PAGE)
        return [message(record) for record in page.records]

    def live(self, after):
        """Yields each message after a position, and None while the room is quiet."""
        for event in self.store.follow(self.partition, LOG, after + 1, heartbeats=True):
            yield message(event) if isinstance(event, flotilla.Record) else None


def message(record):
    return {"position": record.position} | json.loads(record.value)


class Handler(BaseHTTPRequestHandler):
    def route(self):
        url = urlsplit(self.path)
        if not (path := re.fullmatch(r"/rooms/([\w-]+)/(\w+)", url.path)):
            return self.send_error(404)
        room, query = Room(self.server.store, path[1]), dict(parse_qsl(url.query))
        body = self.rfile.read(int(self.headers.get("Content-Length", 0))).decode()
        match self.command, path[2]:
            case "POST", "messages":
                self.reply({"position": room.post(query["user"], body)})
            case "GET", "messages":
                self.reply(room.history(int(query["before"]) if "before" in query else None))
            case "PUT", "cursor":
                self.reply({"position": room.mark_read(query["user"], int(body))})
            case "GET", "unread":
                self.reply(room.unread(query["user"]))
            case "GET", "live":
                # A browser that reconnects sends the id of the last event that it got.
                after = self.headers.get("Last-Event-ID") or room.cursor(query["user"])[0]
                self.send_events(room.live(int(after)))
            case _:
                self.send_error(404)

    def serve(self):
        try:
            self.route()
        except (KeyError, ValueError) as error:
            self.send_error(400, explain=repr(error))
        except flotilla.Error as error:
            self.send_error(400 if error.reason == "INVALID" else 503, explain=str(error))

    do_GET = do_POST = do_PUT = serve

    def begin(self, content_type):
        self.send_response(200)
        self.send_header("Content-Type", content_type)
        self.end_headers()

    def reply(self, value):
        self.begin("application/json")
        self.wfile.write(f"{json.dumps(value)}\n".encode())

    def send_events(self, messages):
        """Server-sent events. The comments between them find out when the reader has left."""
        self.begin("text/event-stream")
        with contextlib.suppress(ConnectionError, flotilla.Error), contextlib.closing(messages):
            for each in messages:
                event = f"id: {each['position']}\ndata: {json.dumps(each)}" if each else ":"
                self.wfile.write(f"{event}\n\n".encode())


def make_server(store, port):
    server = ThreadingHTTPServer(("127.0.0.1", port), Handler)
    server.store = store
    return server


if __name__ == "__main__":
    with flotilla.Client(os.environ.get("FLOTILLA_ADDR", "127.0.0.1:7400")) as client:
        make_server(client, int(sys.argv[1]) if sys.argv[1:] else 8080).serve_forever()
