"""Artifacts that descend from many records through their parents."""

import asyncio

import pytest
from msgspec.structs import replace

from efface.api import schemas as s
from efface.engine.lineage import encoding
from efface.shard.writes import citing
from efface.snapshots.take import saving
from tests.set_up import need
from tests.simulation.bundling import Backup
from tests.simulation.erasure.test_compaction import disk_bytes
from tests.simulation.faults import Faults
from tests.simulation.folders import restore_folders
from tests.simulation.plain import summary
from tests.simulation.redactions import CARD, first_version, redact
from tests.simulation.scripted import reach, simulated
from tests.simulation.writes.test_heavy_writes import watch_calls


async def post(shop, name, records, parents=()):
    """Returns it as a parent."""
    [result] = (await shop.put(summary(name, records, "text", *parents))).results
    return s.Parent(artifact=name, version=need(result.version, "an artifact to be stored"))


async def groups_of_records(shop, groups, each):
    await shop.store(*(s.Record(f"r{n}", [f"p{n}"], [s.Chunk("text", [1.0] * 8)]) for n in range(groups * each)))
    return [[f"r{n}" for n in range(first, first + each)] for first in range(0, groups * each, each)]


async def extend_chain(shop, groups, last):
    for records in groups:
        last = [await post(shop, f"from-{records[0]}", records, last)]
    return last


async def roll_up(shop, groups, each):
    parts = [await post(shop, f"part{n}", some) for n, some in enumerate(await groups_of_records(shop, groups, each))]
    return parts, await post(shop, "top", [], parts)


@simulated(nodes=1)
async def test_each_link_of_a_chain_of_summaries_costs_about_the_same(shop):
    groups, last, sizes = await groups_of_records(shop, 200, 100), (), []
    for first in range(0, 200, 20):
        before = disk_bytes(shop)
        last = await extend_chain(shop, groups[first : first + 20], last)
        sizes.append(disk_bytes(shop) - before)
    assert sizes[-1] < 3 * sizes[0], sizes


@simulated(nodes=1)
async def test_citing_a_large_rollup_costs_no_more_than_citing_a_small_summary(shop):
    groups, sizes = await groups_of_records(shop, 100, 200), []
    parts = [await post(shop, f"part{n}", records) for n, records in enumerate(groups)]
    for cited in parts[0], await post(shop, "top", [], parts):
        before = disk_bytes(shop)
        await shop.store(*(summary(f"{cited.artifact}-answer{n}", [], "text", cited) for n in range(100)))
        sizes.append(disk_bytes(shop) - before)
    assert sizes[1] < 3 * sizes[0], sizes


@simulated(nodes=1)
async def test_the_children_of_a_rollup_decode_none_of_its_records_and_an_erasure_takes_them_all(shop, monkeypatch):
    _, top = await roll_up(shop, 50, 200)
    calls, names = watch_calls(shop.clients, "WriteArtifacts"), [f"answer{n}" for n in range(200)]
    decoded, decode = [], encoding._decode
    monkeypatch.setattr(encoding, "_decode", lambda encoded: decoded.append(encoded) or decode(encoded))
    encoding._decode_shared.cache_clear()
    results = (await shop.put(*(summary(name, [], "text", top) for name in names))).results
    assert len(calls) == 1
    answers = [s.Parent(artifact=each.id, version=each.version) for each in results]
    await post(shop, "digest", [], answers)
    await shop.store(summary("built", [], None, *answers))
    assert await shop.complete(*await shop.lease("summary")) == ["stored"]
    assert not any(decoded)
    await shop.erase("p9999")
    assert {await shop.text(name) for name in [*names, "digest", "built"]} == {None}
    assert await shop.text("part0") == "text"


async def answer(shop, name, parent):
    """With no recipe, so that nothing could make up for its loss."""
    await shop.store(replace(summary(name, [], "text", parent), recipe=None))


