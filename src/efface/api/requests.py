"""The shapes of aliases, and of privacy requests across tenants."""

from typing import Annotated, Literal

from msgspec import Meta, field

from efface.api import limits
from efface.api.schemas import (
    Cursor,
    Id,
    Match,
    Reference,
    Reply,
    Request,
    State,
    StoredArtifact,
    StoredRecord,
    Time,
    Version,
    check_size,
)
from efface.base.errors import Refused
from efface.base.mentions import holds_contact

AliasStatus = Literal["stored", "stale", "erased"]
RequestType = Literal["erasure", "access"]
RequestState = Literal["unmatched", "held", State]


class Aliases(Request):
    """Replaces the subject's aliases, unless a higher `revision` has set them."""

    subject: Id
    aliases: Annotated[list[Id], Meta(max_length=limits.ALIASES)]
    revision: Version

    def __post_init__(self) -> None:
        check_size("`subject`", self.subject, limits.ID_BYTES)
        _check_ids("aliases", self.aliases)


class AliasesResult(Reply):
    status: AliasStatus


class NewRequest(Request, kw_only=True):
    """`id` becomes the reference of its erasures. A `dry_run` needs neither that nor `type`, and gives `Matches`."""

    id: Reference | None = None
    type: RequestType | None = None
    subjects: Annotated[list[Id], Meta(min_length=1, max_length=limits.REQUEST_SUBJECTS)]
    tenants: Literal["*"] | Annotated[list[Id], Meta(min_length=1, max_length=limits.REQUEST_TENANTS)]
    dry_run: bool = False

    def __post_init__(self) -> None:
        self.id = None if self.id is None and self.dry_run else checked_id(self.id or "")
        if not (self.type or self.dry_run):
            raise ValueError("give `type`, as `erasure` or `access`")
        _check_ids("subjects", self.subjects)
        if self.tenants != "*":
            _check_ids("tenants", self.tenants)
            if "*" in self.tenants:
                raise ValueError('for all tenants, give `tenants` as "*", and not as a list')


def checked_id(request_id: str) -> str:
    check_size("`id`", request_id, limits.REFERENCE_BYTES)
    if not request_id.strip():
        raise ValueError("give `id`, a case number")
    if holds_contact(request_id):
        raise ValueError("`id` holds an e-mail address or a phone number, and is kept for ever; give a case number")
    return request_id.strip()


def _check_ids(name: str, ids: list[str]) -> None:
    for at, each in enumerate(ids):
        check_size(f"`{name}[{at}]`", each, limits.ID_BYTES)
        if each.isspace():
            raise ValueError(f"`{name}[{at}]` is blank")


class Matches(Reply):
    """`ambiguous`: two subjects of one tenant have the same alias, so the request itself would be refused."""

    matches: list[Match]
    ambiguous: bool = False
    near: int = 0
    unknown_tenants: int = 0


class Ambiguous(Refused):
    """Several subjects of a tenant have the alias. Nothing was logged: name the right one, and her tenant."""

    def __init__(self, message: str, matches: list[Match]) -> None:
        super().__init__(409, "ambiguous", message)
        self.matches = matches


class RequestStatus(Reply):
    """`state` is that of the least advanced erasure. `unmatched` is final too, and means that nothing was blocked.

    `found` is null if nothing matched, but a loss or an outside store may hide a match. These were counted at the
    match: living `records`, the `tenants` that matched, listed `unknown_tenants` that have never held data, and `near`
    subjects, which are spelled almost alike and were left alone. `held` counts the subjects whose erasure is deferred.
    It stays `verifying` until the purgers of the `unread_stores` have read their rows, which may add matches.
    """

    id: str
    type: RequestType
    state: RequestState
    found: bool | None
    records: int
    erasures: list[str]
    held: int
    near: int
    tenants: int
    unknown_tenants: int
    requested_at: Time
    unread_stores: list[str] = field(default_factory=list)


class Owner(Request):
    """`tenant`: for a request that a token of that tenant has made."""

    tenant: Id | None = None


class DataPage(Owner):
    cursor: Cursor | None = None
    limit: Annotated[int, Meta(ge=1, le=limits.BATCH)] = 100


class RequestLookup(Owner, kw_only=True):
    id: Reference


class DataLookup(DataPage, kw_only=True):
    id: Reference


class DataRecord(StoredRecord, kw_only=True):
    """`shared`: it names somebody else too."""

    tenant: str
    shared: bool


class DataArtifact(StoredArtifact, kw_only=True):
    """`shared`: it names somebody else too, or descends from something that does."""

    tenant: str
    shared: bool


class RequestData(Reply):
    """A page may have fewer items than were asked for, or none. The data has ended only once `next` is null."""

    records: list[DataRecord]
    artifacts: list[DataArtifact]
    next: str | None
