"""Asking for erasures, and asking after them."""

from typing import Any

import msgspec

from efface.api import schemas as s
from efface.base.digests import DIGEST_BYTES
from efface.base.tasks import paced
from efface.cluster.control import commands as c
from efface.erasure import calls
from efface.proof.report import render
from efface.server.front import Front, not_found, number_in


class Erasing(Front):
    async def erase(self, grant: s.Grant, tenant: str, request: s.Erase) -> s.Blocked:
        """The reply is the acknowledgement: the log, a majority of witnesses and the bundle have the tombstones."""
        key = self.tenant_key(tenant)
        digests: list[bytes] = []
        async for targets in paced(request.targets, 1024):
            digests += [self.digests.of(key, target.kind, target.name) for target in targets]
        kinds = bytes(c.TARGET_KINDS.index(target.kind) for target in request.targets)
        erase = c.Erase(key, self.sealer.seal_name(tenant), b"".join(digests), kinds, request.reference, grant.id)
        position = await self.decide(erase)
        earlier: list[bytes] = []
        async for some in paced(digests, 1024):
            earlier += self.tombstones.among(some, position - 1)
        states = await self.ask_steward(calls.GetStates(position, None, earlier)) if earlier else []
        known = dict(zip(earlier, states, strict=True))
        return s.Blocked([s.Accepted(digest.hex(), known.get(digest, "blocked")) for digest in digests])

    def _asker(self, grant: s.Grant, tenant: str | None = None) -> tuple[int, bytes | None]:
        name = grant.tenant or tenant
        return self.state.position, self.tenant_key(name) if name else None

    async def get_erasure(self, grant: s.Grant, erasure: str) -> s.Erasure:
        return await self.ask_steward(calls.GetErasure(*self._asker(grant), _digest_in(erasure)))

    async def list_erasures(self, grant: s.Grant, request: s.ErasureQuery) -> s.Erasures:
        asker, cursor = self._asker(grant, request.tenant), number_in(request.cursor)
        return await self.ask_steward(
            calls.ListErasures(*asker, request.state, request.reference, cursor, request.limit)
        )

    async def certificate(self, grant: s.Grant, erasure: str) -> dict[str, Any]:
        return await self.ask_steward(calls.GetCertificate(*self._asker(grant), _digest_in(erasure)))

    async def report(self, grant: s.Grant, erasure: str) -> str:
        return render(await self.certificate(grant, erasure))

    async def events(self, grant: s.Grant, request: s.Page) -> s.Events:
        return await self.ask_steward(calls.GetEvents(*self._asker(grant), number_in(request.cursor), request.limit))

    async def audit(self, grant: s.Grant, request: s.Page) -> s.AuditTrail:
        return await self.ask_steward(
            calls.GetAuditTrail(*self._asker(grant), number_in(request.cursor), request.limit)
        )

    async def proof_head(self) -> dict[str, Any]:
        return await self.ask_steward(calls.GetProofHead(self.state.position, None))

    async def proof_consistency(self, request: s.ConsistencyQuery) -> s.Consistency:
        proof = await self.ask_steward(calls.GetConsistency(self.state.position, None, request.first, request.second))
        return msgspec.convert(proof, s.Consistency)


def _digest_in(erasure: str) -> bytes:
    try:
        digest = bytes.fromhex(erasure)
    except ValueError:
        raise not_found("erasure") from None
    if len(digest) != DIGEST_BYTES:
        raise not_found("erasure")
    return digest
