"""Reads chunks by their locators, from a process that does not own the files.

It keeps no content, so a chunk that has been overwritten cannot be returned. The owner empties a file before deleting
it, and a segment store that is made again names its files from a new random start, so an old locator finds nothing.
"""

import struct
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from itertools import chain, repeat
from operator import getitem, le, rshift
from pathlib import Path

import msgspec
from cryptography.exceptions import InvalidTag
from msgspec import Struct

from efface.base.disk import Disk, RealDisk
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.frames import (
    BLOCK_BYTES,
    PLACE_BITS,
    PREFIX_BYTES,
    SEGMENT_SHIFT,
    Block,
    decode_any_block,
    decode_block,
    meta_of,
)
from efface.engine.storage.layout import MAX_FILE_BYTES, segment_name
from efface.engine.storage.spans import DiskSpans, FileSpans, SpanReader, Spans

_SPARE_BYTES, _SHRINKING = 256, 16  # a first read that is far longer than all blocks of a round loses such a part
_FIRST_READ_BYTES = BLOCK_BYTES + _SPARE_BYTES
_MOST_FIRST_READ_BYTES = 20 << 10
_BAD = InvalidTag, ValueError, IndexError, struct.error, msgspec.DecodeError
_Open = Callable[[bytes, bytes, None], bytes]
_MOST_PATHS = 1024
_NO_BLOCK = Block(None, "", 0, 0, [])
_BRIEF_BLOCK_BYTES = 1 << 17
# A tenant that mostly misses the page cache is read past it, for less CPU. Some turns go through it, to fill it.
_MOSTLY_MISSED, _TURNS_A_SAMPLE, _REMEMBERED_READS = 0.5, 4, 64
_PLACE_MASK = (1 << PLACE_BITS) - 1
_OFFSET_MASK, _SEGMENT_SHIFTS = MAX_FILE_BYTES - 1, repeat(SEGMENT_SHIFT)
_length, _NONCE = struct.Struct("<I").unpack_from, slice(4, PREFIX_BYTES)  # the two halves of BLOCK_PREFIX


class StoredChunk(Struct, frozen=True, gc=False):
    id: str
    label: str
    version: int
    index: int
    text: str
    vector: bytes | None
    revision: int | None = None


class _Paths(dict[int, str]):
    """Of one slice's segments."""

    def __init__(self, folder: str) -> None:
        self._folder = folder

    def __missing__(self, segment: int) -> str:
        if len(self) >= _MOST_PATHS:
            self.clear()
        path = self[segment] = f"{self._folder}/{segment_name(segment)}"
        return path


class Reads(Struct, gc=False):
    """Some blocks that a search needs, of one tenant's slices."""

    folders: Sequence[str]
    sources: list[int]  # for each locator, the place of its folder
    locators: list[int]
    blocks: list[bytes] = []  # as far as they have been read, still sealed. Empty for one that cannot be
    is_direct: bool | None = None  # whether they go past the page cache, once that is decided
    decoded: Sequence[Block] = ()  # by `vectors_in`
    model: int = 0  # whose vectors that gives, as in `Chunk.vector_of`

    @classmethod
    def of_slice(cls, folder: str, locators: list[int], is_direct: bool | None = None) -> "Reads":
        return cls([folder], [0] * len(locators), locators, [], is_direct)

    @property
    def is_done(self) -> bool:
        return len(self.blocks) == len(self.locators)


class _Habits(Struct, gc=False):
    """What the reads of one tenant have shown."""

    size: int = _FIRST_READ_BYTES  # to read at first, before a block's length is known
    missed: float = 0.0  # the share of its recent reads that the page cache lacked
    turns: int = 0

    def goes_direct(self) -> bool:
        self.turns += 1
        return self.missed > _MOSTLY_MISSED and self.turns % _TURNS_A_SAMPLE != 0

    def note(self, reads: int, misses: int) -> None:
        self.missed += (misses - reads * self.missed) / max(reads, _REMEMBERED_READS)


class _Folders(dict[str, _Paths]):
    def __missing__(self, folder: str) -> _Paths:
        paths = self[folder] = _Paths(folder)
        return paths


