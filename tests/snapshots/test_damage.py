"""Damage costs only the rows that it touches, is found by whatever reads them, and is never handed on."""

import pytest

from efface.bundle.copies import Damaged
from efface.snapshots.format import content
from tests.snapshots.test_archive import both_modes, filled
from tests.snapshots.world import World


def flip(store, name, at):
    data = store.objects[name]
    store.objects[name] = data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :]


async def records_of(world):
    return next(file for file in (await world.key_file()).files if not file.artifacts)


async def flip_row(world, row):
    file = await records_of(world)
    flip(world.site.content, file.name, int((await content.read_index(world.site.content, file)).frames()[0][row]))


@both_modes
async def test_no_flipped_bit_in_either_place_costs_more_than_one_item_and_what_was_made_from_it(plain):
    world = await filled(plain, records=6)
    whole, losses = await world.texts(1), 0
    for place in ("content", "bundle"):
        for name, data in getattr(world.site, place).objects.items():
            for at in range(0, len(data), 7):
                hurt = World(plain, world.site.content.copy(), world.site.bundle.copy())
                flip(getattr(hurt.site, place), name, at)
                texts = await (await hurt.open(create=False)).texts(1)
                changed = {name for name in whole if texts.get(name) != whole[name]}
                assert len({name for name in changed if name.startswith("r")}) <= 1
                assert bool(changed) == bool(hurt.losses)
                assert len(whole) - len(texts) <= sum(loss.items for loss in hurt.losses) <= len(changed)
                assert all(texts[name] == [] for name in changed & texts.keys())  # a summary, to be built again
                losses += bool(changed)
    assert losses


@both_modes
async def test_a_new_snapshot_inherits_no_damage_and_reports_it(plain):
    world = await filled(plain)
    await flip_row(world, 7)
    await world.take(2)
    assert [(loss.items, loss.first) for loss in world.losses] == [(1, 1)]
    await world.retain(2)
    assert sorted(await world.items(2), key=repr) == sorted(world.live.values(), key=repr)


@pytest.mark.parametrize("lost", ["content-", "keys/", "manifests/"])
async def test_a_new_snapshot_does_without_what_is_missing(lost):
    world = await filled()
    for store in world.site.stores:
        await store.delete([name for name in store.objects if name.startswith(lost)])
    await world.take(2)
    assert world.losses and all(loss.name.startswith(lost) for loss in world.losses)
    assert len(await world.items(2)) == len(world.live)


@both_modes
async def test_scrubbing_finds_a_damaged_row_in_each_snapshot_that_has_it(plain):
    world = await filled(plain)
    world.record("r7", "u3", text="edited")
    await world.take(2)
    assert not await world.scrub()
    await flip_row(world, 7)
    assert [(loss.items, loss.first, loss.last) for loss in await world.scrub()] == [(1, 1, 1)]
    await flip_row(world, 8)
    assert [(loss.items, loss.first) for loss in await world.scrub()] == [(2, 1), (1, 2)]


@both_modes
async def test_scrubbing_mends_what_has_a_second_copy(plain):
    world = await filled(plain)
    file, sound = await records_of(world), dict(world.site.content.objects)
    flip(world.site.content, file.name, file.index_at + 40)
    for name in set(world.site.bundle.objects) - {"head"}:
        flip(world.site.bundle, name, 40)
    assert not await world.scrub()
    assert world.site.content.objects == sound
    for name, data in world.site.bundle.objects.items():
        flip(world.site.bundle, name, len(data) - 1)
    assert len(await world.items(1)) == len(world.live)


@both_modes
async def test_an_erasure_gives_up_a_file_only_once_a_whole_snapshot_does_without_it(plain):
    world = await filled(plain)
    file = await records_of(world)
    for offset in file.copies:
        flip(world.site.content, file.name, file.index_at + offset + 40)
    with pytest.raises(Damaged):
        await world.erase("u0", whole=1)
    world.purge("r0", "r1", "s-all")
    await world.take(2)
    await world.erase("u0", whole=2)
    assert file.name not in world.site.content.objects
    assert not world.site.content.holds("summary of r0")
    assert await world.texts(1) == {"s-other": []}  # it no longer has the records that this was made from
    assert len(await world.texts(2)) == 39
