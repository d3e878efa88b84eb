"""Evidence for a privacy officer: a person's erasure, and all the certificates of a case."""

from msgspec import UNSET

from efface.api import schemas as s
from efface.base.errors import Refused
from efface.base.tasks import paced
from efface.erasure import calls
from efface.server.erasing import Erasing
from efface.server.previewing import TARGETS_A_STEP


class Evidence(Erasing):
    async def find_erasures(self, tenant: str, request: s.Find) -> s.Found:
        key, digests = self.tenant_key(tenant), list[bytes]()
        async for targets in paced(request.targets, TARGETS_A_STEP):
            for target in targets:
                self.names.check_asked(key, target.subject, f"`targets[{len(digests)}].subject`")
                digests.append(self.names.digest(key, target.kind, target.name))
        known, whole = self.state.tenants.get(key), self.names.digest(key, "everything")
        found = await self.ask_coordinator(calls.FindErasures(self.state.position, key, digests, whole))
        held = await self.would_defer(key, digests)
        held_by = [held.get(digest, []) for digest in digests] if held else UNSET
        return s.Found(found, not (known and known.shards), held_by)

    async def certificates(self, grant: s.Grant, request: s.CaseQuery) -> s.Case:
        query = s.ErasureQuery(request.cursor, request.limit, tenant=request.tenant, reference=request.reference)
        asker, reference = self._asker(grant, request.tenant), query.reference or ""
        if self.state.holds.deferred_at and self.tombstones.guards.is_deferring(reference, asker[1], asker[0]):
            raise Refused(409, "held", "a legal hold defers an erasure with this reference, so its case is not whole")
        page = await self.list_erasures(grant, query)
        is_listed = request.format == "efface-case-2"
        asked = (calls.GetCertificate(*asker, bytes.fromhex(erasure.id), is_listed) for erasure in page.erasures)
        case = s.Case(request.format, reference, [await self.ask_coordinator(call) for call in asked], page.next)
        if is_listed:
            case.lists = [] if page.next else await self.ask_coordinator(calls.GetCaseLists(*asker, reference))
        return case
