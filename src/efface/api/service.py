"""What the HTTP layer asks of a node: one method for each endpoint.

A method is called only after the token, its role and its tenant have been checked and the request has been decoded.
Methods that take a `Grant` either record who asked, or must themselves leave out other tenants' jobs, erasures, events
and tokens when it names a tenant. All may raise `Refused`, `Unavailable` or `Overloaded`.
"""

from asyncio import Future
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, Protocol, TypeAlias, TypeVar

from efface.api import schemas as s
from efface.api.schemas import Grant
from efface.base.read_index import ReadIndex

__all__ = ["Answer", "Asker", "Deliver", "Grant", "Service"]

T = TypeVar("T")

# The reply, or its finished JSON, now or later. Only a coroutine costs a Task.
Answer: TypeAlias = T | bytes | Coroutine[Any, Any, T | bytes] | Future[bytes]


class Directed(bytes):
    """A reply to a search that another node would have answered with less work."""

    header: bytes  # a whole line, which names those nodes

    @classmethod
    def of(cls, reply: bytes, header: bytes) -> bytes:
        if not reply or not header:
            return reply
        directed = cls(reply)
        directed.header = header
        return directed


class Asker(Protocol):
    """Stands for one search of a batch."""

    @property
    def abandoned(self) -> bool: ...


# Takes some of a batch's askers, and the read index of its round: None if that failed, or has not ended before a
# refusal. For each there is its finished JSON, or None for a refusal, or nothing if it is handed back for `search`.
Deliver: TypeAlias = Callable[[Sequence[Any], Sequence[bytes | None], ReadIndex | None], None]


