"""An erasure of very many records is applied in steps, and only its own tenant waits for them."""

import asyncio
import itertools

import pytest

from efface.api import schemas as s
from efface.base.config.layout import MAX_SHARDS
from efface.base.counters import SharedCounters
from efface.base.tasks import attempt
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.engine.slice import Slice
from efface.erasure import census
from efface.node.context import SHARED_COUNTERS_BYTES
from efface.shard import previews
from efface.shard.calls import TakeRecords
from efface.shard.hiding import Hiding
from tests.set_up import need
from tests.simulation.jobs.test_rebuild_costs import spy
from tests.simulation.plain import record, summary
from tests.simulation.scripted import reach, simulated
from tests.simulation.steps import calls_by_step

NAMES = [f"r{n}" for n in range(12)]


@simulated(nodes=1)
async def test_no_step_of_an_erasure_grows_with_the_person(shop):
    async def erase(person):
        await shop.erase(person)
        await shop.found("anything")  # once the store has applied it

    steps = []
    for person, records in ("small", 4000), ("large", 64_000):
        await shop.store(*(s.Record(f"{person}{n}", [person]) for n in range(records)))
        steps.append(max(await calls_by_step(shop.world, erase(person))))
    assert steps[1] < 4 * steps[0], steps


@simulated(nodes=1)
async def test_the_steps_give_way_to_another_tenant_s_small_write(shop, monkeypatch):
    hide_some, beside_a_write, writes = Slice.hide_some, [], []

    def hide_and_begin_a_write(slice_):
        beside_a_write.append(slice_.context.env.pace._gives_way())
        hide_some(slice_)
        if not writes:
            writes.append(pace := slice_.context.env.pace.giving_way())
            pace.__enter__()
            asyncio.get_running_loop().call_later(0.01, pace.__exit__, None, None, None)

    monkeypatch.setattr("efface.engine.slice.HIDDEN_AT_ONCE", 2)
    monkeypatch.setattr("efface.engine.slice.STEP_HIDDEN", 2)
    monkeypatch.setattr(Slice, "hide_some", hide_and_begin_a_write)
    await begin_erasure(shop)
    await shop.found("canary")
    assert len(beside_a_write) > 3 and not any(beside_a_write)


@pytest.fixture
def held(monkeypatch):
    """While the list is not empty, no erasure gets past its first two records. Its steps then take time."""
    holds, hide_some, sleep, stalled = [True], Slice.hide_some, asyncio.sleep, []

    def hide_unless_held(slice_):
        if holds and slice_.catalog.hidden and slice_.is_hiding:
            stalled[:] = [True]
        else:
            hide_some(slice_)

    monkeypatch.setattr("efface.engine.slice.HIDDEN_AT_ONCE", 2)
    monkeypatch.setattr("efface.engine.slice.STEP_HIDDEN", 2)
    monkeypatch.setattr(Slice, "hide_some", hide_unless_held)
    monkeypatch.setattr(asyncio, "sleep", lambda delay_s: sleep(delay_s or 0.001 * bool(holds and stalled)))
    return holds


async def begin_erasure(shop):
    await shop.store(*(record(name, "canary", who="ann", suggest=["canary"]) for name in NAMES), record("b", "canary"))
    await shop.store(summary("hers", NAMES[:1], "canary"))
    await shop.store(record("unembedded", "canary", who="ann", embedded=False))
    assert len(await shop.found("canary")) == len(NAMES) + 3
    return await shop.erase("ann")


@simulated()
async def test_nothing_of_the_person_is_served_between_the_steps_and_other_tenants_go_on(shop, held):
    await (other := shop.other("other")).store(record("stays", "canary"), record("goes", "canary", who="cy"))
    erasure = await begin_erasure(shop)
    terms = [shard.term for shard in shop.shards]
    await other.erase("cy")
    assert await other.found("canary") == ["stays"]
    assert await other.is_stored(record("new", "text"))

    for node in shop.world.machines:
        through = shop.through(node)
        reply = await attempt(through.once("search", s.Search(text="canary")))
        assert not reply or (reply.partial and not reply.hits)
        assert not await attempt(through.once("get_record", id="r0"))
        assert not await attempt(through.once("get_artifact", id="hers"))
    assert not await shop.is_stored(summary("late", NAMES[:1], "canary"))
    assert not await shop.is_stored(record("r0", "canary", who="bob"))
    assert await shop.lease() == []
    assert (await shop.status_after(10, erasure)).state != "complete"

    held.clear()
    assert await shop.found("canary") == ["b"]
    certificate = await shop.certificate(erasure)
    assert (certificate["records"], certificate["removed"]["suggest_phrases"]) == (len(NAMES) + 1, 3 * len(NAMES))
    assert [shard.term for shard in shop.shards] == terms


