"""Where things lie in a segment file: a header, a table of 64-byte slots, index frames, then frames.

docs/internals/formats.md has the fields.

A slot is an item's head and the range of its frame. Slots have one size and never cross a sector, so a bad one hides no
other, a power loss never tears one, and a whole table can be judged as an array. Every byte after the table that no
slot claims is zero.

A slot's two digests are sealed under the node's key, so a revoked disk pairs no person with a record. Its checksum is
of the sealed form, or it would confirm a guess. Each slot says whether it is sealed, which those of version 1 are not.
"""

import errno
import re
from functools import cache
from itertools import repeat
from struct import Struct
from typing import NamedTuple
from zlib import crc32

import numpy as np
from numpy.typing import NDArray

from efface.base.digests import DIGEST_BYTES
from efface.base.errors import LaterFormat
from efface.base.items import Head
from efface.engine import heads
from efface.engine.heads import KEY, Heads, Mask
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.errors import Unreadable

FORMAT_VERSION = 3
SLOT_BYTES = 64
DIGESTS_A_SLOT = SLOT_BYTES // DIGEST_BYTES
OFFSET_BITS = 29
MAX_FILE_BYTES = 1 << OFFSET_BITS
MAX_SUBJECTS = 0xFFFF
_FEW_SUBJECTS = 32  # are packed sooner without numpy

# A segment's id is a rising serial and the logarithm of its table's length, so a bad header loses nothing.
_CAPACITY_BITS = 4
SERIAL_BITS = 26
_NAME = re.compile(r"([0-3][0-9a-f]{7})\.(seg|end)")

# Besides the item kinds, a slot's kind can be one of these.
INDEX_FRAME = 0xFD  # its number is the count of its record's chunks, and it has no digests
MORE_SUBJECTS = 0xFE
SHREDDED = 0xFF
PURGED, HAS_BODY, SEALED, DELETED = 1, 2, 4, 8
IN_SLOT = 16  # a stub with no frame: its offset and length are one number, its chunks << VERSION_BITS | its version
VERSION_BITS = 48
INDEXED = 32  # one more slot follows the item's others. It names an index frame, unless that was bad and is shredded

_KIND_AT, _FLAGS_AT = 58, 59
_SEALED_FLAGS = bytes(flags for flags in range(256) if flags & SEALED)
_MAGIC = b"effaceSG"
_HEADER = Struct("<8sII8sI32s")  # magic, version, synced slots, key fingerprint, room for index frames, search rule
SLOT = Struct("<16s16sQQIIHBB")  # followed by its checksum
SLOT_FIELDS = np.dtype(
    [
        *[("key", "<u8", 2), ("subject", "<u8", 2), ("number", "<u8"), ("seqno", "<u8"), ("offset", "<u4")],
        *[("length", "<u4"), ("subjects", "<u2"), ("kind", "u1"), ("flags", "u1"), ("checksum", "<u4")],
    ]
)

# The CRC-32 of any bytes followed by their own CRC-32. Starting each slot's checksum from it lets one call check
# any number of slots laid end to end.
_RESIDUE = 0x2144DF1C


class Version(NamedTuple):
    """An item where it lies, whether or not it has been replaced."""

    key: bytes
    seqno: int
    place: tuple[int, int, int, int, int]


class Extent(NamedTuple):
    """How much of a segment store had been written at some moment: all before this segment, and this much of it."""

    serial: int
    slots: int
    end: int
    items: int  # how many were live in all
    index_room: tuple[int, int] = (0, 0)  # the range before its first frame that later index frames may fill


Slots = NDArray[np.void]  # of SLOT_FIELDS


def with_checksum(fields: bytes) -> bytes:
    return fields + crc32(fields, _RESIDUE).to_bytes(4, "little")


EMPTY_SLOT = bytes(SLOT_BYTES)
SHREDDED_SLOT = with_checksum(SLOT.pack(b"", b"", 0, 0, 0, 0, 0, SHREDDED, 0))


