"""The requests and replies about stores outside the cluster: their custodians, their work, and the gate."""

import re
from typing import Annotated, Literal

from msgspec import Meta

from efface.api import limits
from efface.api.schemas import Id, Reply, Request, check_size

# `logical`: no query returns the rows. `physical`: the store's files were also reclaimed and checked.
Level = Literal["logical", "physical"]
ReceiptStatus = Literal["confirmed", "remaining", "void"]

NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,63}")
NAME_RULE = "a custodian's name is 1 to 64 letters, digits, dots, hyphens and underscores, from a letter or digit on"


class RowKeys(Request):
    """A reader that needs only `allow` sets `with_erased` to false, which spares a question to a primary."""

    keys: Annotated[list[str], Meta(max_length=limits.GATE_KEYS)]
    with_erased: bool = True


class Verdicts(Reply, omit_defaults=True):
    """`allow` has a value for each key. `erased` lists the indexes of the keys that are refused for good.

    `partial`: a shard did not answer, so some keys are refused, or missing from `erased`, only for now."""

    allow: list[bool]
    erased: list[int]
    partial: bool = False


class Coverage(Request):
    """The tenants of which the custodian's store may hold rows. Null stands for all, present and future."""

    tenants: Annotated[list[Id], Meta(min_length=1, max_length=limits.CUSTODIAN_TENANTS)] | None
    abandon: bool = False  # as in the query

    def __post_init__(self) -> None:
        for tenant in self.tenants or ():
            check_size("a tenant's name", tenant, limits.ID_BYTES)


class Abandon(Request):
    """`abandon`: go on although the store may still hold rows. The tenants' later certificates all say so."""

    abandon: bool = False


class IssuedCustodian(Reply):
    """The only time that the token's text is shown. The custodian's earlier tokens stay valid."""

    name: str
    token: str


class Custodian(Reply):
    """`tasks` counts those that it has yet to confirm, and `erasures` those of its tenants that are not complete."""

    name: str
    tenants: list[str] | None
    owes_sweep: bool
    tasks: int
    erasures: int


class Custodians(Reply):
    custodians: list[Custodian]


class AskForWork(Request):
    """`max` is the most tasks that the reply may have."""

    max: Annotated[int, Meta(ge=1, le=limits.TASKS)] = 1000


class Task(Reply, omit_defaults=True):
    """Delete every row that carries one of the `keys`, or with `everything`, every row of the tenant.

    Before you confirm it, also sweep the tenant's rows that carry no key. A task with no keys asks only for that."""

    token: str
    tenant: str
    keys: list[str]
    everything: bool = False


class Work(Reply):
    """`sweep` is the token of a sweep that the custodian owes. That sweep must begin after this reply."""

    tasks: list[Task]
    sweep: str | None


class Attestation(Request):
    """`remaining` is how many rows a fresh look still found. Only 0 confirms the task or the sweep."""

    token: Annotated[str, Meta(min_length=1, max_length=limits.CURSOR_BYTES)]
    remaining: Annotated[int, Meta(ge=0, le=limits.VERSION)]
    level: Level = "logical"


class Receipts(Request):
    results: Annotated[list[Attestation], Meta(max_length=limits.TASKS + 1)]


class ReceiptOutcome(Reply):
    """`void`: the cluster has been restored or has lost data since the token was issued, so ask for work again."""

    status: ReceiptStatus


class ReceiptOutcomes(Reply):
    results: list[ReceiptOutcome]
