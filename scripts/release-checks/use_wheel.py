"""Writes, follows, reads and trims a room through the installed wheel."""

import os
import sys

import flotilla

assert flotilla.__file__.startswith(sys.prefix), "this is not the installed client"
with flotilla.Client(os.environ["FLOTILLA_ADDR"]) as client:
    positions = [client.append("python", "messages", f"message {n}") for n in range(100)]
    followed = client.follow("python", "messages", positions[0])
    for n, (position, record) in enumerate(zip(positions, followed, strict=False)):
        assert record == flotilla.Record(position, f"message {n}".encode())
    client.trim("python", "messages", positions[90])
    assert [record.position for record in client.read("python", "messages").records] == positions[90:]
print("100 messages written, followed and trimmed")
