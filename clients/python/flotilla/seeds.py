"""Which history the caller means, when the addresses that it gave may lead to several.

docs/using/writing-a-client.md has the rules.
"""

import asyncio
import contextlib
import re
from collections.abc import Sequence

from .errors import Error
from .names import expand
from .routes import NO_ROUTES, Routes, ask, fetch
from .rpc import Dialer, Failure
from .v1 import store_pb2 as pb

# How long the other addresses have to answer, once one has. A caller with no name waits less if the
# cluster that has answered lists them all as its own nodes.
PATIENCE, PATIENCE_IF_LISTED = 1, 0.2
# Well within the usual limit on files.
ASKED_AT_ONCE = 256


def parse_address(parts: str | Sequence[str]) -> tuple[str, list[str]]:
    """Returns the name, or "", and the seeds. Any HOST:PORT among the parts may follow NAME@."""
    if not parts:
        raise ValueError("no address given")
    name, seeds = "", []
    for part in (parts if isinstance(parts, str) else ",".join(parts)).split(","):
        own, is_named, seed = (it.strip() for it in part.rpartition("@"))
        if is_named and not re.fullmatch("[a-z0-9-]{1,15}", own):
            why = "which is 1 to 15 lower-case letters, digits and hyphens"
            raise ValueError(f"{own!r} is not a cluster's name, {why}")
        if own and name and own != name:
            raise ValueError(f"the address has two names, {name} and {own}")
        if not re.fullmatch(r"[^/\s]+:[0-9]+", seed):
            raise ValueError(f"{seed!r} is not HOST:PORT")
        name = name or own
        seeds.append(seed)
    return name, seeds


async def or_better(dialer: Dialer, first: Routes, addrs: Sequence[str], timeout: float) -> Routes:
    """The routes to go by, given that `first` came first. Raises `Error` or `Failure`.

    A caller with a name takes a node that has that name now, before one that has been renamed since.
    One with none refuses addresses that disagree. A host name stands for all of its addresses.
    """

    answers, seen = asyncio.Queue[tuple[str, pb.RoutesReply] | None](), {first.source}
    turns = asyncio.Semaphore(ASKED_AT_ONCE)

    async def identify(addr: str) -> None:
        if addr not in seen:
            seen.add(addr)
            async with turns:
                with contextlib.suppress(Failure):
                    answers.put_nowait((addr, await ask(dialer, addr, NO_ROUTES)))

    async def survey(seed: str) -> None:
        await asyncio.gather(*map(identify, await expand(seed)), return_exceptions=True)

    if dialer.name and first.name == dialer.name:
        return first
    is_listed = not dialer.name and first.advertised.issuperset(addrs)
    patience = min(PATIENCE_IF_LISTED if is_listed else PATIENCE, timeout / 4)
    timer = asyncio.get_running_loop().call_later(patience, answers.put_nowait, None)
    asked = asyncio.gather(*map(survey, addrs), return_exceptions=True)
    asked.add_done_callback(lambda _: answers.put_nowait(None))
    try:
        while answer := await answers.get():
            addr, other = answer
            if dialer.name and other.name == dialer.name:
                return await fetch(dialer, addr)
            if not dialer.name and not agree(first, other):
                raise Error(
                    "ADDRESSES_DISAGREE",
                    f"{owner(first.source, first)}, but {owner(addr, other)}; put the name of the one "
                    "that you mean before them, as in NAME@HOST:PORT, or leave out the wrong address",
                )
        return first
    finally:
        timer.cancel()
        asked.cancel()
        await asyncio.gather(asked, return_exceptions=True)


def agree(first: Routes, other: pb.RoutesReply) -> bool:
    """While an upgrade is being finalized, only some of a cluster's nodes know its name."""
    return first.cluster_id == other.cluster_id and len({first.name, other.name} - {""}) < 2


def owner(addr: str, routes: Routes | pb.RoutesReply) -> str:
    unnamed = f"cluster {routes.cluster_id:016x}, which has no name yet"
    return f"{addr} belongs to {routes.name or unnamed}"
