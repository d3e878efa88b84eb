"""What a move of records must carry with it, and what must hold at each of its steps."""

import asyncio
import itertools

import pytest

from efface.api import schemas as s
from efface.base.errors import Refused
from efface.base.read_index import ReadIndex
from efface.cluster.control import commands as c
from efface.shard.spread import moving
from tests.simulation.archive import words_in_snapshots
from tests.simulation.clients import COMMON, Clients
from tests.simulation.inspection import items_on
from tests.simulation.scenarios import NEVER_S, delay, is_a
from tests.simulation.schedule import simulate
from tests.simulation.world import Shape

TENANT = "tenant"


def run(script, **shape) -> None:
    def move_small_ranges() -> None:
        moving.RANGE_CHUNKS = 16

    assert simulate(1, script, Shape(**{"shards": 3} | shape), move_small_ranges).failure is None


async def fill(clients: Clients, count: int = 40, shards: int = 1, embedded: bool = True) -> dict[str, str]:
    """The subject of each record."""
    await clients.put_tenant(TENANT, shards)
    subjects = {clients.history.word("r", TENANT): clients.history.word("u", TENANT) for _ in range(count)}
    await clients.write([clients.draft(name, [subject], embedded) for name, subject in subjects.items()])
    return subjects


def owners(clients: Clients, names) -> dict[str, int]:
    digests, key = clients.world.digests, clients.world.digests.tenant(TENANT)
    return {name: clients.world.etcd.state.tenants[key].shard_of(digests.of(key, "record", name)) for name in names}


async def spread(clients: Clients, names, shards: int = 3) -> list[str]:
    """Returns the records that moved."""
    before = owners(clients, names)
    await clients.put_tenant(TENANT, shards)
    await clients.world.until(lambda: clients.world.etcd.state.spreading, 60)
    return [name for name, owner in owners(clients, names).items() if owner != before[name]]


@pytest.mark.parametrize("shards", [1, 2], ids=["from the first shard", "from any"])
def test_a_subject_added_after_a_move_reaches_earlier_summaries_and_snapshots(shards):
    async def script(clients: Clients) -> None:
        world, names = clients.world, await fill(clients, shards=shards)
        summaries = {name: clients.history.word("a", TENANT) for name in names}
        for name, summary in summaries.items():
            assert await clients.post(summary, [name]) == "stored"
        taken = await world.ask("create_snapshot")
        await world.until(lambda: not world.etcd.state.snapshots.is_ready(taken.id), 30)
        moved, latecomer = await spread(clients, names), clients.history.word("u", TENANT)
        assert 5 < len(moved) < len(names)

        await clients.write([clients.draft(name, [latecomer]) for name in moved])
        await clients.wait_complete(await clients.erase(latecomer))
        kept = names.keys() - moved
        assert {name for name, summary in summaries.items() if await clients.get_artifact(summary)} == kept
        assert await words_in_snapshots(world) & names.keys() == kept

    run(script)


def test_erased_ids_stay_erased_and_versions_go_on():
    async def script(clients: Clients) -> None:
        world, names = clients.world, await fill(clients)
        erased, kept = list(names)[:20], list(names)[20:]
        await world.ask("erase", TENANT, s.Erase([s.Target(subject=names[name]) for name in erased]))
        versions = {name: (await world.ask("get_record", TENANT, id=name)).version for name in kept}
        moved = await spread(clients, names)
        assert set(moved) & set(erased) and set(moved) & set(kept)

        again = [s.Record(name, ["another"], [s.Chunk("new")], if_version=versions.get(name)) for name in names]
        for result in (await world.ask("write_records", TENANT, s.WriteRecords(again))).results:
            assert result.status == ("erased" if result.id in erased else "stored")
            assert result.id in erased or result.version > versions[result.id]

    run(script)


def test_a_version_that_the_old_shard_lost_is_not_given_again():
    async def script(clients: Clients) -> None:
        world, names = clients.world, await fill(clients)
        state = world.etcd.state
        source = state.shards[0]
        machine = world.machines[source.primary]
        world.wires.cuts.append(lambda sender, to: sender[:2] == (machine.name, "store") and to.role == "store")
        lost = [s.Record(name, [subject], [s.Chunk("lost")]) for name, subject in names.items()]
        world.keep(
            world.loop.start(
                world.wires.process, world.ask("write_records", TENANT, s.WriteRecords(lost), node=machine.name)
            )
        )
        await asyncio.sleep(0.3)
        stored = {
            item.body.id: item for item in items_on(machine, 0, world.digests.tenant(TENANT)).values() if item.body
        }
        assert {stored[name].body.chunks[0].text for name in names} == {"lost"}
        machine.kill(power=True)
        await asyncio.sleep(6)
        moved = await spread(clients, names)

        again = [s.Record(name, [names[name]], [s.Chunk("new")]) for name in moved]
        assert (await world.ask("get_record", TENANT, id=moved[0])).chunks[0].text != "lost"
        for result in (await world.ask("write_records", TENANT, s.WriteRecords(again))).results:
            assert result.version > stored[result.id].head.version

    run(script)


