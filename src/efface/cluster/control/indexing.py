"""The log process's slow work on its indexes. It goes in short steps, since every erasure waits for this process."""

import asyncio
import math

from efface.base.tasks import now_s
from efface.cluster.control import commands as c
from efface.cluster.control.local_log import LocalLog
from efface.cluster.control.tombstone_filter import TombstoneFilter

STEP_DIGESTS = 1024
PAUSE_S = 0.005
PACKING_PAUSE_S = 0.1
QUIET_S, LONGEST_WAIT_S = 5.0, 60.0


class Indexing:
    def __init__(self, local_log: LocalLog, tombstone_filter: TombstoneFilter) -> None:
        self._local_log, self._tombstone_filter = local_log, tombstone_filter
        self._first_s = self._last_s = -math.inf  # when the reached records came that may be unindexed

    def note(self, entry: c.Entry) -> None:
        if any(isinstance(command, c.LogReached) for command in entry.commands):
            self._first_s, self._last_s = min(self._first_s, now_s()), now_s()

    async def index_reached(self) -> None:
        """Once a purge has logged them all, so that each page of the table is written once."""
        if now_s() >= min(self._last_s + QUIET_S, self._first_s + LONGEST_WAIT_S):
            self._first_s = self._last_s = math.inf
            for _ in self._local_log.index_reached():
                await asyncio.sleep(PAUSE_S)

    async def pack_old_entries(self) -> None:
        while self._local_log.pack_old_entries():
            await asyncio.sleep(PACKING_PAUSE_S)

    async def grow_tombstone_filter(self) -> None:
        """Also its first filling, after a start."""
        if self._tombstone_filter.is_crowded:
            page = self._local_log.tombstones(b"", STEP_DIGESTS)
            share = (int.from_bytes(page[-1][:8]) + 1) / 2**64 if len(page) == STEP_DIGESTS else 1  # they lie evenly
            self._tombstone_filter.clear(int(len(page) / share))
            while page:
                self._tombstone_filter.fill(b"".join(page))
                await asyncio.sleep(0)
                page = self._local_log.tombstones(page[-1], STEP_DIGESTS)
            self._tombstone_filter.publish()
