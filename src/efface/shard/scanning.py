"""A replica's part in listing a tenant's records, and in counting them.

A scan goes by *place*: the first eight bytes of a record's key, which no write or move changes. Each call is one short
step that passes the gate by itself, and nothing is kept between two. So any trusted replica can take the next.
"""

import math
from collections.abc import Iterator
from typing import Literal

import msgspec
import numpy as np
from msgspec import Struct

from efface.base.digests import DIGEST_BYTES
from efface.base.errors import Unavailable
from efface.base.items import Item, Kind, record_detail
from efface.cluster.control.model import SLOTS
from efface.cluster.control.ranges import slots_owned
from efface.engine.search import meta_test
from efface.engine.slice import size_of
from efface.engine.view import View
from efface.shard import calls, lines
from efface.shard.reads import stored_record
from efface.shard.writes.updates import body_of

PLACES = 1 << 64
PLACES_A_SLOT = PLACES // SLOTS
READS_A_STEP = 128
KEYS_A_STEP = 2048  # dead ones too
BYTES_A_STEP = 256 << 10
MOST_NUMBERS = 1 << 18  # in one record's vectors. More are packed, since writing them out would stall the process

Vectors = Literal["none", "numbers", "packed"]


class Scanned(Struct, array_like=True):
    records: list[bytes]  # as JSON
    next: int | None  # the place to go on from, or None if the range is done


class ScanRange(calls.ReadRanges[Scanned]):
    """The first living records from a place up to a slot, all of which is the shard's."""

    first: int
    end_slot: int
    limit: int
    subject: bytes  # its digest, or empty
    conditions: bytes  # on `meta`, as JSON, or empty
    vectors: Vectors


class CountRecords(calls.ReadRanges[tuple[int, int]]):
    """The living records that the shard owns, and their chunks."""

    limit_of_line = lines.COUNTS


def nothing_scanned(_: ScanRange) -> Scanned:
    return Scanned([], None)


def scan_range(view: View, call: ScanRange) -> Scanned:
    keys, beyond = _candidates(view, call)
    passes = meta_test(msgspec.json.decode(call.conditions)) if call.conditions else None
    records, reads, size, last = list[bytes](), 0, 0, b""
    for key in _shown(view, keys):
        is_full = len(records) >= call.limit or reads >= READS_A_STEP or size >= BYTES_A_STEP
        if is_full and key[:8] != last[:8]:  # a cursor cannot stand between two keys that begin alike
            return Scanned(records, _place_of(key))
        if (item := view.get_shown(last := key)) is None:
            continue
        reads, size = reads + 1, size + (size_of(item) if key in view.changing else view.stored_bytes(key))
        if passes is None or passes(msgspec.json.decode(record_detail(body_of(item).detail).meta)):
            records.append(_as_json(item, call.vectors))
    return Scanned(records, beyond)


def _candidates(view: View, call: ScanRange) -> tuple[list[bytes], int | None]:
    """In order, the keys of some records from the call's place on. Then the place of those that may follow."""
    heads, first_slot, end_slot = view.catalog.heads, call.first // PLACES_A_SLOT, call.end_slot
    if call.subject:
        keys = heads.covered(call.subject, False)
    else:
        slots = slots_owned(view.context.state.tenants[view.tenant])[view.shard]  # which each hold about as many keys
        end_slot = min(
            end_slot, first_slot + 1 + math.ceil(READS_A_STEP * slots / max(heads.records, len(heads) // 16, 1))
        )
        keys = heads.records_between(first_slot, end_slot)
    places = np.frombuffer(b"".join(keys), ">u8")[:: DIGEST_BYTES // 8].astype(np.uint64)
    last = end_slot * PLACES_A_SLOT - 1
    beyond = None if end_slot == call.end_slot else last + 1
    wanted = np.flatnonzero((places >= call.first) & (places <= last))
    if len(wanted) > KEYS_A_STEP:
        beyond = int(np.partition(places[wanted], KEYS_A_STEP)[KEYS_A_STEP])
        wanted = wanted[places[wanted] < beyond]
    return sorted(map(keys.__getitem__, wanted.tolist())), beyond


def _shown(view: View, keys: list[bytes]) -> Iterator[bytes]:
    unacknowledged: set[bytes] | None = None
    for key in keys:
        if (head := view.shown_head(key)) and head.kind is Kind.RECORD:
            yield key
        elif view.catalog.readable(key) and not view.is_confirmed(key):
            unacknowledged = unacknowledged or set(view.unacknowledged())
            if key not in unacknowledged:
                raise Unavailable(f"a record of shard {view.shard} may be acknowledged, and is not shown here yet")


def _place_of(key: bytes) -> int:
    return int.from_bytes(key[:8])


def _as_json(item: Item, vectors: Vectors) -> bytes:
    record = stored_record(item)
    if vectors != "none":
        body = body_of(item)
        outdated = set(record_detail(body.detail).outdated)  # of another text or another model
        is_packed = vectors == "packed" or sum(len(chunk.vector or b"") for chunk in body.chunks) > 4 * MOST_NUMBERS
        for at, (shown, chunk) in enumerate(zip(record.chunks, body.chunks, strict=True)):
            vector = None if at in outdated else chunk.vector
            shown.vector = vector if vector is None or is_packed else np.frombuffer(vector, "<f4").tolist()
    return msgspec.json.encode(record)


def count_records(view: View, _: CountRecords) -> tuple[int, int]:
    catalog = view.catalog
    guests, changing = view.guests(), set(view.changing).difference(catalog.artifact_keys)
    shown = list(filter(None, map(view.shown_head, changing - guests)))
    others = list(filter(None, map(catalog.readable, guests | changing)))
    others += [head for key in catalog.staged if not (head := catalog.heads[key]).deleted]
    chunks = catalog.chunks + sum(head.chunks for head in shown) - sum(head.chunks for head in others)
    return catalog.records + len(shown) - len(others), chunks
