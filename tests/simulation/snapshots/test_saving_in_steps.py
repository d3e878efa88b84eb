"""A slice takes many minutes to be saved to a snapshot, and people are erased meanwhile."""

import asyncio
import random

import pytest
from msgspec.structs import replace

from efface.api import schemas as s
from efface.bundle.stores.folder import TIMEOUT_S
from efface.bundle.stores.objects import ArchiveError
from efface.snapshots.take import saving
from tests.set_up import need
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


@pytest.mark.parametrize("seed", range(2))
@simulated(shards=2)
async def test_artifacts_that_are_posted_again_between_the_steps_keep_the_ancestors_that_they_read(shop, seed):
    chance, names, erased = random.Random(seed), [f"a{n}" for n in range(40)], set()
    people, posted, history = {}, {}, {name: [] for name in names}  # the first is by text

    async def post(at):
        living = [name for name in names[:at] if not people[history[name][-1]] & erased]
        cited, person = chance.sample(living, min(len(living), 1)), chance.choice(sorted({*range(24)} - erased))
        text = text_of("answer", len(people))
        people[text] = {person}.union(*(people[history[name][-1]] for name in cited))
        artifact = replace(summary(names[at], [f"r{person}"], text, *map(posted.get, cited)), recipe=None)
        [result] = (await shop.put(artifact)).results
        posted[result.id] = s.Parent(artifact=result.id, version=need(result.version, "an artifact to be stored"))
        history[result.id].append(text)

    await shop.spread(1 + seed % 2)
    await shop.store(*(record(f"r{n}", "ticket", who=f"p{n}") for n in range(24)))
    for at in range(len(names)):
        await post(at)
    taken = await shop.ask("create_snapshot")
    while not shop.world.etcd.state.snapshots.is_ready(taken.id):
        await post(chance.randrange(len(names)))
        if chance.random() < 0.1 and len(erased) < 5:
            erased.add(person := chance.randrange(24))
            await shop.erase(f"p{person}")
        await asyncio.sleep(3)
    await shop.restore(taken.id)
    restored = {name: await shop.text(name) for name in names}
    assert all(restored[name] or any(people[text] & erased for text in history[name]) for name in names)
    for person in chance.sample(range(24), 8):
        erased.add(person)
        await shop.erase(f"p{person}")
        for name, text in restored.items():
            assert await shop.text(name) == (text if text and not people[text] & erased else None)


@simulated(nodes=1)
async def test_an_erasure_completes_while_every_write_of_another_tenants_slice_hangs(shop, monkeypatch):
    async def hang(step, items, write=saving._Step._write):
        if step._tenant == shop.world.digests.tenant("large"):
            is_saving.set()
            await asyncio.sleep(TIMEOUT_S)  # after which a real store gives a call up
            raise ArchiveError("the folder does not answer")
        await write(step, items)

    is_saving = asyncio.Event()
    for tenant in shop, shop.other("large"):
        await tenant.store(record("r", "text", who="ada"))
    monkeypatch.setattr(saving._Step, "_write", hang)
    await shop.ask("create_snapshot")
    await reach("the slice's save to begin", is_saving.is_set)
    status = await shop.status_after(600, await shop.erase("ada"))
    assert status.state == "complete", status.waiting_on
