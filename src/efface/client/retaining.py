"""The calls about retention."""

from collections.abc import Iterable, Mapping
from typing import Any

from efface.api.retention import Retention, RetentionRun, Rule
from efface.client.encoding import encode, tenant_path
from efface.client.session import Session

Rules = Iterable[Rule | Mapping[str, Any]]


class RetentionCalls:
    _session: Session

    async def put_retention(self, tenant: str, rules: Rules, *, artifacts_after_days: int | None = None) -> Retention:
        """Replaces the tenant's rules, which then run each night. It also ends a pause."""
        body = encode({"rules": list(rules), "artifacts_after_days": artifacts_after_days})
        return await self._session.call(b"PUT", tenant_path(tenant, "/retention"), Retention, body)

    async def get_retention(self, tenant: str) -> Retention:
        """The rules, whether they are paused, and the counts of their last run."""
        return await self._session.call(b"GET", tenant_path(tenant, "/retention"), Retention)

    async def preview_retention(
        self, tenant: str, rules: Rules, *, artifacts_after_days: int | None = None
    ) -> RetentionRun:
        """Counts what these rules would delete now. It stores and deletes nothing."""
        body = {"rules": list(rules), "artifacts_after_days": artifacts_after_days, "dry_run": True}
        return await self._to_the_end(b"PUT", tenant_path(tenant, "/retention"), body)

    async def run_retention(self, tenant: str) -> RetentionRun:
        """Applies the tenant's rules now. What was made from the records goes within 60 seconds."""
        return await self._to_the_end(b"POST", tenant_path(tenant, "/retention/run"), {})

    async def _to_the_end(self, method: bytes, path: str, body: dict[str, Any]) -> RetentionRun:
        cursor = None
        while True:
            page = await self._session.call(
                method, path, RetentionRun, encode(body | {"paged": True, "cursor": cursor})
            )
            if (cursor := page.next) is None:
                return page
