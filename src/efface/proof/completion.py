"""The facts of a completed erasure, and the leaf that commits the Merkle log to them."""

import hashlib
from collections.abc import Sequence
from typing import Literal

from msgspec import UNSET, Struct, UnsetType

from efface.api.outside import Level
from efface.proof.documents import Certificate, ListedCustodian, Outcome, canonical, own_canonical, rfc3339
from efface.proof.merkle import leaf_hash
from efface.proof.receipt import Receipt


class Custodian(Struct):
    name: str
    kind: str
    outcome: Outcome
    shards: list[int]
    receipts: list[Receipt]
    revoked_at_ms: int | None  # or when it was abandoned
    keepers: list[str]  # who destroyed their shares of its key
    level: Level | UnsetType = UNSET

    def document(self) -> ListedCustodian:
        return ListedCustodian(
            name=self.name,
            kind=self.kind,
            outcome=self.outcome,
            shards=self.shards,
            receipts=[receipt.document() for receipt in self.receipts],
            revoked_at=None if self.revoked_at_ms is None else rfc3339(self.revoked_at_ms),
            keepers=self.keepers,
            level=self.level,
        )


class Completion(Struct):
    cluster: str
    erasure: bytes  # the target's digest
    target: str
    position: int
    blocked_at_ms: int
    completed_at_ms: int
    reference: str | None
    shards: list[int]
    removed: dict[str, int]
    custodians: list[Custodian]
    # None of these has a value in the log of an earlier release, whose leaves so keep their hashes.
    records: int | UnsetType = UNSET
    subject_match: Literal["email"] | UnsetType = UNSET
    at_least: bool | UnsetType = UNSET


class Entry(Struct, gc=False):
    """What a leaf is the hash of."""

    cluster: str
    erasure: str
    target: str
    position: int
    blocked_at: str
    completed_at: str
    reference: str | None
    shards: list[int]
    removed: dict[str, int]
    custodians: str  # the SHA-256 of their canonical form, which a batch of erasures shares
    records: int | UnsetType
    subject_match: str | UnsetType
    at_least: bool | UnsetType
    format: str = "efface-entry-1"


def custodians_digest(custodians: Sequence[Custodian]) -> bytes:
    return hashlib.sha256(own_canonical([custodian.document() for custodian in custodians])).digest()


def leaf(completion: Completion, custodians_digest: bytes) -> bytes:
    c = completion
    blocked_at, completed_at = rfc3339(c.blocked_at_ms), rfc3339(c.completed_at_ms)
    entry = Entry(
        c.cluster, c.erasure.hex(), c.target, c.position, blocked_at, completed_at,
        c.reference, c.shards, c.removed, custodians_digest.hex(), c.records, c.subject_match, c.at_least,
    )  # fmt: skip
    return leaf_hash(own_canonical(entry))


def claimed_leaf(certificate: Certificate) -> bytes:
    """The leaf that the log must hold if the certificate tells the truth."""
    c = certificate
    entry = Entry(
        c.cluster, c.erasure, c.target, c.position, c.blocked_at, c.completed_at,
        c.reference, c.shards, c.removed, _digest(c.custodians).hex(), c.records, c.subject_match, c.at_least,
    )  # fmt: skip
    return leaf_hash(canonical(entry))


def _digest(custodians: list[ListedCustodian]) -> bytes:
    return hashlib.sha256(canonical(custodians)).digest()
