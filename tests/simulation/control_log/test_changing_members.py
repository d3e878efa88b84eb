"""A change of members goes through whatever node is away meanwhile, or is refused beforehand."""

import asyncio

import pytest
from msgspec.structs import replace

from efface.base.errors import Unavailable
from efface.base.tasks import now_s
from efface.cluster.control.absences import KEY_LEASE_S
from tests.set_up import need
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within


@simulated(nodes=2)
async def test_a_crash_as_the_third_node_starts_leaves_a_majority(shop):
    await shop.store(record("r1", "text", who="ada"))
    (await shop.admit()).start()
    await reach("n3 to start", lambda: shop.world.etcd.state.nodes["n3"].state != "added", 0.001)
    shop.lose("n2")
    await asyncio.sleep(10)
    assert await within(60, lambda: shop.try_to_erase("ada")), shop.world.etcd.state.control


@simulated(shards=4)
async def test_replace_copies_each_replica_before_it_drops_one(shop):
    await shop.spread(4)
    await shop.store(*(record(f"r{n}", "text") for n in range(200)))
    new, copies = await shop.admit(replaces="n1"), set()
    await asyncio.sleep(5)
    new.start()

    def is_removed():
        copies.update(len(shard.in_sync) for shard in shop.shards)
        return shop.world.etcd.state.nodes["n1"].state == "removed"

    await reach("n1 to be removed", is_removed, 0.005)
    assert min(copies) >= 3


@simulated(nodes=1)
async def test_nodes_that_never_started_hold_up_no_certificate(shop):
    await shop.store(record("r1", "text", who="ada"))
    for _ in range(2):
        await shop.admit()
    status = await shop.status_after(60, await shop.erase("ada"))
    need(status.state == "complete", "the erasure to complete")
    assert await within(60, lambda: shop.once("certificate", id=status.id))


@simulated(nodes=4, shards=4)
async def test_remove_drops_no_replica_while_the_node_that_would_take_it_is_away(shop):
    etcd = shop.world.etcd
    (away := shop.world.machines["n4"]).kill(power=True)
    away.holds += 1
    await asyncio.sleep(10)
    await shop.ask("remove_node", id="n1")
    await asyncio.sleep(20)
    assert {len(shard.wanted) for shard in etcd.state.shards} == {3}
    away.holds -= 1
    away.start()
    await reach("n1 to be removed", lambda: etcd.state.nodes["n1"].state == "removed")


@pytest.mark.parametrize("is_off", [False, True])
@simulated(shards=2)
async def test_a_fifth_node_waits_until_a_dead_one_is_removed_and_keys_can_then_be_destroyed(shop, is_off):
    """A node that looks stopped may only be cut off. So its key goes as soon, and erasures wait for its lease alone."""
    etcd = shop.world.etcd
    await shop.store(record("r1", "text", who="ada"))
    await shop.spread(2)
    shop.lose("n3") if is_off else shop.world.machines["n3"].kill()
    lapses_s = now_s() + KEY_LEASE_S
    (await shop.admit()).start()
    await reach("n4 to start", lambda: etcd.state.size == 4)
    with pytest.raises(Unavailable, match="n3 does not answer"):
        await shop.through("n1").once("add_node", shop.world.new_node(shop.world.member(5)))
    await shop.ask("remove_node", id="n3")
    await reach("n3 to be withdrawn", lambda: "n3" in etcd.state.admissions.withdrawn)
    for _ in range(2):
        (await shop.admit()).start()
    await reach("five voters with their shares", lambda: len(etcd.state.control) == 5 and not etcd.state.undealt())
    await shop.ask("put_settings", {"evict_after_s": 15})
    await asyncio.sleep(30)
    shop.lose("n2")
    status = await shop.status_after(lapses_s - 1 - now_s(), erasure := await shop.erase("ada"))
    assert [one.name for one in status.waiting_on] == ["n3"]
    for node in map(etcd.state.nodes.get, ["n2", "n3"]):
        assert node.revoked_at and etcd.state.is_destroyed(node.secret)
    assert (await shop.status_after(30, erasure)).state == "complete"


async def signers(shop, erasure):
    log = (await shop.certificate(erasure))["log"]
    return {head["node"] for head in (log["head"], *log["cosigned"])}


