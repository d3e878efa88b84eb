"""The ring and the tombstone filter may fail to answer at any time, but never answer wrongly."""

import asyncio
import random
from unittest.mock import patch

import apsw

from efface.cluster.control import commands as c
from efface.cluster.control.indexing import Indexing
from efface.cluster.control.local_log import LocalLog, Tombstones
from efface.cluster.control.ring import Ring
from efface.cluster.control.tombstone_filter import TombstoneFilter
from efface.engine.heads import keys_in

rng = random.Random(1)


def digests(count):
    return [rng.randbytes(16) for _ in range(count)]


class Node:
    def __init__(self, memory_bytes, db=None):
        self.db, memory = db or apsw.Connection(":memory:"), memoryview(bytearray(memory_bytes))
        self.tombstone_filter, self.read_tombstone_filter = TombstoneFilter(memory), TombstoneFilter(memory)
        self.log, self.reader = (
            LocalLog(self.db, self.tombstone_filter),
            Tombstones(self.db, self.read_tombstone_filter),
        )
        self.indexing = Indexing(self.log, self.tombstone_filter)

    def append(self, *commands):
        entry = c.Entry(c.FORMAT, self.log.tip().position + 1, b"", 0, 0, list(commands))
        self.log.append([(entry, c.encode(entry))])
        return entry.position

    def erase(self, some):
        return self.append(c.Erase(b"t", b"t", b"".join(some), bytes(len(some)), None, "admin"))


def test_the_ring_gives_an_entry_as_it_was_or_not_at_all():
    memory, entries = bytearray(20_000), {}
    writer, reader = Ring(memoryview(memory)), Ring(memoryview(memory))
    for position in range(1, 400):
        entries[position] = rng.randbytes(rng.choice([1, 30, 900, 5000]))
        writer.put(position, entries[position])
        assert reader.page(position - 1) == [entries[position]] * (len(entries[position]) < 5000)
        memory[rng.randrange(len(memory))] ^= 1  # as a reader may find it in the middle of a write
        assert all(reader.get(at) in (None, entries.get(at)) for at in range(position + 200))


async def test_look_ups_are_exact_before_the_tombstone_filter_is_filled_while_it_grows_and_when_it_is_full():
    node, first = Node(4 << 10), {}

    def check():
        asked, through = [*first, *digests(50), bytes(16)], rng.randint(0, node.log.tip().position)
        assert node.reader.may_have(keys_in(b"".join(first))).all()
        for position in through, 10**9:
            assert node.reader.among(asked, position) == {each for each, at in first.items() if at <= position}

    for round_ in range(12):
        node = Node(4 << 10, node.db) if round_ == 6 else node
        growing = asyncio.ensure_future(node.indexing.grow_tombstone_filter())
        while not growing.done():
            some = [*digests(150), *rng.sample(list(first), min(len(first), 5))]
            first = dict.fromkeys(some, node.erase(some)) | first
            check()
            await asyncio.sleep(0)
        check()
    assert len(first) > 2000 and not node.tombstone_filter.is_crowded


async def test_few_look_ups_reach_the_database_however_many_tombstones_there_are():
    before = Node(0)
    before.erase(digests(30_000))
    node = Node(64 << 10, before.db)  # a thousandth of both a node's memory and ten years' tombstones
    await node.indexing.grow_tombstone_filter()
    assert len(node.read_tombstone_filter.sift(digests(20_000))[1]) < 140
    position = node.erase(recent := digests(1))
    with patch.object(node.reader, "_db", None):
        assert node.reader.among(recent, position) == set(recent) and not node.reader.among(recent, position - 1)


def test_reached_records_are_found_at_each_step_of_their_indexing_also_if_two_runs_meet():
    node, early, late = Node(0), digests(600), digests(600)
    node.append(c.LogReached(b"t", b"".join(early)))
    node.append(c.LogReached(b"t", b"".join(early[:300])))
    for step, _ in enumerate(node.log.index_reached()):
        if step == 1:
            list(node.log.index_reached())
            node.append(c.LogReached(b"t", b"".join(late)))
        assert node.reader.reached(early + late, 1) == set(early)
    assert node.reader.reached(late, 3) == set(late) and not node.db.execute("SELECT 1 FROM unindexed").get


def test_the_reached_records_of_many_tenants_take_few_statements_and_are_all_found():
    node, tenants, statements = Node(0), digests(700), []
    records = {tenant: digests(number % 4) for number, tenant in enumerate(tenants)}
    commands = [
        c.LogReached(tenant, b"".join(its), number == 5) for number, (tenant, its) in enumerate(records.items())
    ]
    node.db.exec_trace = lambda _, statement, __: statements.append(statement) or True
    position = node.append(*commands, commands[1])
    assert len(statements) < 15
    reached = [record for its in records.values() for record in its]
    assert all(node.reader.reaching({tenant: 0}, position) == [position] for tenant in tenants)
    assert node.reader.reached(reached + digests(9), position) == set(reached)
    list(node.log.index_reached())
    assert node.reader.reached(reached + digests(9), position) == set(reached)
    assert not node.reader.reached(reached, position - 1)
