"""An item is parsed once, and its index frame travels with it to every replica.

The primary makes the frames of a small write. Those of a batch are made by the serving process, since one primary
takes all the writes of its shard. A frame is only a short cut: a slice makes its own if the given one does not fit.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from efface.base.digests import Digests
from efface.base.items import Item, record_detail
from efface.engine.index.framing import frames_of, is_needed_at_start
from efface.engine.storage.index_frames import IndexFrame, most_bytes
from efface.engine.traces import Traces

__all__ = ["Frames", "IndexFrame", "frames_of_drafts", "refitted", "size_of_frame"]

Frames = dict[bytes, IndexFrame]  # by key


def frames_of_drafts(digests: Digests, tenant: bytes, drafts: Sequence[Item], language: str) -> list[IndexFrame]:
    """Of records that have chunks."""
    traces = Traces(digests, tenant)
    frames = frames_of([(draft.head, draft.body) for draft in drafts if draft.body], 0, traces.tags, {}, language)
    for frame in frames if traces.flags else ():
        frame.traces = traces.flags
    return frames


def size_of_frame(frame: IndexFrame | None) -> int:
    return most_bytes(frame, 0) if frame else 0


def refitted(frame: IndexFrame, draft: Item, record: Item) -> IndexFrame | None:
    """A draft's frame for the record that it has become. None if that has kept something of an earlier version."""
    if not (draft.body and record.body) or draft.body.chunks != record.body.chunks:
        return None
    sent, stored = record_detail(draft.body.detail), record_detail(record.body.detail)
    if (sent.subjects, sent.suggest, sent.meta) != (stored.subjects, stored.suggest, stored.meta):
        return None
    detail = record.body.detail if is_needed_at_start(stored) else b""
    return replace(frame, seqno=record.head.seqno, version=record.head.version, detail=detail)