@simulated()
async def test_a_third_tenant_goes_on_while_two_hide_a_person_each(shop, held):
    await (third := shop.other("third")).store(record("stays", "canary"))
    for hiding in shop, shop.other("second"):
        await begin_erasure(hiding)
    for node in shop.world.machines:
        assert await attempt(third.through(node).once("get_record", id="stays"))
        for name in shop.name, "second":
            assert not await attempt(shop.other(name).through(node).once("get_record", id="r0"))
    assert await third.found("canary") == ["stays"]
    held.clear()


@simulated(shards=2)
async def test_no_range_changes_its_owner_while_a_person_is_being_hidden(shop, held):
    def tenant():
        return shop.world.etcd.state.tenants[shop.world.digests.tenant(shop.name)]

    await shop.store(*(record(name, "canary", who="ann") for name in NAMES), record("b", "canary"))
    shop.world.wires.taps.append(lambda _, __, call: 1.0 if isinstance(call, TakeRecords) and call.items else None)
    await shop.ask("put_tenant", s.TenantSettings(2))
    await reach("a range to freeze", lambda: tenant().move, 0.001)
    erasure = await shop.erase("ann")
    await asyncio.sleep(5)
    assert not tenant().flipped_at
    held.clear()
    await reach("the spread to end", lambda: not shop.world.etcd.state.spreading)
    assert ((await shop.certificate(erasure))["records"], await shop.found("canary")) == (len(NAMES), ["b"])


def erase_before_the_flip(shop, monkeypatch):
    """Returns a list that will have the erasure. From then on steps take time."""
    propose, sleep, erased = StateFollower.propose, asyncio.sleep, []

    async def erase_first(follower, *commands, **term):
        if not erased and isinstance(commands[0], c.FlipMove):
            monkeypatch.setattr(asyncio, "sleep", lambda delay_s: sleep(delay_s or 0.001))
            erased.append(await shop.erase("ann"))
        return await propose(follower, *commands, **term)

    monkeypatch.setattr("efface.engine.slice.HIDDEN_AT_ONCE", 2)
    monkeypatch.setattr("efface.engine.slice.STEP_HIDDEN", 2)
    monkeypatch.setattr(StateFollower, "propose", erase_first)
    return erased


@simulated(shards=2)
async def test_a_large_person_who_is_erased_just_before_a_change_of_owner_is_hidden_in_steps(shop, monkeypatch):
    erased = erase_before_the_flip(shop, monkeypatch)
    await shop.store(*(s.Record(f"r{at}", ["ann"]) for at in range(2000)))
    steps = await calls_by_step(shop.world, shop.spread(2), lambda frame: frame.f_code.co_name == "hide_some")
    assert max(need(steps, "an erasure in steps")) < 10
    assert (await shop.certificate(*erased))["records"] == 2000


@pytest.mark.parametrize("shards", [1, 2])
@simulated(shards=4)
async def test_replicas_that_give_records_up_before_they_have_hidden_them_count_them_all(shop, monkeypatch, shards):
    """From the second of two shards, a record leaves not even its subjects behind."""
    hide_some, report, reports = Slice.hide_some, census.log_counts, []

    def hide_on_primaries(slice_):
        state = slice_.context.state
        if state.shards[slice_.shard].primary == slice_.context.env.node or not state.spreading:
            hide_some(slice_)

    async def note(follower, node, shard, counts, *more):
        reports.extend((node, shard, tuple(each)) for each in counts.values())
        await report(follower, node, shard, counts, *more)

    await shop.spread(shards)
    names = [f"r{n}" for n in range(60)]
    await shop.store(
        *(record(n, "canary", who="ann", suggest=[n], embedded=False) for n in names), record("b", "canary")
    )
    await shop.store(summary("hers", names[:1], "canary"))
    erased = erase_before_the_flip(shop, monkeypatch)
    monkeypatch.setattr(Slice, "hide_some", hide_on_primaries)
    monkeypatch.setattr(census, "log_counts", note)
    await shop.spread(4)
    certificate = await shop.certificate(*erased)
    assert (certificate["records"], certificate["removed"]["suggest_phrases"]) == (60, 3 * 60)
    for node in shop.world.machines:
        own = [counts for sender, _, counts in set(reports) if sender == node]
        assert list(map(sum, zip(*own, strict=True)))[:6] == [60, 60, 60, 60, 60, 1]
    assert await shop.found("canary") == ["b"]


