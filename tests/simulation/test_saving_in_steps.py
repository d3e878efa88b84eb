"""A slice takes many minutes to be saved to a snapshot, and people are erased meanwhile."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.snapshots.take import saving
from tests.simulation.plain import record, summary
from tests.simulation.scripted import reach, simulated

PEOPLE, A_SUMMARY, FILE_S = 90, 3, 15
WRITTEN: list[bytes] = []


@pytest.fixture(autouse=True)
def small_and_slow_files(monkeypatch):
    async def slowly(step, items, write=saving._Step._write):
        await asyncio.sleep(FILE_S)
        await write(step, items)
        WRITTEN.extend(item.head.key for item in items)

    WRITTEN.clear()
    monkeypatch.setattr(saving, "FILE_BYTES", 4000)
    monkeypatch.setattr(saving, "KEYS_A_READ", 2)
    monkeypatch.setattr(saving._Step, "_write", slowly)


def text_of(word, number):
    return f"{word} {word}{number}x " + "filler " * 100


async def fill(shop):
    """The first summary is written again after its roll-up, so it lies later on the disk."""
    await shop.store(*(record(f"r{n}", text_of("ticket", n), who=f"p{n}") for n in range(PEOPLE)))
    await shop.other("other").store(*(record(f"r{n}", "elsewhere", who=f"p{n}") for n in range(2)))
    groups = {n: [f"r{n + each}" for each in range(A_SUMMARY)] for n in range(0, PEOPLE, A_SUMMARY)}
    await shop.store(*(summary(f"s{n}", names, text_of("digest", n)) for n, names in groups.items()))
    version = (await shop.ask("get_artifact", id="s0")).version
    await shop.store(summary("top", [], "rollup", s.Parent(artifact="s0", version=version)))
    await shop.store(summary("s0", groups[0], text_of("digest", 0) + "again"))


@pytest.mark.parametrize("encrypt", [True, False])
@pytest.mark.parametrize("restarts", [False, True])
def test_erasures_complete_while_a_slice_is_saved_and_the_snapshot_is_whole(encrypt, restarts):
    @simulated(encrypt=encrypt)
    async def run(shop):
        await fill(shop)
        taken, erased = await shop.ask("create_snapshot"), []
        await reach("the slice's save to begin", lambda: len(WRITTEN) > 2)
        other = shop.other("other")
        assert (await other.status_after(120, await other.erase("p0"))).state == "complete"
        if restarts:
            for machine in shop.world.machines.values():
                machine.kill()
                machine.start()
        victims = iter([*range(3, PEOPLE, 12), *range(4, PEOPLE, 12), *range(5, PEOPLE, 12)] * 10)
        while not shop.world.etcd.state.snapshots.is_ready(taken.id):
            erased.append(victim := next(victims))
            assert (await shop.status_after(120, await shop.erase(f"p{victim}"))).state == "complete"
            assert not shop.archive.holds(f"ticket{victim}x")
            assert not shop.archive.holds(f"digest{victim - victim % A_SUMMARY}x")
            await asyncio.sleep(FILE_S)
        assert len(erased) > 5
        assert restarts or len(WRITTEN) == len(set(WRITTEN))
        await shop.restore(taken.id)
        await reach("the restored cluster", lambda: shop.has_text("r0", text_of("ticket", 0)))
        for n in range(PEOPLE):
            assert await shop.found(f"ticket{n}x") == ([] if n in erased else [f"r{n}"])
        for n in range(0, PEOPLE, A_SUMMARY):
            assert await shop.found(f"digest{n}x") == ([] if n in erased else [f"s{n}"])
        assert await shop.found("rollup") == ["top"]

    run()
