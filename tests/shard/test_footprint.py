"""The lineage figures are worked out from totals. Here they are held against what is really allocated and written."""

import gc
import random
import tracemalloc

import pytest

from efface.base.items import ArtifactDetail, Body, Head, Item, Kind, encode_detail
from efface.bench.people import Roster
from efface.bench.workload import CHUNKS_PER_RECORD, Workload
from efface.engine.catalog import Catalog
from efface.engine.footprint import lineage_disk_bytes, lineage_memory_bytes
from efface.engine.lineage.encoding import _decode_shared, encode
from efface.engine.lineage.sources import current_ref, lineage_of, pack
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.layout import SLOT_BYTES
from efface.engine.storage.segment_store import SegmentStore
from tests.fakes.disk import MemoryDisk

COUNT = 6000
FIRST = 1 << 32
IN_A_ROW = 8  # a row has room for a number and a subject, with lineage or without


def items(kind, with_lineage=True):
    rng = random.Random(1)
    for place in range(1, COUNT + 1):
        subject = (place % (COUNT // 12)).to_bytes(16) if with_lineage else b""
        yield Item(Head(rng.randbytes(16), kind, FIRST + place, 1, (FIRST + place) * with_lineage, subject), None)


def allocated(entering):
    catalog = Catalog()
    _decode_shared.cache_clear()
    tracemalloc.start()
    for item in entering:
        catalog.enter(item)
    item = None
    _decode_shared.cache_clear()  # it is the process's, and does not grow with the slices
    gc.collect()
    size = tracemalloc.get_traced_memory()[0]
    tracemalloc.stop()
    return catalog, size


def test_records_count_for_what_their_numbers_and_subjects_take():
    catalog, size = allocated(items(Kind.RECORD))
    _, bare = allocated(items(Kind.RECORD, with_lineage=False))
    fields = COUNT * IN_A_ROW
    assert lineage_memory_bytes(catalog) == pytest.approx(size - bare + fields, rel=0.05)


def reference(roster, with_lineage):
    for at, owner in enumerate(roster.owners.tolist()):
        number, subject = (FIRST + at, owner.to_bytes(16)) if with_lineage else (0, b"")
        yield Item(Head(random.randbytes(16), Kind.RECORD, FIRST + at, 1, number, subject), None)
    sets = [(encode(numbers - roster.first_record + FIRST), []) for numbers in roster.summaries]
    for group in roster.overviews:
        read_at = {current_ref(at.to_bytes(16), sets[at][0]): FIRST for at in group}
        sets.append((pack(lineage_of(b"", read_at)), group))
    for at, (sources, group) in enumerate(sets):
        detail = ArtifactDetail("digest", None, [(one.to_bytes(16), 1) for one in group] * with_lineage)
        head = Head(at.to_bytes(16), Kind.ARTIFACT, 1, 1, sources=sources * with_lineage)
        yield Item(head, Body("", "", [], encode_detail(detail)))


def test_the_reference_workload_is_counted_whole_and_takes_under_twelve_bytes_a_chunk():
    workload = Workload(chunks=200_000, tenants=50)
    counted = real = on_disk = 0
    for tenant in range(workload.tenants):
        roster = Roster(workload, tenant)
        list(reference(roster, True))  # so that the roster's own tables are made before the measuring
        catalog, size = allocated(reference(roster, True))
        real += size - allocated(reference(roster, False))[1] + len(catalog.heads) * IN_A_ROW
        counted += lineage_memory_bytes(catalog)
        on_disk += lineage_disk_bytes(catalog)
    assert 0.99 * real < counted < 1.1 * real
    assert max(counted, on_disk) < 12 * CHUNKS_PER_RECORD * workload.records


def test_a_stand_in_counts_whole():
    catalog, size = allocated(items(Kind.REMOTE_RECORD))
    segment_store = SegmentStore(MemoryDisk(1), "slice", Cipher(bytes(32)))
    list(segment_store.load())
    segment_store.put(list(items(Kind.REMOTE_RECORD)))
    assert lineage_memory_bytes(catalog) == pytest.approx(size, rel=0.01)
    written = sum(map(segment_store.stored_bytes, catalog.heads)) + COUNT * SLOT_BYTES
    assert lineage_disk_bytes(catalog) == pytest.approx(written, rel=0.05)


def test_nothing_is_counted_once_all_has_gone():
    catalog, _ = allocated(items(Kind.REMOTE_RECORD))
    for key in list(catalog.heads):
        catalog.remove(key)
    assert lineage_disk_bytes(catalog) == 0
