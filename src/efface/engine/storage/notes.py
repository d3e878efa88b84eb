"""What verification remembers of a slice's files from its last clean scan, so that the next reads little.

All of it was read from the files by verification itself. The store can only say that frames are about to be shredded,
and a lie or a silence about that costs a full scan, never a wrong verdict.
"""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

import numpy as np
from numpy.typing import NDArray

from efface.base.disk import Disk
from efface.base.items import Item
from efface.engine.lineage.encoding import Numbers, decode
from efface.engine.lineage.sources import by_ref
from efface.engine.lineage.tracing import Tracing
from efface.engine.storage import layout
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.digest_sets import Runs, ShortHashes, among
from efface.engine.storage.errors import Corrupt
from efface.engine.storage.frames import unpack_frame

Rows = NDArray[np.int64]  # ranges as (start, end), or frames as (slot, slot count, offset, length)

FRAMES_A_STEP = 64

_PLACE_BITS = 32  # below these, the numbers of one term are dense
_MANY = 255


def read_frame(disk: Disk, cipher: Cipher, path: str, segment: int, frame: Sequence[int]) -> Item:
    slot, count, offset, length = frame
    slots = disk.read(path, layout.slot_offset(slot), count * layout.SLOT_BYTES)
    return unpack_frame(slots, disk.read(path, offset, length), cipher, segment)[0]


class Uses:
    """For each record number, how many lineages list it. A count that reaches 255 stays there."""

    def __init__(self) -> None:
        self._counts: dict[int, NDArray[np.uint8]] = {}  # by term and place, each with a spare zero at its end

    def change(self, lineages: list[Numbers], by: int) -> None:
        for term, places, times in _tally(lineages):
            counts = self._counts.get(term, np.empty(0, np.uint8))
            if (missing := int(places[-1]) + 2 - len(counts)) > 0:
                counts = self._counts[term] = np.pad(counts, (0, missing + len(counts) // 16))
            before = counts[places]
            counts[places] = np.where(before == _MANY, _MANY, np.minimum(before + by * times, _MANY))

    def any_outside(self, runs: Runs) -> bool:
        edges = runs.ravel()
        for term, counts in self._counts.items():
            base = np.uint64(term << _PLACE_BITS)
            first, end = edges.searchsorted(np.array([0, len(counts) - 1], np.uint64) + base, "right")
            bounds = np.concatenate([[0], (edges[first:end] - base).astype(np.int64), [len(counts) - 1]])
            used = (np.maximum.reduceat(counts, bounds)[:-1] > 0) & (np.diff(bounds) > 0)
            if used[first % 2 :: 2].any():
                return True
        return False


def _tally(lineages: list[Numbers]) -> Iterator[tuple[int, NDArray[np.int64], NDArray[np.intp]]]:
    numbers, times = np.unique(np.concatenate([np.empty(0, np.uint64), *lineages]), return_counts=True)
    starts = np.flatnonzero(np.diff(numbers >> _PLACE_BITS)) + 1
    for some, theirs in zip(np.split(numbers, starts), np.split(times, starts), strict=True):
        if len(some):
            yield int(some[0]) >> _PLACE_BITS, (some & (1 << _PLACE_BITS) - 1).astype(np.int64), theirs


@dataclass(slots=True)
class Noted:
    """One segment."""

    file_version: int | None  # the file's, or None if it is expected to change
    short_hashes: ShortHashes  # of its keys and subjects
    items: int
    usable: Runs  # the numbers of its records and remote records that are alive
    gaps: Rows  # found blank
    artifacts: Rows  # frames that have been read
    unused: set[int]  # the offsets of those of them that have no sound lineage, and so are not counted in the uses


@dataclass(slots=True)
class Known:
    segments: dict[int, Noted] = field(default_factory=dict)
    uses: Uses = field(default_factory=Uses)  # by the sound lineages
    tracing: Tracing = field(default_factory=Tracing)


class Notes:
    """Whoever works on what is known takes it and puts it back, so that a failure or a cancellation forgets it."""

    def __init__(self) -> None:
        self.known: Known | None = None

    def take(self) -> Known | None:
        known, self.known = self.known, None
        return known

    async def before_shredding(
        self, disk: Disk, cipher: Cipher, folder: str, offsets: Mapping[int, Sequence[int]]
    ) -> None:
        """The last chance to read which numbers the artifacts among these frames, given by segment, have used."""
        known = self.take()
        if known is None:
            return

        def discount(frames: list[tuple[int, list[int]]]) -> None:
            items = (read_frame(disk, cipher, f"{folder}/{layout.segment_name(at)}", at, frame) for at, frame in frames)
            listed = []
            for item in items:
                for ref, lineage in by_ref(item.head.key, item.head.sources).items():
                    if ref in known.tracing.sound:
                        known.tracing.remove(ref)
                        listed.append(decode(lineage.records))
            known.uses.change(listed, -1)

        going: list[tuple[int, list[int]]] = []
        for segment in sorted(offsets.keys() & known.segments.keys()):
            noted = known.segments[segment]
            noted.file_version = None
            if len(noted.artifacts):
                theirs = np.sort(np.array(offsets[segment], np.uint32))
                is_going = among(noted.artifacts[:, 2].astype(np.uint32), theirs)
                going += [
                    (segment, frame) for frame in noted.artifacts[is_going].tolist() if frame[2] not in noted.unused
                ]
                noted.artifacts = noted.artifacts[~is_going]
        with suppress(Corrupt):
            for at in range(0, len(going), 4 * FRAMES_A_STEP):
                await disk.run(partial(discount, going[at : at + 4 * FRAMES_A_STEP]))
            self.known = known
