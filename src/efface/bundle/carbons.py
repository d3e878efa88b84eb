"""A *carbon*: a copy of items that a shard has changed since a snapshot, for the case that all its disks are lost.

It is two objects, which the binder lists as it does a sheet (facts.py). Its summary holds digests and numbers. Its
items open only with both the key in the binder and the snapshots' secret, which a majority must give back.
"""

import contextlib
import hmac

from msgspec import Struct

from efface.base.items import Item
from efface.bundle.copies import either, twice
from efface.bundle.sealing import seal, unseal
from efface.bundle.stores.objects import ArchiveError, Stored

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


def seal_items(key: bytes, secret: bytes, items: Items) -> bytes:
    return seal(hmac.digest(secret, key, "sha256"), "items", items)


def open_items(key: bytes, secret: bytes, stored: Stored | None) -> Items | None:
    """None if they are missing or damaged."""
    with contextlib.suppress(ArchiveError):
        return unseal(hmac.digest(secret, key, "sha256"), "items", stored.data, Items) if stored else None
    return None


def secret_from(snapshots_secret: bytes) -> bytes:
    return hmac.digest(snapshots_secret, b"efface-carbons-1", "sha256")
