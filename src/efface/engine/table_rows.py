"""The layout of a row of the catalog's table, and a row's *state*, by which replicas are compared."""

from struct import Struct
from typing import Any

import numpy as np
from numpy.typing import NDArray

from efface.base.digests import DIGEST_BYTES
from efface.base.items import Kind
from efface.engine.heads import HAS_JOB, KEY, PURGED, Rows

HIDDEN, PLACED = 2, 8  # flags, besides those of a head
NOT_ALIVE = PURGED | HIDDEN
RECORD, ARTIFACT, REMOTE = int(Kind.RECORD), int(Kind.ARTIFACT), int(Kind.REMOTE_RECORD)

Place = tuple[int, int, int, int, int]
"""Where an item lies: segment, first slot, slot count, and its frame's offset and length."""

PLACE = np.dtype([("segment", "u4"), ("slot", "u2"), ("slots", "u2"), ("offset", "u4"), ("length", "u4")])
ROW = np.dtype(
    [
        *[("key", KEY), ("place", PLACE), ("seqno", "u8"), ("version", "u8")],
        ("number", "u4"),  # its slot in the numbering; an artifact has none, and keeps any small number here
        *[("chunks", "u2"), ("kind", "u1"), ("flags", "u1")],  # the kind is 0 in a row that has no head
    ]
)
WIDTH = ROW.itemsize
ONE_PLACE, PLACE_AT = Struct("=IHHII"), DIGEST_BYTES
ONE_HEAD, HEAD_AT = Struct("=QQIHBB"), PLACE_AT + ONE_PLACE.size
KIND_AT, FLAGS_AT = WIDTH - 2, WIDTH - 1


def state_of(seqno: Any, kind: Any, flags: Any) -> Any:
    """Of one row or many. Replicas purge at different times, so one may keep an artifact that another gave up."""
    given_up = (kind == ARTIFACT) & (flags & PURGED + HAS_JOB == PURGED)
    return seqno * 4 + given_up + given_up + (flags & NOT_ALIVE != 0)


def slots_of(found: NDArray[np.void]) -> Rows:
    slots: Rows = found["number"] * (found["kind"] != ARTIFACT)
    return slots
