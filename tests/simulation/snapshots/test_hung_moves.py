"""The leader's own mount of a place hangs during a move, and the others can use that place."""

import asyncio

import pytest

from efface.api import schemas as s
from tests.simulation.archive import SlowStore
from tests.simulation.archive_faults import away_while_checked, impaired
from tests.simulation.loop import current
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within
from tests.simulation.snapshots.test_backups import known


async def leader_at(shop, stage, **places):
    """Begins a move to `/new`, and returns at the instant when it reaches that stage."""
    world, leaders = shop.world, []
    new = world.stores["/new"] = SlowStore("/new", world.random)
    swap = new.swap

    async def note_leader(*arguments):
        leaders.extend(m for m in world.machines.values() if any(end.process is current() for end in m.ends.values()))
        return await swap(*arguments)

    new.swap = note_leader
    move = (await shop.ask("move_snapshots", s.Places(**places))).operation
    await reach("that stage", lambda: known(world).moves[move].stage == stage, 0.0001)
    return leaders[0]


@pytest.mark.parametrize("stage", ["frozen", "switching", "clearing"])
@pytest.mark.parametrize("setting", ["bundle_path", "snapshot_dir"])
@simulated(encrypt=False)
async def test_no_erasure_waits_for_a_leader_whose_mount_hangs_in_a_move(shop, setting, stage):
    await shop.store(record("a", "text", who="ada"), record("b", "text"))
    await shop.snapshot()
    old = (shop.bundle if setting == "bundle_path" else shop.archive).place
    leader = await leader_at(shop, stage, **{setting: "/new"})
    with impaired(leader, old if stage == "clearing" else "/new", hangs=True):
        status = await shop.status_after(90, await shop.erase("ada"))
        assert status.state == "complete" and not known(shop.world).moving


@pytest.mark.parametrize("kind", ["plain", "abandoning", "with no snapshot"])
@simulated()
async def test_no_switch_waits_for_a_leader_whose_mount_of_a_place_in_force_hangs(shop, kind):
    await shop.store(record("a", "text", who="ada"), record("b", "text"))
    if kind != "with no snapshot":
        await shop.snapshot()
    place = (shop.archive if kind == "abandoning" else shop.bundle).place
    with away_while_checked(shop.world):
        leader = await leader_at(shop, "switching", bundle_path="/new", abandon=kind == "abandoning")
    with impaired(leader, place, hangs=True):
        assert await within(60, lambda: not known(shop.world).moving)
        assert (await shop.status_after(30, await shop.erase("ada"))).state == "complete"


@pytest.mark.parametrize("node", ["n1", "n2", "n3"])
@pytest.mark.parametrize("store", ["archive", "bundle"])
@simulated(encrypt=False)
async def test_no_plain_file_is_written_through_a_mount_that_hangs_already(shop, store, node):
    await shop.store(record("a", "text", who="ada"), record("b", "text"))
    await shop.snapshot()
    with impaired(shop.world.machines[node], getattr(shop, store).place, hangs=True):
        assert (await shop.status_after(90, await shop.erase("ada"))).state == "complete"


@pytest.mark.parametrize("hung", ["the new bundle", "the snapshots"])
@simulated()
async def test_no_erasure_waits_for_a_leader_whose_mount_hangs_as_it_begins_to_abandon_a_place(shop, hung):
    await shop.store(record("a", "text", who="ada"), record("b", "text"))
    await shop.snapshot()
    leader = await leader_at(shop, "ended", snapshot_dir="/new")
    shop.world.stores["/other"] = SlowStore("/other", shop.world.random)
    hanging = "/other" if hung == "the new bundle" else "/new"
    with away_while_checked(shop.world), impaired(leader, hanging, hangs=True):
        await shop.ask("move_snapshots", s.Places(None, "/other", abandon=True))
        status = await shop.status_after(90, await shop.erase("ada"))
        assert status.state == "complete" and not known(shop.world).moving


@pytest.mark.parametrize("hanging", ["/other", "/new"])
@simulated()
async def test_nor_for_one_whose_mount_hangs_as_it_spares_a_sound_place(shop, hanging):
    await shop.store(record("a", "text", who="ada"), record("b", "text"))
    taken = await shop.snapshot()
    leader = await leader_at(shop, "ended", snapshot_dir="/new")
    shop.world.stores["/other"] = SlowStore("/other", shop.world.random)
    with impaired(leader, hanging, hangs=True):
        await shop.ask("move_snapshots", s.Places(None, "/other", abandon=True))
        assert (await shop.status_after(90, await shop.erase("ada"))).state == "complete"
        assert await within(90, lambda: not known(shop.world).moving)
        assert known(shop.world).is_ready(taken)


@pytest.mark.parametrize("is_copying", [False, True])
@pytest.mark.parametrize("setting", ["bundle_path", "snapshot_dir"])
@simulated()
async def test_a_plain_move_ends_though_the_leaders_mount_of_its_target_hangs(shop, setting, is_copying):
    await shop.store(record("a", "text"))
    taken = await shop.snapshot()
    leader = await leader_at(shop, "ended", snapshot_dir="/new")
    other = shop.world.stores["/other"] = SlowStore("/other", shop.world.random)
    shop.world.spawn(shop.ask("move_snapshots", s.Places(**{setting: "/other"})))
    move = await reach("the move", lambda: known(shop.world).moving, 0.0001)
    await reach("its marker", lambda: not is_copying or f"moves/{move}" in other.objects, 0.0001)
    with impaired(leader, "/other", hangs=True):
        assert await within(90, lambda: not known(shop.world).moving)
    assert known(shop.world).is_ready(taken)


class SlowBucket(SlowStore):
    """Each write takes two seconds. As in a real bucket, a process makes seven to try it before its first."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._probed = set()

    async def claim(self):
        if current() not in self._probed:
            await asyncio.sleep(7 * 2)
            self._probed.add(current())

    async def replace(self, name, data, tag):
        await self.claim()
        await asyncio.sleep(2)
        return await super().replace(name, data, tag)


@simulated()
async def test_both_places_are_abandoned_for_buckets_that_are_only_slow(shop):
    world, places = shop.world, ["s3://slow/snapshots", "s3://slow/bundle"]
    await shop.store(record("a", "text", who="ada"))
    await shop.snapshot()
    world.stores |= {place: SlowBucket(place, world.random) for place in places}
    for store in shop.archive, shop.bundle:
        store.objects.clear()
    operation = (await shop.ask("move_snapshots", s.Places(*places, abandon=True))).operation
    await reach("the move to end", lambda: not known(world).moving)
    assert not known(world).moves[operation].failure
    await shop.certificate(await shop.erase("ada"))
