"""Joins the results of `flotilla bench --json` with each node's samples from sampler.py. Prints a table of the
10 s windows, and then the figures of the whole run as JSON. The machines' clocks must agree to a second."""

import argparse
import collections
import json
import statistics
from pathlib import Path

WINDOW_S, MINUTE_S, TARGET_MS, MB = 10, 60, 25, 1e6
# The mean size of the value in a write.
USER_BYTES = {"puts": 200, "chat": 116, "ycsb": 1000}
# Threads by name. `other` includes the last second of each thread that ended.
GROUPS = {
    "host": ("host", "lane"),
    "front": ("front",),
    "log": ("log", "log-keeper"),
    "checkpoint": ("checkpoint",),
    "compaction": ("compaction", "merge", "janitor", "rocksdb"),
    "lookups": ("read", "fetch", "scan"),
}


class Node:
    def __init__(self, path):
        self.samples = [json.loads(line) for line in Path(path).read_text().splitlines() if line.endswith("}")]
        self.scraped = [sample for sample in self.samples if sample["metrics"]]

    def rate(self, start, end, figure, scraped=False):
        """How fast `figure` of a sample grew, between the samples that are nearest to the two times."""
        samples = self.scraped if scraped else self.samples
        first, last = (min(samples, key=lambda it: abs(it["time"] - moment)) for moment in (start, end))
        return (figure(last) - figure(first)) / max(1e-9, last["time"] - first["time"])

    def most(self, start, end, figure, scraped=False):
        samples = self.scraped if scraped else self.samples
        return max((figure(it) for it in samples if start <= it["time"] <= end), default=0)


def p99_ms(periods, histogram):
    """Several generators' percentiles cannot be combined, but their counts for each millisecond can."""
    if len(periods) == 1:
        return periods[0][f"{histogram}_p99_ms"]
    counts = collections.Counter()
    for period in periods:
        counts.update({int(ms): count for ms, count in period[f"{histogram}s_by_ms"].items()})
    left = sum(counts.values()) * 0.99
    return next((ms for ms in sorted(counts) if (left := left - counts[ms]) <= 0), 0)


