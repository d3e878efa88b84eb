"""Builds that wait for a parent record: for its embedding, or for its shard to answer at all.

Each shard is asked in the background, once for all of them, and reads nothing. So no worker's call waits for it.
"""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

from efface.base.errors import Unavailable
from efface.base.tasks import Signal, TaskGroup, attempt_all
from efface.shard.jobs import calls
from efface.shard.jobs.queue import JobId
from efface.shard.replication.primary import Primary
from efface.shard.routing import ask_primary, by_shard

T = TypeVar("T")

ASK_S = 0.25
FALLBACK_S = 60.0
KEYS_A_CALL = 50_000
PATIENCE_S = 1.0


class Blocked:
    def __init__(self, primary: Primary, hasten: Callable[[JobId], None], silent: set[int]) -> None:
        """`silent` has the shards that do not answer. The primaries of a process share it, so one wait serves all."""
        self._primary, self._hasten, self._silent = primary, hasten, silent
        self._stirred = Signal()
        # By shard, then by tenant, then by the record awaited.
        self._builds: dict[int, dict[bytes, dict[bytes, dict[bytes, None]]]] = {}

    def until_ready(self, job: JobId, record: bytes) -> float:
        """Returns for how long to put the job off."""
        shard = self._primary.state.tenants[job[0]].shard_of(record)
        self._builds.setdefault(shard, {}).setdefault(job[0], {}).setdefault(record, {})[job[1]] = None
        self._stirred.notify()
        return FALLBACK_S

    def out_of_reach(self, tenant: bytes, records: list[bytes]) -> list[bytes]:
        """Those of the records whose shards are silent."""
        known = self._primary.state.tenants[tenant]
        if not records or self._silent.isdisjoint(known.shards):
            return []
        return [key for shard, keys in by_shard(known, records).items() if shard in self._silent for key in keys]

    async def unless_silent(self, shard: int, tenant: bytes, read: Awaitable[T]) -> T:
        """A read may take long, but only while its shard shows that it is there."""
        reply = asyncio.ensure_future(read)
        try:
            while not (await asyncio.wait([reply], timeout=PATIENCE_S))[0]:
                try:
                    async with asyncio.timeout(PATIENCE_S):
                        await self._unembedded(shard, tenant, [])
                except (TimeoutError, Unavailable):
                    if not reply.done():
                        self._silent.add(shard)
                        raise Unavailable(f"shard {shard} does not answer") from None
            return reply.result()
        finally:
            if not reply.cancel() and not reply.cancelled():
                reply.exception()

    async def run(self) -> None:
        """Each shard has a task of its own, so that one that is silent delays no other's builds."""
        watches: dict[int, asyncio.Task[None]] = {}
        async with TaskGroup() as group:
            while True:
                for shard in self._builds:
                    if shard not in watches or watches[shard].done():
                        watches[shard] = group.start(self._watch(shard))
                await self._stirred.wait(60)

    async def _watch(self, shard: int) -> None:
        """Until no build waits for it."""
        tenants = self._primary.state.tenants
        while by_tenant := self._builds[shard]:
            await asyncio.sleep(ASK_S)
            await attempt_all(self._ask(shard, tenant, builds) for tenant, builds in by_tenant.items())
            self._builds[shard] = {t: builds for t, builds in by_tenant.items() if builds and not tenants[t].gone}
        del self._builds[shard]

    async def _ask(self, shard: int, tenant: bytes, builds: dict[bytes, dict[bytes, None]]) -> None:
        records = list(builds)
        for at in range(0, len(records), KEYS_A_CALL):
            some = records[at : at + KEYS_A_CALL]
            waiting = set(await self._unembedded(shard, tenant, some))
            for record in some:
                for build in () if record in waiting else builds.pop(record):
                    self._hasten((tenant, build))

    async def _unembedded(self, shard: int, tenant: bytes, records: list[bytes]) -> list[bytes]:
        waiting = await ask_primary(self._primary.control, shard, calls.StillUnembedded, tenant, records)
        self._silent.discard(shard)
        return waiting


async def still_unembedded(primary: Primary, call: calls.StillUnembedded) -> list[bytes]:
    await primary.writable()
    slice_ = primary.slice(call.tenant)
    return call.keys if slice_.is_renewing else slice_.catalog.waiting.among(call.keys)
