"""A shard whose three nodes are gone: it holds up only its own tenants, until they come back or it is given up."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.base.errors import Refused
from efface.base.tasks import insist
from efface.cluster.keys import replica_keys
from tests.simulation import inspection
from tests.simulation.scenarios import scenario, summarise, write
from tests.simulation.schedule import simulate
from tests.simulation.scripted import losing_writes, waiting_for_operator
from tests.simulation.world import Shape

SHAPE = {"nodes": 7, "shards": 7, "evict_after_s": 5.0}


def bare(**shape):
    """What is given up is lost on purpose, so the checks of a settled cluster do not apply."""

    def make_test(script):
        def test():
            outcome = simulate(0, script, Shape(**SHAPE | shape), tell=True)
            assert not outcome.failure, "\n".join(line[:200] for line in [*outcome.story[-60:], outcome.failure])

        return test

    return make_test


async def put(world, tenant, record, *subjects):
    records = s.WriteRecords([s.Record(record, list(subjects), [s.Chunk("word", [1.0, 0.0])])])
    async with asyncio.timeout(60):
        while (
            result := (await insist(lambda: world.ask("write_records", tenant, records))).results[0]
        ).version is None:
            if result.status != "unavailable":
                break
    return result.status


async def found(world, tenant):
    async with asyncio.timeout(60):
        while (hits := await insist(lambda: world.ask("search", tenant, s.Search(text="word", k=100)))).partial:
            await asyncio.sleep(0.5)
    return sorted(hit.record for hit in hits.hits if hit.record)


async def erase(world, tenant, subject):
    return (await insist(lambda: world.ask("erase", tenant, s.Erase([s.Target(subject=subject)])))).erasures[0].id


async def outcomes(world, erasure):
    async with asyncio.timeout(90):
        while (await insist(lambda: world.ask("get_erasure", id=erasure))).state != "complete":
            await asyncio.sleep(1.0)
    certificate = await insist(lambda: world.ask("certificate", id=erasure))
    return {custodian["name"]: custodian["outcome"] for custodian in certificate["custodians"]}


async def snapshot(world):
    taken = await world.ask("create_snapshot")
    await world.until(lambda: not world.etcd.state.snapshots.is_ready(taken.id), 60)
    return taken.id


async def a_tenant_on_each_shard(world):
    by_shard = {}
    for number in range(world.shape.shards):
        await put(world, tenant := f"t{number}", "ann's", "ann")
        await put(world, tenant, "bob's", "bob")
        by_shard[world.etcd.state.tenants[world.digests.tenant(tenant)].shards[0]] = tenant
    return by_shard


def switch_off(world, names):
    for name in names:
        world.machines[name].holds = 1
        world.machines[name].kill(power=True)


def openable(world, name, shards):
    """Which of these replicas of a node the shares on the running machines open. The others are a minority."""
    machine, disks = world.machines[name], [one.disk for one in world.machines.values() if one.running]
    keys = set(inspection.keys_from(disks, f"node/{name}"))
    return [shard for shard in shards if machine.keys[shard] in keys]


def losing(world, shard):
    """The shard's nodes, the shards that are lost with them, and the others that they hold."""
    shards = world.etcd.state.shards
    nodes = set(shards[shard].holders)
    lost = [number for number, one in enumerate(shards) if nodes >= set(one.holders)]
    return sorted(nodes), lost, [n for n, one in enumerate(shards) if nodes & set(one.holders) and n not in lost]


@waiting_for_operator()
@bare()
async def test_a_lost_shard_holds_up_only_its_own_tenants_and_loses_nothing_if_a_replica_returns(clients):
    world = clients.world
    tenants = await a_tenant_on_each_shard(world)
    nodes, lost, touched = losing(world, 0)
    held = {name: [n for n, shard in enumerate(world.etcd.state.shards) if name in shard.holders] for name in nodes}
    assert touched and all(openable(world, name, held[name]) == held[name] for name in nodes)
    switch_off(world, nodes)
    erasures = {shard: await erase(world, tenant, "ann") for shard, tenant in tenants.items()}
    for shard in touched:
        listed = await outcomes(world, erasures[shard])
        assert all(listed[name] == "revoked" for name in nodes if shard in held[name])
    await asyncio.sleep(5.0)
    assert all(openable(world, name, held[name]) == lost for name in nodes)
    waiting = await world.ask("get_erasure", id=erasures[0])
    assert waiting.state != "complete" and all("lost shard (0)" in one.reason for one in waiting.waiting_on)
    assert any(problem.startswith("lost: ") for problem in (await world.ask("cluster")).problems)
    assert f"efface_shards_lost {len(lost)}\n" in await world.ask("metrics")

    back = world.machines[nodes[-1]]
    back.holds = 0
    back.start()
    await world.until(lambda: len(back.disk.listdir(f"{replica_keys.FOLDER}/1")) > len(lost), 30)
    assert back.disk.listdir(f"{replica_keys.FOLDER}/1") == list(map(str, lost))  # before they move to other nodes
    assert await found(world, tenants[0]) == ["bob's"]
    listed = await outcomes(world, erasures[0])
    assert [listed[name] for name in nodes] == ["revoked", "revoked", "verified"]
    assert not openable(world, nodes[0], held[nodes[0]])
    assert await put(world, tenants[0], "eve's", "eve") == "stored"


