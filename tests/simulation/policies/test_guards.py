"""A hold defers exactly the people of its records, and a refused call leaves nothing behind."""

import asyncio
from unittest.mock import patch

import pytest

from efface.api import schemas as s
from efface.base.errors import Unavailable
from efface.base.tasks import attempt
from efface.base.versions import SPOKEN
from efface.cluster.control import commands as c
from efface.shard.writes import records
from efface.shard.writes.backing import FindBacked
from tests.simulation.policies.test_holds import (
    EVERYTHING,
    delaying,
    erase,
    hold,
    holds,
    of,
    proposes,
    release,
    statuses,
    targets,
)
from tests.simulation.scripted import reach, simulated, within
from tests.simulation.upgrades.test_versions import finish, install
from tests.simulation.world import PREVIOUS


async def fail_after_guard(shop, record):
    def put(write, plan, real=records._Write._put):
        if plan.changed:  # a try that is fenced stores nothing, and is sent again
            raise Unavailable("a fault")
        real(write, plan)

    before = len(shop.world.etcd.entries.raw)
    with patch.object(records._Write, "_put", put):
        await attempt(shop.once("write_records", s.WriteRecords([record], s.LAST_WINS)))
    assert any(type(each) is c.Guard for raw in shop.world.etcd.entries.raw[before:] for each in c.decode(raw).commands)


async def previewed(shop, *given):
    found = await shop.ask("find_erasures", s.Find(targets(given)))
    held = [each.held_by for each in (await shop.ask("preview", s.Preview(targets(given)))).results]
    assert (found.held_by or [[]] * len(given)) == held
    return held


async def is_erased(shop, subject):
    return (await shop.once("find_erasures", s.Find(targets([subject])))).erasures[0]


@simulated(shards=3)
async def test_a_write_that_loses_to_an_erasure_defers_no_bystander(shop):
    await shop.store(of("hers", "ann", "di"), of("theirs", "bob", "cy"))
    await hold(shop)
    seen = delaying(shop, 2.0, proposes(c.Guard))
    joining = shop.world.spawn(statuses(shop, of("theirs", "ann")))
    await reach("a proposal", lambda: seen, 0.01)
    assert (await erase(shop, "bob"), await joining) == ([[]], ["erased"])
    assert await previewed(shop, "cy", "di") == await erase(shop, "cy", "di") == [[], ["LIT-1"]]
    assert [(each.deferred, each.breached) for each in await holds(shop)] == [(1, False)]


@pytest.mark.parametrize("shards", [1, 3])
@simulated(shards=3)
async def test_a_write_that_fails_after_its_guard_defers_neither_its_people_nor_its_id(shop, shards):
    await shop.ask("put_tenant", s.TenantSettings(shards))
    await hold(shop)
    await fail_after_guard(shop, of("new", "ann", "bob"))
    asked = "bob", s.Target(record="new"), "ann"
    assert await previewed(shop, *asked) == await erase(shop, *asked) == [[], [], ["LIT-1"]]


@simulated()
async def test_nor_does_it_keep_a_record_of_somebody_whom_another_defers(shop):
    await shop.store(of("shared", "ann", "bob"), of("his", "bob"))
    await hold(shop)
    await fail_after_guard(shop, of("his", "ann"))
    assert (await erase(shop, "bob"), await shop.found("text")) == ([["LIT-1"]], ["shared"])


@simulated()
async def test_each_hold_must_back_its_own_guard_even_one_that_comes_after_the_deferral(shop):
    await shop.store(of("shared", "ann", "bob"))
    await hold(shop)
    await hold(shop, "cy", id="LIT-2")
    await erase(shop, "bob")
    await fail_after_guard(shop, of("new", "cy", "bob"))
    assert len(await release(shop)) == 1


