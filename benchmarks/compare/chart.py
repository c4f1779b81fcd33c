"""Draws journal/runs/performance-of-0.2.svg from results.jsonl. Usage: chart.py [RESULTS [SVG]]"""

import json
import statistics
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent

# Each system's case, label and colour. A row without runs is left out.
SYSTEMS = [
    ("puts", "Flotilla", "ours"),
    ("kafka", "Kafka", "peer"),
    ("dragonboat", "Dragonboat", "peer"),
    ("jetstream", "JetStream", "peer"),
    ("kafka-nosync", "Kafka, no fsync", "unsynced"),
    ("jetstream-nosync", "JetStream, no fsync", "unsynced"),
]
SECTIONS = {
    f"{shards:,} shards": [(f"{case}-{shards}", label, colour) for case, label, colour in SYSTEMS]
    for shards in (40_000, 4000, 400, 12)
} | {"One shard": [("etcd", "etcd", "peer")]}
PANELS = {
    "holds": ("Writes/s that hold", "p99 within 25 ms"),
    "peak": ("Peak writes/s", "at any latency"),
}
MARGIN, LABELS, PANEL, BAR, ROW = 20, 165, 330, 255, 21
WIDTH = LABELS + len(PANELS) * PANEL + MARGIN

# The chart has its own background, so it is legible even on a page of the other scheme.
STYLE = """
text { font: 13px system-ui, Helvetica, Arial, sans-serif; fill: #1f2328 }
.page { fill: #fff; stroke: #d1d9e0 } .run { fill: #1f2328; stroke: #fff } .axis { stroke: #afb8c1 }
.bold { font-weight: 600 } .note { font-size: 12px; fill: #59636e }
.ours { fill: #2f81f7 } .peer { fill: #7d8793 } .unsynced { fill: #ccd3da }
@media (prefers-color-scheme: dark) {
  text { fill: #e6edf3 } .note { fill: #9198a1 } .peer { fill: #848d97 } .unsynced { fill: #454c54 }
  .page { fill: #0d1117; stroke: #3d444d } .run { fill: #e6edf3; stroke: #0d1117 }
  .axis { stroke: #3d444d }
}
"""


def text(x, y, words, style=""):
    return f'<text x="{x:.0f}" y="{y}" class="{style}">{words}</text>'


def bar(x, y, width, colour):
    return f'<rect x="{x}" y="{y - 13}" width="{width:.1f}" height="17" class="{colour}"/>'


def cell(x, y, values, scale, colour):
    """A bar to the median, and a dot for each of several runs."""
    median = statistics.median(values)
    yield bar(x, y, median * scale, colour)
    for index, value in enumerate(values if len(values) > 1 else []):
        height = y - 4.5 + 12 * ((index + 0.5) / len(values) - 0.5)  # Equal runs stay apart.
        yield f'<circle cx="{x + value * scale:.1f}" cy="{height:.1f}" r="2.6" class="run"/>'
    yield text(x + max(values) * scale + 8, y, f"{round(median, 3 - len(str(int(median)))):,.0f}" if median else "none")


def row(y, runs, scale, case, label, colour):
    yield text(MARGIN, y, label)
    for index, figure in enumerate(PANELS):
        x = LABELS + index * PANEL
        yield f'<path d="M{x} {y - 17.5}v{ROW}" class="axis"/>'
        yield from cell(x, y, [run[figure] or 0 for run in runs], scale, colour)


def draw(results):
    cases = [case for rows in SECTIONS.values() for case, _, _ in rows]
    shown = [run for run in results if run["case"] in cases and "peak" in run]
    scale = BAR / max(run["peak"] for run in shown)
    parts, y = [], 46
    for index, (title, note) in enumerate(PANELS.values()):
        x = LABELS + index * PANEL
        parts += [text(x, y - 17, title, "bold"), text(x, y, note, "note")]
    for heading, rows in SECTIONS.items():
        parts.append(text(MARGIN, y := y + ROW, heading, "bold"))
        for case, label, colour in rows:
            runs = [run for run in shown if run["case"] == case]
            if runs:
                parts += row(y := y + ROW, runs, scale, case, label, colour)
        y += 8
    steps = " or ".join(map(str, sorted({run["step_s"] for run in shown})))
    note = f"200 B writes, three nodes on one machine, steps of {steps} s."
    parts.append(text(MARGIN, y + ROW, f"{note} A bar is one run, or the median of its dots.", "note"))
    height = y + ROW + MARGIN
    return "\n".join([
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {height}" width="{WIDTH}">',
        "<title>Flotilla beside Kafka, JetStream, Dragonboat and etcd</title>",
        f"<style>{STYLE}</style>",
        f'<rect x="0.5" y="0.5" width="{WIDTH - 1}" height="{height - 1}" rx="6" class="page"/>',
        *parts,
        "</svg>\n",
    ])


def main(results=HERE / "results.jsonl", svg=HERE / "../../journal/runs/performance-of-0.2.svg"):
    lines = Path(results).read_text().splitlines()
    Path(svg).write_text(draw([json.loads(line) for line in lines if line]), encoding="utf-8")


main(*sys.argv[1:])
