"""Searching the shards that this node cannot answer for: one call for each node, and another replica when one is slow.

Each shard counts once in the result, however many replicas answer. Every call carries the caller's position, so the
callee's gate is at least as fresh. It runs on callbacks, since a Task for each call would cost more than the search.
"""

import asyncio
from collections.abc import Callable, Sequence
from functools import partial
from typing import Protocol

from msgspec import Struct

from efface.api.conditions import AMBIGUOUS_ZONE
from efface.api.limits import GATHERED_BYTES, MIB
from efface.base.errors import Internal, Overloaded, Refused, Unavailable
from efface.base.net.rpc import ANY, Address, Call
from efface.base.tasks import now_s
from efface.engine.query import Gathered, Query
from efface.gate.witness import Witness
from efface.server.front import Front
from efface.shard.routing import HEDGE_S, Readers

GATHER_S = 2.0
HELD_BYTES = 128 << 20
NO_ROOM = "the searches that wait for other nodes hold too many hits"
TOO_MUCH_TEXT = "too_much_text"


class Share(Struct, array_like=True):
    """What one node found in those of the shards that it may answer for."""

    shards: list[int]
    found: Gathered | None = None
    hits: bytes = b""  # in place of `found`, if these are all of the tenant's shards: the finished JSON array
    moved_at: int = 0  # in place of all else: the tenant's, if the caller had not reached that position
    is_cut: bool = False  # of `hits`, as in `Gathered`

    def size(self) -> int:
        if self.found is None:
            return len(self.hits)
        matches = sum([sum(map(len, each.hits)) for each in self.found.matches])
        return matches + sum([len(hit) for _, _, hit in self.found.nearest])

    def require_sendable(self) -> None:
        if self.size() > GATHERED_BYTES:
            problem = f"the candidates on another node hold over {GATHERED_BYTES // MIB} MiB of text"
            raise Refused(400, TOO_MUCH_TEXT, f"{problem}; lower `k` and `candidates`")


class Holding:
    """The bytes of the shares that all of a process's scatters hold while they wait for the rest."""

    def __init__(self) -> None:
        self.size = 0

    def is_full(self, own: int = 0) -> bool:
        """Only others' shares count, so that a search which is alone always finishes."""
        return self.size - own > HELD_BYTES


class Gather(Call[Share]):
    position: int
    tenant: bytes
    shards: list[int]
    query: Query
    whole: bool  # the tenant has no other shards


class Sender(Protocol):
    def send(self, node: str, call: Gather) -> asyncio.Future[Share]: ...

    def choose(self, nodes: list[str]) -> str: ...


class Pin(Struct):
    """Each replica finds slightly other nearest vectors, and a fusion goes by every rank. So all the pages of a hybrid
    search by `offset` are asked of the same replicas, whichever node they come to. Pages by a cursor need no pin."""

    readers: Readers  # which shun no node merely for being late
    seed: int

    def nodes(self, shard: int) -> list[str]:
        return self.readers.ranked(shard, self.seed)


