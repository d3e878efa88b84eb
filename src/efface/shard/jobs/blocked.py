"""Builds that wait for a parent record's embedding. Each shard is asked once for all of them, and reads nothing."""

import asyncio
from typing import NoReturn

from efface.base.tasks import Signal, attempt_all
from efface.shard.jobs import calls
from efface.shard.jobs.queue import JobId, JobQueue
from efface.shard.replication.primary import Primary
from efface.shard.routing import ask_primary, by_shard

ASK_S = 0.25
FALLBACK_S = 60.0
KEYS_A_CALL = 50_000


class Blocked:
    def __init__(self, primary: Primary, queue: JobQueue) -> None:
        self._primary, self._queue = primary, queue
        self._stirred = Signal()
        self._builds: dict[bytes, dict[bytes, dict[bytes, None]]] = {}  # by tenant, then by the record awaited

    def until_embedded(self, job: JobId, record: bytes) -> float:
        """Returns for how long to put the job off."""
        self._builds.setdefault(job[0], {}).setdefault(record, {})[job[1]] = None
        self._stirred.notify()
        return FALLBACK_S

    async def run(self) -> NoReturn:
        while True:
            await (asyncio.sleep(ASK_S) if self._builds else self._stirred.wait(60))
            await self._wake()

    async def _wake(self) -> None:
        tenants = self._primary.state.tenants
        self._builds = {
            tenant: builds for tenant, builds in self._builds.items() if builds and not tenants[tenant].gone
        }
        await attempt_all(
            self._ask(tenant, *share)
            for tenant, builds in self._builds.items()
            for share in by_shard(tenants[tenant], list(builds)).items()
        )

    async def _ask(self, tenant: bytes, shard: int, records: list[bytes]) -> None:
        for at in range(0, len(records), KEYS_A_CALL):
            some = records[at : at + KEYS_A_CALL]
            waiting = set(await ask_primary(self._primary.mirror, shard, calls.StillUnembedded, tenant, some))
            for record in some:
                for build in () if record in waiting else self._builds[tenant].pop(record):
                    self._queue.hasten((tenant, build))


async def still_unembedded(primary: Primary, call: calls.StillUnembedded) -> list[bytes]:
    await primary.writable()
    return primary.slice(call.tenant).catalog.waiting.among(call.keys)
