"""The lineage figures are worked out from totals. Here they are held against what is really allocated and written."""

import random
import tracemalloc

import pytest

from efface.items import Head, Item, Kind
from efface.shard.catalog import Catalog
from efface.shard.footprint import lineage_disk_bytes, lineage_memory_bytes
from efface.storage.cipher import Cipher
from efface.storage.layout import SLOT_BYTES
from efface.storage.shelf import Shelf
from tests.fakes.disk import MemoryDisk

COUNT = 6000
FIRST = 1 << 32


def items(kind, with_lineage=True):
    rng = random.Random(1)
    for place in range(1, COUNT + 1):
        subject = (place % (COUNT // 12)).to_bytes(16) if with_lineage else b""
        yield Item(Head(rng.randbytes(16), kind, FIRST + place, 1, (FIRST + place) * with_lineage, subject), None)


def allocated(entering):
    tracemalloc.start()
    catalog = Catalog()
    for item in entering:
        catalog.enter(item)
    size = tracemalloc.get_traced_memory()[0]
    tracemalloc.stop()
    return catalog, size


def test_records_count_for_what_their_numbers_and_subjects_take():
    catalog, size = allocated(items(Kind.RECORD))
    _, bare = allocated(items(Kind.RECORD, with_lineage=False))
    fields = COUNT * 16  # a head has room for both, with lineage or without
    assert lineage_memory_bytes(catalog) == pytest.approx(size - bare + fields, rel=0.15)


def test_a_stand_in_counts_whole():
    catalog, size = allocated(items(Kind.SOURCE))
    shelf = Shelf(MemoryDisk(1), "slice", Cipher(bytes(32)))
    list(shelf.load())
    shelf.put(list(items(Kind.SOURCE)))
    assert lineage_memory_bytes(catalog) > size
    written = sum(map(shelf.stored_bytes, catalog.heads)) + COUNT * SLOT_BYTES
    assert lineage_disk_bytes(catalog) == pytest.approx(written, rel=0.05)


def test_nothing_is_counted_once_all_has_gone():
    catalog, _ = allocated(items(Kind.SOURCE))
    for key in list(catalog.heads):
        catalog.remove(key)
    assert lineage_disk_bytes(catalog) == 0
