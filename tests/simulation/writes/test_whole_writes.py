"""A write that adds a person to a record is made whole or not at all, wherever it is cut."""

import asyncio
from unittest import mock

import pytest

from efface.api import limits
from efface.api import schemas as s
from efface.base.net import wire
from efface.base.tasks import attempt
from efface.bundle.stores.objects import ArchiveError
from efface.cluster.control import commands as c
from tests.set_up import need
from tests.simulation.archive import words_in_snapshots
from tests.simulation.bundling import Backup
from tests.simulation.folders import remains_on_disks, restore_folders
from tests.simulation.plain import record
from tests.simulation.scenarios import NEVER_S, delay, is_a
from tests.simulation.scripted import losing_writes, reach, simulated, within
from tests.simulation.words import make_word

CANARY = make_word("t", 1)


def logs_subjects(call) -> bool:
    return is_a(call, "Propose") and any(isinstance(command, c.LogSubjects) for command in call.commands)


def hold_subjects(shop, for_s: float = NEVER_S) -> None:
    delay(shop.clients, for_s, lambda _, __, call: logs_subjects(call))


async def begin(shop, *records: s.Record, seen: str | None = None) -> asyncio.Task:
    writing = shop.world.spawn(attempt(shop.once("write_records", s.WriteRecords(list(records), seen))))
    await asyncio.sleep(0.5)
    return writing


def bundle_away(shop):
    return mock.patch.object(shop.bundle, "replace", side_effect=ArchiveError("it is away"))


async def restore(shop, snapshot):
    await shop.restore(snapshot)


async def give_up(shop, _):
    shop.lose(*shop.shards[0].holders)
    await shop.give_up_first_shard()


@pytest.mark.parametrize("cut", ["one member", "all members", "the log"])
@simulated()
async def test_a_get_lists_the_person_whose_erasure_takes_the_record(shop, cut):
    first = await shop.put(record("ticket", "ann asks", who="ann"), seen="")
    [shard] = shop.shards
    slow = [node for node in shard.members if node != shard.primary][: 1 if cut == "one member" else None]
    if cut == "the log":
        hold_subjects(shop)
    else:
        delay(shop.clients, NEVER_S, lambda _, to, call: to.node in slow and is_a(call, "Replicate"))
    await begin(shop.through(shard.primary), record("ticket", "bob answers", who="bob"), seen=first.seen)
    assert (await shop.text("ticket"), await shop.found("answers")) == ("ann asks", [])
    shop.world.wires.taps.clear()
    await shop.fail_over(0)
    await shop.store(record("other", "a write, which the new primary takes only afterwards"))

    text, listed = await shop.text("ticket"), (await shop.ask("get_record", id="ticket")).subjects
    [erasure] = (await shop.ask("erase", s.Erase([s.Target(subject="bob")]))).erasures
    assert erasure.found == ("bob" in listed) == (text == "bob answers")
    assert erasure.found or cut == "all members"


@simulated()
async def test_a_write_that_the_log_does_not_take_holds_up_no_other_record_and_is_finished_later(shop):
    await shop.store(record("r", "plain", who="ann"), record("other", "text"))
    hold_subjects(shop)
    writing = await begin(shop, record("r", "secret", who="bob"), record("beside", "text"))
    began_s = shop.world.loop.now_s
    assert await shop.is_stored(record("other", "edited"))
    assert shop.world.loop.now_s < began_s + 0.5
    assert [result.status for result in (await writing).results] == ["unavailable", "stored"]
    assert not await shop.is_stored(record("r", "later", who="ann"))
    assert await shop.text("r") == "plain"
    shop.world.wires.taps.clear()
    assert await within(30, lambda: shop.has_text("r", "secret"))