class Service(Protocol):
    def when_fresh(self, callback: Callable[[ReadIndex | None], None], urgent: bool) -> None:
        """Calls back once, after a freshness round that begins after this call, with its read index or None.

        Raises Overloaded, and never calls back, if too many wait already. Erasures are urgent.
        """

    def grant(self, token: bytes) -> Grant | None:
        """What the token may do, by the state that this process has now."""

    def ready(self) -> bool: ...

    def metrics(self) -> Answer[str]:
        """Prometheus text."""

    # Tenants and records

    def put_tenant(self, grant: Grant, tenant: str, request: s.TenantSettings) -> Answer[s.TenantInfo]: ...

    def get_tenant(self, tenant: str) -> Answer[s.TenantInfo]: ...

    def write_records(self, grant: Grant, tenant: str, request: s.WriteRecords) -> Answer[s.WriteResults]: ...

    def get_record(self, tenant: str, record: str, at: ReadIndex) -> Answer[s.StoredRecord]: ...

    # Artifacts and jobs

    def write_artifacts(self, tenant: str, request: s.WriteArtifacts) -> Answer[s.WriteResults]: ...

    def get_artifact(self, tenant: str, artifact: str, at: ReadIndex) -> Answer[s.StoredArtifact]: ...

    def condense(self, tenant: str) -> Answer[s.Queued]: ...

    def lease_jobs(self, grant: Grant, request: s.Lease) -> Answer[s.Jobs]: ...

    def complete_jobs(self, grant: Grant, request: s.CompleteJobs) -> Answer[s.JobOutcomes]: ...

    def extend_leases(self, grant: Grant, request: s.ExtendLeases) -> Answer[s.LeaseOutcomes]: ...

    def fail_jobs(self, grant: Grant, request: s.FailJobs) -> Answer[s.LeaseOutcomes]: ...

    def backlogs(self, request: s.BacklogsQuery) -> Answer[s.Backlogs]: ...
    def list_jobs(self, request: s.JobsQuery) -> Answer[s.Backlog]: ...

    def retry_jobs(self, request: s.RetryJobs) -> Answer[s.Queued]: ...

    def reembed(self, tenant: str, request: s.Reembed) -> Answer[s.Reembedding]: ...

    # Reads

    def search_many(
        self, tenants: Sequence[str], requests: Sequence[s.Search], askers: Sequence[Asker], deliver: Deliver
    ) -> None:
        """Runs a freshness round itself, and delivers each asker once. It raises as `when_fresh` does."""

    def search(self, tenant: str, request: s.Search, at: ReadIndex) -> Answer[s.Hits]: ...

    def suggest(self, tenant: str, request: s.Suggest, at: ReadIndex) -> Answer[s.Suggestions]: ...

    def lineage(self, tenant: str, request: s.LineageQuery, at: ReadIndex) -> Answer[s.Lineage]: ...

    def preview(self, grant: Grant, tenant: str, request: s.Preview, at: ReadIndex) -> Answer[s.Reaches]: ...

    # Erasures and their proof

    def erase(self, grant: Grant, tenant: str, request: s.Erase) -> Answer[s.Blocked]: ...

    def get_erasure(self, grant: Grant, erasure: str) -> Answer[s.Erasure]: ...

    def list_erasures(self, grant: Grant, request: s.ErasureQuery) -> Answer[s.Erasures]: ...

    def certificate(self, grant: Grant, erasure: str) -> Answer[dict[str, Any]]: ...

    def report(self, grant: Grant, erasure: str, at: ReadIndex) -> Answer[str]:
        """The certificate as an HTML page for people."""

    def remains(self, grant: Grant, erasure: str, at: ReadIndex) -> Answer[s.Remains]: ...

    def events(self, grant: Grant, request: s.Page) -> Answer[s.Events]: ...

    def audit(self, grant: Grant, request: s.Page) -> Answer[s.AuditTrail]: ...

    def proof_head(self) -> Answer[dict[str, Any]]: ...

    def proof_consistency(self, request: s.ConsistencyQuery) -> Answer[s.Consistency]: ...

    # Operations

    def create_snapshot(self, grant: Grant) -> Answer[s.SnapshotStarted]: ...

    def list_snapshots(self) -> Answer[s.Snapshots]: ...

    def get_snapshot(self, snapshot: str) -> Answer[s.Snapshot]: ...

    def delete_snapshot(self, grant: Grant, snapshot: str) -> Answer[s.Empty]: ...

    def rebuild(self, grant: Grant, snapshot: str) -> Answer[s.OperationStarted]: ...

    def move_snapshots(self, grant: Grant, request: s.Places) -> Answer[s.OperationStarted]: ...

    def cancel_operation(self, grant: Grant, operation: str) -> Answer[s.Operation]: ...

    def get_operation(self, operation: str) -> Answer[s.Operation]: ...

    def note_call(self, grant: Grant, route: str, tenant: str, targets: int = 0, refusal: str = "") -> None:
        """For the audit trail: a look-up of so many targets, or a call that was refused with this code."""

    def create_token(self, grant: Grant, request: s.NewToken) -> Answer[s.IssuedToken]: ...

    def list_tokens(self, grant: Grant) -> Answer[s.Tokens]: ...

    def revoke_token(self, grant: Grant, token_id: str) -> Answer[s.Empty]: ...

    def cluster(self) -> Answer[s.Cluster]: ...

    def get_settings(self) -> Answer[s.Settings]: ...

    def put_settings(self, grant: Grant, request: s.Settings) -> Answer[s.Settings]: ...

    def keys(self) -> Answer[s.Keys]: ...

    def rotate_keys(self, grant: Grant, request: s.NewKeys) -> Answer[s.Empty]: ...

    def heads(self, request: s.Page) -> Answer[s.Heads]: ...

    def add_node(self, grant: Grant, request: s.NewNode) -> Answer[s.Empty]: ...

    def give_up_shard(self, grant: Grant, shard: str) -> Answer[s.GivenUp]: ...

    def remove_node(self, grant: Grant, name: str) -> Answer[s.Empty]: ...

    def rotate_data_key(self, grant: Grant, name: str) -> Answer[s.Empty]: ...

    def recover(self) -> Answer[s.Recovering]: ...
