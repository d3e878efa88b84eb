"""The rebuild after a deletion keeps an artifact's `meta`, which may tell of a record that it has left out."""

import pytest
from msgspec.structs import replace

from efface.api import schemas as s
from efface.shard.writes import former_ancestors
from tests.simulation.archive import words_in_snapshots
from tests.simulation.folders import remains_on_disks
from tests.simulation.plain import record, summary
from tests.simulation.redactions import CARD, first_version, open_shop, redact, result_of
from tests.simulation.scripted import reach, simulated

META = {"card": CARD, "customer": "wrong"}


async def rebuild_without(shop, is_remote, depth, way) -> str:
    """The artifact "top" has `meta`, and `depth` artifacts with none lie between it and the record that it loses."""
    await shop.ask("put_settings", s.Settings(refresh_after_s=4))
    name = await open_shop(shop, is_remote)
    await shop.store(first_version(name), record("other", "kept"), record("third", "more"))
    parent = s.Parent(name)
    for level in range(depth):
        version = (await result_of(shop, summary(f"level {level}", ["other"], CARD, parent))).version
        parent = s.Parent(artifact=f"level {level}", version=version)
    await shop.store(replace(summary("top", ["other", "third"], CARD, parent), meta=META))
    changes = {
        "record deleted": s.Record(name, revision=2, deleted=True),
        "parent deleted": s.Artifact("level 0", deleted=True),
        "parent posted": summary("level 0", ["other"], "kept"),
    }
    await shop.store(changes[way])
    if way == "parent posted":  # which alone has no child rebuilt
        await shop.store(record("other", "kept too"))

    async def is_rebuilt():
        await shop.serve()
        return set(await shop.found(CARD)) <= {name}

    await reach("the rebuild", is_rebuilt)
    return name


@pytest.mark.parametrize("is_remote", [False, True])
@pytest.mark.parametrize("then", ["redaction", "erasure"])
@pytest.mark.parametrize(
    ("depth", "way"), [(0, "record deleted"), (2, "record deleted"), (1, "parent deleted"), (2, "parent posted")]
)
@simulated(shards=2, deleted_keep_s=2.0)
async def test_a_record_that_a_rebuild_has_left_out_still_reaches_the_meta(shop, is_remote, depth, way, then):
    name = await rebuild_without(shop, is_remote, depth, way)
    await shop.store(record("third", "edited"))
    await shop.work(10)  # another rebuild, and time for the marker to be forgotten
    top = await shop.ask("get_artifact", id="top")
    assert top.meta == META and s.Parent(name) not in top.parents
    await shop.snapshot()
    await shop.certificate(await (redact(shop, name, revision=3) if then == "redaction" else shop.erase("wrong")))
    await shop.serve()
    assert not remains_on_disks(shop, CARD)
    assert CARD not in await words_in_snapshots(shop.world, unshown=True)
    assert "top" not in await shop.found("clean")
    assert "top" in await shop.found("kept")


@simulated(shards=2, purge_interval_s=30.0)
async def test_a_build_that_was_leased_between_a_deletion_and_a_redaction_brings_no_meta_back(shop):
    await shop.ask("put_settings", s.Settings(refresh_after_s=4))
    await shop.store(first_version("t"), record("other", "kept"))
    await shop.store(replace(summary("top", ["t", "other"], CARD), meta=META))
    await shop.store(s.Record("t", revision=2, deleted=True))
    [job] = await reach("a build", shop.lease)
    async with shop.purges_held():
        erasure = await redact(shop, "t", revision=3)
        await shop.complete(job)
    await shop.certificate(erasure)
    await shop.serve()
    assert (await shop.ask("get_artifact", id="top")).meta == {}


def test_each_link_of_a_chain_with_meta_looks_only_at_its_own_parent(monkeypatch):
    looks, look = [], former_ancestors._has_lost_none_since
    monkeypatch.setattr(former_ancestors, "_has_lost_none_since", lambda *given: looks.append(1) or look(*given))

    @simulated(nodes=1)
    async def run(shop):
        await shop.store(first_version("t"), record("other", "kept"), record("third", "more"))
        parents = [s.Parent("t"), s.Parent("other"), s.Parent("third")]
        for day in range(12):
            meta = META if day else {}  # so the first link's lineage changes, and with it all the others
            posted = await result_of(shop, replace(summary(f"day {day}", [], CARD, *parents), meta=meta))
            parents = [s.Parent(artifact=posted.id, version=posted.version)]
        await shop.store(s.Record("t", revision=2, deleted=True), s.Record("third", deleted=True))
        await shop.ask("condense")  # which reports the deletions
        await shop.serve()
        assert (await shop.text("day 11"), len(looks)) == ("kept", 11)
        await shop.restore(await shop.snapshot())
        await shop.certificate(await redact(shop, "t", revision=3))
        await shop.serve()
        assert (await shop.ask("get_artifact", id="day 11")).meta == {}
        assert CARD not in await words_in_snapshots(shop.world, unshown=True)

    run()
