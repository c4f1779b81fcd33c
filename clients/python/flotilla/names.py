"""From a host to its addresses, so that a slow name server delays only what needs that name.

The system's resolver blocks, and cannot be cancelled. So each lookup has a thread of its own, which
is none of the event loop's and does not hold up the program's exit, and a name has at most one at a
time. Its answer is kept even if every caller has left, and serves until a later lookup succeeds.
"""

import asyncio
import contextlib
import ipaddress
import os
import socket
import threading
from collections.abc import Callable
from dataclasses import dataclass, field
from time import monotonic

# How long a new lookup is waited for, if the name has addresses already.
FRESH_WITHIN = 0.05


@dataclass
class Name:
    lock: threading.Lock = field(default_factory=threading.Lock)
    ips: list[str] = field(default_factory=list)  # From the last lookup that succeeded.
    failure: str = ""  # Of the last lookup.
    asked: float | None = None  # When the lookup that is under way began.
    waiters: set[Callable[[], None]] = field(default_factory=set)
    uses: int = 0

    def look_up(self, host: str) -> None:
        ips, failure = self.ips, ""
        try:
            found = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
            ips = list(dict.fromkeys(str(address[0]) for *_, address in found))
        except (OSError, ValueError) as error:
            failure = f"cannot look up {host}: {error}"
        with self.lock:
            self.ips, self.failure, self.asked = ips, failure, None
            for wake in self.waiters:
                wake()


NAMES: dict[str, Name] = {}  # Shared by all clients.
if hasattr(os, "register_at_fork"):  # The lookups' threads do not exist in a child.
    os.register_at_fork(after_in_child=NAMES.clear)


async def resolve(host: str) -> list[str]:
    """Returns at least one address, or raises `OSError`. Each call begins with another."""
    with contextlib.suppress(ValueError):
        ipaddress.ip_address(host)
        return [host]
    name, loop, ended = NAMES.setdefault(host, Name()), asyncio.get_running_loop(), asyncio.Event()

    def wake() -> None:
        with contextlib.suppress(RuntimeError):  # The loop has been closed.
            loop.call_soon_threadsafe(ended.set)

    with name.lock:
        if name.asked is None:
            threading.Thread(target=name.look_up, args=[host], name="lookup", daemon=True).start()
            name.asked = monotonic()
        name.waiters.add(wake)
        if name.ips:
            loop.call_later(name.asked + FRESH_WITHIN - monotonic(), ended.set)
    try:
        await ended.wait()
    finally:
        with name.lock:
            name.waiters.discard(wake)
    if not (ips := name.ips):
        raise OSError(name.failure)
    first, name.uses = name.uses % len(ips), name.uses + 1
    return ips[first:] + ips[:first]


async def expand(seed: str) -> list[str]:
    """A host name stands for all of its addresses, which may be of different nodes.

    Returns each as HOST:PORT, or just `seed` unless it has several. Keep them for one operation only,
    since nodes move.
    """
    host, port = split(seed)
    with contextlib.suppress(OSError):
        if len(ips := await resolve(host)) > 1:
            return [f"[{ip}]:{port}" if ":" in ip else f"{ip}:{port}" for ip in ips]
    return [seed]


def split(addr: str) -> tuple[str, str]:
    """The host and the port of HOST:PORT."""
    host, _, port = addr.rpartition(":")
    return host.strip("[]"), port


def why_unresolved(addr: str) -> str:
    """Empty unless the host of `addr` was looked up and has no address."""
    if not (name := NAMES.get(split(addr)[0])) or name.ips:
        return ""
    return name.failure or f"the name server has not answered for {addr}"
