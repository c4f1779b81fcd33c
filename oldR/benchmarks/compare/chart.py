"""Draws docs/performance.svg from results.jsonl. Usage: chart.py [RESULTS [SVG]]"""

import json
import statistics
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
FLOOR_US = 7, 10

# A heading, and then each row's case, label and colour.
SECTIONS = {
    "puts: writes only": [
        ("puts-400", "Flotilla, 400 shards", "ours"),
        ("puts-4000", "Flotilla, 4,000 shards", "ours"),
        ("puts-40000", "Flotilla, 40,000 shards", "ours"),
        ("baseline-puts-400", "Its baseline, 400 shards", "baseline"),
        ("dragonboat-400", "Dragonboat, 400 shards", "peer"),
        ("dragonboat-4000", "Dragonboat, 4,000 shards", "peer"),
        ("etcd", "etcd, one group", "peer"),
        ("floor", "The floor, estimated", "floor"),
    ],
    "chat: a read with each write": [
        ("chat-40000", "Flotilla, 40,000 shards", "ours"),
        ("baseline-chat-40000", "Its baseline, 40,000 shards", "baseline"),
    ],
}
PANELS = {
    "holds": ("Writes/s at p99 ≤ 25 ms", "more is better"),
    "peak": ("Peak writes/s", "more is better"),
    "cpu_us": ("CPU µs per write at the peak", "all three replicas; less is better"),
}
MARGIN, LABELS, PANEL, BAR, ROW = 20, 205, 225, 155, 26
WIDTH = LABELS + len(PANELS) * PANEL + MARGIN

# The chart has its own background, so it is legible even on a page of the other scheme.
STYLE = """
text { font: 13px system-ui, Helvetica, Arial, sans-serif; fill: #1f2328 }
.page { fill: #fff; stroke: #d1d9e0 } .run { fill: #1f2328; stroke: #fff } .axis { stroke: #afb8c1 }
.bold { font-weight: 600 } .note { font-size: 12px; fill: #59636e }
.ours { fill: #2f81f7 } .baseline { fill: #9cc3f5 } .peer { fill: #9aa4af } .floor { fill: #d9962b }
@media (prefers-color-scheme: dark) {
  text { fill: #e6edf3 } .note { fill: #9198a1 } .baseline { fill: #2b5288 } .peer { fill: #656c76 }
  .page { fill: #0d1117; stroke: #3d444d } .run { fill: #e6edf3; stroke: #0d1117 }
  .axis { stroke: #3d444d }
}
"""


def text(x, y, words, style=""):
    return f'<text x="{x:.0f}" y="{y}" class="{style}">{words}</text>'


def bar(x, y, width, colour):
    return f'<rect x="{x}" y="{y - 13}" width="{width:.1f}" height="17" class="{colour}"/>'


def short(figure, value):
    if not value:
        return "none"
    if figure == "cpu_us":
        return f"{value:.3g}" if value < 1000 else f"{value:.0f}"
    return f"{value:,.0f}"


def cell(x, y, figure, values, scale, colour):
    """A bar to the median, and a dot for each run."""
    median = statistics.median(values)
    yield bar(x, y, median * scale, colour)
    for index, value in enumerate(values):
        height = y - 4.5 + 12 * ((index + 0.5) / len(values) - 0.5)  # Equal runs stay apart.
        yield f'<circle cx="{x + value * scale:.1f}" cy="{height:.1f}" r="2.6" class="run"/>'
    yield text(x + max(values) * scale + 8, y, short(figure, median))


def floor(x, y, scale):
    least, most = FLOOR_US
    yield bar(x, y, least * scale, "floor")
    yield f'<g opacity="0.5">{bar(x, y, most * scale, "floor")}</g>'
    yield text(x + most * scale + 8, y, f"{least}-{most}")


def row(y, runs, scales, case, label, colour):
    yield text(MARGIN, y, label)
    for index, figure in enumerate(PANELS):
        x = LABELS + index * PANEL
        yield f'<path d="M{x} {y - 17.5}v{ROW}" class="axis"/>'
        if case != "floor":
            yield from cell(x, y, figure, [run[figure] or 0 for run in runs], scales[figure], colour)
        elif figure == "cpu_us":
            yield from floor(x, y, scales[figure])


def draw(results):
    cases = [case for rows in SECTIONS.values() for case, _, _ in rows]
    shown = [run for run in results if run["case"] in cases and "peak" in run]
    most = {figure: max(run[figure] or 1 for run in shown) for figure in PANELS}
    most["holds"] = most["peak"]
    scales = {figure: BAR / value for figure, value in most.items()}
    parts, y = [], 46
    for index, (title, note) in enumerate(PANELS.values()):
        x = LABELS + index * PANEL
        parts += [text(x, y - 17, title, "bold"), text(x, y, note, "note")]
    for heading, rows in SECTIONS.items():
        parts.append(text(MARGIN, y := y + ROW, heading, "bold"))
        for case, label, colour in rows:
            runs = [run for run in shown if run["case"] == case]
            if runs or case == "floor":
                parts += row(y := y + ROW, runs, scales, case, label, colour)
        y += 8
    steps = " or ".join(map(str, sorted({run["step_s"] for run in shown})))
    note = f"Three nodes on one machine, fsync on, searched in steps of {steps} s."
    parts.append(text(MARGIN, y + ROW, f"{note} Each dot is a run; bars and numbers are medians.", "note"))
    height = y + ROW + MARGIN
    return "\n".join([
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {height}" width="{WIDTH}">',
        "<title>Flotilla beside its baseline, Dragonboat, etcd and the floor</title>",
        f"<style>{STYLE}</style>",
        f'<rect x="0.5" y="0.5" width="{WIDTH - 1}" height="{height - 1}" rx="6" class="page"/>',
        *parts,
        "</svg>\n",
    ])


def main(results=HERE / "results.jsonl", svg=HERE / "../../docs/performance.svg"):
    lines = Path(results).read_text().splitlines()
    Path(svg).write_text(draw([json.loads(line) for line in lines if line]), encoding="utf-8")


main(*sys.argv[1:])
