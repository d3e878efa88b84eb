"""Commands for legal holds, and for the erasures that they defer (journal/holds.md)."""

from typing import Annotated, ClassVar, NamedTuple

from efface.base import versions
from efface.base.spellings import SubjectMatch
from efface.cluster.control.commands.base import Base


class PlaceHold(Base):
    """It does nothing if the log has had this hold, unless it is rescued from a fork."""

    since: ClassVar[int] = 7
    tenant: bytes
    sealed_name: bytes
    hold: bytes  # the digest of its id
    id: str
    fingerprint: bytes  # a keyed digest of its targets
    targets: bytes  # but for those that are erased already. From version 8, subjects as aliases too
    owners: dict[bytes, bytes]  # of the targets that are aliases. The hold takes them too
    whole: bytes  # the digest of `everything`, which every hold guards
    at_ms: int
    by: str
    subject_match: SubjectMatch  # as in `Erase`
    erased_at: int  # the tenant's last erasure before it. A log that wins over a fork may have later ones
    is_rescued: bool = False


class Guard(Base):
    """The ids and subjects of held records. No erasure of one is appended while the hold guards it.

    A digest may also stand for a deletion, which the guard only dates (`Holding.undated`).
    """

    since: ClassVar[int] = 7
    tenant: bytes
    hold: bytes
    digests: bytes
    is_rescued: bool = False
    are_targets: Annotated[bool, versions.since(8)] = False  # aliases have added them (server/held_aliases.py)


class JudgeGuards(Base):
    """What all primaries have said, from position `seen` on, of pairs of a digest and the hold that guards it.

    An unbacked guard ends if it has been in doubt since then. Any other is put in doubt, for the next verdict.
    """

    since: ClassVar[int] = 8
    tenant: bytes
    seen: int
    backed: list[tuple[bytes, bytes]]
    unbacked: list[tuple[bytes, bytes]]


class HoldInForce(Base):
    """Every shard has guarded its records. A log that wins over a fork has them do so again."""

    since: ClassVar[int] = 7
    tenant: bytes
    hold: bytes


class ReleaseHold(Base):
    since: ClassVar[int] = 7
    tenant: bytes
    sealed_name: bytes
    hold: bytes
    id: str
    by: str


class DeferredTarget(NamedTuple):
    digest: bytes
    kind: int  # these two as in `Erase`
    sought: bytes | None
    lowered: bytes  # as in `LogLowered`


class Defer(Base):
    """These targets are to be erased once no hold guards them."""

    since: ClassVar[int] = 7
    tenant: bytes
    sealed_name: bytes
    targets: list[DeferredTarget]
    reference: str | None
    by: str


class UnheldErased(Base):
    """Those records of these deferred subjects that no hold kept at position `seen` are erased."""

    since: ClassVar[int] = 7
    tenant: bytes
    subjects: bytes
    seen: int


class EndDeferrals(Base):
    """Each `Erase` of the tenant in this entry ends the deferral with its target and reference."""

    since: ClassVar[int] = 7
    tenant: bytes


HoldCommand = PlaceHold | Guard | HoldInForce | ReleaseHold | Defer | UnheldErased | EndDeferrals | JudgeGuards
