"""A parcel is some records of one segment, as they lie there but opened: the form in which a large slice is copied.

The receiver seals each block again under its own key, and decodes none but the index frames. Parcels only get a copy
most of the way. Whatever they leave out, for any reason, the comparison that follows them sends as items.
"""

from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import suppress
from functools import partial
from itertools import chain, compress, pairwise, repeat
from typing import NamedTuple

import numpy as np
from cryptography.exceptions import InvalidTag
from msgspec import Struct

from efface.base.disk import Disk
from efface.engine.heads import KEY, Heads, Keys, Mask, Rows, distinct, spans
from efface.engine.storage import layout
from efface.engine.storage.cipher import NONCE_BYTES, Buffer, Cipher, at_any_byte
from efface.engine.storage.frames import PREFIX_BYTES
from efface.engine.storage.index_frames import IndexFrame, IndexRegion, blank_list_numbers, decode_frames
from efface.engine.storage.layout import SLOT_BYTES, SLOT_FIELDS, Slots
from efface.engine.storage.recovery import heads_in, indexed_items, read_front
from efface.engine.storage.segment import Segment

PARCEL_BYTES = 2 << 20  # writes wait behind it

_PREFIX = np.dtype([("length", "<u4"), ("nonce", f"V{NONCE_BYTES}")])


class Parcel(Struct, array_like=True, gc=False):
    slots: bytes  # their offsets and checksums mean nothing
    blocks: list[bytes]  # of the content
    index_frames: list[bytes]
    tag_bytes: int  # what sealing added to each at the sender

    @property
    def nbytes(self) -> int:
        return len(self.slots) + sum(map(len, self.blocks)) + sum(map(len, self.index_frames))


