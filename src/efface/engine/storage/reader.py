"""Reads chunks by their locators, from a process that does not own the files.

It keeps no content, so a chunk that has been overwritten cannot be returned. The owner empties a file before deleting
it, and a segment store that is made again names its files from a new random start, so an old locator finds nothing.
"""

import struct
from bisect import bisect_left
from collections.abc import Callable, Iterable, Sequence
from itertools import chain
from operator import le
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

_FIRST_READ_BYTES = BLOCK_BYTES + 256
_MOST_FIRST_READ_BYTES = 20 << 10
_BAD = InvalidTag, ValueError, IndexError, struct.error, msgspec.DecodeError
_MOST_PATHS = 1024
_NO_BLOCK = Block(None, "", 0, 0, [])
_BRIEF_BLOCK_BYTES = 1 << 17
# A slice that mostly misses the page cache is read past it, for less CPU. A few turns still try it, and fill it.
_MOSTLY_MISSED, _TURNS_A_SAMPLE, _REMEMBERED_READS = 0.5, 16, 64
_PLACE_MASK = (1 << PLACE_BITS) - 1
_OFFSET_MASK = MAX_FILE_BYTES - 1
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
    """Some blocks of one slice that a search needs."""

    folder: str
    locators: list[int]
    blocks: list[bytes]  # as far as they have been read, still sealed. Empty for one that cannot be
    is_direct: bool | None = None  # whether they go past the page cache, once that is decided
    decoded: Sequence[Block] = ()  # by `vectors_in`

    @property
    def is_done(self) -> bool:
        return len(self.blocks) == len(self.locators)


class _Habits(Struct, gc=False):
    """What the reads of one slice have shown."""

    paths: _Paths
    size: int = _FIRST_READ_BYTES  # to read at first, before a block's length is known
    missed: float = 0.0  # the share of its recent reads that the page cache lacked
    turns: int = 0

    def goes_direct(self) -> bool:
        self.turns += 1
        return self.missed > _MOSTLY_MISSED and self.turns % _TURNS_A_SAMPLE != 0

    def note(self, reads: int, misses: int) -> None:
        self.missed += (misses - reads * self.missed) / max(reads, _REMEMBERED_READS)


