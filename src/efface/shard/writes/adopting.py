"""Artifacts from a holder that comes back after its shard has gone on without it."""

from msgspec.structs import replace

from efface.base.items import Item
from efface.engine.lineage.sources import pack, unpack
from efface.engine.slice import Slice


def late_artifact(slice_: Slice, item: Item, next_seqno: int) -> list[Item]:
    """Nothing if an ancestor is not here. What has been made meanwhile from the version here keeps its lineage."""
    head, catalog = item.head, slice_.catalog
    known = catalog.heads.get(head.key)
    if (known and known.seqno >= head.seqno) or catalog.lineage.lacks_ancestors(head):
        return []
    lineages = unpack(head.sources)
    if not (needed := catalog.lineage.needed(head.key, lambda _: False) - {each.ref(head.key) for each in lineages}):
        return [item]
    lineages += [each for each in unpack(slice_.stored(head.key).head.sources) if each.ref(head.key) in needed]
    return [Item(replace(head, seqno=next_seqno, sources=pack(lineages)), item.body)]
