"""Keeps etcd's memory small, by following each large write with empty ones.

A member holds its last 5,000 to 6,000 Raft entries in memory, whatever their size, and before 3.6 no flag changes that.
With an empty entry for each `BYTES_A_FILLER` written, that many entries come to less than 100 MB.
"""

import asyncio

from efface.base.tasks import attempt_all
from efface.cluster.etcd.gateway import Answer, Gateway, abandon
from efface.cluster.etcd.keys import Keys

BYTES_A_FILLER = 16 << 10
AT_ONCE = 16  # these share a sync
TIMEOUT_S = 3.0


class Filler:
    def __init__(self, gateway: Gateway, keys: Keys) -> None:
        self._gateway = gateway
        self._request = {"key": keys.entry(0)}  # to delete it: no entry has that position, so no revision is made
        self._url, self._owed = "", 0
        self._task: asyncio.Task[None] | None = None

    def follow(self, url: str, size: int) -> None:
        """The member at `url` has taken a write of this size."""
        self._url, self._owed = url, self._owed + size // BYTES_A_FILLER
        if self._owed and (self._task is None or self._task.done()):
            self._task = asyncio.create_task(self._fill())

    def close(self) -> None:
        abandon([self._task] if self._task else [])

    async def _fill(self) -> None:
        while count := min(self._owed, AT_ONCE):
            self._owed -= count
            await attempt_all(
                self._gateway.post(self._url, "kv/deleterange", self._request, Answer, TIMEOUT_S) for _ in range(count)
            )