@simulated()
async def test_a_later_write_lands_after_one_that_waits_for_the_log(shop):
    await shop.store(record("r", "plain", who="ann"))
    hold_subjects(shop, 1)
    writing = await begin(shop, record("r", "first", who="bob"), record("r", "second", who="cat"))
    await shop.store(record("r", "third", who="ann"))
    versions = [result.version for result in (await writing).results]
    stored = await shop.ask("get_record", id="r")
    assert (stored.subjects, stored.chunks[0].text) == (["ann", "bob", "cat"], "third")
    assert versions[0] < versions[1] < stored.version


@simulated()
async def test_a_vector_that_comes_between_the_halves_is_kept(shop):
    await shop.store(record("r", "kept", who="ann", embedded=False))
    [job] = await reach("a job", shop.lease)
    hold_subjects(shop, 2)
    writing = await begin(shop, record("r", "kept", "added", who="bob", embedded=False))
    need(await shop.complete(job) == ["stored"], "a result between the halves")
    assert (await writing).results[0].status == "stored"
    assert await shop.embedded() == {"kept"}
    assert [given.text for job in await reach("a job", shop.lease) for given in job.inputs] == ["added"]


@pytest.mark.parametrize("then", ["its snapshot is purged", "the cluster is lost"])
@simulated()
async def test_an_erasure_between_the_halves_takes_the_record_for_good(shop, then):
    await shop.store(record("r", CANARY, who="ann"), record("other", "text"))
    snapshot = await shop.snapshot()
    async with shop.purges_held():
        hold_subjects(shop, 1)
        writing = await begin(shop, record("r", "secret", who="bob"))
        erasure = await shop.erase("bob")
        assert (await writing).results[0].status == "stored"
        assert await shop.text("r") is None
    if then == "its snapshot is purged":
        await shop.certificate(erasure)
        assert CANARY not in await words_in_snapshots(shop.world, unshown=True)
    await shop.restore(snapshot)
    await reach("the other record to be back", lambda: shop.has_text("other", "text"))
    assert await shop.text("r") is None


@losing_writes()
@pytest.mark.parametrize(("loss", "nodes"), [(restore, 3), (give_up, 9)])
def test_no_loss_gives_a_record_the_person_of_a_write_that_had_no_effect(loss, nodes):
    @simulated(nodes=nodes, evict_after_s=5.0 if loss is give_up else 3600.0)
    async def run(shop):
        await shop.store(record("r", "plain", who="ann"))
        snapshot = await shop.snapshot()
        with bundle_away(shop):
            need(not await shop.is_stored(record("r", "secret", who="bob")), "a write that fails")
            await asyncio.sleep(20)
        await shop.settle()
        await asyncio.sleep(5)
        is_made = bool((await shop.ask("lineage", s.LineageQuery(subject="bob"))).records)
        assert is_made == await shop.has_text("r", "secret")
        await loss(shop, snapshot)
        await reach("the record to be back", lambda: shop.has_text("r", "plain"))
        await shop.certificate(await shop.erase("bob"))
        assert await shop.found("plain") == ([] if is_made else ["r"])

    run()


@simulated()
async def test_no_write_of_the_record_is_acknowledged_until_the_bundle_has_its_new_subject(shop):
    both = s.Record("r", ["ann", "bob"], [s.Chunk("secret")])
    await shop.store(record("r", "plain", who="ann"), record("old", "first", who="cat"))
    await shop.store(s.Record("old", ["cat", "dan"], [s.Chunk("first")]))
    with bundle_away(shop):
        assert not await shop.is_stored(both)
        results = (await shop.put(both, s.Record("old", ["cat", "dan"], [s.Chunk("edited")]))).results
        assert [result.status for result in results] == ["unavailable", "stored"]
    await shop.store(both)


@simulated()
async def test_a_bundle_that_takes_seven_seconds_stops_no_such_write(shop):
    await shop.store(record("r", "plain", who="ann"))
    replace = shop.bundle.replace

    async def slowly(*arguments):
        await asyncio.sleep(7)
        return await replace(*arguments)

    with mock.patch.object(shop.bundle, "replace", slowly):
        assert await within(120, lambda: shop.is_stored(record("r", "secret", who="bob")))


