"""Harms real clusters under load, and prints what clients saw: see docs/operating/resilience.md."""

import argparse
import os
import subprocess
import sys
import traceback
from pathlib import Path

sys.dont_write_bytecode = True

import catch_up
import failover
import far_behind
import harness
import leadership
import overload
import peak
import restarts
import returns
import storage

MODULES = restarts, catch_up, failover, returns, peak, far_behind, leadership, overload, storage
DRILLS = {drill.__name__.replace("_", "-"): drill for module in MODULES for drill in module.DRILLS}


def parse_options():
    listing = "\n".join(f"  {name:30}{drill.__doc__}" for name, drill in DRILLS.items())
    parser = argparse.ArgumentParser(
        "drills", description=__doc__, epilog=f"drills:\n{listing}",
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("names", nargs="*", metavar="DRILL", help="default: all, which takes over an hour")
    parser.add_argument("--holds", type=float, help="the writes/s of `chat` that hold; default: search")
    parser.add_argument("--runs", type=int, default=10, help="of each fault")
    parser.add_argument("--soak", type=int, default=600, help="the seconds that the long drills take")
    parser.add_argument("--away", type=int, default=60, help="the seconds before a `return-*` drill's node returns")
    parser.add_argument("--back", type=int, default=140, help="the seconds of load after that")
    parser.add_argument("--peak-nodes", type=int, choices=(4, 12), default=4, help="of a `peak-*` drill; twelve are in three racks")
    parser.add_argument("--peak-shape", choices=list(peak.SHAPES), default="chat", help="the load of a `peak-*` drill")
    parser.add_argument("--preload", default="4.4GB", help="the size of `fleet`'s store")
    parser.add_argument("--survivors", type=float, nargs=2, metavar=("HOLD", "PEAK"),
                        help="the writes/s that hold without a `peak-*` drill's victims, and the most served; default: search")
    parser.add_argument("--rebuild", type=int, default=90, help="the seconds of load that `peak-destroy` allows its rebuild")
    parser.add_argument("--cores-per-node", type=int, help="default: as many as there are, up to 4")
    parser.add_argument("--no-cgroups", action="store_true", help="limit memory by `memory` alone, as data on a tmpfs needs")
    parser.add_argument("--binary", default=str(harness.ROOT / "target/release/flotilla"))
    parser.add_argument("--generator", help="another `flotilla` for the load; default: the same")
    parser.add_argument("--faults", default=str(harness.ROOT / "target/release/faults"), help="for `read-flood`")
    parser.add_argument("--dir", type=Path, default=harness.ROOT / "target/drills", help="for the nodes' data")
    parser.add_argument("--verbose", action="store_true", help="print each second's figures too")
    options = parser.parse_args()
    if unknown := set(options.names) - set(DRILLS):
        parser.error(f"no such drill: {', '.join(unknown)}")
    return options


def enter_namespaces():
    """Gives the drills a network to themselves. However they end, their processes end with them."""
    if os.getpid() != 1:
        flags = "--net --pid --fork --kill-child --mount-proc".split()
        flags += ["--map-root-user"] if os.geteuid() else []
        os.execvp("unshare", ["unshare", *flags, sys.executable, *sys.argv])
    subprocess.run("ip link set lo up".split(), check=True)


def main():
    harness.options = parse_options()
    enter_namespaces()
    failed = False
    for name in harness.options.names or DRILLS:
        try:
            DRILLS[name]()
        except Exception:
            failed = True
            print(f"{name}: FAILED\n{traceback.format_exc(limit=-3)}", flush=True)
    sys.exit(failed)


main()
