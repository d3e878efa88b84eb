"""Works out which of a part's rows a filtered search may return, as a byte for each that the scans test."""

from efface.engine.index.arena import Arena
from efface.engine.index.batch import ANY_KIND, RECORD
from efface.engine.index.hits import RECORD_LABEL
from efface.engine.index.kernel import Pointer, ffi, u8
from efface.engine.index.runs import mark_tagged
from efface.engine.index.tags import filter_tags, label_tag
from efface.engine.query import Query

_ONLY_RECORDS = [RECORD_LABEL]
_RECORDS_OF = bytes(byte & RECORD for byte in range(256))
_MOST_LISTED = 2048


def plain_kinds(query: Query) -> int:
    """The bits of a row's own byte that say whether it may be returned, or 0 if it takes a `Filter` to know."""
    if query.subject is not None or query.meta:
        return 0
    return ANY_KIND if query.kinds is None else RECORD if query.kinds == _ONLY_RECORDS else 0


class Filter:
    def __init__(self, query: Query) -> None:
        kinds = _ONLY_RECORDS if query.kinds is None else query.kinds
        self._groups = filter_tags(query.subject, query.meta)  # Only records carry any of these.
        self._labels = b"".join([label_tag(kind) for kind in kinds if kind != RECORD_LABEL])
        self._with_records = RECORD_LABEL in kinds

    def allowed(self, arena: Arena, live: bytearray, runs: bytes) -> tuple[Pointer, int, Pointer | None]:
        """A byte for each row, how many are set, and which those are, if they are few."""
        among, rows, listed = u8(live), len(live), ffi.new("uint32_t[]", _MOST_LISTED)
        if self._with_records and not self._groups:
            marks = live.translate(_RECORDS_OF)
            mark_tagged(arena, runs, self._labels, among, marks, listed)
            return u8(marks), rows - marks.count(0), None
        for tags in (self._groups if self._with_records else [b""]) if self._groups else [self._labels]:
            count = mark_tagged(arena, runs, tags, among, marks := bytearray(rows), listed)
            among = u8(marks)
        return among, count, listed if count <= _MOST_LISTED else None
