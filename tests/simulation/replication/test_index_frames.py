"""Replicas start from index frames and are copied in raw batches. Damage is still found, and erasures reach all."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.base.tasks import attempt
from efface.engine.storage import index_frames, layout, raw_batches
from efface.shard import upkeep
from tests.set_up import need
from tests.simulation.clients import vector_of
from tests.simulation.folders import remains_on_disks
from tests.simulation.plain import record, summary
from tests.simulation.replication.test_damaged_replicas import NAMES, fill, is_lost, restart_all
from tests.simulation.scripted import reach, simulated, within

FRAMED, PARSED = (f'efface_start_items_total{{from="{source}"}}' for source in ("index_frame", "content"))


@pytest.fixture(autouse=True)
def narrow_vectors_get_frames(monkeypatch):
    monkeypatch.setattr(index_frames, "LEAST_FRAMED_DIM", 1)


def counted(shop, name: str) -> int:
    return sum(env.metrics[name] for machine in shop.world.machines.values() for env in machine.envs.values())


def rotten(back: int):
    """Changes one byte of the content, so far before the file's end."""
    return lambda data: data[:-back] + bytes([data[-back] ^ 1]) + data[1 - back :]


@simulated()
async def test_a_start_parses_no_record(shop):
    await fill(shop)
    restart_all(shop)
    await shop.settle()
    assert (counted(shop, FRAMED), counted(shop, PARSED)) == (3 * len(NAMES), 3)  # the neighbour has too few
    assert await shop.found("words") == NAMES


@pytest.mark.parametrize("nodes", [1, 3])
def test_content_that_has_rotted_on_every_replica_is_reported_within_seconds_and_after_each_start(nodes):
    @simulated(nodes=nodes, audit_pause_s=3600.0)
    async def run(shop):
        await fill(shop)
        restart_all(shop, rotten(100))
        assert await within(20, lambda: is_lost(shop))
        restart_all(shop)
        await asyncio.sleep(150)  # longer than a sweep takes
        assert await is_lost(shop)

    run()


@pytest.mark.parametrize(("nodes", "rotted"), [(1, ["n1"]), (3, ["n1"]), (3, ["n1", "n2"]), (3, ["n1", "n2", "n3"])])
def test_no_search_passes_over_rot_that_has_yet_to_be_found(nodes, rotted, monkeypatch):
    monkeypatch.setattr(upkeep, "read_content", lambda _: asyncio.Event().wait())  # as long as a large shard takes
    vector = vector_of("words " * 100)
    searches = [
        s.Search(k=100, **asked, **more)
        for asked in ({"text": "words"}, {"vector": vector}, {"text": "words", "vector": vector})
        for more in ({}, {"collapse": True}, {"with_meta": True})
    ]

    @simulated(nodes=nodes, audit_pause_s=3600.0)
    async def run(shop):
        await fill(shop)
        restart_all(shop, rotten(100), rotted)
        await shop.settle()
        for node in shop.world.machines:
            for search in 2 * searches:  # the second may come from the cache
                found = await attempt(shop.through(node).once("search", search))
                if len(rotted) == nodes:
                    assert found is None or found.partial
                else:
                    assert found and not found.partial and sorted(hit.record for hit in found.hits) == NAMES
        need(not counted(shop, "efface_corruption_total"), "the rot to be unknown")

    run()


@simulated(audit_pause_s=3600.0)
async def test_replicas_whose_content_has_rotted_in_different_places_mend_each_other(shop):
    await fill(shop)
    for machine in shop.world.machines.values():
        machine.kill()
    for number, name in enumerate(shop.world.machines):
        restart_all(shop, rotten(100 + 5000 * number), [name])
    assert await within(20, lambda: counted(shop, "efface_corruption_total") >= 3)
    await shop.settle()
    assert not await is_lost(shop) and all([await shop.text(name) for name in NAMES])


@pytest.mark.parametrize("place", ["slot", "frame", "many frames", "room"])
@pytest.mark.parametrize("nodes", [1, 3])
def test_damage_to_index_frames_on_every_replica_loses_nothing(nodes, place):
    @simulated(nodes=nodes)
    async def run(shop):
        await fill(shop)
        disk, folder = shop.world.machines["n1"].disk, shop.world.digests.tenant(shop.name).hex()
        [segment], _, _ = layout.sort_names([path.rpartition("/")[2] for path in disk.paths() if folder in path])
        start = layout.slot_offset(layout.capacity_of(segment))

        def damage(data):
            end = start + layout.index_fields_in(data[: layout.SLOT_BYTES])[0]
            at, size = {
                "slot": (layout.slot_offset(21) + 5, 1),
                "frame": (start + 5000, 1),
                "many frames": (start + 4096, 4096),
                "room": (end - 1, 1),
            }[place]
            return data[:at] + bytes(byte ^ 1 for byte in data[at : at + size]) + data[at + size :]

        restart_all(shop, damage)
        for number in range(2):
            await shop.settle()
            assert await shop.found("words") == NAMES[number:]
            await shop.certificate(await shop.erase(f"of {NAMES[number]}"))
            assert not await is_lost(shop)
            restart_all(shop)

    run()


@pytest.mark.parametrize("fault", ["none", "erasure", "power loss"])
def test_a_copy_in_raw_batches_ends_whole(fault, monkeypatch):
    monkeypatch.setattr(raw_batches, "RAW_BATCH_BYTES", 2000)
    names = sorted(f"r{number}" for number in range(200))

    @simulated(encrypt=False)
    async def run(shop):
        await shop.store(*(record(name, "secret", who="ada") for name in names[::2]))
        await shop.store(*(record(name, "plain") for name in names[1::2]))
        await shop.store(summary("s", names[1::2], "digest"))
        (new := await shop.admit(replaces="n3")).start()
        await reach("the copy to begin", lambda: counted(shop, "efface_parcel_bytes_total") > 10_000, 0.002)
        need(new.name not in shop.shards[0].trusted, "the copy to be under way")
        if fault == "erasure":
            await shop.certificate(await shop.erase("ada"))
            assert not remains_on_disks(shop, "secret")
        elif fault == "power loss":
            new.kill()
            new.disk.power_loss()
            new.start()
        await shop.store(record(names[1], "edited"))
        await reach("the copy to end", lambda: new.name in shop.shards[0].trusted)
        assert await shop.through(new.name).found("plain digest") == [*names[3::2], "s"]
        assert await shop.through(new.name).found("secret") == ([] if fault == "erasure" else names[::2])
        if fault == "none":
            assert await within(30, lambda: counted(shop, "efface_start_checked_bytes_total")), "its rows stay on disk"

    run()
