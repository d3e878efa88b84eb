"""Seals records to a public key, so that whoever writes them need not be able to read them."""

import contextlib
import hmac
from typing import TypeVar

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from efface.bundle.sealing import new_key, seal, unseal
from efface.bundle.stores.objects import ArchiveError

T = TypeVar("T")

_PUBLIC_BYTES = 32


class Envelope:
    """One key exchange serves all its records. They begin with the public half of the pair made for that."""

    def __init__(self, recipient: bytes, also: bytes = b"") -> None:
        """`also` is a second key, without which nothing opens."""
        own = X25519PrivateKey.from_private_bytes(new_key())
        self.recipient, self._start = recipient, own.public_key().public_bytes_raw()
        self._key = _agreed(also, own, recipient)

    def seal(self, name: str, record: object) -> bytes:
        return self._start + seal(self._key, name, record)


def open_envelope(secret: bytes, name: str, sealed: bytes, kind: type[T], also: bytes = b"") -> T | None:
    """None if it is damaged, or for another key."""
    with contextlib.suppress(ArchiveError, ValueError):
        key = _agreed(also, X25519PrivateKey.from_private_bytes(secret), sealed[:_PUBLIC_BYTES])
        return unseal(key, name, sealed[_PUBLIC_BYTES:], kind)
    return None


def _agreed(also: bytes, private: X25519PrivateKey, public: bytes) -> bytes:
    return hmac.digest(also, private.exchange(X25519PublicKey.from_public_bytes(public)), "sha256")


def public_key_of(secret: bytes) -> bytes:
    return X25519PrivateKey.from_private_bytes(secret).public_key().public_bytes_raw()
