"""The traces of models/redactions.py that need a redaction to be stopped half-way. test_redaction.py has the rest."""

import asyncio
from functools import partial

import apsw
import pytest

from efface.api import schemas as s
from efface.base.tasks import attempt
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.local_log import LocalLog
from efface.cluster.control.redactions import Redactions
from tests.simulation.archive import words_in_snapshots
from tests.simulation.bundling import Backup, bundle_away
from tests.simulation.folders import remains_on_disks, restore_folders
from tests.simulation.plain import summary
from tests.simulation.redactions import CARD, first_version, open_shop, redact, redacted, result_of, ticket
from tests.simulation.scripted import simulated
from tests.simulation.words import make_word

CLEAN = make_word("t", 2)

layouts = pytest.mark.parametrize("is_remote", [False, True])
stages = pytest.mark.parametrize("stage", ["unlinked", "linked", "staged"])


class Stopped:
    """One try of a redaction, which stands still at a stage until it is let go."""

    def __init__(self, shop, name, stage):
        self._reached, self._go = asyncio.Event(), asyncio.Event()
        propose = StateFollower.propose

        async def stop_at(here):
            if here == stage and not self._reached.is_set():
                self._reached.set()
                await self._go.wait()

        async def stopping(follower, *commands, **term):
            kind = type(commands[0]) if commands else None
            if kind is c.Redact:
                self.lose_link = partial(propose, follower, commands[-1])
            await stop_at({c.LinkSubjects: "unlinked", c.Redact: "staged"}.get(kind))
            position = await propose(follower, *commands, **term)
            await stop_at({c.LinkSubjects: "linked", c.Redact: "logged"}.get(kind))
            return position

        StateFollower.propose = stopping
        self._call = shop.world.spawn(attempt(shop.once("write_records", s.WriteRecords([redacted(name, CLEAN)]))))

    def __await__(self):
        yield from self._reached.wait().__await__()
        return self

    async def let_go(self):
        self._go.set()
        return (await self._call).results[0]


async def stop_half_way(shop, is_remote, stage):
    name = await open_shop(shop, is_remote)
    await shop.store(first_version(name))
    await shop.store(summary("digest", [name], CARD))
    return name, await Stopped(shop, name, stage)


@layouts
@simulated(shards=2)
async def test_a_staged_version_is_seen_by_no_read(shop, is_remote):
    name, stopped = await stop_half_way(shop, is_remote, "staged")
    await asyncio.sleep(3)  # long enough for the first shard to try to settle the link
    assert (await shop.text(name), await shop.found(CLEAN)) == (CARD, [])
    assert [each.revision for each in (await shop.ask("scan", s.Scan())).records] == [1]
    assert [each.text for each in (await shop.ask("suggest", s.Suggest("qz"))).suggestions] == [CARD]
    assert (await shop.ask("list_tenants", s.Page())).tenants[0].records == 1
    assert (await stopped.let_go()).status == "stored"
    assert (await shop.found(CARD), await shop.found(CLEAN)) == ([], [name])


@layouts
@stages
@simulated(shards=2)
async def test_it_holds_up_no_other_record_and_keeps_its_link_while_it_waits(shop, is_remote, stage):
    name, stopped = await stop_half_way(shop, is_remote, stage)
    await asyncio.sleep(3)
    assert await shop.is_stored(*(ticket(f"other {number}", "kept", 1, "bob") for number in range(20)))
    assert ((await stopped.let_go()).status, await shop.text(name)) == ("stored", CLEAN)


@layouts
@stages
@pytest.mark.parametrize("target", ["wrong", "ann", "id"])
@simulated(shards=2)
async def test_an_erasure_that_comes_first_takes_both_versions(shop, is_remote, stage, target):
    name, stopped = await stop_half_way(shop, is_remote, stage)
    await shop.certificate(await (shop.erase(record=name) if target == "id" else shop.erase(target)))
    assert not remains_on_disks(shop, CARD, CLEAN)
    assert (await stopped.let_go()).status == "erased"
    assert (await result_of(shop, redacted(name, CLEAN))).status == "erased"
    await shop.settle()
    assert (await shop.text(name), remains_on_disks(shop, CARD, CLEAN)) == (None, False)


@layouts
@simulated(shards=2)
async def test_one_that_was_shown_before_an_erasure_is_not_called_refused(shop, is_remote):
    name, stopped = await stop_half_way(shop, is_remote, "logged")
    assert await shop.text(name) == CLEAN
    erasure = await shop.erase("ann")
    result = await stopped.let_go()
    assert (result.status, await shop.text(name)) == ("stored", None)
    for each in result.erasure, erasure:
        await shop.certificate(each)
    assert not remains_on_disks(shop, CARD, CLEAN)


@layouts
@pytest.mark.parametrize("stage", ["unlinked", "linked"])
@simulated(shards=2)
async def test_one_that_would_add_a_person_who_is_erased_meanwhile_can_be_made_without_her(shop, is_remote, stage):
    name, stopped = await stop_half_way(shop, is_remote, stage)
    await shop.erase("right")
    assert await stopped.let_go() == s.WriteResult(name, "has_erased_subject")
    (without := redacted(name, CLEAN)).subjects.remove("right")
    assert (await result_of(shop, without)).erasure
    assert await shop.text(name) == CLEAN


