import asyncio
import os

import numpy as np
import pytest

from efface.base.items import Head, Item, Kind
from efface.engine.index.arena import create_arena
from efface.engine.index.kernel import lib
from efface.engine.index.lanes import rows_in
from efface.engine.index.reader import IndexReader
from efface.engine.index.writer import IndexHeap
from tests.index.harness import TENANT, Node, at_once, clustered, digest, numbered, query, record, unit


def anything(key: bytes) -> bool:
    return True


@pytest.mark.parametrize("bystanders", [20, 6000])
async def test_nothing_of_a_purged_row_is_left(make_node, rng, bystanders):
    """Two arenas differ only in the content of rows that are then purged. Anything made from it would differ too."""
    vectors, late = clustered(rng, bystanders, 64), numbered(clustered(rng, 10, 64), bystanders)
    seed = os.urandom(8)
    first, second = make_node(seed=seed), make_node(seed=seed)
    secrets = []
    for node, name in ((first, "alice"), (second, "carol")):
        await node.load(numbered(vectors))
        # So close to a bystander that both are placed alike, yet far enough for their codes to differ.
        vector = unit(vectors[3] + 0.01 * rng.standard_normal(64))
        item = record(f"{name}@example.com", (f"{name}secret common", vector), subjects=[name], meta={"who": name})
        node.add([item])
        node.add(late)
        secrets.append(pieces(node))
    only_first = secrets[0] - secrets[1]
    assert b"alicesecret" in first.memory()
    first.hide("alice@example.com")
    await first.index.purge()
    memory = first.memory()
    assert b"alice" not in memory
    assert digest("alice@example.com") not in memory
    assert b"row3 common" in memory
    assert len(only_first) > 25
    second.hide("carol@example.com")
    await second.index.purge()
    only_first -= pieces(second)  # bystanders' keys, which carol's had pushed aside in their table
    # What is left of the difference is offsets and the ends of bystanders' postings: small numbers.
    assert not [piece for piece in only_first & pieces(first) if piece >> 32 > 1 << 26 and piece & 0xFFFFFFFF > 1 << 26]


def pieces(node: Node) -> set[int]:
    """Every eight bytes that start at a multiple of four."""
    memory = node.memory()
    return {*np.frombuffer(memory, "<u8").tolist(), *np.frombuffer(memory[4:-4], "<u8").tolist()}


async def test_purging_everything_leaves_no_more_than_bookkeeping(node, rng):
    items = numbered(clustered(rng, 6000, 64))
    await node.load(items, batch=100)
    node.hide(*range(6000))
    assert node.search(text="common") == []
    await node.index.purge()
    while await node.index.maintain():
        pass
    # Left: a link in each free row, and a few headers.
    assert np.count_nonzero(np.frombuffer(node.memory(), "<u8")) < 6000 + 200
    await node.load(items[:5])
    assert len(node.search(text="common")) == 5


@pytest.mark.parametrize("rows", [10, 6000])
async def test_closing_wipes(node, rng, rows):
    await node.load(numbered(clustered(rng, rows, 64)))
    node.hide(1)
    purging = asyncio.create_task(node.index.purge())
    await asyncio.sleep(0)
    node.index.close()
    assert node.search(text="common") == []
    node.add(numbered(clustered(rng, 1, 64)))
    await purging
    await node.index.wait_closed()
    assert node.heap.used_bytes == 64
    assert np.count_nonzero(np.frombuffer(node.memory(), "<u8")) < 20


async def test_erasing_one_person_rewrites_little(node, rng):
    await node.load(numbered(clustered(rng, 30_000, 384)))
    before = node.memory()
    node.hide(17)
    await node.index.purge()
    after = node.memory()[: len(before)]
    changed = np.frombuffer(before, "<u8") != np.frombuffer(after, "<u8")
    assert changed.mean() < 0.05


async def test_replacing_rows_does_not_grow_the_index(node, rng):
    sizes = []
    for version in range(12):
        vectors = clustered(rng, 2000, 64)
        await node.load([record(str(n), (f"v{version}", vector)) for n, vector in enumerate(vectors)], batch=50)
        sizes.append(node.heap.used_bytes)
    assert max(sizes[6:]) < 1.3 * max(sizes[:3])
    assert node.search(text="v10") == []
    assert node.recall(vectors, clustered(rng, 50, 64)) >= 0.95
    assert (await node.index.inspect(anything)).clean


def test_the_last_item_of_a_key_wins(node):
    generations = [node.reader.generation(0, TENANT)]
    node.add([record("r1", ("old", None)), record("r2", ("old", None)), record("r1", ("new", None), ("new", None))])
    generations.append(node.reader.generation(0, TENANT))
    assert (node.ids(text="old"), node.ids(text="new")) == (["r2"], ["r1", "r1"])
    node.add([record("r1"), Item(Head(digest("r2"), Kind.RECORD, purged=True), None)])
    generations.append(node.reader.generation(0, TENANT))
    assert node.ids(text="old new") == []
    assert len({*generations, node.reader.generation(1, TENANT)}) == 4


