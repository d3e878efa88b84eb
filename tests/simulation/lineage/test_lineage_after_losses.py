"""Citations and handovers, where a shard is given up or data folders of two ages are restored."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.base.errors import Unavailable
from efface.shard.spread import handover
from tests.simulation.bundling import Backup
from tests.simulation.folders import restore_folders
from tests.simulation.lineage.test_inherited_lineage import answer, groups_of_records, post
from tests.simulation.plain import summary
from tests.simulation.restores.test_after_give_ups import lose_and_give_up
from tests.simulation.scripted import simulated
from tests.simulation.spreading.test_spread_summaries import condensed, summaries, word_of


def cut_short(*_):
    raise Unavailable("cut short")


@pytest.mark.parametrize("lost", [0, 1], ids=["first shard", "home"])
@pytest.mark.parametrize("is_saved_since", [False, True])
@pytest.mark.parametrize("stops_at", ["_give_up", None])
@simulated(nodes=7, shards=6, builtin_workers=True)
async def test_a_shard_that_is_given_up_in_a_handover_leaves_a_record_in_one_summary(
    shop, monkeypatch, stops_at, is_saved_since, lost
):
    made = await condensed(shop)
    await shop.snapshot()
    if stops_at:
        monkeypatch.setattr(handover, stops_at, cut_short)
    parent = s.Parent(artifact=made.id, version=made.version)
    assert await shop.is_stored(summary("digest", [], made.text, parent)) == (not stops_at)
    if is_saved_since:
        await shop.snapshot()
    await lose_and_give_up(shop, lost)
    monkeypatch.undo()
    await shop.ask("condense", s.Condense())
    await asyncio.sleep(10)
    word = word_of(name := made.parents[0].record)
    assert len([each for each in await summaries(shop) if word in await shop.text(each)]) == 1
    await shop.erase(f"p{name[1:]}")
    assert await shop.found(word) == []


@pytest.mark.parametrize("ages", ["01", "20"])
@pytest.mark.parametrize("fate", ["replaced", "deleted", "erased", "turned round"])
@simulated()
async def test_folders_of_several_ages_keep_each_child_to_the_version_that_it_read(shop, fate, ages):
    await groups_of_records(shop, 1, 4)
    backups = []
    for n in range(3):
        parent = await post(shop, "parent", [], [await post(shop, "grandparent", [f"r{n}"])])
        await answer(shop, f"answer{n}", parent)
        await answer(shop, "latest", parent)
        if n < 2:
            backups.append(Backup(shop.world))
    if fate == "deleted":
        await shop.store(s.Artifact("parent", deleted=True), s.Artifact("grandparent", deleted=True))
    else:
        parent = await post(shop, "parent", ["r3"])
    if fate == "turned round":
        await post(shop, "grandparent", [], [parent])
    await shop.certificate(await shop.erase("p3" if fate == "erased" else "nobody"))
    backups.append(Backup(shop.world))
    await restore_folders(shop, *(backups[int(age)] for age in ages))
    left = [*(f"answer{n}" for n in range(int(max(ages)) + 1)), "latest"]
    for n in range(len(left) - 1):
        assert [name for name in left if await shop.text(name)] == left[n:]
        await shop.certificate(await shop.erase(f"p{n}"))
    assert not [name for name in left if await shop.text(name)]
