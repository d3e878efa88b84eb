"""An erasure treats her aliases as it would her ids, in what is rebuilt and in its remains, but bars no later post."""

import pytest
from msgspec.structs import replace

from efface.api import schemas as s
from efface.base.aliases import AliasDigests
from efface.server import erasing
from tests.simulation.lineage.test_artifact_subjects import anywhere, asker, is_traceless
from tests.simulation.lineage.test_kept_meta import keeping, meta_of
from tests.simulation.plain import record, summary
from tests.simulation.policies.test_holds import erase, hold, of, release
from tests.simulation.policies.test_request_matches import NUMBER, near_of
from tests.simulation.policies.test_requests import ADA, alias, erasure
from tests.simulation.scripted import simulated
from tests.simulation.world import PREVIOUS

META = {"requester": ADA, "queue": "billing"}
NAMES = f"profile/{ADA}", "calls/+442079460958", "profile/crm-7"


async def open_ticket(shop, ada):
    await shop.store(of("hers", ada, meta=META), of("reply", "agent", meta=META), of("note", "clerk", meta=META))
    await shop.store(keeping("digest", ["hers", "reply"], META))
    await shop.store(*(summary(name, ["hers", "reply"], "text") for name in NAMES))


async def what_is_shown(shop):
    return await meta_of(shop, "digest"), [name for name in NAMES if await shop.text(name)]


@pytest.mark.parametrize("way", ["id", "request", "deferral", "alias during deferral"])
@anywhere
@simulated(shards=2)
async def test_no_rebuild_shows_her_alias_however_she_is_erased(shop, is_remote, way):
    await open_ticket(shop, ada := await asker(shop, is_remote))
    await alias(shop, ada, *[ADA, NUMBER, "crm-7"] * (way != "alias during deferral"))
    snapshot = await shop.snapshot()
    if way == "request":
        await shop.ask("create_request", erasure(NUMBER))
    elif way == "id":
        preview = await shop.ask("preview", s.Preview([s.Target(subject=ada)]))
        lineage = await shop.ask("lineage", s.LineageQuery(subject=ada))
        assert preview.lost_artifacts == sorted(lineage.lost_artifacts) == sorted(NAMES)
    else:
        await shop.store(of("shared", "ann", ada))
        await hold(shop, *[ada] * (way != "deferral"))
        assert await erase(shop, ada) == [["LIT-1"]]
        if way == "deferral":
            assert await what_is_shown(shop) == ({"queue": "billing"}, [])
        else:
            await alias(shop, ada, ADA, NUMBER, "crm-7")
        await release(shop)
    await shop.certificate(await shop.erase(ada))
    assert await what_is_shown(shop) == ({"queue": "billing"}, [])
    assert await is_traceless(shop, "crm-7")
    await shop.store(of("reply", "agent", texts=["edited"], meta=META))
    assert await what_is_shown(shop) == ({"queue": "billing"}, [])
    await shop.restore(snapshot)
    await shop.settle()
    assert await what_is_shown(shop) == ({"queue": "billing"}, [])


@pytest.mark.parametrize("new_id", ["u2", ADA])
@simulated(nodes=1)
async def test_her_alias_bars_nothing_once_she_has_returned(shop, new_id):
    await open_ticket(shop, "u1")
    await alias(shop, "u1", ADA)
    await shop.store(summary(others := f"sent to {ADA}", ["reply", "note"], "text"))
    await shop.certificate(await shop.erase("u1"))
    await alias(shop, new_id, ADA)
    await shop.store(of("new", new_id, meta=META))
    await shop.store(keeping("digest", ["new", "reply"], META), summary(NAMES[0], ["new", "reply"], "text"))
    await shop.certificate(await shop.erase("agent"))
    assert (await meta_of(shop, "digest"), await shop.text(NAMES[0]), await shop.text(others)) == (META, "text", "text")


@pytest.mark.parametrize("way", ["id", "request", "request for an alias of 0.4.0"])
@simulated(nodes=1)
async def test_the_remains_have_what_mentions_any_of_her_addresses(shop, monkeypatch, way):
    await shop.store(record("hers", "text", who="u1"), record("both", f"{ADA} or {NUMBER}"))
    await shop.store(record("mail", f"write to {ADA}"), record("call", "ring 020 7946 0958"))
    with monkeypatch.context() as patched:
        if way.endswith("0.4.0"):
            patched.setattr(AliasDigests, "encode", lambda digests: digests.exact)
        await alias(shop, "u1", ADA, NUMBER)
    if way != "id":
        await shop.ask("create_request", erasure(ADA, NUMBER))
    await shop.certificate(its := await shop.erase("u1"))
    remains = await shop.ask("remains", id=its)
    assert (remains.mentions_count, remains.mentions) == (3, ["both", "call", "mail"])
    assert "3 other records hold" in await shop.ask("report", id=its)


@simulated(nodes=1)
async def test_aliases_that_do_not_fit_beside_the_erasure_are_logged_before_it(shop, monkeypatch):
    monkeypatch.setattr(erasing, "ALIASES_BYTES", 1)
    for who in (people := ["u1", "u2", "u3"]):
        await alias(shop, who, f"{who}@example.org")
        await shop.store(record(f"to {who}", f"write to {who}@example.org"))
    blocked = await shop.ask("erase", s.Erase([s.Target(subject=who) for who in people]))
    remains = [(await shop.ask("remains", id=each.id)).mentions for each in blocked.erasures]
    assert remains == [[f"to {who}"] for who in people]


@simulated(speaks=PREVIOUS)
async def test_erasures_and_requests_go_on_without_them_until_the_upgrade_is_finished(shop):
    await shop.store(of("hers", "u1", meta=META), of("his", "u2", meta=META), of("reply", "agent", meta=META))
    await alias(shop, "u1", ADA)
    await alias(shop, "u2", "ben@example.org")
    await shop.store(replace(keeping("digest", ["hers", "reply"], META), keep_meta=["queue"]))
    [its] = (await shop.ask("create_request", erasure())).erasures
    await shop.certificate(await shop.erase("u2"))
    assert ((await shop.ask("remains", id=its)).mentions, await meta_of(shop, "digest")) == (
        ["reply"],
        {"queue": "billing"},
    )


@simulated(shards=2)
async def test_an_alias_that_was_taken_from_her_during_a_deferral_is_not_near(shop):
    await shop.store(of("shared", "ann", "u1"), of("his", ADA))
    await alias(shop, "u1", ADA)
    await hold(shop)
    assert await erase(shop, "u1") == [["LIT-1"]]
    await alias(shop, "u1", "crm-7", revision=2)
    await release(shop)
    await shop.certificate(await shop.erase("u1"))
    assert await near_of(shop, "u1") == []
