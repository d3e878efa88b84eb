"""Commands for settings, tokens and the audit trail."""

from msgspec import Struct

from efface.base.config.shared import Value
from efface.cluster.control.commands.base import Base


class SeedSettings(Base):
    """What a node's file says. It counts only for settings that the log lacks."""

    node: str
    values: dict[str, Value]


class ChangeSettings(Base):
    """It does nothing unless the settings last changed at this position."""

    changed_at: int
    values: dict[str, Value]
    by: str


class AddToken(Base):
    id: str
    token_hash: bytes
    role: str
    sealed_tenant: bytes | None
    by: str
    custodian: str = ""  # whose token it is. It does nothing unless there is one of this name
    other_roles: tuple[str, ...] = ()
    sealed_name: bytes | None = None
    expires_ms: int | None = None


class RemoveToken(Base):
    id: str
    by: str
    token_hash: bytes = b""
    sealed_tenant: bytes | None = None


class Tally(Struct, array_like=True):
    """Some calls of one token that changed nothing: look-ups, or with `refusal`, calls that got that error."""

    by: str
    route: str
    sealed_tenant: bytes | None
    refusal: str
    calls: int
    targets: int
    at_least: bool = False  # they are part of a flood, whose last calls may never be logged


class Note(Base):
    """For the audit trail alone."""

    id: bytes
    tallies: list[Tally]


AdminCommand = SeedSettings | ChangeSettings | AddToken | RemoveToken | Note
