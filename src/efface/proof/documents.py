"""The JSON documents that leave the cluster, field by field.

No unknown field is accepted, and one that an earlier format lacks is UNSET there, which leaves it out of the text
again. So a parsed document holds exactly what its text held.
Each signed document names its format, so a signature on one kind is worthless on another.
"""

from collections.abc import Callable, Iterable, Sequence
from datetime import UTC, datetime, timedelta
from functools import lru_cache
from typing import Annotated, Any, Literal

import msgspec
import rfc8785
from msgspec import UNSET, Meta, Struct, UnsetType

from efface.api.outside import Level

Count = Annotated[int, Meta(ge=0, le=2**53 - 1)]  # what every JSON reader holds exactly
Hex16 = Annotated[str, Meta(pattern=r"^[0-9a-f]{32}\Z")]
Hex32 = Annotated[str, Meta(pattern=r"^[0-9a-f]{64}\Z")]
Hex64 = Annotated[str, Meta(pattern=r"^[0-9a-f]{128}\Z")]
Time = Annotated[str, Meta(pattern=r"^[0-9]{4}-[0-9]{2}-[0-9]{2}T[0-9]{2}:[0-9]{2}:[0-9]{2}\.[0-9]{3}Z\Z")]
# `abandoned` rests on an operator's word alone: nobody inspected the disk, and nobody saw its key destroyed.
# `attested` rests on the word of an outside store's purger.
Outcome = Literal["verified", "revoked", "abandoned", "attested"]
OUTSIDE = "outside"  # the kind of such a store's custodian
COPY = "copy"  # the kind of another place with its rows, which its purger has named. It is always `abandoned`
RESTORE = "restore"  # the kind of what is listed after a restore on the operator's word
LOST_CLUSTER = "the cluster before its restore"  # its name

_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)


class Document(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    pass


class Endorsement(Document, frozen=True, kw_only=True):
    """What an earlier release's cluster key signed. It names no node, and every node could make one."""

    format: Literal["efface-endorsement-1"]
    cluster: str
    public_key: Hex32


class Signed(Document, frozen=True, kw_only=True):
    cluster: str
    public_key: Hex32
    endorsement: Hex64
    signature: Hex64  # over the canonical form of every other field
    node: str | UnsetType = UNSET  # whose key it is
    signatures: Count | UnsetType = UNSET  # how many nodes must sign a certificate; the endorsement covers both


class SignedReceipt(Signed, frozen=True, kw_only=True):
    format: Literal["efface-receipt-1", "efface-receipt-2"]
    custodian: str
    kind: str
    incarnation: str
    position: Count
    shards: list[Count]
    at: Time
    log: Hex32 | UnsetType = UNSET  # the hash of the control log's entry at `position`, and so of all before it


class SignedHead(Signed, frozen=True, kw_only=True):
    format: Literal["efface-head-1"]
    size: Count
    root: Hex32


class ListedCustodian(Document, frozen=True, kw_only=True):
    name: str
    kind: str
    outcome: Outcome
    shards: list[Count]
    receipts: list[SignedReceipt]
    revoked_at: Time | None
    keepers: list[str]
    level: Level | UnsetType = UNSET  # only with `attested`


class Inclusion(Document, frozen=True, kw_only=True):
    index: Count
    path: list[Hex32]
    head: SignedHead
    cosigned: list[SignedHead] | UnsetType = UNSET  # the same head, as other nodes sign it


class Certificate(Signed, frozen=True, kw_only=True):
    format: Literal["efface-certificate-1", "efface-certificate-2"]
    erasure: Hex16
    target: str
    position: Count
    blocked_at: Time
    completed_at: Time
    reference: str | None
    shards: list[Count]
    removed: dict[str, Count]
    custodians: list[ListedCustodian]
    log: Inclusion
    records: Count | UnsetType = UNSET  # distinct ones, where `removed` counts copies. Left out if none were counted
    subject_match: Literal["email"] | UnsetType = UNSET  # left out for a tenant that compares ids exactly
    at_least: bool | UnsetType = UNSET  # it may have taken more than `records`. Left out if that is exact
    in_case: bool | UnsetType = UNSET  # it was issued with a signed list, so no case may show it without one

    @property
    def found(self) -> bool | None:
        return was_found(self.target, [*self.removed.values(), self.records or 0], self.shards, bool(self.at_least))


class CaseList(Document, frozen=True, kw_only=True):
    """Which erasures had a reference at one time."""

    reference: str
    one_tenant: bool  # those of other tenants are left out
    count: Count
    erasures: Hex32  # the SHA-256 of their ids in hex, sorted and joined
    at: Time
    restored_on_trust: bool | UnsetType = UNSET  # so the cluster may have forgotten some. Left out otherwise


class SignedList(Signed, frozen=True, kw_only=True):
    format: Literal["efface-list-1"]
    case: CaseList


class Case(Document, frozen=True, kw_only=True):
    """The certificates of the erasures under one reference. The first format has no signed list."""

    format: Literal["efface-case-1", "efface-case-2"]
    reference: str
    certificates: list[Certificate]
    next: str | None = None  # the cursor of the pages that are missing
    lists: list[SignedList] | UnsetType = UNSET  # the same one, as each node signs it


class Consistency(Document, frozen=True, kw_only=True):
    first: Count
    second: Count
    path: list[Hex32]


def was_found(target: str, counts: Iterable[int], shards: Sequence[int], at_least: bool) -> bool | None:
    """Whether an erasure matched anything, or None if nobody can tell.

    A tenant that has shards was there, whatever was left to count of it.
    """
    return any(counts) or (target == "everything" and bool(shards)) or (None if at_least else False)


def canonical(document: object) -> bytes:
    """The RFC 8785 form of a document, or of a list of them."""
    return rfc8785.dumps(msgspec.to_builtins(document))


# With ASCII keys and no floats this is RFC 8785 too, at a fraction of the library's cost. Checks keep to the library.
own_canonical = msgspec.json.Encoder(order="sorted").encode


def signed_part(document: Signed, encode: Callable[[Any], bytes] = rfc8785.dumps) -> bytes:
    fields = msgspec.to_builtins(document)
    del fields["signature"]
    return encode(fields)


@lru_cache(maxsize=1024)  # a batch of erasures shares its times
def rfc3339(ms: int) -> str:
    return (_EPOCH + timedelta(milliseconds=ms)).isoformat(timespec="milliseconds").replace("+00:00", "Z")
