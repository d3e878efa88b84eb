"""Every custodian, with each step of its purge skipped in turn: verification must fail, and no receipt be given.

Each case first completes an erasure, so that a verifier which goes on from an earlier purge's word would pass.
"""

import asyncio
from collections import Counter
from contextlib import asynccontextmanager
from unittest import mock

import pytest
from msgspec.structs import replace

from efface.api import schemas as s
from efface.base.net.rpc import Address
from efface.base.tasks import attempt, insist
from efface.engine import purge
from efface.engine.index.part import Part
from efface.engine.index.reader import IndexReader
from efface.engine.index.upkeep import Upkeep
from efface.engine.index.writer import SliceIndex
from efface.engine.phrases import Phrases
from efface.engine.slice import Slice
from efface.engine.storage.segment import Segment
from efface.engine.storage.segment_store import SegmentStore
from efface.engine.storage.shredding import Shredder
from efface.erasure.custody import ReplicaCustodian
from efface.server.cache import ResultCache
from efface.server.cache_custodian import CacheCustodian
from efface.shard.replica import Replica
from efface.shard.replication import recruiting
from efface.snapshots import worker
from efface.snapshots.archive import Archive
from efface.snapshots.erase import purge as archive_purge
from efface.snapshots.erase.custody import ArchiveCustodian
from efface.snapshots.format.keytree import KeyTree
from efface.snapshots.section import Section
from tests.simulation import inspection
from tests.simulation.archive import SlowStore, words_in_snapshots
from tests.simulation.clients import Clients
from tests.simulation.faults import Faults
from tests.simulation.sabotage import KEPT, SECRET, SHAPE, counted, erase, record, run, sabotage, state_of
from tests.simulation.snapshots.test_snapshots import take
from tests.simulation.world import Shape, World


def nothing(*_, **__):
    return 0


def no_steps(*_):
    return iter(())


async def no_work(*_):
    return {}


@asynccontextmanager
async def only_sync(store, _):
    await store.sync()
    yield Shredder(store._files, {}, {}, {}, {})


def only_claim(store, _):
    store.shredded = store.extent()
    return only_sync(store, None)


# For each step: what verification must find without it, and what stands in for it.
SERVING = {
    "the cache's whole purge": ("buffer", [(CacheCustodian, "purge", no_work)]),
    "dropping results": ("cache", [(ResultCache, "drop", nothing)]),
    "wiping reply buffers": ("buffer", [(IndexReader, "wipe", nothing)]),
}
PERSON = SERVING | {
    "the replica's whole purge": ("row", [(ReplicaCustodian, "purge", no_work)]),
    "hiding": ("row", [(Slice, "erase", nothing)]),
    "writing stubs": ("row", [(purge, "stub_records", no_work), (purge, "stub_the_rest", no_work)]),
    "writing stubs over their slots": ("row", [(Segment, "write_stubs", nothing)]),
    "shredding": ("row", [(SegmentStore, "shredding", only_sync)]),
    "shredding, though it is claimed": ("row", [(SegmentStore, "shredding", only_claim)]),
    "overwriting": ("row", [(purge, "overwrite", no_work)]),
    "shredding slots": ("row", [(Segment, "shred_slots", nothing)]),
    "zeroing frames": ("row", [(Segment, "zero", nothing)]),
    "hiding in the index": ("vector", [(SliceIndex, "hide", nothing)]),
    "the index's whole purge": ("vector", [(SliceIndex, "purge", no_work)]),
    "sweeping vectors": ("vector", [(Part, "sweep_lists", no_steps)]),
    "sweeping words": ("vector", [(Part, "sweep_runs", no_work)]),
    "releasing rows": ("vector", [(Part, "release", no_steps)]),
    "wiping retired blocks": (
        "vector",
        [(Upkeep, "_reclaim_all", no_work), (Upkeep, "reclaim_some", nothing)],
    ),
    "removing phrases": ("suggest", [(Phrases, "remove", nothing)]),
}
ALL_OF_A_SLICE = SERVING | {
    "destroying slices": ("row", [(Replica, "destroy_departed", no_work), (SegmentStore, "destroy", no_work)]),
    "destroying files": ("row", [(SegmentStore, "destroy", no_work)]),
    "wiping the index": ("vector", [(Upkeep, "_wipe", no_steps)]),
}
TENANT = ALL_OF_A_SLICE | {"the replica's whole purge": ("row", [(ReplicaCustodian, "purge", no_work)])}
FORMER_REPLICA = ALL_OF_A_SLICE | {"the whole deletion": ("row", [(Replica, "destroy", no_work)])}


async def fill(world: World) -> None:
    await insist(
        lambda: world.ask("write_records", "t", s.WriteRecords([record("first", "c3x"), record("kept", KEPT)]))
    )
    first = await erase(world, s.Target(subject="person-first"))
    while await state_of(world, first) != "complete":
        await asyncio.sleep(0.2)
    for _ in range(2):  # the stub takes the slot of the second, and that of the first must be shredded
        await world.ask("write_records", "t", s.WriteRecords([record("gone", SECRET)]))


async def skipping(world: World, node: str, step):
    """Returns a coroutine function that waits until the node has found the step's leftovers, and then mends it."""
    kind, patches = step
    assert (await world.ask("search", "t", s.Search(text=SECRET), node=node)).hits
    mends = [sabotage(*patch, node=node) for patch in patches]

    async def caught(is_signed_for) -> None:
        deadline_s = world.loop.now_s + 40
        while not await counted(world, node, f'efface_leftovers_found_total{{kind="{kind}"}}'):
            assert not await is_signed_for(), "it was signed for with the step skipped"
            assert world.loop.now_s < deadline_s
            await asyncio.sleep(0.02)
        assert not await is_signed_for()
        for mend in mends:
            mend()
        while not await is_signed_for():
            assert world.loop.now_s < deadline_s + 60
            await asyncio.sleep(0.2)
        assert inspection.remains(world.machines[node], [SECRET]) is None

    return caught


