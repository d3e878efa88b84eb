"""A slice's notes of how far its background work has come. They are items, so they are lost and restored with it."""

from efface.base.items import Head, Item, Kind
from efface.engine.slice import Slice
from efface.shard.replication.primary import Primary


def watermark_of(slice_: Slice, key: bytes) -> int:
    return head.version if (head := slice_.catalog.heads.get(key)) else 0


def raise_watermark(primary: Primary, slice_: Slice, key: bytes, value: int) -> None:
    if value > watermark_of(slice_, key):
        primary.put(slice_, [Item(Head(key, Kind.WATERMARK, primary.last_seqno(slice_) + 1, value), None)])