@pytest.mark.parametrize("late", ["question", "verdict"])
@simulated()
async def test_a_write_that_needs_a_doubted_guard_keeps_it(shop, late):
    await shop.store(of("hers", "ann"))
    await hold(shop)
    await fail_after_guard(shop, of("hers", "bob"))
    seen = delaying(shop, 2.0, proposes(c.JudgeGuards) if late == "verdict" else lambda call: type(call) is FindBacked)
    erasing = shop.world.spawn(erase(shop, "bob"))
    await reach("the step", lambda: seen, 0.01)
    assert (await statuses(shop, of("hers", "bob")), await erasing) == (["stored"], [["LIT-1"]])
    await asyncio.sleep(60)
    assert await shop.found("text") == ["hers"]


@pytest.mark.parametrize("step", ["verdict", "erasure"])
@simulated()
async def test_the_voters_finish_a_verdict_whose_node_has_died(shop, step):
    await hold(shop)
    await fail_after_guard(shop, of("new", "ann", "bob"))
    await shop.store(of("shared", "ann", "cy"))
    seen = delaying(shop, 1e6, proposes(c.JudgeGuards if step == "verdict" else c.Erase))
    asking = shop.world.spawn(erase(shop.through("n1"), "bob"))
    await reach("the step", lambda: seen, 0.01)
    asking.cancel()
    shop.lose("n1")
    assert await within(60, lambda: is_erased(shop, "bob"))


@simulated(shards=2)
async def test_a_guard_for_a_link_ends_once_the_link_has(shop):
    await shop.ask("put_tenant", s.TenantSettings(2))
    known = shop.world.etcd.state.tenants[shop.world.digests.tenant(shop.name)]
    await shop.store(of(name := shop.named_in(known.shards[1]), "ann"))
    await hold(shop)
    await fail_after_guard(shop, of(name, "bob"))
    await erase(shop, "bob")
    assert await within(120, lambda: is_erased(shop, "bob"))
    assert await shop.found("text") == [name]


@simulated(speaks=PREVIOUS)
async def test_no_guard_ends_until_the_upgrade_is_finished_and_then_a_repeat_ends_it(shop):
    await hold(shop)
    await fail_after_guard(shop, of("new", "ann", "bob"))
    assert await previewed(shop, "bob") == await erase(shop, "bob") == [["LIT-1"]]
    await install(shop.clients, SPOKEN)
    await finish(shop.world)
    assert await erase(shop, "bob") == [[]]


@simulated(speaks=PREVIOUS)
async def test_a_redaction_that_gives_a_record_to_a_held_person_guards_nobody_whom_it_drops(shop):
    await shop.store(of("r", "bob", "cy", revision=1))
    await hold(shop)
    await shop.store(of("r", "ann", "cy", revision=2, redact=True))
    assert (await erase(shop, "bob", "cy"), await shop.found("text")) == ([[], ["LIT-1"]], ["r"])


@pytest.mark.parametrize("target", [EVERYTHING, s.Target(record="new")], ids=lambda each: each.kind)
@simulated(nodes=1)
async def test_a_held_merge_defers_nothing(shop, target):
    await shop.store(of("his", "bob"))
    await shop.erase("bob")
    await hold(shop, target)
    merge = of("new", "bob", merge=True)
    assert await statuses(shop, merge, dry_run=True) == await statuses(shop, merge) == ["held"]
    await shop.store(of("new", "cy"))
    assert (await release(shop), await shop.found("text")) == ([], ["new"])


@simulated()
async def test_nor_does_one_that_a_hold_overtakes(shop):
    await shop.store(of("new", "cy"))
    await shop.erase("bob")
    seen = delaying(shop, 3.0, proposes(c.Erase))
    merging = shop.world.spawn(statuses(shop, of("new", "bob", merge=True)))
    await reach("a proposal", lambda: seen, 0.01)
    await hold(shop, "cy")
    assert await merging == ["unavailable"]
    assert (await release(shop), await shop.found("text")) == ([], ["new"])


@simulated()
async def test_the_guard_of_a_failed_write_does_not_hold_a_merge(shop):
    await shop.erase("bob")
    await hold(shop)
    await fail_after_guard(shop, of("new", "ann"))
    assert await statuses(shop, of("new", "bob", merge=True)) == ["erased"]
