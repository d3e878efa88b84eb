"""A search's filter, as the kernel takes it."""

import struct
from collections.abc import Mapping
from typing import Any

import numpy as np

from efface.api.conditions import OR
from efface.engine.index.arena import Arena
from efface.engine.index.batch import ANY_KIND, RECORD
from efface.engine.index.hits import RECORD_LABEL
from efface.engine.index.kernel import Array, ffi, lib
from efface.engine.index.rows import Rows
from efface.engine.index.runs import RUN_FORMAT, Scratch
from efface.engine.index.tags import ARTIFACT_TAG, Condition, doubts_of, label_tag, meta_conditions
from efface.engine.query import Query

ANY_BUDGET = 1 << 62

_CONDITION = struct.Struct("2I52s52s")  # as in native/api.h
_ALTERNATIVE = _CONDITION.pack(0, 1, b"", b"")
_ONLY_RECORDS = [RECORD_LABEL]


def kinds_of(query: Query) -> int:
    """The bits of a row's own byte that say whether it may be returned, as far as that byte can."""
    return RECORD if query.kinds == _ONLY_RECORDS else ANY_KIND


def packed_filter(query: Query) -> bytes:
    return _packed(_besides_meta(query), query.meta or {})


def packed_doubts(query: Query) -> bytes:
    """The filter of the rows that a range cannot place for sure. It is empty unless a bound names a zone."""
    near, rest = doubts_of(query.meta) if query.meta else ((), {})
    return _packed([Condition(near), *_besides_meta(query)], rest) if near else b""


def _packed(first: list[Condition], meta: Mapping[str, Any]) -> bytes:
    alternatives = (pack_conditions(meta_conditions(each)) for each in meta.get(OR, ()))
    return _ALTERNATIVE.join([pack_conditions(first + meta_conditions(meta)), *alternatives])


def _besides_meta(query: Query) -> list[Condition]:
    """The subject comes first, since most runs have none of its rows and are then asked nothing more."""
    conditions = [Condition((query.subject,))] if query.subject else []
    if query.kinds is not None and query.kinds != _ONLY_RECORDS:
        labels = tuple([label_tag(kind) for kind in query.kinds if kind != RECORD_LABEL])
        conditions.append(Condition(labels, (ARTIFACT_TAG,) * (RECORD_LABEL in query.kinds)))
    return conditions


def pack_conditions(conditions: list[Condition]) -> bytes:
    packed: list[bytes] = []
    for tags, without, low, high in conditions:
        packed += _CONDITION.pack(len(without) + len(tags), len(without), low, high), *without, *tags
    return b"".join(packed)


def tagged_rows(arena: Arena, scratch: Scratch, rows: Rows, runs: bytes, *tags: bytes) -> Array:
    """For the writer, which needs no pin: the live ones with any of the tags."""
    if not rows.live_count:
        return np.zeros(0, np.uint32)
    pin, asked, listed = ffi.new("uint64_t *"), pack_conditions([Condition(tags)]), ffi.from_buffer(runs)
    reader = ffi.new("Reader *", {"arena": arena.base, "pin": pin, "seed": arena.seed, "work": scratch.work})
    source = ffi.new("Source *", {"allowed": rows.live_pointer, "rows": rows.capacity})
    source.runs, source.run_count = (listed + 0 - arena.base) % (1 << 64), len(runs) // RUN_FORMAT.size
    reader.budget = ANY_BUDGET
    count = lib.passing_rows(reader, source, asked, len(asked), scratch.rows)
    return np.frombuffer(ffi.buffer(scratch.rows, 4 * count), np.uint32)
