"""Whatever a reader was shown lasts. Until a change is committed, every read shows what was there before it."""

import asyncio

import pytest

from efface.api import outside as o
from efface.api import schemas as s
from efface.base.tasks import attempt
from tests.set_up import need
from tests.simulation.plain import Plain, record, summary
from tests.simulation.scenarios import NEVER_S, delay, is_a
from tests.simulation.scripted import reach, simulated, within

CHANGES = {
    "creation": record("new", "refund asked", who="ann", suggest=["refund asked"]),
    "update": record("ticket", "refund granted", "more", who="ann", suggest=["refund granted"], revision=2),
    "patch": s.Record("ticket", meta={"state": "closed"}, patch=True),
    "deletion": s.Record("ticket", deleted=True),
    "revival": record("gone", "refund again", who="ann"),
    "redaction": record("ticket", "refund", who="ann", revision=2, redact=True),
    "subject": record("ticket", "refund shared", who="ben"),
    "new artifact": summary("second", ["ticket"], "refund second"),
    "artifact": summary("note", ["other"], "refund noted anew"),
    "recipe": summary("note", ["other"]),
    "artifact's deletion": s.Artifact("note", deleted=True),
}
each_change = pytest.mark.parametrize("change", CHANGES.values(), ids=CHANGES)


async def fill(shop):
    ticket = record("ticket", "refund pending", who="ann", suggest=["refund pending"], revision=1)
    await shop.store(ticket, record("other", "refund other"), record("gone", "text", who="ann"))
    await shop.store(s.Record("gone", deleted=True))
    await shop.store(summary("note", ["ticket"], "refund noted"))
    note = s.Parent(artifact="note", version=(await shop.ask("get_artifact", id="note")).version)
    await shop.store(s.Artifact("digest", "digest", [note], text="refund digest"))


async def shown(shop):
    hits = await shop.once("search", s.Search(text="refund", with_meta=True))
    return {
        "records": [await shop.once("get_record", id=name) for name in ("ticket", "new", "gone")],
        "artifacts": [await shop.once("get_artifact", id=name) for name in ("note", "second", "digest")],
        "search": (hits.partial, sorted((hit.text, str(hit.meta)) for hit in hits.hits)),
        "scan": (await shop.once("scan", s.Scan())).records,
        "suggest": await shop.once("suggest", s.Suggest("ref")),
        "counts": await shop.once("list_tenants"),
    }


async def preview(shop):
    return await attempt(shop.once("preview", s.Preview([s.Target("ann")])))


def hold_back(shop, nodes, seconds=NEVER_S):
    delay(shop.clients, seconds, lambda _, to, call: to.node in nodes and is_a(call, "Replicate") and call.changes)


def members(shop):
    """The primary comes first."""
    return sorted(shop.shards[0].members, key=lambda node: node != shop.shards[0].primary)


async def begin(shop, *changes):
    for change in changes:
        shop.world.spawn(shop.through(members(shop)[0]).is_stored(change))
        await asyncio.sleep(0.1)


@each_change
@simulated(nodes=5)
async def test_no_replica_shows_a_change_that_is_then_lost(shop, change):
    await fill(shop)
    (*holding, heir), before, reached = members(shop), await shown(shop), await preview(shop)
    hold_back(shop, [heir])
    await begin(shop, change)
    previews = [shop.world.spawn(preview(shop.through(node))) for node in holding]
    await asyncio.sleep(0.5)  # for as long as a search is cached
    assert await asyncio.gather(*(shown(shop.through(node)) for node in holding)) == [before] * 2
    shop.lose(*holding)
    shop.world.wires.taps.clear()
    assert all(each.result() in (None, reached) for each in previews if each.done())
    await shop.other("neighbour").store(record("any", "the shard takes writes again"))
    assert await shown(shop) | {"counts": None} == before | {"counts": None}


@each_change
@simulated()
async def test_every_replica_shows_a_change_once_it_is_acknowledged(shop, change):
    await fill(shop)
    before = await shown(shop)
    await asyncio.sleep(0.5)  # for as long as a search is cached
    delay(shop.clients, 0.6, lambda _, __, call: is_a(call, "Confirm"))
    await shop.store(change)
    first, *others = await asyncio.gather(*(shown(shop.through(node)) for node in members(shop)))
    assert first != before and others == [first] * 2


@each_change
@simulated(nodes=2)
async def test_reads_go_on_while_a_change_cannot_be_committed(shop, change):
    """For longer than it takes a sweep to overwrite replaced versions."""
    await fill(shop)
    need(members(shop) == ["n1", "n2"], "the voter as the primary")
    before = await shown(shop)
    shop.world.machines["n2"].kill()
    await begin(shop, change)
    await asyncio.sleep(130)
    assert await shown(shop) == before and await preview(shop)
    shop.world.machines["n2"].start()
    await shop.settle()
    await shop.store(record("other", "refund other"))
    assert await shown(shop) != before


