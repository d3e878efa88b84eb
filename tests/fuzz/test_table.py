"""Whatever the native table is called with, it answers or raises, and its counts stay those of its heads."""

import contextlib

from hypothesis import given
from hypothesis import strategies as st

from efface.base.items import Head, Kind
from efface.engine.native.columns.table import Table
from tests.fuzz.damage import fuzz

KEYS = st.sampled_from([bytes([byte]) * 16 for byte in (0, 1, 2, 255)])
NUMBERS = st.integers(0, 5) | st.sampled_from(
    [-1, 64, *((1 << bits) - less for bits in (16, 32, 62, 64) for less in (0, 1))]
)
PACKED = st.lists(KEYS, max_size=5).map(b"".join)
HEADS = st.builds(
    Head,
    key=KEYS,
    kind=st.sampled_from(Kind),
    seqno=st.integers(0, 5),
    version=st.integers(0, 5),
    number=NUMBERS,
    subjects=PACKED,
    chunks=st.integers(0, 5),
    job=st.sampled_from(["", "summary"]),
    purged=st.booleans(),
)
VALUES = (
    KEYS
    | PACKED
    | st.binary(max_size=24)
    | NUMBERS
    | HEADS
    | st.tuples(*[NUMBERS] * 5)
    | st.none()
    | st.text(max_size=2)
)
METHODS = st.sampled_from([name for name in dir(Table) if name[0] != "_" and callable(getattr(Table(), name))])
CALLS = st.tuples(st.just("enter"), st.tuples(HEADS)) | st.tuples(METHODS, st.lists(VALUES, max_size=2))


@fuzz
@given(st.lists(CALLS, min_size=10, max_size=60))
def test_any_calls(calls):
    table = Table()
    for method, arguments in calls:
        with contextlib.suppress(TypeError, ValueError, OverflowError, KeyError, AttributeError):
            getattr(table, method)(*arguments)
        heads = [table[key] for key in table]
        assert len(table) == len(heads)
        assert table.subject_links * 16 == sum(len(head.subjects) for head in heads)
        assert all(head.key in table.covered(head.subjects, True) for head in heads if head.subjects)
    for key in list(table):
        table.remove(key)
    assert (table.records, table.chunks, table.artifacts, table.numbered, table.subject_links) == (0, 0, 0, 0, 0)
    assert not any(table.fingerprints())
