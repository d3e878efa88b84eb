"""An artifact's `meta` is filtered by, outlasts the rebuild after an edit, and goes when an ancestor is erased."""

import msgspec
import pytest
from msgspec.structs import replace

from efface.api import schemas as s
from tests.simulation.archive import words_in_snapshots
from tests.simulation.bundling import Backup
from tests.simulation.folders import remains_on_disks, restore_folders
from tests.simulation.plain import record, summary
from tests.simulation.redactions import open_shop, result_of
from tests.simulation.scripted import reach, simulated
from tests.simulation.words import make_word

ADA = "ada@example.com"
META = {"team": "billing", "day": "2026-05-01"}
CANARY = make_word("t", 1)
ABOUT_ADA = {"customer": ADA, "note": CANARY}


def with_meta(name, records, meta):
    return replace(summary(name, records, "kept"), meta=meta)


async def metas(shop, **conditions):
    request = s.Search(text="kept", with_meta=True, filter=s.Filter(meta=conditions))
    return {hit.record or hit.artifact: hit.meta for hit in (await shop.ask("search", request)).hits}


@simulated()
async def test_filters_test_it_and_the_rebuild_after_an_edit_keeps_it(shop):
    await shop.store(record("hers", "secret", who=ADA), record("his", "kept", meta={"team": "sales"}))
    await shop.store(with_meta("digest", ["hers", "his"], META))
    await shop.certificate(await shop.erase("a stranger"))
    await shop.store(record("hers", "edited", who=ADA))
    await shop.fail_over(0)
    await shop.work(10)
    assert await shop.text("digest") == "edited + kept"
    assert (await shop.ask("get_artifact", id="digest")).meta == META
    assert await metas(shop, team="billing") == await metas(shop, day={"$gte": "2026"}) == {"digest": META}
    assert await metas(shop, team={"$ne": "billing"}) == {"his": {"team": "sales"}}


@pytest.mark.parametrize("is_remote", [False, True])
@pytest.mark.parametrize("by", ["subject", "record"])
@simulated(shards=2)
async def test_no_descendant_keeps_her_words_in_its_meta(shop, by, is_remote):
    hers = await open_shop(shop, is_remote)
    await shop.store(record(hers, CANARY, who="u17"), record("his", "kept"))
    await shop.store(with_meta("apart", ["his"], META))
    parent = s.Parent(hers)
    for name, text in ("day", "kept"), ("week", "kept"), ("unbuilt", None):
        posted = await result_of(shop, replace(summary(name, ["his"], text, parent), meta={"headline": CANARY}))
        parent = text and s.Parent(artifact=name, version=posted.version)
    snapshot = await shop.snapshot()
    await shop.certificate(await (shop.erase("u17") if by == "subject" else shop.erase(record=hers)))
    assert not remains_on_disks(shop, CANARY)
    assert CANARY not in await words_in_snapshots(shop.world, unshown=True)
    left = {"his": {}, "apart": META, "day": None, "week": None, "unbuilt": None}
    await shop.serve()
    assert await metas(shop, nothing={"$exists": False}) == left
    await shop.restore(snapshot)
    await shop.serve()
    assert await metas(shop, nothing={"$exists": False}) == left


@simulated(purge_interval_s=600.0)
async def test_a_build_that_comes_before_the_purge_drops_it_too(shop):
    await shop.store(record("hers", CANARY, who="u17"), record("his", "kept"))
    await shop.store(with_meta("digest", ["hers", "his"], {"headline": CANARY}))
    async with shop.purges_held():
        erasure = await shop.erase("u17")
        assert await shop.complete(*await reach("a build", shop.lease)) == ["stored"]
        assert (await shop.status_after(0, erasure)).state == "blocked"
        assert await metas(shop, nothing={"$exists": False}) == {"his": {}, "digest": None}


@simulated(nodes=1)
async def test_a_post_that_changes_only_meta_is_no_repeat(shop):
    await shop.store(record("his", "kept"))
    posts = [with_meta("digest", ["his"], meta) for meta in (META, META, {"team": "sales"})]
    first, again, changed = [(await shop.put(post)).results[0].version for post in posts]
    assert first == again < changed
    assert await metas(shop, team={"$exists": True}) == {"digest": {"team": "sales"}}


@pytest.mark.parametrize(("who", "meta"), [(ADA, {"about": [f"Ada <{ADA.upper()}>"]}), ("u17", {"customer": "u17"})])
@simulated(nodes=1)
async def test_meta_that_names_the_erased_person_is_neither_kept_nor_posted_again(shop, who, meta):
    await shop.store(record("hers", "secret", who=who), record("his", "kept"))
    await shop.store(with_meta("digest", ["hers", "his"], meta))
    assert (await shop.ask("preview", s.Preview([s.Target(subject=who)]))).lost_artifacts == []
    await shop.certificate(await shop.erase(who))
    await shop.serve()
    assert await metas(shop, nothing={"$exists": False}) == {"his": {}, "digest": None}
    assert (await shop.put(with_meta("digest", ["his"], meta))).results[0].status == "erased"
    await shop.store(with_meta("digest", ["his"], META))


