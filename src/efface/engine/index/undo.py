"""A slice's undo log, which gives a search a snapshot at a cost that grows with the changes and not with the rows.

Before the writer changes a word that says which rows are live, it appends the word's place and value to a ring. A
search reads those words as they were at the last announcement before it began. See journal/undo-log.md.
"""

from efface.engine.index.arena import UNDO_LOG, Arena
from efface.engine.index.heap import Blocks
from efface.engine.index.kernel import Pointer, ffi

_ROWS_AN_UNDO, _LEAST_UNDOS = 64, 32  # A search that the log overruns copies at most so many rows for each undo.
_HEAD_BYTES, _UNDO_BYTES = ffi.sizeof("UndoLog"), ffi.sizeof("Undo")
_LOG_POINTER, _SNAPSHOT_POINTER = ffi.typeof("UndoLog *"), ffi.typeof("Snapshot *")
_unzeroed = ffi.new_allocator(should_clear_after_alloc=False)


class UndoLog:
    __slots__ = ("_at", "_blocks", "_entries", "pointer")

    def __init__(self, blocks: Blocks) -> None:
        self._blocks, self._entries = blocks, list[int]()
        self._begin(_LEAST_UNDOS)

    def _begin(self, size: int) -> None:
        self._at = self._blocks.take(_HEAD_BYTES + size * _UNDO_BYTES)
        self.pointer: Pointer = ffi.cast(_LOG_POINTER, self._blocks.arena.base + self._at)
        self.pointer.size = size
        for entry in self._entries:
            self._blocks.arena.publish(entry + UNDO_LOG, self._at)

    def add_part(self, entry: int) -> None:
        self._entries.append(entry)
        self._blocks.arena.publish(entry + UNDO_LOG, self._at)

    def commit(self, rows: int) -> None:
        """Later snapshots have all changes so far. The slice has room for so many rows."""
        log, at = self.pointer, self._at
        self._blocks.arena.publish(at // 8, log.count)
        if rows > _ROWS_AN_UNDO * log.size:
            self._begin(1 << (rows // _ROWS_AN_UNDO).bit_length())
            self._blocks.arena.publish(at // 8 + 1, log.count + log.size)  # it is overrun, since it gets no more undos
            self._blocks.retire(at)


def log_of(arena: Arena, entry: int) -> Pointer:
    """It may be read only if the pin is still held after this call."""
    return ffi.cast(_LOG_POINTER, arena.base + arena.words[entry // 8 + UNDO_LOG])


def snapshot_of(log: Pointer, first: int, size: int) -> Pointer:
    """The kernel clears as many of its slots as it needs."""
    head = {"log": log, "first": first, "size": size, "known": 0, "slot_count": 0}
    return _unzeroed(_SNAPSHOT_POINTER, {**head, "slots": 2 * size})


def is_overrun(snapshot: Pointer) -> bool:
    """If so, what was read through it may be wrong."""
    return bool(snapshot.log.count - snapshot.first >= snapshot.size)
