"""Records that are about nobody."""

import pytest
from msgspec.structs import replace

from efface.api import schemas as s
from tests.simulation.clients import vector_of
from tests.simulation.folders import remains_on_disks
from tests.simulation.plain import record, summary
from tests.simulation.redactions import open_shop, result_of
from tests.simulation.scripted import reach, simulated
from tests.simulation.words import make_word
from tests.simulation.writes.test_following import deletion, get, note, patch, told

CANARY = make_word("t", 1)
anywhere = pytest.mark.parametrize("is_remote", [False, True])


def article(name, text, **fields):
    return s.Record(name, [], [s.Chunk(text, vector_of(text))], impersonal=True, **fields)


@simulated(shards=2)
async def test_articles_outlast_a_copy_a_spread_a_restore_and_the_erasure_of_those_beside_them(shop):
    names = [f"r{number:03}" for number in range(600)]
    await shop.store(
        *(article(name, "help") if at % 3 else record(name, "help", who="ada") for at, name in enumerate(names))
    )
    await shop.fail_over(shop.world.etcd.state.shards.index(shop.shards[0]))
    await shop.spread(2)
    await shop.restore(await shop.snapshot())

    async def whole_reply():
        reply = await shop.ask("search", s.Search(text="help", k=1000, filter=s.Filter(subject="ada")))
        return not reply.partial and reply

    hers = await reach("both shards to serve", whole_reply)
    assert sorted(hit.record for hit in hers.hits) == names[::3]
    await shop.certificate(await shop.erase("ada"))
    await shop.certificate(await shop.erase(record=names[1]))
    assert await shop.found("help") == sorted({*names[2:]} - {*names[::3]})
    assert (await get(shop, names[2])).subjects == []


@anywhere
@simulated(shards=2)
async def test_over_a_personal_record_it_keeps_the_subjects_and_only_a_redaction_drops_them(shop, is_remote):
    name = await open_shop(shop, is_remote)
    await shop.store(record(name, CANARY, who="ada", revision=1), record("plain", "hers", who="ada"))
    await shop.store(article(name, "edited", revision=2), article("plain", "edited"))
    assert (await get(shop, name)).subjects == ["ada"]
    await shop.certificate((await result_of(shop, article(name, "clean", revision=3, redact=True))).erasure)
    assert (await get(shop, name)).subjects == []
    await shop.certificate(await shop.erase("ada"))
    assert [await shop.text(name), await shop.text("plain")] == ["clean", None]


@anywhere
@pytest.mark.parametrize("how", ["write", "write and restore", "merge"])
@simulated(shards=2)
async def test_once_a_write_names_somebody_it_is_hers(shop, is_remote, how):
    name = await open_shop(shop, is_remote)
    await shop.store(article(name, CANARY))
    await shop.store(note("copy", CANARY, name))
    snapshot = await shop.snapshot()
    if how == "merge":
        await shop.erase("ada")
        erasure = (await result_of(shop, record(name, CANARY, who="ada", merge=True))).erasure
    else:
        await shop.store(record(name, CANARY, who="ada"))
        if how == "write and restore":
            await shop.restore(snapshot)
        erasure = await shop.erase("ada")
    await shop.certificate(erasure)
    assert not remains_on_disks(shop, CANARY)


@simulated(nodes=1)
async def test_its_marker_keeps_no_content(shop):
    await shop.store(article("r", "first", revision=1), record("other", "text", who="ada"))
    await shop.store(patch("r", chunks=[s.Chunk(CANARY)], meta={"note": CANARY}, revision=5))
    assert await told(shop, deletion("r", revision=3)) == ["stored"]
    await shop.certificate(await shop.erase("ada"))
    assert not remains_on_disks(shop, CANARY)
    await shop.store(article("r", "again", revision=4, meta={"note": "four"}))
    assert (await shop.text("r"), (await get(shop, "r")).meta) == ("again", {"note": "four"})


@simulated(nodes=1)
async def test_an_upsert_creates_one(shop):
    await shop.store(article("r", "text", patch=True, upsert=True))
    assert await shop.text("r") == "text"


@anywhere
@simulated(shards=2)
async def test_one_that_a_restore_has_lost_can_be_written_again(shop, is_remote):
    name = await open_shop(shop, is_remote)
    snapshot = await shop.snapshot()
    await shop.store(article(name, "help"))
    await shop.restore(snapshot)
    assert await told(shop, summary("digest", [name])) == ["unknown_parent"]
    await shop.store(article(name, "help"))
    await shop.store(replace(summary("digest", [name]), subjects=["ada"]))
    await shop.serve()
    assert await shop.text("digest") == "help"
