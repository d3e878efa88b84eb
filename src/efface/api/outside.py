"""The requests and replies about stores outside the cluster: their custodians, their work, and the gate."""

import re
from typing import Annotated, Literal

from msgspec import Meta, field

from efface.api import limits
from efface.api.schemas import Id, Reply, Request, check_size

# `logical`: no query returns the rows. `physical`: the store's files were also reclaimed and checked.
Level = Literal["logical", "physical"]
ReceiptStatus = Literal["confirmed", "remaining", "void"]
StoreName = Annotated[str, Meta(max_length=64, pattern=r"^[A-Za-z0-9_.-]*$")]
Count = Annotated[int, Meta(ge=0, le=limits.VERSION)]

NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,63}")
NAME_RULE = "a custodian's name is 1 to 64 letters, digits, dots, hyphens and underscores, from a letter or digit on"
_PLAIN_NAME = re.compile(r"[A-Za-z0-9_.:/*-]{0,128}")
_NUMBER = re.compile(r"[0-9]{3,}")


def condemns(status: str, revision: int | None) -> bool:
    """Whether a row must go, if this is the status of its registration at its own revision."""
    return status in ("erased", "has_erased_subject", "unknown") or (status == "stale" and revision is not None)


class RowKeys(Request):
    """A reader that needs only `allow` sets `with_erased` to false, which spares a question to a primary.

    `with_known` also asks for `known`, `ended` and `held`. `subjects` has a list for each key, of people whom its row
    names. The key is then allowed only if its record has all of them, so that their erasures reach it."""

    keys: Annotated[list[str], Meta(max_length=limits.GATE_KEYS)]
    with_erased: bool = True
    with_known: bool = False
    subjects: list[list[Id]] = field(default_factory=list)

    def __post_init__(self) -> None:
        if self.subjects and len(self.subjects) != len(self.keys):
            raise ValueError("`subjects` must have one list for each key")
        if sum(map(len, self.subjects)) > limits.GATE_SUBJECTS:
            raise ValueError(f"`subjects` names over {limits.GATE_SUBJECTS} people; send fewer keys in a call")


class Verdicts(Reply, omit_defaults=True):
    """`allow` has a value for each key. `erased` lists the indexes of the keys that are refused for good.

    `partial`: a shard did not answer, so some keys are refused, or missing from `erased`, only for now.
    `known` lists the other refused keys whose record the tenant has had, and `ended` those of them that are from
    before a deletion, after which it was written again. `held` lists the keys whose record a legal hold keeps, and in a
    tenant with a hold and several custodians all that are refused."""

    allow: list[bool]
    erased: list[int]
    partial: bool = False
    known: list[int] = field(default_factory=list)
    ended: list[int] = field(default_factory=list)
    held: list[int] = field(default_factory=list)


class Coverage(Request):
    """The tenants of which the custodian's store may hold rows. Null stands for all, present and future.

    `store` is the fingerprint that its receipts must have from now on. Another one than before owes a sweep.
    `if_version` is the `version` that the custodian must still have, or "" if there must be none."""

    tenants: Annotated[list[Id], Meta(min_length=1, max_length=limits.CUSTODIAN_TENANTS)] | None
    abandon: bool = False  # as in the query
    store: StoreName | None = None
    if_version: StoreName | None = None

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
    """`tasks` counts those that it has yet to confirm, and `erasures` those of its tenants that are not complete.

    `stuck` has the tenants in which its last receipts still found rows, with their number."""

    name: str
    tenants: list[str] | None
    owes_sweep: bool
    tasks: int
    erasures: int
    store: str = ""
    stuck: dict[str, int] = field(default_factory=dict)
    version: str = ""


class Custodians(Reply):
    custodians: list[Custodian]


class AskForWork(Request):
    """`max` is the most tasks that the reply may have, after the first `skip`. A call with no `skip` is refused.

    `done` asks for the tasks that it has confirmed, for a store that has forgotten which keys it bars."""

    max: Annotated[int, Meta(ge=1, le=limits.TASKS)] = 1000
    skip: Count | None = None
    done: bool = False


class Task(Reply, omit_defaults=True):
    """Sweep the tenant's rows, beginning after this reply, until none carries one of the `keys`.

    With `everything`, delete every row of the tenant."""

    token: str
    tenant: str
    keys: list[str]
    everything: bool = False


class Work(Reply):
    """`sweep` is the token of a sweep that the custodian owes. That sweep must begin after this reply.

    `more` says that further tasks follow. `store` and `serial` are those of the custodian's last receipts.
    `has_unknown_peers`: a custodian of other tenants has no fingerprint.
    `sweep_may_wait`: only privacy requests wait for the sweep, and no erasure does."""

    tasks: list[Task]
    sweep: str | None
    more: bool = False
    store: str = ""
    serial: int = 0
    has_unknown_peers: bool = False
    sweep_may_wait: bool = False


class Attestation(Request):
    """`remaining` is how many rows a fresh look still found. Only 0 confirms the task or the sweep.

    A sweep may leave the tenants `unswept` out. Their erasures then wait for a task."""

    token: Annotated[str, Meta(min_length=1, max_length=limits.CURSOR_BYTES)]
    remaining: Count
    level: Level = "logical"
    unswept: Annotated[list[str], Meta(max_length=limits.UNSWEPT_TENANTS)] = field(default_factory=list)


class OtherCopy(Request):
    """A place that may hold or return a store's rows, and that its purger does not purge.

    `kind` says in lower case what it is, such as `snapshot repository`, and `name` is what the server calls it.
    A name may be a person's, so certificates have the server's own `number` or `uuid` for it, if one is given."""

    kind: Annotated[str, Meta(max_length=40, pattern=r"^[a-z][a-z -]*$")]
    name: Annotated[str, Meta(max_length=limits.ID_BYTES)] = ""
    number: Count = 0
    uuid: Annotated[str, Meta(pattern=r"^([A-Za-z0-9_-]{22})?$")] = ""

    @property
    def label(self) -> str:
        """It stays in certificates for ever, so it leaves out whatever may be a person's address or number."""
        if self.number or self.uuid:
            return f"{self.kind} {self.number or self.uuid}"
        name = _NUMBER.sub("#", self.name) if _PLAIN_NAME.fullmatch(self.name) else "(name withheld)"
        return f"{self.kind} {name}".strip()

    @property
    def description(self) -> str:
        """For the purger's operator alone, since it has the whole name."""
        if self.number or self.uuid:
            return f"{self.label} ({self.name})" if self.name else self.label
        return f"{self.kind} {self.name}".strip()


class Receipts(Request):
    """`store` is a fingerprint of the store and the fields that were read. `serial` is a number kept in it.

    The certificates that rest on these receipts list the `copies` as not checked."""

    results: Annotated[list[Attestation], Meta(max_length=limits.TASKS + 1)]
    store: StoreName = ""
    serial: Count = 0
    copies: Annotated[list[OtherCopy], Meta(max_length=limits.OTHER_COPIES)] = field(default_factory=list)


class ReceiptOutcome(Reply):
    """`void`: the token is from before a loss, `store` is not the custodian's, or `serial` has gone back."""

    status: ReceiptStatus


class ReceiptOutcomes(Reply):
    results: list[ReceiptOutcome]
