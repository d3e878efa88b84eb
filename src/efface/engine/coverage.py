"""When a tombstone covers an item: the one definition. Only the verifiers repeat it, on purpose.

A tombstone covers a record, or its remote record, if it is the record's key or one of its subjects. An artifact is
never covered itself: it dies with any of its sources. The catalog's table is an index of this relation by tombstone.
"""

from collections.abc import Set

from efface.base.digests import DIGEST_BYTES, unpack
from efface.base.items import Head


def digests_of(head: Head) -> list[bytes]:
    """Every tombstone that would cover the record."""
    return [head.key, head.subjects] if len(head.subjects) == DIGEST_BYTES else [head.key, *unpack(head.subjects)]


def covers(tombstones: Set[bytes], head: Head) -> bool:
    return not tombstones.isdisjoint(digests_of(head))


def causes(tombstones: Set[bytes], head: Head) -> list[bytes]:
    """Those that cover the record."""
    return [digest for digest in digests_of(head) if digest in tombstones]