class Run:
    """Times are in seconds from the start of the measured part."""

    def __init__(self, reports, nodes):
        self.reports, self.nodes = reports, nodes
        self.start, self.seconds = reports[0]["started_unix_ms"] / 1000, int(reports[0]["duration_s"])
        self.windows = list(zip(*(report["windows"] for report in reports)))
        self.p99s = [max(p99_ms(each, "write"), p99_ms(each, "read")) for each in self.windows]

    def rate(self, start, end, figure, **scraped):
        return sum(node.rate(self.start + start, self.start + end, figure, **scraped) for node in self.nodes)

    def most(self, start, end, figure, **scraped):
        return max(node.most(self.start + start, self.start + end, figure, **scraped) for node in self.nodes)

    def count(self, metric):
        return round(self.rate(0, self.seconds, lambda it: it["metrics"][metric], scraped=True) * self.seconds)

    def pressure(self, start, end):
        return self.most(start, end, lambda it: it["metrics"].get("storage_pressure", 0), scraped=True)

    def writes_per_s(self, start, end):
        return sum(statistics.mean(it["writes_per_s"] for it in each["seconds"][start:end]) for each in self.reports)

    def per_write(self, start, end, figure):
        return self.rate(start, end, figure) / max(1, self.writes_per_s(start, end))

    def cpu_us(self, start, end):
        def of(names):
            return lambda it: sum(s for name, s in it["cpu_s_by_thread"].items() if name.split(":")[0] in names)

        groups = {group: 1e6 * self.per_write(start, end, of(names)) for group, names in GROUPS.items()}
        whole = 1e6 * self.per_write(start, end, lambda it: it["cpu_s"])
        return {"all": whole, **groups, "other": whole - sum(groups.values())}

    def foreign_cpu(self, start, end):
        """The share of the nodes' cores that went to anything else. The kernel's network work is part of it."""
        others = self.rate(start, end, lambda it: it["cores_busy_s"] - it["cpu_s"])
        return others / sum(node.samples[0]["cores"] for node in self.nodes)

    def table(self):
        rows = []
        for start, window, p99 in zip(range(0, self.seconds, WINDOW_S), self.windows, self.p99s):
            span = start, start + WINDOW_S
            rows.append({
                "s": start, "writes/s": self.writes_per_s(*span), "p99 ms": p99,
                "errors": sum(each["errors"] for each in window), **self.cpu_us(*span),
                "write MB/s": self.rate(*span, lambda it: it["written_bytes"]) / MB,
                "read MB/s": self.rate(*span, lambda it: it["read_bytes"]) / MB,
                "state MB": self.most(*span, lambda it: it["state_bytes"]) / MB,
                "pressure": self.pressure(*span), "foreign %": 100 * self.foreign_cpu(*span),
            })
        lines = [rows[0], *([str(rounded(figure)) for figure in row.values()] for row in rows)]
        return "\n".join(" ".join(cell.rjust(max(6, len(name))) for cell, name in zip(it, rows[0])) for it in lines)

    def figures(self):
        whole, workload = (0, self.seconds), Path(self.reports[0]["workload"]).stem.split("-")[0]
        minute = min(MINUTE_S, self.seconds // 3)
        early, late = self.cpu_us(minute, 2 * minute), self.cpu_us(self.seconds - minute, self.seconds)
        written = self.per_write(*whole, lambda it: it["written_bytes"]) / min(3, len(self.nodes))
        errors = sum((collections.Counter(each["errors_by_kind"]) for each in self.reports), collections.Counter())
        total = lambda name: sum(each[name] for each in self.reports)
        return rounded({
            "rate": total("rate"),
            "seconds": self.seconds,
            "held": max(self.p99s) <= TARGET_MS and not errors and not total("wrong_answers"),
            "writes_per_s_per_core": total("writes_per_s") / sum(node.samples[0]["cores"] for node in self.nodes),
            "windows_missed": sum(p99 > TARGET_MS for p99 in self.p99s),
            "median_window_p99_ms": statistics.median(self.p99s),
            "worst_window_p99_ms": max(self.p99s),
            "errors": dict(errors) or 0,
            "refusals": self.count("overloaded") + self.count("refused"),
            "elections": self.count("elections"),
            "most_pressure": self.pressure(*whole),
            "reads_found": total("reads_found") / max(1, total("reads_answered")),
            "cpu_us": self.cpu_us(*whole),
            "early_cpu_us": early,
            "late_cpu_us": late,
            "drift": late["all"] / early["all"],
            "disk_bytes_per_user_byte": written / USER_BYTES[workload] if workload in USER_BYTES else None,
            "disk_bytes_read_per_write": self.per_write(*whole, lambda it: it["read_bytes"]),
            "state_mb": self.most(self.seconds - minute, self.seconds, lambda it: it["state_bytes"]) / MB,
            "rss_mb": self.most(*whole, lambda it: it["resident_bytes"]) / MB,
            "foreign_cpu": self.foreign_cpu(*whole),
        })


def rounded(figure):
    if isinstance(figure, dict):
        return {key: rounded(value) for key, value in figure.items()}
    if not isinstance(figure, float):
        return figure
    return round(figure) if figure >= 100 else round(float(f"{figure:.3g}"), 3)


def main():
    parser = argparse.ArgumentParser("report", description=__doc__)
    parser.add_argument("files", nargs="+", type=Path, help="each generator's .json, and each node's .jsonl")
    files = parser.parse_args().files
    reports = [json.loads(file.read_text()) for file in files if file.suffix == ".json"]
    run = Run(reports, [Node(file) for file in files if file.suffix == ".jsonl"])
    print(run.table(), json.dumps(run.figures()), sep="\n")


if __name__ == "__main__":
    main()
