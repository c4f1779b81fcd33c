#!/usr/bin/env python3
"""Prints a line of JSON every two seconds: one node's metrics, and its whole machine's CPU time.

    watch.py 127.0.0.1:7401 > node.jsonl
"""

import json
import os
import sys
import time
import urllib.request

PERIOD_S = 2


def metrics(http):
    """Nothing while the node is down."""
    try:
        page = urllib.request.urlopen(f"http://{http}/metrics", timeout=1).read().decode()
    except OSError:
        return {}
    samples = (line.split() for line in page.splitlines() if line[0] != "#" and "{" not in line)
    return {name.removeprefix("flotilla_"): float(value) for name, value in samples}


def machine():
    with open("/proc/stat") as stat:
        user, nice, system, _, _, irq, softirq, steal = map(int, stat.readline().split()[1:9])
    tick = os.sysconf("SC_CLK_TCK")
    busy = user + nice + system + irq + softirq
    return {"machine_cpu_seconds": busy / tick, "machine_stolen_seconds": steal / tick}


while True:
    time.sleep(PERIOD_S - time.time() % PERIOD_S)
    print(json.dumps({"unix_s": round(time.time(), 3), **machine(), **metrics(sys.argv[1])}), flush=True)
