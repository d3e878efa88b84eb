"""A node as a custodian: it works off what it owes in passes, and signs for each shard that verifies clean.

Erasures are batched: a pass begins when they stop coming for a moment, or when one has waited `purge_interval_s`.
A shard that is slow or stuck is signed for later, and holds up no other.
"""

import asyncio
from typing import Literal, NoReturn

from efface.base.digests import unpack
from efface.base.net.rpc import Address
from efface.base.tasks import attempt, every, now_s, together
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.erasure import calls
from efface.erasure.ledger import Ledger
from efface.proof.receipt import Receipt, Signer

QUIET_S = 0.5
TICK_S = 0.1
RETRY_S = 1.0
STRAGGLER_S = 5.0
PASS_S = 3600.0
CACHE_S = 3.0
ERASURES_A_RECEIPT = 15_000  # their counts must fit in one entry of the log
RECEIPTS_A_PASS = 20

Owed = dict[int, dict[bytes, bytes]]  # by shard, then by tenant: the targets
Shares = dict[int, list[bytes]]  # by the position of each receipt, in order: the erasures that it adds


class NodeCustodian:
    def __init__(self, mirror: StateFollower, ledger: Ledger, signer: Signer) -> None:
        self._mirror, self._env, self._state, self._ledger, self._signer = (
            mirror,
            mirror.env,
            mirror.state,
            ledger,
            signer,
        )
        self._busy: set[int] = set()
        self._marked: dict[str, int] = {}
        self._first_s: float | None = None  # when the oldest erasure that no pass has taken came
        self._last_s = self._looked_s = -RETRY_S
        mirror.on_command.append(self._on_command)

    async def run(self) -> None:
        await together(self._start_passes(), every(1.0, self._release_former_replicas))

    def _on_command(self, _: c.Entry, command: c.Command) -> None:
        if isinstance(command, c.Erase):
            self._last_s = now_s()
            self._first_s = self._last_s if self._first_s is None else self._first_s

    def _due(self) -> bool:
        now = now_s()
        if self._first_s is None:
            return now >= self._looked_s + RETRY_S
        return now >= min(self._last_s + QUIET_S, self._first_s + self._env.settings.purge_interval_s)

    async def _start_passes(self) -> NoReturn:
        async with asyncio.TaskGroup() as passes:
            while True:
                await (asyncio.sleep(TICK_S) if self._ledger.tally.open else self._mirror.changed.wait(60))
                if self._due() and not self._state.nodes[self._env.node].stray_key:
                    self._first_s, self._looked_s = None, now_s()
                    shares, owed = self._owed()
                    if owed:
                        self._busy |= owed.keys()
                        passes.create_task(self._pass(shares, owed))
        raise AssertionError("unreachable")

    def _owed(self) -> tuple[Shares, Owed]:
        ledger, me = self._ledger, self._env.node
        due = []
        for tenant, batches in ledger.tally.open.items():
            for shard in self._state.tenants[tenant].shards:
                signed = ledger.signed_through(me, shard)
                if (
                    signed < batches[-1].position
                    and shard not in self._busy
                    and me in self._state.shards[shard].trusted
                ):
                    due += [
                        (batch.position, shard, tenant, batch.digests) for batch in batches if batch.position > signed
                    ]
        owed: dict[int, dict[bytes, list[bytes]]] = {}
        shares: Shares = {}
        position, share = 0, list[bytes]()
        for its_position, shard, tenant, digests in sorted(due):
            if len(share) >= ERASURES_A_RECEIPT and its_position > position:
                if len(shares) + 1 == RECEIPTS_A_PASS:
                    break
                shares[position], share = share, []
            position = its_position
            share += unpack(digests)
            owed.setdefault(shard, {}).setdefault(tenant, []).append(digests)
        shares[position] = share
        return shares, {shard: {t: b"".join(parts) for t, parts in some.items()} for shard, some in owed.items()}

    async def _pass(self, shares: Shares, owed: Owed) -> None:
        position = max(shares)
        async with asyncio.TaskGroup() as group:
            cleaning = {group.create_task(attempt(self._clean(shard, position, owed[shard]))): shard for shard in owed}
            while cleaning:
                done, _ = await asyncio.wait(cleaning, timeout=STRAGGLER_S)
                finished = {cleaning.pop(task): task.result() for task in list(cleaning) if task in done}
                if clean := {shard: removed for shard, removed in finished.items() if removed is not None}:
                    await attempt(self._sign(shares, clean))
                self._busy -= finished.keys()

    async def _clean(self, shard: int, position: int, targets: dict[bytes, bytes]) -> dict[bytes, list[int]]:
        store, known = self._env.store_of(self._env.node, shard), self._state.position
        await self._mark("purging", position)
        await self._env.net.call(store, calls.Purge(shard, known, list(targets)), PASS_S)
        await self._mark("verifying", position)
        return await self._env.net.call(store, calls.Verify(shard, known, targets), PASS_S)

    async def _mark(self, stage: Literal["purging", "verifying"], position: int) -> None:
        if position > max(self._marked.get(stage, 0), self._ledger.tally.stages.get(stage, 0)):
            self._marked[stage] = position
            await attempt(self._mirror.propose(c.Progress(stage, position)))

    async def _receipt(self, position: int, shards: list[int]) -> Receipt:
        """A receipt covers the node's caches too."""
        env, call = self._env, calls.VerifyCache(self._state.position)
        for worker in range(env.settings.workers):
            await env.net.call(Address(env.node, "serve", worker), call, CACHE_S)
        incarnation = self._state.nodes[env.node].incarnation
        return self._signer.receipt(env.node, "node", incarnation, position, shards, env.wall_ms())

    async def _sign(self, shares: Shares, clean: dict[int, dict[bytes, list[int]]]) -> None:
        """One verification serves for all the receipts: what is clean through a position is so through any before."""
        for position, share in shares.items():
            erasures, removed = set(share), dict[bytes, list[int]]()
            for by_erasure in clean.values():
                for erasure in filter(erasures.__contains__, by_erasure):
                    counts = by_erasure[erasure]
                    removed[erasure] = (
                        list(map(sum, zip(counts, removed[erasure], strict=True))) if erasure in removed else counts
                    )
            receipt = await self._receipt(position, sorted(clean))
            await self._mirror.propose(c.Receipted(receipt, self._env.boot, removed))

    async def _release_former_replicas(self) -> None:
        """Deletes replicas that are no longer wanted here, once enough others are whole."""
        state, me = self._state, self._env.node
        for number in range(len(state.shards)):
            shard = state.shards[number]
            unneeded = me not in shard.members and me not in shard.wanted and len(shard.trusted) >= state.min_disks
            if me in shard.holders and unneeded and not state.nodes[me].stray_key:
                position = state.position
                await self._env.net.call(self._env.store_of(me, number), calls.DropReplica(number, position), PASS_S)
                await self._mirror.propose(c.Release(number, shard.epoch, await self._receipt(position, [number])))
