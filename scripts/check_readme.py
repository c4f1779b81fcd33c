"""Runs the README's commands and its example, as a reader would, but on ports of its own.

Its `make` commands are left out, since `make test` is what runs this.
"""

import contextlib
import os
import random
import re
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
BINARY = Path(os.environ.get("FLOTILLA_BIN", ROOT / "target/release/flotilla"))
PORTS = 6

# The example must print the record that the commands appended, and then one that comes while it follows.
SESSION = """
set -eu
trap 'kill $(jobs -p); wait' EXIT
printed() { timeout 30 sh -c "until grep -q $1 printed; do sleep 0.1; done"; }
. ./commands.sh
"$PYTHON" -B -u example.py > printed &
printed Ahoy
flotilla append lobby messages Later
printed Later
"""


def blocks(language: str) -> list[str]:
    readme = (ROOT / "README.md").read_text(encoding="utf-8")
    return re.findall(rf"^```{language}\n(.*?)^```", readme, flags=re.DOTALL | re.MULTILINE)


def first_of_free_ports() -> int:
    while True:
        first = random.randrange(20000, 32000, PORTS)
        with contextlib.suppress(OSError), contextlib.ExitStack() as sockets:
            for port in range(first, first + PORTS):
                sockets.enter_context(socket.create_server(("127.0.0.1", port)))
            return first


def main() -> int:
    port = first_of_free_ports()
    address = f"127.0.0.1:{port}"
    commands = "".join(block for block in blocks("sh") if not block.startswith("make "))
    [example] = blocks("python")
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "target/release").mkdir(parents=True)
        (folder / "target/release/flotilla").symlink_to(BINARY.resolve())
        (folder / "commands.sh").write_text(commands.replace("flotilla local", f"flotilla local --port {port}"))
        (folder / "example.py").write_text(example.replace("127.0.0.1:7400", address))
        environment = os.environ | {"FLOTILLA_ADDR": address, "PYTHON": sys.executable}
        return subprocess.call(["bash", "-xc", SESSION], cwd=folder, env=environment)


if __name__ == "__main__":
    sys.exit(main())
