"""Measures Flotilla, its baseline commit and its rivals in turn, and prints a line of JSON
for each run. See benchmarks/compare/README.md."""

import argparse
import json
import os
import signal
import sys
import time
import traceback
from pathlib import Path

sys.dont_write_bytecode = True

from builds import WORK, build_commit, build_go, build_java
from cases import CASES, COMPARISON, GROUPS, ROOT
from floor import beside_floor
from report import rounded

BASELINE_COMMIT = "9c1ec62"


def parse_options():
    groups = (f"{group}: {' '.join(cases)}." for group, cases in GROUPS.items())
    parser = argparse.ArgumentParser("compare", description=__doc__, epilog=" ".join(groups))

    def option(name, kind, default, meaning):
        meaning += f" (default: {default})" if default else ""
        parser.add_argument(name, type=kind, default=default, help=meaning)

    def path(text):
        return Path(text).resolve()

    parser.add_argument("names", nargs="*", metavar="CASE", help="or group (default: comparison failover following aged)")
    option("--rounds", int, None, "default: 3 of the comparison's cases, and 1 of the others")
    option("--step", int, 5, "the seconds of each step of a search")
    option("--jvm-warmup", int, 90, "the seconds of load that Kafka gets before a search")
    parser.add_argument("--floor", action="store_true", help="run benchmarks/floor beside each case")
    option("--rate", int, None, "writes/s: where a search starts, or the rate that holds")
    option("--duration", int, None, "the measured seconds of a case that is not a search")
    option("--cores-per-node", int, None, "default: 4, or 2 in most sustained cases. The nodes get the first cores")
    option("--load-cores", int, 8, "and at most this many more to the load generator")
    option("--memory-mib", int, 1024, "each node's `memory` setting, in the case of that name")
    option("--cap-mib", int, None, "each node's cgroup limit in a sustained case (default: mostly 2560)")
    option("--shards", int, None, "in a sustained case (default: mostly 40000)")
    option("--fill-gb", float, None, "the data of `aged`, `trim`, `fill` or a YCSB mix (default: 10.7, 5, 40, 10.7)")
    parser.add_argument("--set", dest="settings", action="append", default=[], metavar="KEY=VALUE",
                        help="a line of the nodes' configuration in a sustained case, or a rival's setting")
    parser.add_argument("--no-backup", action="store_true", help="skip the backup that measures live data")
    option("--port", int, 7400, "the first of the nodes' six")
    option("--dir", path, WORK / "data", "on the disk to be measured")
    option("--results", path, WORK / "results.jsonl", "each line is also appended here")
    option("--binary", path, ROOT / "target/release/flotilla", "Flotilla")
    option("--baseline", path, None, f"Flotilla at {BASELINE_COMMIT} (default: build it)")
    option("--peers", path, None, "benchmarks/peers (default: build it)")
    options = parser.parse_intermixed_args()
    names = options.names or ["comparison", "failover", "following", "aged"]
    options.names = [case for name in names for case in GROUPS.get(name, [name])]
    if unknown := set(options.names) - set(CASES):
        parser.error(f"no such case: {', '.join(unknown)}")
    return options


def prepare(options):
    """Builds everything first, so that no compiler runs between the measurements."""
    for directory in WORK / "runs", options.dir, options.results.parent:
        directory.mkdir(parents=True, exist_ok=True)
    options.results.touch()
    if any(name.startswith(("dragonboat", "etcd", "jetstream")) for name in options.names):
        options.peers = options.peers or build_go("peers")
    if any(name.startswith("kafka") for name in options.names):
        options.kafka = build_java("kafka")
    if options.floor:
        build_go("floor")
    if any(name.startswith("baseline") for name in options.names):
        options.baseline = options.baseline or build_commit(BASELINE_COMMIT)


def run(name, options):
    """A failure is recorded like any result, and the next case still runs."""
    log = WORK / "runs" / f"{time.strftime('%Y%m%d-%H%M%S')}-{os.getpid()}-{name}.log"
    with open(log, "a") as options.log:
        try:
            figures = beside_floor(WORK / "floor", CASES[name], options) if options.floor else CASES[name](options)
        except Exception as error:
            traceback.print_exc(file=options.log)
            figures = {"failed": f"{error}"[:200]}
    if "failed" in figures:
        print(f"{name} failed: see {log}", file=sys.stderr)
    line = json.dumps({"case": name} | rounded(figures), separators=(",", ":"))
    with open(options.results, "a") as results:
        print(line, file=results)
    print(line, flush=True)
    return "failed" not in figures


def main():
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))  # Unwinds, and so cleans up.
    prepare(options)
    rounds = {name: options.rounds or (3 if name in COMPARISON else 1) for name in options.names}
    passed = [
        run(name, options)
        for turn in range(max(rounds.values()))
        for name in options.names
        if turn < rounds[name]
    ]
    sys.exit(not all(passed))


main()
