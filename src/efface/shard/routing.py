"""Finding a replica to ask. Every call carries the caller's position, so the callee is at least as fresh."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable
from functools import partial
from hashlib import blake2s
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from efface.base.digests import DIGEST_BYTES
from efface.base.errors import Internal, Overloaded, Refused, Unavailable
from efface.base.latency import Budget, Latencies
from efface.base.net.rpc import ANY, Address, Call
from efface.base.notices import Knock
from efface.base.read_index import ReadIndex
from efface.base.tasks import attempt, now_s
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.model import Tenant
from efface.gate.witness import Witness
from efface.shard.calls import Flush, GetArtifact, GetRecord, SettleLinks, TopPhrases

T = TypeVar("T")

PRIMARY_S = 12.0
NEW_PRIMARY_S = 5.0
LATE_S = 1.0
READ_S = 3.0
HEDGE_S = 0.15  # then the silent replica is shunned, and one that is not is asked in any case
SILENT_S = 0.5  # for a replica that is at a large read to answer a knock
SAVED_HEDGES = 64  # of the earlier ones, beyond a tenth of the calls
SHUN_S = 3.0
PROBE_S = 1.0
LIGHT: tuple[object, ...] = GetRecord, GetArtifact, TopPhrases
MOVED = "moved"
MOVED_S = 8.0


def owners_of(tenant: Tenant, keys: bytes) -> NDArray[np.int_]:
    """The shard of each of these concatenated records."""
    slots = np.frombuffer(keys, ">u2")[:: DIGEST_BYTES // 2]
    return np.array(tenant.owners).take(np.searchsorted(tenant.starts, slots, "right") - 1)


def by_shard(tenant: Tenant, keys: list[bytes]) -> dict[int, list[bytes]]:
    """The records of each shard, in the order given."""
    if len(tenant.shards) == 1:
        return {tenant.shards[0]: keys}
    owners = owners_of(tenant, b"".join(keys))
    order = owners.argsort(kind="stable")
    shards, firsts = np.unique(owners[order], return_index=True)
    ordered, cuts = list(map(keys.__getitem__, order.tolist())), [*firsts.tolist(), len(keys)]
    return {shard: ordered[cuts[at] : cuts[at + 1]] for at, shard in enumerate(shards.tolist())}


async def ask_primary(
    follower: StateFollower,
    shard: int,
    kind: Callable[..., Call[T]],
    *fields: Any,
    on_retry: Callable[[], None] | None = None,
) -> T:
    """Asks the shard's primary, and its successor if the term ends first.

    It never asks twice in one term: the first call might still act after the second, but cannot in a later term.
    """
    env, state = follower.env, follower.state
    deadline_s = now_s() + NEW_PRIMARY_S
    while True:
        known = state.shards[shard]
        call = kind(shard, state.position, known.term, *fields)
        primary, late_s = env.store_of(known.primary, shard), now_s() + LATE_S
        reply = asyncio.ensure_future(env.detours.call(primary, call, PRIMARY_S))
        try:
            while not reply.done() and state.shards[shard].term == known.term:
                await asyncio.wait([reply], timeout=0.1)
                if now_s() > late_s:
                    env.detours.doubt(primary, state.members)
            if reply.done():
                return reply.result()
        except (Overloaded, Internal):
            raise
        except Unavailable as failure:
            env.detours.doubt(primary, state.members)
            await follower.changed.until(
                lambda term=known.term: state.shards[shard].term != term,  # type: ignore[misc]
                deadline_s - now_s(),
                str(failure),
            )
        finally:
            reply.cancel()
        # Calls that followed every failover without end could themselves be what overloads each new primary.
        if now_s() > deadline_s + PRIMARY_S:
            raise Unavailable(f"the primary of shard {shard} keeps changing")
        if on_retry:
            on_retry()


async def flush(follower: StateFollower, shard: int, signer: str) -> None:
    """Afterwards the signer's replica knows all that the erasures so far reach.

    A write that the primary admitted just before a tombstone may give an old record the erased subject.
    """
    await follower.reach(await ask_primary(follower, shard, Flush, b"", signer))


async def settle_links(follower: StateFollower, tenant: bytes, records: Iterable[bytes] | None = None) -> None:
    """Afterwards the tenant's first shard knows every subject of these records, or of all."""
    state = follower.state
    pending = state.links[tenant].pending if tenant in state.links else {}
    if linked := [record for record in (pending if records is None else records) if record in pending]:
        await follower.reach(await ask_primary(follower, state.tenants[tenant].shards[0], SettleLinks, tenant, linked))


