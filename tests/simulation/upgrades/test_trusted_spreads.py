"""Trusted folders from before a move have its records on the old shard, while the log gives them to the new one."""

from unittest import mock

import pytest

from efface.api import schemas as s
from efface.base.errors import Unavailable
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.shard.spread import moving
from tests.set_up import need
from tests.simulation import inspection
from tests.simulation.bundling import Backup
from tests.simulation.plain import record, summary
from tests.simulation.proof.test_bystanders import trust_old_folders
from tests.simulation.proof.test_counts import told
from tests.simulation.scripted import reach, simulated
from tests.simulation.spreading.test_given_up_moves import give_up, held_by
from tests.simulation.spreading.test_stray_records import PARTIAL_MERGE, merge_partial_after_a_spread

HERS, OTHERS = [f"hers{n}" for n in range(8)], [f"other{n}" for n in range(8)]


async def back_up(shop, shards=1) -> Backup:
    await shop.store(*(record(name, "secret", who="ann") for name in HERS))
    await shop.store(*(record(name, "plain", who="bob") for name in OTHERS))
    await shop.spread(shards)
    await shop.store(*(summary(f"of {name}", [name], "digest") for name in HERS + OTHERS))
    await shop.snapshot()
    return Backup(shop.world)


async def trust(shop, backup):
    await shop.erase("nobody")  # so that the bundle has the moves
    trust_old_folders(shop, backup)
    await reach("the trusted start", lambda: shop.world.etcd.state.losses.trusted_at)


def tenant_of(shop):
    return shop.world.etcd.state.tenants[shop.world.digests.tenant(shop.name)]


async def check_only_hers_are_gone(shop):
    await reach("the hand-over", lambda: not shop.world.etcd.state.spreading)
    await shop.settle()
    assert await shop.found("secret plain") == OTHERS
    assert await shop.found("digest") == [f"of {name}" for name in OTHERS]
    assert [name for name in HERS + OTHERS if await shop.ask("get_record", id=name)] == OTHERS
    assert not any(inspection.remains(machine, ["secret"]) for machine in shop.world.machines.values())


@pytest.mark.parametrize("shards", [1, 2])
@simulated(shards=3)
async def test_trusted_folders_from_before_a_spread_give_every_record(shop, shards):
    backup = await back_up(shop, shards)
    await shop.spread(3)
    await trust(shop, backup)
    assert all([await shop.has_text(name, "plain") for name in OTHERS])
    await shop.settle()
    assert await told(shop, await shop.erase("ann")) == (True, len(HERS), False)
    await check_only_hers_are_gone(shop)
    await shop.store(*(record(name, "edited", who="cy") for name in OTHERS))
    assert (await shop.found("plain"), await shop.found("edited")) == ([], OTHERS)
    await shop.erase("cy")
    assert await shop.found("edited digest") == []


@pytest.mark.parametrize("held", [c.FlipMove, c.EndMove])
@simulated(shards=3)
async def test_a_move_that_was_under_way_ends_with_every_record(shop, held):
    """Its range has come from a third shard, which is where the folders have it."""
    backup = await back_up(shop)
    await shop.spread(2)
    propose, stopped = StateFollower.propose, []

    async def stop_at_the_second_shard(follower, *commands, **term):
        if held in map(type, commands) and tenant_of(shop).move.source == tenant_of(shop).shards[1]:
            stopped.append(held)
            raise Unavailable("held up")
        return await propose(follower, *commands, **term)

    with mock.patch.object(StateFollower, "propose", stop_at_the_second_shard):
        await shop.ask("put_tenant", s.TenantSettings(3))
        await reach("the move to stop", lambda: stopped)
        await trust(shop, backup)
    await reach("the spread to end", lambda: not shop.world.etcd.state.spreading)
    assert all([await shop.has_text(name, "secret") for name in HERS])
    await shop.certificate(await shop.erase("ann"))
    await check_only_hers_are_gone(shop)


