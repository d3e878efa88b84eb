"""What a status and a certificate count is exact, or says that it is a lower bound."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from unittest import mock

import apsw
import pytest
from msgspec.structs import replace

from efface.api import schemas as s
from efface.base.errors import Unavailable
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.state import ClusterState
from efface.engine import rebuilds
from efface.engine.lineage.ancestry import Ancestry
from efface.erasure import census
from efface.erasure.custodian import NodeCustodian
from efface.erasure.ledger import Ledger, Tally
from efface.erasure.ledger_store import LedgerStore
from tests.set_up import need
from tests.simulation.earlier import without_recovery_records
from tests.simulation.plain import record, summary
from tests.simulation.scripted import SlowLog, Tenant, reach, simulated

ADAS = [record(f"r{n}", "text", who="ada") for n in range(40)]
TARGETS = {"person": ({"subject": "ada"}, 40), "record": ({"record": "r0"}, 1), "tenant": ({"everything": True}, 40)}


async def told(shop: Tenant, erasure: str) -> tuple[bool | None, int, bool]:
    """Whether it found anything, how many records, and whether that is a lower bound."""
    certificate, status = await shop.certificate(erasure), await shop.ask("get_erasure", id=erasure)
    assert (certificate.get("records", 0), certificate.get("at_least", False)) == (status.records, status.at_least)
    page = await shop.ask("report", id=erasure)
    assert ("Nothing was found" in page) == (status.found is False)
    assert ("At least" in page) == bool(status.records and status.at_least)
    return status.found, status.records, status.at_least


@contextmanager
def no_purge() -> Iterator[None]:
    with mock.patch.object(NodeCustodian, "_due", lambda _: False):
        yield


def restart_all(shop: Tenant) -> None:
    for machine in shop.world.machines.values():
        machine.kill()
        machine.start()


@pytest.mark.parametrize("kind", TARGETS)
@simulated(shards=8)
async def test_a_node_that_missed_an_erasure_and_a_spread_counts_no_record_twice(shop, kind):
    target, count = TARGETS[kind]
    await shop.store(*ADAS)
    shop.world.machines["n3"].kill()
    await shop.spread(2)
    erasure = await shop.erase(**target)
    await asyncio.sleep(10)
    if kind != "tenant":
        await shop.spread(8)
    shop.world.machines["n3"].start()
    assert await told(shop, erasure) == (True, count, False)


@simulated(shards=4, purge_interval_s=120.0)
async def test_an_erasure_that_is_repeated_after_a_spread_counts_no_record_twice(shop):
    await shop.store(*ADAS)
    async with shop.purges_held():
        erasure = await shop.erase("ada")
        await shop.spread(4)
        await shop.erase("ada")
    assert await told(shop, erasure) == (True, 40, False)
    assert (await shop.certificate(erasure))["removed"]["records"] == 120


@simulated(shards=4)
async def test_a_node_that_slept_through_a_spread_counts_no_record_of_a_tenant_twice(shop):
    await shop.store(*ADAS)
    shop = shop.through("n1")
    shop.world.machines["n3"].freeze()
    await shop.spread(4)
    erasure = await shop.erase(everything=True)
    shop.world.machines["n3"].thaw()
    assert await told(shop, erasure) == (True, 40, False)


@pytest.mark.parametrize("spread_first", [False, True])
@simulated(shards=4)
async def test_stores_that_restart_between_an_erasure_and_a_spread_count_no_record_twice(shop, spread_first):
    await shop.store(*ADAS)
    with no_purge():
        erasure = await shop.erase("ada")
        if spread_first:
            await shop.spread(4)
        restart_all(shop)
        await shop.spread(4)
    assert await told(shop, erasure) == (True, 40, True)


@pytest.mark.parametrize("restarts", [False, True])
@simulated()
async def test_erasing_a_record_that_is_gone_counts_nothing(shop, restarts):
    await shop.store(*ADAS)
    await shop.certificate(await shop.erase("ada"))
    with no_purge():
        erasure = await shop.erase(record="r0")
        if restarts:
            restart_all(shop)
    assert await told(shop, erasure) == ((None, 0, True) if restarts else (False, 0, False))
    assert not any((await shop.certificate(erasure))["removed"].values())


@pytest.mark.parametrize("shards", [1, 3])
@simulated(shards=3)
async def test_no_reply_says_that_it_found_a_record_which_an_earlier_erasure_took(shop, shards):
    async def erase(name):
        return (await shop.ask("erase", s.Erase([s.Target(record=name)]))).erasures[0]

    await shop.store(*ADAS, s.Record("living", ["ben"]))
    for count in range(2, shards + 1):
        await shop.spread(count)
    await shop.certificate(await shop.erase("ada"))
    for gone in ADAS[:12]:
        reply = await erase(gone.id)
        assert (reply.found, (await told(shop, reply.id))[0]) == (None, False)
    reply = await erase("living")
    assert (reply.found, (await told(shop, reply.id))[0], (await erase("living")).found) == (True, True, True)
    [previewed] = (await shop.ask("preview", s.Preview([s.Target(record="living")]))).results
    assert previewed.found


@simulated()
async def test_a_write_that_is_refused_after_an_erasure_is_not_counted(shop):
    await shop.store(*ADAS)
    with no_purge():
        erasures = await shop.erase("ada"), await shop.erase(record="late")
        assert not await shop.is_stored(record("new", "text", who="ada"), record("late", "text"))
    assert [await told(shop, erasure) for erasure in erasures] == [(True, 40, False), (False, 0, False)]


@simulated()
async def test_a_replica_that_signs_again_counts_no_copy_twice(shop):
    await shop.store(*ADAS)
    shop = shop.through("n1")
    shop.world.machines["n3"].kill()
    erasure = await shop.erase("ada")

    async def waits_for_n3_alone() -> bool:
        return [each.name for each in (await shop.once("get_erasure", id=erasure)).waiting_on] == ["n3"]

    await reach("two receipts", waits_for_n3_alone)
    [(_, service), *_] = shop.world.machines["n1"].services.values()
    await service.follower.propose(c.Suspect(0, "n2"))
    shop.world.machines["n3"].start()
    assert await told(shop, erasure) == (True, 40, False)
    assert (await shop.certificate(erasure))["removed"]["records"] == 120


@simulated(nodes=1)
async def test_a_receipt_that_is_logged_after_its_sender_gave_up_counts_no_copy_twice(shop):
    await shop.store(*ADAS, record("other", "text", who="ben"))
    await shop.snapshot()  # whose receipt comes later, and so keeps the erasure open
    propose, late = StateFollower.propose, []

    async def log_the_first_with_the_next(follower, *commands, **term):
        if isinstance(commands[-1], c.Receipted) and not late:
            late.extend(commands)
            await shop.erase("ben")
            raise Unavailable("no reply")
        return await propose(follower, *(late if isinstance(commands[-1], c.Receipted) else ()), *commands, **term)

    with mock.patch.object(StateFollower, "propose", log_the_first_with_the_next):
        assert (await shop.certificate(await shop.erase("ada")))["removed"]["records"] == 40
    assert late


@pytest.mark.parametrize("kind", TARGETS)
@pytest.mark.parametrize("nodes", [1, 3])
def test_replicas_that_all_restart_between_purge_and_receipt_count_exactly(nodes, kind):
    @simulated(nodes=nodes)
    async def script(shop):
        (target, count), purged = TARGETS[kind], set()

        async def never_sign(custodian, *_):
            purged.add(custodian)
            await asyncio.Event().wait()

        await shop.store(*ADAS)
        with mock.patch.object(NodeCustodian, "_sign", never_sign):
            erasure = await shop.erase(**target)
            await reach("every replica to purge", lambda: len(purged) == nodes)
            restart_all(shop)
        assert await told(shop, erasure) == (True, count, False)
        assert (await shop.certificate(erasure))["removed"]["records"] == count * nodes

    script()


@simulated()
async def test_a_person_is_counted_in_steps(shop):
    await shop.store(*ADAS)
    with mock.patch.object(census, "HEADS_A_STEP", 3):
        assert await told(shop, erasure := await shop.erase("ada")) == (True, 40, False)
    assert (await shop.certificate(erasure))["removed"]["chunks"] == 120


@simulated()
async def test_a_restore_does_not_certify_that_an_erasure_found_nothing(shop):
    await shop.store(*ADAS, record("other", "text"))
    taken, slow = await shop.snapshot(), SlowLog(shop.bundle.place, shop.world.random)
    slow.objects, shop.world.stores[slow.place] = shop.bundle.objects, slow
    keys = {name for name in slow.objects if name.startswith("keys/")}
    erasure = await shop.erase("ada")
    await reach("the snapshot's keys to be replaced", lambda: keys - slow.objects.keys(), 0.001)
    await shop.restore(taken)
    assert await told(shop, erasure) in [(None, 0, True), (True, 40, True), (True, 40, False)]
    assert (await shop.ask("preview", s.Preview([s.Target("ada")]))).results[0].found is not False


@without_recovery_records
@simulated()
async def test_a_restore_does_not_certify_that_records_since_the_snapshot_were_not_found(shop):
    await shop.store(record("other", "text"))
    taken = await shop.snapshot()
    await shop.store(*ADAS)
    with no_purge():
        erasure = await shop.erase("ada")
        await shop.restore(taken)
    assert await told(shop, erasure) == (None, 0, True)


@without_recovery_records
@simulated()
async def test_a_restore_does_not_certify_that_a_person_of_a_tenant_that_it_lacked_was_not_found(shop):
    await shop.store(record("other", "text"))
    taken = await shop.snapshot()
    await shop.other("young").store(*ADAS)
    await shop.restore(taken)
    young = shop.other("young")
    need(young.world.digests.tenant("young") not in young.world.etcd.state.tenants, "a bundle that lacks the tenant")
    await young.store(record("later", "text"))
    assert await told(young, await young.erase("ada")) == (None, 0, True)


@simulated()
async def test_a_crash_after_a_tenants_erasure_does_not_certify_that_a_person_was_unknown(shop):
    await shop.store(*ADAS)
    erasures = await shop.erase("ada"), await shop.erase(everything=True)
    restart_all(shop)
    assert [await told(shop, erasure) for erasure in erasures] == [(None, 0, True), (True, 0, True)]


@simulated()
async def test_a_person_whose_tenant_has_gone_is_not_reported_as_unknown(shop):
    await shop.store(*ADAS)
    await shop.certificate(await shop.erase(everything=True))
    assert await told(shop, await shop.erase("ada")) == (None, 0, True)


def lower_bounds_after_upgrade(shop: Tenant, earlier: int) -> list[bool]:
    """Each erasure's `at_least`, had an earlier release written this many of the log's entries."""
    entries = [c.decode(raw) for raw in shop.world.etcd.entries.raw]
    ledger = Ledger(state := ClusterState(), Tally(), LedgerStore(apsw.Connection(""), "cluster"))
    for entry in [*(replace(entry, format=2) for entry in entries[:earlier]), *entries[earlier:]]:
        state.position = entry.position
        for command in entry.commands:
            state.apply(command)
            ledger.apply(entry, command)
    need(not ledger.tally.open and not ledger.tally.proven, "erasures that are complete")
    return [bool(at_least) for (at_least,) in ledger.book.db.execute("SELECT at_least FROM erasures")]


@simulated()
async def test_the_count_of_an_erasure_that_was_open_at_the_upgrade_is_a_lower_bound(shop):
    await shop.store(*ADAS)
    with no_purge():
        erasure = await shop.erase("ada")
    upgraded_after = len(shop.world.etcd.entries.raw)
    await shop.certificate(erasure)
    assert lower_bounds_after_upgrade(shop, upgraded_after) == [True]


@simulated()
async def test_a_preview_tells_a_blocked_typo_from_a_person_and_is_never_wrong_during_the_purge(shop):
    async def found():
        return tuple(reach.found for reach in (await shop.ask("preview", s.Preview(targets))).results)

    async def are_complete():
        said.add(await found())
        return {(await shop.ask("get_erasure", id=each.id)).state for each in erasures} == {"complete"}

    await shop.store(*ADAS)
    targets, said = [s.Target("ada"), s.Target("adda")], set()
    erasures = (await shop.ask("erase", s.Erase(targets))).erasures
    assert await found() == (True, False)
    await reach("both erasures to be complete", are_complete, 0.001)
    assert said <= {(True, False), (True, None), (None, False), (None, None)}
    assert await found() == (True, False)


@simulated(nodes=1)
async def test_a_summary_that_an_earlier_erasure_has_purged_is_not_counted_again(shop):
    await shop.store(*(record(name, "text", who=name) for name in ("ada", "ben", "cy")))
    await shop.store(summary("s", ["ada", "ben", "cy"], "text"))
    for name, copies in ("ada", 1), ("ben", 0):
        removed = (await shop.certificate(await shop.erase(name)))["removed"]
        assert (removed["summaries_removed"], removed["summaries_rebuilt"]) == (copies, copies)


@simulated(nodes=1)
async def test_a_report_does_not_say_that_a_persons_own_summary_drew_on_other_data(shop):
    await shop.store(record("r", "text", who="ada"))
    await shop.store(summary("profile", ["r"], "text"))
    await shop.certificate(erasure := await shop.erase("ada"))
    page = await shop.ask("report", id=erasure)
    assert "drew on nothing else does not come back" in page and "drew on other data" not in page


@simulated(nodes=1)
async def test_a_summary_with_no_parent_left_does_not_count_as_rebuilt(shop):
    await shop.store(record("r", "text", who="ada"))
    await shop.store(summary("profile", ["r"], "text"))
    removed = (await shop.certificate(await shop.erase("ada")))["removed"]
    need(not (await shop.ask("list_jobs", s.JobsQuery())).waiting, "the summary to go for good")
    assert (removed["summaries_removed"], removed["summaries_rebuilt"]) == (1, 0)


@simulated(nodes=1)
async def test_a_roll_up_counts_as_rebuilt_only_if_one_of_its_parents_comes_back(shop):
    async def over(name, parent):
        version = (await shop.ask("get_artifact", id=parent)).version
        await shop.store(summary(name, [], "text", s.Parent(artifact=parent, version=version)))

    await shop.store(*(record(name, "text", who=name) for name in ("ada", "ben", "cy")))
    await shop.store(summary("hers", ["ada"], "text"), summary("shared", ["ada", "ben", "cy"], "text"))
    await shop.store(replace(summary("posted", ["ada", "ben"], "text"), recipe=None))
    for parent in "hers", "shared", "posted":
        await over(f"over {parent}", parent)
        await over(f"top of {parent}", f"over {parent}")
    removed = (await shop.certificate(await shop.erase("ada")))["removed"]
    assert (removed["summaries_removed"], removed["summaries_rebuilt"]) == (9, 3)
    assert (await shop.ask("list_jobs", s.JobsQuery())).waiting == 3


@simulated(nodes=1)
async def test_a_burst_follows_the_lineage_once_for_each_erasure_and_judges_each_summary_once(shop):
    await shop.store(*(record(f"r{n}", "text", who=f"p{n}") for n in range(6)))
    await shop.store(*(summary(f"s{size}", [f"r{n}" for n in range(size)], "text") for size in (5, 6)))
    with (
        mock.patch.object(rebuilds, "will_rebuild", wraps=rebuilds.will_rebuild) as judged,
        mock.patch.object(Ancestry, "reached", autospec=True, side_effect=Ancestry.reached) as followed,
    ):
        async with shop.purges_held():
            erasures = [await shop.erase(f"p{n}") for n in range(5)]
            assert followed.call_count == 5
        removed = [(await shop.certificate(erasure))["removed"] for erasure in erasures]
    assert judged.call_count == 2
    assert {(each["summaries_removed"], each["summaries_rebuilt"]) for each in removed} == {(2, 1)}


@simulated(nodes=1)
async def test_a_lone_erasure_shows_every_stage_though_none_has_an_entry_of_its_own(shop):
    await shop.store(*ADAS)
    before = len(shop.world.etcd.entries.raw)
    status = await shop.status_after(10, await shop.erase("ada"))
    assert [step.state for step in status.timeline][-3:] == ["purging", "verifying", "complete"]
    entries = [[type(each) for each in c.decode(raw).commands] for raw in shop.world.etcd.entries.raw[before:]]
    stages = [[c.Erase], [c.LogReached], [c.EntryKey], [c.Counted, c.Progress], [c.Progress, c.Receipted]]
    assert [kinds for kinds in entries if kinds != [c.Bundled]] == stages


@simulated(nodes=1)
async def test_a_list_of_people_is_counted_with_a_few_searches_of_the_catalog(shop):
    await shop.store(*(record(f"r{n}.{m}", "text", who=f"p{n}") for n in range(100) for m in range(n % 3)))
    with mock.patch.object(census, "_covered", wraps=census._covered) as searched:
        erasures = (await shop.ask("erase", s.Erase([s.Target(f"p{n}") for n in range(100)]))).erasures
        counts = [(await shop.certificate(each.id))["removed"].get("records", 0) for each in erasures]
    assert counts == [n % 3 for n in range(100)] and searched.call_count == 4
