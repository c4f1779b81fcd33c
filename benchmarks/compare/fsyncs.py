"""Checks from outside that a system syncs if it says so."""

import contextlib
import re
import subprocess
import tempfile

from system import Figures, System

# Light enough that writes do not share syncs, and heavy enough to outnumber those of Kafka's controllers.
RATE, DURATION_S = 50, 3
# Two of three replicas must sync each. The rest is slack, for writes that a pause brought together.
LEAST_PER_WRITE = 1.5
# The upkeep of thousands of shards can make enough syncs to pass.
MOST_SHARDS = 12


def count_fsyncs(system: System) -> int:
    with contextlib.ExitStack() as files, contextlib.ExitStack() as tracers:
        traces = [files.enter_context(tempfile.NamedTemporaryFile("r")) for _ in system.pids]
        for pid, trace in zip(system.pids, traces):
            command = ["strace", "-f", "-e", "trace=fsync,fdatasync", "-e", "signal=none", "-o", trace.name, "-p", str(pid)]
            tracer = tracers.enter_context(subprocess.Popen(command, stderr=subprocess.PIPE, text=True))
            tracers.callback(tracer.communicate)
            tracers.callback(tracer.terminate)
            assert tracer.stderr
            if "attached" not in (line := tracer.stderr.readline()):
                raise PermissionError(line.strip())
        system.load(RATE, 0, DURATION_S)
        tracers.close()
        return sum(len(re.findall(r"sync\(", trace.read())) for trace in traces)


def check_fsyncs(system: System) -> Figures:
    """Starts the system afresh, with the same settings but few shards."""
    system.shards = min(system.shards, MOST_SHARDS)
    try:
        with system.running():
            per_write = count_fsyncs(system) / (RATE * DURATION_S)
    except PermissionError as error:
        return {"failed": f"fsyncs were not counted, which needs root or kernel.yama.ptrace_scope=0: {error}"}
    figures: Figures = {"fsyncs_per_lone_write": per_write}
    if system.syncs and per_write < LEAST_PER_WRITE:
        figures["failed"] = "writes were acknowledged without fsync"
    return figures
