"""A node as a custodian: it works off what it owes in passes, and signs for each shard that verifies clean.

Erasures are batched: a pass begins when they stop coming for a moment, or when one has waited `purge_interval_s`.
A shard that is slow or stuck is signed for later, and holds up no other.
"""

import asyncio
from collections.abc import Container
from itertools import chain
from typing import NoReturn

from efface.base import stalls
from efface.base.duties import keep_up
from efface.base.errors import Unavailable
from efface.base.net.rpc import Address
from efface.base.tasks import TaskGroup, attempt, every, now_s
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.holders import Role
from efface.cluster.control.local_log import Tombstones
from efface.erasure import calls
from efface.erasure.driver import sign
from efface.erasure.ledger import Ledger
from efface.erasure.ledger_store import Batch
from efface.proof.custody import Clean, PurgeTask
from efface.proof.receipt import Receipt, Signer
from efface.shard.calls import HasOpenErasure, IsOutgrown
from efface.shard.replication.steering import needed

QUIET_S = 0.5
TICK_S = 0.1
RETRY_S = 1.0
STRAGGLER_S = 5.0
PASS_S = 3600.0
CACHE_S = 3.0
STALLED_S = 300.0  # with no receipt for a shard that is owed one
FAILING_S = 30.0  # for which every purge of a shard fails, before status tells the cause
ERASURES_A_RECEIPT = 15_000  # and the rest of their entry; a coordinator completes them in one step
RECEIPTS_A_PASS = 20
LEAST_OVERDUE_S = 120.0  # before a node is revoked for not signing: a pass takes time, however soon absent ones are