class Scatter:
    def __init__(
        self,
        front: Front,
        tenant: bytes,
        shards: Sequence[int],
        query: Query,
        own: Share,
        holding: Holding,
        sender: Sender,
        done: Callable[[list[Share] | Refused | Unavailable], object],
        is_light: bool = False,
        pin: Pin | None = None,
    ) -> None:
        """Calls `done` once, when every shard has been answered for or has no replica left to ask.

        `done` gets the shares, `own` first, or the failure: no room for them, or a bug or an overload that left
        a shard out. A light search goes to further replicas as soon as it is later than most, within a budget.
        One with a `pin` does so only if a node fails, or does not answer a probe either.
        """
        self._front, self._tenant, self._query, self._sender, self._done = front, tenant, query, sender, done
        self._whole_count = len(front.state.tenants[tenant].shards)
        self._holding, self._held_bytes = holding, 0
        self._pin, self._readers = pin, pin.readers if pin else front.readers
        # Of the shards that are still missing.
        self._untried = {shard: pin.nodes(shard) for shard in shards} if pin else front.readers.candidates_of(shards)
        self._open: dict[asyncio.Future[Share], tuple[str, list[int], float]] = {}
        self._is_light = self._may_hedge_early = is_light and not pin
        self._shares: list[Share] = []
        self._timer: asyncio.TimerHandle | None = None
        self._refusal: Internal | Overloaded | None = None
        self._hold(own)
        self._ask(shards)

    def _hold(self, share: Share) -> None:
        self._shares.append(share)
        self._held_bytes += (size := share.size())
        self._holding.size += size

    def _ask(self, shards: Sequence[int]) -> None:
        groups: dict[str, list[int]] = {}
        for shard in shards:
            if untried := self._untried.get(shard):
                choice = untried[:1] if self._pin else untried
                node = next((node for node in choice if node in groups), None) or self._sender.choose(choice)
                untried.remove(node)
                groups.setdefault(node, []).append(shard)
        position = self._front.state.position
        for node, group in groups.items():
            call = Gather(position, self._tenant, group, self._query, len(group) == self._whole_count)
            reply = self._sender.send(node, call)
            reply.add_done_callback(self._answered)
            self._open[reply] = node, group, now_s()
        if not self._untried or not self._open:
            self._doubt_links()
            self._finish(self._refusal if self._refusal and self._untried else self._shares)
        elif groups and self._may_hedge_early:
            self._may_hedge_early, wait_s = False, self._readers.early_hedge_s(Gather, groups)
            self._timer = asyncio.get_running_loop().call_later(wait_s, self._hedge_early, HEDGE_S - wait_s)
        elif groups and not self._timer:
            self._timer = asyncio.get_running_loop().call_later(HEDGE_S, self._probe if self._pin else self._hedge)

    def _doubt_links(self) -> None:
        """So that the next search may find a way to the shards that this one lacks."""
        state = self._front.state
        for shard in self._untried if not self._refusal else ():
            for node in state.shards[shard].trusted:
                self._front.env.detours.doubt(Address(node, "serve", ANY), state.members)

    def _hedge_early(self, left_s: float) -> None:
        self._timer = asyncio.get_running_loop().call_later(left_s, self._hedge)
        for node, _, _ in self._open.values():
            self._readers.latencies[Gather].note(node, HEDGE_S)
        self._is_light = False  # they have been timed
        if self._readers.early_hedges.spend():
            self._ask(list(self._untried))

    def _hedge(self) -> None:
        self._timer = None
        for node, _, _ in self._open.values():
            self._readers.shun(node)
        self._ask(list(self._untried))

    def _probe(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(2 * HEDGE_S, self._probe)
        for reply, (node, _, _) in self._open.items():
            probe = self._front.env.net.call(Address(node, "serve", ANY), Witness(0), HEDGE_S)
            asyncio.ensure_future(probe).add_done_callback(partial(self._probed, reply))

    def _probed(self, reply: asyncio.Future[Share], probe: asyncio.Future[int]) -> None:
        if not probe.cancelled() and probe.exception() and reply in self._open:
            node, group, _ = self._open[reply]
            self._readers.shun(node)
            self._ask(group)

    def _answered(self, reply: asyncio.Future[Share]) -> None:
        share = None if reply.cancelled() or reply.exception() else reply.result()
        if reply not in self._open:
            return
        node, group, began_s = self._open.pop(reply)
        if share and self._is_light:
            self._readers.latencies[Gather].note(node, now_s() - began_s)
        if share is None:
            failure = None if reply.cancelled() else reply.exception()
            if isinstance(failure, Refused) and failure.code in (TOO_MUCH_TEXT, AMBIGUOUS_ZONE):  # the node is sound
                self._finish(failure)
                return
            if isinstance(failure, Internal | Overloaded):
                self._refusal = self._refusal if isinstance(self._refusal, Internal) else failure
            self._readers.shun(node)
        elif share.moved_at:
            self._shares.append(share)
            self._untried.clear()
        elif all(shard in self._untried for shard in share.shards):
            self._hold(share)
            for shard in share.shards:
                del self._untried[shard]
            if self._untried and self._holding.is_full(self._held_bytes):
                self._finish(Overloaded(NO_ROOM))
                return
        else:  # a hedge has answered for some of them, and their hits cannot be told from the rest
            for shard in self._untried.keys() & share.shards:
                self._untried[shard].insert(0, node)
        self._ask(group)

    def _finish(self, shares: list[Share] | Refused | Unavailable) -> None:
        if self._timer:
            self._timer.cancel()
        self._open.clear()
        self._holding.size -= self._held_bytes
        self._shares = []  # a call that is still open keeps this object alive
        self._done(shares)
