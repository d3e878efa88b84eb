"""The stubs that pass between shards name nobody.

A replica takes an erased person out of its stubs before it signs, and a stub may reach it after that. None is needed to
count her records either, which the shard that owned them at her erasure does (erasure/census.py).
"""

from collections.abc import Sequence

from msgspec.structs import replace

from efface.base.items import Item
from efface.engine.slice import Slice


def anonymised(slice_: Slice, records: Sequence[Item]) -> list[Item]:
    """The records and remote records, with a stub that has no subjects in place of each erased one."""
    pairs = zip(records, slice_.context.door.screen(slice_, records), strict=True)
    return [Item(replace(kept.head, subjects=b""), None) if kept.head.purged else item for item, kept in pairs]
