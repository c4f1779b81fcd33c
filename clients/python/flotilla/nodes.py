"""What the client knows of the cluster: the routes, each shard's likely leader, and the links."""

import random
from collections.abc import Sequence
from time import monotonic

from .call import PATIENCE
from .link import NEVER, Link, Owner
from .names import why_unresolved
from .routes import Routes
from .rpc import Dialer
from .v1 import store_pb2 as pb

# So many nodes are asked, with the seeds, whether they still have the caller's name.
NODES_ASKED = 8


class Nodes:
    def __init__(self, routes: Routes, seeds: Sequence[str], dialer: Dialer, owner: Owner):
        self.routes, self.seeds, self.dialer, self.owner = routes, list(seeds), dialer, owner
        self.leaders: dict[int, str] = {}  # The address that last served each shard.
        self.links: dict[str, Link] = {}  # Dialled on first use.
        dialer.node_ids = routes.ids
        # The seeds, and some nodes of the last routes that had our name.
        self.where_to_ask = self.seeds
        # When the last refresh began that found only nodes which have been renamed.
        self.name_missed = NEVER
        self.remember(routes)

    def is_renamed(self, routes: Routes) -> bool:
        """Whether the caller gave a name, and these are from a node that has had another since."""
        return self.dialer.name not in ("", routes.name)

    def remember(self, routes: Routes) -> None:
        if not self.is_renamed(routes):
            others = list(routes.advertised.difference(self.seeds))
            self.where_to_ask = self.seeds + random.sample(others, min(NODES_ASKED, len(others)))

    def believes(self, refusal: pb.Error, began: float) -> bool:
        """Whether a refusal by name settles a call that began then.

        For a client with a name, it does only once the other nodes have been asked in vain for that name.
        """
        return refusal.reason == pb.Error.RENAMED and (not self.dialer.name or self.name_missed >= began)

    def leader(self, shard: int) -> str:
        """The best guess, or "" if the routes give no address."""
        if not (addr := self.leaders.get(shard)):
            addr = self.leaders[shard] = next(iter(self.routes.replicas(shard)), "")
        return addr

    def usable(self, addr: str) -> Link | None:
        """The link to an address, dialled if need be, unless the node is lost."""
        if not (link := self.links.get(addr)):
            if not addr:
                return None
            link = self.links[addr] = Link(addr, self.dialer, self.owner)
            link.is_shared = addr not in self.routes.advertised
        if link.lost:
            link.wanted.set()
            return None
        return link

    def answering(self) -> list[Link]:
        return [link for link in self.links.values() if link.is_answering]

    def has_replica_out_of_reach(self, shard: int, now: float) -> bool:
        """Whether the shard may have a leader that only other nodes can reach."""
        links = map(self.links.get, self.routes.replicas(shard))
        is_out = any(link and link.is_out_of_reach(now) for link in links)
        return is_out or self.routes.names_removed_node(shard)

    def is_only_way(self, shard: int, addr: str, now: float) -> bool:
        """Whether `addr` is the only one of the shard's several replicas that is within reach."""
        others = [self.links.get(other) for other in self.routes.replicas(shard) if other != addr]
        return bool(others) and all(link and link.is_out_of_reach(now) for link in others)

    def next_stop(self, shard: int, turn: int) -> tuple[Link | None, int]:
        """Whom a search asks after `turn`: the replicas in a circle, and last a gateway."""
        # All are dialled at once, so that the silent ones are waited for together.
        usable = [self.usable(addr) for addr in self.routes.replicas(shard)]
        for _ in range(len(usable) + 1):
            turn = (turn + 1) % (len(usable) + 1)
            if stop := usable[turn] if turn < len(usable) else self.gateway(shard):
                return stop, turn
        return None, turn

    def gateway(self, shard: int) -> Link | None:
        """A node or seed that holds no replica and could forward the calls, if that may help."""
        if not self.has_replica_out_of_reach(shard, monotonic()):
            return None
        replicas = self.routes.replicas(shard)
        answering = [link for link in self.answering() if link.addr not in replicas]
        if sound := [link for link in answering if not link.is_failing]:
            return random.choice(sound)
        for addr in *self.seeds, self.any_addr():
            self.usable(addr)
        return random.choice(answering) if answering else None

    def any_addr(self) -> str:
        others = self.where_to_ask if self.is_renamed(self.routes) else self.seeds
        return random.choice([*others, *self.routes.advertised])

    def on_failed(self, link: Link, now: float) -> None:
        """A call found no majority there, or was left unanswered."""
        link.failed = now
        if now >= link.served + PATIENCE / 2 and link.is_shared:  # A new connection may do better.
            link.served = now
            link.hang_up("it serves no shard")

    def describe_lost(self, shard: int) -> str:
        """Names the shard's replicas and the seeds that cannot be reached, for an error's text."""
        links = map(self.links.get, dict.fromkeys(self.routes.replicas(shard) + self.seeds[:3]))
        lost = (link for link in links if link and link.lost)
        tried = ", ".join(f"{it.addr} ({why_unresolved(it.addr) or it.lost})" for it in lost)
        return tried and f"cannot reach {tried}"

    def adopt(self, routes: Routes) -> list[Link]:
        """Returns the links to addresses that have left the cluster.

        Routes say where a shard is going. Its leader serves until it gets there, and then
        redirects, so the guesses stay.
        """
        self.routes, self.dialer.node_ids = routes, routes.ids
        self.remember(routes)
        for addr, link in self.links.items():
            link.is_shared = addr not in routes.advertised
        known = routes.advertised.union(self.seeds)
        self.leaders = {shard: addr for shard, addr in self.leaders.items() if addr in known}
        return [self.links.pop(addr) for addr in self.links.keys() - known]
