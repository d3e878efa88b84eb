"""A probe that keeps asking its node for erased canaries, through the same calls as a client.

One node writes a new canary now and then, and erases the older ones. Every node counts the living ones that it finds,
which shows that it could see a leak, and the erased ones, which must be none.
"""

import asyncio
import contextlib
import logging
from typing import NoReturn

import msgspec

from efface.api import schemas as s
from efface.api.limits import PROBE_TENANT as TENANT
from efface.base.errors import Refused, Unavailable
from efface.base.read_index import ReadIndex
from efface.base.tasks import attempt
from efface.cluster.control import commands as c
from efface.server.service import NodeService

log = logging.getLogger(__name__)

WORD = "canary"
VECTOR = [1.0]
ASK_S = 15.0
ASKS_A_CANARY = 40


class Probe:
    def __init__(self, service: NodeService) -> None:
        self._service, self._env = service, service.env
        self._seen: list[str] = []

    @property
    def _tenant(self) -> bytes:
        return self._service.tenant_key(TENANT)

    async def run(self) -> NoReturn:
        asks = ASKS_A_CANARY - 8  # the first canary comes two minutes after a start
        while True:
            await asyncio.sleep(ASK_S)
            living = await attempt(self.ask())
            asks += 1
            if (
                living is not None
                and asks >= ASKS_A_CANARY
                and self._service.state.usable_voters[:1] == (self._env.node,)
            ):
                asks = 0
                await attempt(self.replace(living))

    async def replace(self, living: list[str]) -> None:
        service = self._service
        name = f"{WORD}{service.state.position}"
        canary = s.Record(name, [name], [s.Chunk(WORD, VECTOR)], [name])
        await service.write_records(s.Grant(c.BY_PROBE, "write", TENANT), TENANT, s.WriteRecords([canary]))
        if living:
            digests = b"".join(service.digests.of(self._tenant, "subject", name) for name in living)
            sealed_name = service.sealer.seal_name(TENANT)
            await service.decide(c.Erase(self._tenant, sealed_name, digests, bytes(len(living)), None, c.BY_PROBE))
            await self.ask()

    async def ask(self) -> list[str]:
        """Returns the canaries that are rightly found."""
        service, metrics = self._service, self._env.metrics
        if service.living(self._tenant) is None:
            return []
        fresh: asyncio.Future[ReadIndex | None] = asyncio.get_running_loop().create_future()
        service.when_fresh(lambda at: None if fresh.done() else fresh.set_result(at), needs_look=False)
        if (at := await fresh) is None:
            raise Unavailable("the freshness round failed")
        position = service.state.position
        found = await self._read(at)
        subjects = {service.digests.of(self._tenant, "subject", name): name for name in found}
        leaked = {subjects[digest] for digest in service.tombstones.among(list(subjects), position)}
        if leaked:
            log.critical("the probe has read an erased canary")
        metrics["efface_probe_asks_total"] += 1
        metrics["efface_probe_living_total"] += len(found) - len(leaked)
        metrics["efface_probe_leaks_total"] += len(leaked)
        return [name for name in found if name not in leaked]

    async def _read(self, at: ReadIndex) -> list[str]:
        """Every canary that any kind of read shows, the ones seen last time being asked for by id."""
        service, found = self._service, []
        for request in s.Search(text=WORD, k=100), s.Search(VECTOR, k=100):
            reply = service.search(TENANT, request, at)
            hits = msgspec.json.decode(reply if isinstance(reply, bytes) else await reply, type=s.Hits).hits
            found += [hit.record for hit in hits if hit.record]
        found += [each.text for each in (await service.suggest(TENANT, s.Suggest(WORD, 100), at)).suggestions]
        for name in self._seen:
            with contextlib.suppress(Refused):
                found.append((await service.get_record(TENANT, name, at)).id)
        self._seen = list(dict.fromkeys([*self._seen, *found]))[-8:]
        return list(dict.fromkeys(found))
