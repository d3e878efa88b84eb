"""Snapshots are taken and read back though a node was away."""

import pytest

from efface.api.recovery import OpenedKey
from efface.base.config.recovery_key import SNAPSHOTS_KEY, unseal
from efface.base.errors import Refused
from efface.base.tasks import attempt
from tests.set_up import need
from tests.simulation.archive import words_in_snapshots
from tests.simulation.plain import record, summary
from tests.simulation.scripted import simulated, within, without_interim_snapshots


@simulated(nodes=7, evict_after_s=5.0)
async def test_a_shard_that_is_given_up_serves_though_few_nodes_have_shares_of_the_snapshots_key(shop):
    world = shop.world
    await shop.store(record("r", "text"))
    doomed = shop.shards[0].holders
    away = [machine for name, machine in world.machines.items() if name not in doomed][-1]
    away.kill()
    await shop.snapshot()
    shop.lose(*doomed)
    away.start()
    await shop.give_up_first_shard()
    assert await within(120, lambda: shop.once("get_record", id="r")), (await shop.ask("cluster")).problems


@pytest.mark.parametrize("is_restored", [False, True])
@simulated(nodes=2)
async def test_of_two_nodes_a_snapshot_is_taken_without_the_second_though_a_write_has_failed(shop, is_restored):
    first = shop.through("n1")
    await shop.store(record("a", kept := "qzr00001x"))
    shop.world.machines["n2"].kill()
    need(not await attempt(first.is_stored(record("b", failed := "qzr00002x"))), "the write to fail")
    taken = await first.ask("create_snapshot")
    assert await within(120, lambda: shop.world.etcd.state.snapshots.is_ready(taken.id))
    assert await words_in_snapshots(shop.world) == {kept}
    if is_restored:
        await shop.restore(taken.id)
        assert (await shop.text("a"), await shop.text("b")) == (kept, None)
    else:
        shop.world.machines["n2"].start()
        await shop.store(record("b", failed))
        await shop.snapshot()
        assert await words_in_snapshots(shop.world) == {kept, failed}


@simulated(nodes=2)
async def test_of_two_nodes_a_snapshot_has_no_artifact_without_its_uncommitted_source(shop):
    first = shop.through("n1")
    await shop.store(record("a", "text"))
    shop.world.machines["n2"].kill()
    for item in record("b", source := "qzr00001x"), summary("s", ["b"], made := "qzr00002x"):
        need(not await attempt(first.is_stored(item)), "the write to fail")
    taken = await first.ask("create_snapshot")
    await within(60, is_ready := lambda: shop.world.etcd.state.snapshots.is_ready(taken.id))
    shop.world.machines["n2"].start()
    assert await within(120, is_ready)
    assert await words_in_snapshots(shop.world) in (set(), {source, made})


@without_interim_snapshots()
@simulated(nodes=7, evict_after_s=5.0)
async def test_a_shard_that_is_given_up_serves_with_few_shares_though_every_voter_has_restarted(shop):
    doomed = shop.world.etcd.state.shards[0].holders
    *others, away = (machine for name, machine in shop.world.machines.items() if name not in doomed)
    away.kill()  # before the first write, for which the snapshots' key is dealt
    await shop.store(record("r", "text"))
    await shop.snapshot()
    shop.lose(*doomed)
    for machine in others:
        machine.kill()
    for machine in *others, away:
        machine.start()
    await shop.give_up_first_shard()
    with pytest.raises(Refused, match="not the present key"):
        await shop.ask("take_key", OpenedKey("00" * 32))
    sealed = bytes.fromhex((await shop.ask("sealed_key")).sealed)
    await shop.ask("take_key", OpenedKey(unseal(shop.world.recovery_key, sealed, SNAPSHOTS_KEY).hex()))
    assert await within(90, lambda: shop.once("get_record", id="r")), (await shop.ask("cluster")).problems
    assert (await shop.ask("sealed_key")).sealed is None
