"""The encodings and reverse indexes that lost to efface.engine.lineage; see journal/lineage-encoding.md.

pip install pyroaring; python -m experiments.lineage_rivals [RECORDS ...]
"""

import ctypes
import struct
from collections.abc import Sequence

import numpy as np
from pyroaring import BitMap64

from efface.engine.lineage.ancestry import Ancestry
from efface.engine.lineage.encoding import Numbers, decode, encode
from experiments.lineage import measure_ancestry, measure_encoding, sizes, summaries

SHIFTS = np.arange(0, 64, 7, dtype=np.uint64)


def varint_encode(numbers: Numbers) -> bytes:
    groups = np.diff(np.sort(numbers), prepend=np.uint64(0))[:, None] >> SHIFTS
    used = groups != 0
    used[:, 0] = True
    packed = groups.astype(np.uint8) & 127
    packed[:, :-1] |= used[:, 1:].view(np.uint8) << 7
    return packed[used].tobytes()


def varint_decode(encoded: bytes) -> Numbers:
    raw = np.frombuffer(encoded, np.uint8)
    ends = np.flatnonzero(raw < 128) + 1
    starts = np.append(0, ends[:-1])
    shifts = SHIFTS[np.arange(len(raw)) - starts.repeat(ends - starts)]
    return ((raw & 127).astype(np.uint64) << shifts).cumsum()[ends - 1]


def elias_fano_encode(numbers: Numbers) -> bytes:
    """Over one range. Numbers of several terms would need one such list for each."""
    ordered = np.sort(numbers)
    values = ordered - ordered[0]
    bits = max(0, (int(values[-1]) // len(values)).bit_length() - 1)
    low = np.unpackbits(values.view(np.uint8).reshape(-1, 8), axis=1, count=bits, bitorder="little")
    ones = (values >> bits).astype(np.int64) + np.arange(len(values))
    high = np.zeros(ones[-1] + 1, np.uint8)
    high[ones] = 1
    return struct.pack("<QIB", ordered[0], len(values), bits) + np.packbits(np.append(low, high)).tobytes()


def elias_fano_decode(encoded: bytes) -> Numbers:
    first, count, bits = struct.unpack_from("<QIB", encoded)
    stream = np.unpackbits(np.frombuffer(encoded, np.uint8, offset=13))
    low = stream[: count * bits].reshape(count, bits) @ (1 << np.arange(bits))
    high = np.flatnonzero(stream[count * bits :].view(bool)) - np.arange(count)
    return (high << bits | low).astype(np.uint64) + first


def to_roaring(numbers: Numbers) -> BitMap64:
    return BitMap64(numbers.tolist())


def roaring_decode(encoded: bytes) -> Numbers:
    return np.asarray(BitMap64.deserialize(encoded).to_array())


class _Heap(ctypes.Structure):
    _fields_ = tuple((f"field{index}", ctypes.c_size_t) for index in range(10))


def heap_bytes() -> int:
    """What glibc's malloc has handed out. Roaring's own statistics leave out its containers' overhead."""
    mallinfo = ctypes.CDLL(None).mallinfo2
    mallinfo.restype = _Heap
    info = mallinfo()
    return info.field4 + info.field7


class RoaringScan:
    """A bitmap for each artifact; a question is put to all of them."""

    def __init__(self) -> None:
        self._sets: dict[bytes, BitMap64] = {}

    def set(self, key: bytes, sources: bytes) -> None:
        self._sets[key] = to_roaring(decode(sources))

    def reached(self, numbers: Sequence[int]) -> frozenset[bytes]:
        asked = BitMap64(numbers)
        return frozenset(key for key, sources in self._sets.items() if sources.intersect(asked))

    @property
    def nbytes(self) -> int:
        before = heap_bytes()
        copies = [one.copy() for one in self._sets.values()]
        return heap_bytes() - before + len(copies)


class RoaringLinks:
    """One bitmap of (number, artifact) pairs; a question is a range for each number."""

    TAG_BITS = 17

    def __init__(self) -> None:
        self._links = BitMap64()
        self._known: dict[bytes, tuple[int, bytes]] = {}
        self._keys: list[bytes] = []

    def set(self, key: bytes, sources: bytes) -> None:
        tag, old = self._known.get(key, (len(self._keys), b""))
        self._keys[tag : tag + 1] = [key]
        for link in (decode(old) << self.TAG_BITS | tag).tolist():
            self._links.discard(link)
        self._links.update((decode(sources) << self.TAG_BITS | tag).tolist())
        self._known[key] = tag, sources

    def reached(self, numbers: Sequence[int]) -> frozenset[bytes]:
        found = []
        for number in numbers:
            for link in self._links.iter_equal_or_larger(number << self.TAG_BITS):
                if link >> self.TAG_BITS != number:
                    break
                found.append(self._keys[link - (number << self.TAG_BITS)])
        return frozenset(found)

    @property
    def nbytes(self) -> int:
        before, copy = heap_bytes(), self._links.copy()
        return heap_bytes() - before + bool(copy)


ENCODINGS = {
    "gaps at one width": (encode, decode),
    "varint gaps": (varint_encode, varint_decode),
    "Elias-Fano": (elias_fano_encode, elias_fano_decode),
    "roaring": (lambda numbers: to_roaring(numbers).serialize(), roaring_decode),
}


def main() -> None:
    for records in sizes():
        for scattered in (True, False):
            sets = summaries(records, scattered)
            print(f"{records} records, {'scattered' if scattered else 'in runs'}", flush=True)
            for name, (pack, unpack) in ENCODINGS.items():
                if not np.array_equal(unpack(pack(sets[-1])), sets[-1]):
                    raise SystemExit(f"{name} loses numbers")
                print(f"  {name:<20}{measure_encoding(sets, records, pack, unpack)}", flush=True)
            for structure in (Ancestry, RoaringScan, RoaringLinks):
                print(f"  {structure.__name__:<20}{measure_ancestry(sets, records, structure())}", flush=True)


if __name__ == "__main__":
    main()
