"""A shard that is given up gets back the records that moved to it after the snapshot, from other shards' files."""

import asyncio
import contextlib
from unittest import mock

import pytest

from efface.api import schemas as s
from efface.api.limits import PROBE_TENANT
from efface.base.errors import Refused
from efface.base.tasks import attempt
from efface.shard.spread import moving
from tests.simulation.archive import words_in_snapshots
from tests.simulation.archive_faults import flip
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, waiting_for_operator, within
from tests.simulation.words import make_word

NAMES = sorted(f"r{n}" for n in range(30))
WORDS = {name: make_word("c", number) for number, name in enumerate(NAMES)}
SHAPE = {"nodes": 9, "shards": 3, "evict_after_s": 10.0}


def held_by(shop, at):
    key = shop.world.digests.tenant(shop.name)
    tenant = shop.world.etcd.state.tenants[key]
    return [n for n in NAMES if tenant.shard_of(shop.world.digests.of(key, "record", n)) == tenant.shards[at]]


async def give_up(shop, at):
    number = shop.world.etcd.state.tenants[shop.world.digests.tenant(shop.name)].shards[at]

    async def ask():
        with contextlib.suppress(Refused):  # until it counts as lost
            return await shop.once("give_up_shard", id=str(number))

    await reach("a shard to be given up", ask)


async def first_whole_search(shop):
    async def search():
        reply = await shop.once("search", s.Search(text="canary", k=100))
        return None if reply.partial else [sorted(hit.record or hit.artifact for hit in reply.hits)]

    return (await reach("a search that is not partial", search, 0.005))[0]


@pytest.mark.parametrize(("before", "after"), [(1, 2), (1, 3), (2, 3)])
@simulated(**SHAPE)
async def test_no_whole_search_lacks_a_record_that_moved_to_the_shard_after_the_snapshot(shop, before, after):
    await shop.spread(before)
    await shop.store(*(record(name, "canary") for name in NAMES))
    await shop.snapshot()
    await shop.spread(after)
    assert held_by(shop, -1)
    shop.lose(*shop.shards[-1].members)
    await give_up(shop, -1)
    assert await first_whole_search(shop) == NAMES
    await shop.store(record(name := held_by(shop, -1)[0], "later"))
    assert await shop.found("later") == [name]


@simulated(**SHAPE)
async def test_a_moved_record_comes_back_with_the_subjects_that_it_gained_and_not_if_they_are_erased(shop):
    await shop.store(*(record(name, f"canary {WORDS[name]}", who=f"{name}'s") for name in NAMES))
    await shop.snapshot()
    await shop.spread(2)
    own, gained, gains_later, *_ = held_by(shop, 1)
    await shop.store(record(gained, "canary", who="ann"), record(gains_later, "canary", who="bob"))
    shop.lose(*shop.shards[1].members)
    erasures = [await shop.erase(f"{own}'s"), await shop.erase("ann")]
    await give_up(shop, 1)
    assert await first_whole_search(shop) == sorted({*NAMES} - {own, gained})
    for erasure in *erasures, await shop.erase("bob"):
        await shop.certificate(erasure)
    assert await shop.found("canary") == sorted({*NAMES} - {own, gained, gains_later})
    kept = await words_in_snapshots(shop.world, unshown=True)
    assert kept == {WORDS[name] for name in NAMES if name not in (own, gained, gains_later)}


@simulated(**SHAPE)
async def test_the_moved_records_come_though_every_node_restarts_while_they_are_due(shop):
    await shop.store(*(record(name, "canary") for name in NAMES))
    await shop.snapshot()
    await shop.spread(2)
    shop.lose(*shop.shards[1].members)
    asking = shop.world.spawn(give_up(shop, 1))

    def is_loaded():
        return any(reload.is_loaded for reload in shop.world.etcd.state.snapshots.reloads.values())

    await reach("the replicas to be loaded", is_loaded, 0.001)
    asking.cancel()
    for machine in [machine for machine in shop.world.machines.values() if machine.running]:
        machine.kill()
        machine.start()
    await asyncio.sleep(1)
    assert await first_whole_search(shop) == NAMES
    assert await within(60, lambda: attempt(shop.is_stored(record("r0", "canary"))))


@simulated(**SHAPE)
async def test_a_range_is_copied_again_if_its_target_is_given_up_before_the_flip(shop):
    async def copy_and_wait(*args):
        await copy(*args)
        copied.set()
        await reloaded.wait()

    await shop.store(*(record(name, "canary") for name in NAMES))
    await shop.snapshot()
    copy, copied, reloaded = moving._copy, asyncio.Event(), asyncio.Event()
    with mock.patch.object(moving, "_copy", copy_and_wait):
        await shop.ask("put_tenant", s.TenantSettings(2))
        await reach("the copy", copied.is_set)
        shop.lose(*shop.shards[1].members)
        await give_up(shop, 1)
        await reach("the refill", lambda: not shop.world.etcd.state.snapshots.reloads)
        reloaded.set()
    await shop.spread(2)
    assert await first_whole_search(shop) == NAMES


@waiting_for_operator()
@simulated(**SHAPE)
async def test_damage_to_another_shards_part_of_the_newest_snapshot_costs_a_give_up_nothing(shop):
    await (other := shop.other("other")).store(record("r", "text"))
    await shop.store(record(NAMES[0], "canary"))
    await shop.snapshot()
    for tenant in shop, other:
        await tenant.store(*(record(name, "canary") for name in NAMES))
    before = set(shop.archive.objects)
    newest = await shop.snapshot()
    shop.lose(*shop.shards[0].members)
    folder = shop.world.digests.tenant(other.name).hex()
    for name in [name for name in shop.archive.objects if name not in before and folder in name]:
        flip(shop.archive, name, 100)
    await reach("the damage to be found", lambda: shop.world.etcd.state.snapshots.by_id[newest].damage)
    await give_up(shop, 0)
    assert await first_whole_search(shop) == NAMES


@simulated(nodes=7)
async def test_a_give_up_does_not_ask_for_the_writes_of_the_leak_probe(shop):
    await shop.store(record("r", "text"))
    await asyncio.sleep(100)
    await reach("a canary", lambda: shop.world.digests.tenant(PROBE_TENANT) in shop.world.etcd.state.tenants, 5)
    shop.lose(*shop.shards[0].members)
    await asyncio.sleep(10)
    assert (await shop.ask("give_up_shard", id="0")).tenants == [shop.name]
