"""Replicas start from index frames and are copied in parcels. Damage is still found, and erasures reach all."""

import asyncio

import pytest

from efface.engine.storage import index_frames, parcels
from tests.set_up import need
from tests.simulation.folders import remains_on_disks
from tests.simulation.plain import record, summary
from tests.simulation.scripted import reach, simulated, within
from tests.simulation.test_damaged_replicas import NAMES, fill, is_lost, restart_all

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


@pytest.mark.parametrize("fault", ["none", "erasure", "power loss"])
def test_a_copy_in_parcels_ends_whole(fault, monkeypatch):
    monkeypatch.setattr(parcels, "PARCEL_BYTES", 2000)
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
