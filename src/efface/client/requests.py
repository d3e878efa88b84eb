"""The calls about aliases, and about privacy requests across tenants."""

import time
from collections.abc import AsyncGenerator, Iterable
from typing import Literal, TypeVar

from efface.api import requests as r
from efface.base.errors import Refused
from efface.client.encoding import encode, segment, tenant_path, with_query
from efface.client.session import Session

T = TypeVar("T")
Tenants = Literal["*"] | Iterable[str]

POLL_S = 0.5
AT_REST = "complete", "unmatched", "held"
MATCH_PATIENCE_S = 40.0  # a node waits 30 s for its shards


def _listed(ids: Iterable[str], name: str) -> list[str]:
    if isinstance(ids, str | bytes):
        raise TypeError(f"`{name}` must be a list of ids, and not one text")
    return list(ids)


def _person(subjects: Iterable[str], tenants: Tenants) -> dict[str, object]:
    return {
        "subjects": _listed(subjects, "subjects"),
        "tenants": "*" if tenants == "*" else _listed(tenants, "tenants"),
    }


def _path(request_id: str, tenant: str | None, rest: str = "") -> str:
    """A person's address, given by mistake, must not get into a URL. So it is refused here, as a node would."""
    try:
        return with_query(f"/v1/requests/{segment(r.checked_id(request_id))}{rest}", tenant=tenant)
    except ValueError:
        raise Refused(404, "unknown_request", "there is no such request") from None


class RequestCalls:
    """A part of AsyncClient. `tenant=` reaches a request that a token of that tenant has made."""

    _session: Session

    async def put_aliases(self, tenant: str, subject: str, aliases: Iterable[str], *, revision: int) -> r.AliasStatus:
        """Replaces the other ids by which a request finds her, unless a higher `revision` has set them."""
        body = encode({"subject": subject, "aliases": _listed(aliases, "aliases"), "revision": revision})
        path = tenant_path(tenant, "/aliases")
        return (await self._session.call(b"PUT", path, r.AliasesResult, body, tenant=tenant)).status

    async def create_request(
        self, request_id: str, type: r.RequestType, subjects: Iterable[str], *, tenants: Tenants = "*"
    ) -> r.RequestStatus:
        """Matches the ids as subjects and as aliases, once. On return, an erasure has blocked every match.

        Look at `state`: `unmatched` and `held` are no success.
        Raises Ambiguous if two subjects of a tenant have the alias.
        """
        person = _person(subjects, tenants)
        try:
            return await self._post({"id": request_id, "type": type} | person, r.RequestStatus)
        except Refused as refusal:
            if refusal.code != "ambiguous":
                raise
            found = await self._post({"dry_run": True} | person, r.Matches)
            raise r.Ambiguous(refusal.message, found.matches) from None

    async def match_request(self, subjects: Iterable[str], *, tenants: Tenants = "*") -> r.Matches:
        """Whom a request would match now. Nothing is logged but the look-up."""
        return await self._post({"dry_run": True} | _person(subjects, tenants), r.Matches)

    async def _post(self, body: dict[str, object], reply: type[T]) -> T:
        return await self._session.call(b"POST", "/v1/requests", reply, encode(body), patience_s=MATCH_PATIENCE_S)

    async def get_request(self, request_id: str, *, tenant: str | None = None) -> r.RequestStatus:
        return await self._session.call(b"GET", _path(request_id, tenant), r.RequestStatus)

    async def wait_for_request(
        self, request_id: str, *, tenant: str | None = None, timeout_s: float | None = None
    ) -> r.RequestStatus:
        """Returns once it is `complete`, `unmatched` or `held`, which may last for years, or raises TimeoutError."""
        began_s = time.monotonic()
        while (status := await self.get_request(request_id, tenant=tenant)).state not in AT_REST:
            if timeout_s is not None and time.monotonic() - began_s >= timeout_s:
                raise TimeoutError(f"the request is still {status.state}")
            await self._session.transport.sleep(POLL_S)
        return status

    async def request_data_page(
        self, request_id: str, cursor: str | None = None, *, tenant: str | None = None, limit: int = 100
    ) -> r.RequestData:
        path, body = _path(request_id, tenant, "/data"), encode({"cursor": cursor, "limit": limit})
        return await self._session.call(b"POST", path, r.RequestData, body, is_read=True, patience_s=MATCH_PATIENCE_S)

    async def request_data(
        self, request_id: str, *, tenant: str | None = None
    ) -> AsyncGenerator[r.DataRecord | r.DataArtifact, None]:
        """All of an access request's, as they are now. Review those that are `shared` before she gets them."""
        cursor = None
        while True:
            page = await self.request_data_page(request_id, cursor, tenant=tenant, limit=1000)
            for record in page.records:
                yield record
            for artifact in page.artifacts:
                yield artifact
            if (cursor := page.next) is None:
                return
