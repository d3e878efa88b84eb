"""What a shard puts into the recovery log after a commit, and before its reply: an *entry* (models/entries.py).

The recovery manifest is the entries' checkpoint (recovery_records.py). They are sealed to a key whose private half only
the manifest has, so a purge needs no mirror, and a write that lands late cannot be read. The control log has the public
half, so a new primary needs no manifest before it writes. Its signature keeps anybody else from using that.
"""

import contextlib
import hashlib
import struct
from collections.abc import Container, Sequence
from itertools import groupby
from typing import NamedTuple

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from msgspec import Struct, field

from efface.base.tasks import paced
from efface.bundle.envelopes import Envelope, open_envelope
from efface.bundle.recovery_log.reading import Entries
from efface.bundle.recovery_log.segments import Entry, Stamp
from efface.bundle.recovery_records import Commit, RecoveryManifest, RecoveryRecords, weight_of_all

ENTRIES_A_STEP = 16

_HEAD = struct.Struct("32s64s32s")  # the signer's public key, its signature, and the key that the rest is sealed to
_PLACE = struct.Struct(">QQQ")  # a shard, a term and a number


class Changes(Struct, array_like=True, frozen=True):
    recovery_records: RecoveryRecords = field(name="facts")
    commit: Commit | None
    saved: int  # the term's entries through this number were durable when this one was sealed
    rows: dict[bytes, bytes] = {}  # with `items`, as a write backup has them (write_backups.py)
    items: bytes = b""
    is_whole: bool = True  # else some of its items may rely on those of the next

    @property
    def size(self) -> int:
        return len(self.items) + weight_of_all(self.recovery_records)


class Unfolded(NamedTuple):
    """The entries after a checkpoint."""

    terms: list[list[Changes]]  # the oldest first
    is_whole: bool
    ends: dict[tuple[int, int], int]  # by generation and term: the last number with none missing before it
    # For each of `changes`, the stamp of a checkpoint that ends with it, if one may.
    stamps: Sequence[Stamp | None] = ()

    @property
    def changes(self) -> list[Changes]:
        return [each for term in self.terms for each in term]

    def parts(self, least_bytes: int, end: Stamp) -> list[tuple[Stamp, "Unfolded"]]:
        """Each may be folded by itself, in this order. With the stamp of that checkpoint, and the last with `end`."""
        parts, stamps, terms, size = [], iter(self.stamps), list[list[Changes]](), 0
        for term in self.terms:
            terms.append([])
            for changes in term:
                terms[-1].append(changes)
                size += changes.size
                if (stamp := next(stamps)) and size >= least_bytes:
                    ends = {its: last for its, last in self.ends.items() if its < stamp[:2]}
                    parts.append((stamp, Unfolded(terms, self.is_whole, ends)))
                    terms, size = [[]], 0
        return [*parts, (end, Unfolded(terms, self.is_whole, self.ends))]

    def last_commit(self, manifest: RecoveryManifest) -> Commit:
        commits = (each.commit for each in reversed(self.changes))
        return next((each for each in commits if each and each.reloaded_at >= manifest.reloaded_at), manifest.commit)


def _digest(place: tuple[int, int, int], recipient: bytes, sealed: bytes) -> bytes:
    return b"entry" + _PLACE.pack(*place) + recipient + hashlib.sha256(sealed).digest()


def seal_entry(place: tuple[int, int, int], changes: Changes, envelope: Envelope, key: Ed25519PrivateKey) -> bytes:
    """`place` is its shard, term and number."""
    sealed = envelope.seal("entry", changes)
    signature = key.sign(_digest(place, envelope.recipient, sealed))
    return _HEAD.pack(key.public_key().public_bytes_raw(), signature, envelope.recipient) + sealed


def open_entry(entry: Entry, manifest: RecoveryManifest, signers: Container[bytes] | None = None) -> Changes | None:
    """None if it is damaged, or its key is gone, or none of these has signed it."""
    with contextlib.suppress(InvalidSignature, ValueError, struct.error):
        (signer, signature, recipient), sealed = _HEAD.unpack_from(entry.sealed), entry.sealed[_HEAD.size :]
        if (secret := manifest.entry_keys.get(recipient)) and (signers is None or signer in signers):
            digest = _digest((entry.shard, entry.term, entry.number), recipient, sealed)
            Ed25519PublicKey.from_public_bytes(signer).verify(signature, digest)
            return open_envelope(secret, "entry", sealed, Changes)
    return None


async def unfolded(found: Entries, manifest: RecoveryManifest, signers: Container[bytes] | None = None) -> Unfolded:
    """The recovery manifest must have been read after the entries, or a checkpoint may have deleted some in between."""
    terms, is_whole, stamps = list[list[Changes]](), found.is_whole, list[Stamp | None]()
    ends = {manifest.folded[:2]: manifest.folded[2]}
    later = (entry for entry in found.entries if entry.stamp > manifest.folded)
    for term, entries in groupby(later, lambda entry: entry.stamp[:2]):
        opened, numbers = dict[int, Changes](), set[int]()
        async for some in paced(entries, ENTRIES_A_STEP):
            numbers.update(entry.number for entry in some)
            opened |= {entry.number: its for entry in some if (its := open_entry(entry, manifest, signers))}
        unbroken = manifest.folded[2] if manifest.folded[:2] == term else 0
        while unbroken + 1 in opened:
            unbroken += 1
        is_intact = numbers == opened.keys() and all(each.saved <= unbroken for each in opened.values())
        terms.append(_without_loose_items(opened, unbroken) if is_intact else list(opened.values()))
        may_end = {number for number, each in opened.items() if is_intact and each.is_whole and number <= unbroken}
        own = [(term[0], term[1], number) if number in may_end else None for number in opened]
        stamps += [*own[:-1], (term[0], term[1] + 1, 0)] if opened else []
        is_whole, ends[term] = is_whole and is_intact, unbroken
    return Unfolded(terms, is_whole, ends, stamps)


def _without_loose_items(opened: dict[int, Changes], unbroken: int) -> list[Changes]:
    """Nobody was shown those, or told of them, and what they were made from may not have landed."""
    last = max((number for number, each in opened.items() if each.is_whole and number <= unbroken), default=0)
    return [
        each if number <= last else Changes(each.recovery_records, each.commit, each.saved)
        for number, each in opened.items()
    ]
