"""Searches that wait for the disk share its calls, take turns, and are bounded."""

import asyncio
import json
from collections import Counter

import pytest
from msgspec.structs import replace

from efface.base.backlog import LATE_S
from efface.base.errors import Overloaded
from efface.base.tasks import Signal
from efface.engine.index import parking
from efface.engine.index.merging import merge
from efface.engine.index.parking import Parking
from efface.engine.query import TooLong
from efface.engine.storage.reader import Reads
from tests.fakes.disk import MemoryDisk
from tests.index.harness import TENANT, clustered, numbered, query, record

SLICES = [(0, TENANT)]


@pytest.fixture
async def cold(make_node, rng):
    """Its parking, and a way to make a search with the answer that it must give."""
    node = make_node(memory_mb=1)
    await node.load(numbered(clustered(rng, 8000, 128)))

    def searches(count, tenant=TENANT, **fields):
        asked = [query(vector, **fields) for vector in clustered(rng, count, 128)]
        expected = [(node.reader.search(SLICES, each)[0], False, False) for each in asked]
        node.shelves.calls = 0
        return [(tenant, node.reader.searching(SLICES, each, None, True)) for each in asked], expected

    node.shelves.is_cold = True
    return node, Parking(node.shelves, MemoryDisk()), searches


@pytest.mark.parametrize("is_cold", [False, True])
async def test_a_batch_shares_its_calls_and_no_search_is_made_twice(cold, is_cold):
    node, lot, searches = cold
    node.shelves.is_cold, before = is_cold, node.reader.work.scanned
    batch, expected = searches(15)
    once = node.reader.work.scanned - before
    outcomes = lot.run(batch)
    assert [outcome.done() for outcome in outcomes] == [not is_cold] * 15
    assert await asyncio.gather(*outcomes) == expected
    assert node.shelves.calls <= (6 if is_cold else 3)
    assert node.reader.work.scanned == before + 2 * once


async def test_most_searches_read_in_one_round(cold):
    node, _, searches = cold
    node.shelves.is_cold = False
    rounds = []
    for _, steps in searches(100)[0]:
        rounds.append(sum(not node.shelves.fetch(asked, True) for asked in steps))
    assert 100 <= sum(rounds) <= 130


async def test_a_node_that_is_told_of_its_rivals_reads_and_sends_less_for_the_same_answer(make_node, rng):
    items, here, there = numbered(clustered(rng, 16_000, 128)), make_node(memory_mb=1), make_node(memory_mb=1)
    await here.load(items[:8500])  # a thousand are in both, as during a move
    await there.load(items[7500:])
    reads, hits, lost = Counter(), Counter(), 0
    for asked in map(query, clustered(rng, 100, 128)):
        own, answers = here.reader.gather(SLICES, asked), []
        for rivals in [], [ranked[:2] for ranked in own.nearest]:
            before, other = there.shelves.reads, there.reader.gather(SLICES, replace(asked, rivals=rivals))
            reads[bool(rivals)] += there.shelves.reads - before
            hits[bool(rivals)] += len(other.nearest)
            answers.append({hit["record"] for hit in json.loads(merge([own, other], asked)[0])})
        assert len(answers[1]) == 10
        lost += len(answers[0] - answers[1])
    assert lost <= 3 and reads[True] < 0.75 * reads[False] and hits[True] < 0.6 * hits[False]


async def test_searches_of_all_kinds_keep_apart_while_they_are_parked(cold):
    _, lot, searches = cold
    kinds = {"text": "common row7"}, {"k": 40}, {"collapse": True, "with_meta": True}, {"text": "row9", "k": 3}
    batches, expected = zip(*[searches(2, **kind) for kind in kinds], strict=True)
    outcomes = lot.run([search for batch in batches for search in batch])
    assert await asyncio.gather(*outcomes) == [each for some in expected for each in some]


async def test_a_tenant_that_crowds_is_refused_and_holds_up_no_other(cold, monkeypatch):
    monkeypatch.setattr(parking, "WAITING_A_TENANT", 150)
    _, lot, searches = cold
    crowd, [other] = lot.run(searches(160)[0]), lot.run(searches(1, b"other")[0])
    assert [type(outcome.exception()) for outcome in crowd[150:]] == [TooLong] * 10
    await other
    assert sum(outcome.done() for outcome in crowd[:150]) < 100
    await asyncio.gather(*crowd[:150])


async def test_a_search_that_is_given_up_reads_nothing_and_is_soon_gone(cold):
    node, lot, searches = cold
    [outcome], reads = lot.run(searches(1)[0]), node.shelves.reads
    outcome.cancel()
    assert lot.holding(bool, lot.count) == 1
    await lot.outlast(bool)
    assert (lot.holding(bool, lot.count), node.shelves.reads, node.shelves.calls) == (0, reads, 1)


async def test_a_failed_call_fails_its_searches_and_no_later_ones(cold, monkeypatch):
    node, lot, searches = cold
    [outcome] = lot.run(searches(1)[0])
    with monkeypatch.context() as patch:
        patch.setattr(node.shelves, "fetch", None)
        with pytest.raises(TypeError):
            await outcome
    batch, expected = searches(1)
    assert (await asyncio.gather(*lot.run(batch)), lot.holding(bool, lot.count)) == (expected, 0)


async def test_a_row_that_is_replaced_and_overwritten_while_a_search_is_parked_is_found_anew(cold, rng):
    node, lot, _ = cold
    [vector] = clustered(rng, 1, 128)
    node.add([record("r", ("first", vector))])
    locator = len(node.shelves.chunks) - 1
    [outcome] = lot.run([(TENANT, node.reader.searching(SLICES, query(vector), None, True))])
    node.add([record("r", ("second", vector))])
    node.shelves.chunks[locator] = None
    hits, missed, _ = await outcome
    assert ([hit["text"] for hit in json.loads(hits) if hit["record"] == "r"], missed) == (["second"], False)


@pytest.mark.parametrize(("arrivals", "is_overload"), [(2, False), (12, True)])
async def test_a_backlog_that_stands_is_cut_and_a_quiet_tenant_is_spared(cold, monkeypatch, arrivals, is_overload):
    """In each tick so many searches come, and the disk answers the calls of the last."""
    node, _, _ = cold
    clock, disk, tick = [0.0], MemoryDisk(), Signal()
    monkeypatch.setattr(parking, "now_s", lambda: clock[0])
    monkeypatch.setattr(disk, "run", lambda _: tick.wait())
    monkeypatch.setattr(node.shelves, "fetch", lambda *_: None)
    lot, outcomes = Parking(node.shelves, disk), {b"busy": [], b"quiet": []}

    def two_rounds():
        began_s = clock[0]
        for _ in range(2):
            yield [Reads.of_slice("", [0] * 200)]
        return clock[0] - began_s

    for step in range(400):
        for tenant, count in (b"busy", arrivals), (b"quiet", step % 4 == 0):
            outcomes[tenant] += lot.run([(tenant, two_rounds()) for _ in range(count * (step < 300))])
        for _ in range(12):
            await asyncio.sleep(0)
        clock[0] += 0.005
        tick.notify()
    failures = [outcome.exception() for outcome in outcomes[b"busy"]]
    assert any(isinstance(failure, Overloaded) for failure in failures) == is_overload
    last = [outcome.result() for outcome in outcomes[b"busy"][-200 * arrivals :] if not outcome.exception()]
    assert len(last) >= 200 * min(arrivals, 3.5) and max(last) < 2 * LATE_S
    assert max(outcome.result() for outcome in outcomes[b"quiet"]) < LATE_S
    assert not lot.holding(bool, lot.count)
