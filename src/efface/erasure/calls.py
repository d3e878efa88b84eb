"""Calls about erasures: a steward's to its own node's stores and caches, and a serving process's to its steward."""

from typing import Any, Generic

from efface.api import schemas as s
from efface.base.net.rpc import Call, Reply
from efface.shard.calls import ToShard


class Purge(ToShard[None]):
    tenants: list[bytes]


class Verify(ToShard[dict[bytes, list[int]]]):
    """Succeeds only if nothing of these targets, by tenant, is found. The reply counts what each had reached."""

    targets: dict[bytes, bytes]


class DropReplica(ToShard[None]):
    pass


class VerifyCache(Call[None]):
    """Succeeds only if the cache holds nothing from before an erasure, or of a tenant that this node does not hold."""

    position: int


class ToLedger(Call[Reply], Generic[Reply]):
    """The steward announces its position before it answers, so no later answer by any node can be older."""

    position: int
    tenant: bytes | None  # the only tenant that the asker may see


class GetStates(ToLedger[list[s.State]]):
    erasures: list[bytes]


class GetErasure(ToLedger[s.Erasure]):
    erasure: bytes


class GetCertificate(ToLedger[dict[str, Any]]):
    erasure: bytes


class ListErasures(ToLedger[s.Erasures]):
    state: s.State | None
    reference: str | None
    cursor: int
    limit: int


class GetEvents(ToLedger[s.Events]):
    cursor: int
    limit: int


class GetAuditTrail(ToLedger[s.AuditTrail]):
    cursor: int
    limit: int


class GetProofHead(ToLedger[dict[str, Any]]):
    pass


class GetConsistency(ToLedger[dict[str, Any]]):
    first: int
    second: int
