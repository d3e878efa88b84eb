"""What only a large slice has: groups of centroids, grown tables of rows and keys, and several pages of payloads."""

import asyncio
import os

import numpy as np
import pytest

from efface.engine.index import runs
from efface.engine.index.kernel import lib
from efface.engine.index.lanes import Code
from efface.engine.index.lists import MOST_FLAT_LISTS
from efface.engine.index.training import lists_for
from tests.index.harness import clustered, digest, numbered, record, unit

LISTS = 2048


@pytest.fixture
def grouped(monkeypatch):
    monkeypatch.setattr("efface.engine.index.part.lists_for", lambda rows, _: LISTS if rows > 9999 else 0)


def group_centroids(node) -> tuple[int, int]:
    """Their size and their place in the arena."""
    centroids = node.index._parts[0].lists.centroids
    each = 4 * centroids.lines
    return LISTS // lib.GROUP_LISTS * each, centroids.at + LISTS * each


@pytest.mark.parametrize(
    "draw",
    [
        lambda rng, n: clustered(rng, n, 64),
        lambda rng, n: clustered(rng, n, 256, noise=2),
        lambda rng, n: unit(rng.standard_normal((n, 64))),
        lambda rng, n: unit(rng.random((n, 160))),
        lambda rng, n: unit(rng.standard_normal((n, 4))),
    ],
    ids=["clusters", "wide", "uniform", "positive", "narrow"],
)
async def test_recall_is_calibrated_with_groups(node, rng, grouped, draw):
    vectors = draw(rng, 28_000)
    await node.load(numbered(vectors))
    assert node.recall(vectors, draw(rng, 100)) >= 0.95
    assert node.recall(vectors, draw(rng, 5), k=1000) >= 0.9
    assert node.recall(vectors, draw(rng, 20), np.arange(28_000) % 100 == 7, subject=digest("u7")) >= 0.95
    assert (await node.index.inspect(bool)).clean


async def test_topics_that_arrive_after_grouping_are_found(node, rng, grouped):
    centres = rng.standard_normal((60, 64))
    vectors = unit(np.repeat(centres, 400, axis=0) + 0.7 * rng.standard_normal((24_000, 64)))
    await node.load(numbered(vectors), batch=200)
    queries = unit(np.repeat(centres[-5:], 20, axis=0) + 0.7 * rng.standard_normal((100, 64)))
    assert node.recall(vectors, queries) >= 0.95


@pytest.mark.parametrize("audit", [False, True])
async def test_the_centroid_of_a_group_is_purged_and_verified(node, rng, grouped, audit):
    await node.load(numbered(clustered(rng, 12_000, 64)))
    size, place = group_centroids(node)
    before = os.pread(node.fd, size, place)
    for row in range(100):  # A centroid's code is coarse, so not every row shows in it.
        node.hide(row)
        await node.index.purge()
        assert (await node.index.inspect(bool, audit=audit)).clean
        if os.pread(node.fd, size, place) != before:
            break
    os.pwrite(node.fd, before, place)
    assert (await node.index.inspect(bool, audit=audit)).orphans == 1


@pytest.mark.parametrize("dim", [128, 200, 768])
async def test_codes_rule_out_far_rows_and_no_near_one(node, rng, dim):
    """All are scanned, so whatever is missed, the codes have missed."""
    axes = rng.standard_normal((6, dim))
    vectors, queries = (unit(rng.standard_normal((count, 6)) @ axes) for count in (8000, 100))
    node.add(numbered(vectors))
    assert node.recall(vectors, queries) >= 0.995
    assert node.reader.work.rescored < len(vectors) * len(queries) / 20


@pytest.mark.parametrize("dim", [192, 193, 1000, 4096])
async def test_each_row_is_found_by_its_own_vector_whatever_its_lane(node, rng, dim):
    """Its product with its own code is the largest that 16 bits must hold."""
    node.add(numbered(vectors := unit(rng.standard_normal((500, dim)))))
    assert [node.ids(vector, k=1) for vector in vectors[:48]] == [[str(row)] for row in range(48)]
    assert node.reader.work.rescored < 48 * 100


def test_wide_lists_stay_flat_while_their_groups_would_be_too_few_to_skip():
    counts = [lists_for(rows, Code.of(384)) for rows in range(100_000, 700_000, 10_000)]
    assert counts == sorted(counts) and lists_for(400_000, Code.of(384)) == MOST_FLAT_LISTS < counts[-1]


def test_keys_are_found_after_any_adds_and_hides(node, rng):
    live: dict[str, int] = {}
    for turn in range(60):
        ids = [str(number) for number in rng.integers(900, size=rng.integers(1, 200))]
        if turn % 3 == 2:
            node.hide(*ids)
            live = {id: added for id, added in live.items() if id not in ids}
        else:
            node.add([record(id, (f"common {turn}", None)) for id in ids])
            live |= dict.fromkeys(ids, turn)
        found = [(hit["record"], hit["text"]) for hit in node.search(text="common", k=1000)]
        assert sorted(found) == sorted((id, f"common {turn}") for id, turn in live.items())


