"""The shapes of legal holds, and of the erasures that they defer."""

from typing import Annotated, Literal

from msgspec import Meta

from efface.api import limits
from efface.api.schemas import Cursor, Id, Reply, Request, State, Targets, Time


class NewHold(Request):
    """A subject who is an alias also stands for all who have it now."""

    targets: Targets


class Hold(Reply):
    """`deferred` counts the targets of erasures that wait for it. It is not `in_force` until a `PUT` could answer 200.

    `breached`: an erasure from a fork of the control log has taken something that it held."""

    id: str
    tenant: str
    placed_at: Time
    deferred: int
    in_force: bool
    breached: bool


class PlacedHold(Hold):
    """Both lists have indexes of targets. An `unmatched` one has no living record yet, and keeps those that come."""

    already_erased: list[int]
    unmatched: list[int]
    unknown_tenant: bool


class HoldsQuery(Request):
    tenant: Id | None = None
    cursor: Cursor | None = None
    limit: Annotated[int, Meta(ge=1, le=limits.BATCH)] = 100


class Holds(Reply):
    holds: list[Hold]
    next: str | None


class Released(Reply):
    """The ids of the erasures that the release has begun."""

    erasures: list[str]


class AcceptedOrHeld(Reply):
    """A `held` target has no erasure and is not hidden. It is erased once the holds in `held_by` are released."""

    id: str | None
    state: Literal["held", State]
    found: bool | None = None
    held_by: list[str] = []  # noqa: RUF012  # msgspec copies it


class PartlyHeld(Reply):
    """Comes with 202. A held subject's records that no hold keeps are blocked, each by an erasure of its own."""

    erasures: list[AcceptedOrHeld]
    unknown_tenant: bool = False
