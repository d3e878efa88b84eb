"""Disks that writes fill: the writes are refused in time, and everything else goes on."""

import asyncio
import re

import pytest

from efface.api import schemas as s
from efface.base.errors import Unavailable
from efface.base.room import room_on
from efface.base.tasks import insist
from efface.cluster.control.placement import spare_order
from efface.cluster.etcd.process import ROOM_BYTES
from efface.placement.full_disk import FULL_S, MISSED_S
from efface.shard.jobs import nightly
from efface.shard.replication import recruiting
from tests.set_up import need
from tests.simulation.clients import vector_of
from tests.simulation.plain import record
from tests.simulation.scenarios import NEVER_S, TENANT, delay, is_a, scenario, write
from tests.simulation.scripted import reach, simulated, within
from tests.simulation.settling import unwhole

BALLAST_BYTES = 2 << 20


async def write_until_refused(clients):
    for _ in range(1000):
        name, subject = clients.history.word("r", TENANT), clients.history.word("u", TENANT)
        try:
            await clients.write([clients.draft(name, [subject])])
        except Unavailable as refusal:
            return str(refusal)
    raise AssertionError("the disks never filled")


@pytest.mark.parametrize("small", ["n1", "n3", "n1, n2, n3"])
def test_writes_stop_at_the_reserve_and_searches_and_erasures_go_on(small):
    async def script(clients):
        world, first = clients.world, await write(clients)
        disks = [world.machines[name].disk for name in small.split(", ")]
        for disk in disks:
            disk.write_file("ballast", bytes(BALLAST_BYTES))
            disk.fill(disk.used_bytes // 2 + 60_000)  # a third of so small a disk is its reserve
        began_s, refusal = world.loop.now_s, await write_until_refused(clients)
        assert "is nearly full" in refusal and any(name in refusal for name in small.split(", "))
        assert world.loop.now_s < began_s + 10
        with pytest.raises(Unavailable, match="is nearly full"):
            await clients.post(clients.history.word("a", TENANT), [first])
        await asyncio.sleep(2.0)
        cluster = await world.ask("cluster")
        assert not cluster.healthy and "its disk is nearly full" in cluster.problems[0]
        assert first in {hit.record for hit in (await clients.search(TENANT)).hits}
        await clients.erase(first)
        await asyncio.sleep(3.0)
        assert (await clients.follow(clients.history.erasures[first])).state == "complete"
        errors = [env.metrics["efface_disk_errors_total"] for m in world.machines.values() for env in m.envs.values()]
        assert not any(errors) and not unwhole(world)
        for disk in disks:
            disk.remove("ballast")
        await asyncio.sleep(2.0)
        assert (await world.ask("cluster")).healthy
        await asyncio.wait_for(write(clients), 0.5)

    scenario()(script)()


@pytest.mark.parametrize("full", ["n1", "n3"])
def test_a_disk_that_something_else_fills_to_the_brim_costs_only_its_own_node(full):
    async def script(clients):
        world = clients.world
        await write(clients)
        world.machines[full].disk.fill()
        await asyncio.wait_for(insist(lambda: write(clients)), 8.0)
        epoch = world.etcd.state.shards[0].epoch
        for _ in range(10):
            await asyncio.wait_for(write(clients), 0.5)
            await asyncio.sleep(2.0)
        assert world.etcd.state.shards[0].epoch == epoch and full not in world.etcd.state.shards[0].members
        assert f"{full}: its disk is full" in (await world.ask("cluster", node="n2")).problems
        world.machines[full].disk.capacity_bytes = None

    scenario()(script)()


@scenario()
async def test_a_night_on_a_nearly_full_disk_is_made_up_for_by_the_next(clients):
    world, disk = clients.world, clients.world.machines["n3"].disk

    async def pass_a_night():
        for machine in world.machines.values():
            machine.skew_ms += nightly.DAY_MS
        await asyncio.sleep(nightly.CHECK_S + 5)
        found = await world.ask("search", TENANT, s.Search(vector_of("any"), k=1000))
        return [hit for hit in found.hits if hit.artifact]

    disk.write_file("ballast", bytes(BALLAST_BYTES))
    disk.fill(disk.used_bytes // 2 + 60_000)
    await write_until_refused(clients)
    disk.fill(disk.capacity_bytes - disk.used_bytes - 50_000)
    assert not await pass_a_night()
    disk.remove("ballast")
    assert await pass_a_night()


@pytest.mark.parametrize("nodes", [3, 4, 5])
@pytest.mark.parametrize("replica", [0, -1])
def test_one_nearly_full_disk_stops_no_writes_for_long(nodes, replica):
    @simulated(nodes=nodes, evict_after_s=200.0)
    async def script(shop):
        await shop.store(record("a", "canary", who="ada"), record("b", "text"))
        shop.nearly_fill(full := shop.shards[0].members[replica])
        await asyncio.sleep(2)
        assert await within(120, lambda: shop.is_stored(record("c", "text")))
        erasure = await shop.erase("ada")
        for number in range(30):
            await asyncio.sleep(3)
            assert await shop.is_stored(record(f"d{number}", "text"))
        assert (await shop.status_after(300, erasure)).state == "complete"
        shop.world.machines[full].disk.remove("ballast")
        await shop.settle()
        assert len(await shop.found("text")) == 32

    script()


@pytest.mark.parametrize("other", ["full", "dead"])
@simulated(evict_after_s=200.0)
async def test_a_nearly_full_node_that_is_needed_stays_in_its_shards_and_signs(shop, other):
    await shop.store(record("a", "canary", who="ada"))
    shop.nearly_fill("n2")
    (shop.nearly_fill if other == "full" else shop.lose)("n3")
    await asyncio.sleep(300)
    assert ("n2", "verified") in await shop.outcomes(await shop.erase("ada"))
    assert shop.world.etcd.state.nodes["n2"].incarnation == 1


@simulated(nodes=6, shards=2)
async def test_a_nearly_full_node_whose_replicas_would_fill_another_disk_stays_in_its_shards(shop):
    other = shop.other("other")
    await shop.store(*(record(f"r{number}", "text " * 10_000) for number in range(20)))
    await other.store(record("a", "canary", who="ada"))
    need(not set(shop.shards[0].members) & set(other.shards[0].members), "two shards on separate nodes")
    for name in other.shards[0].members:
        (disk := shop.world.machines[name].disk).write_file("ballast", bytes(8 << 20))
        disk.fill(disk.used_bytes // 2 + 600_000)
    shop.nearly_fill(shop.shards[0].members[-1])
    await asyncio.sleep(120)
    assert await other.is_stored(record("b", "text"))
    for tenant in shop, other:
        assert (await tenant.status_after(30, await tenant.erase("ada"))).state == "complete"


def leave_room(shop, node, spare_bytes):
    (disk := shop.world.machines[node].disk).write_file("ballast", bytes(8 << 20))
    disk.fill(disk.used_bytes // 2 + spare_bytes * 3 // 2)  # a third of so small a disk is its reserve


async def store_a_megabyte(shop):
    await shop.store(*(record(f"r{number}", "text " * 10_000) for number in range(20)))


@simulated(nodes=4)
async def test_one_nearly_full_disk_stops_no_writes_though_another_could_not_take_its_replicas(shop):
    await store_a_megabyte(shop)
    [outsider] = set(shop.world.machines) - set(shop.shards[0].members)
    leave_room(shop, outsider, 400_000)
    shop.nearly_fill(shop.shards[0].members[-1])
    await asyncio.sleep(2)
    assert await within(120, lambda: shop.is_stored(record("c", "text")))


@simulated(nodes=5, shards=2, evict_after_s=3600.0)
async def test_a_replica_that_fits_nowhere_else_stops_no_other_shard_of_its_nearly_full_node(shop):
    await store_a_megabyte(shop)
    await (other := shop.other("other")).store(record("a", "canary", who="ada"))
    large, small = shop.shards[0], other.shards[0]
    need(large is not small, "two tenants on different shards")
    for outsider in sorted(shop.world.machines.keys() - large.members):
        leave_room(shop, outsider, 400_000)
    shop.nearly_fill(max({*large.members} & {*small.members}))
    await asyncio.sleep(FULL_S + 3 * MISSED_S)
    assert await within(20, lambda: other.is_stored(record("new", "text")))
    for tenant in shop, other:
        assert (await tenant.status_after(30, await tenant.erase("ada"))).state == "complete"


@pytest.mark.parametrize("fits_elsewhere", [False, True])
@simulated(nodes=5)
async def test_one_nearly_full_disk_of_five_stops_no_write(shop, fits_elsewhere):
    await store_a_megabyte(shop)
    for outsider in [] if fits_elsewhere else sorted(shop.world.machines.keys() - shop.shards[0].members):
        leave_room(shop, outsider, 400_000)
    shop.nearly_fill(shop.shards[0].members[-1])
    for number in range(int(FULL_S + 3 * MISSED_S) // 3):
        await asyncio.sleep(3)
        assert await within(5, lambda number=number: shop.is_stored(record(f"new{number}", "text")))
    if not fits_elsewhere:
        assert (await shop.status_after(30, await shop.erase("of r0"))).state == "complete"


@pytest.mark.parametrize("full", [1, 2])
@simulated(nodes=5)
async def test_writes_leave_half_of_one_members_reserve_and_all_of_two(shop, full):
    await store_a_megabyte(shop)
    for name in (names := shop.shards[0].members[-full:]):
        leave_room(shop, name, -10_000)
    await asyncio.sleep(1)
    stored = [await shop.is_stored(record(f"new{number}", "more " * 10_000)) for number in range(70)]
    room = room_on(shop.world.machines[names[0]].disk)
    assert (stored[0], stored[-1]) == (full == 1, False) and room.spare_bytes > -room.reserve_bytes // 2 - 100_000
    assert (await shop.status_after(30, await shop.erase("of r0"))).state == "complete"


@pytest.mark.parametrize("roomy", range(2))
@pytest.mark.parametrize("fault", ["lost", "removed", "full"])
@simulated(nodes=5, evict_after_s=20.0)
async def test_a_replica_goes_to_the_node_that_has_room_for_it(shop, fault, roomy):
    await store_a_megabyte(shop)
    *staying, going = shop.shards[0].members
    outsiders = sorted(set(shop.world.machines) - {going, *staying})
    taker, [small] = outsiders.pop(roomy), outsiders
    leave_room(shop, small, 400_000)
    if fault == "removed":
        await shop.ask("remove_node", id=going)
    else:
        (shop.lose if fault == "lost" else shop.nearly_fill)(going)
    assert await within(120, lambda: set(shop.shards[0].wanted) == set(shop.shards[0].trusted) == {taker, *staying})
    assert small not in shop.shards[0].holders and await within(10, lambda: shop.is_stored(record("c", "text")))


@simulated(shards=2, stores=2)
async def test_copies_that_begin_together_leave_a_disk_above_its_reserve(shop):
    for tenant in shop, shop.other("other"):
        await store_a_megabyte(tenant)
    new = await shop.admit(replaces="n3")
    leave_room(shop, new.name, 1_600_000)
    new.start()
    await asyncio.sleep(60)
    assert sum(new.name in shard.holders for shard in shop.world.etcd.state.shards) == 1
    assert f"{new.name}: its disk has no room for a replica that it should hold" in (await shop.ask("cluster")).warnings
    for tenant in shop, shop.other("other"):
        assert await tenant.is_stored(record("c", "text"))
    new.disk.remove("ballast")
    assert await within(60, lambda: shop.world.etcd.state.nodes["n3"].state == "removed")


@simulated(shards=4)
async def test_evening_out_sends_no_replica_to_a_node_with_little_room(shop):
    for name in "abcd":
        await store_a_megabyte(shop.other(name))
    new = await shop.admit()
    leave_room(shop, new.name, 400_000)
    new.start()
    await asyncio.sleep(30)
    assert not (await shop.ask("cluster")).changes
    assert not any(new.name in shard.holders for shard in shop.world.etcd.state.shards)


@pytest.mark.parametrize("fault", ["lost", "full"])
@simulated(nodes=18, evict_after_s=3600.0)
async def test_the_last_of_many_spares_takes_the_replica_if_it_alone_has_room(shop, fault):
    await store_a_megabyte(shop)
    members, control = shop.shards[0].members, shop.world.etcd.state.control
    order = spare_order(0, [name for name in shop.world.machines if name not in members])
    *small, taker = sorted(order, key=lambda name: (name in control, order[name]))
    for name in small:
        leave_room(shop, name, 400_000)
    going = min(members[1:], key=lambda name: name in control)
    (shop.lose if fault == "lost" else shop.nearly_fill)(going)
    assert await within(120, lambda: taker in shop.shards[0].members)
    assert await within(10, lambda: shop.is_stored(record("c", "text")))
    assert await within(recruiting.RESTART_S + 10, lambda: taker in shop.shards[0].trusted)


@simulated(nodes=5, evict_after_s=3600.0)
async def test_spares_that_lack_room_for_a_shard_which_needs_one_say_so(shop):
    await store_a_megabyte(shop)
    for name in sorted(set(shop.world.machines) - set(shop.shards[0].members)):
        leave_room(shop, name, 400_000)
    shop.lose(shop.shards[0].members[-1])
    await asyncio.sleep(30)
    assert any("no room for a replica" in warning for warning in (await shop.ask("cluster")).warnings)


@pytest.mark.parametrize("fault", ["lost", "full"])
@simulated(nodes=5, evict_after_s=3600.0)
async def test_a_shard_that_takes_no_write_for_want_of_room_is_a_problem(shop, fault):
    async def is_listed():
        return any(re.fullmatch(r"no writes.*room.*\(shards 0\)", one) for one in (await shop.ask("cluster")).problems)

    await store_a_megabyte(shop)
    for name in (outsiders := sorted(set(shop.world.machines) - set(shop.shards[0].members))):
        leave_room(shop, name, -100_000)
    going = shop.shards[0].members[-1]
    shop.lose(going) if fault == "lost" else shop.world.machines[going].disk.fill()
    await asyncio.sleep(30)
    need(not await shop.is_stored(record("c", "text")), "a write to be refused")
    assert await is_listed()
    shop.world.machines[outsiders[0]].disk.remove("ballast")
    await shop.store(record("c", "text"))
    assert not await is_listed()


@simulated(nodes=5, evict_after_s=3600.0)
async def test_a_copy_needs_no_room_for_what_has_been_erased(shop):
    people = ["ann", "ada", "bob", "ada", "cy"] * 4
    await shop.store(*(record(f"r{number}", "text " * 10_000, who=who) for number, who in enumerate(people)))
    await shop.certificate(await shop.erase("ada"))
    for name in sorted(set(shop.world.machines) - set(shop.shards[0].members)):
        leave_room(shop, name, 850_000)
    shop.lose(shop.shards[0].members[-1])
    assert await within(60, lambda: shop.is_stored(record("c", "text")))


@pytest.mark.parametrize("down_s", [0, 5])
@pytest.mark.parametrize("stores", [1, 2])
def test_a_copy_that_a_restart_interrupts_keeps_its_room(stores, down_s):
    @simulated(shards=2, stores=stores)
    async def script(shop):
        def held():
            return sum(new.name in shard.holders for shard in shop.world.etcd.state.shards)

        for tenant in shop, shop.other("other"):
            await store_a_megabyte(tenant)
        new = await shop.admit(replaces="n3")
        leave_room(shop, new.name, 1_600_000)
        delay(shop.clients, NEVER_S, lambda _, to, call: to.node == new.name and is_a(call, "Fingerprints"))
        new.start()
        await reach("a copy to begin", held)
        new.kill()
        await asyncio.sleep(down_s)
        new.start()
        await asyncio.sleep(30)
        shop.world.wires.taps.clear()
        await asyncio.sleep(60)
        assert held() == 1
        for tenant in shop, shop.other("other"):
            assert await tenant.is_stored(record("c", "text"))

    script()


@simulated(nodes=4, evict_after_s=60.0)
async def test_a_dead_voter_of_four_nodes_keeps_its_vote_until_another_has_room_for_etcd(shop):
    await shop.store(record("a", "canary", who="ada"))
    control = shop.world.etcd.state.control
    [outsider] = set(shop.world.machines) - set(control)
    leave_room(shop, outsider, ROOM_BYTES // 2)
    await asyncio.sleep(10)
    assert (await shop.ask("cluster")).healthy
    shop.lose(dead := control[-1])
    assert (await shop.status_after(200, await shop.erase("ada"))).state == "complete"
    assert await within(200, lambda: not shop.world.etcd.state.usable(dead))
    (leader := shop.world.machines[control[0]]).kill()
    leader.start()
    await asyncio.sleep(60)
    assert shop.world.etcd.state.control == control and await shop.is_stored(record("b", "text"))
    [problem] = (await shop.ask("cluster")).problems
    assert f"the vote of {dead} cannot pass on" in problem
    shop.world.machines[outsider].disk.capacity_bytes = None
    assert await within(30, lambda: outsider in shop.world.etcd.state.control)
    await asyncio.sleep(10)
    assert (await shop.ask("cluster")).healthy


@simulated(nodes=6, evict_after_s=3600.0)
async def test_a_vote_does_not_take_the_room_of_a_copy(shop):
    await store_a_megabyte(shop)
    control, members = shop.world.etcd.state.control, shop.shards[0].members
    [outsider] = set(shop.world.machines) - set(control)
    need(outsider not in members, "a node with neither a vote nor a replica")
    for name in sorted(set(shop.world.machines) - set(members)):
        leave_room(shop, name, 400_000 + ROOM_BYTES * (name == outsider))
    delay(shop.clients, NEVER_S, lambda _, to, call: to.node == outsider and is_a(call, "Fingerprints"))
    shop.lose(members[-1])
    await reach("a copy to begin", lambda: outsider in shop.shards[0].joining)
    await asyncio.sleep(60)
    assert shop.world.etcd.state.control == control
