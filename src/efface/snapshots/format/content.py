"""A content file: a frame for each item's body under that row's own key, then all heads, then an index.

Heads and index hold digests and share one key. The index is in columns, so that a purge finds its rows without
decoding any item. It alone has the subjects, each masked under its row's key, so a row that has lost its key is
nobody's. With encryption off a frame is the plain body and a checksum, and a purge zeroes it and marks it as erased.
Every row needs the heads and the index, so a spare copy of both ends the file, and damage costs only its own rows.

An artifact that can be rebuilt takes two rows: itself, and its outline (no content and no `meta`). An
erased parent takes the first and leaves the second, so that a restored cluster can build it again for the bystanders.
Version 0.2.0 put a third row between the two, which has only the `meta`. An erased parent takes that too.
"""

import contextlib
import zlib
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import count, takewhile
from typing import Any, TypeVar

import msgspec
import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from efface.base.digests import DIGEST_BYTES
from efface.base.items import Body, Head, Item, Kind, artifact_detail, has_words, outline_of, placeholder_outline
from efface.bundle.copies import Damaged
from efface.bundle.sealing import new_key, seal, unseal
from efface.bundle.stores.objects import ArchiveError, ObjectStore
from efface.engine.lineage.sources import Lineage, Ref, by_ref, current_ref, for_stub
from efface.snapshots.format.keytree import KeyTree

T = TypeVar("T")

_FORMAT = b"efface-content-2\n"
_NONCE = bytes(12)  # a row's key seals one frame, once
_CHECKSUM_BYTES = 4
_SMALL_INDEX_BYTES = 128 << 10
_ERASED = b"gone"  # in place of a zeroed frame's checksum, since damage makes zeros too

_encode = msgspec.msgpack.Encoder().encode
_decode_body = msgspec.msgpack.Decoder(Body).decode


class ContentFile(Struct, array_like=True, frozen=True):
    """Everything that is needed to open one content file. It is kept in the bundle, never beside the file."""

    name: str
    plain: bool
    artifacts: bool
    items: int  # that have a body, and still a key
    heads_at: int
    index_at: int
    size: int  # without the spare
    index_key: bytes
    tree: KeyTree
    has_spare: bool = False

    @property
    def is_masked(self) -> bool:
        """Earlier releases masked no subject."""
        return bool(self.tree.salt)

    @property
    def is_small(self) -> bool:
        """Then a search of its index takes about as long as handing that to a thread."""
        return self.size - self.index_at < _SMALL_INDEX_BYTES

    @property
    def copies(self) -> tuple[int, ...]:
        """How far each copy of the heads and the index lies after the first."""
        return (0, self.size - self.heads_at) if self.has_spare else (0,)


@dataclass(frozen=True)
class Inspection:
    heads: list[Head]
    index: "Index"
    damaged: NDArray[np.bool_]  # by row
    mended: bytes | None  # the file as it should be, if that is not as it is


class Index(Struct, array_like=True, frozen=True):
    keys: bytes  # a digest for each row
    unused: bytes  # earlier releases had the seqnos here
    numbers: bytes  # like the two below, little-endian uint64 for each row
    frame_ends: bytes
    subject_ends: bytes  # counted in digests
    subjects: bytes  # or an artifact's namesakes. Once they are unmasked, zeros for a row without a key
    sources: dict[int, bytes]  # by row, for artifacts with content or `meta`
    outlines: list[int]  # they follow their artifact's row
    deleted: list[int] = []  # the rows that stand for what a client has deleted
    metas: list[int] = []  # only in files of version 0.2.0: the rows with no content that hold an artifact's `meta`
    other_sources: dict[int, bytes] = {}  # by row, for artifacts without content, which others may cite
    superseded: dict[int, int] = {}  # by row, each `superseded_at`, which must outlast the key for the children's sake

    def frames(self) -> tuple[NDArray[np.uint64], NDArray[np.uint64]]:
        """Where each row's frame starts and ends. A row without a body has an empty one."""
        ends = column(self.frame_ends)
        return np.concatenate([np.array([len(_FORMAT)], np.uint64), ends[:-1]]), ends

    def lineages(self) -> dict[Ref, Lineage]:
        """Those of all rows, whether or not a row still has its key."""
        keys, rows = digests(self.keys), self.sources | self.other_sources
        return {ref: its for row, sources in rows.items() for ref, its in by_ref(keys[row], sources).items()}

    def made_from(self, is_held: NDArray[np.bool_]) -> dict[int, Ref]:
        """The lineage of each held row with an artifact's content or `meta`."""
        keys, held = digests(self.keys), is_held.tolist()
        return {row: current_ref(keys[row], sources) for row, sources in self.sources.items() if held[row]}

    def subject_counts(self) -> NDArray[np.int64]:
        return np.diff(np.frombuffer(bytes(8) + self.subject_ends, "<i8"))


