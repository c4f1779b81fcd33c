"""Times small writes beside large ones, on links of a given width between three nodes. It needs root.
The cluster runs in a network namespace of its own. See benchmarks/compare/README.md."""

import argparse
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from cluster import Cluster, run_for_json

SHARDS = 1024
QUEUE_S = 0.05
INSIDE = "FLOTILLA_OWN_NETWORK"


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("beside_large", description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--mbit", type=float, help="of each link, each way (default: no limit)")
    parser.add_argument("--large-bytes", type=int, default=1_000_000)
    parser.add_argument("--large-rate", type=float, default=1)
    parser.add_argument("--large-rooms", type=int, default=2, help="under 1%% of the shards, so that p99 is of the others")
    parser.add_argument("--small-rate", type=float, default=100)
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--dir", default="/dev/shm")
    parser.set_defaults(cores_per_node=2, load_cores=2, port=7400, log=subprocess.DEVNULL)
    return parser.parse_args()


def shell(command: str) -> str:
    return subprocess.check_output(command.split(), text=True)


def narrow_links(pids: list[int], mbit: float) -> None:
    """Only the connections that nodes now have with each other. Each gets a queue, as a router would give it."""
    ends = re.findall(r":(\d+) +\S+:(\d+) +users:.*?pid=(\d+)", shell("ss -Htnp state established"))
    of_nodes = {(own, other) for own, other, pid in ends if int(pid) in pids}
    shell("tc qdisc add dev lo root handle 1: htb")
    for number, (own, other) in enumerate((it for it in of_nodes if it[::-1] in of_nodes), 1):
        shell(f"tc class add dev lo parent 1: classid 1:{number} htb rate {mbit}mbit quantum 1514 burst {mbit * 125 + 1600:.0f} cburst {mbit * 125 + 1600:.0f}")
        shell(f"tc qdisc add dev lo parent 1:{number} bfifo limit {mbit * 125_000 * QUEUE_S:.0f}")
        shell(f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {own} 0xffff match ip dport {other} 0xffff flowid 1:{number}")


def load(cluster: Any, name: str, rooms: int, size: int, rate: float, seconds: int) -> Any:
    workload = cluster.dir / f"{name}.toml"
    workload.write_text(f'arrivals = "even"\n[rooms]\ncount = {rooms}\n[[writes]]\nop = "append"\nsize = {size}\n'
                        f'[[phases]]\nduration = "{seconds}s"\nload = {rate}\n')
    command = ["taskset", "-c", cluster.load_cores, cluster.binary, "bench", "--json", "--cluster", cluster.manifest]
    command += ["--workload", workload, "--rate", "1", "--duration", f"{seconds}s", "--probe-interval", "1h", "--timeout", "30s"]
    return run_for_json(command, seconds + 120, stderr=subprocess.DEVNULL)  # type: ignore[no-untyped-call]


def describe(report: Any) -> str:
    return "{writes_per_s:.1f}/s p50 {write_p50_ms:.1f} p99 {write_p99_ms:.1f} errors {errors}".format(**report)


def main() -> None:
    options = parse_options()
    if INSIDE not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {INSIDE: "1"})
    shell("ip link set lo up")
    if options.mbit:
        # A queue takes or drops the kernel's bundles of packets whole, so each is kept to about a millisecond.
        shell(f"ip link set lo mtu 1500 gso_max_segs {1 + options.mbit // 12:.0f}")
    with Cluster(options, SHARDS) as cluster, ThreadPoolExecutor() as pool:  # type: ignore[no-untyped-call]
        if options.mbit:
            narrow_links(cluster.pids, options.mbit)
        small = pool.submit(load, cluster, "small", 100_000, 200, options.small_rate, options.seconds)
        large = pool.submit(load, cluster, "large", options.large_rooms, options.large_bytes, options.large_rate, options.seconds)
        reports = small.result(), large.result()
    print(f"small {describe(reports[0])}; large {describe(reports[1])}; {reports[0]['servers']['elections']:.0f} elections")
    sys.exit(any(it["wrong_answers"] or it["read_back"]["lost"] for it in reports))


if __name__ == "__main__":
    main()
