"""Some trusted folders from before a spread are started long after the others, or beside a newer one."""

import asyncio

from efface.api import schemas as s
from efface.cluster.etcd.calls import Standing
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.bundling import Backup, running_on
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated

EARLY, LATE = [f"early{n}" for n in range(8)], [f"late{n}" for n in range(8)]


async def trust_all_but(shop, backup, late):
    await shop.spread(2)
    await shop.erase("nobody")  # so that the bundle has the moves
    for machine in shop.world.machines.values():
        machine.standing = Standing(trusted=True, unvouched=True)
    running_on(shop.world, backup).__enter__()
    for machine in late:
        machine.kill(power=True)
    await reach("the trusted start", lambda: shop.world.etcd.state.losses.trusted_at)


async def served(shop):
    await reach("the hand-over", lambda: not shop.world.etcd.state.spreading)
    return [name for name in EARLY + LATE if await shop.ask("get_record", id=name)]


@known_bug("late_folders_lose_moved_ranges")
@simulated(nodes=5, shards=2, encrypt=False, evict_after_s=3600.0)
async def test_folders_that_come_last_give_their_records_of_a_range_that_has_moved(shop):
    await shop.ask("put_tenant", s.TenantSettings(1))
    await shop.store(*(record(name, "text") for name in EARLY))
    await shop.snapshot()
    behind, *whole = map(shop.world.machines.get, shop.shards[0].members)
    behind.kill()
    await shop.store(*(record(name, "text") for name in LATE))
    backup = Backup(shop.world)
    behind.start()
    await shop.settle()
    await trust_all_but(shop, backup, whole)
    await asyncio.sleep(45)
    need(set(shop.world.etcd.state.losses.unmerged) and behind.name in shop.shards[0].trusted, "the shard to go on")
    for machine in whole:
        machine.standing = Standing()
        machine.start()
    await shop.settle()
    await reach("the merge", lambda: not shop.world.etcd.state.losses.unmerged)
    assert await served(shop) == EARLY + LATE
    assert await shop.found("text") == EARLY + LATE


@known_bug("late_folders_lose_moved_ranges")
@simulated(nodes=6, shards=2, encrypt=False, evict_after_s=3600.0)
async def test_a_newer_folder_among_the_trusted_ones_takes_no_record_of_a_range_that_has_moved(shop):
    await shop.ask("put_tenant", s.TenantSettings(1))
    await shop.other("neighbour").store(record("r", "text"))
    await shop.store(*(record(name, "text") for name in EARLY))
    await shop.snapshot()
    backup, newer = Backup(shop.world), shop.shards[0].primary
    await shop.spread(2)
    await shop.erase("nobody")
    need(newer not in shop.shards[1].members, "the newer folder to lack the moved range")
    backup.images[newer] = Backup(shop.world).images[newer]
    await trust_all_but(shop, backup, ())
    assert await served(shop) == EARLY
