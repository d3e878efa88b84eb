"""Looks after the bundle's storage, with or without snapshots: its settings, which may change, and its reserve."""

import asyncio
from typing import NoReturn

from efface.base.environment import Environment
from efface.base.tasks import attempt, to_tick_s
from efface.bundle import recovery_records
from efface.bundle.stores.objects import ObjectStore, Unfit
from efface.cluster.bundling.lease_monitor import LeaseMonitor
from efface.cluster.bundling.site import Site

TICK_S = 5.0
CHECK_S = 30.0
UNFIT = "bucket_unfit"


class Upkeep:
    """Only the tail's last writer does this, so that a large cluster asks no more often than a small one."""

    def __init__(self, env: Environment, site: Site, lease_monitor: LeaseMonitor) -> None:
        self._env, self._site, self._lease_monitor = env, site, lease_monitor

    async def run(self) -> NoReturn:
        while True:
            await asyncio.sleep(to_tick_s(TICK_S))
            if not (seen := self._lease_monitor.seen):
                continue
            if seen[1].writer != self._env.node:
                self._env.notices.clear(UNFIT)
                continue
            await attempt(self._check(seen[0].store))
            await attempt(seen[0].store.keep_reserve())
            await asyncio.sleep(CHECK_S - TICK_S)

    async def _check(self, bundle: ObjectStore) -> None:
        try:
            await bundle.require_no_history(recovery_records.FOLDER)
            await bundle.require_no_expiry()
            await self._site.open_store(self._env.settings.snapshot_dir).require_no_expiry()
        except Unfit as failure:
            self._env.notices.warning(UNFIT, str(failure))
        else:
            self._env.notices.clear(UNFIT)