class ChunkReader:
    def __init__(self, files: Path | Disk | FileSpans, cipher: Cipher | Callable[[str], Cipher | None]) -> None:
        """`cipher` may be asked for each folder, and lack one for now."""
        disk = RealDisk(files) if isinstance(files, Path) else files
        self._spans: SpanReader = disk if isinstance(disk, FileSpans) else DiskSpans(disk)
        self._cipher_of = (lambda _: cipher) if isinstance(cipher, Cipher) else cipher
        self._habits = dict[str, _Habits]()
        self.unwiped_buffers = self._spans.unwiped_buffers

    @classmethod
    def for_searches(cls, disk: Disk, cipher: Cipher | Callable[[str], Cipher | None]) -> "ChunkReader":
        """It keeps files and buffers of its own, so a process needs only one."""
        return cls(FileSpans(disk.root) if isinstance(disk, RealDisk) else disk, cipher)

    def read(self, folder: str, locator: int) -> StoredChunk | None:
        return self.read_all(folder, [locator])[0]

    def read_all(self, folder: str, locators: list[int]) -> list[StoredChunk | None]:
        self.fetch([reads := Reads(folder, locators, [])], may_wait=True)
        return self.chunks_in(reads)

    def vectors(self, folder: str, locators: list[int]) -> list[bytes | None]:
        return [chunk.vector if chunk else None for chunk in self.read_all(folder, locators)]

    def fetch(self, asked: Iterable[Reads], may_wait: bool) -> None:
        """Gives each the rest of its blocks, or only those that are in memory. Any thread may call it."""
        usual: list[Reads] = []
        direct: list[Reads] = []
        for reads in asked:
            if not reads.is_done:
                if (habits := self._habits.get(reads.folder)) is None:
                    habits = self._habits[reads.folder] = _Habits(_Paths(reads.folder))
                if reads.is_direct is None:
                    reads.is_direct = habits.goes_direct()
                (direct if reads.is_direct else usual).append(reads)
        if usual:
            spans, misses = self._spans_of(usual), [0] * len(usual)
            found = self._spans.read(spans, misses) if may_wait else self._spans.cached(spans)
            for reads, count, missed in zip(usual, self._share_out(usual, spans, found, may_wait), misses, strict=True):
                self._habits[reads.folder].note(count, missed)
        if direct and may_wait:
            spans = self._spans_of(direct)
            self._share_out(direct, spans, self._spans.read_directly(spans), may_wait)

    def chunks_in(self, reads: Reads) -> list[StoredChunk | None]:
        """None for a chunk that is shredded, gone or corrupt."""
        return list(map(_chunk_in, self._decoded(reads), reads.locators))

    def vectors_in(self, reads: Reads) -> list[bytes | None]:
        """The same for their vectors alone. Empty for a chunk that has none."""
        reads.decoded = self._decoded(reads)
        return [
            block.chunks[place].vector or b"" if (place := locator & _PLACE_MASK) < len(block.chunks) else None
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
            habits, locators = self._habits[reads.folder], reads.locators[len(reads.blocks) :]
            paths = habits.paths
            spans.paths += [paths[locator >> SEGMENT_SHIFT] for locator in locators]
            spans.offsets += [locator >> PLACE_BITS & _OFFSET_MASK for locator in locators]
            spans.sizes += [habits.size] * len(locators)
            spans.groups += [group] * len(locators)
        return spans

    def _share_out(self, asked: list[Reads], spans: Spans, found: list[bytes], may_wait: bool) -> list[int]:
        """Returns how many blocks each has gained."""
        short: list[int] = []
        if not _are_whole(found):
            short = [at for at, raw in enumerate(found) if len(raw) < PREFIX_BYTES or len(raw) < _length(raw)[0]]
            short = self._read_longer(asked, spans, found, short, may_wait)
        counts, start = [], 0
        for reads in asked:
            end = start + len(reads.locators) - len(reads.blocks)
            stop = min(end, short[bisect_left(short, start)]) if short and start <= short[-1] else end
            reads.blocks += found[start:stop]
            counts.append(stop - start)
            start = end
        return counts

    def _read_longer(
        self, asked: list[Reads], spans: Spans, found: list[bytes], short: list[int], may_wait: bool
    ) -> list[int]:
        """Reads again the blocks that were longer than expected. Returns the places of those that must wait."""
        most = MAX_FILE_BYTES if may_wait else _BRIEF_BLOCK_BYTES
        if longer := [at for at in short if len(found[at]) == spans.sizes[at] and _length(found[at])[0] <= most]:
            for at in longer:
                habits, length = self._habits[asked[spans.groups[at]].folder], _length(found[at])[0]
                size, spans.sizes[at] = spans.sizes[at], length
                habits.size = max(habits.size, min(length + 256, size + size // 4, _MOST_FIRST_READ_BYTES))
            again = spans.some(longer)
            read = self._spans.read(again, [0] * len(asked)) if may_wait else self._spans.cached(again)
            for at, raw in zip(longer, read, strict=True):
                found[at] = raw
        whole = {at for at in longer if len(found[at]) == spans.sizes[at]}
        return [] if may_wait else [at for at in short if at not in whole]

    def _decoded(self, reads: Reads) -> list[Block]:
        opened = self._opened(reads)
        try:
            return list(map(decode_block, opened))
        except _BAD:
            return list(map(_block_in, opened))

    def _opened(self, reads: Reads) -> list[bytes]:
        """Each block, or nothing for one that does not open."""
        if (cipher := self._cipher_of(reads.folder)) is None:
            return [b""] * len(reads.blocks)
        open_, blocks = cipher.open, reads.blocks
        try:
            return [open_(raw[_NONCE], raw[PREFIX_BYTES : _length(raw)[0]], None) for raw in blocks]
        except _BAD:
            return [_opened_alone(cipher, raw) for raw in blocks]


def _are_whole(blocks: list[bytes]) -> bool:
    sizes = list(map(len, blocks))
    return min(sizes) >= PREFIX_BYTES and all(map(le, chain.from_iterable(map(_length, blocks)), sizes))


def _opened_alone(cipher: Cipher, raw: bytes) -> bytes:
    try:
        return cipher.open(raw[_NONCE], raw[PREFIX_BYTES : _length(raw)[0]], None)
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
