"""Verifies a part by reading what searches read. It takes the purge's word for nothing."""

from collections.abc import Callable, Iterable, Iterator

from msgspec import Struct

from efface.base.digests import DIGEST_BYTES
from efface.engine.index.kernel import Pointer, ffi, lib

_ROWS_A_STEP = 32_768
_LISTS_A_STEP = 64


class Findings(Struct):
    keys: list[bytes] = []  # of rows that a search can return, though their item is not live
    orphans: int = 0  # vectors, postings, terms, centroids and rows that no live item explains

    @property
    def clean(self) -> bool:
        return not self.keys and not self.orphans


class Proven(Struct):
    """The inspection's own memory from one call to the next."""

    centroids: bytearray = bytearray()  # a hash of each that it has recomputed, and of the rows that it is the mean of
    runs: dict[int, int] = {}  # by offset, a hash of the header and documents of each whose postings it has read


def inspect_part(
    writer: Pointer,
    part: Pointer,
    hidden: list[int],
    overdue: int,
    proven: Proven,
    not_live: Callable[[bytes], Iterable[bytes]],
    findings: Findings,
) -> Iterator[None]:
    """Yields between steps. `hidden`, which may grow meanwhile, names the items that wait for a purge: rightly,
    but for the first `overdue` of them.

    `not_live` picks from concatenated keys. Retired blocks must not be reclaimed until it has finished.
    """
    excused, excused_items = bytearray(), overdue
    in_lists, in_runs = bytearray(), bytearray()

    def marks(seen: bytearray) -> tuple[Pointer, Pointer]:
        nonlocal excused_items
        for flags in (excused, seen):
            flags.extend(bytes(part.capacity - len(flags)))
        lib.ix_excuse(writer, part, hidden[excused_items:], len(hidden) - excused_items, ffi.from_buffer(excused))
        excused_items = len(hidden)
        return ffi.from_buffer(excused), ffi.from_buffer(seen)

    keys, key_count = ffi.new("char[]", min(_ROWS_A_STEP, part.high_water) * DIGEST_BYTES), ffi.new("uint32_t *")
    for start in range(0, part.high_water, _ROWS_A_STEP):
        count = len(keys) // DIGEST_BYTES
        findings.orphans += lib.ix_inspect_rows(writer, part, start, count, marks(in_lists)[0], keys, key_count)
        findings.keys += not_live(ffi.unpack(keys, key_count[0] * DIGEST_BYTES))
        yield
    proven.centroids.extend(bytes(max(0, 8 * part.list_count - len(proven.centroids))))
    for start in range(0, part.list_count, _LISTS_A_STEP):
        hashes = ffi.from_buffer("uint64_t[]", proven.centroids)
        findings.orphans += lib.ix_inspect_lists(writer, part, start, _LISTS_A_STEP, *marks(in_lists), hashes)
        yield
    runs = lib.ix_runs(writer, part)
    before, proven.runs = proven.runs, {}
    for run in ffi.unpack(runs.runs, runs.count):
        run_hash = ffi.new("uint64_t *", before.get(run, 0))
        findings.orphans += lib.ix_inspect_run(writer, part, run, *marks(in_runs), run_hash)
        proven.runs[run] = run_hash[0]
        yield
