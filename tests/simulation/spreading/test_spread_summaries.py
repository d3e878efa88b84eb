"""A nightly summary lies beside its records, and follows them when they move to other shards."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from efface.api import schemas as s
from efface.shard import previews
from efface.shard.spread import handover
from efface.shard.spread.linking import FollowSubjects
from tests.simulation.bundling import Backup
from tests.simulation.folders import restore_folders
from tests.simulation.plain import record, summary
from tests.simulation.restores.test_after_give_ups import lose_and_give_up
from tests.simulation.scripted import reach, simulated, within
from tests.simulation.writes.test_following import deletion

COUNT = 48
with_six_shards = simulated(shards=6, builtin_workers=True)


async def summaries(shop) -> list[str]:
    hits = (await shop.ask("search", s.Search(vector=[1.0] * 8, k=100, candidates=200))).hits
    return sorted(hit.artifact for hit in hits if hit.artifact and hit.artifact.startswith("nightly/"))


async def condensed(shop) -> s.StoredArtifact:
    """Fills two shards, and returns the summary of the second."""
    await shop.clients.put_tenant(shop.tenant, 2)
    await shop.store(*(record(f"r{n}", f"word{n}x", who=f"p{n}") for n in range(COUNT)))
    assert (await shop.ask("condense", s.Condense())).queued == 2

    async def both():
        return len(found := await summaries(shop)) == 2 and found

    [name] = [each for each in await reach("summaries", both) if each.startswith(f"nightly/{known(shop).shards[1]}/")]
    return await shop.ask("get_artifact", id=name)


async def copies(shop, made: s.StoredArtifact) -> int:
    """How many shards have it, with its last record. The first is not told what the others have counted."""
    query = s.Preview([s.Target(record=made.parents[-1].record)])
    tally = previews._Tally
    with patch.object(previews, "_Tally", lambda targets, lost, _: tally(targets, lost, set())):
        return (await shop.ask("preview", query)).total.artifacts - bool(await shop.text("digest"))


def known(shop):
    return shop.world.etcd.state.tenants[shop.world.digests.tenant(shop.tenant)]


async def moved_parent(shop, made: s.StoredArtifact) -> str:
    """Spreads the tenant twice. Returns one of the summary's records that has left its shard."""
    for shards in 3, 6:
        await shop.spread(shards)
    digests, (_, home, *_) = shop.world.digests, known(shop).shards
    keys = {each.record: digests.of(digests.tenant(shop.tenant), "record", each.record) for each in made.parents}
    return next(name for name, key in keys.items() if known(shop).shard_of(key) != home)


def word_of(name: str) -> str:
    return f"word{name[1:]}x"


async def comes_back_without(shop, artifact: str, word: str) -> bool:
    async def is_back():
        return (text := await shop.text(artifact)) and word not in text

    return await within(60, is_back)


@with_six_shards
async def test_the_first_shard_learns_nothing_of_the_records_that_the_others_summarise(shop):
    asked = []
    shop.world.wires.taps.append(lambda _, __, call: asked.append(type(call).__name__))
    made = await condensed(shop)
    assert not {"Describe", "ReadInputs"} & set(asked)
    name = made.parents[0].record
    assert word_of(name) in made.text
    removed = (await shop.certificate(await shop.erase(f"p{name[1:]}")))["removed"]
    assert removed["summaries_removed"] == removed["summaries_rebuilt"] == 3
    assert await comes_back_without(shop, made.id, word_of(name))


@pytest.mark.parametrize("upset", ["none", "home is not told", "restore", "old folders", "home is given up"])
@simulated(nodes=7, shards=6, builtin_workers=True)
async def test_a_subject_that_a_moved_record_gains_reaches_the_summary_that_it_has_left_behind(shop, upset):
    made = await condensed(shop)
    snapshot = await shop.snapshot()
    name = await moved_parent(shop, made)
    snapshot, backup = await shop.snapshot() if upset == "restore" else snapshot, Backup(shop.world)
    assert await shop.ask("get_artifact", id=made.id) == made
    assert (await shop.ask("condense", s.Condense())).queued == 0
    if upset == "home is not told":
        shop.world.wires.taps.append(lambda _, __, call: 1e6 if isinstance(call, FollowSubjects) else None)
    assert await shop.is_stored(record(name, word_of(name), who="ada")) == (upset != "home is not told")
    if upset == "restore":
        await shop.restore(snapshot)
    elif upset == "old folders":
        await restore_folders(shop, backup)
    elif upset == "home is given up":
        await lose_and_give_up(shop, 1)
    assert word_of(name) in await shop.text(made.id)
    erasure = await shop.erase("ada")
    assert word_of(name) not in (await shop.text(made.id) or "")
    if upset != "home is given up":  # or it would wait for the lost nodes' eviction
        await shop.certificate(erasure)
    assert await comes_back_without(shop, made.id, word_of(name))


