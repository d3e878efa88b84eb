"""A change that fails half-way, an item that the door missed, and what a blocked person leaves in scores."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.base.tasks import attempt, insist
from efface.engine.catalog import Catalog
from efface.engine.door import Door
from efface.engine.index.writer import SliceIndex
from efface.engine.phrases import Phrases
from efface.erasure.custodian import NodeCustodian
from efface.erasure.custody import ReplicaCustodian
from tests.simulation import inspection
from tests.simulation.clients import Clients, vector_of
from tests.simulation.faults import Faults
from tests.simulation.sabotage import KEPT, SECRET, counted, erase, record, run, sabotage, state_of
from tests.simulation.scenarios import NEVER_S, delay, is_a, scenario, summarise, write
from tests.simulation.world import Shape, World


def backup(world: World) -> str:
    shard = world.etcd.state.shards[0]
    return next(node for node in shard.members if node != shard.primary)


async def hits(world: World, node: str, text: str) -> int:
    return len((await insist(lambda: world.ask("search", "t", s.Search(text=text), node=node))).hits)


@pytest.mark.parametrize("error", [MemoryError, KeyError])
@pytest.mark.parametrize("step", [(Catalog, "enter"), (Phrases, "add"), (SliceIndex, "add")])
def test_a_write_that_fails_half_way_closes_the_replica(step, error):
    async def script(clients: Clients) -> None:
        world, node = clients.world, backup(clients.world)
        world.expects_bugs = error is KeyError

        def fail_once(*_):
            mend()
            raise error

        mend = sabotage(*step, fail_once, node)
        await insist(lambda: world.ask("write_records", "t", s.WriteRecords([record("kept", KEPT)])))
        for _ in range(20):
            assert await hits(world, node, KEPT) == 1
            assert (await insist(lambda: world.ask("suggest", "t", s.Suggest(KEPT), node=node))).suggestions
            await asyncio.sleep(0.5)
        assert node in world.etcd.state.shards[0].trusted

    run(script)


@pytest.mark.parametrize("by", ["the audit", "an erasure"])
def test_a_living_item_that_the_index_lacks_is_found_and_indexed(by):
    async def script(clients: Clients) -> None:
        world = clients.world
        mend = sabotage(SliceIndex, "add", lambda *_: None)
        await world.ask("write_records", "t", s.WriteRecords([record("kept", KEPT)]))
        mend()
        assert await hits(world, "n2", KEPT) == 0
        if by == "an erasure":
            await erase(world, s.Target(subject="nobody"))
        await asyncio.sleep(15)
        assert await counted(world, "n2", 'efface_leftovers_found_total{kind="missing"}') == 1
        assert await hits(world, "n2", KEPT) == 1

    run(script, Shape(shards=1, audit_pause_s=3 if by == "the audit" else 3600))


@pytest.mark.parametrize("target", [s.Target(subject="third"), s.Target(record="late")])
def test_the_audit_finds_a_record_that_came_in_after_its_erasure_was_complete(target):
    async def script(clients: Clients) -> None:
        world = clients.world
        await world.ask("write_records", "t", s.WriteRecords([record("kept", KEPT)]))
        erasure = await erase(world, target)
        while await state_of(world, erasure) != "complete":
            await asyncio.sleep(0.2)
        sound, Door.tombstones = Door.tombstones, lambda *_: set()
        late = s.Record("late", ["first", "second", "third"], [s.Chunk(SECRET)])
        await attempt(world.ask("write_records", "t", s.WriteRecords([late])))
        assert await hits(world, "n2", SECRET) == 1
        Door.tombstones = sound
        await asyncio.sleep(80)
        assert sum([await counted(world, n, 'efface_leftovers_found_total{kind="row"}') for n in world.machines])
        for node, machine in world.machines.items():
            assert (await hits(world, node, SECRET), await hits(world, node, KEPT)) == (0, 1)
            assert inspection.remains(machine, [SECRET]) is None

    run(script, Shape(shards=1, audit_pause_s=3))


@pytest.mark.parametrize("shards", [1, 2])
def test_no_score_depends_on_a_blocked_record(shards):
    """Two tenants hold the same but for Ada, whose purge never comes."""
    bob = [s.Record(f"bob{n}", ["bob"], [s.Chunk(text, vector_of(text))]) for n, text in enumerate(["red", "blue sky"])]
    queries = [s.Search(text=text) for text in ("red", "blue", "red blue")] + [s.Search(vector_of("red"), "blue")]
    queries.append(s.Search(vector_of("red")))

    async def script(clients: Clients) -> None:
        world = clients.world
        NodeCustodian._due = lambda _: False
        for tenant in "t", "without":
            await clients.put_tenant(tenant, shards)
            await world.ask("write_records", tenant, s.WriteRecords(bob))
        for text in "blue blue", "red " * 70:  # her replaced versions are hers too
            ada = [s.Record(f"ada{n}", ["ada"], [s.Chunk(text, vector_of("red"))] * 2) for n in range(5)]
            await world.ask("write_records", "t", s.WriteRecords(ada))
        erasure = await erase(world, s.Target(subject="ada"))
        for node in world.machines:
            for query in queries:
                blocked, without = [(await world.ask("search", t, query, node=node)).hits for t in ("t", "without")]
                assert without and [hit.score for hit in blocked] == [hit.score for hit in without]
        assert await state_of(world, erasure) == "blocked"

    run(script, Shape(shards=2, audit_pause_s=3600))


@pytest.mark.parametrize("text", [None, "built"])
def test_an_artifact_that_waits_for_a_worker_is_no_leftover_though_its_id_is_indexed(text):
    async def script(clients: Clients) -> None:
        world = clients.world
        await world.ask("write_records", "t", s.WriteRecords([record("gone", SECRET), record("kept", KEPT)]))
        parents = [s.Parent(record="gone"), s.Parent(record="kept")]
        profile = s.Artifact(id="profile/ada@example.com", kind="note", parents=parents, recipe="outside", text=text)
        await world.ask("write_artifacts", "t", s.WriteArtifacts([profile]))
        erasure = await erase(world, s.Target(subject="person-gone"))
        await asyncio.sleep(15)
        assert await state_of(world, erasure) == "complete"
        assert not await counted(world, "n2", "efface_leftovers_found_total")

    run(script, Shape(shards=1, audit_pause_s=3))


@scenario(audit_pause_s=1)
async def test_an_audit_that_gets_its_turn_while_the_replica_catches_up_buries_no_artifact(clients):
    world, node, turn, audit = clients.world, backup(clients.world), asyncio.Event(), ReplicaCustodian._audit

    async def late(*given):
        await turn.wait()
        await audit(*given)

    sabotage(ReplicaCustodian, "_audit", late, node)
    await write(clients)
    await asyncio.sleep(2)
    with Faults(clients).cut(lambda sender, to: node in (sender.node, to.node)):
        missed = await write(clients)
        delay(clients, NEVER_S, lambda _, __, call: is_a(call, "Buckets"))
    await world.until(lambda: node not in world.etcd.state.shards[0].joining, 30)
    await summarise(clients, [missed])
    turn.set()
    await asyncio.sleep(2)
    assert not await counted(world, node, "efface_leftovers_found_total")