async def test_rows_of_many_pages_are_evicted_and_wiped(make_node, rng):
    node, vectors = make_node(memory_mb=1), unit(rng.standard_normal((40_000, 8)))
    await node.load(numbered(vectors))
    for row in (0, 16_383, 16_384, 39_999):
        reads = node.shelves.reads
        assert node.ids(vectors[row], k=1) == [str(row)]
        assert node.shelves.reads > reads
    node.index.close()
    await node.index.wait_closed()
    assert node.heap.used_bytes == 64


@pytest.mark.parametrize(("told", "trainings"), [(False, 4), (True, 3)])
async def test_a_slice_that_is_known_to_grow_is_not_trained_again(node, rng, told, trainings):
    vectors, list_counts = clustered(rng, 60_000, 160), set()
    for end in range(2000, 60_001, 2000):
        node.add(numbered(vectors[end - 2000 : end], end - 2000))
        while await node.index.maintain(growth=30_000 / min(end, 30_000) if told else 1):
            list_counts.add(lists.centroids.count if (lists := node.index._parts[0].lists) else 0)
    assert len(list_counts - {0}) == trainings
    assert node.recall(vectors, clustered(rng, 100, 160)) >= 0.95


async def test_a_shallow_inspection_reads_the_postings_of_a_rewritten_run(node, rng):
    node.add(numbered(clustered(rng, 100, 8)))
    assert (await node.index.inspect(bool, audit=False)).clean
    node.hide(3)
    await node.index.purge()
    (run,) = node.index._parts[0].postings.runs
    os.pwrite(node.fd, (99 << 16).to_bytes(4, "little"), run.at + runs._size(run.documents, 0, 0))
    for _ in range(2):
        assert (await node.index.inspect(bool, audit=False)).orphans == 1


async def test_new_topics_in_a_large_slice_get_a_part_of_their_own(node, rng, monkeypatch):
    monkeypatch.setattr("efface.engine.index.part._MOST_STRAYS", 600)
    centres = np.repeat(rng.standard_normal((10, 64)), 400, axis=0)
    vectors = np.vstack([clustered(rng, 20_000, 64, noise=0.5), unit(centres + 0.5 * rng.standard_normal((4000, 64)))])
    await node.load(numbered(vectors), batch=200)
    old, new = node.index._parts
    assert old.lists.sizes[-1] < 600
    assert new.rows.taken > 3000
    assert node.recall(vectors, unit(centres[::40] + 0.5 * rng.standard_normal((100, 64)))) >= 0.95


async def test_a_long_training_holds_back_only_what_it_reads(make_node, rng):
    begun, may_go_on = asyncio.Event(), asyncio.Event()

    async def slowly(work):
        begun.set()
        await may_go_on.wait()
        return work()

    node, vectors = make_node(run=slowly), clustered(rng, 6000, 64)
    node.add(numbered(vectors[:4000]))
    training = asyncio.create_task(node.index.maintain())
    await begun.wait()
    for start in range(4000, 6000, 10):
        node.add(numbered(vectors[start : start + 10], start))
    assert node.index._blocks.retired_bytes == 0
    may_go_on.set()
    await training
    assert node.recall(vectors, clustered(rng, 50, 64)) >= 0.95
    node.index.close()
    await node.index.wait_closed()
    assert node.heap.used_bytes == 64


async def test_a_load_that_leaves_upkeep_few_turns_is_trained_on_the_way(node, rng):
    text = " ".join(f"word{n}" for n in range(20))
    for turn in range(60):
        node.add([record(f"{turn}-{n}", (text, vector)) for n, vector in enumerate(clustered(rng, 700, 32))])
        if turn % 5 == 0:
            await node.index.maintain()
    (part,) = node.index._parts
    assert part.lists.centroids.count > 1
    assert len(part.postings.runs) < 20


async def test_a_large_part_is_trained_for_its_size_once_it_has_stopped_growing(node, rng, monkeypatch):
    monkeypatch.setattr("efface.engine.index.part._LEAST_OUTGROWN_ROWS", 10_000)
    vectors = clustered(rng, 20_000, 160)
    await node.load(numbered(vectors[:8000]), batch=8000)
    assert not node.index.look_at_growth()
    for start in range(8000, 20_000, 4000):
        await node.load(numbered(vectors[start : start + 4000], start))
        assert not node.index.look_at_growth()
    (part,) = node.index._parts
    assert part.lists.centroids.count == lists_for(8000, part.code)
    assert node.index.look_at_growth() and node.index.due
    while await node.index.maintain():
        pass
    assert part.lists.centroids.count == lists_for(20_000, part.code)
    assert node.recall(vectors, clustered(rng, 100, 160)) >= 0.95
    assert not node.index.look_at_growth()
    part._planned_rows = 10_000  # as after a start, where a range of sizes gets that many lists
    assert not node.index.look_at_growth()
