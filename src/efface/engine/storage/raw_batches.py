"""A raw batch is some records of one segment, as they lie there but opened: the form in which a large slice is copied.

The receiver seals each block again under its own key, and decodes none but the index frames. Batches only get a copy
most of the way. Whatever they leave out, for any reason, the comparison that follows them sends as items.
"""

from collections.abc import AsyncIterator, Callable
from functools import partial
from itertools import pairwise

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from efface.base.disk import Disk
from efface.engine.heads import Heads, Mask, Rows, distinct, spans
from efface.engine.storage import layout
from efface.engine.storage.appending import Plan
from efface.engine.storage.cipher import NONCE_BYTES, Cipher, Messages, Offsets, at_any_byte
from efface.engine.storage.errors import Corrupt
from efface.engine.storage.frame_columns import FrameColumns
from efface.engine.storage.frames import PREFIX_BYTES
from efface.engine.storage.index_frames import ListNumbers, list_number_bytes
from efface.engine.storage.layout import SLOT_FIELDS
from efface.engine.storage.segment import Segment
from efface.engine.storage.survey import Survey, heads_in
from efface.engine.table_rows import PLACE

RAW_BATCH_BYTES = 4 << 20  # of content. Writes wait behind a raw batch.
RAW_BATCH_CHUNKS = 16_384
_LENGTH = np.dtype("<u4")  # with which a block begins


class RawBatch(Struct, array_like=True, gc=False):
    slots: bytes  # their offsets and checksums mean nothing
    content: bytes  # its blocks, end to end
    block_sizes: bytes
    is_encrypted: bool  # at the sender, which decides how long each block is once it is sealed
    index_frames: bytes = b""
    index_frame_sizes: bytes = b""
    trainings: bytes = b""  # with the lists, the `ListNumbers` of its chunks
    lists: bytes = b""
    search_rules: dict[int, bytes] = {}  # of the sender's index, for each training that it has now

    @property
    def nbytes(self) -> int:
        return len(self.slots) + int(np.frombuffer(self.slots, SLOT_FIELDS)["length"].sum())

    def heads(self) -> Heads:
        """But for their versions."""
        slots = np.frombuffer(self.slots, SLOT_FIELDS)
        return heads_in(slots, np.flatnonzero(slots["kind"] < layout.INDEX_FRAME))

    def blocks(self) -> Messages:
        return Messages.end_to_end(self.content, np.frombuffer(self.block_sizes, np.uint32))

    def frames(self) -> Messages:
        return Messages.end_to_end(self.index_frames, np.frombuffer(self.index_frame_sizes, np.uint32))

    def list_numbers(self) -> ListNumbers:
        return ListNumbers(np.frombuffer(self.trainings, np.uint32), np.frombuffer(self.lists, np.uint16))

    def records(self) -> tuple[Heads, FrameColumns]:
        heads, frames = self.heads(), FrameColumns.of(self.frames())
        heads.fields["version"] = frames.numbers("version")
        return heads, frames


async def read_raw_batches(
    disk: Disk, cipher: Cipher, segment: Segment, are_live: Callable[[Survey, Rows], Mask], with_frames: bool
) -> AsyncIterator[RawBatch]:
    """Of the records that have an index frame. Each holds only what is live as it is yielded. Raises Corrupt."""
    used = segment.slots  # a later one's frames may not be written yet
    survey = Survey.of(cipher, segment, await disk.run(partial(segment.read_front, disk, used)))
    if survey is None:
        raise Corrupt("a slot fails its checksum")
    items = survey.is_framed.nonzero()[0]
    starts, lengths = survey.places["offset"][items].astype(np.int64), survey.places["length"][items]
    raw_batches = starts // RAW_BATCH_BYTES + survey.chunks(items).cumsum() // RAW_BATCH_CHUNKS
    for first, end in pairwise(distinct(np.append(np.diff(raw_batches, prepend=-1).nonzero()[0], len(items))).tolist()):
        start = int(starts[first])
        size = int(starts[end - 1] + lengths[end - 1]) - start
        content = await disk.run(partial(disk.read, segment.path, start, size))
        if len(live := first + are_live(survey, items[first:end]).nonzero()[0]):
            blocks = _open_blocks(content, starts[live] - start, starts[live] + lengths[live] - start, cipher)
            slots = survey.slots.take(spans(survey.firsts[items[live]], survey.places["slots"][items[live]]))
            raw_batch = RawBatch(slots.tobytes(), *_packed(blocks), cipher.digests is not None)
            if with_frames:
                region = survey.region(items[live])
                raw_batch.trainings, raw_batch.lists = (column.tobytes() for column in region.list_numbers())
                raw_batch.index_frames, raw_batch.index_frame_sizes = _packed(region.opened())
            yield raw_batch


