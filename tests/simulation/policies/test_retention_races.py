"""Retention beside changes of its rules, and wrong clocks."""

import asyncio
from unittest.mock import patch

import msgspec
import pytest

from efface.api import retention as r
from efface.base.errors import Refused
from efface.base.tasks import attempt
from efface.gate import clocks
from efface.shard.retention import expiring
from tests.simulation.faults import Faults
from tests.simulation.lineage.test_cascades import CARD, answer
from tests.simulation.plain import record
from tests.simulation.policies.test_retention import RULE, ago, left, pass_days, put, run, ticket
from tests.simulation.scenarios import is_a
from tests.simulation.scripted import reach, simulated


def slow_deletions(delay_s):
    write = expiring.write_records

    async def late(*fields, **named):
        await asyncio.sleep(delay_s)
        return await write(*fields, **named)

    return patch.object(expiring, "write_records", late)


@simulated()
async def test_a_deletion_that_waits_its_turn_goes_with_its_rule(shop):
    await shop.store(ticket("t", ago(99)))
    await put(shop, RULE)
    with slow_deletions(1):
        running = shop.world.spawn(attempt(shop.once("run_retention", r.RunRetention())))
        await asyncio.sleep(0.5)
        await put(shop)
        await running
    await asyncio.sleep(5)
    assert await left(shop) == ["t"]


@pytest.mark.parametrize("days", [-999, 999])
@simulated()
async def test_an_artifact_ages_from_its_post_though_its_primarys_clock_was_wrong(shop, days):
    await shop.store(record("r", "text"))
    pass_days(shop, 1)
    await asyncio.sleep(30)
    pass_days(shop, days, primary := shop.shards[0].primary)
    await shop.store(answer("a", "r"))
    pass_days(shop, -days, primary)
    await put(shop, artifacts_after_days=10)
    assert await run(shop) == (0, 0, 0, 0)
    pass_days(shop, 12)
    await run(shop)
    assert await shop.found(CARD) == []


@pytest.mark.parametrize("has_posted", [False, True])
@simulated()
async def test_a_clock_that_is_behind_takes_no_answer_early_though_nothing_has_run_yet(shop, has_posted):
    await shop.store(record("r", "text"))
    if has_posted:
        await shop.store(answer("first", "r", text="text"))
    pass_days(shop, -999, primary := shop.shards[0].primary)
    await shop.store(answer("a", "r"))
    pass_days(shop, 999, primary)
    await put(shop, artifacts_after_days=10)
    assert (await run(shop), await shop.found(CARD)) == ((0, 0, 0, 0), ["a"])


@pytest.mark.parametrize("is_posted_meanwhile", [False, True])
@simulated()
async def test_nor_does_it_while_another_voter_is_down(shop, is_posted_meanwhile):
    await shop.store(record("r", "text"))
    await put(shop, artifacts_after_days=1)
    if not is_posted_meanwhile:
        await shop.store(answer("a", "r"))
    pass_days(shop, -5, primary := shop.shards[0].primary)
    other = next(machine for name, machine in shop.world.machines.items() if name != primary)
    async with Faults(shop.clients).down(other):
        for _ in range(2):  # the second goes by the time that the first has logged
            await run(shop)
        if is_posted_meanwhile:
            await shop.store(answer("a", "r"))
    pass_days(shop, 5, primary)
    assert (await run(shop), await shop.found(CARD)) == ((0, 0, 0, 0), ["a"])


@patch.object(clocks, "SET_S", 5.0)
@simulated()
async def test_a_post_goes_on_by_the_time_that_was_agreed_if_the_voters_are_slow_to_tell_it_again(shop):
    await shop.store(record("r", "text"))
    await shop.store(answer("first", "r"))
    await asyncio.sleep(6)
    shop.world.wires.taps.append(lambda _, __, call: 2 * clocks.ASK_S if type(call) is clocks.ReadClock else None)
    assert await shop.is_stored(answer("second", "r"))


@simulated()
async def test_rules_go_only_if_that_is_said(shop):
    await shop.store(ticket("t", ago(1)))
    await put(shop, RULE)
    with pytest.raises(ValueError, match="`rules` is missing"):
        msgspec.json.decode(b"{}", type=r.PutRetention)
    with pytest.raises(Refused, match="`rules` is missing"):
        await shop.ask("put_retention", r.PutRetention(artifacts_after_days=1))
    assert (await shop.ask("get_retention")).rules == [RULE]
    assert (await shop.ask("put_retention", {"rules": []})).rules == []


@pytest.mark.parametrize("rules", [{"rules": [RULE]}, {"artifacts_after_days": 1}])
@simulated()
async def test_a_primary_that_lags_the_log_deletes_nothing_by_rules_that_are_gone(shop, rules):
    await shop.store(ticket("t", ago(29)))
    await shop.store(answer("a", "t"))
    await shop.ask("put_retention", r.PutRetention(**rules))
    await asyncio.sleep(20)
    store = shop.shards[0].primary, "store"
    shop.world.wires.taps.append(lambda sender, _, call: 40 if sender[:2] == store and is_a(call, "Follow") else None)
    await shop.ask("put_retention", r.PutRetention(**rules))  # its follower's next call is the first to be slow
    await asyncio.sleep(1)
    await put(shop)
    pass_days(shop, 3)
    await asyncio.sleep(100)
    assert (await left(shop), await shop.found(CARD)) == (["t"], ["a"])


@simulated(shards=4)
async def test_a_run_during_a_spread_takes_just_what_is_due_with_its_answers(shop):
    await shop.store(*(ticket(f"t{number}", ago(99) if number % 3 else None) for number in range(300)))
    await shop.store(*(answer(f"a{number}", f"t{number}") for number in range(300)))
    await put(shop, RULE)
    spreading = shop.world.spawn(shop.spread(4))
    await reach("a move", lambda: shop.world.etcd.state.tenants[shop.world.digests.tenant(shop.name)].move, 0.001)
    await run(shop)
    await spreading
    await asyncio.sleep(15)
    assert await left(shop) == sorted(f"t{number}" for number in range(0, 300, 3))
    assert await shop.found(CARD) == sorted(f"a{number}" for number in range(0, 300, 3))
