"""Every way of going back has the same consequences (cluster/control/after_losses.py)."""

import asyncio
from unittest.mock import AsyncMock, patch

import pytest

from efface.api import outside
from efface.api import retention as rt
from efface.api.requests import NewRequest
from efface.base.errors import Unavailable
from efface.bundle import backups
from efface.bundle.tail import Bundle
from efface.cluster.bundling.lease_monitor import LeaseMonitor
from efface.cluster.bundling.provenance import Provenance
from efface.cluster.etcd.calls import Standing
from tests.set_up import need
from tests.simulation.bundle.test_bundle import restart_all
from tests.simulation.bundle.test_starts_on_backups import adopt_as_copy, put_back, stop_all
from tests.simulation.plain import record
from tests.simulation.scripted import losing_writes, reach, simulated, within
from tests.simulation.settling import owes_merges


async def restore(shop):
    await shop.restore(await shop.snapshot())


async def give_up(shop):
    await shop.snapshot()
    shop.lose(*shop.shards[0].holders)
    await shop.give_up_first_shard()


async def trust_backup(shop):
    stop_all(shop)
    put_back(shop.bundle, shop.bundle.objects)
    need(await backups.trust(Bundle.of(shop.world.config, shop.bundle)), "a copy")
    await restart_all(shop.clients)


async def trust_backup_that_comes_late(shop):
    """As when a mirror has let the nodes start."""
    with patch.object(Provenance, "see"), patch.object(LeaseMonitor, "admit", AsyncMock()):
        await trust_backup(shop)
        await asyncio.sleep(5)
    await asyncio.sleep(10)


async def move(shop):
    await adopt_as_copy(shop)
    await restart_all(shop.clients)


async def begin(shop):
    await shop.ask("put_custodian", outside.Coverage([shop.name]), "table")
    await shop.store(record("old", "text", meta={"at": "1999-01-01"}))
    await shop.ask("put_retention", rt.PutRetention(rules=[rt.Rule(field="at", after_days=1)]))


@pytest.mark.parametrize("way", [restore, give_up, trust_backup, trust_backup_that_comes_late, move])
def test_each_way_of_going_back_has_all_the_consequences_and_a_move_has_none(way):
    @losing_writes()
    @simulated(nodes=7 if way is give_up else 3)
    async def run(shop):
        await begin(shop)
        before = shop.world.etcd.state.position
        await way(shop)
        await shop.store(record("later", "text"))
        state = shop.world.etcd.state
        await shop.other("other").store(record("r", "text"))
        request = await shop.ask(
            "create_request", NewRequest(id="DSR-1", type="access", subjects=["nobody"], tenants=["other"])
        )
        consequences = {
            "retention is paused": (await shop.ask("get_retention")).paused,
            "rows get new keys": max(state.outside.losses, default=0) > before,
            "outside stores are swept": state.outside.custodians["table"].sweep_at > before,
            "nobody is said never to have been here": request.found is None,
        }
        assert consequences == dict.fromkeys(consequences, way is not move)

    run()


@pytest.mark.parametrize("has_run_between", [False, True])
@simulated()
async def test_a_move_after_a_start_on_a_backup_is_no_second_loss_and_hides_no_first(shop, has_run_between):
    await begin(shop)
    if has_run_between:
        await trust_backup(shop)
        await shop.store(record("later", "text"))
        await shop.ask("put_retention", rt.PutRetention(rules=[rt.Rule(field="at", after_days=1)]))
    else:
        stop_all(shop)
        put_back(shop.bundle, shop.bundle.objects)
        need(await backups.trust(Bundle.of(shop.world.config, shop.bundle)), "a copy")
    for _ in range(2):
        await move(shop)
        await shop.store(record("later", "text"))
        assert (await shop.ask("get_retention")).paused != has_run_between


@simulated()
async def test_a_start_on_a_backup_gives_no_version_again_that_the_lost_history_may_have_given(shop):
    await shop.store(record("r", "first"))
    term = shop.world.etcd.state.last_term
    await trust_backup(shop)
    await shop.store(record("r", "second"))
    assert shop.shards[0].term > term + 10_000


@pytest.mark.parametrize("returns", [True, False])
@simulated(evict_after_s=60.0)
async def test_retention_waits_for_the_node_that_a_bare_majority_lacks_and_is_paused_if_that_is_revoked(shop, returns):
    await begin(shop)
    away, *others = shop.world.machines.values()
    stop_all(shop)
    for machine in others:
        machine.standing = Standing(unvouched=True)
        machine.start()
    await shop.store(record("later", "text"))
    reason = f"retention waits for {away.name} "
    with pytest.raises(Unavailable, match=reason):
        await shop.once("run_retention", rt.RunRetention())
    assert reason in str((await shop.ask("cluster")).warnings)
    if returns:
        away.start()
        await reach("the merge", lambda: not owes_merges(shop.world))
        assert (await shop.ask("run_retention", rt.RunRetention())).deleted == 1
    else:
        await shop.erase("somebody")
        assert await within(120, lambda: shop.world.etcd.state.retention.paused)
        assert await shop.text("old") == "text"
    assert reason not in str((await shop.ask("cluster")).warnings)


@simulated()
async def test_a_node_that_starts_after_the_others_does_not_pause_retention_again(shop):
    await begin(shop)
    stop_all(shop)
    put_back(shop.bundle, shop.bundle.objects)
    need(await backups.trust(Bundle.of(shop.world.config, shop.bundle)), "a copy")
    late, *others = shop.world.machines.values()
    for machine in others:
        machine.start()
    await shop.store(record("later", "text"))
    await shop.ask("put_retention", rt.PutRetention(rules=[rt.Rule(field="at", after_days=2)]))
    late.start()
    await shop.settle()
    assert not (await shop.ask("get_retention")).paused
