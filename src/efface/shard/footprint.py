"""The bytes of a slice that are kept only to find what an erasure reaches. Counted from totals, with no walk.

That is: each record's number and subject digests, the ways back from both, each artifact's sources and parents, and the
whole of every item that stands for another shard's record.
"""

from sys import getsizeof

from efface.digests import DIGEST_BYTES
from efface.items import Head, Kind
from efface.shard.catalog import Catalog
from efface.storage.layout import SLOT_BYTES

_POINTER = _NUMBER_ON_DISK = 8
_SOURCE_FRAME = 72  # a sealed block, less the record's id


def _allocated(thing: object) -> int:
    return -(-getsizeof(thing) // 16) * 16


_INT, _DIGEST, _LIST = _allocated(1 << 40), _allocated(bytes(DIGEST_BYTES)), _allocated([])
# Its head, its key, its stamp, its place on the shelf, and its entry in the list by first byte.
_SOURCE_OBJECTS = _allocated(Head(b"", Kind.SOURCE)) + _DIGEST + _INT + _allocated(1 << 120) + _POINTER


def lineage_memory_bytes(catalog: Catalog) -> int:
    by_number, by_subject = catalog.keys_by_number, catalog.keys_by_subject
    numbers = sum(map(getsizeof, by_number.values())) + catalog.numbered * (_INT + _POINTER)
    dead = getsizeof(catalog.dead_numbers)
    # Lists have about a third more room than they use.
    subjects = getsizeof(by_subject) + len(by_subject) * (_DIGEST + _LIST) + catalog.subject_links * _POINTER * 7 // 3
    edges = getsizeof(catalog.parents) + getsizeof(catalog.children)
    edges += len(catalog.children) * (_DIGEST + _POINTER + getsizeof({b"": None}))
    in_tables = 2 * getsizeof(catalog.heads) * catalog.sources // max(len(catalog.heads), 1)  # the shelf has one too
    sources = catalog.sources * (_SOURCE_OBJECTS - 2 * _POINTER) + in_tables
    return catalog.ancestry.nbytes + numbers + dead + subjects + edges + sources


def lineage_disk_bytes(catalog: Catalog) -> int:
    in_slots = catalog.numbered * _NUMBER_ON_DISK + catalog.subject_links * DIGEST_BYTES
    sources = catalog.sources * (SLOT_BYTES - _NUMBER_ON_DISK - DIGEST_BYTES + _SOURCE_FRAME)
    return in_slots + sources + catalog.encoded_sources_bytes + len(catalog.children) * DIGEST_BYTES
