"""What one fsync and one round trip cost here. By default both are timed after a pause, as a lone write
finds them: with cores asleep and the disk idle."""

import os
import socket
import statistics
import tempfile
import time

SAMPLES = 100
PAUSE_S = 0.02
PAGE = 4096


def median_ms(action, pause_s=PAUSE_S):
    times = []
    for sample in range(SAMPLES):
        time.sleep(pause_s)
        start = time.perf_counter()
        action(sample)
        times.append(time.perf_counter() - start)
    return statistics.median(times) * 1000


def fsync_ms(directory, pause_s=PAUSE_S):
    """Overwrites a page and syncs it, as the log does."""
    with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
        page = os.urandom(PAGE)
        for _ in range(SAMPLES):
            file.write(page)
        os.fsync(file.fileno())

        def write(sample):
            os.pwrite(file.fileno(), page, sample * PAGE)
            os.fdatasync(file.fileno())

        return median_ms(write, pause_s)


def round_trip_ms(pause_s=PAUSE_S):
    """Over TCP on loopback, to a process on another core."""
    cores = sorted(os.sched_getaffinity(0))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        near = socket.create_connection(listener.getsockname())
        far, _ = listener.accept()
    if (echo := os.fork()) == 0:
        try:
            near.close()
            os.sched_setaffinity(0, cores[:1])
            while message := far.recv(PAGE):
                far.send(message)
        finally:
            os._exit(0)
    far.close()
    os.sched_setaffinity(0, cores[-1:])
    try:
        return median_ms(lambda _: (near.send(bytes(256)), near.recv(PAGE)), pause_s)
    finally:
        os.sched_setaffinity(0, cores)
        near.close()
        os.waitpid(echo, 0)
