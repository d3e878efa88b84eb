"""Logs the records that erasures have reached, before any replica signs for them.

An erased id stays erased. A replica knows that from the record's stub, which a snapshot from before the record lacks.
The same step lists the records' other people (engine/bystanders.py), and logs which of the targets were listed.
"""

import asyncio
from collections import defaultdict

from efface.base.digests import unpack
from efface.base.items import Kind
from efface.base.tasks import paced
from efface.cluster.control import commands as c
from efface.engine import bystanders
from efface.engine.slice import Slice
from efface.shard import calls
from efface.shard.replication.primary import Primary
from efface.shard.store import Store

TARGETS_A_STEP = 64
RECORDS_AN_ENTRY = 2048  # an erasure may share the entry, and wait for it


class ReachedRecords:
    """At the primary, so that each id is logged once, and not once for each replica."""

    def __init__(self, store: Store) -> None:
        self._turns: defaultdict[int, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._proposing = asyncio.Lock()  # or the entries of all shards would become one large one
        self._through: dict[int, int] = {}  # by shard: a position up to which all is logged
        self._heard: defaultdict[int, set[int]] = defaultdict(set)  # since then, so that a retry is answered at once
        store.as_primary(calls.LogReached, self._log)

    async def _log(self, primary: Primary, call: calls.LogReached) -> None:
        async with self._turns[call.shard]:
            if call.through > (done := self._through.get(call.shard, 0)):
                await primary.writable()
                await primary.committed()  # a write that is then lost must not leave an id erased
                commands, size = list[c.Command](), 0
                for tenant, targets in call.erasures.items():
                    async for records in paced(await _reached(primary, tenant, targets, done), RECORDS_AN_ENTRY):
                        commands.append(c.LogReached(tenant, b"".join(records)))
                        if (size := size + len(records) + 2) >= RECORDS_AN_ENTRY:
                            await self._propose(primary, commands)
                            commands, size = [], 0
                if commands:
                    await self._propose(primary, commands)
            heard, dropped = self._heard[call.shard], hash(tuple(call.dropped.items()))
            if call.through > done or not call.through or (call.dropped and dropped not in heard):
                await self._keep_bystanders(primary, call)
                primary.check()
                self._heard[call.shard] = {dropped} if call.through > done else heard | {dropped}
                self._through[call.shard] = max(call.through, done)

    async def _keep_bystanders(self, primary: Primary, call: calls.LogReached) -> None:
        """The targets among them are logged before they leave the list, unless their count will show them."""
        await primary.writable()
        for tenant, targets in call.erasures.items():
            if slice_ := primary.replica.find(tenant):
                await slice_.hide_rest()
                known, dropped = slice_.bystanders, set(unpack(call.dropped.get(tenant, b"")))
                async for some in paced(unpack(targets), RECORDS_AN_ENTRY):
                    listed = (one for one in some if known.may_be_anybody or known.has(one) or one in dropped)
                    if uncounted := [one for one in listed if not _has_record(slice_, one)]:
                        await self._propose(primary, [c.LogBystanders(b"".join(uncounted))])
                await _list_bystanders(primary, slice_, dropped, call.through)
        await primary.committed()

    async def _propose(self, primary: Primary, commands: list[c.Command]) -> None:
        async with self._proposing:
            await primary.mirror.propose(*commands)


async def _reached(primary: Primary, tenant: bytes, targets: bytes, done: int) -> list[bytes]:
    """By those of the targets that were erased after the position `done`. A record that is a target needs no more."""
    found: dict[bytes, None] = {}
    if slice_ := primary.replica.find(tenant):
        heads, logged, named = slice_.catalog.heads, slice_.context.door.logged, set(unpack(targets))
        async for some in paced(unpack(targets), TARGETS_A_STEP):
            earlier = logged.among(some, done)
            covered = heads.covered(b"".join(target for target in some if target not in earlier), True)
            async for keys in paced(covered, RECORDS_AN_ENTRY):
                records = (k for k in keys if k not in named and (head := heads.get(k)) and head.kind is Kind.RECORD)
                found |= dict.fromkeys(records)
    return list(found)


def _has_record(slice_: Slice, target: bytes) -> bool:
    heads = slice_.catalog.heads
    return any(
        head.kind is Kind.RECORD and not head.purged for head in map(heads.__getitem__, heads.covered(target, True))
    )


async def _list_bystanders(primary: Primary, slice_: Slice, dropped: set[bytes], through: int) -> None:
    """Adds those who have no record left here, and takes out those who were erased by the position `through`."""
    heads, known, others = slice_.catalog.heads, slice_.bystanders, set(dropped)
    if known.may_be_anybody:
        return
    async for keys in paced(list(slice_.catalog.hidden), TARGETS_A_STEP):
        hidden = list(filter(None, map(heads.get, keys)))
        erased = () if through else slice_.context.door.tombstones(slice_.tenant, hidden)  # no purge takes them out
        others |= bystanders.subjects_of(hidden).difference(erased)
    before = known.listed
    after = set(before)
    async for some in paced((others | known.dropped.keys()) - before, TARGETS_A_STEP):
        after.update(subject for subject in some if not heads.covered(subject, False))
    async for some in paced(list(after), RECORDS_AN_ENTRY):
        after -= slice_.context.door.logged.among(some, through)
    if after != before and primary.replica.find(slice_.tenant) is slice_:
        primary.put(slice_, [bystanders.listing(after, primary.last_seqno(slice_) + 1)])
