"""Overwriting in a segment: stubs where their records' slots lie, and the steps in which the rest is shredded."""

from collections.abc import Iterator
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from efface.base.disk import Disk
from efface.base.items import Kind
from efface.engine.heads import Heads, Mask, words_of
from efface.engine.storage import layout
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.layout import SHREDDED_SLOT, SLOT, SLOT_BYTES, SLOT_FIELDS, slot_offset
from efface.engine.storage.segment import Segment
from efface.engine.table import Place

PLACES_A_STEP = 512
SYNCS_A_STEP = 4
_SLOTS_A_PAGE = 4096 // SLOT_BYTES
_SLOT = np.dtype((np.void, SLOT_BYTES))

Step = list[tuple[int, list[Place], bool]]  # a segment, some of its places, and whether they are its last


def fit_in_slots(stubs: Heads) -> Mask:
    fields = stubs.fields
    fits: Mask = (fields["kind"] == Kind.RECORD) & (fields["subjects"] <= 1)
    fits &= (fields["version"] >> layout.VERSION_BITS == 0) & (fields["chunks"] >> 64 - layout.VERSION_BITS == 0)
    return fits


def pack_stubs(stubs: Heads, cipher: Cipher) -> NDArray[np.void]:
    """A whole slot for each."""
    fields, slots = stubs.fields, np.zeros(len(stubs), SLOT_FIELDS)
    slots["key"], slots["subject"][fields["subjects"] != 0] = words_of(stubs.keys), words_of(stubs.subjects)
    for name in "number", "seqno", "subjects", "kind":
        slots[name] = fields[name]
    both = fields["chunks"].astype(np.uint64) << layout.VERSION_BITS | fields["version"]
    slots["offset"], slots["length"], slots["flags"] = both & 0xFFFFFFFF, both >> 32, layout.IN_SLOT | layout.PURGED
    unsealed = slots.view([("fields", np.void, SLOT.size), ("checksum", "u4")])["fields"].tolist()
    return np.frombuffer(layout.pack_slots(unsealed, cipher), _SLOT)


def write_stubs(disk: Disk, segment: Segment, places: NDArray[np.void], stubs: NDArray[np.void]) -> list[Place]:
    """Over the first slots of these places, which are in order. Returns what is left of them, to be shredded.

    A slot is never torn, so a power loss leaves the record or its stub. The slot of an index frame goes at once, since
    a record loads without it. Those of further subjects must stay until the stub is durable.
    """
    firsts = places["slot"].astype(np.intp)
    ends, left = firsts + places["slots"], places.copy()
    index_frames: list[Place] = []
    apart = np.flatnonzero(firsts[1:] - ends[:-1] > _SLOTS_A_PAGE) + 1
    for some in map(slice, *zip(*pairwise([0, *apart.tolist(), len(firsts)]), strict=True)):
        start, size = int(firsts[some][0]), int(ends[some][-1] - firsts[some][0]) * SLOT_BYTES
        table = bytearray(disk.read(segment.path, slot_offset(start), size).ljust(size, b"\0"))
        for at in (np.flatnonzero(places["slots"][some] > 1) + some.start).tolist():
            last = slice((ends[at] - 1 - start) * SLOT_BYTES, (ends[at] - start) * SLOT_BYTES)
            if found := layout.index_range(bytes(table[last])):
                index_frames.append((segment.id, 0, 0, *found))
                table[last] = SHREDDED_SLOT
                left["slots"][at] -= 1
        np.frombuffer(table, _SLOT)[firsts[some] - start] = stubs[some]
        disk.write(segment.path, slot_offset(start), bytes(table))
    left["slot"] += 1
    left["slots"] -= 1
    return [*left.tolist(), *index_frames]


def in_steps(work: dict[int, list[Place]]) -> Iterator[Step]:
    """Each step is one hand-over to a thread, which costs as much as overwriting fifty places."""
    step: Step = []
    size = 0
    for segment, places in work.items():
        places.sort()  # so that neighbours fall into the same step
        for at in range(0, len(places), PLACES_A_STEP):
            some = places[at : at + PLACES_A_STEP]
            if step and (size + len(some) > PLACES_A_STEP or len(step) == SYNCS_A_STEP):
                yield step
                step, size = [], 0
            step.append((segment, some, at + PLACES_A_STEP >= len(places)))
            size += len(some)
    if step:
        yield step