@simulated(shards=2)
async def test_a_tenant_refuses_until_its_records_are_handed_over(shop):
    other = shop.other("unspread")
    await other.store(record("r", "plain"))
    backup = await back_up(shop)
    await shop.spread(2)
    with mock.patch("efface.shard.spread.taking._take", side_effect=Unavailable("held up")):
        await trust(shop, backup)
        need(await other.has_text("r", "plain"), "a cluster that serves")
        erasure = await shop.erase("ann")
        assert [each.name for each in (await shop.status_after(20, erasure)).waiting_on] == ["snapshots"]
        for name in OTHERS:
            with pytest.raises(Unavailable):
                await shop.once("get_record", id=name)
        assert not await shop.is_stored(record(OTHERS[0], "edited"))
        assert any("handed over" in problem for problem in (await shop.world.ask("cluster")).problems)
    _, records, is_lower_bound = await told(shop, erasure)
    assert is_lower_bound or records == len(HERS)
    await check_only_hers_are_gone(shop)


@simulated(shards=2)
async def test_a_new_primary_ends_a_hand_over_and_a_restore_keeps_it(shop):
    backup = await back_up(shop)
    await shop.spread(2)
    with mock.patch.object(moving, "_let_go", side_effect=Unavailable("held up")) as let_go:
        await trust(shop, backup)
        await reach("the copies", lambda: any(call.args[2] for call in let_go.call_args_list))
        shop.world.machines[primary := shop.shards[0].primary].kill()
    await shop.erase("ann")
    assert all([await shop.has_text(name, "plain") for name in OTHERS])
    shop.world.machines[primary].start()
    await shop.settle()
    await shop.restore(await shop.snapshot())
    await shop.certificate(await shop.erase("nobody"))
    await check_only_hers_are_gone(shop)


@simulated(nodes=9, shards=2, evict_after_s=5.0)
async def test_a_give_up_of_the_owner_ends_the_wait(shop):
    backup = await back_up(shop)
    await shop.spread(2)
    first, second = shop.shards
    need(set(first.holders).isdisjoint(second.holders), "shards on different nodes")
    with mock.patch("efface.shard.spread.taking._take", side_effect=Unavailable("held up")):
        await trust(shop, backup)
        erasure = await shop.erase("ann")
        await shop.status_after(5, erasure)
        shop.lose(*shop.shards[1].holders)
    await give_up(shop, 1)
    await shop.certificate(erasure)
    await check_only_hers_are_gone(shop)


@simulated(nodes=9, shards=2, evict_after_s=5.0)
async def test_an_owner_that_is_given_up_gets_the_edits_that_its_snapshot_lacks(shop):
    await back_up(shop)
    await shop.store(*(record(name, "edited", who="cy") for name in OTHERS))
    backup = Backup(shop.world)
    await shop.spread(2)
    with mock.patch("efface.shard.spread.taking._take", side_effect=Unavailable("held up")):
        await trust(shop, backup)
        await shop.status_after(5, await shop.erase("ann"))
        shop.lose(*shop.shards[1].holders)
    await give_up(shop, 1)
    await reach("the hand-over", lambda: not shop.world.etcd.state.spreading)
    await shop.settle()
    assert (await shop.found("plain secret"), await shop.found("edited")) == ([], OTHERS)
    await shop.certificate(await shop.erase("cy"))
    assert await shop.found("plain edited digest") == []
    running = (machine for machine in shop.world.machines.values() if machine.name in shop.shards[1].holders)
    assert not any(inspection.remains(machine, ["plain", "edited"]) for machine in running)


@simulated(**PARTIAL_MERGE)
async def test_a_merge_of_partial_replicas_long_after_a_trusted_start_brings_no_record_of_a_range_that_has_moved(shop):
    await trust(shop, Backup(shop.world))
    await shop.settle()
    await merge_partial_after_a_spread(shop)
    need(found := await shop.found("draft"), "the write to take effect")
    assert found == held_by(shop, 0)
