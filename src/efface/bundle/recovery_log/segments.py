"""The recovery log's objects. A segment is a series of frames, each of which holds the records of one group commit.

In a bucket a segment has one frame. In a folder the first is written whole and the rest are appended, so the last may
be torn. Its name has a mask of what it may hold, so that a reader of one shard skips most. From version 8 a bucket's
also says where its runs end, so that a reader of the control log skips all that the tail has.
"""

import contextlib
import math
import re
import secrets
import struct
import zlib
from collections.abc import Iterable, Iterator
from typing import Annotated, NamedTuple

from msgspec import Struct

from efface.base.versions import since
from efface.bundle.recovery_log.gate import FOLDER
from efface.bundle.sealing import seal, unseal
from efface.bundle.stores.objects import ArchiveError, ObjectStore
from efface.bundle.tail import Bundle

COPIES = "recovery-copies"  # of segments with shards' entries. Not under FOLDER, which may go as a whole
SHARD_BITS = 127
CONTROL = 1 << SHARD_BITS  # in a mask
TWICE_BYTES = 32 << 10  # a frame up to this size is stored twice, so that damage in one spot costs nothing

_NAME = re.compile(rf"(?:{FOLDER}|{COPIES})/([0-9a-f]{{32}})-[0-9a-f]{{16}}(?:-([0-9]+))?")
_MAGIC = b"efface-frame-1\n"
_HEAD = struct.Struct(f">{len(_MAGIC)}s16sII")  # then the key's salt, the frame's number and its length
_CHECKSUM = struct.Struct(">I")

Stamp = tuple[int, int, int]  # a generation, a term and a number, which order a shard's entries


class Entry(Struct, array_like=True, frozen=True, tag=0, gc=False):
    """Of a shard. Its primary has sealed it under a key that only the recovery manifest has."""

    shard: int
    generation: int
    term: int
    number: int
    sealed: bytes

    @property
    def stamp(self) -> Stamp:
        return self.generation, self.term, self.number

    @property
    def size(self) -> int:
        return len(self.sealed)

    @property
    def mask(self) -> int:
        return mask_of(self.shard)


class Run(Struct, array_like=True, frozen=True, tag=1, gc=False):
    """Consecutive entries of the control log."""

    origin: str
    generation: int
    after: int  # the bundle held the log through this position already
    previous: bytes  # the link there
    entries: list[bytes]
    is_mirrored: Annotated[bool, since(8)] = False  # then it may be the mirror, and not the bundle, that held so much

    @property
    def last(self) -> int:
        return self.after + len(self.entries)

    @property
    def size(self) -> int:
        return sum(map(len, self.entries))

    @property
    def mask(self) -> int:
        return CONTROL


Record = Entry | Run


class Opened(NamedTuple):
    records: list[Record]
    is_whole: bool  # no frame is damaged


def mask_of(shard: int) -> int:
    return 1 << shard % SHARD_BITS


def mask_of_all(shards: Iterable[int]) -> int:
    return sum(set(map(mask_of, shards)))


def new_name(mask: int, last: int = 0) -> str:
    """`last` is a position that none of its runs will ever pass, if one is known."""
    return f"{FOLDER}/{mask:032x}-{secrets.token_hex(8)}" + (f"-{last}" if last else "")


def _parsed(name: str) -> re.Match[str]:
    parts = _NAME.fullmatch(name)
    assert parts, f"{name} is no segment's name"
    return parts


def mask_in(name: str) -> int:
    return int(_parsed(name)[1], 16)


def last_in(name: str) -> float:
    return int(last) if (last := _parsed(name)[2]) else math.inf


def copy_of(name: str) -> str:
    return COPIES + name.removeprefix(FOLDER)


def own(names: Iterable[str], mask: int = 0) -> list[str]:
    """The segments among them. With a mask, only those that may hold any of that."""
    found = filter(None, map(_NAME.fullmatch, names))
    return sorted(name[0] for name in found if not mask or int(name[1], 16) & mask)


async def names_in(store: ObjectStore, mask: int = 0) -> list[str]:
    folders = (FOLDER,) if mask == CONTROL else (FOLDER, COPIES)
    return own([name for folder in folders for name in await store.names(folder)], mask)


def frame(bundle: Bundle, number: int, records: list[Record]) -> bytes:
    """A large one is followed only by a second head, so that damage to the first is not taken for a torn end."""
    salt = secrets.token_bytes(16)
    sealed = seal(bundle.key(salt), FOLDER, records)
    first = _head(salt, number, len(sealed)) + sealed
    return first + (first if len(sealed) <= TWICE_BYTES else _head(salt, number, 0))


def _head(salt: bytes, number: int, length: int) -> bytes:
    head = _HEAD.pack(_MAGIC, salt, number, length)
    return head + _CHECKSUM.pack(zlib.crc32(head))


Frame = tuple[int, list[Record] | None]  # its number, and its records unless this copy of it has not opened


def frames_in(bundle: Bundle, data: bytes) -> Iterator[Frame]:
    opened, at = set[int](), 0
    while 0 <= (at := data.find(_MAGIC, at)) <= len(data) - _HEAD.size - _CHECKSUM.size:
        head, start = data[at : at + _HEAD.size], at + _HEAD.size + _CHECKSUM.size
        _, salt, number, length = _HEAD.unpack(head)
        at += 1
        if data[start - _CHECKSUM.size : start] == _CHECKSUM.pack(zlib.crc32(head)) and start + length <= len(data):
            records, at = None, start + length
            if number not in opened:
                with contextlib.suppress(ArchiveError):
                    records = unseal(bundle.key(salt), FOLDER, data[start:at], list[Record])
                    opened.add(number)
                yield number, records


def joined(frames: list[Frame]) -> Opened:
    opened = {number: records for number, records in frames if records is not None}
    last = max((number for number, _ in frames), default=0)
    return Opened([record for number in sorted(opened) for record in opened[number]], len(opened) > last)


def contents_of(bundle: Bundle, data: bytes) -> Opened:
    return joined(list(frames_in(bundle, data)))


def entries_in(bundle: Bundle, data: bytes) -> list[Entry]:
    return [record for record in contents_of(bundle, data).records if isinstance(record, Entry)]
