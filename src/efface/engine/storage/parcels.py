"""A parcel is some records of one segment, as they lie there but opened: the form in which a large slice is copied.

The receiver seals each block again under its own key, and decodes none but the index frames. Parcels only get a copy
most of the way. Whatever they leave out, for any reason, the comparison that follows them sends as items.
"""

from collections.abc import AsyncIterator, Callable
from functools import partial
from itertools import chain, compress, islice, pairwise, repeat

import numpy as np
from cryptography.exceptions import InvalidTag
from msgspec import Struct
from numpy.typing import NDArray

from efface.base.disk import Disk
from efface.engine.heads import Heads, Mask, Rows, distinct, spans
from efface.engine.storage import layout
from efface.engine.storage.appending import Plan
from efface.engine.storage.cipher import NONCE_BYTES, Cipher, at_any_byte
from efface.engine.storage.errors import Corrupt
from efface.engine.storage.frame_columns import FrameColumns
from efface.engine.storage.frames import PREFIX_BYTES
from efface.engine.storage.index_frames import ListNumbers, blank_list_numbers
from efface.engine.storage.layout import SLOT_FIELDS
from efface.engine.storage.segment import Segment
from efface.engine.storage.survey import Survey, heads_in
from efface.engine.table_rows import PLACE

PARCEL_BYTES = 4 << 20  # of content. Writes wait behind a parcel.
PARCEL_CHUNKS = 4096
_PREFIX = np.dtype([("length", "<u4"), ("nonce", f"V{NONCE_BYTES}")])


class Parcel(Struct, array_like=True, gc=False):
    slots: bytes  # their offsets and checksums mean nothing
    blocks: list[bytes]  # of the content
    is_encrypted: bool  # at the sender, which decides how long each block is once it is sealed
    index_frames: list[bytes] = []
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

    def list_numbers(self) -> ListNumbers:
        return ListNumbers(np.frombuffer(self.trainings, np.uint32), np.frombuffer(self.lists, np.uint16))

    def records(self) -> tuple[Heads, FrameColumns]:
        heads, frames = self.heads(), FrameColumns.of(self.index_frames)
        heads.fields["version"] = frames.numbers("version")
        return heads, frames


async def read_parcels(
    disk: Disk, cipher: Cipher, segment: Segment, are_live: Callable[[Survey, Rows], Mask], with_frames: bool
) -> AsyncIterator[Parcel]:
    """Of the records that have an index frame. Each holds only what is live as it is yielded. Raises Corrupt."""
    used = segment.slots  # a later one's frames may not be written yet
    survey = Survey.of(cipher, segment, await disk.run(partial(segment.read_front, disk, used)))
    if survey is None:
        raise Corrupt("a slot fails its checksum")
    items = survey.is_framed.nonzero()[0]
    starts, lengths = survey.places["offset"][items].astype(np.int64), survey.places["length"][items]
    parcels = starts // PARCEL_BYTES + survey.chunks(items).cumsum() // PARCEL_CHUNKS
    for first, end in pairwise(distinct(np.append(np.diff(parcels, prepend=-1).nonzero()[0], len(items))).tolist()):
        start = int(starts[first])
        size = int(starts[end - 1] + lengths[end - 1]) - start
        content = await disk.run(partial(disk.read, segment.path, start, size))
        if len(live := first + are_live(survey, items[first:end]).nonzero()[0]):
            try:
                blocks = _open_blocks(content, starts[live] - start, starts[live] + lengths[live] - start, cipher)
            except InvalidTag:
                raise Corrupt("a block fails its checksum") from None
            slots = survey.slots.take(spans(survey.firsts[items[live]], survey.places["slots"][items[live]]))
            parcel = Parcel(slots.tobytes(), blocks, cipher.digests is not None)
            if with_frames:
                region = survey.region(items[live])
                parcel.trainings, parcel.lists = (column.tobytes() for column in region.list_numbers())
                parcel.index_frames = region.opened()
                if not all(parcel.index_frames):
                    raise Corrupt("an index frame fails its checksum")
            yield parcel


def _open_blocks(content: bytes, starts: Rows, ends: Rows, cipher: Cipher) -> list[bytes]:
    """Of the frames in these ranges. It walks them side by side, a block at a time."""
    prefixes, found = at_any_byte(content, PREFIX_BYTES), []
    while len(starts):
        if ((ends - starts < PREFIX_BYTES) | (ends > len(content))).any():
            raise InvalidTag
        found.append(starts)
        if ((lengths := prefixes[starts].view(_PREFIX)["length"]) <= PREFIX_BYTES).any():
            raise InvalidTag
        starts = starts + lengths
        starts, ends = starts[starts != ends], ends[starts != ends]
    starts = np.sort(np.concatenate(found))
    theirs = prefixes[starts].view(_PREFIX)
    boxes = map(content.__getitem__, map(slice, (starts + PREFIX_BYTES).tolist(), (starts + theirs["length"]).tolist()))
    return list(map(cipher.open, theirs["nonce"].tolist(), boxes, repeat(None)))


def add_parcel(plan: Plan, parcel: Parcel, kept: Mask, cipher: Cipher) -> NDArray[np.void]:
    """Adds those of its records that are `kept`, and returns their places."""
    slots, blocks, frames = np.frombuffer(parcel.slots, SLOT_FIELDS), parcel.blocks, parcel.index_frames
    firsts = np.flatnonzero(slots["kind"] < layout.INDEX_FRAME)
    sizes = np.fromiter(map(len, blocks), np.int64, len(blocks)) + PREFIX_BYTES + cipher.tag_bytes
    if not kept.all():
        theirs = kept[slots["length"][firsts].cumsum(dtype=np.int64).searchsorted(sizes.cumsum())]
        blocks, frames, sizes = list(compress(blocks, theirs)), list(compress(frames, kept)), sizes[theirs]
    counts = layout.slot_counts(slots.take(firsts[kept]))
    slots, lasts = slots.take(spans(firsts[kept], counts)), counts.cumsum() - 1
    nonces = list(islice(cipher.nonces(), len(blocks) + len(frames)))
    sealed = list(map(cipher.seal, nonces, blocks + frames, repeat(None)))
    prefixes = np.empty(len(blocks), _PREFIX)
    prefixes["length"], prefixes["nonce"] = sizes, np.frombuffer(b"".join(nonces[: len(blocks)]), _PREFIX["nonce"])
    content = b"".join(chain.from_iterable(zip(prefixes.view(f"V{PREFIX_BYTES}").tolist(), sealed, strict=False)))
    blanks = map(blank_list_numbers, slots["number"][lasts].tolist())
    index = b"".join(chain.from_iterable(zip(nonces[len(blocks) :], sealed[len(blocks) :], blanks, strict=True)))
    if int(slots["length"].sum()) != len(content) + len(index):
        raise ValueError("a parcel's slots do not describe its blocks")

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