def test_each_record_is_summarised_once_and_embedded_wherever_it_ends():
    async def script(clients: Clients) -> None:
        world, early = clients.world, await fill(clients, embedded=False)
        await world.ask("condense", TENANT)
        names = early | await fill(clients, embedded=False)
        await spread(clients, names, 2)
        await spread(clients, names, 3)
        await world.ask("condense", TENANT)
        for _ in range(100):
            for job in await clients.lease(["embed", "summary"], 5):
                await clients.complete(job)
            await asyncio.sleep(0.1)

        for subject in names.values():
            assert len((await world.ask("lineage", TENANT, s.LineageQuery(subject=subject))).artifacts) == 1
        hits = (await clients.search(TENANT, by_vector=True)).hits
        assert sorted(hit.record for hit in hits if hit.record and hit.chunk == 0) == sorted(names)

    run(script, builtin_workers=False)


@pytest.mark.parametrize("nodes", [3, 7])
def test_counts_and_hits_are_exact_at_every_moment(nodes):
    async def checks_during_a_spread(clients: Clients, tenant: str) -> int:
        world = clients.world
        records = [s.Record(f"r{n}", ["all", f"u{n}"], [s.Chunk(COMMON)], ["shared"]) for n in range(100)]
        await world.ask("write_records", tenant, s.WriteRecords(records))
        await world.ask("put_tenant", tenant, s.TenantSettings(3))
        everything = s.Preview([s.Target(everything=True), s.Target(subject="all")])

        async def check(turn: int) -> None:
            found = await world.ask("search", tenant, s.Search(text=f"{COMMON} w{turn}", k=500))
            assert sorted(hit.record for hit in found.hits) == sorted(record.id for record in records)
            assert (await world.ask("suggest", tenant, s.Suggest("s", 5))).suggestions == [s.Suggestion("shared", 100)]
            assert [reach.records for reach in (await world.ask("preview", tenant, everything)).results] == [100, 100]
            assert await world.ask("get_record", tenant, id=f"r{turn % 100}")

        turns = itertools.count()
        while world.etcd.state.spreading:
            await asyncio.gather(*(check(next(turns)) for _ in range(8)))
        return next(turns)

    async def script(clients: Clients) -> None:
        """How many checks fit into one spread goes by its speed, so there are two."""
        checks = [await checks_during_a_spread(clients, tenant) for tenant in (TENANT, "second")]
        assert min(checks) > 0 and sum(checks) > 50

    run(script, nodes=nodes)


@pytest.mark.parametrize("remote", [False, True], ids=["its own replica", "another node's"])
def test_a_search_that_sleeps_through_a_move_misses_nothing(remote):
    async def script(clients: Clients) -> None:
        world, names = clients.world, await fill(clients)
        node = next(name for name in world.machines if (name in world.etcd.state.shards[0].members) != remote)
        process, service = world.machines[node].services[0]
        await asyncio.sleep(1)
        process.pauses += 1
        await world.ask("put_tenant", TENANT, s.TenantSettings(3), node=next(n for n in world.machines if n != node))
        await world.until(lambda: world.etcd.state.spreading, 60)

        async def search_as_if_its_round_had_just_ended() -> bytes:
            answer = service.search(TENANT, s.Search(text=COMMON, k=500), ReadIndex(service.state.position))
            return answer if isinstance(answer, bytes) else await answer

        searching = world.loop.start(process, search_as_if_its_round_had_just_ended())
        world.loop.resume(process)
        await asyncio.wait([searching])
        assert searching.result().count(b'"record"') == len(names)

    run(script, nodes=5)


def test_a_tenant_that_outgrows_its_shard_is_spread_once_and_never_gathered():
    async def script(clients: Clients) -> None:
        world = clients.world
        await fill(clients, count=70)
        await asyncio.sleep(60)
        assert (info := await world.ask("get_tenant", TENANT)).shards == 2 and not info.spreading
        with pytest.raises(Refused, match="can only get more"):
            await world.ask("put_tenant", TENANT, s.TenantSettings(1))

    run(script, shards=4, spread_at_chunks=100)


async def counted(clients: Clients, erasure: str) -> int:
    while (found := await clients.world.ask("get_erasure", id=erasure)).state != "complete":
        await asyncio.sleep(0.5)
    return found.records


@pytest.mark.parametrize("purge_interval_s", [0.0, 5.0])
def test_an_erasure_counts_each_record_once_at_every_moment(purge_interval_s):
    async def script(clients: Clients) -> None:
        world, erasures = clients.world, []
        records = [s.Record(f"r{n}", [f"u{n % 60}"], [s.Chunk(COMMON)]) for n in range(480)]
        await world.ask("write_records", TENANT, s.WriteRecords(records))
        for number in range(60):
            if number == 3:
                await world.ask("put_tenant", TENANT, s.TenantSettings(3))
            erasures += (await world.ask("erase", TENANT, s.Erase([s.Target(subject=f"u{number}")]))).erasures
        assert world.etcd.state.tenants[world.digests.tenant(TENANT)].flipped_at
        assert [await counted(clients, erasure.id) for erasure in erasures] == [8] * 60

    run(script, purge_interval_s=purge_interval_s)


@pytest.mark.parametrize("held", [c.FlipMove, c.EndMove])
def test_a_tenant_that_is_erased_in_mid_move_counts_each_record_once(held):
    async def script(clients: Clients) -> None:
        world, names = clients.world, await fill(clients)
        delay(clients, NEVER_S, lambda _, __, call: is_a(call, "Propose") and held in map(type, call.commands))
        await clients.put_tenant(TENANT, 3)
        await asyncio.sleep(2)
        assert world.etcd.state.tenants[world.digests.tenant(TENANT)].move
        [erasure] = (await world.ask("erase", TENANT, s.Erase([s.Target(everything=True)]))).erasures
        assert await counted(clients, erasure.id) == len(names)

    run(script)
