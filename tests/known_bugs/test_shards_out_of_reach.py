"""A majority of the nodes is up, and none of them has a shard's last writes."""

import asyncio
from unittest.mock import patch

from efface.base.errors import Unavailable
from efface.shard.facts import replay
from tests.known_bugs.marks import known_bug
from tests.simulation.faults import Faults
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within
from tests.simulation.test_recovery import LOST, apart


@known_bug("lost_shard_holds_erasures")
@simulated(nodes=7, evict_after_s=5.0)
async def test_a_lost_shards_erasure_completes_with_no_operator(shop):
    await shop.store(record("a", "text", who="ada"))
    await shop.snapshot()
    shop.lose(*shop.shards[0].holders)
    status = await shop.status_after(90, await shop.erase("ada"))
    assert status.state == "complete", status.waiting_on


@known_bug("only_whole_copy_is_gone")
@simulated(evict_after_s=5.0)
async def test_a_shard_whose_only_whole_copy_is_gone_serves_again_with_no_operator(shop):
    world = shop.world
    await shop.store(record("early", "text"))
    await shop.snapshot()
    lagging = {m: (m.disk.image(), m.databases.after_kill()) for name, m in world.machines.items() if name != "n3"}
    await shop.store(record("late", "text"))
    world.wires.cuts.append(lambda one, to: "store" in (one.role, to.role) and "n3" in (one.node, to.node))
    for machine, image in lagging.items():
        machine.kill()
        machine.swap_disk(image)
        machine.start()
    await asyncio.sleep(3)
    shop.lose("n3")
    await shop.erase("nobody")  # the other two are a working majority
    assert await within(60, lambda: shop.once("get_record", id="late")), (await shop.ask("cluster")).problems


@known_bug("forked_replicas_await_the_third")
@patch("efface.base.config.voters.MOST_VOTERS", 3)
@simulated(nodes=7, voters=3)
async def test_a_shard_serves_without_its_third_node_after_the_other_two_have_left_a_fork(shop):
    await shop.store(record("a", "text"))
    with Faults(shop.clients).cut(apart(LOST)):  # these two voters log the first snapshot, and the rest do not hear
        await reach("a new era", lambda: shop.world.machines["n4"].era.number)
        await reach("a start in it", lambda: not {"n4", "n5"} <= set(shop.world.etcd.state.awaited))
        shop.lose("n3")
    assert await within(300, lambda: shop.once("get_record", id="a"), 5)


@known_bug("one_node_killed_in_restore_loses_shard")
@simulated(nodes=11, evict_after_s=5.0)
async def test_a_shard_needs_no_second_give_up_if_its_new_primary_is_lost_before_its_first_merge(shop):
    await shop.store(record("a", "text"))
    await shop.snapshot()
    shop.lose(*shop.shards[0].members)
    with patch.object(replay, "reclaim", side_effect=Unavailable("not yet")) as reclaim:
        await shop.give_up_first_shard()
        await reach("the refill to end", lambda: reclaim.called)
        shop.lose(shop.shards[0].primary)
    assert await within(60, lambda: shop.once("get_record", id="a"), 5), (await shop.ask("cluster")).problems
