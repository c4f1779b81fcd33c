"""Runs one case on one or two Flotilla binaries in turn, each time on a fresh local cluster, and
prints each run's figures, then medians and ranges. See benchmarks/compare/README.md."""

import argparse
import collections
import contextlib
import json
import os
import re
import shutil
import signal
import statistics
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True

from cluster import Cluster, stop
from shape import PRELOAD_LIMIT_S

ROOT = Path(__file__).resolve().parents[2]
WORK = ROOT / "target/compare"
ENGINE_THREADS = "read|fetch|scan|checkpoint|background|compaction|merge|janitor|rocksdb.*"
SAMPLE_EVERY_S = 0.5
SECOND_FAULT_AFTER_S = 2
LATENCIES = "write_p50_ms", "write_p99_ms", "read_p50_ms", "read_p99_ms"


def parse_options():
    parser = argparse.ArgumentParser("versus", description=__doc__)

    def option(name, kind, default, meaning, **more):
        meaning += f" (default: {default})" if default else ""
        parser.add_argument(name, type=kind, default=default, help=meaning, **more)

    def path(text):
        return Path(text).resolve()

    def cores(text):
        first, last = map(int, text.split("-"))
        return range(first, last + 1)

    parser.add_argument("binaries", nargs="+", type=path, metavar="BINARY", help="the servers")
    option("--generator", path, None, "the binary that runs `bench`: give it once for all, or once"
           " for each server (default: the server itself)", action="append")
    option("--rounds", int, 3, "the runs of each binary")
    option("--workload", str, "chat", "a built-in name, or a file")
    option("--rate", int, None, "writes/s", required=True)
    option("--connections", int, None, "separate clients (default: one for each thread)")
    option("--preload", str, None, "its size, such as 1GiB (default: the workload's)")
    option("--warmup", int, 30, "seconds")
    option("--duration", int, 60, "the measured seconds")
    option("--shards", int, 40_000, "in the cluster")
    option("--nodes", int, 3, "17 or more can give each node 16 neighbours")
    option("--cores", cores, None, "such as 8-23: the nodes get the first (default: all)")
    option("--cores-per-node", int, 2, "whole cores, not shared")
    option("--load-cores", int, 8, "at most this many more go to the generator")
    option("--fault", str, None, "see the README", choices=["kill", "empty", "second", "pause", "alone"])
    option("--fault-at", int, 10, "seconds into the measured time")
    option("--fault-for", int, 60, "the seconds until the node is back")
    option("--catch-up-limit", int, 300, "the most seconds to wait for it to catch up")
    option("--config", path, None, "a configuration file for the nodes")
    parser.add_argument("--secure", action="store_true", help="with TLS, and a user who is confined to a prefix")
    parser.add_argument("--mutual-tls", action="store_true", help="likewise, but the user has a certificate and no token")
    option("--bench-flags", str.split, [], "more for the generator, as --bench-flags='--linger 0s'")
    option("--engine-threads", re.compile, ENGINE_THREADS, "their names")
    option("--port", int, 7400, "the first; each node takes two")
    option("--results", path, None, "a file to which each run adds its figures, as a line of JSON")
    option("--dir", path, WORK / "data", "on the disk to be measured")
    options = parser.parse_args()
    if options.fault and options.fault_at + options.fault_for >= options.duration:
        parser.error("the node must be restarted within --duration")
    generators = options.generator or options.binaries
    generators = generators * len(options.binaries) if len(generators) == 1 else generators
    if len(generators) != len(options.binaries):
        parser.error("give --generator once, or once for each server")
    options.generators = generators
    options.secure |= options.mutual_tls
    options.cores = options.cores or os.sched_getaffinity(0)
    return options


def read_stat(path):
    """The name of a process or thread, and its seconds of CPU."""
    name, _, rest = path.read_text().partition("(")[2].rpartition(")")
    return name, sum(map(int, rest.split()[11:13])) / os.sysconf("SC_CLK_TCK")


