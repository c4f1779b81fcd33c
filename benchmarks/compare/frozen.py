"""How long writes stop when a node that leads is frozen."""

import os
import signal
import threading

from system import Figures, System

RATE, WARMUP_S, FAIL_AT_S, DURATION_S = 1000, 5, 3, 20


def failover(system: System) -> Figures:
    """The node wakes when the load ends, so that all three copies of what was acknowledged meanwhile can be checked."""
    rate, duration_s = system.options.rate or RATE, system.options.duration or DURATION_S
    with system.running():
        calm = system.load(rate, WARMUP_S, FAIL_AT_S)
        victim = system.choose_victim()
        for after_s, sent in (FAIL_AT_S, signal.SIGSTOP), (duration_s + 1, signal.SIGCONT):
            timer = threading.Timer(after_s, os.kill, (victim, sent))
            system.stack.callback(timer.cancel)
            timer.start()
        system.stack.callback(os.kill, victim, signal.SIGCONT)
        report = system.load(rate, 0, duration_s)
    return {"silence_ms": report["longest_silence_ms"], "calm_silence_ms": calm["longest_silence_ms"], "errors": report["errors"]}
