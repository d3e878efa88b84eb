"""The calls about legal holds, and the refusals that a hold causes."""

from collections.abc import AsyncGenerator

from efface.api import holds as h
from efface.api import limits
from efface.api.requests import checked_id
from efface.api.schemas import Target, WriteResult
from efface.base.errors import Refused
from efface.client.encoding import as_targets, encode, segment, tenant_path, with_query
from efface.client.session import Session

PATIENCE_S = 60.0  # a node waits for each shard to guard its records, or for all that a release erases


class Held(Refused):
    """The records in `ids` were not changed. All others of the call were written, and `results` has every result."""

    def __init__(self, results: list[WriteResult]) -> None:
        self.results = results
        self.ids = [result.id for result in results if result.status == "held"]
        problem = f"a legal hold keeps {len(self.ids)} of {len(results)} records as they are"
        super().__init__(409, "held", f"{problem}. Send them again after its release")


class Deferred(Refused):
    """Some targets are not hidden, and will be erased once their holds are released. All others are erased.

    `erasures` has each target's erasure or holds, in order. `near` is as in HasNearIds.
    """

    def __init__(self, erasures: list[h.AcceptedOrHeld], near: dict[str, list[str]]) -> None:
        self.erasures, self.near = erasures, near
        self.held_by = sorted({hold for each in erasures for hold in each.held_by})
        count = sum(each.id is None for each in erasures)
        problem = f"{count} of {len(erasures)} targets are not hidden, and will be erased once these legal holds are"
        super().__init__(409, "held", f"{problem} released: {', '.join(self.held_by)}")


def _path(tenant: str, hold_id: str) -> str:
    """A person's address, given by mistake, must not get into a URL."""
    try:
        return tenant_path(tenant, f"/holds/{segment(checked_id(hold_id))}")
    except ValueError as error:
        raise Refused(400, "invalid_request", str(error)) from None


class HoldCalls:
    """A part of AsyncClient."""

    _session: Session

    async def put_hold(self, tenant: str, hold_id: str, *targets: str | Target) -> h.PlacedHold:
        """On return, the targets' records are kept. Look at `already_erased`, `unmatched` and `unknown_tenant`."""
        body = encode({"targets": list(as_targets(targets))})
        return await self._session.call(b"PUT", _path(tenant, hold_id), h.PlacedHold, body, patience_s=PATIENCE_S)

    async def holds(self, *, tenant: str | None = None) -> AsyncGenerator[h.Hold, None]:
        """Those that are not released, oldest first."""
        cursor = None
        while True:
            path = with_query("/v1/holds", tenant=tenant, cursor=cursor, limit=limits.BATCH)
            page = await self._session.call(b"GET", path, h.Holds)
            for hold in page.holds:
                yield hold
            if (cursor := page.next) is None:
                return

    async def release_hold(self, tenant: str, hold_id: str) -> list[str]:
        """For ever. Returns the ids of the deferred erasures that this has begun."""
        return (await self._session.call(b"DELETE", _path(tenant, hold_id), h.Released, patience_s=PATIENCE_S)).erasures
