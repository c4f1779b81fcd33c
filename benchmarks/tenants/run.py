"""One user floods three nodes while another calls quietly, and a line of JSON says how each fared.

run.py --capacity WRITES_PER_S [--flood 2] [--quiet 0.1] [--connections 100] [--loud-flags='--client library']

The capacity is the rate that the cluster holds for one user. The quiet user begins first, and its figures cover the
whole flood, its start included. It needs ten cores in a row: two for each node, three for the flood and one for the rest.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

FIGURES = ("writes_per_s", "write_p50_ms", "write_p99_ms", "read_p99_ms")
# For the flood to connect and prepare its rooms, and for the quiet user to be seen alone.
MARGIN_S = 6


def start_cluster(options: argparse.Namespace, stack: ExitStack, cores: str) -> Path:
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.dir))) / "cluster"
    flags = [f"--dir={folder}", f"--shards={options.shards}", f"--cpus={cores}", f"--port={options.port}", "--secure"]
    (folder.parent / "node.toml").write_text(options.config)
    flags.append(f"--config={folder.parent / 'node.toml'}")
    local = subprocess.Popen([options.flotilla, "local", *flags], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    stack.callback(local.wait)
    stack.callback(local.terminate)
    deadline = time.monotonic() + 120
    while not (folder / "cluster.json").exists() and time.monotonic() < deadline:
        time.sleep(0.05)
    return folder


def add_user(options: argparse.Namespace, folder: Path, name: str) -> dict[str, str]:
    """In the file, so that older builds can be measured too. Returns the user's environment."""
    command = [options.flotilla, "cert", "token", name, "--role=write", f"--dir={folder / 'certs'}"]
    token = subprocess.check_output(command, text=True).strip()
    return os.environ | {"FLOTILLA_TLS_CA": str(folder / "certs/ca.crt"), "FLOTILLA_TOKEN": token}


def summary(report: dict[str, Any]) -> dict[str, Any]:
    figures = {name: round(report[name], 1) for name in FIGURES}
    by_second = [round(second["write_p99_ms"]) for second in report["seconds"]]
    return figures | {"errors": report["errors_by_kind"], "wrong": report["wrong_answers"], "p99_by_second": by_second}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--capacity", type=int, required=True)
    parser.add_argument("--flood", type=float, default=2, help="times the capacity")
    parser.add_argument("--quiet", type=float, default=0.1, help="times the capacity, or 0 for no second user")
    parser.add_argument("--connections", type=int, default=100, help="of the flood, to each node")
    parser.add_argument("--loud-flags", default="--client lean", help="for the flood's `flotilla bench`")
    parser.add_argument("--workload", default="chat")
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--shards", type=int, default=400)
    parser.add_argument("--config", default="", help="the text of the nodes' settings")
    parser.add_argument("--flotilla", default="target/release/flotilla")
    parser.add_argument("--generator", help="another binary, for the load")
    parser.add_argument("--dir", default="target")
    parser.add_argument("--port", type=int, default=7400)
    options, first = parser.parse_args(), min(os.sched_getaffinity(0))

    with ExitStack() as stack:
        folder = start_cluster(options, stack, f"{first}-{first + 5}")
        users = {name: add_user(options, folder, name) for name in ("loud", "quiet")}
        time.sleep(2 + options.shards / 20_000)

        def bench(user: str, cores: str, share: float, seconds: int, flags: str) -> subprocess.Popen[bytes]:
            command = ["taskset", "-c", cores, options.generator or options.flotilla, "bench", "--json", *flags.split()]
            command += [f"--addr=127.0.0.1:{options.port}", f"--workload={options.workload}", "--warmup=0s"]
            command += [f"--rate={round(share * options.capacity)}", f"--duration={seconds}s"]
            process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, env=users[user])
            stack.callback(process.kill)
            return process

        # The quiet user never retries, so that every refusal of it shows.
        runs = {}
        if options.quiet:
            runs["quiet"] = bench("quiet", str(first + 9), options.quiet, options.seconds + MARGIN_S, "--client lean --connections 1")
            time.sleep(MARGIN_S / 2)
        flags = f"--connections {options.connections} --threads 3 {options.loud_flags}"
        runs["loud"] = bench("loud", f"{first + 6}-{first + 8}", options.flood, options.seconds, flags)
        print(json.dumps({user: summary(json.loads(run.communicate()[0])) for user, run in runs.items()}))


if __name__ == "__main__":
    main()
