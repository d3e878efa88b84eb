"""Commands for tenants' rules of retention."""

from typing import ClassVar, NamedTuple

from efface.cluster.control.commands.base import Base


class Expired(NamedTuple):
    deleted: int = 0
    skipped: int = 0
    held: int = 0
    artifacts: int = 0

    def plus(self, other: "Expired") -> "Expired":
        return Expired(*map(sum, zip(self, other, strict=True)))


class SetRetention(Base):
    """It does nothing unless the tenant's rules last changed, or were paused, at the position `follows`."""

    since: ClassVar[int] = 7
    tenant: bytes
    sealed_name: bytes
    follows: int
    sealed_policy: bytes  # empty for no rules
    at_ms: int  # which a majority of the voters' clocks have reached
    by: str


class RetentionRan(Base):
    """With no tenant, it only tells the time."""

    since: ClassVar[int] = 7
    at_ms: int  # as in `SetRetention`
    shard: int | None  # None for a run over all of a tenant's
    counts: dict[bytes, Expired]  # by tenant


RetentionCommand = SetRetention | RetentionRan
