"""What it costs to deliver every write to one follower, and how soon each arrives."""

from search import step_of
from system import Figures, System

RATE, DURATION_S, LEAST_WARMUP_S = 10_000, 20, 2


def following(system: System) -> Figures:
    rate = system.options.rate or RATE
    with system.running():
        system.followed_load(rate, max(LEAST_WARMUP_S, system.warmup_s))
        report = system.followed_load(rate, system.options.duration or DURATION_S)
    step = step_of(rate, report)
    figures: Figures = {"rate": rate, "held": step.held, "p99_ms": step.p99_ms, "cpu_us": step.cpu_us}
    figures |= {key: report[key] for key in ("follow_lag_p99_ms", "records_followed")}
    if report["records_missed"] or not report["records_followed"]:
        figures["failed"] = f"the follower got {report['records_followed']} records, and missed {report['records_missed']}"
    return figures
