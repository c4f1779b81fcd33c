"""Prints the results of shapes.py as Markdown. A cell has a figure for each round, in order."""

from collections.abc import Callable, Sequence

from system import Figures

Column = Callable[[Figures], str]


def number(value: float | None) -> str:
    if value is None:
        return "-"
    return f"{value:,.0f}" if value >= 9.95 or value == 0 else f"{value:.1f}"


def shown_run(result: Figures) -> Figures:
    """The highest that held, or else the lowest that missed."""
    held = [run for run in result["runs"] if run["held"]]
    return dict(max(held, key=lambda run: run["rate"]) if held else min(result["runs"], key=lambda run: run["rate"]))


def of_run(*names: str) -> Column:
    return lambda result: "/".join(number(shown_run(result).get(name)) for name in names)


def holds(result: Figures) -> str:
    run = shown_run(result)
    return number(run["rate"]) if run["held"] else "none"


def missed(result: Figures) -> str:
    run = min((run for run in result["runs"] if not run["held"]), key=lambda run: run["rate"], default=None)
    if not run:
        return "-"
    return f"{run['rate']:,} in {run['windows_missed']} of {run['windows']}" + f" with {run['errors']} errors" * bool(run["errors"])


RATES: dict[str, Column] = {
    "Holds, writes/s": holds,
    "Missed, windows": missed,
    "Best short step": lambda result: number(max((step["rate"] for step in result["steps"] if step["held"]), default=None)),
    "p50, ms": of_run("write_p50_ms"),
    "Worst window, ms": of_run("worst_window_ms"),
    "CPU, µs": of_run("cpu_us"),
    "Generator, cores": of_run("generator_cores"),
    "Connect, s": of_run("connect_s"),
    "Preload, s": lambda result: number(result["preload_s"] or None),
}


def spent(part: str, *names: str) -> Column:
    return lambda result: "/".join(number(shown_run(result)["spent"][part][name]) for name in names)


def in_nodes(name: str) -> Column:
    return lambda result: "/".join(map(number, shown_run(result)["servers"][name]))


TIME: dict[str, Column] = {
    "Computing/sending/on disk/idle/stolen, %": spent("whole", "computing", "sending", "on_disk", "idle", "stolen"),
    "Front/loop/log/engine, %": spent("whole", "front", "loop", "log", "engine"),
    "Write, p50/p99 ms": of_run("write_p50_ms", "write_p99_ms"),
    "In its leader": in_nodes("write_ms"),
    "A sync": in_nodes("fsync_ms"),
    "A turn": in_nodes("turn_ms"),
    "Generator's p99": of_run("generator_lag_p99_ms"),
    "Slowest 1% in the worst 5% of seconds, %": lambda result: number(shown_run(result)["spent"]["tail_in_slow"]),
    "Then: engine/queued/stolen %, disk ms": spent("slow", "engine", "queued", "stolen", "disk_write_ms"),
    "Always": spent("whole", "engine", "queued", "stolen", "disk_write_ms"),
}


def table(results: Sequence[Figures], columns: dict[str, Column]) -> str:
    rows = [["Shape", "System", *columns], ["---"] * (2 + len(columns))]
    for key in dict.fromkeys((result["shape"], result["system"]) for result in results):
        rounds = [result for result in results if (result["shape"], result["system"]) == key]
        rows.append([*key, *("; ".join(column(it) if it["runs"] else "failed" for it in rounds) for column in columns.values())])
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def rates_table(results: Sequence[Figures]) -> str:
    return table(results, RATES)


def time_table(results: Sequence[Figures]) -> str:
    """Only Flotilla says enough of itself."""
    return table([result for result in results if all("spent" in run for run in result["runs"])], TIME)