class NodeCustodian:
    def __init__(self, follower: StateFollower, ledger: Ledger, signer: Signer) -> None:
        self._follower, self._env, self._state, self._ledger, self._signer = (
            follower,
            follower.env,
            follower.state,
            ledger,
            signer,
        )
        self._logged = Tombstones.of(self._env)
        self._busy: set[int] = set()
        self._failures: dict[int, tuple[float, str]] = {}  # by shard: since when its purges fail, and why the last did
        self._shut_out_s: dict[int, float] = {}  # by shard: for how long it has kept an erasure waiting from outside
        self._counted_s = now_s()
        self._first_s: float | None = None  # when the oldest erasure that no pass has taken came
        self._last_s = self._looked_s = -RETRY_S
        follower.on_command.append(self._on_command)
        self._env.net.handle(calls.ListIncomplete, self._list_incomplete)
        self._env.net.handle(HasOpenErasure, self._has_open_erasure)

    async def run(self) -> None:
        await keep_up(
            env := self._env,
            signing=self._start_passes,
            releasing=lambda: every(1.0, self._release_former_replicas),
            telling=lambda: every(1.0, self._tell_failures),
            watching=lambda: stalls.watch(
                env.notices, "erasures", self._owed_receipts, lambda: STALLED_S + env.settings.purge_interval_s
            ),
        )

    def _owed_receipts(self) -> dict[tuple[int, int], str]:
        shards, me = sorted({shard for shard, _ in self._unsigned(())}), self._env.node
        return {(n, self._ledger.signed_through(me, n)): f"signing for erasures on shard {n}" for n in shards}

    async def _tell_failures(self) -> None:
        owed = {shard for shard, _ in self._unsigned(())} if self._failures else ()
        self._failures = {shard: failure for shard, failure in self._failures.items() if shard in owed}
        if stuck := [(n, why) for n, (since_s, why) in self._failures.items() if now_s() > since_s + FAILING_S]:
            shard, reason = min(stuck)
            self._env.notices.problem("purges_fail", f"erasures wait, since it cannot purge shard {shard}: {reason}")
        else:
            self._env.notices.clear("purges_fail")

    def _on_command(self, _: c.Entry, command: c.Command) -> None:
        if isinstance(command, c.Erase):
            self._last_s = now_s()
            self._first_s = self._last_s if self._first_s is None else self._first_s

    async def _list_incomplete(self, call: calls.ListIncomplete) -> bytes:
        await self._follower.reach(call.position)
        tally, tenants = self._ledger.tally, set(call.tenants)
        batches = chain(*tally.open.values(), *(proven.batches for proven in tally.proven))
        return b"".join(batch.digests for batch in batches if batch.tenant in tenants)

    async def _has_open_erasure(self, call: HasOpenErasure) -> bool:
        await self._follower.reach(call.position)
        return any(
            batches[0].position <= call.position and call.shard in self._state.tenants[tenant].shards
            for tenant, batches in self._ledger.tally.open.items()
        )

    def _due(self) -> bool:
        now = now_s()
        if self._first_s is None:
            return now >= self._looked_s + RETRY_S
        return now >= min(self._last_s + QUIET_S, self._first_s + self._env.settings.purge_interval_s)

    async def _start_passes(self) -> NoReturn:
        self._busy.clear()
        async with TaskGroup() as passes:
            while True:
                await (asyncio.sleep(TICK_S) if self._ledger.tally.open else self._follower.changed.wait(60))
                if self._due() and not self._state.nodes[self._env.node].stray_key:
                    self._first_s, self._looked_s = None, now_s()
                    positions, purge_tasks = self._owed()
                    if purge_tasks:
                        self._busy.update(purge_task.shard for purge_task in purge_tasks)
                        passes.start(self._pass(positions, purge_tasks))
        raise AssertionError("unreachable")

    def _unsigned(self, but: Container[int]) -> list[tuple[int, Batch]]:
        ledger, me = self._ledger, self._env.node
        signed = {
            number: ledger.signed_through(me, number)
            for number, shard in enumerate(self._state.shards if ledger.tally.open else ())
            if number not in but and shard.holder(me).role in (Role.TRUSTED, Role.LEARNER)
        }
        return [
            (shard, batch)
            for tenant, batches in (ledger.tally.open.items() if signed else ())
            for shard in self._state.tenants[tenant].shards
            if shard in signed and signed[shard] < batches[-1].position
            for batch in batches
            if batch.position > signed[shard]
        ]

    def _owed(self) -> tuple[list[int], list[PurgeTask]]:
        """The position of each receipt, in order, and the purge tasks through the last."""
        ledger, due = self._ledger, self._unsigned(but=self._busy)
        owed: dict[int, list[Batch]] = {}
        positions, position, share = list[int](), 0, 0
        for shard, batch in sorted(due, key=lambda each: (each[1].position, each[0])):
            if share >= ERASURES_A_RECEIPT and batch.position > position:
                if len(positions) + 1 == RECEIPTS_A_PASS:
                    break
                positions.append(position)
                share = 0
            position = batch.position
            share += len(batch.kinds)
            owed.setdefault(shard, []).append(batch)
        return [*positions, position], [
            ledger.purge_task(self._logged, shard, position, batches) for shard, batches in owed.items()
        ]

    async def _pass(self, positions: list[int], purge_tasks: list[PurgeTask]) -> None:
        async with TaskGroup() as group:
            cleaning = {group.start(attempt(self._clean(purge_task))): purge_task.shard for purge_task in purge_tasks}
            while cleaning:
                done, _ = await asyncio.wait(cleaning, timeout=STRAGGLER_S)
                finished = {cleaning.pop(task): task.result() for task in list(cleaning) if task in done}
                if clean := [each for some in finished.values() for each in some or ()]:
                    await attempt(self._sign(positions, clean))
                self._busy -= finished.keys()

    async def _clean(self, purge_task: PurgeTask) -> list[Clean]:
        try:
            clean = await self._purge_and_verify(calls.PurgeAndVerifyReplica, purge_task)
        except Unavailable as failure:
            self._failures[purge_task.shard] = self._failures.get(purge_task.shard, (now_s(),))[0], str(failure)
            raise
        self._failures.pop(purge_task.shard, None)
        return clean

    async def _purge_and_verify(self, kind: type[calls.PurgeAndVerify], purge_task: PurgeTask) -> list[Clean]:
        """A node's receipt covers its replica and its caches. They come last, since the replica can fill them."""
        env = self._env
        results = [
            await env.net.call(env.store_of(env.node, purge_task.shard), kind(self._state.position, purge_task), PASS_S)
        ]
        call = calls.PurgeAndVerifyCache(self._state.position, purge_task)
        for worker in range(env.settings.workers):
            results.append(await env.net.call(Address(env.node, "serve", worker), call, CACHE_S))
        return results

    def _receipt(self, clean: list[Clean], through: int | None = None) -> Receipt:
        return sign(self._follower, self._signer, self._env.node, clean, through)

    async def _sign(self, positions: list[int], clean: list[Clean]) -> None:
        """One verification serves for all the receipts."""
        for position in positions:
            is_told = position <= self._ledger.tally.stages.get("verifying", 0)
            progress = [] if is_told else [c.Progress("verifying", positions[-1])]
            await self._follower.propose(*progress, c.Receipted(self._receipt(clean, position), self._env.boot))

    def _lagging(self) -> set[int]:
        """The shards that this node holds and is not in sync with, with an erasure that all in sync have signed for."""
        state, ledger, me = self._state, self._ledger, self._env.node
        left = {number for number, shard in enumerate(state.shards) if me in shard.holders and me not in shard.in_sync}
        return {
            number
            for tenant, batches in (ledger.tally.open.items() if left else ())
            for number in left.intersection(state.tenants[tenant].shards)
            if ledger.signed_through(me, number) < batches[0].position
            and all(ledger.signed_through(name, number) >= batches[0].position for name in state.shards[number].trusted)
        }

    def _count_time_shut_out(self) -> list[int]:
        """Returns the shards that shut it out now. The count rests while it is a member, as it may be for moments."""
        passed_s, self._counted_s = now_s() - self._counted_s, now_s()
        before, self._shut_out_s = self._shut_out_s, {n: self._shut_out_s.get(n, 0.0) for n in self._lagging()}
        out = [number for number in self._shut_out_s if self._env.node not in self._state.shards[number].members]
        for number in before.keys() & out:
            self._shut_out_s[number] += passed_s
        return out

    async def _is_outgrown(self, shard: int) -> bool:
        env, call = self._env, IsOutgrown(shard, self._state.position)
        return bool(await attempt(env.net.call(env.store_of(env.node, shard), call, RETRY_S)))

    async def _release_former_replicas(self) -> None:
        """Deletes replicas that are no longer wanted here, once enough others are whole.

        So it does with one that its primary does not take back, in good time before the node is revoked for it.
        No erasure waits that long for one which has no room to catch up.
        """
        state, me = self._state, self._env.node
        patience_s = max(self._env.settings.evict_after_s, LEAST_OVERDUE_S) / 2
        outgrown = [number for number in self._count_time_shut_out() if await self._is_outgrown(number)]
        for number in range(len(state.shards)):
            shard = state.shards[number]
            is_needed = me in needed(shard, state.min_disks) and not (number in outgrown and me in shard.wanted)
            is_awaited = is_needed and self._shut_out_s.get(number, 0.0) < patience_s
            unneeded = me not in shard.members and not is_awaited and len(shard.trusted) >= state.min_disks
            merged = me not in shard.unmerged
            if me in shard.holders and unneeded and merged and not state.nodes[me].stray_key:
                await self._follower.published(state.position)
                clean = await self._purge_and_verify(calls.DropReplica, PurgeTask(number, state.position, whole=True))
                await self._follower.propose(c.Release(number, shard.epoch, self._receipt(clean)))
