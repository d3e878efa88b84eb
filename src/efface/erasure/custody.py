"""A store process as a custodian: it purges and verifies when its steward asks, and audits itself without end."""

import asyncio
import logging
from collections import deque
from typing import NoReturn

from efface.base.digests import unpack
from efface.base.errors import Unavailable
from efface.base.items import Kind
from efface.base.tasks import Signal, attempt, paced, together
from efface.cluster.control import commands as c
from efface.engine.purge import purge, purge_locked
from efface.engine.slice import Slice
from efface.engine.verify import find_leftovers
from efface.erasure import calls
from efface.shard.replica import Replica
from efface.shard.routing import flush
from efface.shard.store import Store

log = logging.getLogger(__name__)

AUDIT_BYTES_PER_S = 4 << 20
AUDIT_SLICE_S = 60.0


class ReplicaCustodian:
    def __init__(self, store: Store) -> None:
        self._store, self._env, self._state = store, store.env, store.state
        self._uncounted: deque[tuple[Slice, bytes, int]] = deque()
        self._stirred = Signal()
        self._counted: dict[int, dict[bytes, tuple[int, list[int]]]] = {number: {} for number in store.replicas}
        store.mirror.on_command.append(self._on_command)
        self._env.net.handle(calls.Purge, lambda call: self._env.pace.run_purge(self._purge(call)))
        self._env.net.handle(calls.Verify, lambda call: self._env.pace.run_purge(self._verify(call)))
        self._env.net.handle(calls.DropReplica, self._drop)

    async def run(self) -> None:
        await together(self._count(), self._audit_forever())

    # Counting what each erasure reached, before rebuilds replace it

    def _on_command(self, entry: c.Entry, command: c.Command) -> None:
        if isinstance(command, c.Erase):
            for replica in filter(None, map(self._store.replicas.get, self._state.tenants[command.tenant].shards)):
                if slice_ := replica.slices.get(command.tenant) or replica.departed.get(command.tenant):
                    self._uncounted += ((slice_, target, entry.position) for target in unpack(command.digests))
                    self._stirred.notify()

    async def _count(self) -> NoReturn:
        while True:
            if not self._uncounted:
                await self._stirred.wait(60)
            self._count_some()
            await asyncio.sleep(0)

    def _count_some(self) -> None:
        for _ in range(min(8, len(self._uncounted))):
            slice_, target, position = self._uncounted.popleft()
            self._counted[slice_.shard].setdefault(target, (position, _census(slice_, target)))

    # Erasures

    async def _replica(self, call: calls.Purge | calls.Verify) -> Replica:
        """Only a replica in sync knows every subject of every record, so only it can vouch for an erasure."""
        await self._store.mirror.reach(call.position)
        replica = self._store.replicas[call.shard]
        replica.require_open()
        if self._env.node not in replica.shard.trusted:
            raise Unavailable(f"shard {call.shard} is catching up")
        return replica

    async def _purge(self, call: calls.Purge) -> None:
        await self._replica(call)
        await flush(self._store.mirror, call.shard)
        replica = await self._replica(call)
        while self._uncounted and self._uncounted[0][2] <= call.position:
            self._count_some()
            await asyncio.sleep(0)
        for tenant in call.tenants:
            with replica.guard(tenant):
                if slice_ := replica.slices.get(tenant) or replica.departed.get(tenant):
                    await (replica.destroy_departed(tenant) if slice_.closed else purge(slice_))

    async def _verify(self, call: calls.Verify) -> dict[bytes, list[int]]:
        replica = await self._replica(call)
        term, removed = replica.shard.term, {}
        counted = self._counted[call.shard]
        for tenant, targets in call.targets.items():
            with replica.guard(tenant):
                await replica.destroy_departed(tenant)  # it may have been erased whole since the purge
            slice_ = replica.slices.get(tenant)
            if slice_:
                await self._examine(replica, slice_, self._state.with_struck(tenant, targets))
            elif self._env.disk.listdir(f"{replica.folder}/{tenant.hex()}"):
                self._fail(replica, tenant, {"row": 1})
            async for some in paced(unpack(targets), 256):
                for target in some:
                    counts = counted[target][1] if target in counted else _census(slice_, target) if slice_ else []
                    if any(counts):
                        removed[target] = counts
        await self._replica(call)
        if replica.shard.term != term:
            raise Unavailable(f"shard {call.shard} changed while it was verified")
        for target in [t for t, (position, _) in counted.items() if position <= call.position and t not in removed]:
            del counted[target]
        return removed

    async def _examine(self, replica: Replica, slice_: Slice, targets: bytes, bytes_per_s: float | None = None) -> None:
        with replica.guard(slice_.tenant):
            async with slice_.upkeep:
                if slice_.segment_store.shredded is None or bytes_per_s:
                    await purge_locked(slice_)
                found = await find_leftovers(slice_, targets, bytes_per_s)
            if (
                slice_.closed or slice_.segment_store.failed
            ):  # a failed sync leaves holes among writes that nobody was promised
                raise Unavailable("the slice was closed while it was verified")
            if "row" in found:
                await slice_.hide_orphans()
                await purge(slice_)
        if found:
            self._fail(replica, slice_.tenant, found)

    def _fail(self, replica: Replica, tenant: bytes, found: dict[str, int]) -> NoReturn:
        """Loading the slice afresh repairs it: all that it holds passes the door again, and its peers fill any gap."""
        for kind, count in found.items():
            self._env.metrics[f'efface_leftovers_found_total{{kind="{kind}"}}'] += count
        log.error("verification of shard %d failed, and it will be repaired", replica.number, extra={"found": found})
        replica.condemn(tenant)
        raise Unavailable(f"verification of shard {replica.number} found leftovers")

    async def _drop(self, call: calls.DropReplica) -> None:
        await self._store.mirror.reach(call.position)
        replica = self._store.replicas[call.shard]
        if self._env.node in replica.shard.members:
            raise Unavailable(f"this node is a member of shard {call.shard} again")
        await replica.destroy()

    # The audit

    async def _audit_forever(self) -> NoReturn:
        """Rereads every byte of every replica in sync, slowly. A large slice goes faster: purges wait for it."""
        while True:
            await asyncio.sleep(self._env.settings.audit_pause_s)
            for replica, slice_ in self._store.slices():
                if (
                    replica.open
                    and not slice_.closed
                    and not slice_.catalog.hidden
                    and self._env.node in replica.shard.trusted
                ):
                    pace = max(AUDIT_BYTES_PER_S, slice_.segment_store.nbytes / AUDIT_SLICE_S)
                    await attempt(self._env.pace.run(self._examine(replica, slice_, b"", pace)))
                    self._env.metrics["efface_audited_slices_total"] += 1
            self._env.metrics["efface_audit_passes_total"] += 1


def _census(slice_: Slice, target: bytes) -> list[int]:
    """What an erasure reaches in a slice, in the order of REMOVED."""
    catalog = slice_.catalog
    if target == slice_.context.env.digests.of(slice_.tenant, "everything"):
        phrases = sum(slice_.phrases.counts.values())
        return [catalog.records, catalog.chunks, phrases, len(catalog.waiting), catalog.artifacts, 0, 0]
    taken = unpack(slice_.context.state.with_struck(slice_.tenant, target))
    heads = list({head.key: head for digest in taken for head in catalog.covered_by(digest)}.values())
    records = [head for head in heads if head.kind is Kind.RECORD]
    lost = [slice_.lost_with.get(head.key, (0, 0)) for head in records]
    reached = catalog.ancestry.reached([head.number for head in heads]) if heads else ()
    built = [key for key in reached if catalog.heads[key].version]
    return [
        len(records),
        sum(head.chunks for head in records),
        sum(phrases for phrases, _ in lost),
        sum(jobs for _, jobs in lost),
        len(built),
        sum(key in catalog.recipes for key in built),
        0,
    ]