class CpuMeter(contextlib.AbstractContextManager):
    """The nodes' CPU from entry to `end`. It samples, since threads and nodes end on the way."""

    def __init__(self, pids, end):
        self.pids, self.end, self.stopped = pids, end, threading.Event()
        self.seen, self.total, self.by_name = {}, 0, collections.Counter()
        self.thread = threading.Thread(target=self.watch)

    def __enter__(self):
        self.sample()
        self.total, self.by_name = 0, collections.Counter()
        self.thread.start()
        return self

    def __exit__(self, failure, *_):
        if failure:
            self.stopped.set()
        self.thread.join()

    def watch(self):
        while (left := self.end - time.time()) > 0:
            if self.stopped.wait(min(left, SAMPLE_EVERY_S)):
                return
            self.sample()

    def sample(self):
        for process in (Path(f"/proc/{pid}") for pid in list(self.pids)):
            with contextlib.suppress(OSError):
                self.total += self.spent(process)[1]
                for task in (process / "task").iterdir():
                    with contextlib.suppress(OSError):
                        name, seconds = self.spent(task)
                        self.by_name[name] += seconds

    def spent(self, directory):
        name, seconds = read_stat(directory / "stat")
        before, self.seen[directory] = self.seen.get(directory, 0), seconds
        return name, seconds - before if seconds >= before else seconds  # Or its id was reused.


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def start_bench(cluster, options, *flags, **popen):
    command = ["taskset", "-c", cluster.load_cores, options.generator, "bench", "--json"]
    command += ["--cluster", cluster.manifest, "--workload", options.workload, *flags]
    command += ["--preload", options.preload] if options.preload else []
    process = subprocess.Popen(list(map(str, command)), stderr=subprocess.PIPE, text=True,
                               env=cluster.client_env, **popen)
    cluster.callback(stop, process)
    for line in process.stderr:
        if start := re.match(r"measuring from (\d+)", line):
            return process, int(start[1]) / 1000
        print(line, end="", file=sys.stderr)
    raise RuntimeError("the load did not start")


def inject_fault(cluster, options, start):
    """Returns what the fault adds to the figures."""
    sleep_until(start + options.fault_at)
    if options.fault == "alone":
        before = read_stat(stat := Path(f"/proc/{cluster.pids[-1]}/stat"))[1]
        with paused(cluster.pids[:-1]):
            time.sleep(options.fault_for)
            return {"alone_cores": (read_stat(stat)[1] - before) / options.fault_for}
    if options.fault == "pause":
        with paused(cluster.pids[-1:]):
            time.sleep(options.fault_for)
    else:
        kill_and_restart(cluster, options)
    if options.fault == "second":
        time.sleep(SECOND_FAULT_AFTER_S)
        os.kill(cluster.pids[0], signal.SIGKILL)
        return {}
    return {"whole_s": seconds_until_whole(cluster, options.catch_up_limit)}


@contextlib.contextmanager
def paused(pids):
    with contextlib.ExitStack() as stack:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
            stack.callback(os.kill, pid, signal.SIGCONT)
        yield


def kill_and_restart(cluster, options):
    node = cluster.nodes[-1]
    cores = ",".join(map(str, os.sched_getaffinity(node["pid"])))
    os.kill(node["pid"], signal.SIGKILL)
    killed = time.time()
    while Path(f"/proc/{node['pid']}").exists():
        time.sleep(0.05)
    if options.fault == "empty":
        shutil.rmtree(node["data_dir"])
    sleep_until(killed + options.fault_for)
    process = subprocess.Popen(["taskset", "-c", cores, *node["argv"]], stderr=options.log)
    cluster.callback(process.wait)
    cluster.callback(process.kill)
    cluster.pids[-1] = process.pid


def seconds_until_whole(cluster, limit_s):
    """Until nothing is under-replicated three times in a row, since the status lags behind the nodes."""
    whole, restarted = [], time.time()
    while len(whole) < 3:
        time.sleep(0.5)
        if time.time() > restarted + limit_s:
            return float("inf")
        status = cluster.status()
        is_whole = status.get("under_replicated") == 0 and all(n["up"] for n in status["nodes"])
        whole = whole + [time.time()] if is_whole and not status["leaderless"] else []
    return whole[0] - restarted


def measure(binary, options, kept):
    """Returns the generator's report, the nodes' CPU, and the figures of their memory and of a fault."""
    os.sched_setaffinity(0, options.cores)
    config = options.config.read_text() if options.config else ""
    with Cluster(options, options.shards, binary, secure=options.secure, config=config,
                 size=options.nodes, generator=options.generator, mutual_tls=options.mutual_tls) as cluster:
        first, last = map(int, cluster.load_cores.split("-"))
        os.sched_setaffinity(0, range(first, last + 1))  # Sampling stays off the nodes' cores.
        neighbours = max(node["neighbours"] for node in cluster.status()["nodes"])
        print(f"  nodes on {cluster.node_cores}, with up to {neighbours} neighbours;"
              f" load on {cluster.load_cores}")

        flags = ["--rate", options.rate, *options.bench_flags]
        flags += ["--warmup", f"{options.warmup}s", "--duration", f"{options.duration}s"]
        flags += ["--connections", options.connections] if options.connections else []
        if options.secure and options.preload:
            # Only an admin may set the maximum age.
            cluster.bench(options.workload, 0, 0, 1, "--preload", options.preload, limit_s=PRELOAD_LIMIT_S, as_admin=True)
            flags += ["--skip-preload"]
        with open(kept, "w") as output:
            bench, start = start_bench(cluster, options, *flags, stdout=output)
        sleep_until(start)
        with CpuMeter(cluster.pids, start + options.duration) as cpu:
            fault = inject_fault(cluster, options, start) if options.fault else {}
        print(bench.communicate(timeout=300)[1], end="", file=sys.stderr)
        memory = {"peak_rss_mb": cluster.peak_rss_mb() or 0}
    return json.loads(kept.read_text()), cpu, memory | fault