async def read_parcels(
    disk: Disk, cipher: Cipher, segment: Segment, are_live: Callable[[Keys, Rows], Mask]
) -> AsyncIterator[Parcel]:
    """`are_live` is given keys and their slots. Each parcel holds what it has picked in the same turn of the loop."""
    used = segment.slots  # a later one's frames may not be written yet
    with suppress(OSError, InvalidTag):  # A purge may delete the file. Damage is found when the items are read.
        front = await disk.run(partial(read_front, disk, segment, or_all=False))
        if not layout.is_sound(table := front[SLOT_BYTES : layout.slot_offset(used)]):
            return
        slots, firsts = np.frombuffer(layout.opened(table, cipher), SLOT_FIELDS), indexed_items(front, segment)[0]
        firsts = firsts[(firsts >= 0) & (firsts < used)]
        starts, ends = layout.ranges_of(slots.take(firsts))
        cuts = distinct(np.append(np.flatnonzero(np.diff(starts // PARCEL_BYTES, prepend=-1)), len(firsts)))
        for first, end in pairwise(cuts.tolist()):
            start = int(starts[first])
            content = await disk.run(partial(disk.read, segment.path, start, int(ends[end - 1]) - start))
            some = firsts[first:end]
            if len(some := some[are_live(slots.view(KEY)[:: SLOT_BYTES // KEY.itemsize].take(some), some)]):
                counts = layout.slot_counts(heads := slots.take(some))
                frames = IndexRegion(front, segment.id, slots.take(some + counts - 1), cipher).opened()
                theirs = layout.ranges_of(heads)
                blocks = _open_blocks(content, theirs[0] - start, theirs[1] - start, cipher)
                yield Parcel(slots.take(spans(some, counts)).tobytes(), blocks, frames, cipher.tag_bytes)


def _open_blocks(content: bytes, starts: Rows, ends: Rows, cipher: Cipher) -> list[bytes]:
    """Of the frames in these ranges. It walks them side by side, a block at a time."""
    prefixes, found = at_any_byte(content, PREFIX_BYTES), []
    while len(starts):
        if ((ends - starts < PREFIX_BYTES) | (ends > len(content))).any():
            raise InvalidTag
        found.append(starts)
        starts = starts + prefixes[starts].view(_PREFIX)["length"].clip(PREFIX_BYTES)
        starts, ends = starts[starts != ends], ends[starts != ends]
    starts = np.sort(np.concatenate(found))
    theirs = prefixes[starts].view(_PREFIX)
    boxes = map(content.__getitem__, map(slice, (starts + PREFIX_BYTES).tolist(), (starts + theirs["length"]).tolist()))
    return list(map(cipher.open, theirs["nonce"].tolist(), boxes, repeat(None)))


class Resealed(NamedTuple):
    """Records that are ready to be appended, but for their offsets."""

    heads: Heads
    frames: list[IndexFrame]  # none for a shipment, which has the index's columns
    slots: Slots
    content: bytes
    index_frames: bytes

    @property
    def firsts(self) -> Rows:
        return np.flatnonzero(self.slots["kind"] < layout.INDEX_FRAME)

    def placed_at(self, content_at: int, index_at: int) -> list[bytes]:
        """Gives the slots their offsets, and returns the fields of each."""
        slots = self.slots
        for places, at in (self.firsts, content_at), (np.flatnonzero(slots["kind"] == layout.INDEX_FRAME), index_at):
            slots["offset"][places] = at + slots["length"][places].cumsum() - slots["length"][places]
        slots["flags"] &= 0xFF ^ layout.SEALED
        fields = slots.view(np.uint8).reshape(-1, SLOT_BYTES)[:, : layout.SLOT.size]
        each: list[bytes] = fields.view(f"V{layout.SLOT.size}").ravel().tolist()
        return each


def _sealed_sizes(blocks: Sequence[Buffer], cipher: Cipher) -> Rows:
    return np.fromiter(map(len, blocks), np.int64, len(blocks)) + PREFIX_BYTES + cipher.tag_bytes


def sealed_blocks(blocks: Sequence[Buffer], cipher: Cipher) -> bytes:
    prefixes = np.empty(len(blocks), _PREFIX)
    prefixes["length"], (prefixes["nonce"], boxes) = _sealed_sizes(blocks, cipher), cipher.seal_all(blocks)
    return b"".join(chain.from_iterable(zip(prefixes.view(f"V{PREFIX_BYTES}").tolist(), boxes, strict=True)))


def sealed_index_frames(plain: Sequence[Buffer], chunks: Rows, cipher: Cipher) -> tuple[bytes, list[int]]:
    """With blank list numbers, and the size of each one's."""
    blanks = list(map(blank_list_numbers, chunks.tolist()))
    return b"".join(chain.from_iterable(zip(*cipher.seal_all(plain), blanks, strict=True))), list(map(len, blanks))


def reseal(parcel: Parcel, cipher: Cipher, wanted: Callable[[Heads], Mask]) -> Resealed | None:
    """Of the records that are `wanted`, if there are any."""
    slots = np.frombuffer(parcel.slots, SLOT_FIELDS)
    firsts = np.flatnonzero(slots["kind"] < layout.INDEX_FRAME)
    counts, blocks, plain = layout.slot_counts(slots.take(firsts)), parcel.blocks, parcel.index_frames
    heads = heads_in(slots, firsts, slots["number"][firsts + counts - 1])
    if parcel.tag_bytes != cipher.tag_bytes or not (kept := wanted(heads)).any():
        return None
    if not kept.all():
        theirs = kept[
            slots["length"][firsts].cumsum(dtype=np.int64).searchsorted(_sealed_sizes(blocks, cipher).cumsum())
        ]
        blocks, plain = list(compress(blocks, theirs.tolist())), list(compress(plain, kept.tolist()))
        heads = heads.take(kept.nonzero()[0])
    frames, content = decode_frames(plain), sealed_blocks(blocks, cipher)
    heads.fields["version"] = [frame.version for frame in frames]
    index_frames, _ = sealed_index_frames(plain, heads.fields["chunks"], cipher)
    slots = slots.take(spans(firsts[kept], counts[kept]))
    if int(slots["length"].sum()) != len(content) + len(index_frames):
        raise ValueError("a parcel's slots do not describe its blocks")
    return Resealed(heads, frames, slots, content, index_frames)