def _packed(opened: Messages) -> tuple[bytes, bytes]:
    if not opened.sizes.all():
        raise Corrupt("a block fails its checksum")
    return bytes(opened.data), opened.sizes.tobytes()


def _open_blocks(content: bytes, starts: Offsets, ends: Offsets, cipher: Cipher) -> Messages:
    """Of the frames in these ranges. It walks them side by side, a block at a time."""
    found, least = [], PREFIX_BYTES + cipher.tag_bytes
    lengths_at = at_any_byte(content, _LENGTH.itemsize)
    while len(starts):
        if ((ends - starts < least) | (ends > len(content))).any():
            raise Corrupt("a block ends outside its frame")
        found.append(starts)
        if ((lengths := lengths_at[starts].view(_LENGTH)) < least).any():
            raise Corrupt("a block is too short")
        starts = starts + lengths
        starts, ends = starts[starts != ends], ends[starts != ends]
    starts = np.sort(np.concatenate(found))
    return cipher.open_all(content, starts + _LENGTH.itemsize, starts + lengths_at[starts].view(_LENGTH))


def add_raw_batch(plan: Plan, raw_batch: RawBatch, kept: Mask, cipher: Cipher) -> NDArray[np.void]:
    """Adds those of its records that are `kept`, and returns their places."""
    slots, blocks, frames = np.frombuffer(raw_batch.slots, SLOT_FIELDS), raw_batch.blocks(), raw_batch.frames()
    firsts = np.flatnonzero(slots["kind"] < layout.INDEX_FRAME)
    sizes = blocks.sizes.astype(np.int64) + PREFIX_BYTES + cipher.tag_bytes
    if not kept.all():
        theirs = kept[slots["length"][firsts].cumsum(dtype=np.int64).searchsorted(sizes.cumsum())].nonzero()[0]
        blocks, frames, sizes = blocks.take(theirs), frames.take(kept.nonzero()[0]), sizes[theirs]
    counts = layout.slot_counts(slots.take(firsts[kept]))
    slots, lasts = slots.take(spans(firsts[kept], counts)), counts.cumsum() - 1
    index_sizes = list_number_bytes(slots["number"][lasts].astype(np.int64)) + frames.sizes + NONCE_BYTES
    index_sizes += cipher.tag_bytes
    if (index_sizes != slots["length"][lasts]).any() or sizes.sum() != slots["length"][lasts + 1 - counts].sum():
        raise ValueError("a parcel's slots do not describe its blocks")
    content, index, starts = bytearray(int(sizes.sum())), bytearray(int(index_sizes.sum())), sizes.cumsum() - sizes
    at_any_byte(content, _LENGTH.itemsize)[starts] = sizes.astype(_LENGTH).view((np.void, _LENGTH.itemsize))
    cipher.seal_all(blocks, content, starts + _LENGTH.itemsize)
    cipher.seal_all(frames, index, index_sizes.cumsum() - index_sizes)

    append, firsts = plan.room_for(len(slots), len(index), len(content)), lasts + 1 - counts
    for some, at in (firsts, append.end), (lasts, append.index_end):
        slots["offset"][some] = at + slots["length"][some].cumsum() - slots["length"][some]
    places = np.empty(len(firsts), PLACE)
    places["segment"], places["slot"], places["slots"] = append.segment.id, append.slots + firsts, counts
    places["offset"], places["length"] = slots["offset"][firsts], slots["length"][firsts]
    append.table, append.frames, append.index_frames = [layout.pack_table(slots, cipher)], [content], [index]
    append.slots, append.end = append.slots + len(slots), append.end + len(content)
    append.index_end += len(index)
    return places