def run(binary, options):
    kept = WORK / "runs" / f"{time.strftime('%Y%m%d-%H%M%S')}-{os.getpid()}-versus.json"
    with open(kept.with_suffix(".log"), "a") as options.log:
        report, cpu, fault = measure(binary, options, kept)
    us_per_write = 1e6 / max(1, report["writes_per_s"] * options.duration)
    rest = sum(s for name, s in cpu.by_name.items() if not options.engine_threads.fullmatch(name))
    windows = report["windows"]
    figures = {key: report[key] for key in ("writes_per_s", *LATENCIES)} | {
        "worst_window_ms": max(max(each["write_p99_ms"], each["read_p99_ms"]) for each in windows),
        "longest_stall_ms": report["longest_stall_ms"],
        "errors": report["errors"],
        "wrong_answers": report["wrong_answers"],
        "cpu_us": cpu.total * us_per_write,
        "engine_us": (cpu.total - rest) * us_per_write,
        "rest_us": rest * us_per_write,
        "generator_cores": report["generator_cores"],
    } | fault
    print(f"  {'held' if report['holds'] else 'NOT HELD'}: {listed(figures)}")
    by_thread = {name: s * us_per_write for name, s in cpu.by_name.most_common() if s}
    print(f"  us by thread: {listed(by_thread)}")
    if options.results:
        with open(options.results, "a") as results:
            threads = {f"{name}_thread_us": us for name, us in by_thread.items()}
            print(json.dumps({"held": report["holds"]} | figures | threads), file=results)
    if "whole_s" in fault:
        back = options.fault_at + options.fault_for
        late = ", after the load had ended" * (back + fault["whole_s"] > options.duration)
        print(f"  away at {options.fault_at} s, back at {back} s,"
              f" nothing under-replicated at {back + fault['whole_s']:.1f} s{late}")
    for window in windows if options.fault else ():
        shown = {key: window[key] for key in ("writes_per_s", *LATENCIES, "errors")}
        print(f"  {window['start_s']:>5} s: {listed(shown)}")
    for kind, count in (report["errors_by_kind"] | report["wrong_answers_by_kind"]).items():
        print(f"  {count} times: {kind}")
    print(f"  report: {kept}")
    return report["holds"], figures


def number(value):
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def listed(figures):
    return ", ".join(f"{name} {number(value)}" for name, value in figures.items())


def summarize(binary, runs, rounds):
    print(f"\n{binary}: held {sum(held for held, _ in runs)} of {rounds}; median (least-most)")
    for name in runs[0][1] if runs else ():
        values = [figures[name] for _, figures in runs]
        median, least, most = map(number, (statistics.median(values), min(values), max(values)))
        print(f"  {name:<16} {median} ({least}-{most})")


def main():
    options = parse_options()
    sys.stdout.reconfigure(line_buffering=True)
    for ending in signal.SIGTERM, signal.SIGHUP:
        signal.signal(ending, lambda *_: sys.exit("stopped"))  # Unwinds, and so cleans up.
    for directory in WORK / "runs", options.dir:
        directory.mkdir(parents=True, exist_ok=True)
    results = [(binary, []) for binary in options.binaries]
    for turn in range(options.rounds):
        for (binary, runs), options.generator in zip(results, options.generators):
            print(f"{binary}, round {turn + 1}: {options.workload} at {options.rate} writes/s")
            try:
                runs.append(run(binary, options))
            except (RuntimeError, OSError, KeyError, ValueError, subprocess.SubprocessError) as error:
                print(f"  FAILED: {error!r}; see {options.log.name}")
    for binary, runs in results:
        summarize(binary, runs, options.rounds)
    sys.exit(any(len(runs) < options.rounds or any(figures["wrong_answers"] for _, figures in runs)
                 for _, runs in results))


main()
