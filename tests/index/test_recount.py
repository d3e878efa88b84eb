"""A large part is purged and verified where the erased rows lie, and every step that is skipped still shows."""

import asyncio
import os
import random

import numpy as np
import pytest

from efface.engine.index import part as parts
from efface.engine.index.inspection import Inspection
from efface.engine.index.kernel import lib
from efface.engine.index.lanes import rows_in
from efface.engine.index.lists import Centroids, Lists
from efface.engine.index.part import Part
from efface.engine.index.payloads import Payloads
from efface.engine.index.recount import Recount
from efface.engine.index.runs import Run
from tests.index.harness import clustered, digest, numbered

ROWS = 20_000


@pytest.fixture
async def large(node, rng, monkeypatch):
    """Verified once. `whole_looks` counts the times that a recount was in doubt."""
    monkeypatch.setattr(parts, "LARGE_ROWS", 1)
    await node.load(numbered(clustered(rng, ROWS, 64)))
    node.whole_looks, node.dead, checks = 0, set(), Inspection._checks

    def counted(*given):
        node.whole_looks += 1
        return checks(*given)

    monkeypatch.setattr(Inspection, "_checks", counted)
    assert (await verify(node)).clean
    return node


async def verify(node, mark=None):
    mark = node.index.mark() if mark is None else mark
    died = [b"".join(node.dead)]
    return await node.index.inspect(lambda key: key not in node.dead, audit=False, mark=mark, died=died)


def erase(node, *numbers):
    node.dead.update(digest(str(number)) for number in numbers)
    node.hide(*numbers)


async def test_one_person_costs_only_her_lists_and_runs(large, monkeypatch):
    (part,), read = large.index._parts, []
    for owner, name, size in (Lists, "sweep", lambda *g: g[3] - g[2]), (Recount, "_count_lists", lambda *g: len(g[2])):
        sound = getattr(owner, name)
        monkeypatch.setattr(owner, name, lambda *g, sound=sound, size=size: read.append(size(*g)) or sound(*g))
    runs = set(part.runs)
    erase(large, 5, 6)
    await large.index.purge()
    assert (await verify(large)).clean and not large.whole_looks
    assert 0 < sum(read) <= 4 < len(part.lists.sizes) // 8
    assert len(runs - set(part.runs)) == 1 < len(runs)
    assert (await large.index.inspect(lambda key: key not in large.dead)).clean


def nothing(*_):
    return None


SKIPPED = {
    "lists": (Part, "sweep_lists", lambda _: iter(())),
    "runs": (Part, "sweep_runs", lambda *_: asyncio.sleep(0)),
    "rows": (Part, "release", lambda *_: iter(())),
    "payloads": (Payloads, "wipe", nothing),
    "centroids": (Centroids, "average", nothing),
    "finding the lists": (Lists, "holding", lambda *_: np.zeros(0, np.intp)),
    "finding the runs": (Run, "may_hold", nothing),
}


@pytest.mark.parametrize("step", SKIPPED)
@pytest.mark.parametrize("was_excused", [False, True])
async def test_a_step_that_is_skipped_is_found(large, monkeypatch, step, was_excused):
    mark = large.index.mark()
    erase(large, *range(5, 12))
    if was_excused:
        assert (await verify(large, mark)).clean and not large.whole_looks
    with monkeypatch.context() as patched:
        patched.setattr(*SKIPPED[step])
        await large.index.purge()
    for _ in range(2):
        assert (await verify(large)).orphans


async def test_a_row_that_was_not_hidden_is_found(large):
    large.dead.add(digest("7"))
    assert (await verify(large)).keys == [digest("7")]


@pytest.mark.parametrize("left", ["hit", "code"])
async def test_bytes_that_stay_are_found(large, left):
    (part,) = large.index._parts
    rows, numbers, _ = rows_in(large.heap.arena, part.lists.layout.lanes)
    place = int(part.rows.table["place"][5]) >> lib.HIT_BITS if left == "hit" else int(rows[numbers == 5][0]) + 64
    before = os.pread(large.fd, 4, place)
    erase(large, 5)
    await large.index.purge()
    os.pwrite(large.fd, before, place)
    assert (await verify(large)).orphans == 1


async def test_writes_and_erasures_meanwhile_raise_no_doubt(large, rng):
    choices, vectors = random.Random(1), clustered(rng, ROWS, 64)
    items = numbered(vectors)

    async def carry_on():
        while True:
            living = [item for item in choices.sample(items, 6) if item.head.key not in large.dead]
            large.add(living[1:])
            large.index.hide([item.head.key for item in living[:1]])
            large.dead.update(item.head.key for item in living[:1])
            await asyncio.sleep(0)

    for _ in range(20):
        writing = asyncio.create_task(carry_on())
        erase(large, choices.randrange(ROWS))
        mark = large.index.mark()
        await large.index.purge()
        findings = await verify(large, mark)
        writing.cancel()
        assert findings.clean and not large.whole_looks
        await large.index.purge()
        while await large.index.maintain():
            pass
    assert (await large.index.inspect(lambda key: key not in large.dead, mark=large.index.mark())).clean
