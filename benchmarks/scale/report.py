#!/usr/bin/env python3
"""Adds up one run from the output of all its load generators and nodes.

    report.py generator-*.json --nodes node-*.jsonl --chart run.svg

Percentiles are of all the requests together, rounded up to a whole millisecond. Generators start a
moment apart, so only the seconds in which all were measuring are used.
"""

import argparse
import json
import math
import statistics
from collections import Counter
from pathlib import Path

TARGET_MS = 25
WINDOW_S = 10


def percentile(periods, flow, quantile):
    counts = Counter()
    for period in periods:
        counts.update({int(ms): count for ms, count in period[f"{flow}_by_ms"].items()})
    left = quantile * sum(counts.values())
    for ms in sorted(counts):
        left -= counts[ms]
        if left <= 0:
            return ms
    return 0


def worse_p99(periods):
    return max(percentile(periods, flow, 0.99) for flow in ("writes", "reads"))


def align(reports):
    """The time at which the last generator began, and for each second, every generator's figures."""
    began = max(report["started_unix_ms"] for report in reports)
    series = [report["seconds"][round((began - report["started_unix_ms"]) / 1000):] for report in reports]
    return began / 1000, list(zip(*series))


def describe_load(reports, seconds):
    everything = sum(seconds, ())
    windows = [worse_p99(sum(seconds[at:at + WINDOW_S], ())) for at in range(0, len(seconds), WINDOW_S)]
    errors, wrong = (sum(report[name] for report in reports) for name in ("errors", "wrong_answers"))
    print(f"{len(reports)} generators offered {sum(r['rate'] for r in reports):,.0f} writes/s for {len(seconds)} s")
    for flow in "writes", "reads":
        rate = sum(period[f"{flow}_per_s"] for period in everything) / len(seconds)
        p50, p99, p999 = (percentile(everything, flow, quantile) for quantile in (0.5, 0.99, 0.999))
        print(f"{flow} {rate:,.0f}/s, p50 {p50} ms, p99 {p99} ms, p99.9 {p999} ms")
    print(f"p99 of each window: {windows}")
    print(f"longest stall {max(r['longest_stall_ms'] for r in reports):.0f} ms, {errors} errors, {wrong} wrong answers")
    print("read back", dict(sum((Counter(report["read_back"]) for report in reports), Counter())))
    holds = max(windows) <= TARGET_MS and errors == wrong == 0
    print(f"holds: {holds}, and for {sum(report['holds'] for report in reports)} generators taken alone")


def describe_nodes(files, began, ended):
    """Leaves out the nodes that restarted meanwhile."""
    rates, memory = [], []
    for file in files:
        lines = (json.loads(line) for line in open(file) if line.endswith("}\n"))
        samples = [sample | sample["metrics"] for sample in lines if began <= sample["time"] <= ended and sample["metrics"]]
        writes = [sample.get("writes", 0) for sample in samples]
        if len(samples) > 1 and writes == sorted(writes):
            first, last = samples[0], samples[-1]
            names = [*last["metrics"], "cpu_s", "cores_busy_s"]
            rates.append({name: (last[name] - first.get(name, 0)) / (last["time"] - first["time"]) for name in names})
            memory.append(max(sample["resident_bytes"] for sample in samples) / 1e6)

    if not rates:
        print("no node ran throughout")
        return

    def total(name):
        return sum(rate.get(name, 0) for rate in rates)

    writes = total("writes")
    for label, name in ("process", "cpu_s"), ("machine, stolen time included", "cores_busy_s"):
        cores = [rate[name] for rate in rates]
        print(f"{label}: {statistics.median(cores):.2f} cores on the median node, {max(cores):.2f} at most,",
              f"{1e6 * total(name) / writes:.0f} us a write")
    print(f"a write: {total('frames_sent') / writes:.3f} frames, {total('fsyncs') / writes:.3f} fsyncs",
          f"of {1e3 * total('fsync_seconds_sum') / total('fsyncs'):.2f} ms")
    print(f"{len(rates)} nodes, at most {max(memory):.0f} MB, {total('elections') * (ended - began):.0f} elections")
    refusals = {name for rate in rates for name in rate if name.startswith("refusals") and rate[name]}
    print("refused each second:", {name: round(total(name)) for name in sorted(refusals)})


def chart(seconds, title):
    """Throughput above, and latency below on a logarithmic scale from 1 ms to 10 s."""
    throughput = [sum(period["writes_per_s"] for period in second) for second in seconds]
    unit = 10 ** math.floor(math.log10(max(throughput)))
    top = math.ceil(max(throughput) / unit) * unit
    x = lambda second: round(80 + 620 * second / len(seconds))
    y_rate = lambda rate: round(120 - 80 * rate / top)
    y_ms = lambda ms: round(300 - 40 * math.log10(min(max(ms, 1), 10_000)))

    def text(at, words, anchor="start", colour="#333"):
        return f'<text x="{at[0]}" y="{at[1] + 4}" text-anchor="{anchor}" fill="{colour}">{words}</text>'

    def rule(y, label, colour="#ddd"):
        return f'<path d="M80 {y}H700" stroke="{colour}"/>' + text((74, y), label, "end")

    def line(ys, label, label_y, colour):
        points = " ".join(f"{x(second + 0.5)},{y}" for second, y in enumerate(ys))
        return f'<polyline points="{points}" fill="none" stroke="{colour}"/>' + text((708, label_y), label, colour=colour)

    def latency(flow, quantile):
        return [y_ms(percentile(second, flow, quantile)) for second in seconds]

    stalls = [y_ms(max(period["longest_stall_ms"] for period in second)) for second in seconds]
    return "\n".join([
        '<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 800 330" font-family="sans-serif" font-size="12">',
        '<rect width="800" height="330" fill="white"/>',
        text((80, 16), title),
        *(rule(y_rate(rate), f"{rate:,.0f}") for rate in (0, top / 2, top)),
        *(rule(y_ms(ms), f"{ms:,} ms") for ms in (1, 10, 100, 1000, 10_000)),
        rule(y_ms(TARGET_MS), f"{TARGET_MS} ms", "#888"),
        *(text((x(second), 316), f"{second} s", "middle") for second in range(0, len(seconds) + 1, 20)),
        line(map(y_rate, throughput), "writes/s", 80, "#0072b2"),
        line(stalls, "slowest write", 205, "#999"),
        line(latency("reads", 0.99), "read p99", 230, "#009e73"),
        line(latency("writes", 0.99), "write p99", 245, "#d55e00"),
        line(latency("writes", 0.5), "write p50", 270, "#0072b2"),
        "</svg>\n",
    ])


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("generators", type=Path, nargs="+", help="from `flotilla bench --json`")
parser.add_argument("--nodes", type=Path, nargs="*", help="from ../compare/sampler.py")
parser.add_argument("--chart", type=Path)
parser.add_argument("--title", default="")
parser.add_argument("--each-second", action="store_true", help="print each second's p99")
args = parser.parse_args()

reports = [json.loads(file.read_text()) for file in args.generators]
began, seconds = align(reports)
describe_load(reports, seconds)
if args.each_second:
    print(f"p99 of each second from {began:.1f}: {list(map(worse_p99, seconds))}")
if args.nodes:
    describe_nodes(args.nodes, began, began + len(seconds))
if args.chart:
    args.chart.write_text(chart(seconds, args.title))
