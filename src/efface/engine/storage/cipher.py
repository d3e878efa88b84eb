"""Seals a block with AES-GCM, or with a checksum alone when encryption is off. A changed block never opens."""

import hmac
import os
import threading
from collections.abc import Callable, Iterator
from itertools import count, repeat
from zlib import crc32

import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import ciphers
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from numpy.typing import NDArray

NONCE_BYTES = 12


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

    def open_all(self, data: bytes, starts: NDArray[np.integer], ends: NDArray[np.integer]) -> list[bytes]:
        """Each of these ranges is a nonce and what was sealed with it. Empty for each that is bad."""
        nonces = at_any_byte(data, NONCE_BYTES)[starts].tolist()
        boxes = map(data.__getitem__, map(slice, (starts + NONCE_BYTES).tolist(), ends.tolist()))
        opening, opened = map(self.open, nonces, boxes, repeat(None)), list[bytes]()
        while True:
            try:
                opened.extend(opening)
                return opened
            except InvalidTag:
                opened.append(b"")

    def nonces(self) -> Iterator[bytes]:
        """Counts up from a fresh random point. Nothing stored feeds into it, so an old disk cannot repeat a nonce."""
        start = int.from_bytes(self.entropy(NONCE_BYTES)) >> 1
        return map(int.to_bytes, count(start), repeat(NONCE_BYTES))
