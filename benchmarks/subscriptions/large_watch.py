"""Watches a room's members while its leader is killed, and prints what the watch was sent and how late the next change came.

large_watch.py [FLOTILLA [MEMBERS]], with clients/python in PYTHONPATH.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from datetime import timedelta
from pathlib import Path

import flotilla

PER_BATCH = 500


def measure(binary: str, members: int, listing: Path) -> dict[str, float]:
    nodes = json.loads(listing.read_text())["nodes"]
    addrs = ",".join(node["addr"] for node in nodes)
    with flotilla.Client(addrs, timeout=60) as client:
        for first in range(0, members, PER_BATCH):
            batch = flotilla.Batch()
            for member in range(first, first + PER_BATCH):
                batch.put(f"member/{member}", "joined")
            client.write("room", batch)
        client.put("room", "online/ann", "", ttl=timedelta(hours=1))
        events = iter(client.watch("room", "member/", prefix=True))
        while not isinstance(next(events), flotilla.CaughtUp):
            pass
        located = subprocess.run(
            [binary, "locate", "room", "--json", f"--addr={addrs}"],
            capture_output=True,
            check=True,
        )
        os.kill(
            next(
                node["pid"]
                for node in nodes
                if node["id"] == json.loads(located.stdout)["leader"]
            ),
            signal.SIGKILL,
        )
        client.delete("room", "member/0")
        client.put("room", "member/new", "joined")
        written_at, sent = time.monotonic(), 0
        has_change = has_caught_up = False
        while not (has_change and has_caught_up):
            event, sent = next(events), sent + 1
            has_change |= (
                isinstance(event, flotilla.Item) and event.key == b"member/new"
            )
            has_caught_up |= isinstance(event, flotilla.CaughtUp)
        return {
            "members": members,
            "events": sent,
            "late_s": round(time.monotonic() - written_at, 2),
        }


def main(binary: str = "target/release/flotilla", members: str = "200000") -> None:
    with tempfile.TemporaryDirectory(dir="target") as folder:
        listing = Path(folder) / "cluster.json"
        with subprocess.Popen(
            [binary, "local", f"--dir={folder}", "--shards=8", "--port=7600"],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        ) as local:
            try:
                while not listing.exists() and local.poll() is None:
                    time.sleep(0.05)
                print(json.dumps(measure(binary, int(members), listing)))
            finally:
                local.terminate()


if __name__ == "__main__":
    main(*sys.argv[1:])