@simulated(shards=2)
async def test_a_spread_moves_no_half_of_a_write(shop):
    names = [f"r{number}" for number in range(20)]
    await shop.store(*(record(name, "plain", who="ann") for name in names))
    hold_subjects(shop)
    await begin(shop, *(record(name, "secret", who="bob") for name in names))
    await shop.ask("put_tenant", s.TenantSettings(2))
    await asyncio.sleep(3)
    shop.world.wires.taps.clear()
    await shop.spread(2)
    assert await shop.found("secret") == sorted(names)
    await shop.erase("bob")
    assert await shop.found("secret") == await shop.found("plain") == []


@simulated()
async def test_a_write_that_was_stored_before_a_failover_and_an_erasure_is_not_called_refused(shop):
    await shop.store(record("first", "text"))
    [shard] = shop.shards
    slow, other = [node for node in shard.members if node != shard.primary]
    delay(shop.clients, NEVER_S, lambda _, to, call: to.node == slow and is_a(call, "Replicate"))
    writing = await begin(shop.through(other), record("ticket", "text", who="ada"))
    erasure = await shop.erase("ada")
    shop.world.wires.taps.clear()
    await shop.fail_over(0)
    need((await shop.certificate(erasure))["records"] == 1, "a write that was stored")
    [result] = (await writing).results
    assert (result.status, result.doubt) == ("unavailable", "unanswered")


@simulated()
async def test_the_largest_record_gains_a_subject_together_with_the_largest_new_content(shop, monkeypatch):
    """Its first half holds both contents, and must fit a frame. The frame and the limits are scaled down alike."""
    times = 64
    monkeypatch.setattr(wire, "MAX_FRAME_BYTES", wire.MAX_FRAME_BYTES // times)
    chunks, vector = limits.CHUNKS // times, [1.0] * limits.DIMENSIONS

    def largest(letter: str) -> s.Record:
        subjects = [str(n).rjust(limits.ID_BYTES, letter) for n in range(limits.SUBJECTS_IN_ALL // times // 2)]
        chunk = s.Chunk(letter * (limits.RECORD_TEXT_BYTES // limits.CHUNKS), vector)
        return s.Record("r", subjects, [chunk] * chunks, [letter * limits.PHRASE_BYTES] * (limits.PHRASES // times))

    await shop.store(largest("a"))
    assert await shop.is_stored(largest("b"))
    assert await shop.other("neighbour").is_stored(s.Record("r", ["ann"]))


@pytest.mark.parametrize("source", ["a snapshot", "the folders"])
@simulated(encrypt=False)
async def test_no_read_shows_a_draft_and_a_restore_finishes_it_and_an_erasure_leaves_none_of_it(shop, source):
    await shop.store(record("r", "plain", who="ann", embedded=False))
    hold_subjects(shop)
    await begin(shop, record("r", CANARY, who="bob", embedded=False, suggest=[CANARY], meta={"note": CANARY}))
    reads = {"search": s.Search(text=CANARY), "scan": s.Scan(), "suggest": s.Suggest()}
    shown = [await shop.ask(name, request) for name, request in reads.items()]
    assert CANARY not in repr([shown, await shop.ask("get_record", id="r"), await reach("a job", shop.lease)])
    snapshot, backup = await shop.snapshot(), Backup(shop.world)
    need(CANARY in await words_in_snapshots(shop.world, unshown=True), "a snapshot of the first half")
    shop.world.wires.taps.clear()
    await (shop.restore(snapshot) if source == "a snapshot" else restore_folders(shop, backup))
    assert await within(60, lambda: shop.has_text("r", CANARY))
    assert (await shop.ask("get_record", id="r")).subjects == ["ann", "bob"]
    await shop.certificate(await shop.erase("bob"))
    assert not remains_on_disks(shop, CANARY)
    assert CANARY not in await words_in_snapshots(shop.world, unshown=True)
