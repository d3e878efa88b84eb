"""Sorts a shard's recovery records by tenant and person, so that an erasure rewrites about one segment at any size.

Each segment is sorted in itself. Those whose spans do not overlap are the *run*, and a pass merges the others into it.
No object says which are in the run: a primary tells that from the summaries, which it needs for purges anyway.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from efface.base.digests import DIGEST_BYTES
from efface.bundle.recovery_segments import Rows, Whose, people_in

SEGMENT_RECORDS = 2048  # about, at most. One with under a quarter of them is in no run
SUBJECTS_A_RECORD = 16  # wherever recovery records are counted here, so many subjects count as one more
RECOVERY_RECORDS_A_STEP = 8 * SEGMENT_RECORDS
# A pass rewrites the run, so it waits until the others are a share of all. It holds those in memory.
LEAST_UNSORTED, UNSORTED_SHARE, MOST_UNSORTED = 2 * SEGMENT_RECORDS, 1 / 8, 128 * SEGMENT_RECORDS

_PERSON_BITS = 36  # of a place. The rest are of the tenant


class Summary(NamedTuple):
    """Enough to tell that an erasure does not concern a recovery segment, and whether it is in the run."""

    tenants: tuple[bytes, ...]
    subjects: NDArray[np.uint32]  # the start of each digest, sorted
    recovery_records: int
    span: tuple[int, int] | None  # the first and last place of those that name anybody

    def may_name(self, subjects: NDArray[np.uint32]) -> bool:
        few, many = sorted((self.subjects, subjects), key=len)
        return bool(len(few) and (many.take(many.searchsorted(few), mode="clip") == few).any())


def starts_of(digests: bytes) -> NDArray[np.uint32]:
    return np.sort(np.frombuffer(digests, np.uint32)[:: DIGEST_BYTES // 4])


def count_of(subjects: bytes) -> int:
    """For a recovery record with these. It is capped, so that `cut` leaves no segment too small for the run."""
    return min(1 + len(subjects) // (SUBJECTS_A_RECORD * DIGEST_BYTES), max(SEGMENT_RECORDS // 4, 1))


def _counts(rows: Rows) -> NDArray[np.int64]:
    counts, are_shared = np.ones(len(rows), np.int64), rows["whose"] == Whose.SHARED
    counts[are_shared] = [count_of(subjects) for subjects, _ in rows["rest"][are_shared].tolist()]
    return counts


def _places(rows: Rows) -> NDArray[np.uint64]:
    tenant, person = (np.ascontiguousarray(rows[name]).view("<u8")[::2] for name in ("tenant", "person"))
    places: NDArray[np.uint64] = tenant << np.uint64(_PERSON_BITS) | person >> np.uint64(64 - _PERSON_BITS)
    return places


def summary_of(rows: Rows) -> Summary:
    places = _places(rows)[rows["whose"] >= Whose.ONES]
    span = (int(places.min()), int(places.max())) if len(places) else None
    subjects = starts_of(b"".join(people_in(rows)))
    return Summary(tuple(dict.fromkeys(rows["tenant"].tolist())), subjects, int(_counts(rows).sum()), span)


def cut(rows: Rows) -> Iterator[Rows]:
    """Into sorted recovery segments of about one size."""
    order = _places(rows).argsort(kind="stable")
    totals = _counts(rows)[order].cumsum()
    total = int(totals[-1]) if len(rows) else 0
    pieces = -(-total // SEGMENT_RECORDS)
    ends = totals.searchsorted([total * piece // pieces for piece in range(1, pieces)], side="right")
    return (rows[some] for some in np.split(order, ends))


def due(recovery_segments: dict[bytes, Summary]) -> tuple[list[bytes], list[bytes]] | None:
    """The run in its order, and as many of the others as one pass takes. None while those are few."""
    is_small = {key: its.recovery_records < SEGMENT_RECORDS // 4 for key, its in recovery_segments.items()}
    spans = {key: its.span for key, its in recovery_segments.items() if its.span and not is_small[key]}
    run, others, reached = list[bytes](), list(filter(is_small.__getitem__, recovery_segments)), 0
    for key in sorted(spans, key=lambda key: spans[key][::-1]):
        if spans[key][0] >= reached:
            run.append(key)
            reached = spans[key][1]
        else:
            others.append(key)
    unsorted = np.cumsum([0, *(recovery_segments[key].recovery_records for key in others)])
    share = UNSORTED_SHARE * sum(its.recovery_records for its in recovery_segments.values())
    if unsorted[-1] < min(max(LEAST_UNSORTED, share), MOST_UNSORTED):
        return None
    return run, others[: unsorted.searchsorted(MOST_UNSORTED)]


def steps(run: dict[bytes, Summary], unsorted: Rows) -> Iterator[tuple[list[bytes], Rows]]:
    """Recovery segments of the run, and the rows that go among them. A stretch that gains none is left out."""
    places = _places(unsorted)
    order = places.argsort(kind="stable")
    ends = places[order].searchsorted(np.array([its.span[0] for its in run.values() if its.span][1:], np.uint64))
    keys, first, count, totals = list[bytes](), 0, 0, np.append(0, _counts(unsorted)[order].cumsum())
    for key, end in zip(run or [b""], [*ends.tolist(), len(order)], strict=True):
        if keys or end > first:
            keys += [key] * bool(run)
            count += run[key].recovery_records if run else 0
        if end > first and (count + totals[end] - totals[first] >= RECOVERY_RECORDS_A_STEP or end == len(order)):
            yield keys, unsorted[order[first:end]]
            keys, first, count = [], end, 0
