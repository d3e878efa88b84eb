"""Seals a block with AES-GCM, or with a checksum alone when encryption is off. A changed block never opens."""

import hmac
import os
import threading
from collections.abc import Callable, Iterator
from itertools import count, repeat
from typing import NamedTuple
from zlib import crc32

import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import ciphers
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from numpy.typing import NDArray

from efface.engine.heads import Rows

NONCE_BYTES = 12
_NONCE = np.dtype([("high", ">u4"), ("low", ">u8")])

Offsets = NDArray[np.int64]


class Messages(NamedTuple):
    """Many short strings of bytes, as ranges of one."""

    data: bytes | bytearray
    starts: NDArray[np.uint32]
    sizes: NDArray[np.uint32]

    @classmethod
    def of(cls, each: list[bytes]) -> "Messages":
        return cls.end_to_end(b"".join(each), np.fromiter(map(len, each), np.uint32, len(each)))

    @classmethod
    def end_to_end(cls, data: bytes, sizes: NDArray[np.uint32]) -> "Messages":
        if len(data) >> 32 or sizes.sum(dtype=np.uint64) != len(data):
            raise ValueError("the sizes of some messages do not add up to their bytes")
        return cls(data, sizes.cumsum(dtype=np.uint32) - sizes, sizes)

    def take(self, places: Rows) -> "Messages":
        return Messages(self.data, self.starts.take(places), self.sizes.take(places))

    def each(self) -> Iterator[bytes]:
        ends = self.starts + self.sizes
        return map(bytes(self.data).__getitem__, map(slice, self.starts.tolist(), ends.tolist()))


def at_any_byte(data: bytes | bytearray, size: int) -> NDArray[np.void]:
    """Its item `n` is the `size` bytes from byte `n` on, so that many nonces can be picked at once."""
    return np.ndarray(max(0, len(data) - size + 1), (np.void, size), data, strides=1)


class _Checksummed:
    """AESGCM's interface over plain bytes."""

    def encrypt(self, nonce: bytes, data: bytes, _: None) -> bytes:
        return data + crc32(data, crc32(nonce)).to_bytes(4, "little")

    def decrypt(self, nonce: bytes, data: bytes, _: None) -> bytes:
        plain = data[:-4]
        if crc32(plain, crc32(nonce)).to_bytes(4, "little") != data[-4:]:
            raise InvalidTag
        return plain


class DigestCipher(threading.local):
    """AES as a bare permutation of 16-byte digests, so that a slot keeps its size and a table opens in one call.

    It shows only which inputs are equal, and it has no nonce that an old disk could repeat. Each thread has its own
    contexts, which cannot be shared.
    """

    def __init__(self, key: bytes) -> None:
        aes = ciphers.Cipher(ciphers.algorithms.AES(key), ciphers.modes.ECB())
        self.seal, self.open = aes.encryptor().update, aes.decryptor().update


class Cipher:
    """`key` is 32 bytes, or None to leave content readable. Only a simulation passes `entropy`."""

    def __init__(self, key: bytes | None, entropy: Callable[[int], bytes] = os.urandom) -> None:
        scheme = _Checksummed() if key is None else AESGCM(key)
        # Bound methods, not wrappers: a search opens a block for every hit.
        self.seal: Callable[[bytes, bytes, None], bytes] = scheme.encrypt
        self.open: Callable[[bytes, bytes, None], bytes] = scheme.decrypt  # raises InvalidTag
        self.digests = DigestCipher(hmac.digest(key, b"efface-slot-key-v1", "sha256")) if key else None
        self.entropy, self.tag_bytes = entropy, 4 if key is None else 16  # what sealing adds
        # Tells a wrong key from damage, which would be shredded.
        self.fingerprint = bytes(8) if key is None else hmac.digest(key, b"efface-shelf-key-v1", "sha256")[:8]

    def open_all(self, data: bytes, starts: Offsets, ends: Offsets) -> Messages:
        """Each of these ranges is a nonce and what was sealed with it. The message is empty for each that is bad."""
        sizes = ends - starts - (NONCE_BYTES + self.tag_bytes)
        if len(starts) and (sizes.min() < 0 or starts.min() < 0 or ends.max() > len(data)):
            raise ValueError("a range is too short to be sealed, or lies outside the data")
        nonces = at_any_byte(data, NONCE_BYTES)[starts].tolist()
        boxes = map(data.__getitem__, map(slice, (starts + NONCE_BYTES).tolist(), ends.tolist()))
        opening, opened = map(self.open, nonces, boxes, repeat(None)), list[bytes]()
        while True:
            try:
                opened.extend(opening)
                return Messages.of(opened)
            except InvalidTag:
                opened.append(b"")

    def seal_all(self, messages: Messages, data: bytearray, starts: Offsets) -> None:
        """Writes a new nonce and each sealed message to `data`, from these offsets."""
        count, ends = len(starts), starts + messages.sizes + (NONCE_BYTES + self.tag_bytes)
        if count and (starts.min() < 0 or ends.max() > len(data)):
            raise ValueError("a sealed message would lie outside the data")
        nonces, first = np.empty(count, _NONCE), int.from_bytes(next(self.nonces()))
        nonces["low"] = lows = np.arange(count, dtype=np.uint64) + np.uint64(first % (1 << 64))
        nonces["high"] = (first >> 64) + (lows < lows[:1])
        at_any_byte(data, NONCE_BYTES)[starts] = packed = nonces.view((np.void, NONCE_BYTES))
        sealed = map(self.seal, packed.tolist(), messages.each(), repeat(None))
        for start, end, box in zip((starts + NONCE_BYTES).tolist(), ends.tolist(), sealed, strict=True):
            data[start:end] = box

    def nonces(self) -> Iterator[bytes]:
        """Counts up from a fresh random point. Nothing stored feeds into it, so an old disk cannot repeat a nonce."""
        start = int.from_bytes(self.entropy(NONCE_BYTES)) >> 1
        return map(int.to_bytes, count(start), repeat(NONCE_BYTES))
