"""Runs benchmarks/floor beside a case, on the same disk."""

import contextlib
import json
import subprocess
import tempfile
from argparse import Namespace
from collections.abc import Callable
from pathlib import Path

from cluster import NODES
from system import Figures


def beside_floor(binary: Path, case: Callable[[Namespace], Figures], options: Namespace) -> Figures:
    """Adds the floor's figures to the case's. Its windows go to the log."""
    with contextlib.ExitStack() as stack:
        def start(*words: str) -> subprocess.Popen[str]:
            process = stack.enter_context(subprocess.Popen([binary, *words], stdout=subprocess.PIPE, stderr=options.log, text=True))
            stack.callback(process.kill)
            return process

        directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="floor-", dir=options.dir))
        servers = [start("serve", "127.0.0.1:0", directory) for _ in range(NODES)]
        probe = start("probe", "0", ",".join(server.stdout.readline().strip() for server in servers if server.stdout))
        figures = case(options)
        probe.terminate()
        floor = json.loads(probe.communicate()[0])
    print("the floor:", json.dumps(floor), file=options.log)
    worst = max(window["write_p99_ms"] for window in floor["windows"])
    return figures | {"floor_p99_ms": floor["write_p99_ms"], "floor_worst_window_p99_ms": worst, "floor_errors": floor["errors"]}