@pytest.mark.parametrize("upset", ["none", "power cut", "restore", "old folders"])
@pytest.mark.parametrize("fate", ["replaced", "deleted", "erased in a later version", "full"])
@simulated()
async def test_a_child_goes_by_the_version_that_it_read_whatever_becomes_of_its_parent(shop, monkeypatch, fate, upset):
    if fate == "full":
        monkeypatch.setattr(citing, "FULL_BYTES", 1)
    await groups_of_records(shop, 1, 4)
    for n in range(3):
        await answer(shop, f"answer{n}", await post(shop, "parent", [], [await post(shop, "grandparent", [f"r{n}"])]))
    snapshot, backup = await shop.snapshot(), Backup(shop.world)
    if fate == "deleted":
        await shop.store(s.Artifact("parent", deleted=True), s.Artifact("grandparent", deleted=True))
    else:
        await post(shop, "parent", ["r3"])
    await shop.certificate(await shop.erase("p3" if fate.startswith("erased") else "nobody"))
    await shop.certificate(await shop.erase("p0"))
    if upset == "restore":
        await shop.restore(snapshot)
    elif upset == "old folders":
        await restore_folders(shop, backup)
    elif upset == "power cut":
        await asyncio.gather(*map(Faults(shop.clients).lose_power, shop.world.machines.values()))
        await shop.settle()
    assert [await shop.text(f"answer{n}") for n in range(3)] == [None, "text", "text"]
    erasure = await shop.erase("p2")
    assert [await shop.text(f"answer{n}") for n in range(3)] == [None, "text", None]
    await shop.certificate(erasure)


@pytest.mark.parametrize("is_child_replaced", [True, False])
@simulated(nodes=1)
async def test_an_artifact_whose_every_version_is_cited_stops_growing(shop, monkeypatch, is_child_replaced):
    monkeypatch.setattr(citing, "FULL_BYTES", 1 << 20 if is_child_replaced else 100)
    sizes, pack = [], citing.pack
    monkeypatch.setattr(citing, "pack", lambda *lineages: sizes.append(len(pack(*lineages))) or pack(*lineages))
    for n, records in enumerate(await groups_of_records(shop, 40, 1)):
        await answer(shop, "answer" if is_child_replaced else f"answer{n}", await post(shop, "parent", records))
    assert max(sizes) < 130


@simulated(nodes=1)
async def test_a_snapshot_has_the_parent_that_a_child_has_come_to_cite_while_it_was_taken(shop, monkeypatch):
    await groups_of_records(shop, 1, 2)
    first = await post(shop, "parent", ["r0"])
    for name in "early", "late":
        await answer(shop, name, first)
    write_dependent = saving._Step.write_dependent

    class Changing:
        """Posts all three again once the parent and the early child have been read."""

        def __init__(self, live):
            self._live, self.states = live, live.states

        async def items(self, keys):
            for key in keys:
                async for items in self._live.items([key]):
                    yield items
                    if items and items[0].body and items[0].body.id == "early":
                        await answer(shop, "early", await post(shop, "other", ["r1"]))
                        await answer(shop, "late", await post(shop, "parent", ["r1"]))

    def while_changing(step):
        step._live = Changing(step._live)
        return write_dependent(step)

    monkeypatch.setattr(saving._Step, "write_dependent", while_changing)
    await shop.restore(await shop.snapshot())
    assert [await shop.text("early"), await shop.text("late")] == ["text", "text"]
    await shop.erase("p0")
    assert [await shop.text("early"), await shop.text("late")] == [None, "text"]


@pytest.mark.parametrize("before", ["nothing", "an erasure", "an erasure and a power cut"])
@pytest.mark.parametrize("is_redacted", [False, True])
@simulated(nodes=1)
async def test_any_erasure_takes_the_meta_of_a_descendant_even_while_that_waits(shop, before, is_redacted):
    await groups_of_records(shop, 1, 1)
    await shop.store(first_version("ticket"))
    week = await post(shop, "week", [], [await post(shop, "day", ["r0", "ticket"])])
    await shop.store(replace(summary("month", [], "text", week), meta={"card": CARD}))
    if before != "nothing":
        await shop.certificate(await shop.erase("p0"))
        for _ in "day", "week":
            assert await shop.complete(*await reach("a rebuild", lambda: shop.lease("summary"))) == ["stored"]
    if before.endswith("power cut"):
        await Faults(shop.clients).lose_power(shop.world.machines["n1"])
    if is_redacted:
        await shop.certificate(await redact(shop, "ticket"))
    await shop.work(30)
    assert (await shop.ask("get_artifact", id="month")).meta == (
        {} if is_redacted or before != "nothing" else {"card": CARD}
    )
