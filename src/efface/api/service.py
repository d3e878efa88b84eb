"""What the HTTP layer asks of a node: one method for each endpoint.

A method is called only after the token, its role and its tenant have been checked and the request has been decoded.
Methods that take a `Grant` either record who asked, or must themselves leave out other tenants' jobs, erasures, events
and tokens when it names a tenant. All may raise `Refused`, `Unavailable` or `Overloaded`.
"""

from asyncio import Future
from collections.abc import Callable, Coroutine
from typing import Any, Protocol, TypeAlias, TypeVar

from efface.api import schemas as s
from efface.api.schemas import Grant

__all__ = ["Answer", "Grant", "Service"]

T = TypeVar("T")

# The reply, or its finished JSON, now or later. Only a coroutine costs a Task.
Answer: TypeAlias = T | bytes | Coroutine[Any, Any, T | bytes] | Future[bytes]


class Service(Protocol):
    def when_fresh(self, callback: Callable[[bool], None], urgent: bool) -> None:
        """Calls back once, after a freshness round that begins after this call, with whether it succeeded.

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

    def get_record(self, tenant: str, record: str) -> Answer[s.StoredRecord]: ...

    # Artifacts and jobs

    def write_artifacts(self, tenant: str, request: s.WriteArtifacts) -> Answer[s.WriteResults]: ...

    def get_artifact(self, tenant: str, artifact: str) -> Answer[s.StoredArtifact]: ...

    def condense(self, tenant: str) -> Answer[s.Condensed]: ...

    def lease_jobs(self, grant: Grant, request: s.Lease) -> Answer[s.Jobs]: ...

    def complete_jobs(self, grant: Grant, request: s.CompleteJobs) -> Answer[s.JobOutcomes]: ...

    # Reads

    def search(self, tenant: str, request: s.Search) -> Answer[s.Hits]: ...

    def suggest(self, tenant: str, request: s.Suggest) -> Answer[s.Suggestions]: ...

    def lineage(self, tenant: str, request: s.LineageQuery) -> Answer[s.Lineage]: ...

    def preview(self, tenant: str, request: s.Preview) -> Answer[s.Reaches]: ...

    # Erasures and their proof

    def erase(self, grant: Grant, tenant: str, request: s.Erase) -> Answer[s.Blocked]: ...

    def get_erasure(self, grant: Grant, erasure: str) -> Answer[s.Erasure]: ...

    def list_erasures(self, grant: Grant, request: s.ErasureQuery) -> Answer[s.Erasures]: ...

    def certificate(self, grant: Grant, erasure: str) -> Answer[dict[str, Any]]: ...

    def report(self, grant: Grant, erasure: str) -> Answer[str]:
        """The certificate as an HTML page for people."""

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

    def cancel_operation(self, grant: Grant, operation: str) -> Answer[s.Operation]: ...

    def get_operation(self, operation: str) -> Answer[s.Operation]: ...

    def create_token(self, grant: Grant, request: s.NewToken) -> Answer[s.IssuedToken]: ...

    def list_tokens(self, grant: Grant) -> Answer[s.Tokens]: ...

    def revoke_token(self, grant: Grant, token_id: str) -> Answer[s.Empty]: ...

    def cluster(self) -> Answer[s.Cluster]: ...

    def add_node(self, grant: Grant, request: s.NewNode) -> Answer[s.Empty]: ...

    def remove_node(self, grant: Grant, name: str) -> Answer[s.Empty]: ...
