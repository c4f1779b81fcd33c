"""Three real nodes for a test: yours, or this package's."""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any


class LocalCluster:
    """Runs `flotilla local` with `flags`, until closed. The binary is $FLOTILLA_BIN, or on the PATH."""

    def __init__(self, *flags: str):
        self.binary = os.environ.get("FLOTILLA_BIN", "flotilla")
        self.nodes: list[dict[str, Any]] = []
        for _ in range(5):  # The ports may be taken.
            if self._start(random.randrange(20000, 32000, 6), flags):
                self.addrs = [node["addr"] for node in self.nodes]
                return
            self.close()
        raise RuntimeError("the cluster did not start")

    def _start(self, port: int, flags: tuple[str, ...]) -> bool:
        self.dir = Path(tempfile.mkdtemp(prefix="flotilla-"))
        command = [self.binary, "local", "--dir", str(self.dir), "--shards", "8"]
        self._local = subprocess.Popen([*command, "--port", str(port), *flags])
        while not (manifest := self.dir / "cluster.json").exists():
            if self._local.poll() is not None:
                return False
            time.sleep(0.02)
        self.nodes = json.loads(manifest.read_text())["nodes"]
        return True

    def close(self) -> None:
        self.resume()
        self._local.terminate()
        self._local.wait()
        shutil.rmtree(self.dir)

    def run(self, *args: str) -> str:
        """Runs a `flotilla` command, and returns what it printed."""
        environment = os.environ | {"FLOTILLA_ADDR": ",".join(self.addrs)}
        return subprocess.check_output([self.binary, *args], env=environment, text=True).strip()

    def leader(self, partition: str) -> dict[str, Any]:
        """The entry of `nodes` that leads the partition, with its `addr` and `pid`."""
        leader = json.loads(self.run("locate", partition, "--json"))["leader"]
        return next(node for node in self.nodes if node["id"] == leader)

    def pause(self, node: dict[str, Any]) -> None:
        """Sends SIGSTOP, and waits for it to take hold: the node serves until then."""
        os.kill(node["pid"], signal.SIGSTOP)
        state = ["ps", "-o", "state=", "-p", str(node["pid"])]
        while not subprocess.check_output(state).strip().startswith(b"T"):
            time.sleep(0.001)

    def resume(self) -> None:
        """Wakes any node that was sent SIGSTOP."""
        for node in self.nodes:
            with contextlib.suppress(ProcessLookupError):
                os.kill(node["pid"], signal.SIGCONT)