@simulated()
async def test_a_node_that_stays_signs_every_certificate(shop):
    erasure = await shop.erase("ada")
    assert await signers(shop.through("n1"), erasure) == {"n1", "n2"}
    await shop.admit(replaces="n1")
    with pytest.raises(Unavailable, match="start n4 first"):
        await shop.once("add_node", shop.world.new_node(shop.world.member(5), "n2"))
    shop.lose("n3")
    for name in "n1", "n2":
        assert await signers(shop.through(name), erasure) == {"n1", "n2"}


@pytest.mark.parametrize("called_off", [False, True])
def test_two_nodes_that_a_cluster_pub_has_listed_never_sign_together(called_off):
    @simulated(nodes=4)
    async def play(shop):
        erasure = await shop.erase("ada")
        await shop.certificate(erasure)
        shop.lose("n4")  # so that n1 cannot hand over its replicas, and stays a member
        await shop.admit(replaces="n2")
        await shop.ask("remove_node", id="n1")
        if called_off:
            await shop.ask("remove_node", id="n5")
        for name in "n1", "n2", "n3":
            assert "n3" in await signers(shop.through(name), erasure)
        assert shop.world.etcd.state.nodes["n1"].state == "leaving"

    play()


@pytest.mark.parametrize(
    ("second", "refusal"),
    [("n2", "one node is replaced at a time"), ("n1", "replaced already"), ("", "has that address")],
)
@simulated()
async def test_of_two_new_nodes_at_once_that_exclude_each_other_one_is_refused(shop, second, refusal):
    world = shop.world
    n4, n5 = world.member(4), world.member(5)
    n5 = n5 if second else replace(n5, host=n4.host, port=n4.port)
    asked = (
        shop.through(via).once("add_node", world.new_node(member, old))
        for via, member, old in (("n1", n4, second and "n1"), ("n2", n5, second))
    )
    outcomes = await asyncio.gather(*asked, return_exceptions=True)
    assert [refusal in str(each) for each in outcomes if isinstance(each, Exception)] == [True]
    assert len(world.etcd.state.nodes) == len(world.etcd.state.admissions.by_node) == 4


@pytest.mark.parametrize("replaces", ["", "n1"])
@simulated(nodes=2)
async def test_two_nodes_go_on_signing_together_once_a_third_that_never_started_is_removed(shop, replaces):
    await shop.admit(replaces)
    await shop.ask("remove_node", id="n3")
    assert await signers(shop.through("n1"), await shop.erase("ada")) == {"n1", "n2"}
    await reach("n3 to be withdrawn", lambda: "n3" in shop.world.etcd.state.admissions.withdrawn)
    assert await signers(shop, await shop.erase("ada")) == {"n1", "n2"}


@simulated(encrypt=False, evict_after_s=60.0)
async def test_without_encryption_a_dead_node_that_is_replaced_holds_up_no_erasure(shop):
    await shop.store(record("r1", "text", who="ada"), record("r2", "text", who="ben"))
    shop.lose("n3")
    erasure = await shop.erase("ada")
    assert (await shop.status_after(180, erasure)).state != "complete"
    (await shop.admit(replaces="n3")).start()
    for each in erasure, await shop.erase("ben"):
        assert {outcome for name, outcome in await shop.outcomes(each) if name == "n3"} == {"abandoned"}
        assert (await shop.status_after(0, each)).abandoned == ["n3"]
    assert ("n3", "abandoned") in await shop.outcomes(await shop.erase("later"))


@simulated(encrypt=False, evict_after_s=60.0)
async def test_without_encryption_a_node_that_is_restarted_during_its_removal_is_not_abandoned(shop):
    await shop.store(record("r1", "text", who="ada"))
    (old := shop.world.machines["n3"]).kill(power=True)
    (await shop.admit(replaces="n3")).start()
    await asyncio.sleep(30)
    old.start()
    await reach("n3 to be removed", lambda: shop.world.etcd.state.nodes["n3"].state == "removed")
    assert "abandoned" not in {outcome for _, outcome in await shop.outcomes(await shop.erase("ada"))}


@simulated(nodes=1)
async def test_a_cluster_that_has_grown_to_two_asks_for_a_third(shop):
    for is_warned in True, False:
        (await shop.admit()).start()
        await asyncio.sleep(60)
        assert ("add a third node" in str((await shop.ask("cluster")).warnings)) == is_warned
