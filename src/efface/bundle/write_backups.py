"""A *write backup*: a copy of items that a shard has changed since a snapshot, in case all its disks are lost.

It is two objects, which the recovery manifest lists as it does a recovery segment (recovery_records.py). Its summary
holds digests and numbers. Its items open only with both the key in the manifest and the snapshots' secret, which a
majority must give back. Sealing them takes only a public key, which the log has.

The items of the last minute are in the recovery log (entries.py). A new primary *files* those as they are, in a backup.
"""

import contextlib
import hmac

from msgspec import Struct

from efface.base.items import Item
from efface.bundle.copies import either, twice
from efface.bundle.envelopes import Envelope, open_envelope
from efface.bundle.sealing import seal, unseal
from efface.bundle.stores.objects import ArchiveError, Stored

ITEMS = "items"

Items = dict[bytes, list[Item]]  # by tenant


class Summary(Struct, array_like=True, frozen=True):
    rows: dict[bytes, bytes]  # by tenant, one for each item (shard/recovery/rows.py)
    through: dict[bytes, int]  # by tenant: each change up to this seqno is in a write backup, or needs none
    nbytes: int


def seal_summary(key: bytes, summary: Summary) -> bytes:
    return twice(seal(key, "summary", summary))


def open_summary(key: bytes, stored: Stored | None) -> Summary | None:
    """None if it is missing or damaged."""
    with contextlib.suppress(ArchiveError):
        return either("summary", stored.data, lambda copy: unseal(key, "summary", copy, Summary)) if stored else None
    return None


def seal_items(key: bytes, public: bytes, items: Items) -> bytes:
    return Envelope(public, key).seal(ITEMS, items)


def seal_filed(key: bytes, of_entries: list[bytes]) -> bytes:
    """The oldest first."""
    return seal(key, "filed", of_entries)


def open_items(key: bytes, secret: bytes, stored: Stored | None) -> Items | None:
    """None if they are missing or damaged."""
    if not stored:
        return None
    try:
        filed = unseal(key, "filed", stored.data, list[bytes])
    except ArchiveError:
        return open_envelope(secret, ITEMS, stored.data, Items, key)
    latest = dict[bytes, dict[bytes, Item]]()
    for sealed in filed:
        if (items := open_envelope(secret, ITEMS, sealed, Items)) is None:
            return None
        for tenant, its in items.items():
            latest.setdefault(tenant, {}).update((item.head.key, item) for item in its)
    return {tenant: list(its.values()) for tenant, its in latest.items()}


def secret_from(snapshots_secret: bytes) -> bytes:
    return hmac.digest(snapshots_secret, b"efface-carbons-1", "sha256")
