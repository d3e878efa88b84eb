"""A stored artifact goes by the lineage of its parents' rows."""

import pytest
from msgspec.structs import replace

from efface.base.items import Item
from efface.engine.lineage.sources import by_ref, current_ref, lineage_of, pack
from efface.snapshots.format import content
from tests.snapshots.test_damage import flip
from tests.snapshots.world import World


@pytest.fixture
async def world():
    """With a chain of three artifacts over one record. None has a recipe."""
    made = await World().open()
    made.record("hers", "ada")
    made.summary("day", "hers", recipe="")
    for name, parent in ("week", "day"), ("month", "week"):
        made.summary(name, recipe="")
        item, head = made.live[name], made.live[parent].head
        sources = pack(lineage_of(b"", {current_ref(head.key, head.sources): head.seqno}))
        made.live[name] = Item(replace(item.head, sources=sources), item.body)
    await made.take(1)
    return made


async def test_verification_finds_and_the_purge_counts_descendants_at_any_depth(world):
    assert await world.leftovers("ada") == 4
    assert (await world.erase("ada")).total() == 4
    assert await world.texts(1) == {}


async def test_a_damaged_row_still_gives_its_children_their_lineage(world):
    file = next(file for file in (await world.key_file()).files if file.artifacts)
    flip(world.site.content, file.name, int((await content.read_index(world.site.content, file)).frames()[0][0]))
    assert (await world.texts(1)).keys() == {"hers", "week", "month"}
    day = world.live["day"].head
    [stub] = [item.head for item in await world.items(1) if item.head.key == day.key]
    assert not stub.seqno and current_ref(day.key, day.sources) in by_ref(day.key, stub.sources)
