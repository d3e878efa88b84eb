"""In a slice of many files, an erasure opens those of the person and misses none."""

import pytest

from efface.snapshots import slices
from efface.snapshots.format import directory
from tests.snapshots.world import World, subject


@pytest.fixture(params=[False, True], ids=["encrypted", "plain"])
async def world(request, monkeypatch):
    monkeypatch.setattr(slices, "FILE_BYTES", 2000)
    monkeypatch.setattr(directory, "ENTRIES_A_PAGE", 16)
    world = await World(request.param).open()
    for n in range(1000):
        world.record(f"r{n}", f"u{n % 500}")
    world.summary("s", "r7", "r8")
    await world.take(1)
    return world


def watch_reads(world):
    read, get_range = set(), world.site.content.get_range

    async def watched(name, start, end):
        read.add(name)
        return await get_range(name, start, end)

    world.site.content.get_range = watched
    return read


async def test_an_erasure_opens_only_the_persons_files(world):
    read = watch_reads(world)
    assert len((await world.key_file()).files) > 40
    assert await world.leftovers("u7") == 3
    assert await world.erase("u7") == {subject("u7"): 3}
    assert len(read) == 4  # two of records, one of summaries, and the directory
    texts = await world.texts(1)
    assert (len(texts), "r7" in texts, "r507" in texts, texts["s"]) == (999, False, False, [])


async def test_every_key_and_subject_is_found_in_files_of_any_age(world):
    for number, count in ((2, 20), (3, 300), (4, 20)):  # too few for a new directory, enough, and too few
        for n in range(count):
            world.record(f"r{n}", f"u{n}", f"late{n}", text=f"edit {number}")
        await world.take(number)
    await world.retain(1, 2, 4)
    for n in range(0, 500, 7):
        world.purge(f"r{n}")
        await world.erase(f"late{n}" if n < 300 else f"u{n}")
    gone = {f"r{n}" for n in range(0, 500, 7)} | {f"r{n + 500}" for n in range(301, 500, 7)}
    for number in (1, 2, 4):
        assert (await world.texts(number)).keys() == world.live.keys() - gone
    assert set(world.site.content.objects) == set((await world.key_file()).objects)


async def test_without_its_directory_a_slice_is_purged_all_the_same(world):
    del world.site.content.objects[(await world.key_file()).directory.name]
    assert await world.erase("u7") == {subject("u7"): 3}