@simulated()
async def test_an_acknowledged_update_is_shown_while_the_next_is_not(shop):
    await fill(shop)
    hold_back(shop, members(shop), 0.8)
    first = shop.world.spawn(shop.store(record("ticket", "first", who="ann")))
    await asyncio.sleep(0.3)
    await begin(shop, record("ticket", "second", who="ann"))
    await first
    for node in map(shop.through, members(shop)):
        assert (await node.text("ticket"), await node.found("first")) == ("first", ["ticket"])


@pytest.mark.parametrize("hers", ["is shown", "is held"])
@simulated()
async def test_an_erasure_reaches_the_versions_of_an_artifact_that_an_uncommitted_one_replaces(shop, hers):
    await fill(shop)
    of_ann, of_another = summary("memo", ["ticket"], "zanzibar"), summary("memo", ["other"], "clean")
    await shop.store(of_ann if hers == "is shown" else summary("memo", ["other"], "early"))
    hold_back(shop, members(shop), 0.9)
    await begin(shop, *([of_another] if hers == "is shown" else [of_ann, of_another]))
    erasure = await shop.erase("ann")

    async def leaks():
        nodes = list(map(shop.through, members(shop)))
        return any([await node.found("zanzibar") or await node.has_text("memo", "zanzibar") for node in nodes])

    assert not await within(3, leaks, 0.05)
    await shop.certificate(erasure)
    assert await shop.found("clean") == ["memo"]


@pytest.mark.parametrize("recipe", ["embed", "summary"])
@simulated()
async def test_no_worker_gets_an_input_that_is_not_committed(shop, recipe):
    await fill(shop)
    await shop.store(summary("due", ["ticket"]))
    await asyncio.sleep(5)
    hold_back(shop, members(shop), 0.9)
    await begin(shop, record("ticket", "refund granted", who="ann", embedded=recipe != "embed"))
    leasing = shop.world.spawn(reach("a job", lambda: shop.lease(recipe), 0.05))
    await asyncio.sleep(0.6)
    assert not leasing.done()
    assert [given.text for job in await leasing for given in job.inputs if given.record] == ["refund granted"]


@pytest.mark.parametrize("change", ["creation", "update"])
@simulated(nodes=5)
async def test_a_backup_does_not_show_what_a_restarted_primary_has_copied_to_it_alone(shop, change):
    await fill(shop)
    (primary, backup, last), before = members(shop), await shown(shop)
    hold_back(shop, [backup, last])
    await begin(shop, CHANGES[change])
    shop.world.machines[primary].kill()
    shop.world.wires.taps.clear()
    hold_back(shop, [last])
    copies = []
    shop.world.wires.taps.append(lambda _, __, call: copies.extend(call.changes) if is_a(call, "Replicate") else None)
    shop.world.machines[primary].start()
    await reach("the copy", lambda: any(each.items for each in copies), 0.05)
    await asyncio.sleep(0.6)
    need(members(shop) == [primary, backup, last], "the same members")
    assert await shown(shop.through(backup)) == before


@simulated()
async def test_an_outside_row_passes_until_its_records_deletion_is_committed(shop):
    await shop.ask("put_custodian", o.Coverage([shop.name]), id="table")
    [result] = (await shop.put(record("ticket", "text"))).results
    hold_back(shop, members(shop), 0.9)
    await begin(shop, s.Record("ticket", deleted=True))
    primary, keys = shop.through(members(shop)[0]), o.RowKeys([result.key])
    assert (await primary.once("gate", keys)).allow == [True]
    await shop.store(s.Record("ticket", deleted=True))
    assert (await primary.once("gate", keys)).allow == [False]


@simulated(nodes=2, shards=2)
async def test_of_two_nodes_the_survivor_shows_what_its_dead_primary_has_shown(shop):
    await shop.spread(2)
    [led] = [number for number, shard in enumerate(shop.world.etcd.state.shards) if shard.primary == "n2"]
    name = Plain(shop.clients, shop.name).named_in(led)
    await shop.store(record(name, "pending"))
    delay(shop.clients, NEVER_S, lambda _, __, call: is_a(call, "Confirm"))
    await begin(shop, record(name, "granted"))
    need(await shop.through("n2").has_text(name, "granted"), "the primary to show the update")
    shop.world.machines["n2"].kill()
    assert await within(30, lambda: shop.has_text(name, "granted"))


@simulated(nodes=5)
async def test_a_write_that_cannot_be_committed_keeps_nobody_from_being_erased(shop):
    await fill(shop)
    hold_back(shop, shop.world.machines)
    await begin(shop, CHANGES["update"])
    shop.lose(*members(shop)[1:])
    await asyncio.sleep(10)
    assert await preview(shop)
    async with asyncio.timeout(1):
        assert (await shop.once("near", s.Preview([s.Target("Ann")]))).near == [["ann"]]


@simulated()
async def test_no_whole_search_misses_the_version_before_a_change_when_the_language_changes(shop):
    async def misses():
        hits = await attempt(shop.once("search", s.Search(text="pending")))
        return hits and not (hits.partial or hits.hits)

    await fill(shop)
    hold_back(shop, members(shop)[1:], 3)
    await begin(shop, CHANGES["patch"])
    await shop.ask("put_tenant", s.TenantSettings(language="english"))
    assert not await within(10, misses)
    assert await shop.found("pends") == ["ticket"]
