"""A *carbon*: a copy of items that a shard has changed since a snapshot, for the case that all its disks are lost.

It is two objects, which the binder lists as it does a sheet (facts.py). Its summary holds digests and numbers. Its
items open only with both the key in the binder and the snapshots' secret, which a majority must give back. Sealing
them takes only a public key, which the log has.
"""

import contextlib
import hmac

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from msgspec import Struct

from efface.base.items import Item
from efface.bundle.copies import either, twice
from efface.bundle.sealing import new_key, seal, unseal
from efface.bundle.stores.objects import ArchiveError, Stored

_PUBLIC_BYTES = 32

Items = dict[bytes, list[Item]]  # by tenant


class Summary(Struct, array_like=True, frozen=True):
    rows: dict[bytes, bytes]  # by tenant, one for each item (shard/facts/rows.py)
    through: dict[bytes, int]  # by tenant: each change up to this seqno is in a carbon, or needs none
    nbytes: int


def seal_summary(key: bytes, summary: Summary) -> bytes:
    return twice(seal(key, "summary", summary))


def open_summary(key: bytes, stored: Stored | None) -> Summary | None:
    """None if it is missing or damaged."""
    with contextlib.suppress(ArchiveError):
        return either("summary", stored.data, lambda copy: unseal(key, "summary", copy, Summary)) if stored else None
    return None


def seal_items(key: bytes, public: bytes, items: Items) -> bytes:
    """They begin with the public half of a key pair that is used once."""
    once = X25519PrivateKey.from_private_bytes(new_key())
    return once.public_key().public_bytes_raw() + seal(_agreed(key, once, public), "items", items)


def open_items(key: bytes, secret: bytes, stored: Stored | None) -> Items | None:
    """None if they are missing or damaged."""
    if stored:
        with contextlib.suppress(ArchiveError, ValueError):
            agreed = _agreed(key, X25519PrivateKey.from_private_bytes(secret), stored.data[:_PUBLIC_BYTES])
            return unseal(agreed, "items", stored.data[_PUBLIC_BYTES:], Items)
    return None


def _agreed(key: bytes, private: X25519PrivateKey, public: bytes) -> bytes:
    return hmac.digest(key, private.exchange(X25519PublicKey.from_public_bytes(public)), "sha256")


def public_key_of(secret: bytes) -> bytes:
    return X25519PrivateKey.from_private_bytes(secret).public_key().public_bytes_raw()


def secret_from(snapshots_secret: bytes) -> bytes:
    return hmac.digest(snapshots_secret, b"efface-carbons-1", "sha256")