class ChunkReader:
    def __init__(self, files: Path | Disk | FileSpans, cipher: Cipher | Callable[[str], Cipher | None]) -> None:
        """`cipher` may be asked for each folder, until it has one."""
        disk = RealDisk(files) if isinstance(files, Path) else files
        self._spans: SpanReader = disk if isinstance(disk, FileSpans) else DiskSpans(disk)
        self._cipher_of = (lambda _: cipher) if isinstance(cipher, Cipher) else cipher
        self._habits = defaultdict[str, _Habits](_Habits)  # by the first folder
        self._paths_of, self._opens = _Folders().__getitem__, dict[str, _Open]()
        self.unwiped_buffers = self._spans.unwiped_buffers

    @classmethod
    def for_searches(cls, disk: Disk, cipher: Cipher | Callable[[str], Cipher | None]) -> "ChunkReader":
        """It keeps files and buffers of its own, so a process needs only one."""
        return cls(FileSpans(disk.root) if isinstance(disk, RealDisk) else disk, cipher)

    def read(self, folder: str, locator: int) -> StoredChunk | None:
        return self.read_all(folder, [locator])[0]

    def read_all(self, folder: str, locators: list[int]) -> list[StoredChunk | None]:
        self.fetch([reads := Reads.of_slice(folder, locators)], may_wait=True)
        return self.chunks_in(reads)

    def vectors(self, folder: str, locators: list[int], model: int = 0) -> list[bytes | None]:
        self.fetch([reads := Reads.of_slice(folder, locators)], may_wait=True)
        reads.model = model
        return [vector or None for vector in self.vectors_in(reads)]

    def fetch(self, asked: Iterable[Reads], may_wait: bool) -> None:
        """Gives each the rest of its blocks, or only those that are in memory. Any thread may call it."""
        usual: list[Reads] = []
        direct: list[Reads] = []
        for reads in asked:
            if not reads.is_done:
                if reads.is_direct is None:
                    reads.is_direct = self._habits[reads.folders[0]].goes_direct()
                (direct if reads.is_direct else usual).append(reads)
        if usual:
            spans, misses = self._spans_of(usual), [0] * len(usual)
            found = self._spans.read(spans, misses) if may_wait else self._spans.cached(spans)
            self._share_out(usual, spans, found, may_wait, misses)
        if direct and may_wait:
            spans = self._spans_of(direct)
            self._share_out(direct, spans, self._spans.read_directly(spans), may_wait, None)

    def chunks_in(self, reads: Reads) -> list[StoredChunk | None]:
        """None for a chunk that is shredded, gone or corrupt."""
        return list(map(_chunk_in, self._decoded(reads), reads.locators))

    def vectors_in(self, reads: Reads) -> list[bytes | None]:
        """The same for their vectors alone. Empty for a chunk that has none."""
        reads.decoded, model = self._decoded(reads), reads.model
        return [
            (block.chunks[place].vector_of(model) if model else block.chunks[place].vector) or b""
            if (place := locator & _PLACE_MASK) < len(block.chunks)
            else None
            for block, locator in zip(reads.decoded, reads.locators, strict=True)
        ]

    def chunk_at(self, reads: Reads, place: int) -> StoredChunk:
        """One of those that `vectors_in` has found."""
        return _stored(reads.decoded[place], reads.locators[place] & _PLACE_MASK)

    def metas_in(self, reads: Reads) -> list[bytes | None]:
        """The same for the `meta` of the items that begin there."""
        return list(map(_meta_in, self._opened(reads)))

    def _spans_of(self, asked: list[Reads]) -> Spans:
        spans = Spans()
        for group, reads in enumerate(asked):
            paths, done = [*map(self._paths_of, reads.folders)], len(reads.blocks)
            sources, locators = reads.sources[done:], reads.locators[done:]
            spans.paths += map(getitem, map(paths.__getitem__, sources), map(rshift, locators, _SEGMENT_SHIFTS))
            spans.offsets += [locator >> PLACE_BITS & _OFFSET_MASK for locator in locators]
            spans.sizes += [self._habits[reads.folders[0]].size] * len(locators)
            spans.groups += [group] * len(locators)
        return spans

    def _share_out(
        self, asked: list[Reads], spans: Spans, found: list[bytes], may_wait: bool, misses: list[int] | None
    ) -> None:
        start = 0
        for group, reads in enumerate(asked):
            habits, end = self._habits[reads.folders[0]], start + len(reads.locators) - len(reads.blocks)
            blocks = found[start:end]
            if not (longest := _longest_if_whole(blocks)):
                blocks = self._read_longer(habits, spans.some([*range(start, end)]), blocks, may_wait)
            elif habits.size > longest + max(longest // 2, _SPARE_BYTES):
                habits.size -= habits.size // _SHRINKING
            reads.blocks += blocks
            if misses:
                habits.note(len(blocks), misses[group])
            start = end

    def _read_longer(self, habits: _Habits, spans: Spans, found: list[bytes], may_wait: bool) -> list[bytes]:
        """Reads again the blocks that were longer than expected. Returns those before the first that must wait."""
        if not (may_wait or found[0]):
            return []
        short = [at for at, raw in enumerate(found) if len(raw) < PREFIX_BYTES or len(raw) < _length(raw)[0]]
        most = MAX_FILE_BYTES if may_wait else _BRIEF_BLOCK_BYTES
        if longer := [at for at in short if len(found[at]) == spans.sizes[at] and _length(found[at])[0] <= most]:
            for at in longer:
                size, spans.sizes[at] = spans.sizes[at], (length := _length(found[at])[0])
                allowed = min(max(size + size // 4, _FIRST_READ_BYTES), _MOST_FIRST_READ_BYTES)
                habits.size = max(habits.size, min(length + _SPARE_BYTES, allowed))
            again = spans.some(longer)
            read = self._spans.read(again, [0] * (again.groups[0] + 1)) if may_wait else self._spans.cached(again)
            for at, raw in zip(longer, read, strict=True):
                found[at] = raw
        whole = {at for at in longer if len(found[at]) == spans.sizes[at]}
        return found if may_wait else found[: next((at for at in short if at not in whole), len(found))]

    def _decoded(self, reads: Reads) -> list[Block]:
        opened = self._opened(reads)
        try:
            return list(map(decode_block, opened))
        except _BAD:
            return list(map(_block_in, opened))

    def _open_of(self, folder: str) -> _Open:
        if (cipher := self._cipher_of(folder)) is None:
            return lambda *_: b""
        self._opens[folder] = cipher.open
        return cipher.open

    def _opened(self, reads: Reads) -> list[bytes]:
        """Each block, or nothing for one that does not open."""
        opens = [self._opens.get(folder) or self._open_of(folder) for folder in reads.folders]
        try:
            return [
                opens[source](raw[_NONCE], raw[PREFIX_BYTES : _length(raw)[0]], None)
                for source, raw in zip(reads.sources, reads.blocks, strict=False)
            ]
        except _BAD:
            return list(map(_opened_alone, map(opens.__getitem__, reads.sources), reads.blocks))


def _longest_if_whole(blocks: list[bytes]) -> int:
    try:
        lengths: list[int] = [*chain.from_iterable(map(_length, blocks))]
    except struct.error:
        return 0
    return max(lengths) if all(map(le, lengths, map(len, blocks))) else 0


def _opened_alone(open_: _Open, raw: bytes) -> bytes:
    try:
        return open_(raw[_NONCE], raw[PREFIX_BYTES : _length(raw)[0]], None)
    except _BAD:
        return b""


def _block_in(plain: bytes) -> Block:
    try:
        return decode_block(plain)
    except _BAD:
        return _NO_BLOCK


def _chunk_in(block: Block, locator: int) -> StoredChunk | None:
    return _stored(block, place) if (place := locator & _PLACE_MASK) < len(block.chunks) else None


def _stored(block: Block, place: int) -> StoredChunk:
    chunk, (version, revision) = block.chunks[place], block.version_and_revision()
    return StoredChunk(block.id or "", block.label, version, block.first + place, chunk.text, chunk.vector, revision)


def _meta_in(plain: bytes) -> bytes | None:
    try:
        return meta_of((block := decode_any_block(plain)).label, block.detail)
    except _BAD:
        return None
