"""An old disk that only the last change in the bundle shows to be old."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.base.tasks import attempt
from efface.cluster.etcd.calls import Standing
from tests.set_up import need
from tests.simulation.bundle.test_recovery_records import recovery_segments_of
from tests.simulation.bundling import Backup, bundle_away
from tests.simulation.engine_faults import put_back, shards_of
from tests.simulation.erasure.test_markers import KEEP_S, forgotten
from tests.simulation.plain import record
from tests.simulation.scripted import simulated, within
from tests.simulation.writes.test_following import deletion, note, told


@simulated()
async def test_a_bare_majority_with_an_old_disk_misses_no_write(shop):
    n1, n2, _ = shop.world.machines.values()
    await shop.store(record("a", "text"))
    n2.kill()
    await shop.store(record("b", "text"))
    backup = Backup(shop.world)
    await shop.store(record("c", "text"))
    shop.lose("n3")
    n1.kill(power=True)
    n1.disk, n1.databases = backup.images["n1"]
    for machine in n1, n2:
        machine.standing = Standing(unvouched=True)
        machine.start()

    async def is_missing():
        return await shop.once("get_record", id="c") is None

    assert not await within(60, is_missing)


async def found_alone(shop, machine):
    """None unless a whole search is answered."""
    machine.start()
    await asyncio.sleep(30)
    reply = await attempt(shop.through(machine.name).once("search", s.Search(text="text")))
    return None if reply is None or reply.partial else sorted(hit.record for hit in reply.hits)


@pytest.mark.parametrize("late_events", [0, 8])
@simulated(nodes=5)
async def test_a_disk_from_just_before_the_last_write_does_not_answer_alone(shop, late_events):
    for other in (others := [shop.other(f"t{number}") for number in range(late_events)]):
        await other.store(record("r", "text", revision=2))
    await shop.store(record("first", "text"))
    await asyncio.sleep(5)
    machine, *peers = map(shop.world.machines.get, shop.shards[0].members)
    image = machine.disk.image(), machine.databases.after_kill()
    await shop.store(record("last", "text"))
    for other in others:
        need(await told(other, record("r", "old", revision=1)) == ["stale"], "an event that changes nothing")
    for each in machine, *peers:
        each.kill(power=True)
    machine.swap_disk(image)
    machine.disk_is_current = True  # no rollback counter was written between the two
    assert await found_alone(shop, machine) in (None, ["first", "last"])
    for each in peers:
        each.start()
    assert await within(120, lambda: shop.has_text("last", "text"))


async def write_and_erase_tenants(shop, count: int) -> None:
    others = [shop.other(f"t{number}") for number in range(count)]
    for other in others:
        await other.store(record("r", "text"))
    for other in others:
        await other.ask("erase", s.Erase([s.Target(everything=True)]))


@pytest.mark.parametrize("tenants", [1, 8])
@pytest.mark.parametrize("member", [0, 1])
@simulated(nodes=5)
async def test_an_old_disk_does_not_answer_alone_though_the_last_tenants_written_are_erased(shop, member, tenants):
    await shop.store(record("first", "text"))
    await asyncio.sleep(5)
    members = [shop.world.machines[name] for name in shop.shards[0].members]
    machine = members[member]
    image = machine.disk.image(), machine.databases.after_kill()
    await shop.store(record("last", "text"))
    await write_and_erase_tenants(shop, tenants)
    for each in members:
        each.kill(power=True)
    machine.swap_disk(image)
    machine.disk_is_current = True  # no rollback counter was written between the two
    assert await found_alone(shop, machine) in (None, ["first", "last"])


@pytest.mark.parametrize("member", [0, 1, "copied since"])
@simulated(nodes=5)
async def test_a_current_disk_answers_alone_though_the_last_tenant_written_is_erased(shop, member):
    await shop.store(record("first", "text"))
    machine = shop.world.machines[shop.shards[0].members[0 if member == 0 else 1]]
    if member == "copied since":
        machine.kill(power=True)
    await write_and_erase_tenants(shop, 1)
    if member == "copied since":
        machine.start()
        await shop.settle()
    for name in shop.shards[0].members:
        shop.world.machines[name].kill(power=True)
    assert await found_alone(shop, machine) == ["first"]


@simulated(nodes=5)
async def test_an_old_disk_that_has_merged_a_peer_answers_though_the_last_tenant_written_is_erased(shop):
    await shop.store(record("first", "text"))
    await asyncio.sleep(5)
    machine = shop.world.machines[shop.shards[0].primary]
    peers = [shop.world.machines[name] for name in shop.shards[0].members if name != machine.name]
    image = machine.disk.image(), machine.databases.after_kill()
    await shop.store(record("last", "text"))
    await write_and_erase_tenants(shop, 1)
    for each in machine, *peers:
        each.kill(power=True)
    machine.swap_disk(image)
    machine.disk_is_current = True
    for each in peers:
        each.start()
    assert await found_alone(shop, machine) == ["first", "last"]
    assert not any(holder.doubts for holder in shop.shards[0].replicas.values())


@simulated(nodes=5, deleted_keep_s=KEEP_S)
async def test_a_current_disk_answers_alone_though_its_last_write_is_forgotten(shop):
    await shop.store(record("first", "text"), record("last", "text"), deletion("last"))
    need(await forgotten(shop, "last"), "the marker to go")
    await shop.certificate(await shop.erase("somebody"))
    machine, *peers = map(shop.world.machines.get, shop.shards[0].members)
    for each in machine, *peers:
        each.kill(power=True)
    assert await found_alone(shop, machine) == ["first"]


@simulated(nodes=5)
async def test_a_current_disk_answers_alone_though_a_restore_has_lost_the_last_write(shop):
    await shop.store(record("first", "text"))
    taken = await shop.snapshot()
    await shop.store(record("first", "text again"))
    await shop.restore(taken)
    await shop.settle()
    machine, *peers = map(shop.world.machines.get, shop.shards[0].members)
    for each in machine, *peers:
        each.kill(power=True)
    assert await found_alone(shop, machine) == ["first"]


@simulated(nodes=7)
async def test_a_current_disk_answers_alone_though_the_bundle_has_gone_back_to_before_a_give_up(shop):
    await shop.store(record("first", "text"))
    await shop.snapshot()
    await shop.store(record("first", "text again"))
    old = recovery_segments_of(shop)
    for machine in (holders := [shop.world.machines[name] for name in shop.shards[0].members]):
        machine.kill()
    await shop.give_up_first_shard()
    for machine in holders:
        machine.start()
    await shop.settle()
    machine, *peers = map(shop.world.machines.get, shop.shards[0].members)
    for each in machine, *peers:
        each.kill(power=True)
    for name in recovery_segments_of(shop):
        del shop.bundle.objects[name]
    shop.bundle.objects.update(old)
    assert await found_alone(shop, machine) == ["first"]


@simulated()
async def test_two_old_replicas_that_agree_do_not_answer_without_a_write(shop):
    *pair, away = shop.world.machines.values()
    away.kill()
    await shop.store(record("first", "text"))
    await asyncio.sleep(5)
    images = [shards_of(machine, manifests=True) for machine in pair]
    await shop.store(record("last", "text"))
    for machine, image in zip(pair, images, strict=True):
        machine.kill(power=True)
        put_back(machine, image)
    for machine in *pair, away:
        machine.start()

    async def is_missing():
        return await shop.once("get_record", id="last") is None

    assert not await within(60, is_missing)


@simulated()
async def test_a_primary_whose_peers_vouch_for_it_starts_while_the_bundle_is_away(shop):
    await shop.store(record("first", "text"))
    primary = shop.world.machines[shop.shards[0].primary]
    other = shop.through(next(name for name in shop.world.machines if name != primary.name))
    with bundle_away(shop.world):
        primary.kill()
        primary.start()
        assert await within(60, lambda: other.is_stored(note("made", "text", "first")))
        need(shop.shards[0].primary == primary.name, "the same primary")