@pytest.mark.parametrize("is_moved", [False, True])
@pytest.mark.parametrize("is_deleted", [False, True])
@with_six_shards
async def test_a_summary_follows_an_edit_or_a_deletion(shop, is_moved, is_deleted):
    await shop.ask("put_settings", s.Settings(refresh_after_s=6))
    made = await condensed(shop)
    name = await moved_parent(shop, made) if is_moved else made.parents[0].record
    await shop.store(deletion(name) if is_deleted else record(name, "other", who=f"p{name[1:]}"))
    assert await comes_back_without(shop, made.id, word_of(name))


@pytest.mark.parametrize("is_moved", [False, True])
@with_six_shards
async def test_a_client_can_cite_a_summary_of_any_shard(shop, is_moved):
    made = await condensed(shop)
    name, before = await moved_parent(shop, made) if is_moved else made.parents[0].record, await summaries(shop)
    parent = s.Parent(artifact=made.id, version=made.version)
    await shop.store(summary("digest", [], made.text, parent))
    assert await shop.ask("get_artifact", id=made.id) == made
    assert await summaries(shop) == before and await copies(shop, made) == 1
    erasure = await shop.erase(f"p{name[1:]}")
    assert [await shop.text(made.id), await shop.text("digest")] == [None, None]
    await shop.certificate(erasure)
    assert await comes_back_without(shop, "digest", word_of(name))
    [result] = (await shop.put(summary("late", [], made.text, parent))).results
    assert result.status == "stale_parent"


@pytest.mark.parametrize("text", [None, "a client's own"])
@with_six_shards
async def test_a_client_can_replace_or_delete_a_summary_of_any_shard(shop, text):
    made = await condensed(shop)
    await shop.store(record("other", "text"))
    await shop.store(
        replace(summary(made.id, ["other"], text), recipe=None) if text else s.Artifact(made.id, deleted=True)
    )
    assert await shop.text(made.id) == text
    assert await copies(shop, made) == 0


@pytest.mark.parametrize("ends_term", [False, True])
@with_six_shards
async def test_a_handover_that_is_cut_short_is_finished_unasked(shop, monkeypatch, ends_term):
    made, give_up = await condensed(shop), handover._give_up

    def fail(*_):
        raise handover.Unavailable("cut short")

    monkeypatch.setattr(handover, "_give_up", fail)
    assert not await shop.is_stored(summary("digest", [], "text", s.Parent(artifact=made.id, version=made.version)))
    assert await copies(shop, made) == 2
    if ends_term:
        await shop.fail_over(1)
    monkeypatch.setattr(handover, "_give_up", give_up)
    await asyncio.sleep(60)
    assert await copies(shop, made) == 1
    assert await shop.ask("get_artifact", id=made.id) == made


@with_six_shards
async def test_a_snapshot_from_before_a_handover_keeps_the_summary(shop):
    made = await condensed(shop)
    snapshot = await shop.snapshot()
    await shop.store(summary("digest", [], "text", s.Parent(artifact=made.id, version=made.version)))
    await shop.certificate(await shop.erase("nobody"))
    await shop.restore(snapshot)
    assert await shop.ask("get_artifact", id=made.id) == made


@pytest.mark.parametrize("is_moved", [False, True])
@with_six_shards
async def test_a_summary_follows_a_redaction_and_the_person_whom_that_adds(shop, is_moved):
    made = await condensed(shop)
    name = await moved_parent(shop, made) if is_moved else made.parents[0].record
    [result] = (await shop.put(replace(record(name, "clean", who="ada"), revision=1, redact=True))).results
    assert word_of(name) not in (await shop.text(made.id) or "")
    await shop.certificate(result.erasure)
    assert await comes_back_without(shop, made.id, word_of(name)) and "clean" in await shop.text(made.id)
    await shop.erase("ada")
    assert "clean" not in (await shop.text(made.id) or "")
