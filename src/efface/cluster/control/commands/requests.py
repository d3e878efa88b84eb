"""Commands for privacy requests."""

from typing import ClassVar, Literal

from efface.cluster.control.commands.base import Base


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


class UsesAliases(Base):
    """Before a tenant's first alias is stored."""

    since: ClassVar[int] = 7
    tenant: bytes
