"""What the certificate of a whole tenant counts, whenever its replicas restart."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from unittest import mock

import pytest

from efface.api import schemas as s
from efface.base.tasks import insist
from efface.engine import loading, remains
from efface.engine.storage.index_frames import LEAST_DIM
from efface.erasure.custodian import NodeCustodian
from efface.shard.upkeep import SWEEP_S
from tests.simulation import inspection
from tests.simulation.clients import Clients
from tests.simulation.sabotage import SECRET, erase, run
from tests.simulation.world import Shape, World

SHAPE = Shape(shards=2, encrypt=False, audit_pause_s=3600)
KINDS = "chunks", "suggest_phrases", "summaries_removed"


async def counts(world: World, erasure: str) -> list[int]:
    while (await insist(lambda: world.ask("get_erasure", id=erasure))).state != "complete":
        await asyncio.sleep(0.5)
    found = await insist(lambda: world.ask("certificate", id=erasure))
    return [found.get("records", 0), *(found["removed"][kind] for kind in KINDS)]


def is_left(world: World) -> bool:
    return any(inspection.remains(machine, [SECRET]) for machine in world.machines.values())


def restart_all(world: World) -> None:
    for machine in world.machines.values():
        machine.kill(power=True)
        machine.start()


@asynccontextmanager
async def no_purge(world: World, dim: int = 4) -> AsyncIterator[list[str]]:
    """Of eleven records, three with a note, one is purged. The block erases one more, and then the tenant."""
    await world.ask("put_tenant", "t", s.TenantSettings(2))
    chunk = s.Chunk(SECRET, [1.0] * dim)
    records = [s.Record(str(number), [f"person-{number}"], [chunk], [SECRET]) for number in range(11)]
    await world.ask("write_records", "t", s.WriteRecords(records))
    notes = [s.Artifact(each.id, "note", [s.Parent(each.id)], None, SECRET, chunk.vector) for each in records[:3]]
    await world.ask("write_artifacts", "t", s.WriteArtifacts(notes))
    await counts(world, await erase(world, s.Target(subject="person-0")))
    erasures: list[str] = []
    with mock.patch.object(NodeCustodian, "_due", lambda _: False):
        yield erasures
    assert [await counts(world, erasure) for erasure in erasures] == [[1, 3, 3, 3], [9, 27, 27, 3]]
    assert not is_left(world)


async def erase_her_and_all(world: World) -> list[str]:
    targets = s.Target(subject="person-1"), s.Target(everything=True)
    return [await insist(lambda target=target: erase(world, target)) for target in targets]


@pytest.mark.parametrize("dim", [4, LEAST_DIM], ids=["narrow", "with index frames"])
@pytest.mark.parametrize("restarts", [0, 1, 2])
def test_a_tenant_is_counted_though_all_replicas_restart_before_its_purge(restarts, dim):
    async def script(clients: Clients) -> None:
        async with no_purge(world := clients.world, dim) as erasures:
            erasures += await erase_her_and_all(world)
            for _ in range(restarts):
                restart_all(world)
                await asyncio.sleep(10)

    run(script, SHAPE)


def test_a_tenant_whose_purge_is_held_up_after_a_restart_is_destroyed_and_still_counted():
    async def script(clients: Clients) -> None:
        async with no_purge(world := clients.world) as erasures:
            erasures += await erase_her_and_all(world)
            restart_all(world)
            await asyncio.sleep(2 * SWEEP_S + 10)
            assert not is_left(world)

    run(script, SHAPE)


def test_a_tenant_that_is_erased_while_all_its_replicas_load_is_counted_in_full():
    async def script(clients: Clients) -> None:
        load, erased, loads = loading.load, asyncio.Event(), []

        async def load_later(*given) -> None:
            loads.append(None)
            await erased.wait()
            await load(*given)

        async with no_purge(world := clients.world) as erasures:
            with mock.patch.object(loading, "load", load_later):
                restart_all(world)
                await world.until(lambda: len(loads) < 6, 30)
                erasures += await erase_her_and_all(world)
                await asyncio.sleep(1)
                erased.set()

    run(script, SHAPE)


def test_a_tenant_whose_files_cannot_be_read_for_the_count_is_destroyed_all_the_same():
    async def script(clients: Clients) -> None:
        world = clients.world
        await world.ask("write_records", "t", s.WriteRecords([s.Record("ticket", ["ada"], [s.Chunk(SECRET)])]))
        with mock.patch.object(remains, "read_front", side_effect=OSError("a bad sector")) as read:
            with mock.patch.object(NodeCustodian, "_due", lambda _: False):
                erasure = await erase(world, s.Target(everything=True))
                restart_all(world)
            await counts(world, erasure)
        assert read.called and not is_left(world)

    run(script, SHAPE)
