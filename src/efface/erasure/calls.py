"""Calls about erasures: from a coordinator to its node's stores and caches, and from serving processes to it."""

from collections.abc import Hashable
from typing import Annotated, Any, ClassVar, Generic

from msgspec import field

from efface.api import schemas as s
from efface.api.periods import Span
from efface.base.admission import Limit
from efface.base.net.rpc import Call, Reply
from efface.base.versions import since
from efface.proof.custody import Clean, PurgeTask

ROWS = Limit("lists of erasures", places=10_000, patience_s=4.0)  # a place is a row
LEAST_ROWS = 50  # what a call costs beside its rows
_Among = Annotated[tuple[bytes, ...] | None, since(8, is_hint=True)]  # tenants, or else all


class PurgeAndVerify(Call[Clean]):
    """Succeeds only if nothing that the purge task covers is found after the purge."""

    wire_name = "Discharge"

    position: int  # the callee first applies the log this far
    purge_task: PurgeTask = field(name="debt")


class PurgeAndVerifyReplica(PurgeAndVerify):
    wire_name = "DischargeReplica"


class DropReplica(PurgeAndVerify):
    """Of a node that is no longer a member of the shard."""


class PurgeAndVerifyCache(PurgeAndVerify):
    wire_name = "DischargeCache"


class ListIncomplete(Call[bytes]):
    """The concatenated erasures of these tenants that are not complete, of all through the position and maybe more."""

    position: int
    tenants: list[bytes]


class ToLedger(Call[Reply], Generic[Reply]):
    """The coordinator announces its position before it answers, so no later answer by any node can be older."""

    position: int
    tenant: bytes | None  # the only tenant that the asker may see


class ReadRows(ToLedger[Reply], Generic[Reply]):
    """A read whose cost grows with its rows. No erasure waits for one."""

    limit_of_line = ROWS

    @property
    def rows(self) -> int:
        return ROWS.places

    def place_in_line(self) -> tuple[Hashable, int]:
        return self.tenant, max(self.rows, LEAST_ROWS)


class GetStates(ToLedger[list[tuple[s.State, bool | None]]]):
    """Each one's state and, if it is complete, whether it found anything."""

    erasures: list[bytes]


class FindUnfinished(ToLedger[list[bytes]]):
    """One tenant, if any has an unfinished erasure from before that position of a subject who may have had aliases."""

    since: ClassVar[int] = 7
    before: int
    among: _Among = None


class MayHaveLost(ToLedger[tuple[bool, int | None]]):
    """Whether the tenant may have lost anybody's records with no trace, and `Ledger.doubted_after`."""


class TookRecords(ToLedger[dict[bytes, bool | None]]):
    """Whether each of the erasures is complete and removed a record. None if nobody could count."""

    erasures: list[bytes]


class GetErasure(ToLedger[s.Erasure]):
    erasure: bytes


class FindErasures(ReadRows[list[s.Erasure | None]]):
    targets: list[bytes]
    whole: bytes  # the id that the erasure of their tenant would have

    @property
    def rows(self) -> int:
        return len(self.targets)


class GetCertificate(ToLedger[dict[str, Any]]):
    erasure: bytes
    in_case: bool = False


class GetCaseLists(ReadRows[list[dict[str, Any]]]):
    reference: str


class ListErasures(ReadRows[s.Erasures]):
    state: s.State | None
    reference: str | None
    cursor: str | None
    limit: int
    span: Span = (None, None)

    @property
    def rows(self) -> int:
        return self.limit


class GetEvents(ReadRows[s.Events]):
    cursor: str | None
    limit: int

    @property
    def rows(self) -> int:
        return self.limit


class GetAuditTrail(ReadRows[s.AuditTrail]):
    sealed_tenant: bytes | None  # the same, which may have no data yet
    cursor: str | None
    limit: int
    span: Span = (None, None)

    @property
    def rows(self) -> int:
        return self.limit


class GetProofHead(ToLedger[dict[str, Any]]):
    pass


class GetHeads(ReadRows[s.Heads]):
    cursor: int
    limit: int

    @property
    def rows(self) -> int:
        return self.limit


class GetConsistency(ToLedger[dict[str, Any]]):
    first: int
    second: int
