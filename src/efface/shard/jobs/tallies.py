"""What a slice has queued for each client's request, so that a request which is sent again counts all its tries.

A tally is stored and replicated in the same change as the work that it counts, so a failover keeps both or neither.
Each slice has a fixed number of places for tallies, and a new request takes the one that was changed longest ago.
A place is two watermarks: one holds a keyed digest of the request, and the other the count and when it last rose.
"""

from efface.base.items import Head, Item, Kind
from efface.engine.slice import Slice
from efface.shard.jobs.watermarks import watermark_of

KEPT_MINUTES = 30  # after the count last rose. From then on, the request's id stands for a new request
PLACES = 16
_COUNT_BITS = 32
_KEYS = [(bytes(14) + bytes([1, place]), bytes(14) + bytes([2, place])) for place in range(PLACES)]


def total(slice_: Slice, request: str) -> int:
    if (keys := _place_of(slice_, request)) is None:
        return 0
    minute, count = divmod(watermark_of(slice_, keys[1]), 1 << _COUNT_BITS)
    return count if _minute(slice_) <= minute + KEPT_MINUTES else 0


def raised(slice_: Slice, request: str, count: int) -> list[Item]:
    """The items to store just before the work. Work that no client has asked for has an empty request, and none."""
    if not request or not count:
        return []
    heads = slice_.catalog.heads
    keys = _place_of(slice_, request) or min(_KEYS, key=lambda keys: heads[keys[1]].seqno if keys[1] in heads else 0)
    values = _digest(slice_, request), _minute(slice_) << _COUNT_BITS | total(slice_, request) + count
    return [Item(Head(key, Kind.WATERMARK, version=value), None) for key, value in zip(keys, values, strict=True)]


def _place_of(slice_: Slice, request: str) -> tuple[bytes, bytes] | None:
    if _KEYS[0][0] not in slice_.catalog.heads:  # a retry of all tenants asks thousands of slices
        return None
    digest = _digest(slice_, request)
    return next((keys for keys in _KEYS if watermark_of(slice_, keys[0]) == digest), None)


def _digest(slice_: Slice, request: str) -> int:
    return int.from_bytes(slice_.context.env.digests.of_write(request, slice_.tenant))


def _minute(slice_: Slice) -> int:
    return slice_.context.env.wall_ms() // 60_000
