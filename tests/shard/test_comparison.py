import random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from efface.base.items import Head, Item, Kind
from efface.engine.catalog import BUCKETS, Catalog
from efface.shard.replication.comparison import KEYS_A_CELL, cell_prints, cells_a_bucket, differing_cells, states_in


def holding(heads):
    catalog = Catalog()
    for head in heads:
        catalog.enter(Item(head, None))
    return SimpleNamespace(catalog=catalog)


async def compared(ours, theirs, items):
    buckets = random.Random(0).sample(range(BUCKETS), BUCKETS)
    cells = await differing_cells(theirs, buckets, await cell_prints(ours, buckets, cells_a_bucket(items)))
    return await states_in(ours, buckets, cells), await states_in(theirs, buckets, cells)


@pytest.mark.parametrize("items", [10, 5000, 100_000])
async def test_every_difference_is_found_and_little_else_is_sent(items):
    rng = random.Random(items)
    heads = [Head(rng.randbytes(16), Kind.RECORD, n, 1, n) for n in range(1, items + 1)]
    only_ours, only_theirs, newer, hidden, *same = heads
    ours = holding([*same, only_ours, newer, hidden])
    theirs = holding([*same, only_theirs, replace(newer, seqno=items + 1), hidden])
    theirs.catalog.hide([hidden.key])

    our_states, their_states = await compared(ours, theirs, items)
    assert {key for key, _ in our_states.items() ^ their_states.items()} == {head.key for head in heads[:4]}
    assert len(our_states) < 4 * 3 * KEYS_A_CELL


async def test_a_replica_with_no_slice_differs_in_every_key():
    heads = [Head(random.randbytes(16), Kind.RECORD, n, 1, n) for n in range(1, 20_001)]
    our_states, their_states = await compared(holding(heads), None, len(heads))
    assert (our_states, their_states) == ({head.key: head.seqno << 2 for head in heads}, {})