@losing_writes()
@bare()
async def test_a_shard_that_is_given_up_is_reloaded_through_the_door_and_its_erasures_complete(clients):
    world = clients.world
    tenant = (await a_tenant_on_each_shard(world))[0]
    await put(world, tenant, "shared", "dan")
    taken = await snapshot(world)
    await put(world, tenant, "shared", "cy")
    await put(world, tenant, "late", "eve")
    nodes, lost, _ = losing(world, 0)
    switch_off(world, nodes[:2])
    await asyncio.sleep(0.5)
    with pytest.raises(Refused, match=f"has a replica up, on .*{nodes[2]}"):
        await insist(lambda: world.ask("give_up_shard", id="0"))
    with pytest.raises(Refused, match="numbered 0 to 6"):
        await insist(lambda: world.ask("give_up_shard", id="7"))
    switch_off(world, nodes)
    erasures = [await erase(world, tenant, subject) for subject in ("ann", "cy")]
    await asyncio.sleep(20.0)

    given = await world.ask("give_up_shard", id="0")
    assert (given.snapshot, given.tenants, sorted(given.nodes), given.open_erasures) == (taken, [tenant], nodes, 2)
    assert await found(world, tenant) == ["bob's"]
    for erasure in erasures:
        listed = await outcomes(world, erasure)
        assert {listed[name] for name in nodes} == {"revoked"} and listed["snapshots"] == "verified"
    await asyncio.sleep(5.0)
    assert all(openable(world, name, lost) == lost[1:] for name in nodes)
    assert [await put(world, tenant, *record) for record in (("late", "eve"), ("shared", "dan"))] == [
        "stored",
        "erased",
    ]
    assert "give_up_shard" in [entry.action for entry in (await world.ask("audit", request=s.Period())).entries]


@bare(nodes=3, shards=1)
async def test_a_shard_whose_last_whole_copy_is_gone_begins_again_empty_if_there_is_no_snapshot(clients):
    """The two nodes that are left have old copies, which do not know that the record has gained a subject."""
    world = clients.world
    await put(world, "t", "r", "ann")
    images = {name: (m.disk.image(), m.databases.after_kill()) for name, m in world.machines.items()}
    await put(world, "t", "r", "bob")
    for name in "n1", "n2":
        world.machines[name].kill()
        world.machines[name].swap_disk(images[name])
    world.wires.cuts.append(lambda one, to: "store" in (one.role, to.role) and "n3" in (one.node, to.node))
    for name in "n1", "n2":
        world.machines[name].start()
    await asyncio.sleep(3.0)
    switch_off(world, ["n3"])
    await erase(world, "t", "bob")
    await asyncio.sleep(10.0)
    given = await world.ask("give_up_shard", id="0")
    assert (given.snapshot, given.nodes) == (None, ["n3"])
    assert await found(world, "t") == []
    assert await put(world, "t", "next", "cy") == "stored"


@bare(shards=3, nodes=9)
async def test_a_reload_brings_back_no_record_that_has_moved_to_another_shard(clients):
    world, names = clients.world, [f"r{number}" for number in range(20)]
    for name in names:
        await put(world, "t", name, f"{name}'s")
    parents = [s.Parent(record=name) for name in names]
    await world.ask("write_artifacts", "t", s.WriteArtifacts([s.Artifact("all", "summary", parents, text="about all")]))
    await snapshot(world)
    await world.ask("put_tenant", "t", s.TenantSettings(2))
    await world.until(lambda: world.etcd.state.spreading, 60)
    key = world.digests.tenant("t")
    tenant = world.etcd.state.tenants[key]
    moved = [name for name in names if tenant.shard_of(world.digests.of(key, "record", name)) != tenant.shards[0]]
    switch_off(world, world.etcd.state.shards[tenant.shards[0]].holders)
    await asyncio.sleep(10.0)
    assert (await world.ask("give_up_shard", id=str(tenant.shards[0]))).moved_tenants == ["t"]
    assert moved and await found(world, "t") == sorted(names)
    assert (await world.ask("get_artifact", "t", id="all")).text == "about all"
    await outcomes(world, await erase(world, "t", f"{moved[0]}'s"))
    with pytest.raises(Refused):
        await world.ask("get_artifact", "t", id="all")


@scenario(**SHAPE)
async def test_every_promise_holds_once_all_the_nodes_of_a_lost_shard_are_back(clients):
    world = clients.world
    records = [await write(clients, shard) for shard in range(7)]
    await summarise(clients, records)
    nodes, _, _ = losing(world, 0)
    switch_off(world, nodes)
    await insist(lambda: clients.erase(records[0]))
    await world.until(lambda: any(not world.etcd.state.nodes[name].kept for name in nodes), 60)
    for name in nodes:
        world.machines[name].holds = 0
        world.machines[name].start()