def test_the_shared_counters_miss_no_tenant_that_hides_however_many_do():
    counters, names = SharedCounters(bytearray(SHARED_COUNTERS_BYTES), 1), [b"%d" % number for number in range(100)]
    for hiding in names[:2], names, names[30:], names[60:], []:
        counters.set_hiding(MAX_SHARDS - 1, hiding)
        listed = [name for name in names if counters.is_hiding(MAX_SHARDS - 1, name)]
        assert listed == (hiding if len(hiding) <= 64 else names)


@simulated()
async def test_replicas_that_restart_between_the_steps_hide_the_rest(shop, held):
    erasure = await begin_erasure(shop)
    await asyncio.sleep(1)
    for machine in shop.world.machines.values():
        machine.kill()
        machine.start()
    held.clear()
    await shop.certificate(erasure)
    assert await shop.found("canary") == ["b"]


@pytest.fixture
def under_way(monkeypatch):
    """As if each call had begun before the erasure."""
    monkeypatch.setattr(Hiding, "wait", lambda *_: asyncio.sleep(0))


@pytest.mark.parametrize("call", ["write", "embedding"])
@simulated(nodes=1, builtin_workers=False)
async def test_a_call_that_is_under_way_takes_no_record_of_the_person_for_living(shop, held, under_way, call):
    shared = [s.Record(name, ["ann", f"with {name}"], [s.Chunk("canary")]) for name in NAMES]
    await shop.store(*shared)
    jobs = await shop.lease("embed", lease_s=600)
    erasure = await shop.erase("ann")
    await asyncio.sleep(0.1)
    if call == "write":
        assert {result.status for result in (await shop.put(*shared)).results} == {"erased"}
    else:
        await shop.complete(*jobs)
    held.clear()
    await shop.certificate(erasure)
    for name in NAMES:
        await shop.certificate(later := await shop.erase(f"with {name}"))
        assert (await shop.ask("get_erasure", id=later)).found is None


@pytest.mark.parametrize("call", ["preview", "erase"])
def test_the_steps_for_a_large_person_give_way_to_another_tenants_writes(call, monkeypatch):
    sleep, hide_some, is_shared, paces, in_the_way = asyncio.sleep, Slice.hide_some, previews._is_shared, [], []

    def noted(step):
        return lambda *given: (in_the_way.append(paces[0]._gives_way()), step(*given))[1]

    async def keep_writing(tenant):
        for number in itertools.count():
            await tenant.store(record(f"new{number}", "text"))
            await sleep(0.05)

    @simulated(nodes=1)
    async def check(shop):
        with spy(Slice, "admit") as admit:
            await shop.store(*(s.Record(f"r{n}", ["ann"]) for n in range(600)))
        paces.append(admit.call_args.args[0].context.env.pace)
        monkeypatch.setattr(asyncio, "sleep", lambda delay_s: sleep(delay_s or 0.001))  # so that steps take time
        writing = shop.world.spawn(keep_writing(shop.other("other")))
        await shop.ask(call, (s.Preview if call == "preview" else s.Erase)([s.Target("ann")]))
        await shop.found("anything")
        writing.cancel()
        assert len(in_the_way) > 250 and not any(in_the_way[1:])

    monkeypatch.setattr("efface.engine.slice.HIDDEN_AT_ONCE", 2)
    monkeypatch.setattr("efface.engine.slice.STEP_HIDDEN", 2)
    monkeypatch.setattr(previews, "HEADS_A_STEP", 2)
    monkeypatch.setattr(Slice, "hide_some", noted(hide_some))
    monkeypatch.setattr(previews, "_is_shared", noted(is_shared))
    check()