def is_sound(slots: bytes) -> bool:
    """Whether all of these whole slots have the right checksum."""
    return crc32(slots, _RESIDUE) == _RESIDUE and not len(slots) % SLOT_BYTES


def sound_slots(table: bytes) -> NDArray[np.bool_]:
    """`is_sound` for each slot."""
    if is_sound(table):
        return np.ones(len(table) // SLOT_BYTES, bool)
    return np.array([is_sound(table[at : at + SLOT_BYTES]) for at in range(0, len(table), SLOT_BYTES)])


def corrected(slot: bytes) -> bytes | None:
    """The sound slot that differs from this one in at most one byte, if there is one."""
    error = _errors().get(crc32(slot, _RESIDUE) ^ _RESIDUE)
    return None if error is None else (int.from_bytes(slot) ^ error).to_bytes(SLOT_BYTES)


@cache
def _errors() -> dict[int, int]:
    """Each change to one byte of a slot, by what it does to the checksum. A CRC is linear, and no two do the same."""
    errors = (byte << 8 * at for at in range(SLOT_BYTES) for byte in range(256))
    return {crc32(error.to_bytes(SLOT_BYTES)) ^ crc32(EMPTY_SLOT): error for error in errors}


def slots_needed(subjects: int) -> int:
    """Without the slot of an index frame."""
    return 1 + subjects // 2


def slot_counts(firsts: Slots) -> NDArray[np.intp]:
    """How many slots each item has, from its first."""
    counts: NDArray[np.intp] = 1 + firsts["subjects"].astype(np.intp) // 2 + (firsts["flags"] & INDEXED != 0)
    return counts


def pack_index_slot(chunks: int, offset: int, length: int) -> bytes:
    return with_checksum(SLOT.pack(b"", b"", chunks, 0, offset, length, 0, INDEX_FRAME, 0))


def index_ranges(slots: bytes) -> list[tuple[int, int]]:
    """The start and end of each index frame that a sound one of these slots names."""
    kinds, ranges, slot = slots[_KIND_AT::SLOT_BYTES], [], -1
    while (slot := kinds.find(INDEX_FRAME, slot + 1)) >= 0:
        if is_sound(own := slots[slot * SLOT_BYTES : (slot + 1) * SLOT_BYTES]):
            offset, length = SLOT.unpack_from(own)[4:6]
            ranges.append((offset, offset + length))
    return ranges


def pack_slots(head: Head, flags: int, offset: int, length: int, cipher: Cipher) -> bytes:
    """An item's slot, which holds its first subject, and one more slot for each further two."""
    subjects = head.subjects
    count = len(subjects) // DIGEST_BYTES
    flags |= head.purged * PURGED | head.deleted * DELETED
    first = SLOT.pack(head.key, subjects, head.number, head.seqno, offset, length, count, head.kind, flags)
    if count < 2:
        return _finished(first, cipher)
    if count > _FEW_SUBJECTS:
        slots, rest = np.zeros(count // 2, SLOT_FIELDS), subjects[DIGEST_BYTES:].ljust(count // 2 * 32, b"\0")
        slots.view("V32")[::2], slots["kind"] = np.frombuffer(rest, "V32"), MORE_SUBJECTS
        return _finished(first, cipher) + pack_table(slots, cipher)
    pairs = ((subjects[at : at + 16], subjects[at + 16 : at + 32]) for at in range(16, len(subjects), 32))
    more = (SLOT.pack(*pair, 0, 0, 0, 0, 0, MORE_SUBJECTS, 0) for pair in pairs)
    return b"".join(_finished(fields, cipher) for fields in (first, *more))


def further_subjects(slots: bytes, count: int) -> bytes | None:
    """From the opened slots of an item with so many subjects, all but the first. None if a slot is missing."""
    if slots[SLOT_BYTES + _KIND_AT :: SLOT_BYTES] != bytes([MORE_SUBJECTS]) * (slots_needed(count) - 1):
        return None
    pairs = [slots[at : at + 2 * DIGEST_BYTES] for at in range(SLOT_BYTES, len(slots), SLOT_BYTES)]
    return b"".join(pairs)[: (count - 1) * DIGEST_BYTES]


def fit_in_slots(stubs: Heads) -> Mask:
    """Of records and remote records."""
    fields = stubs.fields
    fits: Mask = (
        fields["version"] >> VERSION_BITS | fields["chunks"] >> 64 - VERSION_BITS | fields["subjects"] >> 1
    ) == 0
    return fits


def pack_stubs(stubs: Heads, cipher: Cipher) -> bytes:
    """A slot for each, which needs no frame."""
    fields, slots = stubs.fields, np.zeros(len(stubs), SLOT_FIELDS)
    digests = slots.view(KEY).reshape(-1, DIGESTS_A_SLOT)
    digests[:, 0], digests[fields["subjects"] != 0, 1] = stubs.keys, stubs.subjects
    for name in "number", "seqno", "subjects", "kind":
        slots[name] = fields[name]
    both = fields["chunks"].astype(np.uint64) << VERSION_BITS | fields["version"]
    slots["offset"], slots["length"] = both, both >> 32
    slots["flags"] = np.where(fields["flags"] & heads.DELETED, IN_SLOT | PURGED | DELETED, IN_SLOT | PURGED)
    return pack_table(slots, cipher)


def ranges_of(slots: NDArray[np.void]) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """The start and end of what each slot claims. A stub with no frame has an empty range at 0."""
    claims = slots["flags"] & IN_SLOT == 0
    starts = slots["offset"].astype(np.int64) * claims
    return starts, starts + slots["length"] * claims


def pack_table(slots: Slots, cipher: Cipher) -> bytes:
    """Seals these opened slots in place, and returns them with their checksums."""
    if cipher.digests:
        naming, words = has_digests(slots["kind"]), slots.view(np.uint64).reshape(-1, SLOT_BYTES // 8)
        digests = words[naming, :4]
        digests[:, 2:] ^= digests[:, :2]
        words[naming, :4] = np.frombuffer(cipher.digests.seal(digests.tobytes()), np.uint64).reshape(-1, 4)
        slots["flags"][naming] |= SEALED
    fields = np.ndarray(len(slots), (np.void, SLOT.size), slots, strides=(SLOT_BYTES,)).tolist()
    slots["checksum"] = list(map(crc32, fields, repeat(_RESIDUE)))
    return slots.tobytes()


def _finished(fields: bytes, cipher: Cipher) -> bytes:
    if cipher.digests:
        fields = cipher.digests.seal(_mixed(fields)) + fields[32:_FLAGS_AT] + bytes([fields[_FLAGS_AT] | SEALED])
    return with_checksum(fields)


def _mixed(fields: bytes) -> bytes:
    """The first digest, and the two combined, so that one person's records look unrelated. It is its own inverse."""
    return fields[:16] + (int.from_bytes(fields[:16]) ^ int.from_bytes(fields[16:32])).to_bytes(16)


def opened(slots: bytes, cipher: Cipher) -> bytes:
    """These whole slots with their digests readable. Their checksums then mean nothing."""
    if not cipher.digests:
        return slots
    if len(slots) == SLOT_BYTES:
        return _mixed(cipher.digests.open(slots[:32])) + slots[32:] if slots[_FLAGS_AT] & SEALED else slots
    table = np.frombuffer(slots, np.uint64).reshape(-1, SLOT_BYTES // 8).copy()
    sealed, pairs = (np.frombuffer(slots, SLOT_FIELDS)["flags"] & SEALED).nonzero()[0], table.view("V32")[:, 0]
    digests = np.frombuffer(cipher.digests.open(pairs[sealed].tobytes()), np.uint64).reshape(-1, 4).copy()
    digests[:, 2] ^= digests[:, 0]
    digests[:, 3] ^= digests[:, 1]
    pairs[sealed] = digests.view("V32")[:, 0]
    return table.tobytes()


def has_digests(kinds: NDArray[np.uint8]) -> NDArray[np.bool_]:
    has: NDArray[np.bool_] = (kinds != SHREDDED) & (kinds != INDEX_FRAME)
    return has


def unsealed_slots(table: bytes, cipher: Cipher) -> list[int]:
    """The sound slots that show their digests, though there is a key."""
    if not table[_FLAGS_AT::SLOT_BYTES].translate(None, _SEALED_FLAGS):
        return []
    fields = np.frombuffer(table, SLOT_FIELDS)
    places = np.flatnonzero((fields["flags"] & SEALED == 0) & has_digests(fields["kind"])) if cipher.digests else ()
    return [slot for slot in map(int, places) if is_sound(table[slot * SLOT_BYTES : (slot + 1) * SLOT_BYTES])]


def with_all_sealed(table: bytes, cipher: Cipher) -> bytes:
    sealed = bytearray(table)
    for at in (slot * SLOT_BYTES for slot in unsealed_slots(table, cipher)):
        sealed[at : at + SLOT_BYTES] = _finished(table[at : at + SLOT.size], cipher)
    return bytes(sealed)


def slot_offset(slot: int) -> int:
    return (1 + slot) * SLOT_BYTES


def pack_header(cipher: Cipher, synced_slots: int, index_room: int = 0, search_rule: bytes = b"") -> bytes:
    return with_checksum(
        _HEADER.pack(_MAGIC, FORMAT_VERSION, synced_slots, cipher.fingerprint, index_room, search_rule)
    )


def index_fields_in(header: bytes) -> tuple[int, bytes]:
    """How many bytes after the table are kept for index frames, and the search rule. Neither, if the header is bad."""
    if not header.startswith(_MAGIC) or not is_sound(header):
        return 0, b""
    *_, index_room, search_rule = _HEADER.unpack_from(header)
    return min(index_room, MAX_FILE_BYTES), search_rule


def unpack_header(header: bytes, cipher: Cipher, path: str) -> int | None:
    """How many slots are known to have been synced, or None if the header is bad."""
    if not header.startswith(_MAGIC) or not is_sound(header):
        return None
    _, version, synced_slots, fingerprint, *_ = _HEADER.unpack_from(header)
    if not 1 <= version <= FORMAT_VERSION:
        raise Unreadable(str(LaterFormat(path, version)))
    if fingerprint != cipher.fingerprint:
        raise Unreadable(f"{path} was written with another key, or another value of the `encrypt` setting")
    return int(synced_slots)


def segment_id(serial: int, slots: int) -> int:
    if serial >> SERIAL_BITS:
        raise OSError(errno.EOVERFLOW, "this slice has used up its file names")
    return serial << _CAPACITY_BITS | (slots - 1).bit_length()


def serial_of(segment: int) -> int:
    return segment >> _CAPACITY_BITS


def capacity_of(segment: int) -> int:
    return 1 << (segment & (1 << _CAPACITY_BITS) - 1)


def segment_name(segment: int) -> str:
    return f"{segment:08x}.seg"


def end_name(serial: int) -> str:
    """The name of an empty file which says that all segments before this serial are destroyed."""
    return f"{segment_id(serial, 1):08x}.end"


def sort_names(names: list[str]) -> tuple[list[int], list[str], int]:
    """A folder's segments, oldest first; its other names, in the order to delete them; the last serial in use."""
    found = [(int(match[1], 16), match[2]) for match in map(_NAME.fullmatch, names) if match]
    floor = max((number for number, suffix in found if suffix == "end"), default=0)
    segments = sorted(number for number, suffix in found if suffix == "seg" and number >= floor)
    strays = sorted(set(names) - set(map(segment_name, segments)))
    return segments, strays, serial_of(max(found)[0]) if found else 0
