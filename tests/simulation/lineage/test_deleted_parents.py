"""A deleted parent is none to rebuild from. A preview and a certificate both say what then comes back."""

import asyncio
from unittest.mock import Mock

import pytest

from efface.api import schemas as s
from efface.base.errors import Unavailable
from efface.erasure import census
from efface.shard.spread.deletions import FindUndeleted, NoteDeletions
from tests.simulation.plain import record, summary
from tests.simulation.scripted import simulated
from tests.simulation.writes.test_following import as_parent, deletion, on_last_shard


async def foretold_counted_and_rebuilt(shop, *artifacts: str) -> tuple[int, int, list[str]]:
    """Erases Ada. The count is that of one replica."""
    total = (await shop.ask("preview", s.Preview([s.Target(subject="ada")]))).total
    certificate = await shop.certificate(await shop.erase("ada"))
    removed = certificate["removed"]
    assert "at_least" not in certificate
    assert total.artifacts == removed["summaries_removed"] == len(artifacts)
    await shop.serve()
    rebuilt = [name for name in artifacts if await shop.text(name)]
    return total.artifacts - total.lost_artifacts, removed["summaries_rebuilt"], rebuilt


@pytest.mark.parametrize(("shards", "after_s"), [(1, 0), (3, 0), (3, 6)])
def test_a_summary_whose_other_parents_are_deleted_is_lost_and_not_rebuilt(shards, after_s):
    """Another shard reports a deletion within half of `refresh_after_s`."""

    @simulated(nodes=1, shards=shards)
    async def run(shop):
        await shop.ask("put_settings", s.Settings(refresh_after_s=6 if after_s else 600))
        gone = await on_last_shard(shop, shards)
        await shop.store(record("hers", "secret", who="ada"), record(gone, "gone"), record("his", "kept"))
        await shop.store(summary("lost", ["hers", gone], "text"), summary("back", ["hers", gone, "his"], "text"))
        for parent in "lost", "back":
            await shop.store(summary(f"over {parent}", [gone], "text", await as_parent(shop, parent)))
        await shop.store(deletion(gone))
        await asyncio.sleep(after_s)
        reaches = await shop.ask("preview", s.Preview([s.Target(subject="ada")]))
        assert (reaches.lost_artifacts, reaches.lost_shared_artifacts) == (["lost", "over lost"], [])
        outcome = await foretold_counted_and_rebuilt(shop, "lost", "over lost", "back", "over back")
        assert outcome == (2, 2, ["back", "over back"])

    run()


@simulated(nodes=1)
async def test_a_deleted_artifact_is_no_parent_to_rebuild_from(shop):
    await shop.store(record("hers", "secret", who="ada"), record("his", "kept"))
    await shop.store(summary("day", ["his"], "text"))
    await shop.store(summary("month", ["hers"], "text", await as_parent(shop, "day")))
    await shop.store(s.Artifact("day", deleted=True))
    assert await foretold_counted_and_rebuilt(shop, "month") == (0, 0, [])


@simulated(nodes=1)
async def test_a_record_that_is_written_again_after_its_deletion_is_a_parent_again(shop):
    await shop.store(record("hers", "secret", who="ada"), record("his", "kept"))
    await shop.store(summary("both", ["hers", "his"], "text"))
    await shop.store(deletion("his"), deletion("hers"))
    await shop.store(record("his", "kept"))
    assert await foretold_counted_and_rebuilt(shop, "both") == (1, 1, ["both"])


@simulated(nodes=1, shards=3)
async def test_a_parent_that_another_shard_has_just_deleted_is_none_to_rebuild_from(shop):
    gone = await on_last_shard(shop, 3)
    await shop.store(record("hers", "secret", who="ada"), record(gone, "gone"))
    await shop.store(summary("both", ["hers", gone], "text"))
    await shop.store(deletion(gone))
    assert await foretold_counted_and_rebuilt(shop, "both") == (0, 0, [])


def cut_off(shop, *kinds) -> None:
    shop.world.wires.taps.append(lambda _, __, call: 1e6 if isinstance(call, kinds) else None)


@pytest.mark.parametrize("is_cut_off", [False, True])
@pytest.mark.parametrize("undone_by", [[], ["kept"], ["kept", "other content"]])
@simulated(nodes=1, shards=3)
async def test_a_deletion_is_made_and_undone_and_counted_without_the_first_shard(shop, is_cut_off, undone_by):
    gone = await on_last_shard(shop, 3)
    await shop.store(record("hers", "secret", who="ada"), record(gone, "kept"))
    await shop.store(summary("both", ["hers", gone], "text"))
    if undone_by:
        await shop.store(deletion(gone))
    if is_cut_off:
        cut_off(shop, NoteDeletions)
    stored = [await shop.is_stored(each) for each in [record(gone, text) for text in undone_by] or [deletion(gone)]]
    assert await foretold_counted_and_rebuilt(shop, "both") == ((1, 1, ["both"]) if undone_by else (0, 0, []))
    assert all(stored)


@simulated(nodes=1, shards=3)
async def test_a_summary_stays_for_a_parent_whose_return_the_first_shard_has_not_heard_of(shop):
    back = await on_last_shard(shop, 3)
    await shop.store(record("his", "text"), record(back, "kept"))
    await shop.store(summary("day", ["his"], "text"))
    await shop.store(summary("month", [back], "text", await as_parent(shop, "day")))
    await shop.store(deletion(back))
    cut_off(shop, NoteDeletions)
    await shop.store(record(back, "kept"))
    await shop.store(s.Artifact("day", deleted=True))
    assert await shop.text("month")


@simulated(nodes=1, shards=3)
async def test_a_shard_that_does_not_say_what_is_deleted_fails_a_preview_and_holds_up_no_purge(shop):
    other = await on_last_shard(shop, 3)
    await shop.store(record("hers", "secret", who="ada"), record(other, "kept"))
    await shop.store(summary("both", ["hers", other], "text"))
    cut_off(shop, FindUndeleted)
    with pytest.raises(Unavailable):
        await shop.world.ask("preview", shop.tenant, request=s.Preview([s.Target(subject="ada")]))
    certificate = await shop.certificate(erasure := await shop.erase("ada"))
    assert (certificate["removed"]["summaries_removed"], certificate["removed"]["summaries_rebuilt"]) == (1, 0)
    await shop.serve()
    assert await shop.text("both") == "kept"
    assert certificate.get("at_least") and (await shop.ask("get_erasure", id=erasure)).at_least
    assert (await shop.status_after(60, await shop.erase("nobody"))).found is False


@simulated()
async def test_a_replica_that_closes_while_it_counts_the_rebuilt_summaries_counts_them_again(shop, monkeypatch):
    await shop.store(record("hers", "secret", who="ada"), record("his", "kept"))
    await shop.store(summary("both", ["hers", "his"], "text"))
    coming_back = census.coming_back

    def with_failing_disk(slice_, *arguments):
        monkeypatch.setattr(census, "coming_back", coming_back)
        monkeypatch.setattr(slice_.segment_store, "get", Mock(side_effect=OSError))
        return coming_back(slice_, *arguments)

    monkeypatch.setattr(census, "coming_back", with_failing_disk)
    certificate = await shop.certificate(await shop.erase("ada"))
    assert (certificate["removed"]["summaries_removed"], certificate["removed"]["summaries_rebuilt"]) == (3, 3)
