"""Works out which of a part's rows a filtered search may return, as a byte for each that the scans test."""

from efface.engine.index.arena import Arena
from efface.engine.index.batch import ANY_KIND, RECORD
from efface.engine.index.hits import RECORD_LABEL
from efface.engine.index.kernel import Pointer, ffi, u8
from efface.engine.index.matching import Opened
from efface.engine.index.requests import LEAST_THINNED_ROWS, SOURCE
from efface.engine.index.runs import tagged_rows
from efface.engine.index.tags import filter_tags, label_tag
from efface.engine.query import Query

_ONLY_RECORDS = [RECORD_LABEL]
_RECORDS_OF = bytes(byte & RECORD for byte in range(256))
_MOST_LISTED = 2048
_SCANS_A_RESCORING = 8  # what scoring one fine vector costs, in codes scanned
_LEAST_SCANNED = 1024  # what a scan costs besides, with its filter
_ADDRESS, _LIST = ffi.typeof("uintptr_t"), ffi.typeof(f"uint32_t[{_MOST_LISTED}]")
_new_list = ffi.new_allocator(should_clear_after_alloc=False)


def plain_kinds(query: Query) -> int:
    """The bits of a row's own byte that say whether it may be returned, or 0 if it takes a `Filter` to know."""
    if query.subject is not None or query.meta:
        return 0
    return ANY_KIND if query.kinds is None else RECORD if query.kinds == _ONLY_RECORDS else 0


def only_subject(query: Query) -> bytes | None:
    """That of a search by a vector which has no other filter."""
    is_only = not (query.text or query.meta) and (query.kinds is None or RECORD_LABEL in query.kinds)
    return query.subject if is_only else None


def subject_source(arena: Arena, opened: Opened, subject: bytes, kept: list[Pointer]) -> bytes:
    """The part as the kernel is to search it by a vector, or nothing if the subject has too many rows to list."""
    (view, runs), listed = opened, _new_list(_LIST)
    rows = view.part.capacity
    count = tagged_rows(arena, runs, subject, view.source.allowed, rows, None, listed)
    if not _is_few(view.part, count):
        return b""
    kept.append(listed)
    return SOURCE.pack(view.source.entry, 0, _address(listed), rows, count)


class Filter:
    def __init__(self, query: Query) -> None:
        kinds = _ONLY_RECORDS if query.kinds is None else query.kinds
        self._with_records, self._subject = RECORD_LABEL in kinds, only_subject(query)
        self._labels = b"".join([label_tag(kind) for kind in kinds if kind != RECORD_LABEL])
        groups = filter_tags(query.subject, query.meta)  # Only records carry any of these.
        self._groups = (groups if self._with_records else [b""]) if groups else []

    def source(self, arena: Arena, opened: Opened, kept: list[Pointer]) -> bytes:
        """The part as the kernel is to search it. `kept` keeps the arrays that this points to."""
        if self._subject and (source := subject_source(arena, opened, self._subject, kept)):
            return source
        (view, runs), listed = opened, _new_list(_LIST)
        entry, among, rows = view.source.entry, view.source.allowed, view.part.capacity
        if self._with_records and not self._groups:
            marks = bytearray(ffi.buffer(among, rows)).translate(_RECORDS_OF)
            tagged_rows(arena, runs, self._labels, among, rows, marks, listed)
            kept.append(among := u8(marks))
            return SOURCE.pack(entry, _address(among), 0, rows, rows - marks.count(0))
        for tags in self._groups or [self._labels]:
            count = tagged_rows(arena, runs, tags, among, rows, marks := bytearray(rows), listed)
            among = u8(marks)
        kept += among, listed
        return SOURCE.pack(entry, _address(among), _address(listed) * _is_few(view.part, count), rows, count)


def _is_few(part: Pointer, count: int) -> bool:
    """If so, scoring them all in full is cheaper than a scan."""
    scanned = part.capacity * min(1, max(part.rule.rows, LEAST_THINNED_ROWS) / (count + 1))
    return bool(
        count <= _MOST_LISTED and count * _SCANS_A_RESCORING <= max(scanned, _LEAST_SCANNED) and not part.on_disk
    )


def _address(pointer: Pointer) -> int:
    return int(ffi.cast(_ADDRESS, pointer))