@pytest.mark.parametrize("fields", [{"meta": {"long": "x" * 5000}}, {"meta": []}, {"meta": META, "deleted": True}])
def test_bad_meta_is_refused_by_name(fields):
    whole = {} if "deleted" in fields else {"kind": "note", "parents": [{"record": "a"}], "text": "a"}
    with pytest.raises(msgspec.ValidationError, match="meta"):
        msgspec.convert({"id": "a", **whole, **fields}, s.Artifact)


@simulated()
async def test_a_restore_keeps_it_and_the_language_but_not_one_that_names_somebody_erased_since(shop):
    await shop.ask("put_tenant", s.TenantSettings(language="english"))
    await shop.store(record("hers", "secret", who=ADA), record("his", "kept refunded"))
    await shop.store(with_meta("digest", ["his"], META), with_meta("about her", ["hers", "his"], {"team": ADA}))
    snapshot = await shop.snapshot()
    await shop.certificate(await shop.erase(ADA))
    await shop.restore(snapshot)
    await shop.serve()
    assert await metas(shop, team={"$exists": True}) == {"digest": META}
    assert "his" in await shop.found("refunds")


@pytest.mark.parametrize("encrypt", [True, False])
@pytest.mark.parametrize("is_reposted", [True, False])
@pytest.mark.parametrize("saved_as", ["built", "queued", "stub", "folders"])
def test_no_snapshot_or_stub_keeps_meta_that_names_the_erased_person(saved_as, is_reposted, encrypt):
    @simulated(encrypt=encrypt)
    async def run(shop):
        await shop.store(record("hers", "secret", who=ADA), record("his", "kept"), record("third", "other"))
        digest = summary("digest", ["hers", "his", "third"], None if saved_as == "queued" else "kept")
        await shop.put(replace(digest, meta=ABOUT_ADA))
        await shop.store(with_meta("plain", ["hers", "his"], META))
        if saved_as == "stub":
            await shop.certificate(await shop.erase("of third"))
        if saved_as == "folders":
            await restore_folders(shop, Backup(shop.world))
        snapshot = await shop.snapshot()
        assert (CANARY in await words_in_snapshots(shop.world)) == (saved_as != "stub")  # any erasure takes `meta`
        if is_reposted:
            await shop.store(with_meta("digest", ["hers", "his"], META))
        await shop.certificate(await shop.erase(ADA))
        assert not remains_on_disks(shop, CANARY)
        assert CANARY not in await words_in_snapshots(shop.world, unshown=True)
        await shop.restore(snapshot)
        await shop.serve()
        assert await metas(shop, nothing={"$exists": False}) == {"his": {}, "plain": None, "digest": None}

    run()


@pytest.mark.parametrize("encrypt", [True, False])
@pytest.mark.parametrize("parents_now", [["hers", "his"], ["his"]])
@pytest.mark.parametrize("saved_as", ["built", "queued", "stub", "rolled up", "folders"])
def test_no_snapshot_keeps_earlier_meta_that_tells_of_her_only_by_name(saved_as, parents_now, encrypt):
    @simulated(encrypt=encrypt)
    async def run(shop):
        await shop.store(record("hers", "secret", who="u17"), record("his", "kept"), record("third", "other"))
        version = (await shop.put(with_meta("plain", ["hers", "his"], META))).results[0].version
        digest = summary("digest", ["hers", "his", "third"], None if saved_as == "queued" else "kept")
        if saved_as == "rolled up":
            digest = replace(digest, parents=[s.Parent(artifact="plain", version=version)])
        await shop.store(replace(digest, meta={"customer": f"Ada {CANARY}"}))
        if saved_as == "stub":
            await shop.certificate(await shop.erase("of third"))
        if saved_as == "folders":
            await restore_folders(shop, Backup(shop.world))
        snapshot = await shop.snapshot()
        assert (CANARY in await words_in_snapshots(shop.world)) == (saved_as != "stub")  # any erasure takes `meta`
        await shop.store(with_meta("digest", parents_now, META))
        await shop.certificate(await shop.erase("u17"))
        assert not remains_on_disks(shop, CANARY)
        assert CANARY not in await words_in_snapshots(shop.world, unshown=True)
        await shop.restore(snapshot)
        await shop.serve()
        assert await metas(shop, nothing={"$exists": False}) == {"his": {}, "plain": None, "digest": None}

    run()


@simulated()
async def test_no_snapshot_keeps_her_records_earlier_meta_or_an_artifacts_earlier_text(shop):
    await shop.store(record("hers", "secret", who=ADA, meta=ABOUT_ADA), record("his", "kept"))
    await shop.store(summary("digest", ["hers", "his"], CANARY))
    await shop.snapshot()
    await shop.store(record("hers", "secret", who=ADA))
    await shop.store(summary("digest", ["his"], "kept"))
    await shop.certificate(await shop.erase(ADA))
    assert CANARY not in await words_in_snapshots(shop.world, unshown=True)


@simulated()
async def test_one_that_only_mentions_her_stays_in_a_snapshot_as_it_does_in_the_cluster(shop):
    await shop.store(record("hers", "secret", who=ADA), record("his", "kept"))
    await shop.store(with_meta("digest", ["his"], ABOUT_ADA))
    snapshot = await shop.snapshot()
    await shop.certificate(await shop.erase(ADA))
    await shop.restore(snapshot)
    assert await metas(shop, customer=ADA) == {"digest": ABOUT_ADA}
