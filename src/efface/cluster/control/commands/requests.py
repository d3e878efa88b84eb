"""Commands for privacy requests."""

from typing import Annotated, ClassVar, Literal, NamedTuple

from efface.base import versions
from efface.base.digests import unpack
from efface.cluster.control.commands.base import Base


class Unread(NamedTuple):
    """The outside stores whose unread rows may name the person (server/unread_rows.py)."""

    stores: tuple[str, ...]
    ids: bytes  # the requested ones, as digests that are the same for all tenants
    tenants: tuple[bytes, ...] | None  # None stands for all


class OpenRequest(Base):
    """What a request has matched. An erasure's `Erase` commands follow it in the same proposal (requests.py)."""

    since: ClassVar[int] = 7
    id: str
    sealed_tenant: bytes | None  # of a confined token, whose tenant has its own ids
    kind: Literal["erasure", "access"]
    fingerprint: bytes  # a keyed digest of its body
    by: str
    matches: dict[bytes, bytes]  # the subjects by tenant
    records: int
    near: int
    unknown_tenants: int
    may_have_missed: bool  # a loss or an outside store may hide a match
    is_rescued: bool = False  # from a fork, so the log may have this id already
    # The tenants in which an unfinished erasure may have taken a requested id as an alias. None stands for all.
    awaits: tuple[bytes, ...] | None = ()
    unread: Annotated[Unread | None, versions.since(8)] = None
    is_late: Annotated[bool, versions.since(8)] = False  # it adds a match that a purger has come upon

    def subjects_in(self, tenant: bytes) -> list[bytes]:
        return list(unpack(self.matches.get(tenant, b"")))


class UsesAliases(Base):
    """Before a tenant's first alias is stored."""

    since: ClassVar[int] = 7
    tenant: bytes


class LogAliases(Base):
    """Of subjects who are about to be erased or deferred (cluster/control/aliases.py)."""

    since: ClassVar[int] = 8
    subjects: list[tuple[bytes, bytes, bytes]]  # each with the `sought` and the `ids` of her `AliasDigests`
