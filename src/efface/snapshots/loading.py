"""Fills replicas from a snapshot: one replica of a shard at a time in a rebuild, and all at once in a restore.

A rebuilt replica rejoins like any other, so the primary's ordinary comparison brings it up to date.
"""

import asyncio

from efface.control import commands as c
from efface.control.mirror import Mirror
from efface.control.placement import REPLICAS
from efface.errors import Unavailable
from efface.items import Item
from efface.shard.calls import Probe
from efface.snapshots import calls, slices
from efface.snapshots.archive import Archive, for_each
from efface.snapshots.custody import ArchiveCustodian
from efface.snapshots.objects import ArchiveError
from efface.tasks import attempt, now_s, together

LOAD_S = 60.0
PROBE_S = 2.0
STUCK_S = 600.0
REJOIN_S = 120.0  # for a node that was revoked meanwhile, and whose place no other can take
PAUSE_S = 0.2


class Loader:
    def __init__(self, mirror: Mirror, custodian: ArchiveCustodian, archive: Archive, number: int) -> None:
        self._mirror, self._env, self._state = mirror, mirror.env, mirror.state
        self._custodian, self._archive, self._number = custodian, archive, number

    async def restore(self) -> None:
        """No replica takes a role, answers or signs until this has ended."""
        shards = range(len(self._state.shards))
        await for_each(shards, lambda shard: self._fill(shard, self._state.shards[shard].members, 0))
        await self._mirror.propose(c.RestoreLoaded())

    async def rebuild(self, operation: str) -> None:
        """Goes on after the shards that are done. An error of the archive is left to the caller."""
        rebuild = self._state.snapshots.rebuilds[operation]

        async def rebuild_shard(shard: int) -> None:
            for node in reversed(self._state.shards[shard].wanted):  # the primary last
                await self._rebuild_replica(shard, node)
            await self._mirror.propose(c.RebuiltShard(operation, shard))

        await for_each([n for n in range(len(self._state.shards)) if n not in rebuild.shards_done], rebuild_shard)
        await self._mirror.propose(c.EndRebuild(operation, ""))

    async def _rebuild_replica(self, shard: int, node: str) -> None:
        began_s = now_s()
        while node in self._state.shards[shard].wanted:
            try:
                await self._refill(shard, node)
                break
            except ArchiveError:
                raise
            except Unavailable as failure:
                short = len(self._state.shards[shard].wanted) < REPLICAS
                if now_s() > began_s + (REJOIN_S if short else STUCK_S):
                    raise ArchiveError(f"{node} could not be rebuilt: {failure}") from failure
                await asyncio.sleep(PAUSE_S)
        await self._mirror.wait_until(
            lambda: node in (now := self._state.shards[shard]).trusted or node not in now.wanted
        )

    async def _refill(self, shard: int, node: str) -> None:
        store = self._env.store_of(node, shard)
        await self._require_others(shard, node)
        ticket = await self._env.net.call(store, calls.Withdraw(shard, self._state.position), LOAD_S)
        try:
            # The node may have signed for an erasure that reaches an old version only by a subject added since. Its
            # door cannot see that, so the snapshot must have been purged of all such erasures first.
            signed_at_most = await self._mirror.propose()
            while self._custodian.owes(shard, signed_at_most):
                if self._custodian.damage:  # its remedy is to delete snapshots, which this rebuild would forbid
                    raise ArchiveError(self._custodian.damage)
                await self._require_others(shard, node)
                await self._send(shard, node, ticket, b"", [])
                await asyncio.sleep(PAUSE_S)
            await self._fill(shard, (node,), ticket)
        finally:
            await attempt(self._env.net.call(store, calls.Readmit(shard, 0, ticket), 2.0))

    async def _require_others(self, shard: int, node: str) -> None:
        """A replica in sync may have just died. The shard then needs this one, for its data and for its receipts."""
        for other in self._state.shards[shard].trusted:
            if other != node:
                await self._env.net.call(self._env.store_of(other, shard), Probe(shard, self._state.position), PROBE_S)

    async def _fill(self, shard: int, nodes: tuple[str, ...], ticket: int) -> None:
        for name in [name for name in self._archive.catalog.slices if name.shard == shard]:
            try:
                async for items in slices.read(self._archive, self._number, name):
                    await together(*(self._send(shard, node, ticket, name.tenant, items) for node in nodes))
                    self._env.metrics["efface_snapshot_items_loaded_total"] += len(items) * len(nodes)
            except ArchiveError:
                if not self._state.tenants[name.tenant].gone:  # or else its files were deleted under us
                    raise

    async def _send(self, shard: int, node: str, ticket: int, tenant: bytes, items: list[Item]) -> None:
        call = calls.Load(shard, self._state.position, ticket, tenant, items)
        await self._env.net.call(self._env.store_of(node, shard), call, LOAD_S)
