"""A steady stream of small writes is committed in groups, and callers that wait for each reply are slowed little."""

import asyncio
import itertools
import random

import pytest

from efface.shard import calls
from efface.shard.replication import commit_window
from tests.simulation.folders import remains_on_disks
from tests.simulation.plain import record
from tests.simulation.redactions import CARD, first_version, redact
from tests.simulation.scripted import Tenant, reach, simulated

CYCLE_S = commit_window.SLOT_MS * commit_window.SLOTS_A_CYCLE / 1000


def note_batches(shop: Tenant) -> list[int]:
    """How many changes each message to a backup has."""

    def note(_, __, call):
        if isinstance(call, calls.Replicate) and call.changes:
            sizes.append(len(call.changes))

    sizes: list[int] = []
    shop.world.wires.taps.append(note)
    return sizes


@simulated()
async def test_writes_that_come_by_themselves_share_their_commits(shop):
    tenants, rng = [shop.other(f"t{number}") for number in range(3)], random.Random(0)
    for tenant in tenants:
        await tenant.store(record("first", "text"))
    sizes, writes = note_batches(shop), []
    for number in range(600):
        writes.append(shop.world.spawn(rng.choice(tenants).store(record(f"r{number}", "text"))))
        await asyncio.sleep(rng.expovariate(100))
    await asyncio.gather(*writes)
    assert sum(sizes) == 2 * len(writes) and len(sizes) < 0.6 * sum(sizes)
    assert sum([len(await tenant.found("text")) for tenant in tenants]) == len(writes) + len(tenants)


@simulated()
async def test_a_record_that_several_nodes_write_is_fenced_hardly_more_for_the_window(shop, monkeypatch):
    async def tries_a_write() -> float:
        def note(_, __, call):
            tries.append(isinstance(call, calls.WriteRecords) and call.drafts[0].body.id == "hot")

        tries, writes, rng = list[bool](), [], random.Random(0)
        shop.world.wires.taps.append(note)
        for number in range(300):
            written = record("hot", f"text {rng.random()}") if number % 2 else record(f"r{number}", "text")
            writes.append(shop.world.spawn(shop.store(written)))
            await asyncio.sleep(rng.expovariate(50))
        await asyncio.gather(*writes)
        return sum(tries) / 150

    with_window = await tries_a_write()
    monkeypatch.setattr(commit_window, "LEAST_IN_TRIAL", 1000)
    assert with_window < 1.2 * await tries_a_write()


@pytest.mark.parametrize("early_s", [0.05, 0.3])
@pytest.mark.parametrize(("callers", "shards", "least_share"), [(1, 1, 1.0), (4, 1, 0.9), (3, 8, 0.7), (16, 8, 0.85)])
def test_callers_that_wait_for_each_reply_keep_most_of_their_rate(callers, shards, least_share, early_s):
    async def count_writes(windows: list[commit_window.CommitWindow]) -> int:
        async def keep_writing() -> None:
            while loop.time() < ends_s:
                if (window := windows and rng.choice(windows)) and (released := window.arrive([])):
                    await released
                await asyncio.sleep(0.02)
                next(count)
                if window:
                    window.leave(0.02)

        loop, count, rng = asyncio.get_running_loop(), itertools.count(), random.Random(0)
        ends_s = loop.time() + 2 * CYCLE_S + 0.01
        await asyncio.gather(*(keep_writing() for _ in range(callers)))
        return next(count)

    async def script(_):
        clock = asyncio.get_running_loop().time
        zero_s = clock() + early_s - CYCLE_S / 2  # they begin so long before a slot does
        windows = [commit_window.CommitWindow(lambda: int(1000 * (clock() - zero_s))) for _ in range(shards)]
        windowed, plain = await asyncio.gather(count_writes(windows), count_writes([]))
        assert windowed >= least_share * plain

    simulated(nodes=1)(script)()


@pytest.mark.parametrize("fault", ["erasure", "redaction", "primary", "power"])
@simulated()
async def test_what_happens_while_writes_wait_loses_none_and_shows_nothing_erased(shop, monkeypatch, fault):
    def note_waiting(window, keys, *more):
        if released := arrive(window, keys, *more):
            waits.append(released)
        return released

    async def write(tenant: Tenant, written) -> None:
        if await tenant.is_stored(written) and written.id.startswith("r"):
            stored.append((tenant, written.id))

    async def keep_writing() -> None:
        for number in itertools.count():
            its_own = rng.choice([record(f"a{number}", CARD, who="ada"), first_version("t")])
            world.spawn(
                write(shop, its_own) if number % 3 else write(rng.choice(tenants), record(f"r{number}", "text"))
            )
            await asyncio.sleep(rng.expovariate(60))

    world, rng, waits, stored = shop.world, random.Random(0), [], []
    tenants, arrive = [shop, shop.other("second")], commit_window.CommitWindow.arrive
    monkeypatch.setattr(commit_window.CommitWindow, "arrive", note_waiting)
    await shop.store(first_version("t"))
    writing = world.spawn(keep_writing())
    await reach("waiting writes", lambda: len(waits) > 20 and sum(not each.done() for each in waits) >= 3, 0.002)
    if fault == "primary":
        await shop.fail_over(0)
    for machine in world.machines.values() if fault == "power" else ():
        machine.kill(power=True)
        machine.start()
    erasing = [shop.erase("ada"), redact(shop, "t")][:: -1 if fault == "redaction" else 1]
    erasures = [await each for each in erasing]
    assert not await shop.found(CARD)
    for erasure in erasures:
        await shop.certificate(erasure)
    writing.cancel()
    await asyncio.sleep(1)
    assert not await shop.found(CARD) and not remains_on_disks(shop, CARD)
    assert len(stored) > 10 and all([await tenant.has_text(name, "text") for tenant, name in stored])