@layouts
@stages
@simulated(shards=2)
async def test_an_update_that_comes_meanwhile_is_not_undone(shop, is_remote, stage):
    name, stopped = await stop_half_way(shop, is_remote, stage)
    updating = shop.world.spawn(result_of(shop, ticket(name, "later", 3, "ann")))
    await asyncio.sleep(0.5)
    assert [(await stopped.let_go()).status, (await updating).status] == [
        "stored" if stage == "staged" else "stale",
        "stored",
    ]
    assert await shop.text(name) == "later"


@layouts
@pytest.mark.parametrize("stage", ["linked", "staged", "logged"])
@pytest.mark.parametrize("fault", ["failover", "power cut", "folders"])
@simulated(shards=2)
async def test_the_next_primary_finishes_what_was_staged_and_never_loses_the_record(shop, is_remote, stage, fault):
    name, _ = await stop_half_way(shop, is_remote, stage)
    if fault == "failover":
        await shop.fail_over(shop.world.etcd.state.shards.index(shop.shards[is_remote]))
    elif fault == "folders":
        await restore_folders(shop, Backup(shop.world))
    else:
        for machine in shop.world.machines.values():
            machine.kill(power=True)
            machine.start()
    await shop.settle()
    assert await shop.text(name) in ([CARD, CLEAN] if stage == "linked" else [CLEAN])  # a node may send it again
    await shop.certificate(await redact(shop, name, CLEAN))
    await shop.serve()
    assert (await shop.found(CLEAN), remains_on_disks(shop, CARD)) == (sorted(["digest", name]), False)


@simulated(shards=2)
async def test_a_staged_version_whose_link_has_gone_is_abandoned_since_it_may_have_missed_an_erasure(shop):
    name, stopped = await stop_half_way(shop, False, "staged")
    await stopped.lose_link()
    await shop.certificate(await shop.erase(record=name))
    assert not remains_on_disks(shop, CARD, CLEAN)


@simulated()
async def test_no_reply_shows_a_redaction_that_the_bundle_lacks(shop):
    await shop.store(first_version("t"))
    with bundle_away(shop.world, *shop.world.machines):
        for event in redacted("t"), redacted("t"), first_version("t"), ticket("t", "later", 2, "ann", "right"):
            [result] = (await shop.put(event)).results
            assert (result.status, result.erasure, await shop.found(CARD)) == ("unavailable", None, [])
    await shop.certificate(await redact(shop, "t"))


@pytest.mark.parametrize("revisions", [(2, 3), (3, 2), (2, 3, 2, 3)])
def test_the_highest_revision_decides_in_whatever_order_a_log_has_the_redactions(revisions):
    log, record = LocalLog(db := apsw.Connection("")), bytes(16)
    keys = {revision: record[:8] + bytes([revision] * 8) for revision in revisions}
    for position, revision in enumerate(revisions, 1):
        new_keys = [c.NewKey(record, revision, keys[revision], False)]
        command = c.Redact(b"tenant", b"", bytes([revision] * 16), b"\3", None, "token", new_keys=new_keys)
        log.append([(entry := c.Entry(c.FORMAT, position, b"", 0, 0, [command]), c.encode(entry))])
    index = Redactions(db)
    assert index.latest([record], position)[record].key == keys[3]
    assert index.retired([record, *keys.values()], position) == {record, keys[2]}
    assert set(index.taken_by([bytes([2] * 16), bytes([3] * 16)], position).values()) == {record, keys[2]}


@stages
@simulated(shards=3)
async def test_a_spread_and_a_snapshot_meanwhile_lose_nothing_and_keep_nothing(shop, stage):
    names = [f"r{number}" for number in range(8)]
    await shop.store(*map(first_version, names))
    tenant = shop.world.digests.tenant(shop.name)
    name = max(names, key=lambda each: shop.world.digests.of(tenant, "record", each))  # the last range moves first
    stopped = await Stopped(shop, name, stage)
    await shop.ask("put_tenant", s.TenantSettings(3))
    saving = shop.world.spawn(shop.snapshot())
    await asyncio.sleep(2)
    await stopped.let_go()
    erasure = await redact(shop, name, CLEAN)
    await saving
    await shop.spread(3)
    await shop.certificate(await shop.erase(record=name))
    assert (await shop.ask("get_erasure", id=erasure)).state == "complete"
    assert not remains_on_disks(shop, CLEAN)
    assert CLEAN not in await words_in_snapshots(shop.world, unshown=True)


@simulated()
async def test_a_batch_of_redactions_takes_two_entries_and_other_writes_ask_the_index_nothing(shop):
    names, logged, asked = [f"r{number}" for number in range(20)], [], []
    await shop.store(*map(first_version, names))
    shop.world.etcd.entries.on_append = lambda raw: logged.append({type(each) for each in c.decode(raw).commands})
    await shop.store(*map(redacted, names))
    kinds = {c.LinkSubjects, c.Redact, c.LogSubjects, c.UnlinkSubjects}
    assert [each & kinds for each in logged if each & kinds] == [{c.LinkSubjects}, kinds - {c.LinkSubjects}]
    await shop.certificate(await redact(shop, "r0"))
    rows = Redactions._rows
    Redactions._rows = lambda self, query, digests, at: asked.extend(digests) or rows(self, query, digests, at)
    await shop.store(*(first_version(f"other {number}") for number in range(50)))
    assert (await shop.text("other 0"), len(await shop.found(CARD)), asked) == (CARD, 50, [])