def check_erasure(step, target: s.Target) -> None:
    async def script(clients: Clients) -> None:
        world = clients.world
        await fill(world)
        caught = await skipping(world, "n2", step)
        erasure = await erase(world, target)

        async def is_complete() -> bool:
            return await state_of(world, erasure) == "complete"

        await caught(is_complete)
        assert not await counted(world, "n1", "efface_leftovers_found_total")
        for text, hits in (SECRET, 0), (KEPT, not target.everything):
            assert len((await world.ask("search", "t", s.Search(text=text), node="n2")).hits) == hits
            assert len((await world.ask("suggest", "t", s.Suggest(text), node="n2")).suggestions) == hits

    run(script, SHAPE)


@pytest.mark.parametrize("step", PERSON)
def test_a_person_is_not_signed_for_without(step):
    check_erasure(PERSON[step], s.Target(subject="person-gone"))


@pytest.mark.parametrize("step", TENANT)
def test_a_tenant_is_not_signed_for_without(step):
    check_erasure(TENANT[step], s.Target(everything=True))


@pytest.mark.parametrize("step", FORMER_REPLICA)
def test_a_former_replica_is_not_released_without(step, monkeypatch):
    monkeypatch.setattr(recruiting, "RESTART_S", 0)

    async def script(clients: Clients) -> None:
        world = clients.world
        await fill(world)
        first = world.etcd.state.shards[0].members
        async with Faults(clients).down(world.machines[first[-1]]):
            await world.until(lambda: not set(world.etcd.state.shards[0].trusted) - set(first), 30)
            [spare] = set(world.etcd.state.shards[0].trusted) - set(first)
            await asyncio.sleep(1)
            caught = await skipping(world, spare, FORMER_REPLICA[step])

        async def is_released() -> bool:
            return spare not in world.etcd.state.shards[0].holders

        await caught(is_released)

    run(script, Shape(nodes=5, shards=1, audit_pause_s=3600))


async def only_zero(*_):
    return 0


async def no_change(*_):
    return Counter()


async def same_file(_, file, *__):
    return file


async def no_overwrite(store, name, data, tag, replace=SlowStore.replace):
    return tag if name.startswith("content-") and tag else await replace(store, name, data, tag)


async def without_deleting(archive, shard, change, apply=Archive.apply):
    await apply(archive, shard, replace(change, dropped_content=[]))


# For each step: what is erased (nothing: the last snapshot is deleted), whether files are sealed, and what stands in.
SAVED = "qzt99999x"
ONE_PERSON, ONE_TENANT = s.Target(subject="person-gone"), s.Target(everything=True)
SNAPSHOTS = {
    "the whole purge": (ONE_PERSON, True, (ArchiveCustodian, "purge", no_work)),
    "the loop over tenants": (ONE_PERSON, True, (worker, "for_each", no_work)),
    "purging a slice": (ONE_PERSON, True, (worker, "purge", no_change)),
    "purging a file": (ONE_PERSON, True, (archive_purge, "_purge_file", same_file)),
    "finding the rows": (ONE_PERSON, True, (archive_purge._Search, "condemned", lambda *_: [])),
    "taking the keys out": (ONE_PERSON, True, (KeyTree, "without", lambda tree, _: tree)),
    "writing the key file": (ONE_PERSON, True, (Section, "stage", no_work)),
    "taking the worker's change": (ONE_PERSON, True, (Archive, "apply", no_work)),
    "zeroing plain frames": (ONE_PERSON, False, (SlowStore, "replace", no_overwrite)),
    "dropping a tenant's slice": (ONE_TENANT, True, (Section, "drop_slice", only_zero)),
    "deleting a tenant's files": (ONE_TENANT, False, (Archive, "apply", without_deleting)),
    "sweeping the emptied archive": (None, False, (Archive, "sweep", no_work)),
}


@pytest.mark.parametrize("step", SNAPSHOTS)
def test_the_snapshots_are_not_signed_for_without(step):
    target, encrypt, (owner, method, broken) = SNAPSHOTS[step]

    async def script(clients: Clients) -> None:
        world = clients.world
        await fill(world)
        await world.ask("write_records", "t", s.WriteRecords([record("second", "c4x"), record("gone", SAVED)]))
        snapshot, earlier = await take(clients), await erase(world, s.Target(subject="person-second"))
        while await state_of(world, earlier) != "complete":
            await asyncio.sleep(0.2)
        assert SAVED in await words_in_snapshots(world)
        with mock.patch.object(owner, method, broken):
            erasure = await erase(world, target) if target else await world.ask("delete_snapshot", id=snapshot)

            async def is_signed_for() -> bool:
                return await state_of(world, erasure) == "complete" if target else not world.etcd.state.snapshots.marker

            await asyncio.sleep(6)
            assert await counted(world, "n1", 'efface_leftovers_found_total{kind="snapshot"}')
            assert not await is_signed_for()
        world.machines["n1"].kill_process(Address("n1", "coordinator"))  # what it took for done is done again
        for _ in range(100):
            if await attempt(is_signed_for()):
                break
            await asyncio.sleep(0.3)
        assert await is_signed_for()
        assert SAVED not in await words_in_snapshots(world)

    run(script, Shape(shards=1, encrypt=encrypt, audit_pause_s=3600))
