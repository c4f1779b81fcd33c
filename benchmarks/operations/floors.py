"""The least that a call could take on this machine, from its round trips, its sync and its bytes."""

# mypy: allow-untyped-calls

import subprocess
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "compare"))

import hardware
from drivers import Driver

# About what one core moves through two sockets. A write's bytes also go to the followers, and to the disk.
BYTES_PER_S, WRITE_COPIES = 2e9, 3


class Floors:
    def __init__(self, directory: Path, binary: str) -> None:
        self.round_trip_s = float(hardware.round_trip_ms(pause_s=0)) / 1e3
        self.sync_s = float(hardware.fsync_ms(directory, pause_s=0)) / 1e3
        self.start_s = float(hardware.median_ms(lambda _: subprocess.check_output([binary, "--version"]), pause_s=0)) / 1e3

    def __str__(self) -> str:
        return f"A round trip takes {1e3 * self.round_trip_s:.3f} ms, a sync {1e3 * self.sync_s:.2f} and a process {1e3 * self.start_s:.1f}."

    def seconds(self, driver: Driver, is_write: bool, moved_bytes: int) -> float:
        """Every call goes to the leader, which asks a follower: to store a write, or to confirm a read."""
        waits = (2 + driver.round_trips) * self.round_trip_s + is_write * self.sync_s + driver.starts_a_process * self.start_s
        return waits + moved_bytes * (WRITE_COPIES if is_write else 1) / BYTES_PER_S
