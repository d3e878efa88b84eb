"""The bytes of a slice that are kept only to find what an erasure reaches. Counted from totals, with no walk.

That is: each record's number and subjects, the ways back from both, each artifact's sources and parents, and the whole
of every item that stands for another shard's record. Room that is allocated and not yet used counts too.
"""

from sys import getsizeof
from weakref import WeakKeyDictionary

from efface.base.digests import DIGEST_BYTES
from efface.engine.catalog import Catalog
from efface.engine.storage.layout import SLOT_BYTES

_NUMBER_ON_DISK = 8
_SOURCE_FRAME = 72  # a sealed block, less the record's id


_measured: WeakKeyDictionary[Catalog, tuple[tuple[int, ...], tuple[int, int]]] = WeakKeyDictionary()


def lineage_bytes(catalog: Catalog) -> tuple[int, int]:
    """In memory and on disk. Every scrape of the metrics asks every slice, so only one that has changed is measured."""
    sizes = catalog.last_seqno, len(catalog.heads), catalog.heads.subject_links, catalog.encoded_sources_bytes
    if (known := _measured.get(catalog)) is None or known[0] != sizes:
        known = _measured[catalog] = sizes, (lineage_memory_bytes(catalog), lineage_disk_bytes(catalog))
    return known[1]


def lineage_memory_bytes(catalog: Catalog) -> int:
    heads = catalog.heads
    sources = heads.row_bytes * heads.sources // max(len(heads), 1)
    terms = getsizeof(catalog.last_numbers) + len(catalog.last_numbers) * 2 * getsizeof(catalog.last_number)
    return heads.link_bytes + terms + sources + catalog.lineage.nbytes + catalog.declared.nbytes


def lineage_disk_bytes(catalog: Catalog) -> int:
    heads = catalog.heads
    in_slots = heads.numbered * _NUMBER_ON_DISK + heads.subject_links * DIGEST_BYTES
    sources = heads.sources * (SLOT_BYTES - _NUMBER_ON_DISK - DIGEST_BYTES + _SOURCE_FRAME)
    return in_slots + sources + catalog.encoded_sources_bytes + catalog.declared.count * DIGEST_BYTES
