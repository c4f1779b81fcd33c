"""Prints a line of JSON each second about one running node, until it ends or this is stopped. Run it on the
node's machine. For a secured node, set FLOTILLA_TLS_CA and FLOTILLA_TOKEN. It needs no other file."""

import argparse
import collections
import contextlib
import json
import os
import ssl
import time
import urllib.request
from pathlib import Path

# A scrape walks every replica on the host's thread, so a frequent one would show in the tail.
SECONDS_PER_SCRAPE = 5
TICKS_PER_S = os.sysconf("SC_CLK_TCK")


def name_and_cpu_s(directory):
    name, _, rest = (directory / "stat").read_text().partition("(")[2].rpartition(")")
    return name, sum(map(int, rest.split()[11:13])) / TICKS_PER_S


def numbers(path):
    """Of a file whose lines are like `name: 12 kB`."""
    lines = (line.replace(":", " ").split() for line in path.read_text().splitlines())
    return {line[0]: int(line[1]) for line in lines if len(line) > 1 and line[1].isdigit()}


def stored_bytes(directory):
    """Files may go while it counts."""
    total = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(OSError):
                total += os.stat(f"{parent}/{name}").st_blocks * 512
    return total


def device_written_bytes(directory):
    """By anyone. None if the directory is not on a plain block device."""
    device = directory.stat().st_dev
    with contextlib.suppress(OSError):
        return int(Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()[6]) * 512


def busy_s(cores):
    """By anyone, the hypervisor included."""
    names, lines = {f"cpu{core}" for core in cores}, map(str.split, Path("/proc/stat").read_text().splitlines())
    return sum(int(line[field]) for line in lines if line[0] in names for field in (1, 2, 3, 6, 7, 8)) / TICKS_PER_S


def scrape(http):
    ca, token = os.environ.get("FLOTILLA_TLS_CA"), os.environ.get("FLOTILLA_TOKEN")
    request = urllib.request.Request(f"{'https' if ca else 'http'}://{http}/metrics")
    if token:
        request.add_header("Authorization", f"Bearer {token}")
    tls = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=ca) if ca else None)
    with contextlib.suppress(OSError):
        text = urllib.request.build_opener(urllib.request.ProxyHandler({}), tls).open(request, timeout=2).read()
        pairs = (line.rsplit(" ", 1) for line in text.decode().splitlines() if not line.startswith("#"))
        return {name.removeprefix("flotilla_").removesuffix("_total"): float(value) for name, value in pairs}


class Threads:
    """Running totals by name. A thread that ends loses what it did after the last sample."""

    def __init__(self, process):
        self.process, self.seen = process, {}
        self.cpu_s, self.written_bytes = collections.Counter(), collections.Counter()

    def update(self):
        before, self.seen = self.seen, {}
        for task in (self.process / "task").iterdir():
            with contextlib.suppress(OSError):
                (name, cpu_s), written = name_and_cpu_s(task), numbers(task / "io")["wchar"]
                self.seen[task] = cpu_s, written
                cpu_s_before, written_before = before.get(task, (0, 0))
                self.cpu_s[name] += cpu_s - cpu_s_before
                self.written_bytes[name] += written - written_before


def samples(pid, http, data_dir):
    process = Path(f"/proc/{pid}")
    threads, cores = Threads(process), os.sched_getaffinity(pid)
    while True:
        time.sleep(1 - time.time() % 1)
        now, io = time.time(), numbers(process / "io")
        threads.update()
        yield {
            "time": now,
            "cores": len(cores),
            "cores_busy_s": busy_s(cores),
            "cpu_s": name_and_cpu_s(process)[1],
            "cpu_s_by_thread": threads.cpu_s,
            # Only these two write to sockets. The kernel's `write_bytes` counts whole large folios.
            "written_bytes": io["wchar"] - threads.written_bytes["host"] - threads.written_bytes["front"],
            "read_bytes": io["read_bytes"],
            "device_written_bytes": device_written_bytes(data_dir),
            "resident_bytes": numbers(process / "status")["VmRSS"] * 1024,
            "state_bytes": stored_bytes(data_dir / "state"),
            "metrics": scrape(http) if int(now) % SECONDS_PER_SCRAPE == 0 else None,
        }


def main():
    parser = argparse.ArgumentParser("sampler", description=__doc__)
    parser.add_argument("pid", type=int)
    parser.add_argument("http", help="the node's --http address")
    parser.add_argument("data_dir", type=Path)
    options = parser.parse_args()
    with contextlib.suppress(KeyboardInterrupt, FileNotFoundError, ProcessLookupError, KeyError):
        for sample in samples(options.pid, options.http, options.data_dir):
            print(json.dumps(sample), flush=True)


if __name__ == "__main__":
    main()
