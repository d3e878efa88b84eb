"""A store's part of the pass.

The first releases did not log the subjects that a record gained, so an older copy of the record, in a snapshot or in a
backed-up folder, may lack one. A record never loses a subject, so only those with several can have gained any, and
each primary logs all of those. Its records do not move to another shard until it has (cluster/control/state.py).
"""

import asyncio
from functools import partial

from efface.base.digests import DIGEST_BYTES
from efface.base.duties import see_through
from efface.base.items import Kind
from efface.base.tasks import paced
from efface.cluster.control import commands as c
from efface.engine.catalog import BUCKETS
from efface.engine.slice import Slice
from efface.shard.replication.primary import Primary
from efface.shard.spread.moving import log_erased
from efface.shard.store import Store
from efface.shard.writes.subjects import in_commands

KEYS_A_STEP = 2048
RECORDS_A_BATCH = 4096


def take_part(store: Store) -> None:
    upgrade, begun = store.state.upgrade, asyncio.Event()

    def on_command(_: c.Entry, command: c.Command) -> None:
        if isinstance(command, c.Upgraded) and not begun.is_set():
            begun.set()
            for replica in store.replicas.values():  # a start may now count as trusted, as every later load heeds
                replica.doubt_subjects(replica.slices())

    async def as_primary(primary: Primary) -> None:
        await begun.wait()
        if primary.replica.number in upgrade.unlogged_shards:
            await _log_shard(primary)

    if upgrade.began_at:
        begun.set()
    store.follower.on_command.append(on_command)
    store.duties.append(lambda primary: see_through(store.env, "upgrading", partial(as_primary, primary)))


async def _log_shard(primary: Primary) -> None:
    state, shard = primary.state, primary.replica.number

    def may_get_strays() -> bool:
        return any(
            each.handing_over and shard in each.shards for each in map(state.tenants.__getitem__, state.spreading)
        )

    await primary.control.wait_until(lambda: not may_get_strays())
    await primary.writable()
    for slice_ in primary.replica.slices():
        await _log_slice(primary, slice_)
    primary.check()
    primary.replica.require_open()
    await primary.propose(c.ShardUpgraded(shard))


async def _log_slice(primary: Primary, slice_: Slice) -> None:
    catalog, found, dead = slice_.catalog, dict[bytes, bytes](), list[bytes]()
    async for buckets in paced(range(BUCKETS), max(1, KEYS_A_STEP * BUCKETS // max(len(catalog.heads), 1))):
        if primary.state.tenants[slice_.tenant].gone:
            return
        slice_.require_open()
        heads = (catalog.heads[key] for key in catalog.states(buckets))
        for head in (head for head in heads if head.kind is Kind.RECORD):
            if catalog.is_dead(head):
                dead.append(head.key)
            elif len(head.subjects) > DIGEST_BYTES:
                found[head.key] = head.subjects
        if len(found) + len(dead) >= RECORDS_A_BATCH or buckets[-1] == BUCKETS - 1:
            await primary.committed()  # the log holds no subject of a write that may yet be lost
            for some in in_commands(found):
                await primary.propose(c.LogSubjects(slice_.tenant, some, is_backdated=True))
            await log_erased(primary, slice_, dead)  # an erasure that is still open may have come by a gained subject
            found, dead = {}, []