def column(packed: bytes) -> NDArray[np.uint64]:
    return np.frombuffer(packed, "<u8")


def prefixes(packed: bytes) -> NDArray[np.uint64]:
    """The first eight bytes of each digest."""
    return column(packed)[:: DIGEST_BYTES // 8]


def digests(packed: bytes, chosen: NDArray[Any] | slice = slice(None)) -> list[bytes]:
    return np.frombuffer(packed, f"V{DIGEST_BYTES}")[chosen].tolist()  # type: ignore[no-any-return]


def among(values: NDArray[np.uint64], ordered: NDArray[np.uint64]) -> NDArray[np.bool_]:
    if not len(ordered):
        return np.zeros(len(values), np.bool_)
    return np.equal(ordered.take(ordered.searchsorted(values), mode="clip"), values)


class NumberSet:
    """Says which of millions of numbers it holds, most of them with one look at a table and no search."""

    def __init__(self, numbers: NDArray[np.uint64]) -> None:
        # Numbers rise by one within a term, and each term starts at a power of two. An odd size keeps the terms apart.
        self._size = np.uint64(2 * len(numbers) + 3)
        self._table = np.zeros(self._size, np.uint64)
        self._table[0] = 1  # which belongs in another slot, as zero does for all the rest
        slots = self._slots(numbers)
        self._table[slots] = numbers
        self._displaced = np.sort(numbers[self._table.take(slots) != numbers])

    def lacking(self, numbers: NDArray[np.uint64]) -> NDArray[np.intp]:
        """The places of those that it does not hold."""
        places = np.flatnonzero(self._table.take(self._slots(numbers)) != numbers)
        return places[~among(numbers[places], self._displaced)]

    def _slots(self, numbers: NDArray[np.uint64]) -> NDArray[np.int64]:
        return (numbers - numbers // self._size * self._size).view(np.int64)  # numpy's `%` takes four times as long


def pack(name: str, items: Sequence[Item], plain: bool) -> tuple[ContentFile, bytes]:
    rows: list[Item] = []
    sources, outlines = dict[int, bytes](), list[int]()
    for item in items:
        rows.append(item)
        if item.head.kind is Kind.ARTIFACT and item.body and has_words(item):
            sources[len(rows) - 1] = item.head.sources
            if artifact_detail(item.body.detail).recipe:
                outlines.append(len(rows))
                rows.append(Item(item.head, outline_of(item.body)))
    tree, index_key = KeyTree.new(len(rows)), new_key()
    frames = [
        b"" if row.body is None or key is None else _frame(_encode(row.body), key, plain)
        for row, key in zip(rows, tree.keys(), strict=True)
    ]
    heads = [row.head for row in rows]
    listed = {*sources, *outlines}
    details = {
        row: artifact_detail(item.body.detail)
        for row, item in enumerate(rows)
        if item.body and item.head.kind is Kind.ARTIFACT
    }
    people = [details[row].namesakes if row in details else head.subjects for row, head in enumerate(heads)]
    index = Index(
        keys=b"".join([head.key for head in heads]),
        unused=b"",
        numbers=_packed([head.number for head in heads]),
        frame_ends=_packed(len(_FORMAT) + np.cumsum([len(frame) for frame in frames])),
        subject_ends=_packed(np.cumsum([len(its) // DIGEST_BYTES for its in people])),
        subjects=b"".join(people),
        sources=sources,
        outlines=outlines,
        deleted=[row for row, head in enumerate(heads) if head.deleted],
        other_sources={row: head.sources for row, head in enumerate(heads) if head.sources and row not in listed},
        superseded={row: detail.superseded_at for row, detail in details.items() if detail.superseded_at},
    )
    heads, index = [replace(head, subjects=b"") for head in heads], _with_masks_flipped(index, tree)
    sealed_heads, sealed_index = seal(index_key, f"heads of {name}", heads), seal(index_key, name, index)
    data = b"".join([_FORMAT, *frames, *[sealed_heads, sealed_index] * 2])
    size = len(data) - len(sealed_heads) - len(sealed_index)
    index_at, bodies = size - len(sealed_index), sum(item.body is not None for item in items)
    heads_at, artifacts = index_at - len(sealed_heads), heads[0].kind is Kind.ARTIFACT
    return ContentFile(name, plain, artifacts, bodies, heads_at, index_at, size, index_key, tree, True), data


async def read(store: ObjectStore, file: ContentFile) -> bytes:
    with contextlib.suppress(ArchiveError):  # a range has no tag, which a folder would have to work out
        return await store.get_range(file.name, 0, file.size + file.copies[-1])
    if (stored := await store.get(file.name)) is None:
        raise Damaged(file.name, "missing")
    return stored.data


async def read_index(store: ObjectStore, file: ContentFile) -> Index:
    with contextlib.suppress(ArchiveError):
        sealed = await store.get_range(file.name, file.index_at, file.size)
        return _with_masks_flipped(unseal(file.index_key, file.name, sealed, Index), file.tree)
    return _index(file, await read(store, file))[0]


async def read_heads(store: ObjectStore, file: ContentFile) -> list[Head]:
    index = await read_index(store, file)
    with contextlib.suppress(ArchiveError):
        sealed = await store.get_range(file.name, file.heads_at, file.index_at)
        return _with_subjects(file, unseal(file.index_key, f"heads of {file.name}", sealed, list[Head]), index)
    return _heads(file, await read(store, file), index)[0]


def zeroed(data: bytes, index: Index, rows: NDArray[np.bool_]) -> bytes:
    """A plain file without the frames of these rows."""
    changed, (starts, ends) = bytearray(data), index.frames()
    for start, end in zip(starts[rows].tolist(), ends[rows].tolist(), strict=True):
        if not is_blank(data[start:end]):
            changed[start:end] = _ERASED.rjust(end - start, b"\0")
    return bytes(changed)


def is_blank(frame: bytes) -> bool:
    """Earlier releases' purges left no mark."""
    return frame.lstrip(b"\0") in (b"", _ERASED)


def inspect(file: ContentFile, data: bytes) -> Inspection:
    """Authenticates every byte that a restore would use, and decodes no item."""
    index, sound_index = _index(file, data)
    heads, sound_heads = _heads(file, data, index)
    starts, ends = (bounds.tolist() for bounds in index.frames())
    damaged = np.zeros(file.tree.rows, np.bool_)
    for row, key in enumerate(file.tree.keys()):
        if key and starts[row] < ends[row]:
            damaged[row] = _open(data[starts[row] : ends[row]], key, file) is None
    proper = data[: file.heads_at] + (sound_heads + sound_index) * len(file.copies)
    if file.plain:  # an old copy has the frames that purges have zeroed since
        proper = zeroed(proper, index, ~file.tree.held())
    return Inspection(heads, index, damaged, None if data == proper else proper)


def unpack(file: ContentFile, data: bytes, wanted: NDArray[np.bool_]) -> Iterator[Item | None]:
    """The items of the wanted rows, and None for each that is damaged.

    Of an erased one comes its outline if that is left, or else its purged head, with a placeholder outline if it
    awaits a lost post. A damaged one's outline comes too.
    """
    heads = _heads(file, data, index := _index(file, data)[0])[0]
    starts, ends = (bounds.tolist() for bounds in index.frames())
    keys, outlines = file.tree.keys(), set(index.outlines)

    def body(row: int) -> bytes | None:
        return _open(data[starts[row] : ends[row]], key, file) if (key := keys[row]) else b""

    for row in np.flatnonzero(wanted).tolist():
        if row in outlines:
            continue
        if starts[row] == ends[row]:
            yield Item(heads[row], None)
        elif whole := body(row):
            yield Item(heads[row], _decode_body(whole))
        else:
            if whole is None:
                yield None
            if outline := next(filter(None, map(body, takewhile(outlines.__contains__, count(row + 1)))), None):
                yield to_rebuild(heads[row], _decode_body(outline))
            elif whole is not None:
                post = index.superseded.get(row)
                yield Item(stub_of(heads[row]).head, placeholder_outline(post) if post else None)
            elif heads[row].sources:
                yield lineage_only(heads[row])


def stub_of(head: Head) -> Item:
    """Of a row without a key. An artifact's may have gone with a later version, so its children may live on."""
    sources = for_stub(head.sources, is_erased=False) if head.sources else b""
    return Item(replace(head, subjects=b"", sources=sources, job="", purged=True), None)


def lineage_only(artifact: Head) -> Item:
    """What the children of a lost artifact need of it. It has no seqno, so any copy of the artifact outranks it."""
    return stub_of(replace(artifact, seqno=0, deleted=True))


def to_rebuild(head: Head, body: Body) -> Item:
    """An artifact with a recipe, as a job that holds no content."""
    return Item(replace(head, purged=True, job=artifact_detail(body.detail).recipe), outline_of(body))


def _heads(file: ContentFile, data: bytes, index: Index) -> tuple[list[Head], bytes]:
    heads, sealed = _either(file, data, f"heads of {file.name}", file.heads_at, file.index_at, list[Head])
    return _with_subjects(file, heads, index), sealed


def _index(file: ContentFile, data: bytes) -> tuple[Index, bytes]:
    index, sealed = _either(file, data, file.name, file.index_at, file.size, Index)
    return _with_masks_flipped(index, file.tree), sealed


def _with_masks_flipped(index: Index, tree: KeyTree) -> Index:
    """Masks the subjects, or unmasks them."""
    if not (tree.salt and index.subjects):
        return index
    rows = np.arange(tree.rows).repeat(index.subject_counts())
    subjects = tree.masks(rows)
    subjects ^= column(index.subjects).reshape(-1, 2)
    subjects[np.flatnonzero(~tree.held()[rows])] = 0
    return replace(index, subjects=subjects.tobytes())


def _with_subjects(file: ContentFile, heads: list[Head], index: Index) -> list[Head]:
    """A head whose subjects have gone with its key is that of a stub."""
    if file.artifacts or not (file.is_masked and index.subjects):
        return heads
    subjects, ends = index.subjects, (column(index.subject_ends) * DIGEST_BYTES).tolist()
    return [
        head if start == end else replace(head, subjects=subjects[start:end]) if is_held else replace(head, purged=True)
        for head, is_held, start, end in zip(heads, file.tree.held().tolist(), [0, *ends], ends, strict=False)
    ]


def _either(file: ContentFile, data: bytes, name: str, start: int, end: int, kind: type[T]) -> tuple[T, bytes]:
    """The first sound copy, opened and as it is stored."""
    for offset in file.copies:
        with contextlib.suppress(ArchiveError):
            return unseal(file.index_key, name, sealed := data[start + offset : end + offset], kind), sealed
    raise Damaged(file.name)


def _frame(body: bytes, key: bytes, plain: bool) -> bytes:
    return body + _checksum(body) if plain else AESGCM(key).encrypt(_NONCE, body, None)


def _open(frame: bytes, key: bytes, file: ContentFile) -> bytes | None:
    """None if it is damaged. Empty if it is erased, as a crash can leave one whose key the purge had not yet taken."""
    if file.plain:
        body = frame[:-_CHECKSUM_BYTES]
        if frame.lstrip(b"\0") == _ERASED:
            return b""
        return body if body and frame[-_CHECKSUM_BYTES:] == _checksum(body) else None
    try:
        return AESGCM(key).decrypt(_NONCE, frame, None)
    except InvalidTag:
        return None


def _checksum(body: bytes) -> bytes:
    return zlib.crc32(body).to_bytes(_CHECKSUM_BYTES, "little")


def _packed(values: Any) -> bytes:
    return np.asarray(values, "<u8").tobytes()