async def test_inspection_finds_a_row_that_should_be_gone(node, rng):
    await node.load(numbered(clustered(rng, 3000, 64)))
    node.hide(5)
    live = {digest(str(n)) for n in range(3000) if n not in (5, 9)}
    findings = await node.index.inspect(live)
    assert (findings.keys, findings.orphans) == ([digest("9")], 0)
    node.index.hide(findings.keys)
    await node.index.purge()
    assert (await node.index.inspect(live)).clean


@pytest.mark.parametrize("skipped", ["sweep_lists", "sweep_runs", "release"])
async def test_inspection_finds_what_a_broken_purge_leaves(node, rng, monkeypatch, skipped):
    await node.load(numbered(clustered(rng, 3000, 64)))
    node.hide(5)
    nothing = asyncio.sleep(0) if skipped == "sweep_runs" else iter(())
    monkeypatch.setattr(f"efface.engine.index.part.Part.{skipped}", lambda *_: nothing)
    await node.index.purge()
    assert (await node.index.inspect(anything)).orphans == 1


async def test_a_shallow_inspection_finds_a_centroid_that_the_purge_did_not_average_again(node, rng):
    await node.load(numbered(clustered(rng, 3000, 64)))
    assert (await node.index.inspect(anything, audit=False)).clean
    (part,) = node.index._parts
    centroids = part.lists.centroids.at
    before = os.pread(node.fd, part.lists.centroids.size, centroids)
    node.hide(*range(20))
    await node.index.purge()
    os.pwrite(node.fd, before, centroids)
    assert (await node.index.inspect(anything, audit=False)).orphans > 0


@pytest.mark.parametrize("audit", [False, True])
async def test_inspection_finds_a_centroid_that_is_not_the_mean_of_its_rows(node, rng, audit):
    await node.load(numbered(clustered(rng, 3000, 64)))
    assert (await node.index.inspect(anything, audit=audit)).clean
    (part,) = node.index._parts
    second_line = part.lists.centroids.at + 64
    os.pwrite(node.fd, bytes([os.pread(node.fd, 1, second_line)[0] ^ 1]), second_line)
    assert (await node.index.inspect(anything, audit=audit)).orphans == 1


@pytest.mark.parametrize("left", ["hit", "code", "loose code"])
@pytest.mark.parametrize("dim", [64, 224])
async def test_inspection_finds_bytes_that_no_row_points_to(node, rng, left, dim):
    await node.load(numbered(clustered(rng, 30 if left == "loose code" else 3000, dim)))
    assert (await node.index.inspect(anything, audit=False)).clean
    (part,) = node.index._parts
    if left == "hit":
        place, size = int(part.rows.table["place"][5]) >> lib.HIT_BITS, 4
    else:
        lanes = part.lists.layout.lanes if part.lists else np.array(part.loose[0].lanes)
        rows, numbers, _ = rows_in(node.heap.arena, lanes)
        place, size = int(rows[numbers == 5][0]) // 64 * 64 + 64, 64 * (part.code.lines - 1)
    before = os.pread(node.fd, size, place)
    node.hide(5)
    await node.index.purge()
    wiped = [at for at, byte in enumerate(os.pread(node.fd, size, place)) if byte != before[at]]
    assert len(wiped) > size / 20
    for at in wiped:
        os.pwrite(node.fd, before[at : at + 1], place + at)
        assert (await node.index.inspect(anything, audit=at != wiped[0])).orphans == 1
        os.pwrite(node.fd, b"\0", place + at)


async def test_what_a_large_erasure_leaves_is_moved_together(node, rng):
    vectors, rows = clustered(rng, 8000, 64), np.arange(8000)
    await node.load(numbered(vectors))
    full = node.heap.used_bytes
    node.hide(*rows[rows % 10 > 0])
    while await node.index.maintain():
        pass
    assert node.heap.used_bytes < full / 3
    assert node.recall(vectors, clustered(rng, 30, 64), rows % 10 == 0) >= 0.99
    assert [hit["text"] for hit in node.search(text="row70")] == ["row70 common"]
    assert (await node.index.inspect(anything)).clean


def test_a_tiny_slice_is_tiny(node, rng):
    (item,) = numbered(clustered(rng, 1, 64))
    for shard in range(1, 1001):
        node.add([item], node.heap.open(shard, TENANT, f"{shard}/{TENANT.hex()}"))
    assert node.heap.used_bytes < 1000 * 5000
    assert [hit["record"] for hit in node.search(text="common", shards=[777])] == ["0"]


async def test_a_row_that_is_gone_from_the_disk_makes_the_answer_partial(make_node, rng):
    node, vectors = make_node(memory_mb=1), clustered(rng, 6000, 128)
    await node.load(numbered(vectors))
    node.shelves.chunks[-1] = None
    for asked in (query(vectors[-1]), query(text="row5999")):
        for slices in ([(0, TENANT)], [(0, TENANT), (1, TENANT)]):
            reply, partial = node.reader.search(slices, asked)
            assert partial
            assert b'"5999"' not in reply


def test_slots_are_checked():
    fd = create_arena(1, 1, 1)
    IndexHeap(fd, 0, at_once)
    with pytest.raises(OSError, match="busy"):
        IndexHeap(fd, 0, at_once)
    with pytest.raises(ValueError, match="no place"):
        IndexReader(fd, 1, None)
    os.pwrite(fd, b"effeidx9", 0)
    with pytest.raises(OSError, match="cannot map"):
        IndexReader(fd, 0, None)
    os.close(fd)