def moved() -> Refused:
    """For a caller whose view of a tenant's ranges is out of date. No other replica would answer it either."""
    return Refused(503, MOVED, "some of the tenant's records have just moved to another shard")


async def across_moves(follower: StateFollower, tenant: Tenant, read: Callable[[], Awaitable[T]]) -> T:
    """Repeats a read of a tenant's shards until no range has changed its owner meanwhile."""
    deadline_s = now_s() + MOVED_S
    while now_s() < deadline_s:
        seen = tenant.flipped_at
        try:
            answer = await read()
            if tenant.flipped_at == seen:
                return answer
        except Refused as refusal:
            if refusal.code != MOVED:
                raise
            await learn_of_move(follower, tenant, seen)
    raise Unavailable("the tenant's records are being moved between its shards")


async def learn_of_move(follower: StateFollower, tenant: Tenant, flipped_at: int) -> None:
    """Waits for a change of owner that another process has seen."""
    if tenant.flipped_at == flipped_at:
        follower.chase(follower.state.position + 1)
        await follower.changed.until(lambda: tenant.flipped_at > flipped_at, MOVED_S, "this node lags the control log")


class Readers:
    """Asks any replica that may answer: this node's own first, and another when one fails or is slow."""

    def __init__(self, follower: StateFollower) -> None:
        self._env, self._state = follower.env, follower.state
        self._shunned: dict[str, float] = {}
        self._turn = follower.env.me.slot
        self.latencies = defaultdict[object, Latencies[str]](lambda: Latencies(now_s))  # by the kind of call
        self.early_hedges = Budget(SAVED_HEDGES)

    def ranked(self, shard: int, seed: int) -> list[str]:
        """In the same order for every asker, as far as they agree on who is silent or slow (rendezvous hashing)."""
        slow, now = self._env.notices.slow, now_s()
        return sorted(
            self._state.shards[shard].trusted,
            key=lambda node: (self.is_shunned(node, now), node in slow, blake2s(f"{seed} {node}".encode()).digest()),
        )

    def candidates(self, shard: int) -> list[str]:
        return self.candidates_of([shard])[shard]

    def candidates_of(self, shards: Iterable[int]) -> dict[int, list[str]]:
        """One read takes one turn. With a turn for each of three or six shards, the same node would always be first."""
        self._turn += 1
        replicas = {shard: self._state.shards[shard].trusted for shard in shards}
        in_turn = {nodes: self._in_turn(nodes) for nodes in dict.fromkeys(replicas.values())}
        return {shard: in_turn[nodes].copy() for shard, nodes in replicas.items()}

    def _in_turn(self, nodes: tuple[str, ...]) -> list[str]:
        turn, slow, me, now = self._turn % max(len(nodes), 1), self._env.notices.slow, self._env.node, now_s()
        in_turn = nodes[turn:] + nodes[:turn]
        return sorted(in_turn, key=lambda node: (self.is_shunned(node, now), node in slow, node != me))

    def others_are_quicker(self, shards: Iterable[int]) -> bool:
        """Whether this node is slow, and each of the shards has a replica on a node that is not."""
        slow, now = self._env.notices.slow, now_s()
        return self._env.node in slow and all(
            any(node not in slow and not self.is_shunned(node, now) for node in self._state.shards[shard].trusted)
            for shard in shards
        )

    def early_hedge_s(self, kind: object, nodes: Iterable[str]) -> float:
        """How long a call to these nodes may take before it is late for its kind. Each call asks once."""
        self.early_hedges.earn()
        return min(max(map(self.latencies[kind].hedge_s, nodes)), HEDGE_S)

    def is_shunned(self, node: str, now: float) -> bool:
        """A shun ends only when the node answers a probe, so that no read pays for finding it still silent."""
        if node not in self._shunned:
            return False
        if self._shunned[node] <= now:
            self._shunned[node] = until_s = now + PROBE_S
            reply = asyncio.ensure_future(self._env.net.call(Address(node, "serve", ANY), Witness(0), PROBE_S))
            reply.add_done_callback(partial(self._probed, node, until_s))
        return True

    def _probed(self, node: str, until_s: float, reply: asyncio.Future[int]) -> None:
        if not reply.cancelled() and not reply.exception() and self._shunned.get(node) == until_s:
            del self._shunned[node]

    def shun(self, node: str) -> None:
        self._shunned[node] = now_s() + SHUN_S

    async def ask(
        self, shard: int, send: Callable[[str], Awaitable[T]], light_kind: object = None, is_large: bool = False
    ) -> T:
        """A call of a light kind goes to a second replica as soon as it is late for that kind, within a budget.

        A large one goes on only from a replica that fails or is silent, and not from one that is slow or has too much
        to do. Otherwise a slow answer would add load.
        """
        asked: dict[asyncio.Future[T], str] = {}
        untried = self.candidates(shard)
        failure = Unavailable(f"no replica of shard {shard} may answer now")
        try:
            while untried or asked:
                if untried and (not asked or self._may_hedge_to(untried[0])):
                    node = untried.pop(0)
                    asked[sent := asyncio.ensure_future(send(node))] = node
                    if light_kind and untried and len(asked) == 1 and await self._is_late(light_kind, node, sent):
                        continue
                await asyncio.wait(asked, timeout=HEDGE_S if untried else None, return_when=asyncio.FIRST_COMPLETED)
                if is_large and untried:
                    await self._while_at_work(shard, asked)
                for reply in [reply for reply in asked if reply.done()]:
                    node = asked.pop(reply)
                    try:
                        return reply.result()
                    except Unavailable as refusal:
                        if is_large and isinstance(refusal, Overloaded):
                            raise
                        failure = failure if isinstance(failure, Internal) else refusal
                        self.shun(node)
                for node in asked.values():
                    self.shun(node)
            raise failure
        finally:
            for reply in asked:
                if not reply.cancel() and not reply.cancelled():
                    reply.exception()

    async def _while_at_work(self, shard: int, asked: dict[asyncio.Future[T], str]) -> None:
        """Returns once a call has ended, or the store process that was asked last does not answer a knock."""
        store = self._env.store_of(next(reversed(asked.values())), shard)

        async def knock_until_silent() -> None:
            while await attempt(self._env.detours.call(store, Knock(), SILENT_S)):
                await asyncio.sleep(SILENT_S)

        if not any(reply.done() for reply in asked):
            silence: asyncio.Future[Any] = asyncio.ensure_future(knock_until_silent())
            try:
                await asyncio.wait([*asked, silence], return_when=asyncio.FIRST_COMPLETED)
            finally:
                silence.cancel()

    def _may_hedge_to(self, node: str) -> bool:
        """If that one has been slow too, perhaps all are overloaded, and a copy of every read would keep them so."""
        return not self.is_shunned(node, now_s()) or self.early_hedges.spend()

    async def _is_late(self, kind: object, node: str, reply: asyncio.Future[Any]) -> bool:
        """Waits for as long as is usual. Returns whether a second replica should be asked now."""
        began_s = now_s()
        await asyncio.wait([reply], timeout=self.early_hedge_s(kind, [node]))
        self.latencies[kind].note(node, now_s() - began_s if reply.done() else HEDGE_S)
        return not reply.done() and self.early_hedges.spend()

    async def read(
        self,
        at: ReadIndex,
        shard: int,
        kind: Callable[..., Call[T]],
        *fields: Any,
        timeout_s: float = READ_S,
    ) -> T:
        env, call = self._env, kind(shard, max(at.position, self._state.position), *fields)
        try:
            return await self.ask(
                shard,
                lambda node: env.detours.call(env.store_of(node, shard), call, timeout_s),
                kind if kind in LIGHT else None,
                call.limit_of_line is not None,
            )
        except Overloaded:
            raise
        except Unavailable:
            for node in self._state.shards[shard].trusted:
                env.detours.doubt(env.store_of(node, shard), self._state.members)
            raise
